# Deletes freed nothing if the disk filled just after a burst of writes

**Found by** `TestDeletesFreeSpaceBesideItemsThatStay`, which failed in 2 of 40 runs on a busy machine, and `TestDeletesSucceedAndFreeSpaceOnFullDisks`, which failed once.

**Cause.** [`BALLAST-reserve`](deletes-free-nothing-without-reserve.md) was too small in three ways:

- It followed the data only once a second, or after 128 MiB of WAL.
- It assumed that a flush and a merge together write no more than the node's data, although both write a row that is not flushed yet.
- The store was measured every 10 s. Data whose WAL a checkpoint had released since then counted nowhere, so a node with 14 MiB had no reserve at all.

**Fix.** The WAL after the checkpoint counts twice, a checkpoint measures the store before it releases the WAL, and the file is resized whenever the WAL has grown by a 32nd of the sum.

**Failed attempt.** Counting the memtables instead of the WAL a second time passed 40 of 40 runs, which proved little: 2 of 96 later runs failed with a merge that did not fit.
It probably missed the entries that a secondary has not applied yet. The failure that started the search turned out to have [another cause](full-primary-withholds-deletes.md).

**Cost.** A `statfs` for each 256 KiB of WAL on an empty node, fewer as it grows, and no more than before from 4 GiB on. The file of a small node is up to twice as large; its upper limit is unchanged.

**Test.** `TestReserveCoversFlushAndMergeAndFollowsGrowth` fails without the fix.
