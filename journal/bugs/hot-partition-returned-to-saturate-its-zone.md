# A hot partition kept returning to the primary zone that it saturated

**Found by** the simulator: seed 91000020923 with `-focus placement,balance`, on `f9b59e87` with [the fix of the disk verdict](one-slow-sync-emptied-busy-node.md). Primaries still moved 5 minutes after the last fault.

**Cause.** Balancing by count skips hot partitions, but the move into a table's primary zone did not. A partition with 8 times the mean cost saturated its node in that zone, whose weight fell. The partition left,
the node became calm, its weight rose, and the zone's preference brought the partition back. Two nodes of the zone took turns, each with its own backoff.

**Fix.** A hot partition moves into the zone only if its part of its primary's busy share leaves the target below 90% (`wouldHotPartitionSaturate`).

**Cost.** Such a partition stays outside its primary zone for as long as the zone lacks that time, so its calls cross zones. The estimate includes its share of the source's work as a secondary, and errs towards staying.

**Test.** `TestHotPartitionReturnsToPrimaryZoneOnlyWithSpareTime`, and the mutant `hot-partition-saturates-primary-zone`. It was not repeated on real processes.
