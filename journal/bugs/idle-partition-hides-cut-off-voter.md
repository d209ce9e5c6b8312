# An idle partition hid a cut-off voter from a stopping node

**Found by** a review of [the fix for busy partitions](stopping-node-counts-cut-off-voter.md), and reproduced in a unit test of the manager.

**Symptom.** A secondary exited despite `--quorum-wait` while the third voter could not reach the primary.

**Cause.** A voter counted as connected unless a message to it was unanswered, and an idle primary sends no entries.

**Fix.** The exit needs a quorum that had acknowledged something in the 3 s before the primary's status. While a voter is stopping with `--quorum-wait`, each poll of the manager
makes the primary probe its followers.

**Second fix.** The acknowledgement could be 3 s older than the status, and the status 3 s older than the exit, so a cut just before SIGTERM went unnoticed.
The status now has each acknowledgement's age, and both must be later than the start of the stop. A cut that begins after that acknowledgement is a new fault:
no rule can tell it from one just after the exit. `TestStoppingNodeNoticesCutJustBeforeItsStop` failed without either condition.

**Cost.** Such an exit takes one more poll, about 1 s, if a partition is idle.

**Tests.** `TestStoppingSecondaryOfIdlePartitionWaitsForCutOffVoter` failed without the fix. `TestStoppingNodeOfIdleConnectedPartitionsExits` bounds the cost.
