# `force-recover --allow-empty` succeeded and did not restart the partition

An independent test of the operator's commands drained and undrained three voters, and then lost their successors. Five calls exited with 0, and the partition stayed unavailable.

**Cause.** The empty voter is created by a SEAL, which any tombstone of the partition refuses. Every remaining node had one.

**Fix.** The SEAL of an empty restart may replace a tombstone with a lower promise. The node first completes a checkpoint: otherwise a crash could bring the deleted
data and its applied index back beneath the new log. Inferring the permission from a higher recovery count was rejected, because a survivor that a delayed DELETE had removed would then restart empty.

**Cost and limits.** One checkpoint of that node. If the node or a new manager leader runs an earlier release, the command must be repeated.
The permission is in the partition's record. It was volatile at first, so a leader change before the creation had the same result as the bug.

**Tests.** `TestEmptyRecoveryReplacesTombstone` and `TestEmptyRecoveryReplacesTombstoneUnderNewLeader` fail without the fix.
