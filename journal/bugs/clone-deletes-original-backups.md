# A clone of the disks deleted the backups of its original

## Symptom

[An earlier fix](restored-copy-deletes-original-backups.md) left this as a suspicion. Tests on real processes confirmed it, in three ways. A cluster
that was started from copies of all disks

- dropped a table, created one with its name, and with `--keep` deleted every backup of the original's table;
- did the same without any drop, to a table that the original had created again since the copy;
- took a URL over without `--full`, after its backups to another URL had raised its sequence to that of the original.

An independent test of the operator's commands showed the first one too, and that a restore then returned the clone's data. It also showed
a further way to raise the sequence: the loser of a race for one backup succeeded with its repetition, and locked out the winner.

## Cause

Retention took each other table with its name and its cluster ID for a dropped one, and a clone has that ID. A job took each backup
up to its last sequence for its own, and both copies count the same sequences. Nothing on a disk tells two copies apart.

## Fix

The manager's leader and the nodes share a run ID (later replaced by [claims](../backup-claims.md)), which they keep only in memory. Each summary names its
run. Retention deletes another table's backups only if the run that created the newest one has also seen the name reused. The
control record lists the last sequence of each run, and a job continues only after one of those, or after a backup of the present run.
A job also refuses a URL at which another run of its cluster ID has a table with its name, and fails if a backup was added while it ran.

## Cost and limits

- Each heartbeat and each response has 10 more bytes, and each backup reads one more summary.
- The backups of a dropped table stay if a cold start or a manager rebuild precedes the first backup of its successor.
  The successor then needs one `--full`, unless it was restored. A restored table of a clone can thus be the newest of its name
  until the original's next backup, like that of any other cluster.
- A URL that a table has not used in its last 256 runs needs `--full`.
- A clone that has the record of the newest backup and writes first still [continues in place of the original](backups-fail-after-rollback.md), and its
  `--keep` then applies. It is equal to the original after a power loss. The original's next backup fails, and names the cause.
- A snapshot that includes the memory of a running machine copies the run ID.

## Tests

`TestCopyThatReusesTableNameDeletesNoBackupOfOriginal`, `TestCopyDeletesNoBackupOfTableThatOriginalHasCreatedSince`,
`TestCopyWithHigherSequenceDoesNotTakeOverURL`, `TestCopyOfDroppedTableDoesNotContinue`, `TestBackupDoesNotSucceedAfterOneOfCopy` and
`TestRestoredTableContinuesAfterColdStartUntilItsOriginalDoes` fail without the fix. `TestBackupsAndRetentionContinueAfterRestarts`,
`TestRunIDOutlastsLeaderChangeButNotColdStart` and `TestManagerRebuildStartsNewRun` check when a run ends.

## Rejected options and wrong guesses

- An independent test found three faults in the first refusal of a reused name. Only a proven drop stopped the earlier table, so after a cold start a
  stale clone locked out a successor despite its `--full` (`TestFullBackupTakesURLOverFromEarlierTableOfCopy`). A restored table was excused only beside its
  ancestors, and not beside an earlier restore (`TestSecondRestoreContinuesAfterColdStart`). And the predecessors beyond the 256 of a summary were
  refused for good (`TestBackupsContinueBesideMorePredecessorsThanSummaryLists`).
- Keeping the newest backup of every dropped table keeps purged data for good after each restore.
- A record of the drop in the manager is copied with its disk, and a clone can write one too.
- Addresses and names can be equal in a clone, and can change in the original.
