# Replicas follow the disks

## Problem

Every node had the same number of replicas. With two disks of 600 MiB and four of 1,800, writes failed at 44 to 46% of all space, and nothing left a full disk.

## Options

| Option | Assessment |
|---|---|
| Even out the usage | Not built. Usage swings with merges and the WAL, by up to 10% of a small disk in the runs below, and nodes on one file system cannot change it. Both oscillate. |
| Watermarks alone | Not built. They act when the small disks are nearly full, and all later growth becomes copies. |
| Weights from the node's data plus the free space | Not built. On a shared file system, a node that has more gets more. |
| Weights from the file system's size, and watermarks for the rest (chosen) | The weights are constant, and each move lowers the sum of count²/weight, so balancing ends. |

The watermarks cover what the weights cannot see: other programs, and tables of unequal size.

| Rule | Reason |
|---|---|
| Above 85%, or the cluster's usage plus 2% if that is more, a node gets a replica only for spread | Nodes on one file system measure it at different times. With a fixed limit they differ whenever it is near 85%. |
| A size that changes by less than 5% is ignored | ZFS reports another size all the time. |
| After 10 s above 90%, a computed number of replicas leaves; then 10 s pass again | Deletions lag. Moving until the usage falls would overshoot. |
| A target must stay below 85%, with the source's mean replica size | Nodes on one file system therefore never evict. |
| A node that has evicted is refilled only below 75% | The mean size is wrong for a table of large partitions. |
| Even a repair avoids a disk above 90% of which the node's data takes more than half | Rebuilding a lost zone needs 1.5 times the space. Two replicas that take writes are better than three that are full. |

## What each change gains

| Change | Without | With |
|---|---|---|
| Weights: the cluster's usage at the first failed write | 44 to 46% | 90%, in one run to the end, without any copy |
| The limit follows the cluster's usage: replicas of a node on a nearly full shared file system, where 60 is even | 80 | 59 to 61 |
| Refill below 75%: a disk with replicas of 8% each | at 92% after 10 minutes | at most 90%, and no move in the next 10 minutes |
| Repairs stop at 90%: a zone is lost at 72% usage | 108% is needed | 90 to 94% |

The first row ran on processes. The others are tests in `internal/manager/leader`, with and without a mutant. Three further runs on processes, up to about 55% of the space, failed no write.

## Limits

- A node with a larger disk gets more requests as a secondary. Primaries do not follow the disks.
- Spread comes first: with three zones or racks, each holds a third of the data, whatever its size.
- A user quota that `statfs` does not report, and a lack of inodes, make a node full but move nothing. The size that a probe finds stays too low after the quota is raised.
- The manager does not know the size of each partition, so an eviction takes random ones.
