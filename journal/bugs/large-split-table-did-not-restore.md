# The backup of a split table with over 90,000 partitions did not restore

## Symptom

An independent test of backups split one of 100,000 partitions. The backup verified, and every restore failed with "request is 283590 bytes; the limit is 262144 bytes".

## Cause

The restore sent each leaf's index in `CreateTable`, an admin call of at most 256 KiB.

## Fix

The internal method `CreateRestoredTable` takes the shape of a routing update, two bits for each leaf. The longest shape of 2^20 leaves is 256 KiB itself, so this method has 4 KiB more.
The manager counts the bits before it decodes them. The manifest is unchanged, so existing backups restore.

A field in `CreateTableRequest` was rejected: an older manager would ignore it, and create a table without the splits. A leader without the method still gets the indexes.

## Cost

None. While the leader runs 0.5.0, the limit remains.

## Tests

`TestCreationOfLargestTableFitsOneRequest` and `TestRestoredTableGetsLeavesOfItsShape`. The largest restore on real processes had 100,001 partitions.
