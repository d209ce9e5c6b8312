# Rollbacks that no high-water mark shows

The rules for the wait are superseded by [restart-evidence.md](restart-evidence.md).

## Problem

A restarted node compares its WAL with the marks of the manager and its reachable peers. All of those can be stale. With C
down and the managers stopped, snapshot B, write, restart A and restore B: A's restart erases the only current mark. B and C
answer the seal first, and the promotion loses every write since the snapshot. A pause of A has the same effect. On release
0.1.0, `test/rollback` keeps 0 of 20 acknowledged writes in both variants, and A then panics.

## Options

| Option | Verdict |
|---|---|
| Peers store their marks | One more record for each acknowledgement, and a paused holder still says nothing |
| A restarted node does not vote until all its peers answer | One dead node would block every partition of its peers, also those with a working primary |
| The manager tracks doubt for each replica | A new leader loses it, and needs a status of every primary to clear it |
| **The replica reports its doubt, and only a promotion waits** | Chosen. Steady-state messages gain no byte |

A promotion needs a read quorum of responses that are not in doubt, or an answer from every voter, or 20 s of silence.

## What the first design missed

- **The 20 s cannot run in the node.** A node that starts 25 s before the manager would have waited for nobody. The leader
  counts the time in which it handles the heartbeats of the replica in doubt without a gap, and hears none of the holder.
- **An idle primary never contacts a restarted follower,** so its doubt would last until the next failover and delay that. The
  follower asks, with a token of its process. The answer names the index to match, and lowers the primary's match index, which a
  rollback leaves too high: the primary took every rejection for an old one and never repaired the follower.
- **A rollback also undoes promises.** A deposed primary and the rolled-back replica would form a quorum. The admission lists the
  highest issued number of each partition, including a pending one, since a primary serves before it is finalized.
- **A clean stop would end a doubt** that the process had never resolved. It lists those partitions, and they stay in doubt.
- **A replica that the admission does not list** may belong to a quorum that a forced recovery abandoned. It ignores its primary.

## Liveness failures in the simulator

| Seeds | Cause | Change |
|---|---|---|
| 10 of 1,243 | A planned move followed the failover at once, while a follower was still in doubt, and waited 20 s again | A follower in doubt is not caught up. A SEAL proves that its term began after the restart |
| a few with rebuilds | The wait began when the rebuild ended, although the holder had been silent throughout | It counts from the holder's last heartbeat |
| 3 of 5,000 | A cold start: 6 s for the manager, 2.5 s for the failure detector's verdict, then 20 s | The same |

## Manager members

Members had the same hole, and "ask all other members" does not close it. A member stores its marks only with its next record,
so a holder that has restarted answers with a stale one. A unit test lost a committed command that way, with every member
answering. A restarted member now votes as if it had the most advanced log that any member has reported.

A node that has restarted holds no mark, so its answer proves nothing. If any such node answers, a member waits 6 s for the other
members. A majority of nodes with marks sufficed at first, until one seed in 100,000 showed that all of those can be stale.
It cannot wait 20 s: a cold start has both waits in a row, and 30 s for the two.
Skipping the wait if another member reported a leader was wrong, because an isolated follower reports one that is dead.

If the holder returns later still, the rolled-back member used to discard its log for the mark, and the holder for its conflict
with the leader: two logs of three. A member that has joined a leader now keeps its log.

Members' marks name an incarnation, and each process records its own in its first WAL record. A copy of a log that has grown past
the mark on another timeline is detected that way.

## Cost

Five nodes, 32 partitions, 4 cores of a busy machine, alternating runs of `go test ./test/rollback -run Measure -measure`:

| Time until every partition takes a write | 0.1.0 | With doubt |
|---|---|---|
| A primary's node is killed (15 runs) | 15 to 141 ms, median 74 | 14 to 33 ms, median 21 |
| It is paused (10 runs) | 302 to 343 ms, median 331 | 268 to 374 ms, median 336 |
| Rolling restart of 4 nodes with one rack down, first version (5 runs) | 258 to 445 ms | 605 to 745 ms |
| The same, final version (6 runs) | 258 to 652 ms, median 326 | 247 to 355 ms, median 270 |

The first version stopped its replicas a few milliseconds before the exit. The primary was left with unacknowledged entries, and
its probes had backed off when the node returned. A cleanly restarted replica now announces itself once.

The price is elsewhere: after a crash of a voter, a failover that needs it waits 20 s if another voter is silent.

## Two corrections

**The wait restarted when the holder's node came up on another store.** With an empty disk that returned after 8 s, a real cluster
committed nothing for 30 s, and seed 9150 missed the same limit. The silence now counts from the last heartbeat of the holder's store.

**Which returning holder may rejoin.** Comparing the holder's high-water marks with the restarted node's WAL was proposed. It proves
nothing: the marks are volatile, and a secondary's mark of its primary predates the commit. A crash before the peer's sync and a
rollback to that moment leave identical disks. Only a primary that has not restarted knows its commit index, and only if no later
primary can have committed its entries, which the manager states in the fork. That one rejoins.

