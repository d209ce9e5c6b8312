# A stopped primary leaked the budget of item reads

**Found by** an independent test of requests and replies. After five changes of a table's settings under load, 14 of 96 new workflows on an
idle cluster got no answer to an item read, until the worker was restarted.

**Cause.** Each load's completion had to release the read's reservation. That of a client's call forgot it when the primary had stopped.
The budget belongs to the shard, so the leaks added up to its 4 MiB. Nothing compared a counter with its owners.

**Fix.** A step owns its pending reads, and each end of the step answers and releases them. `workflowcore.Service.AssertInvariants` recomputes
every budget and the sizes of the calls from the live instances, steps, outboxes and feeds. The simulator and the engine's tests run it after
their events, and each seed must end with empty budgets.

The check found a second leak. When every subscription had a gap, the feed dropped its recent changes without lowering the shard's total, so
other feeds of the shard eventually read every change from the disk.

A list of reservations in each budget would not have found either: a leaked reservation stays in it. The owners must be asked.

**Tests.** `TestEndOfPrimaryReleasesTheBudgetOfItemReads` and `TestFeedWithOnlyGapsReleasesItsRecentChanges`. Both break an invariant without the fix.
