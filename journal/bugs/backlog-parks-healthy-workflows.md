# After an outage of the workers, the backlog parked half of the healthy workflows

**Found by** an independent test of the SDKs. 3,000 messages waited for a worker whose handlers share 10 connections, and over 1,500 workflows were parked.

**Cause.** Only bytes bounded a worker's tasks. The whole backlog was sent at once, waited in the worker with its timeouts running, and was retried in the same way.

**Fix.** [A window](../backlog-window.md) limits tasks that time out in a worker's queue, and such a timeout parks nothing. The same 3,000 messages
commit in 80 s, where the worker needs 75 s.

**Cost.** A message can get more than `MaxAttempts` attempts. Many handlers that hang at once take far longer to park.

**Tests.** `TestBacklogParksNoWorkflowAndKeepsTheWorkerBusy`, `TestHangingHandlersDelayNoOtherMessageAndPark`, `TestWaitingRetriesHoldNoPermitsAndBoundedMemory`
and `TestHandlerThatIsAlwaysTooSlowParks`. The simulator's workers have two slots, and a fault that slows their handlers.
