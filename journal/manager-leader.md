# The manager leader decides on a copy, and the log carries only values

## Problem

The loss of a rack needs up to 4,000 reconfigurations in under a second from a leader with one core, whatever the total
number of partitions. Each has two commit points, and an order that leaves before its commit breaks the protocol. The
same logic has to run in the simulator.

## Options

| Option | For | Against |
|---|---|---|
| Commands are operations ("propose", "finalize if pending is n") that the state machine validates | A stale command is harmless by construction | Every rule exists twice, in the leader and in the state machine, and a change to one must behave the same on members of two releases. The leader cannot plan on top of uncommitted changes without a second model. |
| Commands are new record values, accepted from one leader and in sequence (chosen) | The state machine has no decision in it. The leader plans on its own copy, so 1,000 placements in one step see each other. | Records are held twice: 410 MiB for a million partitions on the leader. |

Only the second was built. A leader's first command carries a random ID and fences all earlier leaders; later ones apply
only directly after their predecessor. A lost proposal is therefore repeated blindly, and a paused leader's late
finalization is ignored. A partition is not reconciled while its record is uncommitted, which is the single place that
keeps orders behind commits.

Inputs only mark partitions. One function, `reconcile`, derives the next step from the record, a volatile task and the
nodes' conditions. Deletions and "was the primary told" are not stored: a new leader recovers them from the nodes'
inventories and from the primary's repeated READY.

## Measurements

`go test ./internal/manager -run '^$' -bench Scale -cpu 1 -benchtime 5x`: 1,000 fake nodes in 25 racks that answer at once.
It times the leader, the state machine, the encoding of orders and the decoding of reports, with garbage collection on
the same core. Three concurrent runs on a 32-core VM that was about 85% busy with other work; all three are shown.

| Partitions | Primaries lost | Time (ms) |
|---|---|---|
| 25,000 | 1,010 | 14, 18, 36 |
| 100,000 | 1,039 | 14, 14, 19 |
| 1,000,000 | 1,041 | 14, 19, 26 |
| 100,000 | 4,053 | 66, 67, 102 |
| 1,000,000 | 4,366 | 75, 89, 119 |
| 1,000,000 | 16,659 | 358, 367, 468 |
| 1,000,000 | 40,667 | 839, 1,057, 1,164 |

That is 14 to 36 µs a primary, with no trend in the total.

| Whole-state operation | 100,000 partitions | 1,000,000 |
|---|---|---|
| Table creation | 1.8 to 3.9 s | 24 to 25 s |
| A new leader's load | 91 to 118 ms | 1.1 to 1.2 s |
| Snapshot | 25 to 31 ms | 407 to 503 ms |
| Heap of the leader | 46 MiB | 410 MiB |

## What failed

**Unbounded steps.** The first version placed a whole table in one call and reconciled every marked partition in one.
In the profile of a million partitions, placement alone held the loop for about 5 s. The consensus heartbeat runs on the
same loop and followers give up after 220 ms. Now one step places 1,024 partitions, reconciles 2,048 or loads 16,384, and
at most about 4,096 creations are in flight. The longest call while creating a million partitions is 53 to 58 ms.

**Still too long at a million.** A snapshot is one call of 0.4 to 0.6 s, and a new leader's longest call is 0.2 to 0.4 s.
Both exceed the follower timeout, so expect a leader change on a snapshot at that size. At 100,000 the longest is 45 ms.
The checkpoint has since left the event loop: see [the control plane at scale](control-plane-at-scale.md).

**Ranking by preference before failure.** Candidates for primary were ordered first by "not draining". The simulator
found a candidate that could never fetch the source's log, while the source was on a draining node: the same candidate
was promoted forever. Past failures now outrank every preference, so attempts rotate through all candidates.

**Believing any new incarnation.** Incarnations are random, so a delayed first heartbeat of a dead process looked like a
restart and displaced the running one. The running process's own delayed first heartbeat then looked like a rolled-back
disk, and a healthy store was retired (simulator, 1 seed in 1,000). The record now keeps the last four incarnations. One
of those, like an unknown store, is believed only if it repeats for 1.5 s while the recorded process is silent. It is
compared with the mark from the start of that time; the current one, which its own reports raise, retired another healthy
store in the simulator.

**A request in a poll.** `MovePrimary` renewed its request in every step while `reconcile` cancelled it, because the
target had died. The simulator reported a livelock.
