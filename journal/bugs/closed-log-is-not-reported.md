# Nothing named a node whose log reader had exited

**Partly open. Found by** an independent test of [the refusal of calls without an audit record](audit-record-lost-in-kill.md). The node refused every purge of its partitions, and neither the error nor the status said which node it was.

**Cause.** Only the refusal acts on a failed write of the log.

**Fix.** The refusal names the node, which `TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled` requires.

**Open.** Heartbeats do not carry the state of the log, so the status has no such problem and the primaries stay. No fix was tried.
`TestStatusReportsNodeThatCannotWriteAuditRecords` is expected to fail.
