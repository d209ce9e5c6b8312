# A split waited without end for a voter that died in its preparation

**Found by** an independent test of splits. `partition split` printed no reason, and no other partition on those nodes could split.

**Cause.** Once a staging ran, the primary skipped its check of the voters, so that a brief lag would not end it. It then waited for all of them, and the manager's run had no timeout.

**Fix.** The primary cancels the preparation and refuses once the check has failed for 5 s. The manager then frees the nodes, and the command gets the usual reason.
A timeout on the manager's own `findObstacle` would miss a voter that only the primary cannot reach.

**Test.** `TestVoterThatFailsDuringPreparationEndsIt`.
