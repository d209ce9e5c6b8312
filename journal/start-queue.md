# A worker starts handlers that compute a few at a time, and all that block

## Problem

A node sends up to 2,048 messages of a type for each shard, and every SDK started them at once. With handlers that compute, the worker
[missed its pings](bugs/backlog-closes-worker-streams.md), or all handlers shared the CPU until they timed out together. The user must need no setting.

## Options

| Option | Result |
|---|---|
| A fixed number of running handlers | Not built. Nested calls can deadlock, and handlers that sleep are limited for no reason |
| One queue that starts a few tasks, yields, and continues if the yield was fast | The design on paper, and not built. It starts every handler that first reads an item, because those look blocked. One method that computes also slows the starts of all others |
| A window for each method, which *turns* empty | Chosen. A task holds its slot until the next turn, 10 ms later, which covers an item read. Blocked handlers leave the window at a turn, so nothing deadlocks |

Turns stop for a method that computes. Go attributes a rise of the scheduler's latency to the one method that has just had a turn. Python charges each method the CPU time of its
threads while others wait for the GIL. TypeScript runs a handler to its next wait, so it only has to yield every 10 ms, also between the answers to item reads.

## What the first version got wrong

| Load | Failure | Change |
|---|---|---|
| Handlers that sleep for 200 ms and then compute for 50 ms | Thousands had started before the first computed. Go committed 0 steps in 51 s, and TypeScript closed 6 streams | A *capacity* of 64 running handlers, which doubles each second, and faster with returns |
| The same | A Go goroutine that a timer wakes runs first, so one sends keep-alives. The handlers' own timers displace it: 8 closed streams. TypeScript has no such means | `WorkerBatch.ping_grace_period_ms`. A longer registered timeout would delay every failover |
| The same | A method's turns stayed postponed after the CPU had become idle: Python used 35 s of 61 s | An idle latency ends the postponement: 58 s of 61 s |
| 200,000 messages | The node refills the queue, so its head is always just before its timeout. Go ran 3,403 handlers for 2,848 steps, and almost none committed for 20 s | A task that has waited for 7/8 of its timeout starts last: 3,672 runs for 3,672 steps. Taking the newest task instead would hide the slow answers that the node's [window](backlog-window.md) needs |
| 20,000 messages in TypeScript | 3 streams closed, apparently as the tasks arrived on a busy core | The grace period also applies from 1,024 waiting tasks on |
| 20,000 handlers behind a pool in Python | A stall of 35 s, which began about 10 s after some 15,000 threads had become idle, when they time out | At most 64 idle threads |

## Backlogs

The messages wait before the worker starts. Three nodes have 12 partitions, and all settings are defaults. The worker has one core. It shared four cores with its cluster and with other
runs, on a machine with a load average of 30 to 100, so the table also relates the handlers' time to the CPU time that the worker got. A pool has 10 connections, and its handlers stop when they are cancelled.
Each row is one run. None parked a workflow or closed a stream.

| SDK | Messages | Handler | Steps | Of the capacity | Of the worker's CPU time | Runs | Timeouts |
|---|---|---|---|---|---|---|---|
| Go | 200,000 | computes 1 ms | 174,841 in 241 s | 73% | 87% | 174,917 | 10,157 |
| Go | 200,000 | computes 50 ms | 3,672 in 241 s | 76% | 90% | 3,672 | 27,373 |
| Go † | 200,000 | pool, 10 ms | all in 217 s | 92% | | 200,000 | 0 |
| Go † | 20,000 | sleeps 200 ms, computes 50 ms | 1,384 in 100 s | 69% | 87% | 1,722 | 17,823 |
| TypeScript † | 20,000 | computes 10 ms | 8,029 in 101 s | 80% | 98% | 8,038 | 14,670 |
| TypeScript † | 20,000 | pool, 100 ms | all in 205 s | 97% | | 20,077 | 12,592 |
| TypeScript † | 20,000 | sleeps 200 ms, computes 50 ms | 1,097 in 61 s | 90% | 95% | 1,124 | 17,864 |
| Python † | 20,000 | computes 10 ms | all in 256 s | 78% | 91% | 20,029 | 18,057 |
| Python | 20,000 | pool, 100 ms | 10,475 in 110 s | 95% | | 10,486 | 14,540 |
| Python † | 20,000 | sleeps 200 ms, computes 50 ms | 962 in 61 s | 79% | 83% | 1,061 | 19,460 |
| Java example | 20,000 | computes 50 ms | 738 in 45 s | 82% | 86% | 742 | 19,476 |
| Java example | 20,000 | pool, 100 ms, not interrupted | 2,813 in 45 s | 62% | | 4,129 | 17,187 |

† Before the rule for late tasks. The aim of 80% of the capacity is not shown for handlers that compute in Go and Python: that needs a quiet core.
Most tasks of the first 30 s time out once, in the worker's queue and without running. 30,000 residents run 16.6 s after a crash loop, and 0.9 s after one exit, against 0.4 s before.

## Cost

`keelson bench --workload workflow` on one node, with the worker on two cores, in alternating runs of 4 s:

| Callers | Worker's CPU time for a step, before | After |
|---|---|---|
| 256 | 6.68, 6.57, 6.56, 6.80 µs | 6.34, 6.66, 6.60, 6.51 µs |
| 1 | 24.3, 23.9 µs | 23.9, 24.1 µs |

- A burst of handlers that block starts over tens of milliseconds, and one of thousands over seconds.
- During a grace period, a worker whose machine fails is noticed after 10 s (Go) or 20 s (TypeScript).
- A call waits behind the messages of its own method, because a task does not say which it is.
- Handlers that block for several seconds and then compute still start by the thousand. That load was not measured.
