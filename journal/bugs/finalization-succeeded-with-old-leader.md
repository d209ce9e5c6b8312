# `finalize-upgrade` succeeded while the manager's leader had the old release

**Found by** the last independent check of the promises. With a leader of 0.5.0, the new command exited with 0 and printed "The cluster has version 5". The operator could take the upgrade for finalized, and the witness for active.

**Cause.** The leader decides which version is the newest, and the command did not compare that with its own.

**Fix.** The command refuses if the status has an earlier version and no [token](interrupted-finalization-took-effect-later.md#a-call-in-a-paused-node), which only a leader of an earlier release omits.

An independent test of that fix killed a new leader between the status and the call, and 11 of 684 commands succeeded through an old one. The command now also checks the version in the response.

**Tests.** `TestFinalizationFailsWithLeaderOfEarlierRelease` and `TestFinalizationFailsIfLeaderOfEarlierReleaseFollowsStatus`.
