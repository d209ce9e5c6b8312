# An upgrade counted a voter with a full disk

**Found by** an independent test of placement, on real processes.

**Symptom.** One of three disks was full. `node upgrade` stopped a healthy node, which exited despite `--quorum-wait`, and all 9 partitions refused writes until it returned.

**Cause.** The plan, the drain and the stop ignored `IsFull`, although a full voter gets no entries.

**Fix.** They require a quorum of [working voters](../working-voters.md) without the node, if the partition has one with it. A full voter also makes its
partition under-replicated.

**Cost.** An upgrade waits beside a full disk, and so do `status --wait` and a split.

**Wrong guess.** Counting the partition as under-replicated also stopped the moves that free the disk.

**Tests.** `TestFullVoterCountsInNoUpgradeOrStop`, `TestClusterWithoutSpaceCanBeUpgraded`, `TestReplicasLeaveFullNodeAlthoughUnderReplicated`.
