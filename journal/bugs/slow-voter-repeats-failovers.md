# Beside a lost rack, a slow voter made the manager replace healthy primaries

**Found by** the second loss of a rack on 500 machines. The rack's partitions without a primary fell to 7 after 2.3 s, rose again to 48, and stayed at 20 to 30 for all 8 s.
A node with the weight 0 and a delay of 250 ms got 20 primaries.

**Cause.** With one voter down, a quorum needs the slow one. The healthy primary then reported a stall, or did not become ready in 1 s. The manager blamed it, and promoted the only other voter: the slow node.
Its weight moved the primary back, which needed the slow node again. The large run logged no attempts, so this rests on a local reproduction with the same symptoms.

**Fix.** If every reachable quorum includes another node with the weight 0, a stall must last 5 s, and a promotion gets 5 s. A primary does not leave a slow node that its quorum needs.

Eight processes ran under 3,000 ops/s. One was stopped for 16 s, and another for up to 0.95 s at a time, with 20 ms in between. One run each, without a failed call:

| | Failovers | Replaced stalled primaries | Moves | Samples with partitions without a primary |
|---|--:|--:|--:|--:|
| Before | 92 | 87 | 92 | 2 of 16 |
| After | 91 | 0 | 4 | 0 |

**Cost.** Such a partition waits up to 5 s longer if its primary really is cut off. A slow node keeps those primaries until the third voter is back or replaced. The fix has not run on real machines.

**Tests.** `TestPrimaryThatWaitsForSlowVoterIsReplacedOnlyAfterLongStall`, `TestPromotionThatNeedsSlowVoterIsNotRepeated` and `TestNoMoveFromSlowNodeThatQuorumNeeds`.
