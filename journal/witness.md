# A witness for each commit

**State: modelled, not built.**

## Problem

An independent test of restored disks showed two losses on real processes that [no local evidence](restart-evidence.md) can prevent. A volume snapshot that was restored with a reboot lost 5 of 5 acknowledged puts after 20 s.
A block-level clone gave one partition two primaries, and both acknowledged the same ten increments. An unbounded wait after each reboot would close both, and break the 30 s in every power loss beside a dead voter.

## Design

A third party learns of each write before it is visible. Then a restart that meets the manager's mark is exact, and **no failover waits for a silent voter**, which also removes the 20 s after a reboot.

1. An entry commits once all voters have it, or a quorum has it and the manager has committed the high-water mark of each of those stores beyond it.
2. A node asks for that commit with its own position, as its heartbeat does once a second today, and passes the answer on in its acknowledgements.
3. A read needs all voters, or a quorum and the manager's word that the configuration number is current.

## The model

`internal/testing/witnessmodel` searches all schedules of three voters with one entry for each configuration, delayed marks, and a failover from any two admitted processes without a wait.
One voter is rolled back or cloned without any local evidence. `go test ./internal/testing/witnessmodel -v` runs it with two configurations and one restart.

| Rules and faults | Result | States |
|---|---|---|
| No witness | Loss | 23,000 |
| Rules 1 and 2, a rollback | None | 700,000 |
| Rules 1 and 2, a clone | No loss, but **stale reads** on the original's side | 480,000 |
| All rules, a clone | None | 1.2 million; 47 million with three configurations |
| The manager commits a delayed mark of a superseded process | Loss | |
| Only the secondary's mark is committed | Loss: the primary's disk can be rolled back too | |
| An entry is readable before it is witnessed | A value is read, and then lost | |
| The admission ignores the mark, or does not raise the promised number | Loss | |
| **Two voters are rolled back together** | Loss: an entry on all voters has no mark | |
| **The manager loses its marks** | Loss | |

No intact directory is refused in any schedule. The last two rows are limits: after a restore or a rebuild of the manager the present waits must stay, and the snapshots of two racks remain an assumption.

**A wrong guess.** The model also requires that a directory records the last admitted process. Removing that rule gave no violation with two configurations, so these bounds are too small to show why it is needed.
The model has no seal in flight, no change of members and no five voters.

## What it would cost

These are estimates from the design's figures, not measurements.

| Case | Cost |
|---|---|
| All voters up | A write waits for the slowest of three syncs instead of the second. A primary should ask the manager after about twice the usual delay |
| Rule 3 | Each read round asks all voters, which doubles the confirmations |
| A rack of 40 is down | Each of their peers, about 280 nodes in cells of 8, needs marks continually. At 20,000 packets/s a leader can answer each every 28 ms, so writes miss a p99 of 20 ms unless a relay merges the requests |
| A voter and the manager's quorum are down | Writes stop, and with rule 3 reads too. Guarantee 4 promises both today |
| The manager's leader dies with a rack | Partitions that have lost only a secondary stall for the election |

## Options on paper

| Option | Verdict |
|---|---|
| The manager records once that a voter is out of sync | A failover from that voter and a rebooted one must then wait for the third, against the 30 s |
| Another node as the witness | The failover then needs that node, which the 30 s do not count |
| Rules 1 and 2, and a directory that has moved without a clean stop is suspected | Reads keep their cost. Only a clone at its original's address could read stale values. The first candidate to build |
| A majority of the manager's members stores each mark without Raft | It survives the leader's loss without a stall, and sends two to three times the packets |
