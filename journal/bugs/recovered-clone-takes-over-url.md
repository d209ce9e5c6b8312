# A recovered clone took over the URL of its original

## Symptom

An independent test of the backup fixes started a clone from one node's snapshot with `cluster recover`. The clone's plain
`backup create` superseded the original's backups, again after the original's `--full`, and its `--keep` deleted them. The same
test found that after `force-recover --allow-empty` only the first of a table's two URLs continued.

## Cause

`363eb08` let a job continue if a fork of partition 0 had lost the cut of the unknown backup. A manager rebuild gives the fork a
higher generation, so that held for every later backup of the original. `58756b3` made a second exception, for one job after an
empty restart of partition 0. By reading, a clone that lacks partition 0 gets that too.

## Fix

Both exceptions are deleted. A recovery proves that entries were lost, and not that their writer is gone.

## Cost and limits

A table that had lost the record of its newest backup needed `--full` again, until [the run ID](backups-fail-after-rollback.md) gave
the missing proof.

## Tests

`TestRecoveredCopyDoesNotTakeOverURL`.

The first version of the test used `force-recover` on a copy of all disks, and passed without the fix. It needs the manager rebuild.
