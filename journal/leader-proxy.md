# A manager leader that cannot reach a node

## Problem

Cut the link between the manager leader and node B, then kill A. Two members, B and C are a connected majority, so the partition
must have a primary within 30 s. It had none after 90 s. The leader keeps its Raft quorum, so nothing deposes it, and to it B is dead.
A leader gave way only if it heard no node at all.

## Options

| Option | Verdict |
|---|---|
| Transfer the leadership to a member that hears more nodes | Rejected on paper. Two members can each miss one node, and only one of those nodes matters. Counts cannot tell which, and node lists make the leadership circulate when different partitions need different members. Each transfer restarts every reconfiguration |
| Transfer it whenever a partition has had no primary for some seconds | Rejected on paper. A partition that has really lost its quorum would move the leadership for good |
| Forward through other nodes | It needs a routing table, which a node gets only after its admission |
| **A follower forwards the node's messages** | Chosen. The leader's quorum shares a member with every connected majority, and that member reaches all of its nodes. So a proxy always exists, whoever leads |

## Details that matter

- **The node decides, by the answers to its heartbeats.** "No leader heard" is the wrong test: with a cut in one direction, the leader's
  announcements to a dead node arrive every 2 s. The leader answers a heartbeat on the path by which it came, so each answer proves a round trip.
- **Only heartbeats take both paths.** An overloaded leader also answers late, and copies of every command would add to its load.
- **One member at a time.** Forwarding by all followers would multiply the heartbeats of such a leader by three or five.
- **A new term restarts the 3 s.** After a manager outage every node is overdue, and the failovers of a cold start would otherwise all pass
  through the Raft links.
- **3 s exceeds the 2.25 s** after which a leader that hears no node transfers its leadership. That remains the better cure for that case.

Members of 0.2.0 ignore the new fields, so the proxy needs no cluster version.

## Result

On real processes in network namespaces, with the cut and the kill at the same moment, the first write succeeds after 3.0 s (one run).
0.2.0 had none within the test's 30 s. The simulator's scripts cover each direction of the cut, an admission through the proxy, and the
return to the direct link.

## A node that stayed up

Seed 924009019: a node registered while the failure detector held it dead for its flapping, and died in that time. A registration
counts as alive, and the detector repeats no verdict, so the node stayed up for good and a rebuild waited for its inventory. The member
now passes the detector's verdict on after every heartbeat of a node that the detector holds dead.

## A leader that hears only proxied nodes

`TestPausedOrIsolatedLeaderEvictsNoNode` failed once on a busy machine: the leader was cut from all nodes, and kept its leadership. By my reading
the nodes' proxies began before the transfer had found a successor, and from then on the forwarded messages counted as contact. Only direct messages count
for the transfer now, so it no longer races with the proxies.
