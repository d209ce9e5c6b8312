# A restore wrote purged rows to the disks, where nothing erased them

## Symptom

An independent test of the operator's tools purged a key between two backups that were over an hour apart, and restored the second. No read returned the value, but a run of each node had it, while `keelson_erasure_pending` was 0.

## Cause

Without the log, a backup inherits its chunks and stores the differences as point deletes and puts. The restore wrote the old chunk first, and only a range deletion makes the store erase bytes.

## Fix

The restore merges the chunks with the keys of the patches, and omits the rows that those delete or replace. That also covers existing backups. Logging each patch as range deletions was rejected:
a patch can have millions of keys, and 1,024 ranges make the store rewrite a file at once.

## Cost

A restore reads each patch twice, and each task finds its first patch by a binary search. It holds one more object in memory, and writes fewer rows.

## Tests

`TestRestoreWritesNoRowThatPatchHasDeleted` and `TestFilterRemovesExactlyThePatchedRowsFromAnyPosition`.
