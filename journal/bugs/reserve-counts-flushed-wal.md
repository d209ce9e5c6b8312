# A quiet node without data kept a reserve file

`TestSpaceOfDeletedItemsAndOfTheLogReturnsOnQuietCluster` failed in 5 of 13 runs, with up to 41.8 MB of files against a limit of 35.7 MB.

**Cause.** The size of [`BALLAST-reserve`](deletes-free-nothing-without-reserve.md) followed the store plus the whole retained WAL. An empty node whose WAL
spanned two segments therefore held 8 MiB for a flush that had already happened.

**Fix.** Only the WAL after the latest checkpoint counts. That position advances together with the measurement of the store, so flushed data is never
missing from both. It has no cost.

**Test.** The same test, unchanged, passed 16 of 16 runs.
