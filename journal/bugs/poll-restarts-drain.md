# A waiting `node drain` undid `node undrain`

**Found by** an independent test of the operator's commands: the node was draining again 0.5 s after `node undrain` had succeeded.

**Cause.** The command polled with the call that starts a drain.

**Fix.** Its later calls set `poll_only`, which starts nothing and fails once the drain has ended. `ListNodes` would have needed no field, but has no blockers.

**Cost.** The command also fails if a manager rebuild has lost the drain. A leader of 0.3.0 ignores the field.

**Test.** `TestPollRestartsNoEndedDrain` failed without the fix.
