# A hot partition kept returning to the primary zone that it saturated

**Found by** the simulator: seed 91000020923 with `-focus placement,balance`, on `f9b59e87` with [the fix of the disk verdict](one-slow-sync-emptied-busy-node.md). Primaries still moved 5 minutes after the last fault.

**Cause.** Balancing by count skips hot partitions, but the move into a table's primary zone did not. A partition with 8 times the mean cost saturated its node in that zone, whose weight fell. The partition left,
the node became calm, its weight rose, and the zone's preference brought the partition back. Two nodes of the zone took turns, each with its own backoff.

**Fix.** A hot partition moves into the zone only if its part of its primary's busy share leaves the target below 90% (`wouldHotPartitionSaturate`).

**Cost.** Such a partition stays outside its primary zone for as long as the zone lacks that time, so its calls cross zones. The estimate includes its share of the source's work as a secondary, and errs towards staying.

**Test.** `TestHotPartitionReturnsToPrimaryZoneOnlyWithSpareTime`, and the mutant `hot-partition-saturates-primary-zone`. It was not repeated on real processes.

## The same cycle without a hot partition

Seed 91000047383 with the same flags failed after that fix. With all primaries, the two nodes of the zone were 75% busy and the others 30%, which made them outliers. Each rise of a weight brought the primaries back, and the weight fell again.

**Fix.** For 20 minutes after a `cpu` weight has risen, the zone's preference moves no primary that would make that node 70% busy (`WouldRelapseAt`). A rule for nodes that have already relapsed would not have sufficed: the delay after
a relapse at 3 minutes ends after the 5 that the check allows.

**Cost.** Some primaries stay outside a busy zone for those 20 minutes, and the cycle can repeat once after them. A new leader forgets that time.

**Test.** `TestReturnToBusyPrimaryZoneCausesNoRelapse`, and the mutant `primary-zone-causes-relapse`. A first form forbade any move after 3 minutes, and failed 2 of 40 script seeds on a late but lasting rise.
