# The rate of a repair

## Problem

The [controller](repair-roofline.md#the-controller) lowers a node's copy rate until 1% of its requests take twice their usual p99. With four one-core nodes under 6,000 ops/s on a shared machine,
a repair ran at 8 to 11 MB/s a node, also after [chunks had become cheap](stored-extents-in-copies.md). At 8 MiB/s a node of 4 TB takes 20 hours.

A trace showed why. At the lowest rate, 1 to 17% of the requests were still slow. The failure itself raises the latency: three nodes carry the load of four, and each write waits for
the slower of two survivors. The controller attributed that to the copy. It could learn a new baseline only from three intervals of 10 s that never left the lowest rate, and it kept leaving that.

## Changes

| Change | Reason |
|---|---|
| The p99 at up to 16 MiB/s replaces the usual one, within a factor of 2 | It is a control for the copy's effect. The bound keeps nodes from excusing each other's copies on a shared network |
| The rate doubles every 250 ms at the start | At 10% a period, 400 MB/s took 6.5 s, which is longer than many copies |
| A floor from a deadline | Latency alone gives no bound on the time at risk. The manager divides the missing bytes by the time left: 2 hours if one more failure stops the partition, and otherwise 8 |
| The floor yields at 1% above 250 ms, and a node that sheds requests pauses | On 50 machines a rack's repair failed 5,128 calls, all on the few that lacked CPU time. A floor would have made that worse. The effect of the pause there is not measured |
| Copies of partitions without a quorum take no slot | They cannot end, and could hold every slot of a node |
| A rate that has fallen below 32 MiB/s starts again after 0.5 s without slow requests, once a minute | With the changes above, one node still stayed near 9 MB/s and set the repair's duration. Its new primaries had cold caches, 40 to 64% of the requests of the first second were slow, and it then rose by 3% a period |
| A request is slow from twice the usual p99 plus 5 ms | The clients' p99 was already 1.9 times the usual 4 ms at 10 MB/s, so twice alone leaves nothing for the copy |
| A rise of the rate shortens the outstanding delay | The debt of a low rate counted as a use of each higher one, and two nodes reached 2,000 MB/s while they copied 100 |

The manager knows no partition's size, so a replica counts as the mean of its source's node. One rate goes to all nodes: the receivers of queued copies are not known yet.
The time to full redundancy extrapolates the same backlog from the start of the repair.

## Measurements

With every change, the runs of [the four nodes](stored-extents-in-copies.md#measurements) were repeated only on a shared machine, with partitions of 25 MB, and did not alternate with another build.
One earlier run there, with 34 MB, had repaired at 10 MB/s. No call failed.

| MB/s a receiving node | Three runs | Goal |
|---|---|---|
| Under load, removed node | 54, 16, 41 | 100 |
| p99 of that repair, in ms (the usual one) | 34 (19), 17 (16), 20 (5) | twice the usual |
| Under load, added node | 133, 121, 145 | 100 |
| Idle, removed node | 88, 69, 69 | 400 |
| Idle, added node | 145, 139, 167 | 400 |

**The goal for a repair is missed.** These repairs last 4 to 12 s, of which the failover takes the first. In the slowest run one node stayed below 30 MB/s. The other two still had the latency of the preload
as their usual one, so they limited themselves less than they would in service. With the rate fixed at 170 MB/s or more, one run moved 74 MB/s at 0.8 cores a node, so the processor would be the next limit.
The deadline does not act at these sizes, and only tests with fake nodes and a model of the latency cover it.

`bench/cmd/rebuild --size-mib 1400 --baseline 40s`, with all processes on five cores of that machine, copied 148, 136 and 176 MB/s. That is 20 to 39% of the disk's rate for writes, where the goal is 70%.
About half of each copy ran without a quorum, and so without writes. The full 20 GB was not run.

## Calls after a quorum's return

Calls had been reported to fail for 5 s after a quorum had returned. That did not recur, with release 0.4.0 or now: three nodes, one partition, 3,000 writes/s in an open loop, and two voters killed or
paused for 25 s. No call that was sent after the return failed. Up to 172 a second of those from the last 4 s of the outage did, and their timeout of 5 s ends after the return, which may be what was seen.

In one of three runs of `bench/cmd/rebuild` on a shared machine, 50 writes of the first second after the return did fail, and none later. The writes of the outage's last 5 s, about 15,000,
all arrive then, and the median latency of that second was 365 ms. [A later change](rehearsal-with-balancing.md#calls-after-a-heal) addresses that.

## Not built

**Moving primaries off the sources.** A failed node's partitions are in its cell, so every node of the cell is a source and there is no idle one to move to. A copy asks secondaries first,
and one large partition has a single source, whose other primaries the balancing by load can move.
