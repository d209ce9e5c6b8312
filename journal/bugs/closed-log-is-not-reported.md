# Nothing named a node whose log reader had exited

**Found by** an independent test of [the refusal of calls without an audit record](audit-record-lost-in-kill.md). The node refused every purge of its partitions, and neither the error nor the status said which node it was.

**Cause.** Only the refusal acts on a failed write of the log.

**Fix.** The refusal names the node, which `TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled` requires.

**Later.** Each heartbeat has the problem `audit_log` while the log's latest write has failed or stalled. `TestStatusReportsNodeThatCannotWriteAuditRecords` failed without it.
