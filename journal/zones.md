# Zones

## Problem

Placement knew only racks. With 15 racks in three zones, 209 to 232 of 300 partitions had a quorum in one zone, and the status showed no problem.
Cutting off a zone left 69 to 81 partitions without a primary. At a round trip of 30 ms between zones, the median call took 61 ms, because two thirds
of the primaries were remote.

## Design

One number, the *crowding* of a replica, orders locations: the partition's other replicas in the same zone, and then in the same rack.
A new table, a repair and a resize minimize it, balancing never raises it, and a replica moves if a free node lowers it. It is a sum over pairs of
replicas, so these moves end. A cluster without zones is one zone, and behaves as before.

The difficult case is a node without a zone, because an existing cluster gets its zones one restart at a time.

| Option | Assessment |
|---|---|
| The empty name is a zone | Not built. The first node with a zone is then a second zone, and attracts a replica of every partition. |
| Each such node is a zone of its own | Not built. A forgotten flag counts as a further zone, and hides a quorum. |
| A switch for the cluster, on when all nodes have a zone | Not built. One new node without the flag turns it off, and balancing undoes the spread. |
| It may be in every zone (chosen) | No state. A new node without the flag gets nothing from balancing, and the status names it. |

That rule is not enough for moves whose only purpose is spread: when one zone is complete, the first node of the second is better than all others.
Those moves therefore wait until every node that holds replicas has a zone.

A zone is stored in the node's record, and only from cluster version 5 on. Release 0.4.0 would keep the field across a restart with other flags.

## What each change gains

| Change | Without | With |
|---|---|---|
| Spread by zone: partitions of 300 with a quorum in one zone | 209 to 232 | 0 |
| The same: a zone is cut off under 1,000 calls/s | a quarter of the calls fail | all primaries after 0.5 to 0.7 s, and no failed call |
| Moves wait for the last zone: copies before the last of 15 nodes has one (150 partitions) | 754 | 0; then 115, where 113 is the minimum |
| Primary zone: median read and write at 30 ms | 61 and 61 ms | 32 to 34 ms in 5 of 6 runs |
| Failovers and drains use the primary zone: promotions for 10 primaries | 20 | 10 |
| Sources of other zones are ruled out once for each pass: idle pass, 1,000 nodes in unequal zones | 130 ms | 0.2 ms |

The runs on processes used 8 cores of a machine with a load average of 70 to 570, and so did the last row, whose first number is too high for that reason.
In the sixth run at 30 ms, 72% of the calls failed for one step of 8 s, and the next step, with the same placement, took 32 ms. A cluster of 96 nodes was starting
on the same cores as the user-space relay between the zones. A round trip of 300 ms for 1 s has the same effect by itself: 70% of the calls of 8 s fail.
Whether the clients, the primaries or the relay sustain that was not traced.

Watchers are in the two other zones. Their gain was not measured by itself. When the lost zone also had every primary and the manager leader,
the slowest call took 0.41 s (`TestLostZoneFailsOverAndGetsItsPrimariesBack`, one run).

In `BenchmarkScale` at 100,000 partitions, `Flush` took 4.14 s of CPU time with zones and disks in the code, and 4.02 s before.

## Wrong guesses

- The existing bound on scanned partitions was expected to keep an idle pass cheap. In three zones of unequal size, two thirds of the nodes stay below
  the others for good, and each searched every second for a source. Skipping those sources one by one left the 130 ms, which went into listing and sorting them.
- The simulator's first oracle expected every replica to be movable at the end. A delayed drain, and the 10 minutes after `move-primary`, both prevent that by design.

## Limits

- Spread is as even as possible, also where that saves no quorum. A zone with one node gets a replica of every partition, until its disk is 90% full.
- With more zones than replicas, placement does not put a replica into the primary zone.
- The failure detector probes racks as a whole, but not zones.
