# A message whose item kept changing ran again without end

An independent test of the core updated an item 10 times a second, while a message's handler read it and took 0.5 s. For 60 s the message did not commit, no call to its workflow ran, and nothing reported it.

**Cause.** Only the conflicts of calls had a limit.

**Fix.** After 16 consecutive conflicts, the workflow is listed as stuck, and its description names the cause. The message commits once its items stay unchanged for one run.

| Rejected | Why |
|---|---|
| Count 16 conflicts over 10 s as a failure | Built and undone. An independent test showed that calls overtook the message during its backoff and got stale answers, and that 170 s of writes parked a healthy workflow |
| Hold the writes during the next run | A handler would delay them for up to its timeout, and deadlock if it writes through a client |

**Test.** `TestConflictingMessageKeepsItsOrderAndAttempts` fails with the undone fix.
