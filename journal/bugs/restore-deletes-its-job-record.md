# A restore deleted its own job record

**Found by** an independent test of the backup commands.

**How it showed.** After `discard-lost` on partition 0, the restore of an incremental backup failed with "no longer lists job 1". A repetition completed it.

**Cause.** The backup's log had the discard's range deletion, which also covered the control record of the new table.

**Fix.** A restore splits each range deletion around that record, which also repairs existing backups. Each batch already rewrites the restore's position.
The cost is one more copy of each batch in memory.

**Tests.** `TestRestoredRangeDeletionSparesJobRecord` and `TestSplitRangeDeletionsSpareOnlyOneKey`.
