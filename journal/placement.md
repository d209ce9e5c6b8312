# Placement in cells, and balancing from above the mean to below it

## Problem

Replicas must be in different racks, nodes must be even, and a node should share partitions with about 64 others, so that
its sockets are few and its batches full. Doubling a cluster may move at most 1.2 times the minimum.

## Options for the peer limit

| Option | Assessment |
|---|---|
| Least loaded node anywhere | Measured below as "no cells": the peers grow with the replicas per node. |
| A fixed set of replica groups (copysets) | Not built. A repair has no third node that already knows both survivors, so every repair adds peers. |
| Cells stored in the manager's state | Not built. Nodes register rack by rack, and growth needs a procedure to split a cell. |
| Cells computed when a table is created; later moves prefer existing peers (chosen) | No state. Tables created on different sets of nodes get different cells, so their peers add up. |

A cell has at most 48 nodes, taken from an order that interleaves the racks.

## Measurements

`go test ./internal/placement -run Growth -v`, with one rule removed at a time. Each entry is moves / most peers of a node.

| Growth (minimum moves) | All rules | No cells | No peer preference | No bounds at the mean |
|---|---|---|---|---|
| 10 to 20 nodes (1,500) | 1,470 / 16 | 1,470 / 16 | 1,470 / 16 | 1,470 / 16 |
| 150 to 180 (5,000) | 4,887 / 45 | 4,860 / 139 | 4,860 / 150 | 5,159 / 55 |
| 120 to 240 (15,000) | 14,768 / 55 | 14,760 / 112 | 14,760 / 155 | 14,877 / 65 |

The moves are below the minimum for perfect balance because a difference of 4% of the mean is left alone.

The bounds at the mean (a source is above it, a target below it) were expected to be what keeps the moves near the
minimum. They gain nothing in the small cluster, where the most loaded node is always the source anyway, and 1 to 5% in
the large ones, where a peer is preferred as the source. Racks of unequal size can put the mean out of reach, so an idle
cluster also allows any move that reduces a difference.

Primaries need almost no moves of their own: a third of the moved replicas are primaries, each goes to the voter with the
fewest, and a node that is receiving replicas is not a target of primary moves. On real processes, growing from 10 to 20
nodes took 1,473 copies and 20 further reconfigurations.

## Repair targets

A repair takes the least loaded node with a free copy slot, but waits instead of giving up rack spread. The replicas of a
wiped node therefore spread over many nodes, and balancing refills it afterwards. That copies most of the data twice, but
redundancy returns at the speed of many disks instead of one.

The first peer check compared a node's current peers with the limit and ignored that one replica can add two. The
property test for the repair of a rack found 65 peers.

## Smaller cells

Cells have since shrunk from 48 nodes to between 5 and 8. [Packets on small machines](packets.md) has the gain and the price.

Later changes: [zones](zones.md), [unequal disks](disk-balance.md) and [replacements that keep cells](cell-repair.md).
