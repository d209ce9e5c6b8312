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

## Calls after a quorum's return

Calls had been reported to fail for 5 s after a quorum had returned. That did not recur, with release 0.4.0 or now: three nodes, one partition, 3,000 writes/s in an open loop, and two voters killed or
paused for 25 s. No call that was sent after the return failed. Up to 172 a second of those from the last 4 s of the outage did, and their timeout of 5 s ends after the return, which may be what was seen.

## Not built

**Moving primaries off the sources.** A failed node's partitions are in its cell, so every node of the cell is a source and there is no idle one to move to. A copy asks secondaries first,
and one large partition has a single source, whose other primaries the balancing by load can move.
