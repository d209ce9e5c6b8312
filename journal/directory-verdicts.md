# Verdicts about directories

## Problem

Release 0.1.0 recorded its verdicts by store ID: a store was retired as soon as any other store registered under the node's
name, and a retired ID was never admitted again. Real processes showed what that costs (`test/identity`, on 0.1.0):

| Steps | Result on 0.1.0 |
|---|---|
| Start outdated copies of running nodes on other ports | Within 1 s a copy has retired its store, and its successor has displaced the healthy original |
| Start 2 of 3 nodes on empty directories, then on their volumes | The volumes are retired; no primary for good |
| A new node advertises another's address | It registers |
| Roll a node back while another voter is down | Its old store is deleted although the partitions lack a replica |

The rule existed for a reason: a store that comes back without its whole history must not vote. But the ID cannot tell the
two directories apart, and the high-water mark can.

## Decision

`decideAdmission` returns a verdict to one process and records nothing. When another store takes a node's name, the record
keeps the former store's mark, and that store is readmitted if it meets it. `retired_stores` still lists former stores, so a
0.1.0 leader in a mixed cluster refuses them instead of admitting them unchecked.

**Positions do not order two copies.** The original syncs entries that nobody else sees, up to position 100, and dies. An
exact-enough copy takes over and acknowledges other entries up to 50. The original returns, passes the position check and
lacks acknowledged writes (`TestOriginalWithLongerWALLacksWritesOfCopy`). So a store also records the processes that were
activated on it, and the manager records the last one.

| Where the incarnation is written | Verdict |
|---|---|
| In the WAL, at each start, before admission | Rejected. 0.1.0 misreads the record, so it would not protect version 1. A crash loop without a manager pushes the recorded incarnation out of any bounded list. And a copy that the manager admits and the peers then expose would make the original look behind |
| In a file, with a second commit before activation | Rejected: one more round trip for each start, to close a window of milliseconds in a mark that is a second old anyway |
| In a file, after the peers' check; the manager learns it from the first active heartbeat | Chosen |

**An outdated copy while the original is down** looks exactly like a node that was restored from a snapshot on a new machine.
Only time tells them apart. At the node's last *active* address the directory continues at once under a new ID; elsewhere it
waits for the replace delay, before which the replicas would not be replaced anyway. The record's own address does not serve:
a copy can pass the manager's stale mark, change that address, and only then fail the peers' check.

**A rebuilt manager knows no address and no mark.** The independent check lost the power of all servers and the manager's disks
while an outdated copy was waiting. The copy registered first and was admitted, and the complete original exited. Letting the
longer WAL win afterwards is unsound, because the copy may have acknowledged entries by then. The store list cannot help, since
the manager reads it only from admitted nodes. So the store records its own last address, and a moved directory waits 20 s.

**Votes decide only between two addresses.** The first version also applied them at one address. Two delayed heartbeats of a
process that had since quarantined its store then displaced its own successor, which had no votes yet and exited (2 of 100,000
seeds). At one address only one process can be alive, so silence decides.

**A stale mark let an outdated copy win by votes** (seed 4047354 at f0db87d). The manager's mark was 372736, and a copy waited
with a WAL that ended at 376832. The original was rolled back to 438272, a peer that had seen 442368 exposed it, and it continued
under a new store ID. The peer's mark never reaches the manager, so the copy counted as complete. Its store still voted, so it
displaced the running node, although the same peer would have exposed it next. Now votes do not decide if the registered process
has quarantined a longer, readable WAL of that store with the same incarnations. Raising the mark to the quarantined WAL's end
was rejected: positions do not order two copies, and a wrong mark quarantines a complete directory, whereas a refusal changes
nothing. Two cases remain, and both cost a node's availability but no data. The leader may not have the inventory that describes
the quarantined store yet, or the copy may end between that WAL's end and the peer's mark.

The simulator's check is unchanged. It accepts a displacement once the copy has received its admission, and reported this one only
because a leader change lost that response. It can therefore still report a legitimate displacement whose response is lost.

**A waiting copy is not harmless by default.** Three things had to follow:

- The mesh has one link for each node ID, and the newest connection wins. The manager now answers on the connection of the
  addressed process.
- Any message counted as a sign of life, so a waiting copy kept its dead original from failing over. The failure detector now
  ignores other processes.
- The answer to a heartbeat named a relay, which the copy then dialled, and whose link it took. An unadmitted process gets none.

**Addresses.** The manager cannot tell a new node on a dead node's port from one that only claims that port, and manager
members have no admission at all. Each server instead checks that its advertised address reaches its own listener. The check
uses a token on a plain connection, so it needs neither a protocol version nor the store.

**Manager members** had a verdict by ID too, which the real-process test showed in 3 of 4 runs on two cores. A leader whose two
followers restarted empty proposed the retirement of one. That entry could commit only when the intact directories returned, and
then made one of them discard its log. The leader now proposes a retirement only while it can commit it.

## A replaced store that returns

Directories below unmounted volumes can become a quorum, one repair after another, and take writes. That cannot be prevented:
it is the same sequence as replacing three disks. The options for the volumes that return and hide them:

| Option | Verdict |
|---|---|
| Refuse a store with fewer votes than the absent one | The node stays down, and partitions in which the volume still votes lose that vote for nothing |
| Quarantine a store without votes | Doubles the disk use, and a node that was merely down has obsolete replicas too, so those need a rule anyway |
| Admit it; its replaced replicas are obsolete | Chosen |

An obsolete replica is in no configuration, so the partition is unavailable rather than wrong. A rebuilt manager does not
revive it either, even if the operator names the hidden stores as missing: each change of voters left its entry on a quorum
of the old ones, so no obsolete configuration has a quorum that is not ahead of it (`TestReplacedVolumesNeverServe`).

## Deletion

The record alone is no evidence of redundancy: a new leader does not know which voters are copying, and a voter can be
reachable for the manager only. Deletion now needs a status of the primary. Requiring full redundancy everywhere deadlocks
three nodes, where the obsolete replica occupies the only place for the repair, so that one case needs an intact majority.

The first version let a learner go to a node before its inventory whenever a majority was intact, and so overwrote obsolete
replicas although another node was free. Repairs now wait for the inventory, which takes one tick of 100 ms after a restart.

Full redundancy does not make a store redundant if the store has writes that the winning history lacks. Start copies of all
nodes that are less than a second old, with the originals down: no mark and no peer exposes them. The originals are then behind
by their incarnations, and the first version deleted them after their repair, although only they held the last acknowledged
writes. The manager now keeps the WAL position at which each recent process started, and leaves such a store to the operator.

A quarantined store is described by scanning its WAL, not by the manager's memory of it: it can also hold replicas that were
obsolete or quarantined. The reader for forced recoveries continues after gaps. A randomized test found that its first version
joined a truncated entry with a later primary's entries when two gaps had the same commit index (seed 120 of 20,000).

## Readiness

`/readyz` meant "admitted", so an emptied node was ready with none of its replicas. It now waits for them. It is latched,
because a manager rebuild would otherwise take every node out of its load balancer at once.

Readiness alone does not protect a StatefulSet with parallel pods, whose rolling update stops a pod while a lower one is down.
So the stopping node waits. Waiting for voters that are down by default was rejected: a shutdown node by node, and every
restart while a rack is down, would take the whole timeout. The manifest turns it on.
