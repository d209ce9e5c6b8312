# Where the time goes on one core

At 12,000 ops/s a core, the write p99 of `tracking-large` fell from 23 to 48 ms to **21 or 22 ms**, and the read p99 from 19 to 45 ms to 14 or 15. That leaves out one pair of runs in which the host
withheld CPU time, and both builds overloaded. An operation costs as much as before. **The goals of 15,000 and 20,000 ops/s at 20 ms are missed.**

## Method

Five one-core nodes ran on a dedicated 32-core EPYC VM, with 1.2 million shipments and `--memory 168MiB` in a cgroup of 200 MiB. Their data was 15 to 21 times that, and two fifths of the full size.
"Before" is 10d257b2, and "after" adds the [four changes](#the-changes). They alternated four times **on one directory**, so each inherited the other's merges. After each restart, three loads ran for 15 s, which is no steady state.

- `perf` sampled the five cores at 1 kHz, and each stack was assigned to one part. The figures include that overhead.
- A temporary build logged, for one request in 64 and for a quarter of the slow ones, the time in the socket, in the queue and after the execution, and the event that ended it. The time before a poll counts as half of the gap between two polls.
- The cause of a slow request is the largest other user of the core from 20 ms before its arrival on, if that had over 12%. The core is a peer's if the request waited for one. The disk's latency was sampled every 4 ms.

## The table

This is the fourth pair, at 12,000 ops/s a core. The limit is a sum of parts: C programs measured an echo server and a direct read, and the rest are estimates ([one-core-request-path.md](one-core-request-path.md)).

| | Before | After | Limit |
|---|---|---|---|
| CPU time of an operation, µs | 72.1 | 71.3 | 40 |
| The same in a closed loop | 66.4 | 63.0 | 40 |
| Read: median, p99, ms | 6.6, 45 | 6.0, 14 | About 0.5: one round trip beside one disk read |
| Write: median, p99, ms | 8.8, 48 | 8.2, 21 | About 1: a disk write and a flush |
| **Share of the cores** | | | |
| Computing for requests | 36% | 32% | |
| Computing for flushes and merges | 10% | 13% | |
| Sending and receiving | 25% | 26% | |
| Submitting disk reads, and syncing the WAL | 11% | 10% | |
| Collector, scheduler, managers, kernel threads | 3% | 3% | |
| Waiting, for the pacer's next cycle | 15% | 16% | |
| **A typical request in its node, ms** | | | |
| Socket + queue + wait after the execution | 1.4 + 0.3 + 4.3 | 1.3 + 0.3 + 3.6 | |
| Last event: a peer's answer, a disk read, the own sync | 92%, 6%, 1% | 88%, 11%, 0% | |
| **The slowest 1%, ms** | | | |
| Socket + queue + wait after the execution | **43.7** + 1.9 + 9.4 | 3.8 + 0.9 + 14.5 | |
| Last event | 75%, 20%, 3% | 67%, 8%, 23% | |
| The slow core was a peer's | 0% | 46% | |
| Mean delay in the generator | 0.3 | 0.4 | |

These are the causes of the slowest 1%, as ranges over the loads at fixed rates that did not overload.

| Cause | Before | After |
|---|---|---|
| A collection | 6 to 53% | 11 to 30% |
| A merge | 1 to 23% | 4 to 30% |
| Requests alone filled the core | 3 to 70% | 14 to 55% |
| The disk stalled for 4 to 13 ms | 0% | 0 to 23% |
| None of these: the core had idle time | 22 to 57% | 9 to 31% |

Page faults and reclaim were not counted apart; they would appear in the part that caused them.

**Before, the slowest requests waited in their sockets while the core had time for them.** A collection or a merge made three cycles long. The read budget then fell to almost nothing and grew by an eighth
a cycle, while the loop still slept between cycles and merges kept their share. Connections waited until the limit of 40 ms. So a pause of 13 ms became a wait of 40.

**Now they wait for a peer or a sync.** Most stalls of the disk coincide with a discard, which follows the deletion of merged files on this file system.

## The changes

| Change | Its own effect |
|---|---|
| A loop with unread clients does not sleep, and its read budget can double in each cycle | Not measured alone. With the next row, the slowest 1% wait 4 to 14 ms in the socket instead of 11 to 44 |
| `tuning.BackgroundGate`: flushes and merges run only between cycles | A first version, without the row above, had a write p99 of 35 and 52 ms against 39 and 82, on a host too uneven to compare them |
| Less garbage: frames of peers, log positions, `/proc/stat`, samples of links | 208 to 261 bytes an operation became 107 to 156. Five nodes collected 6 to 11 times in 15 s instead of 12 to 16 |
| The heap's limit leaves room for the arena from the start | See [Memory](#memory) |

The gate is cooperative. A lower kernel priority was not used, because a thread that holds a mutex of the engine could then starve on a shared machine.

| Ops/s a core | Build | Read p99, ms | Write p99, ms | CPU, µs | Bytes that the store writes for a byte |
|---|---|---|---|---|---|
| 10,000 | Before | 13, 15, 29, 30 | 15, 18, 35, 34 | 65, 72, 82, 82 | 0.9, 2.8, 2.4, 2.6 |
| 10,000 | After | 13, **overload**, 11, 17 | **17**, **overload**, 16, 20 | 76, 93, 76, 80 | 2.8, 1.2, 3.0, 3.0 |
| 12,000 | Before | 19, overload, 44, 45 | 23, overload, 48, 48 | 66, 77, 75, 72 | 2.7, 1.3, 2.0, 2.5 |
| 12,000 | After | 15, overload, 14, 14 | 22, overload, 21, 21 | 71, 79, 71, 71 | 3.0, 1.4, 3.4, 3.2 |
| Closed loop: 17,400, 9,900, 13,300, 14,300 | Before | 40, 65, 46, 50 | 44, 75, 52, 52 | 54, 85, 70, 66 | 1.5, 1.6, 1.4, 1.6 |
| Closed loop: **16,700**, 11,800, 18,100, 15,000 | After | 32, 48, 26, 40 | 37, 59, 29, 46 | 57, 76, 53, 63 | 1.2, 1.4, 1.2, 1.2 |

In the second pair the host withheld 189 and 306 CPU seconds. The closed loop follows the host's speed, and **part of any gain there is deferred merging**. At the fixed rates the new build merges more, not less.

**A slower host removes the margin.** Eleven later loads at 12,000, on another VM and with the variants below in every other second, had write p99s of 20, 21, 22, 22, 23, 24, 30, 31, 40 and 48 ms, and one overload.
The last three took 77 to 81 µs an operation. Six loads at 14,000 had 21, 32, 51, 56 and 67 ms, and one overload. One at 15,000 overloaded.

## Hard cases

These ran on a shared machine with a load average of 120 to 340, where an operation took over 100 µs. They can show only a large difference. "Before" is f00be046 here. No answer was wrong.

| Case | Before | After |
|---|---|---|
| Only writes: a preload of three one-core nodes, thousand events a second | 123, 88, 89 | 121, 88, 96 |
| Uniform keys at 9,000 ops/s a core, which overloaded both: achieved | 8,900; 8,400 | **6,900; 7,600**, with failed calls |
| The same on a new preload | 7,000; 4,600; 5,800 | **6,000**; 5,700; **4,800** |
| Uniform keys in a closed loop | No result; 4,400; 5,900 | 3,200; **4,300; 4,900** |
| Zipf keys at 9,000 | 8,500; 6,600 | 9,100; 8,100 |
| 18,000 ops/s a core for 8 s, about twice the capacity there: goodput | 9,100 | 9,900 |
| Recovery within the next 8 s, at 6,000 a core | **No** | **No** |

**With uniform keys the new build served less in six of seven pairs,** by 2 to 23%. One build varies by more than that between runs, so it may be the machine, but it was not repeated on a quiet one.
The run without a result ended early, and its output was not kept.

## Memory

The peak resident size was 173 to 189 MiB, and is now 132 to 163, overloads included. The peak came from the start: the replay of the WAL filled the arena while the heap could still take the whole budget.
The reserve for the executable's pages also grew, from a quarter to a third of `--memory` above 128 MiB. By arithmetic it does not cover them below about 160 MiB; that was not run.

Unmapping those pages after the start left 24 of 31 MiB resident. That is too little for a call that would also discard the relocations of a position-independent build.

## No gain

These were prototypes; the commit "Keep the tracing build and the rejected prototypes for one core" has their patches. Most were switched every second on all nodes.

| Design | Result |
|---|---|
| Prefetching the replicas, primaries and followers of 16 events, one level of pointers at a time | 0.3 to 7% less user time on an overloaded machine, and within 1% in three runs on the dedicated one |
| One shard instead of four, huge pages for the code, `MADV_COLLAPSE` for the heap | Nothing above the noise, with a different variant on each node of an overloaded machine |
| A time slice of 0.1 ms for the WAL's thread | A quarter to a half fewer syncs above 4 ms, but the write p99 rose in three of four loads |
| No trials of the pacer | Write p99 of 26 against 31 ms, and 53 against 56: within the noise |
| Half as long a pause for background work | 33 against 27 ms, and 20 against 22 |
| Cycles of 1 ms, and of 2.2 ms | A write's median of 6.8 against 8.4 ms at an equal p99; and 25 against 20 ms at the p99 |
| No such pause after a cycle above 1.8 ms, instead of 3 | 35 against 41 ms, 18 against 23, and 31 against 33. It moves merges into the other variant's seconds, so it needs a long run of its own |

## What stands in the way of 20,000

20,000 ops/s leave 50 µs, and a p99 of 20 ms needs about 15% of that idle. This is the fourth closed loop after the changes, at 15,000 ops/s and 0.81 disk reads an operation.

| Part | µs | Limit | Why the rest remains |
|---|---|---|---|
| Sending, receiving and polling | 19.8 | 12 | Each response is a packet. Over loopback the node also runs the client's receive path and wakes its processor |
| Submitting disk reads | 5.1 | 4 | The limit assumes 0.62 reads. The row cache has about 17 MiB |
| Cold reads in the process | 9.6 | 5 | A scan reads 3.2 runs, and each read touches about ten objects twice |
| Requests and replication | 11.5 | 6 | Cache misses on 200 replicas. No source line has over 0.5% |
| Applying rows | 3.3 | 4 | |
| Flushes and merges | 4.7 | 5.5 | Deferred here. At 12,000 ops/s they take 11 µs |
| WAL | 2.7 | 1 | Two waits for the disk in each cycle |
| Loop, scheduler, collector, managers | 6.1 | 2.5 | |
| Idle | 4.1 | | |
| **Sum** | **67** | **40** | |

The node is within twice the limit, and no part has more than 8 µs to give. The limit itself allows 20,000 only if every part reaches it. The host moves the cost between 53 and 85 µs, which is more than any change so far.

More merging would not help: by these profiles a further read of a scan costs about 10 µs and a merged KB about 6, so going from 3.1 to 1.8 reads would save 2 µs an operation and cost more.
Untried are a row cache that takes the heap's unused part of `--memory`, and the reuse of merged files in place of their deletion.

## Runs of up to 10 minutes

3e463da6 alternated with 88f09be (0.4.0) on a dedicated 32-core VM, with one generator. [Performance](../docs/performance.md#data-beyond-memory) has the commands. The virtual CPUs waited for under 6 s in each run.
The time available limited the second and third run to 510 s. 3e463da6 had a new preload for each run, and 88f09be kept one, with 5 s of warmup and 20 s for each load. Each command restarts the cluster.
No answer was wrong, and calls failed only in the overload. Cells list the runs in order.

| Load | Build | Ops/s a core | Read p99, ms | Write p99, ms | CPU, µs | Disk reads | Reads a cold scan | Constant loop, µs |
|---|---|---|---|---|---|---|---|---|
| 11,000 | 3e463da6 | 10,999; 11,002; 11,001 | 13.8, 12.7, 13.2 | 19.1, 17.8, 18.3 | 74, 72, 72 | 0.60, 0.59, 0.59 | 1.9, 1.8, 1.9 | 10.2, 9.9, 9.9 |
| 11,000 | 88f09be | 11,006; 11,001; 10,983 | 92, 41, 48 | 110, 45, 54 | 80, 75, 80 | 0.61, 0.63, 0.74 | 1.9, 2.0, 2.6 | 13.2, 12.5, 13.3 |
| Closed loop | 3e463da6 | 13,125; 14,663; 14,828 | 44, 36, 45 | 51, 45, 50 | 73, 64, 64 | 0.74, 0.76, 0.74 | 2.8, 2.9, 2.8 | 13.8, 10.0, 9.9 |
| Closed loop | 88f09be | 12,822; 13,847; 12,217 | 59, 52, 58 | 63, 56, 65 | 71, 67, 75 | 0.73, 0.72, 0.76 | 2.3, 2.3, 2.4 | 10.0, 9.9, 12.3 |
| The same, TLS and conditional | 3e463da6 | 11,144; 13,189; 15,046 | 54, 50, 39 | 57, 54, 43 | 86, 72, 63 | 0.78, 0.81, 0.80 | 2.9, 3.1, 3.1 | 12.9, 9.9, 9.9 |
| The same, uniform keys | 3e463da6 | 13,513; 13,633; 13,988 | 41, 56, 47 | 46, 55, 49 | 71, 69, 67 | 0.85, 0.87, 0.86 | 1.9, 2.0, 2.0 | 12.6, 9.9, 9.9 |

| Run | Data at the end, times the cgroup | Write p99 of each minute, ms | Goodput of the overload, a core | Failed calls | Recovery |
|---|---|---|---|---|---|
| 1 | 21.8 | 17.7 16.4 17.4 20.7 15.0 20.5 20.5 19.2 18.7 21.6 | 13,800 | 195,057 | 3 s |
| 2 | 21.0 | 19.3 15.2 17.9 18.2 15.0 16.8 19.6 19.5 | 16,200 | 110,311 | **Not within 7 s** |
| 3 | 21.0 | 26.9 16.9 17.3 17.0 17.0 19.2 15.2 17.7 | 16,100 | 114,553 | 3 s |

**Merges keep up at 11,000:** over the long runs a cold scan took 1.8 to 1.9 reads, as just after the preload. They do not at saturation, where it rose to 2.8 within 30 s. No higher fixed rate was tried for this long.
The constant loop was slower in all three fixed-rate runs of 88f09be, so their p99 overstates the gain. Uniform keys did not run on 88f09be or f00be046, so the loss under [Hard cases](#hard-cases) is still not settled.
