# A subscription's backlog stopped automatic splits

An independent test of the core found it. While a consumer was down, 400 evenly sized keys were overwritten 24 times. The partition grew to 50 times `--split-bytes`, and the status blamed one very large partition key.

**Cause.** The lower half was measured as a key range, which contains the partition's own records. All change records therefore counted for it, although a split divides them by their keys.

**Fix.** Both halves are measured without the own records. So is the size that the threshold applies to.

**The first fix caused a bug.** It kept the backlog in that size. A second independent test gave one key a backlog of 35 MiB beside 3 MB of even items, and the partition split seven times,
since each split gave the whole backlog to one child. Change records are stored in the order of the log, so dividing their bytes between the halves would need reading them.

**Cost.** A backlog can take a partition beyond `--split-bytes`, up to the subscription's retention.

**Tests.** `TestBacklogOfSubscriptionBlocksNoSplit`, whose threshold is now below the size of the items, and `TestBacklogOfSubscriptionCountsForNoSplit` (2 MiB, against 38 MiB with the first fix).
