# Sharing a node among tables

table-pressure.md changes when these limits apply, and planned-restarts.md continues the section on restarts.

## Problem

The first design (isolation.md) had a queue for each table and paused large responses. Only one workload had been tried against it.
`bench/cmd/isolation` now has 29, one for each shared queue, pool, budget or lock that was found by reading the code. In its first run
the victim had errors beside eight of them. The causes:

1. Messages, timers, effects and item reads arrive in no request, so they passed all queues.
2. A time slice is a small part of a request's cost. A flood started 2 ms of work in each cycle, and its loads, commits and responses took
   several times that, at each of the victim's three hops.
3. A written byte was estimated like a read one, and a row at nothing.
4. A shed request of 1 MB was received in full, and resent after 8 ms. Calls were exempt from the client's limiter.

Found by reading, and covered by unit tests only: the limiter was for a whole connection, so one table throttled the others in a gateway's
client; a congested disk and a full queue of loads shed every table; one table could take all of the gateway's slots; and clients that do not
read could take all output memory. A heap profile showed a leak: the free list of calls kept 40 to 50 MB of inputs after their table was dropped.

## Options

| Option | Result |
|---|---|
| Hold the CPU utilization near 75% | Rejected by reasoning. A batching loop uses 40% of its core at a twentieth of its peak, so utilization says little. |
| Limit the heaviest table until the others' latency is normal | Rejected by reasoning. A tiny table on a slow disk would then throttle the main one, and a backlog would keep it throttled. |
| A fixed rate of estimated cost for all operations | Rejected by arithmetic. The slowest machine here saturates near the rate that `tracking-large` needs. |
| A window of work in flight | Rejected by reasoning. A partition without a quorum would hold its table's window. |
| Shorter pages on a shared node | Still rejected: whether a range is one snapshot must not depend on other tables. |
| **A quantum of estimated cost in each cycle; a fixed rate only for large operations** | Chosen. The node stays busy, and its cycles stay short. |

The choice keeps small operations work-conserving, so it does not reach twice the usual p99 beside a flood. A quota does for most floods. It
is for each node, because a rate for the whole table needs either coordination or an even load.

## Wrong turns

- **A quantum without a burst or a floor starves the victim.** The gateway's goroutines took the loop's core, so there were few cycles, and
  `http-reads` gave the victim 4 s and 683 errors, against 132 ms before. A flow now gets at least a quarter of the elapsed time: 145 ms.
- **Contention was detected from requests only.** A restarted node had none of the victim's primaries, ran large writes at full speed, and
  stalled the victim's secondaries: 1.6 s. With replicated entries counted too it was 30 ms.
- **A quantum of 150 µs** cut the abuser's rate by a third against 500 µs, with no consistent gain in latency. It is 250.
- **Large operations at 1/24 of the cores** left `large-writes` at 7.7 times the usual p99. It is 1/8.
- Two of the new tests of real processes passed on builds without their fixes, until they were run against such builds.

These are single runs, and the kept changes were not measured apart.

## Results

Three one-core nodes with 512 MiB on one 8-core VM, 6 s for each abuser. Alone, the victim's p99 was 4 to 7 ms for reads and 6 to 12 for steps.
A figure is the highest ratio of a p99 to that without an abuser. "Before" is dc49f36, and "after" cf62a2b. Each pair ran back to back on one of three
VMs, which differ by up to a factor of 2 from minute to minute. No node was declared down in any run, and the victim had no error in any run after the change.

In those pairs the abuser started before the victim's clients. The last two columns are one run each with the present method, in which it starts
during their warmup, and with sizes of responses that are also learned while a table is alone. Their baselines were 6 to 11 and 5 to 7 ms. The quota is 1,000
operations and 2 MiB a second on each node; `hot-key-same-table` and `table-churn` use other tables, and so have none.

