# A cut-off primary delivered effects after `pause-workflows` had returned

The review of the backups found it in the code. An independent test then isolated a primary that had 900 committed effects and still
reached its worker. The sink received 199 of them in the 20 s after the pause.

**Cause.** A pause completes when the new primary has committed under the setting. A delivery needed no quorum, so the deposed primary went
through its outboxes. It would have delivered the effects of a purged key too.

**Fix.** A quorum confirms the primary before each delivery to a sink. The confirmation follows the waits for a worker, a budget and the
rows; an earlier one could be arbitrarily old. A delivery that was sent before the pause still ends, within about a second.

The delivery holds its share of the sink's 4 MiB meanwhile, so a cut-off primary would have stopped that sink for the other partitions of
its shard. After 500 ms the delivery therefore returns its budget, and its partition starts no further work until it is confirmed. A lease
would have spared the round, but nothing else in Keelson depends on one.

**Cost.** One round of confirmation, shared with reads, for each delivery of up to 64 effects. A partition without a quorum delivers nothing.

**Tests.** `TestCutOffPrimaryStartsNoDelivery` and `TestCutOffPrimaryDelaysNoDeliveryOfOtherPartition` fail without the fix.
