# Testing the run engine

## Problem

Pebble had years of use behind it. The run engine was half an hour old, and only the store's model tests had run on it, without any fault
but a crash between two calls. It got a second reading, then tests of its own, then the real-process tests that had been written for Pebble.

## Method

The engine starts no goroutine and holds no lock during I/O. The test disk therefore calls back before each operation, and the test runs
other operations *inside* that one: a commit inside a merge's read, a merge inside a sync, a bit flip inside either. One seed replays the
interleaving, which threads would not. The same hook stops the process, or fails with ENOSPC or EMFILE, at the first, second, ... operation.

The model does what a replica does: it moves reported damage into its progress record, releases it, and repairs with chunks. A row is excused
only by damage that was reported *before its cursors were opened*. That is the whole claim "an older value is never exposed".

Random bytes never pass a checksum, so the fuzz targets compute a valid one over their input, as faulty memory would.

## Bugs

| # | Bug | Found by |
|---|---|---|
| 1 | EMFILE in the directory sync of a manifest rewrite stopped the store. Retrying alone would have appended to a file whose name was not durable | reading; confirmed by the descriptor sweep |
| 2 | A partition that was dropped and synced during a merge stayed in memory for good | reading; a directed test. The leak check of 16 random seeds missed it |
| 3 | A damaged file stayed in use. After a truncation, the next start lost its whole extents again, and nothing reached the quarantine | reading |
| 4 | The cure of 3 was forgotten in a restart, and the file, perhaps the last copy, was then deleted | `test/damage`, which killed the node a second after the damage |
| 5 | A missing `runs` directory looked like a new store, and the node gave up its store and its votes | `test/damage`, after adding the fault that the manual listed |
| 6 | Keys out of order in a block with a valid checksum made a merge panic, at every start | a seed of the block fuzzer |
| 7 | A malformed manifest record prevented the start; overlapping segments, or a file number of 2^64-1, were believed | reading, while writing the fuzzer's seeds |
| 8 | Of two complete manifests with one sequence, the older one won. Only one copy's size triggered a rewrite | reading; no test, because each needs three faults or only wastes space |
| 9 | Deleted bytes were estimated by the mean row size, so deleting 99% of the bytes in 2% of the rows freed nothing | known |
| 10 | One block of deletes counted fully in every slice that it spanned: 20 deletes rewrote a partition | reading, while fixing 9 |
| 11 | A quiet partition's deletes stayed in its memtable, and a quiet node kept up to 1 GiB of WAL | known |
| 12 | Deletes were refused on a full disk. A merge needed up to 1.25 GiB with a reserve of 16 MiB to 1 GiB, and below 16 GiB a checkpoint's flush could exceed the reserve | known; arithmetic |
| 13 | The cure of 11 ran on the queue that a checkpoint blocks while the disk is full, and the engine kept 6 MiB free where the ballast gives 2 | the real test of 12: one node of three never freed its space |
| 14 | The store kept every dropped partition. Removing it would have revived its cached rows, because epochs restarted at 0 | known; reading |
| 15 | The engine kept a dropped partition without rows until some later sync: 15 MB for 49,152 | a heap profile |
| 16 | An idle node never returned a heap above 96 MiB, and one collection does not empty a `sync.Pool` | reading |
| 17 | A release in a pause of the burst freed nothing, and none followed | the test of 16 failed in 2 of 13 runs |
| 18 | Extents of a batch that were not installed yet counted as dead, so a shared file was rewritten for nothing, and sometimes each next one too, without end | the model's bound on maintenance steps, in 2 of 285 seeds |

The wrong guess was where to look. The sweeps of power losses and full disks, and the interleaved model, found no lost write and no
exposed older value, also at 15 times the usual seeds. The bugs were in what happens *after* a fault has been handled, and the two that could
cost data (4 and 5) were found by real processes. 25 s of each fuzzer (60,000 to 280,000 inputs) added nothing to the seeds.

**The power-loss sweep was empty at first.** Its loop ended when a run had no more operations than the fault's number, which a run that stops at
the fault never has. It passed in 11 ms, and only a mutant that skips the sync of data files showed that. Of 13 mutants, 11 now fail. The two others remove
a sync that a later one nearly always repeats: the one at the start, and the rewrite after the failed directory sync in row 1 of the table.

