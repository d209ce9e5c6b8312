# Worker restarts during a sink's outage delayed other workflows' effects by 30 s each

**Found by** an independent test of the clients. The deliveries of 20 workflows hung while the worker was restarted three times. One carrier then recovered, and at most 1 of its
10 effects was delivered in 70 s. No release has this bug.

**Cause.** Each restart counted as a loss that the deliveries may have caused. At three, they had a limit of 1 within their sink, which each held until its timeout.

**Fix.** A loss after the first 2 s sets no limit (late-worker-exit-parks-healthy-workflows.md). The exit of a draining worker counts against no delivery or step.

**Test.** `TestHangingDeliveryGetsNoLimitAfterRestartsOfItsWorker` fails without the fix.
