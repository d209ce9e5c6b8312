# Deletes freed nothing if the disk filled just after a burst of writes

**Found by** `TestDeletesFreeSpaceBesideItemsThatStay`, which failed in a full CI run: one node kept 24 MiB of deleted items, with 20 MiB of reserve for 30 MiB of data.

**Cause.** [`BALLAST-reserve`](deletes-free-nothing-without-reserve.md) was too small in two ways. It followed the data only once a second or after 128 MiB of WAL.
And it assumed that a flush and a merge together write no more than the node's data, although a row of a memtable is written by both.

**Fix.** The memtables count a second time, and the file is resized whenever the WAL has grown by a 32nd of that sum.
Counting the whole WAL after the checkpoint twice was rejected: a quiet node [would keep a reserve for no data](reserve-counts-flushed-wal.md).

**Cost.** A `statfs` for each 256 KiB of WAL on an empty node, fewer as it grows, and no more than before from 4 GiB on. The file's upper limit is unchanged.

**Tests.** `TestReserveCoversFlushAndMergeAndFollowsGrowth` fails without the fix. The test that found the bug is unchanged. On a busy machine it
failed in 2 of 40 runs before the fix, and in 0 of 40 simultaneous runs after it.
