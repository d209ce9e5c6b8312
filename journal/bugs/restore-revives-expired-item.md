# A restore revived an expired item

## Symptom

An independent test of expiry read an item as absent, took an incremental backup, set the cluster's time back and restored.
The item was present.

## Cause

An increment holds only the mutations of the log. An expiry entry has none, so only the restoring cluster's clock hid the
row.

## Fix

The cut stores each partition's expiry horizon in the manifest, extended to the primary's expiry time. A restore leaves a
covered row out of an extent, and turns a covered put of the log into a delete, so that no older value appears.

## Cost and limits

About 16 bytes for each partition. The backups of `2d6563a` have no horizon, and still depend on the clock; the next backup
in their chain has one.

## Tests

`TestExpiredItemStaysAbsentInClusterWithEarlierTime` fails on `2d6563a`.

## Rejected options and wrong guesses

- Collecting the expiry entries from the uploaded log would miss those in the increments of `2d6563a`.
- Filtering an object before its position is counted would make primaries of two releases disagree on the offset.
