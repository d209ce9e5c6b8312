# `force-recover` returned while the abandoned primary still served

A review of the forced recovery suspected it. On real processes, the packets from the manager to the three present voters were dropped for 100 ms
during a recovery from a quarantined replica. The call returned after 10 ms, the next put was acknowledged by the abandoned primary, and the
recovered partition lacked it (2 of 2 runs).

**Cause.** The leader answered when its proposal was committed, which is also when it first sends the commands that quarantine the abandoned
replicas. A recovery from quarantined data, or from an obsolete replica, can abandon a quorum that serves. Only the promotion waited for it.

**Fix.** The call is answered after each reachable abandoned replica has confirmed its quarantine, and fails with `unavailable` after 5 s. A
further attempt of the call waits too. A new leader first needs the inventories of those nodes, because the record does not list their replicas.
In the run above, the call takes 216 ms and the put survives. A quorum that the manager cannot reach still serves, as the command's warning says.

**Cost.** One round trip and one sync for each forced recovery.

**Test.** All three cases of `TestForcedRecoveryReturnsAfterAbandonedPrimaryHasStopped` fail without the fix.
