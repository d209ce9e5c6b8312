# A node under a CPU quota stalled for up to half a second

**Found by** an independent test of 8 nodes with 0.3 cores each, on tmpfs. It compares the p99 after one node has become slow with that before, and failed 2 of 3 runs although the slow node had no primary.

**Cause.** `perf` showed what ran in the gaps between two cycles of the healthy nodes. Under that quota, each millisecond of CPU time stops the process for three.

| Work | CPU time | Stall |
|---|---|---|
| Each growth of `BALLAST-reserve` allocated the whole file again | 15 ms a second at first, and 35 after 40 s | 50 to 120 ms |
| After a checkpoint, one truncation freed half of that file | 83 to 111 ms | 290 to 520 ms |
| Checkpoints and merges ran without their limit, and cycles were not spaced: the pacer took a saturated node for 30% busy | | |

The first two grow with the data, so the later measurement was worse with or without a slow node.

**Fix.** An allocation skips the blocks that the file has. The reserve shrinks by 16 MiB a check unless the disk is full. The pacer measures against the cgroup's quota, which it reads every 2 s while the node is busy.

| One run each, on a shared machine | Peak, ops/s | p99 of a typical second | p99 before; after the fault |
|---|--:|--:|---|
| Before, two runs | 57,000; 49,000 | 90 ms | 81 and 67; 166 and 167 ms |
| With the quota, two runs | 77,000; 56,000 | 110 ms | 90 and 53; 174 and 161 ms |
| And the allocation, two runs | 67,000; 75,000 | 35 to 55 ms | 39 and 38; 198 and 260 ms |
| And the truncation | 67,000 | 30 ms | 143; 55 ms |

With all three, the test passed three runs on 7 cores: 36, 28 and 34 ms before the fault, and 35, 37 and 31 after it.
The load is 40% of each run's peak. Seconds with a checkpoint still have a p99 of 80 to 180 ms: its steps take a sixth of the quota.

**Wrong guess.** [Load balancing](../load-balancing.md) blamed the allocation of WAL segments, which was a tenth of the time in `fallocate`.

**Tests.** `TestAllocationSkipsOnlyAllocatedPrefix`, `TestLargeReserveShrinksInSteps`, `TestQuotaIsLowestOfCgroupAndAncestors` and `TestBackgroundWorkIsLimitedNearQuota`.
