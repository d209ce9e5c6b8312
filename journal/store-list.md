# Cluster creation and the store list

## Problem

Release 0.1.0 decided from the nodes that answered. Three real-process runs against that binary, now in `test/rebuild`:

| Run | Result |
|---|---|
| The members and the 3 first nodes return empty while 4 later nodes are paused | A second cluster forms, and an acknowledged item reads as absent |
| Rebuild while the holders of a force-recovered partition are paused | The abandoned quorum serves, and the later items read as absent |
| Rebuild while the holders of a table are paused | The table can be created a second time |

No timeout or node count helps: a silent node and a node that does not exist look the same.

## Creation

`--initial-nodes` was the earlier defence. It fails whenever the cluster has grown, since the flag then names a minority.
Only the operator knows that a cluster is new, so `keelson cluster init` creates it.

- The call goes through a node, as every admin call does. A client port on the members would need a second path for
  credentials and audit.
- A repeated call succeeds and changes nothing. An error for an existing cluster would make every retry ambiguous.
- `keelson dev` records `init_pending` in its layout file. Initializing whenever the status asks for it would repeat the
  bug for a reopened directory.
- Wrong guess: a member that waits 2.5 s for an absent peer before it answers. The client's deadline then fell into an
  attempt, and the user read "node did not answer". The member now answers `unavailable` at once, with the address.

## What the list holds

The design asked for a list of stores only. That is enough while the rebuild waits for all of them, but not with
`--missing`. Counterexample: 7 nodes, a partition on A, B and C. The operator force-recovers from C, which is copied to D
and E. The manager is lost, A and B return, and the operator names C, D and E as missing. A, B, F and G are a majority of
the newest list, and A and B resume the abandoned history. The same schedule frees the name of a table on C, D and E, or
revives one whose tombstones are there.

So the list also holds the tables, the dropped table IDs and the forced recoveries, and each takes effect only after the
list does. Alternatives:

| Option | Why not |
|---|---|
| A complete copy of the manager's state on the nodes | Changes with every failover |
| A system table | Its own partition needs the rebuild that reads it |
| A WAL record | Release 0.1.0 must be able to read the directory until the upgrade is finalized. It ignores a separate file |

Which history wins is not "the highest recovery count". With `--allow-minority`, a later generation can continue a history
with a lower count, and a third rebuild would then undo that. The count of the highest configuration number wins.

Ignoring an abandoned configuration is not enough. In 3 of 4,000 seeds its primary, which the lost manager had never reached,
kept serving while the rebuild waited or could not recover the partition. The rebuild now seals such replicas with counter 0 of
its generation. Quarantining them at that point would be wrong: a survivor that has not received the recovery's first entry
reports the same configuration.

## Quorums

Each list names the stores of its confirmed predecessor, and is confirmed by a majority of them. An unconfirmed list passes
that set on, so it can be superseded. A rebuild cannot know whether the newest list was confirmed, and needs a majority of
both sets. A second list without the old set follows each confirmation, or discarded machines would count forever.

A strict majority rule has two holes in liveness:

- With 2 of 3 disks replaced, no new store could ever be listed. Stores that can no longer acknowledge (removed, named as
  missing, displaced by another store, or full) therefore block nothing, once every reachable store has the list. A store
  that is only down does block.
- A forced recovery or a forced drop is needed exactly when the majority is gone. Both proceed once every reachable store
  has the list.

To lose a fact that was recorded this way, the operator must name every one of its holders as missing. That is a rollback
without a witness.

Answers are kept by store ID, and count only while the node still runs that store. Counting nodes let an emptied node stand
in for its former disk.

## Cluster version 1

A leader that runs 0.1.0 does not maintain the list, so there it is a hint. The rebuild waits for the union of the list, the
newest routing table in any node's memory, and the voters of each partition's latest reported configuration, which include
the survivors of a forced recovery. If no node has a list or a routing table, the operator gives `--node-count`. The first
list of the new generation records the recoveries that the inventories showed; otherwise a change of leader could choose the
abandoned quorum before the survivor has reported again.

## Cost

| Nodes | List with 2 tables | Time to build it | Simulated time until a new table is listed |
|---|---|---|---|
| 10 | 275 B | 2 µs | 3 message delays |
| 100 | 2.1 KB | 20 µs | 3 message delays |
| 1,000 | 21 KB | 107 µs | 1.0 s |

The leader sends at most 1 MiB of lists in 100 ms, which explains the last row. Deltas would remove that second, but stores
and tables change rarely, and no failover waits for the list. The first version superseded an unconfirmed list after 500 ms.
With continuous changes and a slow distribution, no list was ever confirmed; the interval now starts at the last first send.

On 5 real nodes, 4 cores of a busy machine, three alternating runs: `keelson dev` was ready in 0.5 s against 0.5 to 0.6 s on
0.1.0, and `table create` took 37 to 41 ms against 31 to 33 ms.

## Left to the operator

If the manager is lost after a table is listed and before all its partitions exist, the rebuild cannot tell a partition that
was never created from one whose replicas are gone. It keeps the name and waits for `table drop --force` or
`force-recover --allow-empty`. Likewise, a forced recovery that was listed and had no primary yet must be repeated. Resuming it
from the list would be possible, but the abandoned replicas may have returned, and the repeated command then loses less.

## A delayed `cluster init`

Seed 5065598 at `9a852a6` delivered a copy of the first `InitCluster` a second late, just after the only member had lost its disk.
The request said that its node belonged to no cluster, which had been true, and a second cluster formed. Waiting a whole heartbeat
interval at start would slow every `keelson dev`. The member now waits for one further heartbeat of the forwarding node, which a new node sends
every 100 ms.

One of 28 runs of the real-process test showed a second race. One member had heard from a resumed node and refused the call, while the
coordinator, with that member's earlier status, created a cluster. The coordinator now needs statuses that are newer than the call.
A node that reaches a member only between that status and the creation is still not noticed.

Seed 930005714 erased the forwarding node too, whose new process then supplied the heartbeat. Heartbeats are now counted for each
incarnation, and any message of a node, not only a heartbeat, proves that its cluster exists.

Members that listed only themselves in `--managers` each created a cluster, and the nodes joined the first. The request now carries the
node's list, and a member with a shorter one refuses. Comparing the addresses was rejected, because a node may reach the members under
other names. If the nodes list one member too, nothing shows the mistake.

## A rebuild refused by an outdated membership

Seed 57642 at `6f22f38` left two of five members with a log. Member 0, at index 55, knew voters 0, 1 and 2. Member 2, at index 59,
had also applied the promotion of member 4. Member 2 had two of four voters, and refused its vote to member 0's shorter log, so neither
could be elected. The status asked for a rebuild, which was refused forever because members 0 and 2 were a majority of member 0's voters.

The check now counts, for each member, only the voters whose logs are not ahead of its own, as an election does. The result for the
most advanced member is unchanged, so a group that can elect a leader still refuses the rebuild. Release 0.1.0 reports no last index,
and every voter counts for such a member.
