# A split doubled the metric of undelivered effects

**Found by** an independent test, as a lead. 2,000 workflows had one effect each for a sink without a worker. After a split, `keelson_workflow_undelivered_effects` was 4,000. No effect was duplicated.

**Cause.** Each child starts with its parent's count, and lowers it to the sum of its outboxes. It added those up in one event, and so only once it had at most 256.

**Fix.** A child with more scans its rows in slices. Steps, deliveries and purges update the sum of the outboxes that the scan has passed. The same run shows 2,000.
A scan of the schedule would be shorter, but a retry moves an outbox's entry there.

**Cost.** One scan of such a child, during which the metric is still too high.

**Test.** `TestEffectCountOfParentIsCorrectedInChildWithManyOutboxes`.
