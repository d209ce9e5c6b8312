# Backups failed after a rollback, and a restore could lose its backup before the pin

## Symptom

The promise check found that no backup succeeded after a rollback, and `ff3eb9c` let its operator add `--full` after every
kind. [A review](../backup-review.md) had noted that a backup which expires before its pin fails a restore for good.

## Cause

A backup that the control record lacks was always taken for that of a copy of the cluster. The pin was named by the new
table's ID, so it came after the table was bound to the backup.

## Fix

A backup from the cluster's present [run](clone-deletes-original-backups.md) is no copy's. If the control record lacks it, the job
uploads everything, as `--full` does. That covers forced recoveries, discards and rollbacks during which a node or the manager's
leader keeps running. A quorum that a forced recovery has abandoned shares the run, so a backup with a higher configuration number is
refused. An earlier exception for forks [was withdrawn](recovered-clone-takes-over-url.md).

Two more faults followed a rollback, found by reading. The undone backups had ages in the future, and stopped all retention until
the table reached those. A backup now counts as no younger than any later one. And a resumed job could succeed with a sequence below
the newest, so that no restore selected it. It now fails.

The pin is named by the version epoch, and precedes the table. A restore reads the summary after its pin, and selects again
if that is gone. Retention lists the pins after it has deleted summaries, and writes back those that have one.

## Cost and limits

**A rollback with a cold start or a manager rebuild still needs `--full`, and of two copies the first writer continues.** No fix is possible while only
one copy may continue at a URL. A cluster that is started from snapshots has the same bytes, and sees the same repository,
whether its original is gone or merely between two backups. Whatever lets the first case continue lets a test clone supersede
the backups of production. The promise check restores all servers from snapshots, so its operator still adds `--full`.

A coordinator that crashes between deleting a summary and writing it back still costs that restore its backup (`TestCrashDuringDeletionOfSummaryKeepsPinnedBackup`).
A marker that retention writes before it lists the pins would need no write-back. It was rejected, because a store that executes that write late would leave a kept backup unrestorable.

## Tests

`TestRestoreSelectsAgainIfBackupExpiresBeforeItsPin` and `TestPinDuringDeletionOfSummaryKeepsBackup` fail on `2d6563a`.
`TestBackupsContinueAfterForcedRecovery`, `TestLostScheduleIsReported`, `TestRetentionDeletesBackupWithAgeThatRollbackHasUndone` and
`TestBackupDoesNotSucceedAfterOneOfCopy` fail without their fixes. `TestAbandonedQuorumDoesNotTakeOverURL` checks the refusal.
`TestBackupsContinueAfterRollbackOfAllDisks` is expected to fail.

## Rejected options and wrong guesses

- A wait for the other copy to write proves nothing, since it may have no schedule.
- With a chain for each copy, a restore would have to guess which is the newest. If it refused instead, each test clone with an
  inherited schedule would upload the whole table, keep its purged data at the URL, and block the plain restore of production.
- An attempt continued with a full upload after any backup with the cluster's ID. `TestBackupsContinueAfterRollbackOfAllDisks` then showed no bug, but a clone took the URL over in
  `TestCopyWithHigherSequenceDoesNotTakeOverURL` and `TestRecoveredCopyDoesNotTakeOverURL`. It was withdrawn: the refusal names its remedy, and a superseded backup is silent.

**Since release 0.5.0,** [claims](../backup-claims.md) replace the run ID. A rollback behind the newest claim equals a clone, and needs one `--full` (`TestOneFullBackupContinuesAfterRollbackOfAllDisks`).
