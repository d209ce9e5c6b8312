# Lowering the replica count stalled beside draining and down voters

An independent test of the operator's commands ran `table set-replicas` from 5 to 3 with two voters down and two draining. The resize and the drains made no progress.

**Cause.** The plan dropped the draining voters first. The remaining three had no caught up majority, so the change never started, and no copy starts while there are surplus voters.

**Fix.** While no more voters are caught up than the table needs, a resize first drops those that are not. The drains then proceed as repairs, at the cost of their copies.

**Test.** `TestResizeDropsDownVotersBeforeDrainingOnes` fails without the fix.
