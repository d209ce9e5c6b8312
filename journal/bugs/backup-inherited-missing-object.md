# A backup succeeded with an inherited object that was already missing

## Symptom

A review of the known limits found it, and an independent test deleted one object of 300 MB. `backup create` succeeded, and that backup did not restore. With a schedule this lasted up to `--verify-every`.

## Cause

[The scrub](../backup-scrub.md#listings) had replaced the listing of each partition, to save requests.

## Fix

Each partition lists its directory before its cut, which also covers the uploads of a long job. An object that is absent or has another size is read, because a listing can be outdated.
If that fails, the partition is uploaded again, and the job takes another cut.

## Cost

One listing for each partition and job: a request for each 1,000 objects on S3, and a `stat` for each file in a directory. With the default schedule, a busy partition has up to about 15,000 objects.

## What remains

An object whose bytes change at the same size is found only by a read. Reading 800 TB every 4 minutes is impossible, and no read excludes a change just after it, so `verified_since` remains the promise.
Parity would tolerate some such damage, but is a new format, and was not built.

## Test

`TestBackupInheritsNoMissingOrTruncatedObject`. `TestJobReadsItsShareAndListsEachPartitionOnce` replaces the test that forbade the listing, and still forbids one by retention.
