# An incremental backup inherited a damaged object

## Symptom

[A review](../backup-review.md) left this open, and an independent test showed it: after one flipped bit in a chunk, the next
backup succeeded and could not be restored. By reading, retention would then delete the older backups.

## Cause

A backup only checked that the names of its inherited objects were listed. Nothing but `backup verify` ever read an object.

## Fix

- Every upload is read back.
- `backup create` reads every inherited object, and uploads a partition again if one is damaged. A request that joins a
  scheduled job makes it do so too.
- Scheduled backups divided such a pass among them, until [a later fix](scheduled-backup-inherits-decay.md).
- Every backup reads the objects whose size or modification time in the listing has changed. That finds a truncation or an
  overwrite at any table size. It costs one `stat` for each object in a directory, and one read of everything after a repository was copied.
- Retention counts from the start of the latest complete pass. A backup is thus deleted only after a later one has been read
  whole since it expired. Bases are replaced after 26 days instead of 30, so that purged data still leaves within 31 days
  plus `--keep`.

## Cost and limits

3 nodes with `GOMAXPROCS=2` on one machine with 32 cores and a load average of 36; 512 MiB in 48 partitions; a directory in
the page cache; three alternating runs:

| | `2d6563a` | With the fix |
|---|---|---|
| Full backup | 3.69, 3.70, 3.70 s | 3.69, 3.69, 3.70 s |
| `backup create` after one put | 0.06, 0.10, 0.11 s | 1.68, 1.68, 1.68 s |

The pacing of transfers sets these times. A requested backup now takes time in proportion to the table, and delays the
schedule meanwhile. Retention pauses while a primary runs `2d6563a`, which verifies nothing.

## Tests

`TestBackupReplacesDamagedObjectOfItsParent` and `TestRetentionKeepsLastRestorableBackup` fail on `2d6563a`.
`TestScheduledBackupsOfLargeTableShareOnePass` checks a pass that spans several backups. `TestBackupsOfFormat3AreRestoredAndContinued` takes and
restores a backup at each step of an upgrade from `2d6563a`.
`TestScheduledBackupOfLargeTableReplacesModifiedObjects` failed without the comparison of sizes and times, while a job read only a share of the objects.

## Rejected options and wrong guesses

- Sizes and modification times alone find no decay of the medium.
- Verifying only what the oldest kept backup does not share with the deleted ones is exact, and reads each object once. But a
  new base would then stop the schedule for hours.
- The first design trusted a job's own uploads. A store that corrupts every new object would then have made each backup
  replace a damaged one by another, and retention would have deleted the intact one.
