# `UpdateTable` returned before its settings applied

**Found by** an independent review of the documents. After the RPC had removed a default TTL, 8 and 10 of the next 100 puts still got it.

**Cause.** The manager answered at the commit, and each partition gets the settings with its next reconfiguration. The manager's page promises that every
admin call has taken effect when it returns. The command line polls `ListTables`, so only direct callers were affected.

**Fix.** The leader answers once every partition has the call's revision or a later one, also if the call changed nothing. The call's record holds that revision, so a
further attempt waits for the same one under any leader. An attempt ends after 5 s with the name of a partition that lacks it, and the client repeats it. Waiting attempts
take at most half of the manager's calls.

The command line sets `skip_wait` and still polls: it shows progress, has no timeout, and must work with a leader of 0.3.0, which answers at the commit.

**Cost.** The call takes one reconfiguration of each partition. Beside a partition without a quorum it times out, and the change continues.

**Tests.** `TestUpdateTableReturnsOnceEveryPrimaryHasSettings` and `TestRepeatedUpdateTableWaitsUnderNewLeaderAndChangesNothing` failed without the fix.
`TestWaitingUpdatesLeaveRoomForOtherAdminCalls` checks the bound.
