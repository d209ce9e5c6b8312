# The collector set the p99 of `tracking-large`

## Problem

One-core nodes held 8,000 ops/s at 80 µs an operation, and not 10,000. The profile was flat, and within 10% of the roofline of 74 µs. So the
question was what makes the tail, not what makes the mean.

## Method

The rig was an 8-core VM: 5 one-core nodes, 3 generator cores, 600,000 to 1.1 million shipments. Five such VMs differed by a factor of 1.5, and
one of them took 64 and then 88 µs for one binary in consecutive runs. The generators' CPU time moves with it, and shows a slow host. Two methods worked:

- **A different variant on each node of one cluster,** swapped in the next run. It resolves about 3% of a node's CPU time.
- **An event log.** A temporary build logged responses above 15 ms, long cycles, long syncs, checkpoints and the pacer's trials, beside `gctrace`.
  A `perf` timeline of all cores showed the same, but its sampling overloaded the rig.

## Cause

A collection takes 20 ms of CPU time to mark and 5 to 10 ms to sweep. Marking follows the pointers of pooled requests, rows and messages; stacks are 5% of it. A
node has three more processors than cores, so two mark workers share the core equally with the loop, which needs 60 to 70% of it. The
backlog then takes 100 to 150 ms to drain, with latencies of 50 to 70 ms, also for the partitions whose follower is on that node. Each
collection delayed about 800 responses beyond 15 ms, and one came every second at `--memory 180MiB`.

A p99 allows 100 slow responses a second on such a node. So a collection must be gentler, or come at most every 15 s.

## Each change

| Change | Garbage of an operation | Collections of a node in 39 s at 10,000 ops/s and `--memory 216MiB` |
|---|---|---|
| Before | 2.7 to 2.9 KB | 28, scaled from 8,400 ops/s |
| Memtable chunks of all sizes, sorts by address, pooled loads and read state | 2.1 to 2.3 KB | 21, scaled likewise |
| Log entries are reused, and peers' messages are decoded in place | 1.0 KB | 12 |
| Mutations, loaded rows, sort keys, hash tables, tree nodes and cache segments are reused; with the engine's smaller decoders | 0.38 to 0.44 KB | 5, while the cache still filled |
| Decompression buffers are powers of two; `--memory 360MiB` | 0.23 KB | 1.4 |

With the last, 0.1% of the responses took the server over 15 ms, and a quarter of those were near a collection. The generators' own queues and collections
are now most of the p99.

**Reusing entries had a bug.** A scrub read its entry's index after its load, when the entry could belong to another partition, so a comparison could be lost.
The tests passed, because an entry was rarely reused that soon. Overwriting each released entry failed two tests at once, and the product now always does that. The
same check of loaded rows, peers' buffers and memtable chunks found nothing in the product; the store's test reader keeps a loaded row after its load.

**The runtime's monitor took 2% of the core.** A goroutine that a timer wakes inherits its processor's time slice, which expired long ago. The monitor then takes the
processor during the merge's next system call, and polls every 20 µs for 50 rounds; a trace had 40 such events a second. One `Gosched` after the wake-up gave 15 to 17% fewer context
switches and 3% less CPU time, in both positions.

## Merges fell behind after two minutes

Runs of a minute then held, but the first of 10 minutes did not (3 nodes, data 26 times memory, 81 µs). The read p99 of its minutes was 18, 24, 334 ms and worse, and 95,762 calls failed.

Merges for extra reads asked for more than the paced rate, and they precede those for size. So runs accumulated, and each read cost more. When one partition had 40,
all merges ran unpaced and overloaded the node. The first guess was the background share, whose minimum of 5% counts elapsed time, disk waits and
preemption included. Each row is one node of a cluster:

| Variant | Runs of the node's 200 partitions |
|---|---|
| Minimum share of 5% | 1,200 to 3,870 in 165 s, then overload |
| 12% | 1,070 to 3,290 |
| 20% (chosen) | 1,080 to 2,600: slower, but no cure |
| 20%, on another VM | 1,000 to 2,450 in 160 s |
| Merges for reads wait while over 64 partitions await a review | 980 to 1,380 |
| Over 16 (chosen) | 920 to 1,400, without a trend |
| Over 4 | 960 to 1,280, without a trend |

A cold scan then needs 2.2 to 2.3 reads at this small `--memory`, against the goal of 1.8. The rate now doubles at 40 runs, and pacing ends at 64; no run reached that again, so this step was not measured.

## Two defects of checkpoints

A preload filled the disk with 3.3 GB of WAL on each node, although `--log-retention` was 1 GiB.

| Defect | Fix | Result |
|---|---|---|
| Each step of a write-back waits for the whole commit queue, and each shard listed its memtables only when its turn came. One checkpoint took 31 to 42 s | All shards list theirs first, so the usual flushes do most of the work | 7 to 12 s, and 0.9 to 1.4 GB of WAL |
| A restarted replica does not know its stable index. With the WAL above its retention, the first checkpoint therefore rewrote every log, and nothing bounded the unsynced records: 3 GB resident on a full disk | The first checkpoint ignores the retention, and rewrites wait for the sync | A simulator schedule covers the first part |

## Sustained runs

