# Merges that follow the reads which they save

## Problem

A cold scan took 1.4 to 2.5 disk reads, and the goal is 1.8 at no more than 3 bytes written for a byte. A partition that was read at all merged
at a fixed width and ratio: 2 and 0.1, or 3 and 0.25 on a busy node. The first rule exceeds the limit on writes and the second that on reads.
Both also merged for gets, and for shipments that had gone quiet, where a merge saves nothing.

## Options

`BenchmarkTracking` drives the real engine with one partition of `tracking-large`: 6,000 shipments, and 200 flushes of 600 writes. The
counts are deterministic. A cell has the reads of a cold scan, and the bytes that the **primary** writes for a byte, as the mean of two seeds.
A secondary writes 1.9 (Zipf) or 2.1, so a node stays below 3 while the primary stays below about 5.

| Rule | Zipf | Uniform |
|---|---|---|
| Width 8, ratio 1 | 2.70; 1.8 | 2.75; 1.9 |
| Width 3, ratio 0.25 (before, busy) | 2.10; 2.6 | 2.03; 3.3 |
| Width 2, ratio 0.25 | 1.94; 3.6 | 1.97; 4.2 |
| Width 3, ratio 0.15 | 1.92; 3.9 | 1.74; 4.7 |
| Width 2, ratio 0.15 | 1.80; 4.5 | 1.72; 5.2 |
| Width 2, ratio 0.1 (before) | 1.69; 5.9 | 1.53; 6.8 |
| A read is worth 4 KB of merging | 2.09; 2.7 | 1.99; 3.0 |
| 6 KB | 1.92; 3.4 | 1.85; 3.5 |
| 8 KB | 1.84; 3.8 | 1.75; 4.3 |
| 8 KB, counting only the reads of the oldest input | 1.90; 3.8 | 1.78; 4.0 |
| 10 KB | 1.77; 4.6 | 1.69; 4.6 |
| 12 KB | 1.73; 5.1 | 1.64; 5.0 |
| **7 KB, and 14 KB among small runs** | **1.78; 4.0** | **1.76; 4.0** |

An extent counts the queries that read it besides a newer run. The newest runs merge once those reads have cost as much as the merge will. That is the
rule of renting until the rent equals the price. It needs no notion of a role or of a busy node, and a hot slice of a large base run is merged
before a cold one. The price is near the physical one: a read takes about 20 µs of CPU time, and merging takes 4 µs a KB.

At equal reads it writes about a tenth less than the best fixed rule. One merge of the base run more or less changes a cell by 0.3, so that is barely above
the noise. The clear gain is where shipments go quiet: 1.15 reads at 2.0 bytes, against 1.11 at 2.8 with the busy rule (one seed). Gets cause no early merge at all.

Five one-core nodes on an 8-core machine ran `tracking-large` at 25,000 ops/s, on 600,000 shipments in 100 partitions. Each of three alternating runs
had a fresh preload, 2 minutes of warm-up and 4 of measurement. The machine's speed varied more than the policies' CPU time differs.

| Policy | Reads a cold scan | Written for a byte | Disk reads an operation | CPU, µs | Storage's share |
|---|---|---|---|---|---|
| Fixed rules | 1.89, 1.91, 1.90 | 1.93, 1.98, 2.00 | 0.53 | 118, 100, 102 | 35%, 34%, 34% |
| By reads | 1.67, 1.67, 1.67 | 2.38, 2.38, 2.43 | 0.50 | 93, 107, 97 | 33%, 34%, 35% |

At 30,000 ops/s, where the busy rule applied, one run each gave 2.47 reads at 2.48 bytes, against 1.77 at 2.96. The first had 13% more data.

So the goal for scans costs a fifth more writing, and storage's CPU time is unchanged. The counts are in memory. After a restart the base run needs about three minutes
of this load to earn its merge, so a shorter run shows too many reads and too few writes.

The other workloads then ran one after another on one such cluster, for 4 minutes each. They meet the goal for scans and **miss that for writes**. The
rows of a request ID count as written bytes, but not as bytes of the user.

| Workload | Reads a cold scan | Written for a byte | Disk reads an operation | CPU, µs | Indexes and filters |
|---|---|---|---|---|---|
| `tracking-large` | 1.65 | 2.35 | 0.50 | 118 | 0.31% |
| with `--conditional` | 1.73 | 3.73 | 0.53 | 126 | 0.38% |
| `tracking-cold` | 1.73 | 3.46 | 0.73 | 129 | 0.38% |
| with `--conditional` | 1.80 | 3.68 | 0.76 | 138 | 0.45% |

**What these runs hid.** All were at 6,000 ops/s a core or less. At 10,000 the merges for reads asked for more than the paced rate and displaced those for size, and
the nodes overloaded after three minutes. Merges for reads now wait while more than 16 partitions await a review.

## The cost of a merge and of a read

In a merge, compression took 30% of the CPU time and the system calls 30%. In a cold read, `io_submit` took 41%, decompression and checksums 11%, and
cache misses in filters and indexes 15%. Three alternating runs each, on a busy machine:

| Change | Before | After |
|---|---|---|
| An unchanged block keeps its compressed bytes: µs of merging for a write, quiet shipments | 6.2, 6.2, 6.5 | 5.3, 5.5, 5.6 |
| The same, Zipf | 14.8, 14.8, 15.4 | 13.7, 14.1, 14.5 |
| The same, a secondary | 6.0, 6.2, 6.8 | 5.9, 5.9, 7.0 |
| The search for a block starts at the interpolation of its hash: µs in a cold index | 1.54, 1.63, 1.67 | 1.11, 1.16, 1.21 |

A block is reused only if its rows are equal byte for byte, so expiry, deletes and clipping need no rule.

- **MinLZ's `LevelSuperFast`** wrote 6% more on a secondary and saved at most that much time (one run). Rejected.
- **A wider tier for secondaries** was not tried: three levels of 16 runs exceed the 40 at which a partition of 20 GB counts as behind.
- Merges and queries shared one pool of decoders, which dropped any that had held over 128 rows. A block of sessions has hundreds, and
  decoding made 13% of a node's garbage. They now have separate pools; that was not timed by itself.

## The manifest

A record listed all segments of each changed partition. By arithmetic that is 640 segments and 80 KB for 20 GB, or 32 MB twice for each checkpoint
of 400 partitions. A record now refers to unchanged segments by their positions in the previous list. With over 640 segments, each of 16 syncs wrote one page
(`TestRecordSizeDoesNotGrowWithPartition`). After a start that has lost an extent the positions differ, so the next record is complete.

Since 0.6.0 a busy node merges only 2 KB for a read ([second-sync-and-one-core.md](second-sync-and-one-core.md#the-changes)).
