# One event loop for a lone client and a full load

[loop-on-many-cores.md](loop-on-many-cores.md) later gave each busy thread an `epoll` instance of its own.

## Problem

A node had two paths. Goroutines served it until it used 70% of its CPU time and had 32 connections for each core; then a batch loop
took over (batch-loop.md). Counting showed what the first path costs. On 3 nodes of 2 cores, `tracking` in memory:

| Load | Context switches an operation | Packets | Syncs | CPU, µs |
|---|---|---|---|---|
| One caller | 13 | 5.4 | 0.82 | 770 |
| 2,000 ops/s, 8 clients | 12 | 5.2 | 0.69 | 520 |
| 12,000 ops/s, 8 clients | 4.6 | 4.3 | 0.37 | 170 |
| 40,000 ops/s, 256 clients (batch loop) | 1.2 | 3.0 | 0.21 | 67 |

A context switch costs 30 to 60 µs on this VM, so below the batch loop's threshold the switches were nearly all of the CPU time. The
scheduler caused most of them: making a goroutine runnable wakes a thread, which sleeps before it steals, and wakes another.
A small machine with few connections never reached the batch loop at all.

## Method

Builds and tests of other work kept the 32-core VM at a load average of 20 to 130, and the CPU time of one binary varied by a factor
of 2.5 within minutes. Alternating runs could not rank two variants: 16 runs of four variants were ordered by the disk's sync time
alone. Three things did work:

- **Counts** of switches, packets, syncs and allocations.
- **Two clusters at once**, each of 3 one-core nodes and a generator, with the positions swapped between runs.
- **Switching inside one run.** A temporary build chose the variant from a hash of the wall clock, every 150 ms and on all nodes
  together, and recorded CPU time and server-side latency by variant. It resolves about 3%.

## Design

`loop.go` has the invariants. A cycle reads every source with input, runs each shard once, and flushes. The choices:

| Question | Choice | Rejected |
|---|---|---|
| Who waits? | One thread at a time, on one edge-triggered `epoll`. Others join when a cycle has work left after 250 µs, or half the interval. | An `epoll` and a thread for each core: every core pays a wake-up and a packet to each peer in every cycle, at any load. |
| How does an active thread wait? | In a raw system call of at most 10 ms, keeping its processor. The sync goroutine waits on a futex in the same way. | Channels and the runtime's poller: three switches for one. |
| How does an idle one wait? | Parked in the runtime's poller, behind a second `epoll` that is armed only then. | Keeping the processor: the runtime's monitor then never sleeps. |
| Timers of shards | The waiter's timeout. | A runtime timer for each shard: 4 or 5 switches for each tick. |
| A handler that blocks | The liveness timer, which exists anyway, starts another thread. | The objection of batch-loop.md was that a watchdog needs its own timer. |
| Finished syncs and loads | Posted to the next cycle if one is coming, and otherwise run by their own goroutine. | Always posting: a lone write would pay another wake-up. |

So one path serves both ends, and the executors, the batch loop's supervisor and the pipe that yielded to the network are deleted.
A connection's goroutine still reads frames above 64 KiB, bulk connections, and everything on a system without `epoll`.

A test without any timer found a lost wake-up in the parked wait. Arming a nested `epoll` signals an earlier event only if the outer
one has been polled since its last signal. The wait now polls it once after arming.

## When to delay a cycle

Batching needs a delay, and a delay costs a closed loop its throughput. Every rule that looks only at levels fails: an open loop
at 30,000 ops/s has as many requests in flight as 16 callers that wait, and an interval proportional to that number is a cap on the
rate. So the pacer measures. It runs the opposite mode for 25 ms now and then, and paces only while the request rate does not depend on it.

- **The first version decided from one trial, and halved `kv` with 32 callers** (5,057 and 4,330 ops/s against 9,826 and 8,598). A window had 40 to
  80 requests, too few for three standard deviations, and no evidence counted as harmless. Trials now accumulate until either
  result is significant: 35,079 against 24,924 in one position, and 8,556 against 9,681 in the other.
- **The utilization is that of the cores, not of the process.** On a tunnelled network a saturated machine's node used 15% of its core
  (real-machine-scale.md). That case was reasoned from those figures, and not run again.
- **The interval buys little above 0.7 ms.** Halving it from about 1.5 ms cost 5 to 11% more CPU time and lowered the median read
  from 2.5 to 1.5 ms and from 4.2 to 2.4 ms (two runs, switching inside each). The p99 did not change. So the interval grows faster than the
  utilization, and reaches 1.5 ms at 63%.

## Each change by itself

