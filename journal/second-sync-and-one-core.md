# One core with the second sync

**The goal of 15,000 ops/s a core at a p99 of 20 ms is missed.** With two syncs, the node fails fewer calls than e52fa8eb with one, and has the lower p99 in seven of the eight pairs that are not both infinite.
Only one load of nine held 20 ms: 13,000 ops/s, in the one period in which the host had its full speed. No run lasted long enough for a steady state.

## Result

e52fa8eb and this build alternated on the dedicated machine, each on its own preload. After each restart the loads ran in this order, for 15 s after 3 s of warmup. Cells list the runs in order. No answer was wrong.
**The host was slow:** its constant loop takes 9.9 µs at full speed. It withheld 229, 81 and 16 CPU seconds from the runs of e52fa8eb, and 83, 5 and 43 from the others, which favours this build in two pairs.

| Load a core | Build | Achieved | Read p99, ms | Write p99, ms | Failed calls | CPU, µs | Reads a cold scan | Constant loop, µs |
|---|---|---|---|---|---|---|---|---|
| 11,000 | e52fa8eb | 7,541; 10,788; 11,010 | Infinite, 696, 20 | Infinite, 696, 24 | 202,958; 0; 0 | 95, 74, 79 | 1.4, 2.2, 2.6 | 13.5, 14.7, 12.8 |
| 11,000 | This | 11,004; 10,997; 10,993 | 18, 17, **29** | 32, 22, **38** | 0 | 69, 76, 83 | 1.5, 2.7, 3.1 | 12.2, 12.6, 13.4 |
| 13,000 | e52fa8eb | 13,372; 13,003; 12,913 | 4,112, 63, 247 | 4,096, 68, 254 | 1,624; 0; 0 | 69, 74, 75 | 1.7, 2.5, 2.9 | 12.4, 13.4, 12.6 |
| 13,000 | This | 13,029; 12,994; 13,077 | 14, 26, 201 | 17, 33, 208 | 0 | 63, 73, 74 | 1.8, 2.7, 3.4 | 9.9, 12.6, 12.7 |
| 15,000 | e52fa8eb | 13,330; 14,116; 12,963 | Infinite | Infinite | 130,754; 28,722; 84,030 | 70, 67, 73 | 2.1, 2.9, 3.3 | 12.2, 12.6, 12.5 |
| 15,000 | This | 14,976; 14,795; 14,167 | 47, 1,409, infinite | 56, 1,425, infinite | 0; 821; 15,228 | 63, 66, 67 | 2.2, 3.0, 3.5 | 12.2, 12.8, 12.0 |
| Uniform keys, closed loop | e52fa8eb | 16,663; 11,912; 12,088 | 43, 53, 51 | 48, 59, 55 | 0 | 56, 80, 79 | 1.6, 2.0, 2.2 | 9.9, 12.8, 12.9 |
| Uniform keys, closed loop | This | **11,236**; 12,373; 12,390 | 52, 50, 49 | 62, 57, 57 | 0 | 85, 77, 76 | 1.6, 2.0, 2.2 | 13.7, 13.0, 13.6 |

Only this build then restarted for an overload of 22,000 ops/s a core for 6 s, so its later runs had more data and more runs. The goodput was 17,600, 16,500 and 15,700, and 51,000 to 90,000 calls failed.
The p99 was normal after 3 s, after 5 s, and once **not within 6 s**. The peak resident size was 158 MiB, against 166.

Merges fell behind in both builds, because every run ended in an overload. So the third run shows a node with a backlog of merges.

## Method

`tracking-large` ran as in [where-the-time-goes-one-core.md](where-the-time-goes-one-core.md). *Dedicated* is five one-core nodes and 12 generators on a 32-core VM. *Shared* is three nodes and two generators,
on five reserved cores of a machine whose disk and L3 cache other work used. `perf` sampled the nodes' cores.

The host moves the cost of an operation by more than any change. So a build was judged by **the loop's user time over its time in `sendto` and `recvfrom`**, with different builds on the nodes of one cluster.
Equal builds then agreed within 3% in four runs, and within 7 to 20% in three. Variants of the loop switched every 2 s on all nodes, and were compared by the write p99 of their seconds.

