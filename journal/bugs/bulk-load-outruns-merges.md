# A bulk load outran the merges of a secondary

**Found by** a split of 20 GB just after its bulk load, in which [a call failed](../split-node.md#measurements).

**Cause.** Only the primary's count of runs slowed a load. A secondary with slower merges reached 160 to 530 runs, and from 96 on its node refuses all writes. That lasted for minutes, and a split made it a primary.

**Fix.** Each acknowledgement has the partition's runs beyond 64. The primary takes the highest count of its members, itself and learners included, and limits the partition's writes: the limit halves from 256 MiB/s
with every 3 runs, down to 1 MiB/s. A member that has stopped answering does not count. Older releases ignore the field and send none.

| Option | Verdict |
|---|---|
| A secondary reports that its disk is congested | Rejected on paper. That state also covers a slow WAL and is the whole node's, so one slow disk would slow every partition whose quorum does not need it. At 96 runs it also comes too late |
| No writes above a count | Rejected on paper. A large merge removes no run for up to a minute, which exceeds a call's timeout |
| A rate that falls with the partition's own count | Chosen. The load settles at the speed of the slowest member's merges, and small writes pass |

**Tests.** `TestBulkLoadSlowsDownForCongestedSecondary` and `TestMergeBacklogLimitsRateUntilItEnds`. The first was expected to fail, and set the node's disk state, which is the rejected signal. It now sets the count of runs.
It used to accept a slower load or a new primary that admits writes, and now needs both. The preload of `bench/cmd/split` no longer repeats a refused write.

**On real processes**, [a split of 20 GB](../slices-in-copies.md#20-gb) just after its load failed no call, but all its nodes were equally fast. A load of 3.7 GB with one secondary at 0.35 cores did not show the bug:
that node had at most 74 runs with release 0.5.0, and 91 with the fix. So the effect on a secondary with a slow disk is **not measured**. Entries that a lagging secondary has yet to apply add runs whatever the limit is.

**Cost.** A bulk load is no faster than the merges of its slowest member that answers. A node whose merges cannot run at all still reaches 96 runs, at 1 MiB/s.
