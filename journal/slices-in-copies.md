# Copies of every run's stored blocks

## Problem

A node with one core repaired 28 to 30 MB/s under load and 86 to 143 idle. The goals are 120 within twice the usual p99, and 400. [Earlier work](large-replicas.md#nodes-with-one-core) blamed the encoding of rows.
That was one of five causes, and removing it alone gained nothing under load: 35 MB/s.

The rig is [that of the stored extents](stored-extents-in-copies.md#measurements): four nodes with one core and `--memory 512MiB`, 24 partitions of 59 MB, and 6,000 ops/s of `tracking`.
A node is killed and removed at once, so each of the other three sends and receives 470 MB. Then an empty node is added.

## Results

These runs did not alternate. Each had six cores of a shared machine to itself, and tmpfs. The rate counts from the last sample before the first chunk to the first after the last, and samples are 0.55 s apart. No call failed.

| MB/s a receiving node | Before | After, four runs | Goal |
|---|---|---|---|
| Under load, removed node | 30 | **107**, 173, **108**, 145 | 120 |
| p99 of that repair in ms; the usual one | 12.0; 3.9 | 7.9; 1.8, 7.4; 2.3, 7.2; 1.9, 7.6; 2.7 | twice the usual |
| Under load, added node | 33 | 326, 325, 256, 287 | 120 |
| Idle, removed node | 137 | **206, 214, 208, 204** | 400 |
| Idle, added node | 125 | **370**, 436, 432, **321** | 400 |

The p99 is within twice the usual plus 5 ms, which is the controller's target. **It is 2.8 to 4.4 times the usual.**

On a quiet machine's disk, one run from before the gate and the changes of the rate gave 180 MB/s under load, at a p99 of 13.2 ms against 3.8. Idle it gave 127, and 457 to the added node.
With two clusters on that one disk and a fixed rate, the p99 was 8.5 to 99 ms, and both first repairs ran at about 60 MB/s. That was not traced.

Nodes of release 0.5.0 and of this one copied 261 MB from each other in both directions, at cluster version 5.

### On a disk

Commit `8ccf68f4` ran three times on 8 cores of a 32-core machine, with all four nodes on its one disk. Other scenarios used the other cores and tmpfs. Release 0.5.0 ran once, after the first of them.
No call failed in the repairs under load or in the growth.

| MB/s a receiving node | `e52fa8eb` | `8ccf68f4` | Goal |
|---|---|---|---|
| Under load, removed node | 54 | 170, 141, 174 | 120 |
| p99 of that repair in ms; the usual one | 10.5; 3.4 | **11.3; 4.5, 11.0; 5.0, 8.9; 3.9** | twice the usual |
| Under load, added node | 174 | 274, 326, 370 | 120 |
| p99 of that growth in ms | 9.2 | 9.3, 7.9, 10.9 | twice the usual |
| Idle, removed node | 86 | **117, 143, 170** | 400 |
| Idle, added node | 325 | **281, 323**, 435 | 400 |

The repair's p99 is 2.2 to 2.5 times the usual, and the growth's 1.6 to 2.8 times. The idle growth shows no gain on this disk. The usual p99 was higher than in the release's one run.
The idle repair, which follows the preload, was slower than the repair under load in each run, and slower than on tmpfs. That was not traced.

### 20 GB

**A split.** `bench/cmd/split --partitions 1 --splits 3 --size-mib 19100 --settle 0s` ran once on the quiet machine's tmpfs. No call of the load or of the splits failed, and the final scan found every item.
The pauses were 38, 35 and 19 ms, and each split took 5.7 s.

**A rebuild.** `bench/cmd/rebuild --lose-source` drains a secondary under 3,000 writes/s, and loses the other one for good at 40% of the copy. So two replicas are copied, and the quorum stays.
With `--size-mib 11500`, on tmpfs and six cores for all processes, the first copy moved 12.3 GB in 19.9 s (621 MB/s), and the repair ended after 42 s. No call failed. The writes' p99 was 6.4 to 7.6 ms, against 10.8 before, just after the preload.

One run of 20 GB on the quiet machine's disk has **no result**: its preload took about 290 s beside the split, and its time limit of 440 s ended it before the report.

## Where the time goes

These are profiles of one node in the idle repair on tmpfs, in ms of CPU time for each MB that the node both sends and receives. The machine was shared, and a plain copy in its kernel took 0.35 to 0.4 ms a MB.

| | Before | After |
|---|---|---|
| Reads and encodes chunks, and verifies received ones | 2.1 | 0.85: 0.4 for the reads, 0.2 for the checksums, the rest for slices |
| Merges that the preload has left | 4.1 | 0.85 |
| Writes chunks, which on tmpfs allocates pages | 3.7 with the next two | 0.8 |
| Sockets | | 0.9 |
| Frames, allocation, collection and the rest | | 0.55 |
| Idle: the start, the end, a source with less to send, and timeouts | 4.7 | 1.9 |

The first column has a stall of 3 s, in which the merges went on. Without merges and idle time, 3.1 ms remain, where 400 MB/s allows 2.5. **Two thirds of that are the kernel's four copies**: from the file, into the socket, out of it, and into the file.
A disk takes the first and the last off the processor.

## Sending small runs

| Option | Verdict |
|---|---|
| Send each small run's extent whole, once, and refer to it in later chunks | Rejected on paper. It decodes nothing, but a merge on either side can remove the extent before the next chunk refers to it, and the commit comes too late to fail |
| Send a range of blocks with the extent's whole filter | Rejected on paper. Seven runs at an eighth of the base's density would need 12 times the memory of the indexes. The ranges of sort keys would also outlive a purge of their rows |
| **Decompress the blocks for a new index and filter, and keep their compressed bytes** | Chosen. A slice is an ordinary extent, so the files' format is the same, and an older release can receive one as its base |

Slices also serve what used to be encoded whole: the first extent of a copy, that after a change of the source, clipped extents, and tables whose items expire.
A copied block gets a new checksum, and the stored one is then verified on the same bytes. A block that loses a row is compressed again, decoded, and compared.

The receiver keeps up to 16 runs apart, and inherits their merges, which the source's encoding used to do for it. It also has more segments: one for each run and chunk. Each commit visited every segment seven times under the engine's mutex,
and now visits those that change. With 8,000 segments, `BenchmarkCommitToLargePartition` takes 0.05 ms for a chunk, where [it took 1.3](large-replicas.md#copies). The review of a flush still visits all, in 0.4 ms.

## Each change

These are single runs on tmpfs on a shared machine, each with the changes above it. So they show each change's gain only in this order.

| MB/s a receiving node | Idle, removed node | Idle, added node | Under load; p99 in ms |
|---|---|---|---|
| Before | 137, 67 | 125, 174 | 30; 12.0 |
| Slices | 119 | 121 | 35; 9.5 |
| No copy into or out of a frame, [no dropped chunk](bugs/full-send-queue-stalled-copy.md), and merges that yield; at an unlimited rate | 203 | 499 | |
| Steps that yield, and a start that doubles every 100 ms | 175 | 377 | 78; 9.4 |
| The gate, accesses of 512 KiB, and the latest interval as the usual p99 | 209 | 369 | 96; 7.6 |
| A failover only pauses the start, and steps of 7% | 210, 166, 165 | 374, 375, 365 | 145; 9.5, 87; 6.0, 143; 7.8 |
| A bound of 80% of the processor | 206, 214, 208, 204 | 370, 436, 432, 321 | 107; 7.9, 173; 7.4, 108; 7.2, 145; 7.6 |

## Keeping the p99

Two things delayed requests. The kernel lets a copy's thread finish a time slice of 3 ms, and a write needs five wake-ups. And the copy's CPU time counted as utilization, so the event loop paced itself at its longest interval of 3 ms.

A quiet machine ran each variant three times on tmpfs, in rotating order, at a fixed rate that moved 136 to 179 MB/s. Each cell has the clients' median and p99 in ms, without the first second. The usual ones are 0.6 and 1.8 to 2.4.

| Variant | | | |
|---|---|---|---|
| Neither | 6.0; 40 | 3.8; 10.5 | 4.8; 60 |
| The gate and `sched_yield`, with all CPU time as utilization | 3.5; 8.0 | 5.1; 13.3 | 3.3; 8.0 |
| The same, with 1.5 times the cycles' duration as utilization | 2.5; 8.3 | 2.7; 7.1 | 2.8; 6.8 |
| With the cycles' duration alone | 2.1; 14.0 | 1.8; 8.2 | 1.3; 5.7 |
| That with 6 processors of the runtime instead of 4 | 1.7; 5.2 | 2.3; 8.4 | 2.2; 9.0 |
| That with `sched_yield` and no gate. Chosen for several cores | 1.8; 9.3 | 2.4; 15.0 | 2.1; 7.6 |
| **That with the gate and no yield.** Chosen for one core | 2.0; 6.3 | 1.9; 7.2 | 1.8; 4.9 |

- **The yield was measured only on one core**, on Linux 7.3. Older kernels may honour it less.
- **A sleep of 20 µs in place of the yield** gave a p99 of 17 and 23 ms, against 13 and 15.
- **`runtime.Gosched` between steps** gained nothing. A trace had shown cold reads on tmpfs waiting for a processor, but the scheduler takes the yielding goroutine again before it steals another.
- **`SCHED_IDLE`** was rejected on paper. Beside a busy process such a thread can hold a lock, or delay the collector's pause, for hundreds of milliseconds.

## The rate

With these changes an unlimited rate gave 214 MB/s at a p99 of 8.4 ms in one run, and 12 to 20 ms in others. So the latency depends little on the rate until the core is saturated, and the controller's faults were those of its first second.

| Fault | Change |
|---|---|
| The failover's slow requests ended the start, and the rate waited for 0.5 s at 16 MB/s | They only pause its first two steps |
| The start took 1 s to 512 MiB/s | It doubles every 100 ms |
| It then halved, and rose by 1% a period at 0.6% of slow requests | It falls to 0.7 of what was used, and moves by 7% for each percent |
| Two of three nodes still had the preload's 80 ms as their usual p99, and did not limit themselves | A lower p99 of the latest interval replaces the median |
| The rate reached 2,147 MB/s before any period had 3% of slow requests | It falls while the process uses over 80% of its cores beside requests. The threshold of a slow request is then rounded up, not down |

## What stands in the way

- **400 MB/s for a node that both sends and receives.** On tmpfs the processor allows 320 at 3.1 ms a MB, and the best 1.5 s had 248 to 278. The rest goes to the preload's merges, the start of 0.4 s, and one node that is the source of more copies than the others.
  On a disk about 2 ms would remain, but three such nodes need 2.4 GB/s, which was all that the quiet machine's one disk wrote. The sockets are the next cost. A node that only receives reached 451 to 523 MB/s in its best 1.5 s.
- **120 MB/s in every run.** A repair of 470 MB lasts 3 to 4 s, and the slowest node sets that. In both slow runs one node's rate had fallen to about 100 MB/s in the first second. The suspects are that second's allocation of buffers, whose page faults no gate divides,
  and the collections that it causes: a profile showed steps of 2 to 5 ms for the former, and of 5 to 10 ms for the latter. Buffers outside the heap would need an exact release on every path of the fetcher.
- **Twice the usual p99.** Three nodes with the load of four pace their loops, and have a p99 of 3 to 4 ms after the repair, against 1.8 before the failure. Twice the usual therefore leaves the copy nothing.
- **One writer.** It was left as it is. One thread's direct writes of 256 KiB and of 1 MiB reached 1.3 and 2.7 GB/s on the quiet machine, and four threads' 2.4 together. On the shared machine they reached 0.65 at either size.