## Where the time goes

These are shares of a core in %. "Before" is 2af0725e.

| | Shared, before | Shared, huge pages | Shared, after | Dedicated, after |
|---|---|---|---|---|
| Ops/s a core | 13,000 | 12,000 | 14,000 | 13,000 |
| CPU time of an operation, µs | 72 | 72 | 63 | 71 |
| The loop in user space | 51 | 40 | 36 | 40 |
| `sendto` and `recvfrom` | 18 | 19 | 20 | 29 |
| Submitting disk reads, polls, interrupts | 12 | 11 | 13 | 10 |
| WAL | 6 | 6 | 5 | 4 |
| Flushes and merges | 5, deferred | 12 | 10 | 7 |
| Collector, scheduler, managers, kernel threads | 5 | 5 | 4 | 3 |
| Idle | 2 | 6 | 12 | 7 |
| Write p99, ms | 897 | 285 | Not kept | 69, on a host that withheld 34 CPU seconds |

A random load from memory takes 160 to 360 ns here beyond 4 to 16 MiB, and up to 70% longer on small pages. One such miss in each operation is 0.25% of the core, and no source line has two.

## The changes

| Change | Cause | Its own effect |
|---|---|---|
| **Huge pages** | A busy node had almost none. After the replay of the WAL the arena counted as fragmented for good, and the heap waited for `khugepaged` | A ratio of 1.81 and 2.05 against 2.33, in one run with pages that were collapsed from outside: 12 to 22% of the user time |
| **The heap gets the indexes' part of the store's budget, and two thirds of the reserve if it is tight** | At 15,000 ops/s a backlog took the live heap to 44 MiB, 3 below its goal. The collector then ran every 0.1 s, took a fifth of the core, and the overload never ended | Dedicated, before the loan of the reserve: calls failed in four of four runs at 15,000. The peak resident size rose from 144 to 159 MiB of 168, in an overload of 150 s |
| Less garbage from flushes, and 30% instead of 20% of garbage | A collection takes 20 ms of the core | With the row above, one in 18 s instead of one in 5 to 7 |
| **Two queues in the row cache** (S3-FIFO), and a range must be read 8 times to stay | Most misses are of keys that are read once | In a model of one shard, hit ratios of 0.50 for gets and 0.16 for scans, against 0.41 and 0.17. By estimate 1 µs. The nodes' cold gets fell only from 0.30 to 0.28 an operation |
| **A shared file is rewritten at seven eighths** | Its small runs were rewritten just before their merge | 71 to 78 MB of such rewrites in 20 s became 9 to 17, of about 300 |
| A busy node merges 2 KiB for an extra read, not 7 | A merged KiB takes 6.4 µs, and a read about 12 | Not measured alone. **A cold scan takes 2.0 to 2.9 reads instead of 1.9** |
| A large file is freed in steps of 4 MiB | With `discard`, the removal of 16 MiB stopped a WAL's syncs for 3 ms, and that of 64 MiB for 12. A hundred files of 640 KiB did not | Not measured alone |
| Key prefixes in segments, fewer comparisons in merges, fewer pointers on hot paths | Cache misses | The lines had 2.5% of the core. Not measured alone |

The row cache has no more memory than before. **The heap has no unused part:** stacks, metadata and partly used spans take 20 of its 56 MiB.

A workload of scans alone loses hits, because a range needs 8 reads to stay where it needed one. That was not measured.

## No gain

| Design | Result |
|---|---|
| Syncs at least 4 ms apart on a saturated node | 10.7 instead of 12.7 syncs for 1,000 operations. The median p99 of a second was 41, 22, 30 and 20 ms, against 30, 25, 28 and 22. Landed, and removed again |
| The same, 7 ms | 54, 31, 28 and 26 ms |
| No background work after a cycle of 1.8 ms, instead of 3 | 45, 23, 37 and 21 ms |
| A second pass over the peers after the responses of a long cycle | A write's median of 7.7 against 7.8 ms, where 2 ms less were expected |
| Prefetching replicas, primaries and followers for a batch of messages, again | Ratios of 2.05, 1.88 and 1.85 against 2.05, 1.85 and 1.79 |
| Profile-guided optimization, again | 1.85, 1.82 and 2.09 against 1.86, 2.11 and 2.09, pairwise within 2% |
| A pause after the removal of each file | Long syncs were as frequent in those times. The size of a file matters, not their number |
| Reusing merged files | Not built. In a test program, overwriting a file delayed a WAL's syncs about as much as creating it, and freeing in steps needs no rule for erasure |

