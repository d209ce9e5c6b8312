# A waiting `UpdateTable` call reverted a later change

**Found by** an independent test of [the fix that made the call wait](update-table-returns-early.md).

**Symptom.** A call that set a default TTL waited for a partition without a quorum. A second call removed the TTL. After a manager rebuild, or 4,096 other admin calls, the TTL was back and new items expired.

**Cause.** The manager ended each waiting attempt after 5 s, and the client resent the change until its deadline. Only the manager's record of the call kept it from being applied again.

**Fix.** The manager's wait is deleted. It answers at the commit, and the client waits with `ListTables`.

**Elsewhere.** `CreateTable`, `DropTable`, `ForceRecover` and `AcceptTime` also wait by repetition. A [horizon](../admin-call-horizon.md) has since closed those.

**Cost.** The wait sees only the table's latest revision, so further changes prolong it. A later change of the same setting cannot be told from a change that a rebuild has lost,
and both give an unknown outcome.

**Tests.** `TestUpdateTableWithoutQuorumIsAnsweredAtCommit`, `TestUpdateTableWaitsWithReadOnlyCalls` and `TestFailedWaitOfUpdateTableHasUnknownOutcome` failed without the fix.
