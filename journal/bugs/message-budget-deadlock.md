# Message handlers that called another workflow deadlocked

An independent test of the clients ran message handlers with 4 MiB of states. Each queried a workflow of its type that had a pending message.
None of 8 committed in 20 s.

**Cause.** A call follows its workflow's earlier messages, and those waited for the budget that the callers held.

**Fix.** A message that precedes a call takes the budget of the call's method, which waits for no running task. At that budget's 64 MiB the call is
refused, as before. Letting the call overtake would have broken the order of a workflow's work. Such messages now overtake those of workflows that
nobody calls. blocked-messages-refuse-healthy-calls.md later gave them a budget of their own.

**Test.** `TestCallBehindMessageWaitsForNoOtherWorkflow` fails without the fix.
