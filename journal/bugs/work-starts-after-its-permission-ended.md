# Deliveries started after a cancellation, a purge or a pause

After two lost workers, a delivery waits on the next one for its concurrency limit. An independent test of requests then saw 144 of 200 attempts start up to 11 s after their requester was cancelled, and 128 after its purge.
An independent test of the fixes cut the primary off, and 472 of 600 effects started up to 16.6 s after `pause-workflows`.

**Cause.** The node checked the permission when it sent a delivery, and never withdrew it. It granted the start without any check. No SDK looked at a cancellation before a handler or a `Run` function.

**Fix.**

| Event | Now |
|---|---|
| A purge, a discard, or the timeout's step | cancels the delivery, also one that has started its first effects |
| The requester ends | cancels a waiting attempt. One that may have started gets the cancellation too, and its result still goes into the dead letter |
| A worker asks to start a delivery or a `Run` function | A quorum confirms the primary first. After 2 s without one, the node cancels the task, which would otherwise keep the worker's limit from other partitions |
| An SDK is about to call a handler, a `Run` function or a consumer | It checks the cancellation |

The 2 s are not the 500 ms of the confirmation before sending: with slower confirmations than the limit, a delivery would never start. A step needs none, because only its commit has effects.

**Cost.** One round of the quorum for each start after two lost workers. A sink's context now ends when its requester completes or is cancelled.

**Tests.** `TestWaitingAttemptLosesPermissionToStart`, `TestCancellationAndPurgeReachDeliveryInTransit`, `TestCutOffPrimaryGrantsNoStart` and `TestCancelledOrExpiredWorkDoesNotStart` fail without the fix.
