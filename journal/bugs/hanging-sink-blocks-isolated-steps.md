# A hanging sink blocked an unrelated workflow for minutes

An independent test of the workflow fixes let 20 deliveries hang while a message ended the worker three times. A healthy message had not run after
120 s. No release has this bug: the fix of late-worker-exit-parks-healthy-workflows.md introduced it, and recorded it as a cost.

**Cause.** Each hanging delivery held the limit of 1, which isolated steps share, for its timeout of 30 s.

**Fix.** A delivery holds a limit for 2 s, as in 0.3.0. The first fix kept it until the end among the deliveries of one sink, which let an isolated step be lost and blamed beside
such a delivery, and caused restarts-serialize-hanging-deliveries.md. Suspects have replaced that limit. Priority for steps would still have cost each one 30 s.

**Tests.** `TestHangingDeliveryGetsNoLimitAfterRestartsOfItsWorker` and `TestIsolatedDeliveryThatHangsDelaysTheNextForTheSuspectDuration`.
