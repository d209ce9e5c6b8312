# The event loop on many cores

## Problem

A node stopped scaling at about 10 cores. Its threads shared one `epoll` instance, and one mutex guarded all queues and the admission state. Each read of a connection
took that mutex twice, and so did each time slice of a shard. On 16 cores, 4 to 6 threads waited for it. The goal is 80% of the 4-core rate for each core.

## Options

| Option | Result |
|---|---|
| 63 shards, or waking further threads sooner | No gain: 28 to 33 thousand ops/s a core either way (an earlier study of 88f09be) |
| Threads that own their connections and shards, and nothing else | A prototype whose code was not kept reached 54 to 58 thousand. Not rebuilt in that form: a lone client would pay a wake-up for each handover, and a thread that blocks would stop the peers of its `epoll` instance |
| The same mutex, taken once for a batch of connections | Not built. All admission would still be serial, and a shard would move between cores with each slice |
| **Ownership as a preference** | Chosen |

## Design

A thread in a cycle holds a *slot*. The slot has an `epoll` instance with a share of the connections, a queue of those with input, and some shards.

- While several threads are busy, each runs *local* cycles: it polls its own instance, admits each request into its shard's queue, and runs its own shards. Requests for another
  thread's shard collect until that thread's next cycle, which batches the handover.
- Every 250 µs one thread runs a *full* cycle over all instances and shards, and so does a thread without local work. This is the previous loop, so a node with one
  busy thread behaves as before, and no work depends on one thread.
- The one waiting thread waits in `ppoll` on all instances. A parent `epoll` instance would take its lock for every packet.
- The admission counters are in each shard's queue. A shard below a quarter of its share of a limit admits without reading the others, so the limits of queued
  bytes and of requests in flight can be exceeded by a quarter.
- The vote for a hot key samples one request in eight, without a lock.
- A paced cycle wakes at once as many threads as the process has recently kept busy. By calculation, one more thread each half interval would stretch a cycle
  of 16 busy cores to about 19 ms. This was not measured apart.

## Result

One node without replication ran `tracking` on 100,000 shipments in memory, for 5 s in a closed loop. 16 one-core generators had 64 clients and 384 operations in flight for each core of the node.
The builds alternated on a dedicated 32-core EPYC VM. They also differ in their storage.

| Cores | Build | Thousand ops/s a core | Cores used | CPU, µs |
|---|---|---|---|---|
| 4 | b2247be0 | 60, 72, 66 | 3.4, 3.5, 3.6 | 14.3, 12.2, 13.7 |
| 4 | d0dc9ef6 | 75, 71, 68 | 3.9, 3.9, 3.9 | 12.8, 13.6, 14.4 |
| 16 | b2247be0 | 32, 34, 31 | 9.7, 9.9, 9.7 | 19.0, 18.1, 19.4 |
| 16 | d0dc9ef6 | **56, 48, 47** | 14.3, 13.8, 13.2 | 16.0, 17.9, 17.6 |

A core of 16 reaches **74, 68 and 69%** of a core of 4, against 54, 47 and 48%. **The goal of 80% is missed.** An operation costs 22 to 32% more than on 4 cores, and two cores stay idle.
The generators may be that second limit: with 256 clients, which cost them more, the same loop reached only 33 thousand against 26.

A later measurement of c3b067df, with 200 partitions, had 65, 77 and 80 thousand on 4 cores, and 28, 45 and 46 thousand on 16: **43, 58 and 57%**. The host withheld CPU time in the first two runs. No earlier build ran beside it.

**With replication the ratio is not established.** Three nodes of 16 cores do not fit on the machine. Three of 6 cores ran 25,400 ops/s a core at 34 µs in one run, with the generators
80% busy. The one pair with the old loop, 13,800 against 11,200, ran while the host withheld over 100 CPU seconds a run, and so did a pair in which the new loop had half the rate of the old on
4 and on 16 cores. Neither pair is evidence.

## What threads still share

The send queue of each peer and the WAL's buffer each have a mutex that a message or a record takes. Finished disk reads are decoded by one thread at a time, which is
7% of the time beyond memory and so bounds such a node near 14 cores. None of the three was profiled on many cores. The loop's own mutex is taken a few times in a full cycle.
