# A hanging sink blocked an unrelated workflow for minutes

An independent test of the workflow fixes let 20 deliveries hang while a message ended the worker three times. A healthy message had not run after
120 s. No release has this bug: the fix of late-worker-exit-parks-healthy-workflows.md introduced it, and recorded it as a cost.

**Cause.** Each hanging delivery held the limit of 1, which isolated steps share, for its timeout of 30 s.

**Fix.** A delivery holds the shared limit for 2 s, as in 0.3.0. Until it ends, it holds only a limit among the deliveries of its sink. A delivery that
ends its worker late is therefore still found and backs off, and steps run during that backoff. Priority for steps would still have cost each one 30 s,
and left other sinks behind the hanging one. Undoing the earlier fix would have let one delivery end the worker without a longer backoff.

**Cost.** An isolated step can again be lost beside such a delivery, which counts a failure. It is parked if that happens three times in a row: it
outlasts the backoffs of 10 and 20 s, or several outboxes end the worker in turn. A hanging delivery can get the backoff for another's crash.

**Tests.** `TestHangingDeliveriesDelayNoOtherSink`, and a test of the TypeScript executor with a step, fail without the fix. The worker that
`TestSinkThatEndsItsWorkerLateParksNoWorkflow` plays no longer keeps steps from the sink, so that test now expects no parked workflow instead of no
failed step. `TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow` is expected to fail.
