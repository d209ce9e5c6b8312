# A change of the manager's leader cancelled every repair

An independent test of placement found it. A node had been dead for longer than `--replace-delay`, and its repair was half done. After a restart of the leader all copies were cancelled, and began again from zero a whole delay later.
Leader changes less than 5 minutes apart prevented every repair.

**Cause.** The time of a node's failure was only in the leader's memory. For the next leader the node had just failed, so its partitions had no deficit and their learners no purpose.

**Fix.** Two rules, because each covers a case that the other does not:

- From cluster version 6 on, the node's record has the duration for which it has been unreachable. The leader commits it each second until the delay ends, and then whenever it has grown by a 32nd. A new leader
  continues from it, and takes such a node for unreachable until its first heartbeat: it otherwise assumes that a node is active, which would reset the duration of a stalled one. `node list`, `node upgrade` and an outdated copy's wait use the same duration.
- A learner is not cancelled while the voter that it replaces is unreachable. That holds before finalization, and for a node that has not registered since a manager rebuild and so has no record.

| Rejected | Why |
|---|---|
| The time of the failure, in the cluster's time | A step of the clocks, or an outage of the manager, would expire nodes that nobody has watched |
| Only the expiry | Frequent leader changes would still postpone it for ever |
| The field before finalization | A leader of 0.5.0 keeps an unknown field when the node returns, so a later short failure would count as a long one |

**Cost.** One node record a second in the manager's log for each unreachable node, for 5 minutes. Each leader change loses up to a second of the duration.

**Left.** The silence of a learner towards its primary is still counted from the start of each leader's term.

**Tests.** `TestLeaderChangeCancelsNoRepair`, `TestLeaderChangesPostponeNoRepair`, `TestReturnOfNodeRestartsCommittedDelay`.
