# A restore during an upgrade left its pin

## Symptom

An independent test of the backup fixes completed restores in a cluster with nodes of `2d6563a`. Their pins remained, and stopped
retention after the upgrade.

## Cause

`363eb08` named the pin by the version epoch at every cluster version. A coordinator of `2d6563a` deletes the one named by the table ID.

## Fix

The new name is written from cluster version 4 on. A coordinator deletes both, since a restore can span the finalization.

## Cost and limits

One more request for each restore. Until the finalization, a backup can expire before its pin, as in `2d6563a`.

## Tests

`TestRestoreBeforeFinalizationWritesOnlyPinOfFormat3`.
