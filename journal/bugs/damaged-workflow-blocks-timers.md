# One damaged workflow held up the timers and messages of its type

load-then-execute.md recorded it as a limit. An independent test flipped a bit in one workflow's state on every replica, and none of the 11
other workflows got its delayed message.

**Cause.** A queue loaded the rows of up to 32 due workflows at once, and repeated that load without advancing.

**Fix.** After a failed load, those workflows get one load each, and the queue passes over those that fail. It remembers the lowest such entry,
and returns to it every 500 ms once it has no other due entry, or after 30 s. A retry for each workflow was simpler, but a lost range can hold
any number of them. An unconditional return would never get past a long run of damaged entries. Without damage it costs nothing.

The scans for retention, for stuck effects and after a step back of the time still wait at a damaged row, until its repair or discard.

**Test.** `TestDamagedWorkflowsDelayNoOther` fails without the fix.
