# A consumer continued with a later subscription of the same name

**Found by** an independent test of the change feed.

**Symptom.** After a subscription or its table was deleted and created again, a running consumer missed the writes in between, or dropped the new table's lower versions as duplicates. Nothing told it.

**Cause.** A delivery had only the two names.

**Fix.** A delivery has the subscription's ID, which is unique in the cluster. Each SDK keeps the first ID that it meets. For another one it reports a gap and returns an error, so the changes stay for a restarted worker.
`tail` also reads the routing every 2 s, and fails once its subscription is gone.

**Wrong guess.** Reporting the gap once and continuing. A consumer without a gap handler would keep a wrong copy, and one whose handler creates the subscription again would do so for ever.
The second also rules out a permanent refusal, so a worker that has reported a gap accepts the next subscription.

**Limit.** A worker stores nothing, so it cannot notice a replacement that precedes its first delivery.

**Cost.** Up to 12 bytes and one map lookup for each delivery.

**Tests.** The conformance case `subscription` and a test of the rule in each SDK, and `TestTailFailsOnceItsSubscriptionIsDeleted`.
