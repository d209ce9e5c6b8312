# The scheduled backups of a small table took longer each time

## Symptom

An independent test of the backup fixes made 360 incremental backups of 24 MiB in 64 partitions. With 30 ms for each request, the
next scheduled one took about 2 minutes and 22,000 reads, against 2 s on `2d6563a`.

## Cause

`fc34da4` measured the minimum share of a verification pass in bytes alone. A partition can have 4,096 small log objects.

## Fix

The minimum share also ends at 1,024 objects, or 16 for each partition if that is more. The manifest records the counts. For one
of `2d6563a`, the sequence serves as an estimate. In three runs on a busy machine, that backup then took 8 to 11 s and about 2,000 reads.

## Cost and limits

A small table with more objects could inherit a damaged one until the pass reached it, like a large table. Retention still waits for
the pass.

## Tests

The minimum share and its test [were removed again](scheduled-backup-inherits-decay.md). A job reads every object, and intermediate backups keep the
schedule on time (`TestScheduleStoresBackupsDuringLongVerification`).
