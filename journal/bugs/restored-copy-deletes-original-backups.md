# A restored copy deleted the backups of its live original

## Symptom

An independent test of the backup fixes restored a table into a second cluster, and scheduled backups there with the same URL and
a short `--keep`. All backups of the original were deleted, despite its `--keep 720h`.

## Cause

`363eb08` and `79c8b72` took the source of a restore for a table that no longer exists.

## Fix

Retention deletes only predecessors with its own cluster ID. A clone of the disks has that ID too. So a summary also records the
larger of its schedule's `--keep` and two intervals, and a successor waits at least that long. Each new backup restarts the wait.

## Cost and limits

The backups of a lost cluster stay until an operator deletes their objects. A clone that reused the name
[still deleted backups of its original](clone-deletes-original-backups.md), so a run ID has replaced the cluster ID.

## Tests

`TestRestoredCopyDeletesNoBackupOfOtherCluster` and `TestRetentionRespectsScheduleOfDroppedTable`.
`TestRetentionDeletesBackupsOfLostOriginalCluster` shows that the backups of a lost cluster stay, and is expected to fail.

**Since release 0.5.0,** `backup delete` removes them (`TestDeleteRemovesBackupsOfLostOriginalCluster`).
