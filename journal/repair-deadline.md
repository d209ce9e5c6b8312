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

The manager knows no partition's size, so a replica counts as the mean of its source's node. One rate goes to all nodes: the receivers of queued copies are not known yet.
The time to full redundancy extrapolates the same backlog from the start of the repair.

## Not built

**Moving primaries off the sources.** A failed node's partitions are in its cell, so every node of the cell is a source and there is no idle one to move to. A copy asks secondaries first,
and one large partition has a single source, whose other primaries the balancing by load can move.