## A holder that returns just before the deadline

Seed 7324 lost three committed entries. Their only holder restarted after 19.8 s of silence and was admitted. When it became
reachable, its deadline changed to that of a voter that is up and does not answer, which counts from the start of the wait and had
already passed. The leader promoted 2 ms after it sent the SEAL. The check was right: the holder was no longer silent.

If a holder has resumed its heartbeats or become reachable in the 3 s before the deadline, the wait now lasts 3 s longer, or until it
answers. A wait has one such extension. Restarting the 20 s at each return would let a holder in a crash loop block the partition.
A holder that uses up the extension without an answer and returns again can still be skipped.

## A mark that was dropped during finalization

In seed 76498, a secondary at cluster version 2 acknowledged an entry to a primary that was still at version 1. The primary dropped the
message for its version before it recorded the durable position, 57344. The secondary's disk was then rolled back to 53248, the
primary reported the previous mark, also 53248, and the old disk was activated.

No acknowledged write could be lost that way, because the dropped acknowledgement counted in no quorum. But peers must remember the
positions that they receive, so the check stays as it is. A message now raises the mark before its version and payload are checked.
The mark is kept only in memory, so a directory at version 1 gets no newer data.

## Two waits instead of one

The 20 s above applied after every crash. One crash beside a dead machine is a daily event in a large cluster, and it stalled calls for
20 s to guard against a rollback that almost never happens. The wait also began again with every new leader and every restart of a replica
in doubt, so the 30 s promise failed. This section replaces the rules for the wait above, and the extension for a returning holder.

| Option | Verdict |
|---|---|
| 3 s after every restart | A restore of an old snapshot while the manager is down would lose everything since that snapshot to a holder that starts 4 s late |
| No wait if the manager saw the death | The mark is a second old, and two overlapping crashes would record a fork although the holder is back in a moment |
| **3 s if the manager saw the death, 20 s otherwise** | Chosen. The long wait remains where the loss is unbounded |

- **The process measures the 20 s,** as its time in contact with any member, and reports it in heartbeats. That overlaps the members' own
  6 s and survives a new leader. A gap counts for at most 2.5 s, so a pause of the manager is still no silence of the holder. A
  deadline in the cluster's time would have needed no reports, but that time is unknown or steps in exactly these cold starts.
- **The leader commits the progress** with the high-water marks. Without that, a record would still ask for 20 s an hour later, and a
  node that dies together with the leader would pay them. A write of the node's record was rejected, because each one reaches every node as routing.
- **A further restart keeps the remainder,** also an observed one: a crash must not shorten the wait. There is one exception. If a partition
  of the node has had a primary meanwhile and the manager misses the next death too, new acknowledgements can be lost, and the 20 s start again.
- **A rack takes the leader and nodes at once.** The next leader has never heard those nodes, yet their marks are fresh. It counts as an observer
  if it had heard, for 2.5 s and until 2.5 s ago, from a leader that heard nodes.
- **Only the quorum counts.** The deadline is the one at which a majority of the covered voters has no wait left, not the latest of all.

The simulator's oracle required 15 s of silence before a loss. It now records each leader's heartbeats and the first SEAL, and requires the 3 s. Scripts
and unit tests check the 20 s.

Five nodes, 32 partitions, 4 cores of a busy machine, three runs of each release, which partly overlapped
(`go test ./test/rollback -run Measure -measure -v`). Each time runs from the restart until every partition has taken a write.

| Event | 0.2.0 | Now | Goal |
|---|---|---|---|
| SIGKILL of four nodes in turn beside a dead rack, each | 20.2 to 20.5 s | 0.08 to 0.35 s | 2 s |
| Two overlapping crashes | 20.3 to 20.4 s | 2.9 to 3.1 s | 5 s |
| Crash of all servers, one rack missing | 26.4 to 26.7 s | 20.2 to 20.4 s | 23 s |
| The same, the leader restarts after 10 s | 30.4 to 30.6 s | 20.2 to 20.4 s | 26 s |
| The same, after 19.5 s | 40.0 to 40.1 s | 22.9 to 23.0 s | 26 s |

## Prefetch

A lagging voter used to catch up only after the wait. Now the manager repeats SEAL with a source, and the voter fetches meanwhile. A node of 0.2.0
ignores those fields; a new command would have made it answer REFUSED, which can fail the attempt.

- **It only appends.** A prefetch that truncates would change a log that another replica is fetching under the same number, and would void the
  voter's own response. A voter with a conflicting suffix therefore still catches up after the promotion.
- **It takes the source's commit index,** because unapplied entries stay in memory.
- **It reports each step.** If the source dies midway, the manager must know that this log is now the longest. Otherwise it could start from a
  shorter one, against entries that this voter knows to be committed, and quarantine a replica of its own quorum.

`TestFailoverCompletesWithSlowReads` allows 30 s. Its failovers now take 3.0 to 6.0 s, including the check of the history (8 runs). Its crash is observed,
so most of that gain is the shorter wait. The gain of the prefetch alone was not timed; a unit test shows that the log is complete before the wait ends.