**Wrong guesses.** On the shared machine a spike every 7 s looked like checkpoints. It was the two generators' collections. With `GOGC=2000` they saturated instead, so a run of 3 minutes at 14,000 ops/s
overloaded after 25 s and shows nothing about the nodes. The next start on that directory, with 3.3 reads a cold scan, overloaded at 9,000 ops/s; that was not examined, and did not repeat.

## What stands in the way

15,000 ops/s with 15% of idle time leave 57 µs. An operation takes 55 to 63 while the host has its full speed, and up to a quarter more while it has not.

| Obstacle | Measurement |
|---|---|
| The host's speed | On the shared machine at full speed, 15,500 ops/s took 55 µs, and the median p99 of a second was 17 ms. The whole run had 58, mostly from its two generators' collections |
| Waking the generators | 11.5% of a core on the dedicated machine is in one kernel function, mostly the wake-up of idle processors over loopback; with two busy generators it is 2.5%. Ordering the responses by their receiving processor would gain only in this benchmark, and was not built |
| The other socket work | 17% of a core: each response is a packet |
| Merges | 7 to 12 µs. By arithmetic a steady state writes 1.5 KB for an operation, of which the reads cause little |
| Five hops | A write's median is 7.5 to 13 ms, so a cycle that takes twice as long reaches the limit |
| The loop's own 25 to 30 µs | By estimate 150 cache misses, in as many lines |

## One writer, and 32

Nothing was gained. A commit is two writes and two flushes in order, and [no shorter sequence](one-sync.md) has the same guarantee. On ext4 without a journal, each sync after a clock tick also writes an inode.
Syncing the next batch during the write of the bounds would shorten the mean wait from three syncs to two and a half, for many writers only. It was not built, because the simulator's syncs do not overlap.

## Values of 1 MiB

Their loss came from the stamps, which new segments no longer have. `compare -s large-value` gave 719, 709 and 765 ops/s, against 708, 727 and 761 for 0.4.0, in alternating runs on the dedicated machine.

## Many cores

**The machine and the generators are most of that limit.** Nodes without replication ran the load of [loop-on-many-cores.md](loop-on-many-cores.md) for 3 s, once or twice.

| Nodes | Generators | Thousand ops/s a core | Node: busy, µs | Generators: busy, µs |
|---|---|---|---|---|
| One of 4 cores | 16 | 65, 70 | 94, 90%; 14.5, 12.8 | 31, 32%; 18.8, 18.3 |
| One of 4 cores | 4 | 64 | 96%; 14.9 | 81%; 12.6 |
| **Four independent ones of 4 cores** | 16 | **44, 45** | 88, 89%; 20.1, 20.0 | 92, 89%; 20.9, 20.1 |
| One of 8 cores | 16 | 50 | 96%; 19.3 | 56%; 22.4 |
| One of 12 cores | 20 | 37 | 96%; 26.1 | 63%; 28.7 |
| One of 16 cores | 16 | 33, 39 | 86, 87%; 26.1, 22.3 | 82, 89%; 25.1, 22.8 |
| The same with an eighth of the clients | 16 | 38 | 84%; 22.3 | 72%; 19.1 |

Four nodes that share nothing reach only 65% of one, because all 32 virtual CPUs are then busy and the generators are nearly saturated. A core of 16 reaches **75 and 88%** of those, and 50 and 56% of a lone node's.
More generators do not help: with 20 for 12 cores they were 63% busy, and both sides took twice the time of a lone node's operation. No lock is among the 32 largest functions of the node of 16 cores.
