# Backups failed after a rollback, and a restore could lose its backup before the pin

## Symptom

The promise check found that no backup succeeded after a rollback, and `ff3eb9c` let its operator add `--full` after every
kind. [A review](backup-review.md) had noted that a backup which expires before its pin fails a restore for good.

## Cause

A backup that the control record lacks was always taken for that of a copy of the cluster. The pin was named by the new
table's ID, so it came after the table was bound to the backup.

## Fix

The need for `--full` is open. An exception for forks [was withdrawn](recovered-clone-takes-over-url.md).

The pin is named by the version epoch, and precedes the table. A restore reads the summary after its pin, and selects again
if that is gone. Retention lists the pins after it has deleted summaries, and writes back those that have one.

## Cost and limits

**A rollback still needs `--full`, and of two copies the first writer continues.** No fix is possible while only
one copy may continue at a URL. A cluster that is started from snapshots has the same bytes, and sees the same repository,
whether its original is gone or merely between two backups. Whatever lets the first case continue lets a test clone supersede
the backups of production.

A coordinator that crashes between deleting a summary and writing it back still costs that restore its backup.

## Tests

`TestRestoreSelectsAgainIfBackupExpiresBeforeItsPin` and `TestPinDuringDeletionOfSummaryKeepsBackup` fail on `2d6563a`.
`TestBackupsContinueAfterForcedRecovery` and `TestBackupsContinueAfterRollbackOfAllDisks` are expected to fail.

## Rejected options and wrong guesses

- A wait for the other copy to write proves nothing, since it may have no schedule.
- With a chain for each copy, a restore would have to guess which is the newest.