## Decisions

**The size of a deleted row.** Reading the row at each delete costs a disk read. The size of its block is free, but blames a 1 MiB neighbour for
each delete of a small row, and a queue beside a large value would rewrite 10 MB for each item. So a value of 4 KiB or more puts its whole key and a
size class in the extent's filter (10 bits), a delete probes that, and the sum is stored in the index of the deletes. Smaller rows still use the mean.

**Deletes on a full disk.** Admitting them without a limit would use the ballast that a failover needs, on secondaries too. They stop at 1 MiB, and
a secondary says whether it still accepts them. They free space whenever the node's own reserve is there. If another program takes that too while
more than the spare WAL segments is unflushed, the flush cannot fit, and only a table drop or the operator helps. Holding the whole reserve as ballast would cure
that, and was not tried.

**Tombstones remain.** A dropped partition still keeps a tombstone, because a rebuilt manager and delayed commands need it. One
tombstone for each table would do, but that changes the drop protocol and its oracle. Sharing the configuration alone would leave the `replica` struct, so a durable tombstone
now moves to a map of 40-byte values, and becomes a replica again for an event. With the maps' slack it takes 172 bytes instead of 1,522 (4,096 partitions).

## Measurements

All on a machine with a load average of 60 to 80 on 32 cores, so times are upper bounds.

One node, `--memory 256MiB`, one run: 10 million items of 200 B under one key, then all but 1,000 deleted.

| | Runs | Directory | First scan of the head | Later scans |
|---|---|---|---|---|
| Before | 2,199 MiB | 2,783 MiB | 5.3 ms | 0.1 to 0.4 ms |
| At the last delete | 422 MiB | 1,006 MiB | 1,169 ms | 0.2 to 0.6 ms |
| 10 s later | 0 | 585 MiB | 0.7 ms | 0.3 to 0.4 ms |
| 60 s later | 0 | 137 MiB | 0.6 ms | 0.5 to 0.7 ms |

After 400 scans of 4 MiB a node has 80 to 135 MiB of private memory, and less than 44 after 1 to 3 s, or after 21 s if a release falls into a pause of the burst. One of 62 runs
with that cure still had 81 MiB after a minute, and 52 runs with diagnostics did not repeat it. Sampling `AnonHugePages` for 30 s after the scans then
showed a cause. In 4 of 6 idle nodes, `khugepaged` collapsed released pages into huge pages, 12 to 16 MiB in one pass (18 to 29 MiB, 35 to 46, 28 to 43).
The runtime counts those pages as released, so no later release frees them. The ranges now get `MADV_NOHUGEPAGE` before an idle release, and
`MADV_HUGEPAGE` again when the node is busy. With `MADV_COLLAPSE` in place of `khugepaged`, a process grew by 76 MiB before that change, and stays within the test's
16 MiB now. The run with 81 MiB itself was never repeated, so this cause fits it but is not proven for it.

For 8 TB, `BenchmarkLargeStore` ran twice. 6.6 GB with real sizes gave the bytes: indexes are 0.6% of the files, and 1.6% with one small row in each key.
1.7 GB in tiny extents (`-scale.keys 750000 -scale.extent 2000 -scale.file 300000 -scale.partitions 256`) gave the counts: 375,000 extents, where 8 TB has 240,000.

| Open | One index at a time | 32 at a time |
|---|---|---|
| 40 MB of indexes | 60, 83, 116 ms | 37, 49, 36 ms |
| 375,000 indexes | 66, 79, 56 s | 13, 13, 14 s |

At 0.8 to 1.1 GB/s, 48 GB of indexes take 45 to 60 s. Lazy loading would start at once, but it adds a state to every read and hides a damaged index
until its use; the node's replicas are secondaries meanwhile anyway. With 1,465 extents in a partition, a flush and its review take 1.7 ms. A sync writes
the whole segment list of each changed partition: 46 MB in 0.37 s when all have changed. Records of differences are the next step if that shows.

The store's conformance tests took 77 s on 3 cores, most of it in creating 4 KiB files on a real disk and in cloning the model's maps. With a
copy-on-write model, and the concurrent variant on a locked in-memory disk that also loses power, they take 22 to 29 s.
