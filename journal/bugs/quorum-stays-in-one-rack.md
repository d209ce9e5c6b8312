# A quorum stayed in one rack, although a better node was free

An independent test of placement found three cases. In each, the loss of one rack stopped writes.

| Case | Cause | Fix |
|---|---|---|
| 5 replicas on racks of 3, 2 and 1 nodes kept 3, 1 and 1 voters after an outage | `FindCrowded` knew only the number of racks, so it accepted only a move to an unused one | The topology lists each rack's nodes, and `FindCrowded` asks `MeasureCrowding`, which also chooses the target |
| A new table on racks of 9, 3 and 3 nodes got 3, 1 and 1 | A cell needed each rack once, and had 3, 1 and 1 nodes | A cell must allow the same spread of 5 replicas as the cluster |
| While only some nodes had a zone, a repair put two of three voters into one rack | A node without a zone counts as part of every zone, which weighed more than a shared rack. The status also took such a pair for two racks | A rack with half of the replicas weighs more than any zone, for every choice of a target. The status uses the same test of a shared rack |

**Rejected.** Racks first whenever a node lacks a zone. With 5 replicas and zones of 1, 1 and 3 racks, one restart without `--zone` would move every partition to 1, 1 and 3 voters.
Ignoring all zones in that state is worse, because zones may use the same rack names. The chosen rule needs no state, and changes no choice for 3 or 5 replicas once all nodes have a zone.

**Cost.** Cells on unequal racks are larger: 9, 3 and 3 nodes form one. An upgraded cluster with such partitions moves one replica of each.

**Tests.** `TestCrowdedReplicaHasBetterTarget` now also compares racks. `TestNewTableOnUnequalRacksHasNoQuorumInOneRack`, `TestPartialZonesPutNoQuorumIntoOneRack`.
