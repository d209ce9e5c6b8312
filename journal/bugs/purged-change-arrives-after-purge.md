# A purged change had its first delivery after the purge

An independent check of a recorded load paused a consumer with a delivery in its socket. The key was purged, another consumer got the purge and a later put, and the resumed one then got the erased value.

**Cause.** The node gave the delivery up, and the retry omitted the purged change. So the abandoned delivery was that change's first, and the SDK started it at any age.

**Fix.** A delivery of changes carries a deadline for its start on the worker's clock: 5 s, or the 30 s of its timeout after a failure, so that a consumer with a long queue still progresses.
A purge that may hide a change of an abandoned delivery is not delivered before that deadline. Earlier changes do not wait. A new primary assumes such a delivery for every change that is unacknowledged at its start.

**What remains.** A worker can be paused between the check and the handler, which no check closes. A new primary waits for 5.5 s, also if its predecessor's last delivery had 30 s. Earlier SDKs ignore the deadline.

**Cost.** A partition's feed waits up to 5.5 s at a purge that follows a failover or a lost consumer while changes are unacknowledged, and up to 30 s if the lost delivery was a retry.
`TestPurgeHidesAndErasesChanges` now expects that wait.

**Tests.** `TestPurgeWaitsForDeadlineOfAbandonedDeliveryOfChanges` and `TestCancelledOrExpiredWorkDoesNotStart` fail without the fix.
