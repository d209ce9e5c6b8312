# Batch cycles on a busy node

event-loop.md replaces this design. The measurements remain valid for the code of that time.

## Problem

`tracking` held 2,620 ops/s a core, and an operation cost 130 µs of server CPU at 100,000 ops/s. A system-wide `perf` profile
of the 15 server cores showed what the Go profiler cannot. Of all samples, 8% were interrupts that wake another core, 8% the
Go scheduler, 5% context switches and 11% sends to peers, while 14% were idle. Every packet woke a thread, and every wake-up
sent its own packets to the peers. The earlier pacer delayed only the execution, not the reading.

All figures here are single runs on a machine that other work was using, and the same binary varied by 15% in CPU time and by a
factor of 2 in p99. Those with 10 nodes scale the rig down (667 partitions, 667,000 shipments) to leave 13 cores to the
generators. figures-on-pebble.md has the alternating runs.

## Options

| Option | Why not |
|---|---|
| One processor, and a sleep that keeps it | A sync or a disk read stops the node until the runtime's monitor takes the processor back. |
| `SO_RCVLOWAT` to suppress wake-ups | Nothing then says which sockets have input; trying each does not scale to 10,000 clients. |
| An own `epoll` loop at all times | A handler that blocks would stop liveness. The watchdog for that needs a timer, which an idle node cannot afford. |
| **An own `epoll` loop only while the node is short of CPU (chosen)** | |

Only the last was built. Idle and lightly loaded nodes run the same code as before, so the lone client's latency and the idle
cost cannot regress.

Go cannot take a socket out of its poller, and an edge wakes the polling thread even if no goroutine waits. So a connection that
joins the loop duplicates its descriptor and closes the original. The loop polls without a timeout and sleeps in `nanosleep`,
because `time.Sleep` rounds up to a millisecond. Its `epoll` is level-triggered: under TLS a short read does not prove that the
socket is empty. A large frame, a flood, an error or an idle timeout returns the connection to its goroutine.

## Steps

| Change, cumulative | Rig | Rate | CPU an operation | p99, read / write |
|---|---|---|---|---|
| Before | 15 nodes | 100,000 | 130 µs | 152 / 243 ms |
| Segmented row cache (row-cache.md) | 15 nodes | 100,000 | 126 µs | 36 / 52 ms |
| Batch cycles | 15 nodes | 100,000 | 104 µs | 23 / 29 ms |
| The same, generators saturated | 15 nodes | 150,000 | 84 µs | infinite |
| Garbage limited to a fixed size | 10 nodes | 100,000 | 70 µs | 24 / 28 ms |
| Longer cycles (target 55% CPU instead of 75%), between two checkpoints | 10 nodes | 130,000 | 49 µs | 10 to 31 ms in each of 13 s |
| The same, during a checkpoint | 10 nodes | 130,000 | | 795 ms |
| One adaptive share for all background work | 10 nodes | 110,000 | 60 to 69 µs | 17 / 19 to 55 / 54 ms |

The rows differ in load for each node, and the cost of an operation falls with load, so they do not isolate each gain.

- **Page faults were the tail.** The first use of a 2 MiB page took 4 to 6 ms on this virtual machine, and up to 10% of the CPU while
  the heap grew towards its limit. The first guess was that huge pages were at fault, but small pages were worse (p99 36 / 46 ms
  against 24 / 28). With rows out of the collector's work, a collection is cheap, so the garbage is now held to a sixth of
  `--memory` instead of twice the live heap. The resident size went from 1.7 to 1.1 GB.
- **Background tasks were each limited to a third of a core,** and a checkpoint runs three of them. They now share one timeline.
  Its share follows the loop: it grows with each cycle that ends in time and shrinks with each late one, from 5 to 40% of a core.
  A write-back is charged in far larger steps than a flush, so on a common timeline it outran the flush and piled up memtables. It now pauses three times as long.
- **The watchdog made overload worse** at 25 ms with a 200 ms restart delay: a starved loop looked blocked, and the node fell back to the
  expensive mode exactly when it was short of CPU. It is now 40 ms without a delay.
- The target is 55 to 70% CPU. A lower one lengthens the cycles sooner, but would hold a closed loop with many clients at that utilization.

Write-backs that the cache's limits started were still not paced. All partitions become dirty together after a checkpoint, so they also reached
the age limit together. Starting them earlier, one at a time and within the background share, took the p99 of 75 s at 100,000 ops/s on 10 nodes
from 107 / 115 ms to 33 / 33 ms (one run each, together with a watchdog that counts each connection read as progress).

On the full rig with 10 generators and measurements of 5 s, three runs each in separate series, the code before these changes and the
segmented cache holds 4,430 ops/s a core at 157 to 162 µs an operation, and the code after them 7,490, 9,120 and 10,400 at 70 to 80 µs. So the gain is about
a factor of 2; the rest of the distance from 2,620 is due to the rig and the machine. It does not last as the data grows: at 90,000 ops/s the
p99 of writes went from 20 to 32 ms within 5 minutes, and at 64,000 from 8 to 20 ms within 20. After two minutes on the smaller rig,
compactions already cost about 18 µs an operation.

## No gain

| Attempt, 10 nodes at 110,000 ops/s | p99 of writes | Unchanged, in the same series |
|---|---|---|
| Client responses also wait for the end of the cycle | 29 ms | 19 ms |
| Cycles of at most 1.5 ms instead of 2 | 28 ms (with the previous row) | 19 ms |
| 2 processors, so that the collector has fewer threads | 89, 25 ms | 54, 23 ms |
| Garbage of a third of `--memory` instead of an eighth | 38, 22 ms | 54, 23 ms |
| Memtables of 24 MiB instead of 64 | 249 ms | 50 ms |

Lowering the priority of background threads was not built: they hold Pebble's and the runtime's locks, and an unprivileged process
cannot raise the priority again.

## Cost

Above 70% CPU with at least 32 connections a core, a read takes about 5.5 ms instead of 2.5, because it waits for a cycle on its
primary, one on a secondary and another on its primary. A connection that has been in the loop keeps two descriptors afterwards.
