# A sink that returned at its cancellation lost the effect

**Found by** an independent test of the connectors, before any release had it. A Python sink waited for a target that was down for over 30 s, and returned once `effect.cancelled` was set.
None of 20 charges reached the ledger, and the status showed no undelivered effect. Nodes of 0.5.0 delivered all 20.

**Cause.** The fixes for [sinks](late-success-of-sink-was-dropped.md) and [consumers](slow-consumer-gets-old-changes.md) with long queues made the node accept a success after the timeout.
The protocol and the Python SDK said that it ignores such a result, so a plain return was a valid way to give up. Go, TypeScript and consumers of the feed had the same loss.

**Fix.** The node accepts a late result only if it has `counts_after_cancellation`, which earlier SDKs and generated stubs do not set.
Today's SDKs set it, and count no handler that was cancelled and can have noticed that:

| SDK | The handler can have noticed if it |
|---|---|
| Go | has called `Done` at any time, also through a derived context, or has got an error from `Err` |
| TypeScript | has used the signal in any way |
| Python | has got `True` from `is_set` or `wait` |

| Option | Verdict |
|---|---|
| Drop every late result again | A handler that ignores its cancellation and has a queue of over 30 s never finishes its backlog |
| Tell users to return an error | A program that follows the manual of 0.5.0 would lose effects |

**The first fix exempted requests.** A second independent test got `ReplyOK` for 18% of the requests that timed out in Go, and 38% in TypeScript, as on 0.5.0: those SDKs cancel the attempt just before the node's deadline.
After `workflow cancel`, the dead letter said `ok`. The rule now covers requests, and the node drops an unmarked result of a cancelled attempt.

**Cost.** A late success of a handler that uses its context is repeated, as in 0.5.0. So is any late success of an earlier SDK. `subscription tail` now checks its context only after its wait, so that its late prints still count.

**Tests.** `TestDeadLetterStoresNoUnmarkedResultOfCancelledAttempt`, `TestUnmarkedResultOfCancelledDeliveryRemovesNoEffect`, `TestUnmarkedResultOfCancelledDeliveryAcknowledgesNoChange`, `TestLateSuccessCountsUnlessHandlerCanHaveSeenCancellation`, and its counterparts in TypeScript and Python.
