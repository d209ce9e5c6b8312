# What the run engine and the event loop cost elsewhere

## Problem

Both were built for data beyond memory. No load in memory was to become worse than in 0.2.0. peer-comparison.md has the
figures; this entry has the search.

## Method

The machine had a load average of 45 to 130, and one binary's CPU time for an operation varied by a factor of 1.7. Two clusters at once, and the shares
within a profile, found the costs in the store. They could not see the two largest regressions, which are latencies and appeared
only on an idle machine.

One wrong guess: a 7 s profile of `workflow` had 32% in flushes, against none in 0.2.0. Its window held the checkpoint of the
`kv-write` load before it. Each load needs its own cluster.

## Fixed

| Cost | Change | Gain by itself |
|---|---|---|
| Each write's session record took a slot in the memtable's hash table, and was sorted with all other rows | The records form a list in the order of their writes, which is nearly their key order. A retry indexes it | `BenchmarkMemtableWithSessions`: 1,765, 1,406 and 1,381 ns for a step on a replica, against 1,906, 2,175 and 1,974 |
| A new primary's first scan gave its empty memtable a tree and a free list | No tree without rows | The free lists were 7.5 of 372 MB in the heap profile of 100,000 idle replicas |

## Suspects without a cost

| Suspect | Result |
|---|---|
| `CLOCK_MONOTONIC_RAW` system calls | 0.65% of the `workflow` profile |
| 1 MiB values with `--memory 256MiB` | 226 and 241 ops/s on one-core nodes, against 114 and 103. The write p99 is about 1 s in both |
| Deletes in the scans of 16 busy inboxes | 111 µs a message against 154, one run each |
| Rows that are loaded again after a flush | Loads are about 2% of the `kv` profile with `--memory 512MiB` |

## Not fixed

Later work on these is in crash-detection-with-aio.md, idle-cost.md, gateway.md and peer-comparison.md.

**The stall after SIGKILL doubled.** The manager's log had the verdict 79 ms after the signal, against 17 ms. A dying process releases its
address space before its descriptors, and `exit_aio` waits there for RCU grace periods. In a C program that only holds a pipe, the reader saw
the end 0.2 to 0.3 ms after the signal, and 62 to 83 ms after it if the program had called `io_setup` (six runs each). Creating the
context at the first cold read would hide this from the benchmark and from no real node, so it was rejected. io_uring is released by a
kernel worker and should not have the delay; that was not tried.

**`kv` with 128 callers lost 27%, and 48% in one run.** The servers used 3.2 to 3.8 cores instead of 7.4 to 7.7, so they wait.
There are two candidates. Each node's pacer accepts a loss of up to 15%, and three of them can add up. And a cycle gets a second thread only after 250 µs. A build that never
paces could not tell them apart on the busy machine: 45,800, 31,900 and 35,100 ops/s, against 45,400, 57,100 and 27,700 with the pacer
and 62,000, 34,900 and 26,800 for 0.2.0. `compare -s grpc` on an idle machine would.

**An idle replica is larger.** `replica` now has 824 bytes, and its allocations were 94 MB for 100,000 against 69 MB. The store's share fell.

**gRPC.** Its profile is as flat as in gateway.md, and its CPU time for a call is unchanged at 212 µs.

## The second series: `workflow` on nodes of several cores

cf62a2b made 392,000 steps/s on three nodes of 4 cores, against 437,000 in 0.2.0 (peer-comparison.md). That machine was not available again, so
**no figure below is from that rig**. They are from two 8-core VMs whose speed drifted by up to 30% within minutes.

With one core a node the loss did not appear. It did with three unpinned nodes of `GOMAXPROCS=4`, beside a worker and a generator
of 2 each: 4,096 callers, 6 s, a new cluster for each run. To cancel the drift, the table divides the nodes' CPU time by that of the
worker and the generator in the same run. That assumes that those two cost the same in all builds.

| Build; each row adds to the one before | Nodes' CPU time, relative | µs a step |
|---|---|---|
| Before | 1.77, 1.83, 1.80 | 19.5, 22.7, 21.5 |
| Prefetch 16 committed entries, their memtable slots and their records | 1.73, 1.68, 1.71 | 21.9, 20.3, 21.1 |
| Prefetch the tasks, instances and calls of 16 results | 1.65, 1.69, 1.69 | 19.4, 19.1, 22.0 |
| Write to 16 pooled entries before their reuse | 1.65, 1.62, 1.64; later 1.66, 1.64, 1.61 | 20.0, 20.1, 22.1; 20.1, 17.0, 19.1 |
| Prefetch the primary's cached rows too | 1.65, 1.58, 1.57 | 20.6, 15.2, 18.3 |
| 0.2.0, in both series | 1.58, 1.55, 1.57; 1.59, 1.58, 1.56 | 18.3, 18.8, 19.3; 18.6, 17.4, 20.0 |

