# A node's own delayed heartbeat restarted it after a manager rebuild

**Found by** the simulator: seed 91000080569 with `-focus split,rollback,rebuild,feed` at `0a1825ac`, as a needless doubt. No data was at risk.

**Cause.** A node had started on copied files, and had asked the manager to record that suspicion. A delayed duplicate of that request was its first heartbeat at a rebuilt manager, which recorded the suspicion under a new
admission number. The node's next heartbeat had the old number, so it passed for the original of a copy and had to restart. Its replicas were then suspected again.

**Fix.** `missedSuspicion` is false for the only process that a node's record has ever had. The manager then knows what it would know without the delayed message. It costs nothing.

**Wrong guess.** That the sender is the recorded process does not suffice: a copy may have been admitted between its activation and its delayed heartbeat.

**Test.** `TestOwnDelayedHeartbeatRestartsNoCopiedNodeAfterRebuild`, and the mutant `own-suspicion-restarts-node`. It was not repeated on real processes.

## Without a rebuild

In seed 91000101232, with the same flags at `d7059f1a`, the duplicate arrived just after the node's activation, and set the suspicion again. The process crashed before its next heartbeat could clear it, so its successor was suspected.
A failover that needs such a node waits for every voter. The manager now ignores that request from a process whose activation it has recorded.

**Test.** `TestOwnDelayedHeartbeatRenewsNoSuspicion`, and the mutant `delayed-heartbeat-renews-suspicion`.
