# A message whose item kept changing ran again without end

An independent test of the core updated an item 10 times a second, while a message's handler read it and took 0.5 s. For 60 s the message did not commit, no call to its workflow ran, and nothing reported it.

**Cause.** Only the conflicts of calls had a limit.

**Fix.** At least 16 consecutive conflicts over at least 10 s are a failure of the message. Calls run during its backoff, the description names the cause, and `MaxAttempts` such failures park the workflow.
The message still commits only when its items stay unchanged for one run.

| Rejected | Why |
|---|---|
| Hold the writes during the next run | A handler would delay them for up to its timeout, and deadlock if it writes through a client |
| A count alone | A short burst of writes would fail a message, and let calls pass it |

**Test.** `TestMessageThatAlwaysConflictsFailsAndBlocksNoCall` fails without the fix.