| Change | Gain | Method |
|---|---|---|
| The loop | Switches an operation: 13 to 6.6 for one caller, 12 to 5.7 at 2,000 ops/s, 4.6 to 2.5 at 12,000, 1.2 to 0.8 at 40,000. CPU at 40,000: 67 to 49 µs | One pair of runs |
| Pacing by the cores' utilization, from 30% | At 4,000 ops/s with 4 clients: 237 and 239 µs against 368 and 401; 2.8 and 3.3 packets against 4.6 and 4.8; median read 4.6 and 3.1 ms against 1.6 and 1.0 | Two clusters; includes the loop, and the interval was still linear |
| One path for gets and scans, whose round and load overlap | 3 fewer allocations an operation. A cold read needs one cycle less by construction; its latency was not measured apart | Counts |
| Yielding every 6 ms only in parked goroutines | 12% fewer switches, and 0 to 6% less CPU time | Two clusters |
| Reusing the memory of loaded ranges | They were 38% of the allocated bytes. An operation beyond memory went from 4.1 to 4.6 KB to 2.5 to 2.8 KB, with changes of the engine in between | Allocation profile; counts |
| No bare ACK for a peer's input | 13% fewer packets for one caller, 3 to 8% at 2,000 ops/s; CPU time unchanged | Two clusters |
| Polling again before a paced cycle executes | Read p50 7% and p99 12 to 16% lower, at the same CPU time | Switching |

**Bare ACKs.** With 15 nodes, 0.4 of the 2.4 packets between nodes for each operation carried no data. Linux acknowledges from `recv`
when that empties a socket which has received two small segments, a moment before the cycle's own packet. Reading with `MSG_PEEK`, and
discarding at the next read, left 0.02. The same would save 0.2 packets on client connections, but the input that remains needs a
periodic sweep against a closed window, and that is cheap only for peers.

## Against 0.2.0

The builds also differ in their storage engine, so the profile's samples are split by stack. `tracking` in memory on 3 nodes of 2 cores, with 256
clients and 42,000 ops/s offered, in three alternating runs. The host was at its slowest: the generator needed 43 to 61 µs an operation instead of 26, and
was saturated, so the runs have no useful latency.

| µs an operation | Event loop | 0.2.0 |
|---|---|---|
| Everything but storage | 80, 69, 64 | 95, 65, 66 |
| Sending | 22, 18, 19 | 21, 17, 17 |
| Receiving | 8, 7, 6 | 11, 8, 7 |
| Protocol, encoding and services | 31, 26, 26 | 35, 25, 24 |
| WAL syncs | 7, 7, 7 | 10, 8, 8 |
| Scheduler and sleeping | 8, 5, 7 | 14, 6, 7 |
| Collector and page faults | 3, 7, 0 | 4, 2, 3 |
| Storage | 22, 21, 16 | 34, 32, 33 |

So where the old batch loop ran, the new one is no measurable gain. The gain is at every load below that, and with few connections. What is left is one
receive and one send for each client request, and cache misses: no function of the third row has more than 1.3% of the profile.

| Other loads | Event loop | 0.2.0 |
|---|---|---|
| One caller on tmpfs, two clusters: read p50, ms | 0.38, 0.40, 0.31, 0.32 | 0.39, 0.39, 0.33, 0.34 |
| The same: write p50, ms | 0.53, 0.58, 0.44, 0.46 | 0.54, 0.58, 0.49, 0.50 |
| `kv` on 3 one-core nodes, 2,048 in flight: thousand ops/s | 166, 154 | 139, 127 |
| The same with 250,000 ops/s offered: goodput | 145, 156 | 153, 162 |
| `workflow` with 512 in flight, two clusters: thousand steps/s | 34.7, 29.9 | 35.2, 28.8 |
| Context switches of an idle node, each second | 40 | 43 |

## No gain

| Attempt | Result |
|---|---|
| Waking further threads at the start of a cycle that is expected to be long | Median 10% lower, CPU time 4 to 8% higher, and no better tail than the second poll alone. |
| A kernel time slice of 200 µs instead of 2.8 ms (`sched_setattr`) | Mean read 32, 20 and 13 ms against 16, 14 and 14 on overloaded one-core nodes. |

## Not built

- **One confirmation for each peer node instead of each partition.** The frames of all partitions already share the cycle's packet,
  with the acknowledgements and commit indexes. On 3 busy nodes that is 0.05 to 0.24 packets between nodes for each operation. Decoding and handling
  the confirmations is about 3% of the profile, which is all that a new message could save.
- **Choosing the confirming follower by the packets that leave anyway, and delaying the third replica's entries.** A Poisson model of 15
  nodes at 4,000 ops/s each gives 10% fewer packets between nodes for the first and 23% for both, which is 4 to 10% of all packets.
  A write would then wait for one given follower instead of the faster of two, and would need hedging.
- **WAL writes through AIO.** It would save two or three switches a sync, but `io_submit` can wait for the file system's journal, and a stalled disk
  would then stop liveness.
- **The client.** Its profile is a third system calls, and otherwise flat. Its one avoidable call, a read that finds nothing, is an estimated 3% of it.
- **gRPC.** gateway.md still holds: only another HTTP/2 server would change its cost.
