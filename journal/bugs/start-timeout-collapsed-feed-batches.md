# A consumer with a queue got one change in each call

**Found by** an independent test of the connectors. A consumer of 512 partitions took 30 ms for each call. It received 35 of 300 changes a second, until the retention ended its subscription with a gap. Nodes of 0.5.0 kept up.

**Cause.** [The fix for purged changes](purged-change-arrives-after-purge.md) gave a first attempt 5 s to start. The consumer's queue was 15 s long, so it refused that attempt, which counted as a handler's error and halved the batch.
The retry had 30 s, succeeded, and restored the 5 s. The batch alternated between 1 and 2.

**Fix.** A delivery also has 30 s to start if the previous answer took over 1 s. That alone left a lag of 90 s, because the first missed start had cut the batch to 1, and it doubled only every 16 s.
A missed start is now no failure.

**Not kept:** 30 s for every delivery. Each purge after the loss of a consumer then waited for 30 s, which failed the earlier bug's script.

**Cost.** A purge that follows the loss of a slow consumer waits for up to 30 s instead of 5.

**Tests.** `TestDeliveryAfterSlowAnswerHasWholeTimeoutToStart` and `TestMissedStartKeepsSizeOfDeliveries`.

**It remained in Python,** with a lag of up to 99 s, for [two further causes](slow-consumer-lags-behind-small-batches.md).
