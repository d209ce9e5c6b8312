# A subscription had no gap after a partition had lost writes

**Found by** a reading of the manual's limits, and shown by an independent test of forced recoveries and rollbacks.

**Symptom.** After a forced recovery, 10 delivered puts were undone and 10 committed ones never arrived. `tail` continued with later changes.

**Cause.** Nothing told the feed.

**Fix.** The manager raises `Table.failed_subscription_id` with the record of a forced recovery, and when an inventory has a replica that is quarantined with evidence. In the second case it covers only
the subscriptions of that replica's configuration, so a quarantine that stays fails no later one. Each primary gives a gap to the subscriptions up to that ID. It needs cluster version 6.

| Option | Result |
|---|---|
| A gap at every fork | Each power loss beside a dead voter records a fork, and would fail every subscription |
| A gap for a saved suffix | Every crash under load leaves one |
| The recovered primary commits a gap | It can fail after its first entry and before the gap, and its successor cannot tell. It also never learns of a quarantined replica |
| A list of partitions in the table | Each recovery would restart every primary, and the list has no bound |
| One ID in the table (chosen) | Splits, failovers and manager rebuilds keep it without further code |

**Cost.** The other partitions stop delivering too, though the copy must be built again anyway. The table's primaries restart once. A forced recovery that has lost nothing also causes a gap.

**Not fixed.** A rollback whose holder never returns, or returns without a commit index beyond the fork. Every surviving disk is then as after a power loss beside a dead voter, which must cause no gap.
That ends only with the loss itself; `TestSilentHolderOfLostWritesEndsSubscriptionWithGap` is expected to fail. The evidence in a quarantined store, or in a replica that a node never reports, is not used either.

**Tests.** `TestForcedRecoveryEndsSubscriptionWithGap`, `TestReturningHolderOfLostWritesEndsSubscriptionWithGap` and `TestLossOfWritesEndsEarlierSubscriptionsInAGap`. The simulator refuses such a gap in a run
without a forced recovery or a rollback. The recovery rounds of `test/promises` accept a gap only after a forced recovery of its table or the return of a holder of undone writes, and create their subscriptions again for each round.
Each key's deliveries must still be a prefix of its changes. No longer prefix can be required, because a gap discards the backlog.
