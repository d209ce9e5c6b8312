# A new leader took a copying voter for complete

An independent test of the operator's tools found it, on 40 nodes. A voter was copying its data when the manager's leader was killed. `status --wait` then succeeded, and `node drain --keep-replicas` released the only other complete secondary.

**Cause.** A leader learns of copying voters from the inventories, which it requests from 40 nodes a second. Until then, no evidence counted as complete: for about 15 s on 600 nodes.

**Fix.** A drain, an upgrade batch and `node remove` count a voter only once its node has listed its replicas to this leader. The status has the number of the other nodes, and `status --wait` waits for 0.
Counting their partitions as under-replicated would have raised an alert at each change of the leader.

**Cost.** Those commands wait up to those 15 s after a change of the leader.

**Test.** `TestNewLeaderReliesOnNoUninspectedVoter`.
