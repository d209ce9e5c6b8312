# A corrected clock step returned at a restart, and fired timers 7 days early

**Found by** an independent test of commit 013b998, which caused it. The clocks were 30 days ahead for 4 s. After a later restart of all
processes, with correct clocks, handlers saw that time again.

**Cause.** An idle node's last WAL reading kept the pending step. With an unchanged boot ID the node called its gap measured, and in a measured
gap the pending step is the present time. The leader took that from one node. The machine's clock measures the downtime, and says nothing about a step.

**Fix.** A stored step forward leaves the gap unknown until a majority reports. Dropping the step would have been wrong if the clocks were
right: a new time to live would have started too early.

**Cost.** After such a restart, handlers and writes with a time to live can wait for a majority of the nodes.

**Test.** `TestCorrectedStepDoesNotReturnFromWAL`.

**A refuted suspicion.** The same review suspected that a restart after an idle hour is an outage, since the node subtracts 1.8 s of drift that the
leader does not allow for. The arithmetic is right, but scrub entries write a reading every 5 minutes. `TestRestartAfterIdleHourLosesNoTime`
passes without a change, and fails with the mutant `idle-node-stores-no-time`. An hour in which no node can log anything was not tested.