| Abuser | Before | After | Its median ops/s, before / after | Present method | With a quota |
|---|---|---|---|---|---|
| `hot-key` | 6.5, 5.4, 6.1 | 4.3, 4.0, 4.1 | 75,170 / 61,397 | 2.7 | 1.3 |
| `hot-key-same-table` | 7.4, 11, 9.5 | 5.1, 6.4, 4.0 | 84,670 / 57,772 | 3.6 | 5.6 |
| `small-reads` | 1.5, 2.6, 1.2 | 1.5, 2.9, 1.3 | 256,758 / 306,420 | 1.6 | 1.0 |
| `small-writes` | 13, 13, 19 | 11, 7.7, 10 | 83,746 / 58,726 | 4.3 | 1.5 |
| `retry-storm` | 16, 23, 21 | 18, 14, 9.3 | 113,466 / 60,904 | 5.0 | 1.5 |
| `large-reads` | 1.3, 1.5, 1.3 | 1.4, 1.2, 1.3 | 601 / 170 | 0.8 | 1.0 |
| `large-writes` | 144, 134, 53 | 5.8, 5.5, 4.3 | 165 / 45 | 5.4 | 3.7 |
| `large-scans` | 3.6, 5.6, 4.8 | 2.1, 2.2, 1.8 | 121 / 31 | 1.3 | 1.0 |
| `cold-scans` | 12, 19, 13 | 88, 86, 30 | 245 / 90 | 3.8 | 1.2 |
| `cold-reads` | 18, 23, 18 | 8.0, 7.6, 7.3 | 35,995 / 31,265 | 4.2 | 1.3 |
| `many-mutations` | 53, 110, 54 | 3.4, 1.8, 1.5 | 663 / 72 | 1.2 | 2.0 |
| `many-conditions` | 3.1, 4.2, 2.9 | 6.5, 6.2, 4.9 | 4 / 8 | 3.6 | 3.2 |
| `unread-responses` | 6.0, 6.0, 4.3 | 1.9, 2.3, 1.5 | 0 / 0 | 5.7 | 2.1 |
| `idle-connections` | 1.3, 2.5, 1.7 | 2.6, 6.0, 1.8 | 795 / 796 | 1.8 | 2.0 |
| `new-clients` | 2.3, 2.9, 4.0 | 6.2, 4.8, 5.4 | 4,570 / 4,128 | 2.0 | 2.8 |
| `table-churn` | 2.4, 4.4, 2.3 | 2.2, 3.2, 1.7 | 3 / 1 | 1.2 | 2.3 |
| `http-reads` | 22, 17, 11 | 27, 26, 17 | 20,171 / 17,382 | 12 | 1.7 |
| `workflow-calls` | 13, 16, 18 | 9.5, 13, 5.7 | 70,533 / 33,225 | 4.9 | 1.4 |
| `slow-calls` | 27, 15, 20 | 12, 11, 3.6 | 24 / 19 | 8.9 | 6.1 |
| `nested-calls` | 40, 176, 81; 47 errors | 3.8, 4.9, 2.9 | 1,962 / 95 | 3.8 | 2.9 |
| `swapped-sends` | 11, 4.1, 2.7 | 3.8, 2.4, 2.5 | 135 / 136 | 1.8 | 1.5 |
| `large-messages` | 43, ∞, 354; 2,182 errors | 13, 8.5, 5.1 | 264 / 265 | 4.4 | 2.8 |
| `one-receiver` | 32, 12, 37 | 13, 17, 7.5 | 6,418 / 10,055 | 6.9 | 3.3 |
| `message-loop` | ∞, ∞, ∞; 13,256 errors | 20, 19, 11 | 5,115 / 9,710 | 7.2 | 1.6 |
| `timer-loop` | ∞, ∞, ∞; 22,962 errors | 12, 13, 11 | 70,992 / 31,338 | 7.8 | 1.8 |
| `hanging-sink` | 31, 20, 49 | 24, 26, 18 | 5,161 / 9,038 | 12 | 1.5 |
| `paging-handlers` | 50, 14, 15 | 9.9, 8.4, 11 | 22 / 7 | 5.8 | 3.9 |
| `handler-reads` | ∞, 350, 351; 7,439 errors | 16, 14, 7.6 | 393 / 194 | 5.3 | 1.8 |
| `exiting-worker` | 11, 8.7, 8.6 | 6.3, 6.6, 3.8 | 1,323 / 1,323 | 2.7 | 2.3 |

`cold-scans`, `many-conditions`, `new-clients` and `http-reads` were worse after the change in all three pairs. In `cold-scans` the victim stalled for up to
1.5 s, probably while the first 500 pages ran before their size was known. With the present method it was 3.8 and 12 times. The other three were not traced.

A log of every cycle above 5 ms shows what remains beside writes. Most such cycles had 1 to 3 ms of CPU time, so other threads held the one core.
The longest coincide with the garbage collector, which ran for 10 to 40 ms about once a second. Two cores for each node did not lower the ratios
(one run of four abusers: 1.3 to 25). The gateway's work and new connections are outside the loop, and no rule covers their CPU time.

## What it costs

The other build has one queue for each shard and no classification. The runs alternate.

| Workload | Without fairness | With it |
|---|---|---|
| `kv`, 3 nodes on 3 cores, 1,024 callers, 6 s; thousand ops/s | 182, 175, 199, 208 | 180, 182, 207, 219 |
| The same, divided between two tables | 123, 116, 160, 225 | 112, 122, 201, 173 |
| One table, beside another with 20 ops/s | 186, 221, 238, 229 | 145, 160, 234, 183 |
| `tracking-large`, 3 one-core nodes, 18,000 ops/s, 25 s; µs an operation | 133.6, 130.5, 132.6 | 129.8, 132.3, 133.1 |
| Its p99 of writes, ms | 46, 53, 54 | 44, 49, 46 |

One table loses nothing measurable. Any second table costs the peak of `kv` about a fifth, and large operations about three quarters.

## Planned restarts

Calls waited for the client's silence timeout at both ends of a restart. A starting node had bound its port, and left connections in the backlog
during its recovery. An exiting one kept its sockets for 80 ms, while the kernel freed its memory and its AIO context. Both now close them at once.

| Three restarts in 6 s under bursts; p99 of reads / steps, ms | Without restarts | With them | Longest call |
|---|---|---|---|
| Before | 27 / 35, 3.6 / 5.4, 4.7 / 7.4 | 83 / 203, 107 / 206, 101 / 205 | 205 to 222 |
| After | 5.4 / 10, 3.0 / 5.5, 3.0 / 5.4 | 24 / 29, 35 / 44, 23 / 28 | 62 to 93 |

That misses the goal of 10 ms more. A log of the slow calls shows no timeout any more: they wait for the handover, which takes 10 to 50 ms, and then for
the new primary, whose cache is cold. The second wait was not traced further.

## What remains

- A table whose responses suddenly become large gets one burst at the old estimate.
- The row cache and the idle activations are not divided among tables.
- A node kept about 2 KB for each table that it had served, until dropped-table-keeps-memory.md.
