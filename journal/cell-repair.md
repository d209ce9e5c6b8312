# A replacement inherits its predecessor's cell

## Problem

A repair copies a lost node's replicas to the least loaded nodes anywhere, and the replacement was then filled from anywhere. Five replacements among 96 nodes
raised the median peers from 7 to 22 and 24, and [peers cost packets](packets.md).

## Options

| Option | Assessment |
|---|---|
| Repair within the cell | Not built. Seven disks take all copies and 14% more load, which balancing spreads anyway if the replacement is late. |
| Store each node's cell | Not built. It needs rules for growth and for rebuilds of the manager. |
| Idle moves that restore cells | Not built. They copy data that is already even. |
| A node that is being filled takes the *strays* of one cell first (chosen) | No stored state, and almost no further copies. The repair stays wide. |

A stray is a replica whose node shares at most a twelfth of its partitions with each of the other voters. An empty node joins the cell with the most strays,
preferably one that lacks its rack. It continues within the 4% that balancing tolerates, because each repair would otherwise leave some behind.

## Measurements

`go test ./internal/manager/placement -run Replacements -v`. Each entry is the highest median of peers during 120 replacements.

| Cluster | Before | Cell with the most peers; a 24th | Cell with the most strays; a twelfth | And the claims of other new nodes over two hops |
|---|--:|--:|--:|--:|
| 96 nodes, 6,400 partitions | 63 | 7 | 8 | 8 |
| 90 nodes in 3 zones | 56 | 10 | 8 | 8 |
| 48 nodes, 1,600 partitions | 42 | 22 | 9 | 9 |
| 96 nodes, three at a time | 64 | 37 | 47 | 24 |

The copies rose by 0.6 to 2.9%. Growth from 120 to 240 nodes takes 14,835 moves instead of 14,789, and the most peers of a node rose from 27 to 31.
On 96 processes, the median after five replacements was 7 in all of four runs.

## Wrong guess

With three at a time, partitions with two strays were suspected of leading a new node into two cells. Taking them last changed nothing (49).
Two new nodes of one rack chose the same cell: the first had two replicas, and so was no peer of most of that cell yet.

## Limits

With three at a time, the median stayed at or below 9 for 78 replacements, and then rose to 24 and stayed above 20. The cause was not found. Nothing restores
a cell once its strays have been missed, and the same holds for cells that growth has mixed. Nodes with fewer than 12 replicas cannot tell a stray.
`TestManyBatchesOfReplacementsKeepCellsSmall` is expected to fail: its median passes 14 after 66 replacements.
