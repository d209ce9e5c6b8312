# Which voters work

## Problem

Independent tests cut a node off from its peers, filled a disk, and firewalled a port. The manager still reached each of these nodes, and so
counted its voters. The status was clean, nothing was repaired, and `node upgrade` stopped the voter that a quorum needed. At 600 machines
such half-broken ones are daily.

The solution had to cost nothing for each partition (there are 40,000), and must not take a busy or paused node for a broken one.

## Options

The first three were rejected on paper, and have no numbers of their own.

| Option | Why not |
|---|---|
| The manager polls each primary | 40,000 statuses a round. It exists for `--quorum-wait`, for the partitions of one node |
| A primary reports each voter that does not answer | A zone's links fail at once, so the reports are again for each partition. The evidence also vanishes when the primary moves, which is the first thing that a drain does. And no primary sees the link between its secondaries, which is the only one left after its own loss |
| The manager dials each node | A firewall between the manager and the nodes is legal, and would condemn every node |
| **Each node reports the co-voters from which no byte arrives, and watchers dial their subjects** | Chosen |

A node already knew when the last byte of each peer had arrived, so the hot path is unchanged. It lists its peers in the pass that probes idle
quorums, and probes only a link that has been idle for 5 s. A heartbeat has no new byte while all is well.

## Decisions

- **Bytes, not acknowledgements.** Under overload an acknowledgement can wait for seconds, and bytes still arrive. The price is that a link that
  drops only large packets may pass.
- **The nodes hold the durations.** A new leader therefore continues `--replace-delay`. Until each voter's first heartbeat it releases no node and
  cancels no copy.
- **The silence freezes while the peer is down.** Resetting it would let a rolling restart take a cut link for repaired for 8 s after each restart.
  Letting it grow would accuse every node that returns.
- **A reported peer stays monitored** after its replicas have left. Otherwise it would become the best target for copies again.
- **Which end of a link is at fault?** That outside the largest connected set of the partition's voters, or else that with more cut links. At a tie the partition keeps its primary, because the other end is the one that lacks entries.
  A question about a quorum considers only the links among the voters that stay, so either end of a cut link may restart, and the third voter may not.
- **Cut off means outside the quorums.** "More than half of its peers" was the first idea. In an even split that is every node, and all would
  fail `/readyz` at once. "More cut links than most other ends" was the second, and [blamed the smaller side](bugs/serving-side-declared-cut-off.md).
- **A full disk fails no `/readyz`,** because all disks tend to fill together and still serve reads. For the same reason a partition that already refuses writes
  blocks an upgrade only for its reads.
- **A name server that does not answer accuses no node.** It would fail every dial at once, while the open connections work.

## Measurements

`dc7f7ba5` is the build before, on a 32-core AMD EPYC. The later build also has other changes of the same day. Several scenarios ran side by side, on disjoint cores.

| Scenario | Before | After |
|---|---|---|
| 120 nodes: primaries after a silent rack | 0.65 and 0.70 s | 0.62 and 0.55 s |
| 120 nodes: CPU of an idle node | 0.39 and 0.41% of a core | 0.41 to 0.46%, in 4 runs |
| 15 nodes: primaries after the loss of a zone | 0.6, 0.8 and 0.9 s | 0.5, 0.5 and 0.6 s |
| 8 nodes, one with 5% packet loss: p99 | 2.0 and 1.9 ms | 2.0 and 1.9 ms |

The leader refreshes all nodes every 100 ms. For 600 fake nodes that takes 0.13 ms without a fault, 1.3 ms if each reports 8 silent peers, and 11 ms with 64.
The verdicts on the quorums came later. They run when a link changes, and once a second while one is cut. For 1,000 fake nodes with 40,000 partitions
they take 10 to 25 ms if 4% of the nodes are cut from the others, and 32 to 75 ms for a third (20 calls each, on a busy machine).

For overload, 120 nodes with `--replace-delay 10s` got half of their closed-loop peak for 20 s, and then three times the peak for 45 s, with their cores 99% busy.

| Run | Link verdicts | Copies | Nodes declared dead (before) |
|---|--:|--:|--:|
| 10 cores for the nodes | 0 | 0 | 2 (18) |
| 3 cores for the nodes | 0 | 0 | 1 |
| 10 cores, and the load filled the tmpfs of all nodes | 0 | 235 (116 before) | 32 (37) |

The goodput under overload was 98,000 calls a second against 136,000 in the first run, where the two builds did not have the same neighbours. It was 69,000 against 70,000 in the last, where they ran at once.

In one of 6 complete runs on 120 nodes, the repair after `node remove` had not ended after 40 s, instead of about 1 s. The cause is unknown: its logs were not kept, and 37 further removals each took under 2 s. Two more runs, beside the overload, hit a limit of 175 s before their repair.

## What failed

A full voter made its partition under-replicated, and balancing moves only healthy partitions. No replica left a full disk any more.
`TestReplicasFollowDiskSizeAndLeaveFilledDisk` showed it, and `Health.IsSettled` now decides what may move.

The simulator's new mode `-impairments` then found four gaps:

| Gap | Share of the seeds | Fix |
|---|---|---|
| A voter stayed on a full disk for good, because eviction keeps the spread over racks | about 1 in 10 | It is replaced after `--replace-delay`, like one that is down |
| A target was refused for its own cut link, or for one to a voter that was itself cut off | about 1 in 100 | Such a node is the last resort |
| The only target held an obsolete replica, which was kept because a cut-off node "may become a target" | 4 of 1,500 | A node with an expired fault is no future target |
| A new leader called a partition healthy until its first heartbeats | 1 of 1,500 | The partition map and `describe` wait for them, for at most a second |

## What is left

- A fault is known 8 to 14 s after it starts, or after two nodes first share a partition. A stop under `--quorum-wait` still asks the primaries, and has no such delay.
- A refusal of connections needs two watchers that hear the node, so a cut link to one of them hides it.
- Beside a cut link, a spread that [needs two moves](bugs/cut-link-cost-rack-spread.md#what-is-left) is not reached.
- A full node sheds more than it has to. A fourth node joined three that had long been full, with 24 partitions of 13 MiB. All took writes 6 s later, but after 38 copies,
  and 6 more followed. One quorum stayed in one rack, because the only node of the third rack was over 90% full.
- Below cluster version 6 no link is monitored, because older nodes answer no probe of a peer.
