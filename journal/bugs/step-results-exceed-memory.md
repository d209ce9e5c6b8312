# The results of running steps were in no budget

**Found by** an independent test of limits. 2,400 timers whose steps each stored 1 MB took a primary without a quorum to 815 to 1,274 MiB
with `--memory 512MiB`, and as much again after its restart. A sink's outputs did the same without a fault.

**Cause.** A task is charged for its state and input, so 2,048 small ones start in each shard. Their results were proposed whatever the
size of the unapplied entries, whose limit of 32 MiB for each shard applied only to clients' writes, and did not follow `--memory`.

**Fix.** While the unapplied entries are at their limit, a result or an output above 1 KiB is discarded without a failure. A call is shed, and other
work runs again once there is room. That attempt is charged the size of the discarded result, so the repetitions run four at a time instead of in a second
wave. The limit is now at most an eighth of `--memory` for all shards. Outputs that wait for a load count like the results that do.

| Alternative | Why not |
|---|---|
| Charge every task the size of its budget's recent results | Handlers that wait for 1 s and store 100 kB would be limited to 40 steps a second for each worker and shard, with no shortage of memory |
| Discard whenever `CheckCapacity` refuses | Its rule of 200 ms would repeat steps under ordinary load |

**Cost.** A handler or a sink runs again when replication is behind on large results. Small nodes shed large writes sooner.

**Tests.** `TestResultsThatWaitForReplicationAreBounded` and `TestOutputsOfSinksAreBounded`.
