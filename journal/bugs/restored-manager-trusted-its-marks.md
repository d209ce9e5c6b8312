# A restored manager took its marks for complete

An independent test of the witness restored a node and the manager from volume snapshots. The manager started before the nodes, and changed its leader.
The failover then waited 3 s instead of 20 s, and lost 5 of 5 puts whose holder started after 10 s. No release had this bug.

**Cause.** A member that had followed a leader for 5 s took the mark of each node that was not recorded as down for complete. That assumed that
a leader hears a node or declares it down within that time. A leader that hears no node declares none down.

**Fix.** The rule is deleted. A mark is complete only after a heartbeat of an active process to the present leader.
Each member could instead track the nodes whose marks it has applied. That was not built, because it needs a new proof for a gain in a rare case.

**Cost.** If the manager has an election while a voter reboots, and another voter is dead, the failover waits 20 s, as in 0.5.0.
The case "next leader" of `TestRebootThatMeetsCompleteMarkShortensWait` asserted the deleted rule. Its bound is now 22 s instead of 5 s.

**Test.** `TestNextLeaderOfRestoredManagerWaitsForHolder`.
