# A split waited without end for a voter that died in its preparation

**Found by** an independent test of splits. `partition split` printed no reason, and no other partition on those nodes could split.

**Cause.** Once a staging ran, the primary skipped its check of the voters, so that a brief lag would not end it. It then waited for all of them, and the manager's run had no timeout.

**Fix.** The primary cancels the preparation and refuses once the check has failed for 5 s. The manager then frees the nodes, and the command gets the usual reason.
A timeout on the manager's own `findObstacle` would miss a voter that only the primary cannot reach.

**Test.** `TestVoterThatFailsDuringPreparationEndsIt`.

## A regression

An independent test of this fix limited one voter's link to 20 Mbit/s, and split a partition with 80 MB of own records beside small puts. The staging is paced by the quorum, so that voter lagged by over
2,000 entries, and each preparation was cancelled after 11 s. A lag now counts only while the slowest voter acknowledges nothing new (`TestLaggingVoterEndsPreparationOnlyWithoutProgress`).
Pacing the staging by the slowest voter would also work, but needs the followers' state in the staging.
