# A consumer with a queue got one change in each call

**Found by** an independent test of the connectors. A consumer of 512 partitions took 30 ms for each call. It received 35 of 300 changes a second, until the retention ended its subscription with a gap. Nodes of 0.5.0 kept up.

**Cause.** [The fix for purged changes](purged-change-arrives-after-purge.md) gave a first attempt 5 s to start. The consumer's queue was 15 s long, so it refused that attempt, which counted as a handler's error and halved the batch.
The retry had 30 s, succeeded, and restored the 5 s. The batch alternated between 1 and 2.

**Fix.** The 5 s are deleted. Every delivery has its timeout of 30 s to start.

**Cost.** A purge that follows the loss of a consumer waits for up to 30 s instead of 5, as it already did after a failover.

**Test.** `TestPurgeWaitsForDeadlineOfAbandonedDeliveryOfChanges` checks the deadline of a first attempt.
