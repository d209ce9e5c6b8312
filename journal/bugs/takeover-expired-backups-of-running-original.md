# A takeover expired the backups of a running original

## Symptom

A review of the known limits found it, and an independent test ran `backup create --full` and then `--keep 2s` in a copy of a cluster. The copy deleted both backups of the original, which had no `--keep`.

## Cause

A takeover restarted the expiry of the chain's earlier backups, on the assumption that their owner was gone. A copy cannot know that, not even for a table that it has dropped itself.

## Fix

No job deletes the backups that another copy of its table has written. A copy shares the original's table ID and directories, so its retention starts above the sequence of the takeover.
`backup delete` now also takes a table's last backup from before its own takeover. That entry of a claim no longer has the flag by which 0.5.0 expires it.

The first version expired no predecessor at all. An independent test showed that this undid an earlier fix: after a drop and a restore under the same name, purged data stayed for good. Earlier tables with the name therefore still expire.

Expiring them by their own `--keep` was rejected: the original's own retention would never delete its newest backup, and its jobs fail after the takeover.

## Cost

- The table's earlier backups, and the purged data in them, stay until an operator deletes them.
- A primary of 0.5.0 would ignore the lower bound. Below cluster version 6, a job beside earlier backups with its table's ID therefore expires nothing, and says so.

## What remains

- A copy that drops the table, creates or restores one under its name and takes the URL over equals the original doing so. It expires the original's backups, by the longer of both `--keep`.
- A clone of all volumes that writes first owns the URL. It equals the original after a power loss, which must continue without an operator. The original's jobs fail visibly
  (`TestOriginalFailsVisiblyAfterVolumeCloneHasWrittenFirst`), and the clone expires the common backups by the schedule that both have.
- At cluster version 4 no claim records a takeover within one table ID.

## Tests

`TestOneFullBackupContinuesAfterRollbackOfAllDisks` and `TestFullListOfPredecessorsHasOwnTable`.
