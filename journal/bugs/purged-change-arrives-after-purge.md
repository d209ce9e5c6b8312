# A purged change had its first delivery after the purge

An independent check of a recorded load paused a consumer with a delivery in its socket. The key was purged, another consumer got the purge and a later put, and the resumed one then got the erased value.

**Cause.** The node gave the delivery up, and the retry omitted the purged change. So the abandoned delivery was that change's first, and the SDK started it at any age.

**Fix.** A delivery of changes carries a deadline for its start on the worker's clock: 5 s, or the 30 s of its timeout after a failure, so that a consumer with a long queue still progresses.
A purge that may hide a change of an abandoned delivery is not delivered before that deadline. Earlier changes do not wait. A new primary assumes such a delivery for every change that is unacknowledged at its start.

**A second independent test** moved the primary while a retry waited in a paused consumer's socket. The new primary waited for 5.5 s although the retry had 30 s, and the erased value arrived after the purge in 5 of 6 trials.
By reading, a primary that was paused during its confirmation also counted the deadline from its resumption. A deadline now ends within 30.5 s of the confirmation's start, and a new primary waits for that long.
It does not wait if it inherits no stored change.

| Option | Why not |
|---|---|
| 5 s for retries too | A consumer whose queue is longer would start nothing |
| Store a row before a retry gets 30 s, and wait for 5.5 s without it | It would shorten the usual wait, but needs a new record, a write on a full disk, and rules for splits and upgrades. Not built |

**What remains.** A worker can be paused between the check and the handler. No check closes that, because the pause can follow any check, and a purge that waited for the answer of a lost worker would wait for ever. Earlier SDKs ignore the deadline.

**Cost.** A partition's feed waits for up to 30.5 s at a purge that follows a failover, a move or a split while changes are unacknowledged.
After a lost consumer it waits for up to 5 s, or 30 s if the lost delivery was a retry. A new primary reads one more row before its first delivery. `TestPurgeHidesAndErasesChanges` expects the longer wait.

**Tests.** `TestPurgeWaitsForDeadlineOfAbandonedDeliveryOfChanges`, `TestCancelledOrExpiredWorkDoesNotStart`, `TestPurgeWaitsForRetryOfEarlierPrimary`, `TestDeadlineOfChangesCountsFromStartOfConfirmation` and
`TestPurgeDoesNotWaitAfterFailoverWithoutBacklog` fail without the fixes. `TestConsumerPausedAfterItsCheckGetsNoChangeAfterPurge` is expected to fail.
