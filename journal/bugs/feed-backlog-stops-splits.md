# A subscription's backlog stopped automatic splits

An independent test of the core found it. While a consumer was down, 400 evenly sized keys were overwritten 24 times. The partition grew to 50 times `--split-bytes`, and the status blamed one very large partition key.

**Cause.** The lower half was measured as a key range, which contains the partition's own records. All change records therefore counted for it, although a split divides them by their keys.

**Fix.** Both halves are measured without the own records. The threshold still applies to the whole size.

**Test.** `TestBacklogOfSubscriptionBlocksNoSplit`.
