# What the run engine and the event loop cost elsewhere

## Problem

Both were built for data beyond memory. No load in memory was to become worse than in 0.2.0. docs/performance.md has the
figures; this entry has the search.

## Method

The machine had a load average of 45 to 130, and one binary's CPU time for an operation varied by a factor of 1.7. Two clusters at once, and the shares
within a profile, found the costs in the store. They could not see the two largest regressions, which are latencies and appeared
only on an idle machine.

One wrong lead: a 7 s profile of `workflow` had 32% in flushes, against none in 0.2.0. Its window held the checkpoint of the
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

## MongoDB

A shipment is one document, with its events as fields. A sorted array was rejected, because the order of concurrent pushes is not that of the
events' keys, and a sort on the server would be a cost that the workload does not need. The preload writes a document at once, and Keelson's wrote 4
events at a time, spread over 10 rounds. The two systems ran one after the other, because the disk could not hold both. MongoDB's files were 3.2 GB a
node with its oplog, and its 256 MiB cache filled the cgroup; Keelson had `--memory 320MiB`. Both spend most of their CPU time at 1,000 ops/s on
costs that do not grow with the rate, so that ratio says little about capacity.
