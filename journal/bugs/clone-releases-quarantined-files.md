# A parent's repair released the quarantined files that its child still needed

**Found by** the simulator: seed 40047260075 at `e293cfdc`.

**Cause.** A node keeps a damaged file until each shard has reported that its replicas are repaired. A child cloned a damaged range from a parent in another shard, which is no new damage of the store.
The earlier report of the child's shard therefore still counted, and the parent's repair released the files while the child was damaged. No row was lost: a replica had just repaired the parent.

**Fix.** A clone withdraws its shard's report until the next checkpoint.

**Test.** `TestRepairOfParentAloneReleasesNoDamageOfItsClone` fails without the fix.
