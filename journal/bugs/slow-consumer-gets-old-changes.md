# A slow consumer got the same changes without end

**Found by** an independent test of the change feed. Behind a reader of 4 lines a second, `subscription tail` on 1,000 partitions printed 11 of 40 new
changes in 10 minutes, and 2,790 of its 3,196 lines were duplicates.

**Cause.** The deliveries of all partitions queued in the consumer and timed out there. The node sent each again while the first was still waiting,
and dropped the first one's success when it came.

**Fix.** A late success acknowledges its changes, unless the primary has ended or the subscription has a gap. From the second timeout on, a repetition for the same worker waits
for that answer, or for 30 s, doubling up to 8 minutes. [The window](../backlog-window.md) then limits the number of deliveries. `tail` no longer prints a delivery that was cancelled while it waited.

**Cost.** A call that keeps hanging, even after its cancellation, is repeated less often on the same worker.

**Left.** A sink's late success is still dropped, because its outbox has left the memory by then. The window bounds those repetitions.

**Tests.** `TestLateSuccessOfAConsumerAcknowledgesItsChanges`, `TestDeliveryWithoutAnswerIsRepeatedAtGrowingIntervals` and
`TestLateSuccessAfterTheEndOfItsPrimaryIsIgnored`.