These are of `b8dffed`, at 10,000 ops/s a core for 10 minutes after a minute of warm-up, with 256 clients. No call failed and no answer was wrong. The 24 GB disk and the
8 cores did not allow 5 nodes with data 20 times memory. Fewer nodes have fewer peers, which is easier, and less memory is harder. VM A was the faster of two in a short probe.

| VM | Nodes | Shipments | Data at the end | CPU, µs | Read / write p99, ms | Write p99 of each minute |
|---|---|---|---|---|---|---|
| A | 3 | 1,000,000 | 18.4 times 300 MiB | 69.2 | 17.9 / 19.5 | 12 16 13 19 19 15 22 23 25 25 |
| A | 4 | 750,000 | 15.1 times 240 MiB | 70.5 | 20.0 / 21.8 | 22 19 14 17 21 22 24 27 26 23 |
| B | 4 | 750,000 | 15.3 times 240 MiB | 83.2 | 43 / 46 | 39 34 44 39 51 43 60 54 54 43 |

The p99 rises in all three, and the cause is not known. Five nodes ran only for up to a minute, with `--memory 360MiB` and about 5 times as much data: 61 µs and 17 / 19 ms
on VM B in a fast phase, and 72 to 91 µs with 50 ms to 3.7 s on three others.

After a restart on the first row's data, by then 20 times memory, `b8dffed` had 22 / 24 ms for a minute, with the profiler. `ac2cf37`, which allows half as much garbage
(load-budget.md), then had 24 / 27 ms for two minutes. Both took 75 to 76 µs. The later build collected every 7 to 10 s, and its peak resident size was 226 of 270 MiB.

A minute's profile of one node of the second row, in µs an operation:

| Storage: 29.2; roofline 25 | | The rest: 40.6; roofline 49 | |
|---|---|---|---|
| Cold reads: filters, indexes, decoding | 7.7 | Writes to clients, with their receiving on loopback | 14.4 |
| Cold reads: `io_submit` and `io_getevents` | 5.8 | Protocol, services and encoding | 15.9 |
| Merges | 7.0 | Socket reads and polls | 3.8 |
| Memtables and row cache | 6.6 | WAL | 2.7 |
| Flushes | 2.1 | Writes to peers | 1.9 |
| | | Scheduler | 1.1 |
| | | Collector and allocation | 0.8 |

**Overload is not solved.** On VM B a restart with a cold cache and the profiler did not recover within its minute: 68% of the offered rate succeeded, at 140 µs. Each success
had 1.6 refusals, and the collector took 13% of the CPU time.

`tracking` ran for 20 minutes on VM B, at a quarter of its size: 4 one-core nodes with `--memory 2GiB`, 250 partitions, 250,000 shipments and 256 clients, which keeps the rate of a connection.
The new build preceded the changes to merges. The two runs were 45 minutes apart, and the VM was probably slower in the second.

| Build | Ops/s a core | CPU, µs | Read / write p99, ms | Write p99 of each minute |
|---|---|---|---|---|
| New | 12,000 | 47.3 | 10.4 / 11.7 | 15 13 13 10 9 12 9 9 9 8 8 8 8 8 10 11 15 16 16 12 |
| 0.2.0 | 6,000 | 129 | 346 / 371, and 80 failed calls | 330 to 720 in the first six, and then 30 to 210 |

## No gain

| Attempt | Result |
|---|---|
| Profile-guided optimization | 3 to 7% more CPU time than the other nodes, in four runs |
| Huge pages for the whole heap (`MADV_COLLAPSE`) | Within 2%, for up to 40 MiB more. Without it, most nodes that had been idle had no huge pages at all |
| One mark worker instead of two (two spare processors) | Half the slow responses at 60% utilization, and no difference at 80%. Liveness would share its processor with merges |
| Cycles 1.5 times as long | 4 to 8% less CPU time near saturation, and no better tail |
| A second loop thread whenever the first has not waited for 250 µs | `kv` with 128 callers on 8 shared cores: 80,000 and 90,000 ops/s against 106,000 and 119,000 |

## Not built

- **A lower kernel priority for all threads but the loop's.** It would make a collection harmless. But an unprivileged process cannot raise a priority again, so heartbeats
  would run below every other process of the machine.
- **Admission to the row cache by frequency.** A row at the edge of the cache is read about four times in 10 minutes, which is too little to rank it.

## `kv` with 128 callers

The pacer accepted a loss of up to 15% from one trial, and the rate of waiting callers is noisy. A model of callers that lose 12% was paced for 60% of the time. Pacing now needs several
trials and an estimate below 5%.

The rest is one saturated loop thread. On 3 nodes of 4 cores, in three alternating runs:

| A second thread joins after | Thousand ops/s | Server cores | The same over gRPC |
|---|---|---|---|
| 250 µs | 114, 112, 116 | 3.5 | 46, 48, 47 |
| 40 µs | 128, 130, 130 | 6.9 | 41, 41, 43 |
| Release 0.2.0 | 153, 131, 140 | | |

So the delay is 40 µs only while an unpaced node uses 0.9 cores and leaves 1.2 idle, which the gRPC load should not. That rule was not run on this rig.
On nodes of 2 cores there is no regression: 72,000 ops/s against 61,000, as medians of three.

Three runs of `kv-write` there suggested that the reuse of entries costs 14%. Seven gave 131,000 ops/s before it and 153,000 after it.