The first guess was the new features. The scheduler, the budgets of calls and the traffic sampler together were about 3% of the profile, and were left alone.
The profile consists mostly of single loads that miss the cache, probably because a shard runs on whichever thread is free. Reused
entries had saved 6 points of allocation, and added about 7 in misses where an entry is copied, encoded and applied. A primary also
looks each row up twice, in the memtable and the cache, and 0.2.0 did so once.

Go has no prefetch instruction, but the independent loads of a short loop overlap. The files named cpucache.go hold those loops, and change no state.
Contiguous slabs of entries were not built, because they need reference counts. Still serial are the lookup of a call's instance (5%) and the
chain of four objects from a commit to its response (4%).

### Idle cost

**Memory.** All 9 MiB were pages of the executable: 32.5 against 23.0 MiB, with 18.6 against 19.1 of private memory. The package initializers allocate only
0.8 MB more. gocloud.dev imports gRPC, whose trace pages make `text/template` reachable, and the linker then keeps the exported methods of every reachable type.
Releases and `compare` now use gRPC's tag `grpcnotrace`: 53 MB instead of 70, and 46 MiB resident instead of 51. A plain `go build` still has the
larger size. **4 MiB of the loss remain.** Unmapping the executable after the start would lower the figure and free nothing, so it was rejected.

**CPU time.** In a `perf` profile, `GetHealth` had 3.5%, because each tick collected the problems and the traffic, and `ReleaseInput` spent 3.5% on a copy of
the peers. Both are gone; they were measured only together. Three clusters at once, in windows of 10 s: 0.58, 0.59 and 0.63% of a core, against 0.66, 0.64 and 0.63 before,
and 0.57, 0.58 and 0.59 for 0.2.0.

### All loads beside 0.2.0

`compare --warmup 1500ms --duration 3s` in alternating runs, except for the rows with shared cores. The rows with 2 cores and `workflow` with 1 precede the change to the idle CPU time,
and so do the 100,000 replicas, which also lack the tag. The generator's 2 cores limit `kv`.

| Load | Cores a node | Now | 0.2.0 |
|---|---|---|---|
| `workflow`, thousand steps/s | 4, shared | 191, 194, 210 | 196, 191, 192 |
| Its CPU time for a step, µs | | 21.2, 21.3, 19.5 | 20.3, 21.1, 21.1 |
| The same, relative | | **1.63, 1.66, 1.61** | 1.60, 1.59, 1.61 |
| `workflow`, thousand steps/s | 1 | 188, 221, 159 | 150, 159, 134 |
| `queue`, thousand messages/s | 1 | 28.7, 28.6, 25.0, 25.8, 27.8 | 19.0, 20.7, 21.7, 29.6, 26.6 |
| The same after `workflow`, on the other VM | 1 | 34.2, 26.6, 32.0 | 40.6, 28.6, 28.0 |
| `kv`, thousand ops/s | 2 | 156, 160, 165 | 150, 145, 156 |
| `kv-write` | 2 | 152, 141, 129 | 114, 116, 127 |
| `kv`, 128 callers | 2 | 81, 78, 74 | 70, 69, 78 |
| `kv`, 128 callers | 4, shared | 87, 86, 91 | 79, 85, 82 |
| The same over gRPC | 2 | **17.4, 20.8, 18.6** | 22.0, 22.7, 24.7 |
| One client's write, p50 in ms | 2 | **1.20, 1.08, 1.18** | 1.06, 0.79, 1.09 |
| 1 MiB values, ops/s | 2 | 705, 631, 597 | 512, 579, 578 |
| 2,000 idle replicas, % of a core | 1 | 0.36, 0.56, 0.69, 0.43, 0.66 | 0.64, 0.54, 0.55, 0.49, 0.47 |
| Their resident MiB | 1 | **45.1 to 46.0** | 41.7 to 42.2 |
| 100,000 idle replicas, % of a core in three windows of one run | shared | 0.67, 0.65, 0.71 | 0.74, 0.68, 0.72 |
| Their resident MiB | shared | 413 | 540 |

128 callers lost on the large rig because cores stayed idle. Eight cores have few to spare, so these rows do not prove that the shorter help delay ended that loss.
gRPC's loss on 2 cores has no identified cause: its profile is flat, and one run on 1 core had 15,100 ops/s in both builds. The lone write was not examined.
After `workflow`, its HTTP variant and `queue`, a node had 675 MiB against 543; after `kv-write`, 325 against 705.

## MongoDB

A shipment is one document, with its events as fields. A sorted array was rejected, because the order of concurrent pushes is not that of the
events' keys, and a sort on the server would be a cost that the workload does not need. The preload writes a document at once, and Keelson's wrote 4
events at a time, spread over 10 rounds. The two systems ran one after the other, because the disk could not hold both. MongoDB's files were 3.2 GB a
node with its oplog, and its 256 MiB cache filled the cgroup; Keelson had `--memory 320MiB`. Both spend most of their CPU time at 1,000 ops/s on
costs that do not grow with the rate, so that ratio says little about capacity.
