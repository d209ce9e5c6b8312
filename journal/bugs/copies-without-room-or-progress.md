# Repairs and drains never ended, and gave no reason

An independent test of placement found these cases. [The design](../copy-progress.md) has the options.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Behind a path MTU black hole, 4 copies stayed at 0 bytes and blocked the queue | Only a learner that did not answer its primary was cancelled | A copy reports its failed requests. It is cancelled, and repairs avoid its node | `TestRepairsLeaveTargetThatGetsNoChunk` |
| One cut link between a primary and the only target blocked a repair | Only the primary feeds a learner | The other voters become the primary in turn | `TestPrimaryThatCannotReachOnlyTargetHandsOver` |
| Voters that had fallen behind the log never left a full disk | Evictions skip a partition with a copying voter, and its node was reachable | A voter whose copy lacks space or stalls is replaced | `TestVoterThatCannotCopyInPlaceIsReplaced` |
| 4 copies filled a disk with room for 2, were cancelled, and started again: 2.2 GiB in 80 s | The choice ignored the sizes of the copies, and a full disk cancelled all | Copies reserve their size. A full disk cancels the smallest, and delays the next | `TestOnlyCopiesThatFitAreCompleted`, `TestFullTargetLosesOnlyItsSmallestCopy` |
| A drain with targets above 90% gave no reason | The explanation asked for a target without the rule about space | One rule for both. The drain and the status name each node's obstacle | `TestDrainNamesNodesWithoutRoom` |

`TestThrottledCopyIsNotCancelled`, `TestCopyOutlastsOutageOfItsSources` and `TestStalledCopyKeepsItsBytesWithoutAnotherTarget` cover the copies that must continue.

**The same mistake elsewhere.**

- A partition in the repair queue was left out of evictions and of the balancing of primaries, for ever if no node could take its copy (`TestPrimariesAreBalancedBesideVoterWithoutReplacement`).
- A node measured its free space after a number of WAL bytes, or else once a second. Copies bypass the WAL, and could use the reserve up in between. Their bytes now
  count too (`TestCopyCannotUseReserveUpBetweenChecks`).
- A disk that was full for lack of inodes or quota kept its replicas. An eighth now leaves in each round. The manager does not know that limit, so balancing tries the node again
  after an hour (`TestReplicasLeaveFullDiskWithFreeBlocks`).
- A quarantined store was deleted before full redundancy also if other files had filled the disk, which gained no repair. The deletion must now make room for the
  copy (`TestStoreIsDeletedOnlyIfThatMakesRoom`). It stays automatic in that case: all remaining voters are intact and verified, and the partition would otherwise stay at two.

**Changed test.** `TestRepairOfLostZoneLeavesDisksWritable` allowed 90.4 to 93.6% of a disk, and now requires exactly 90%.
