# A kill lost the audit record of a call that had run

**Found by** an independent review of the documents: with a stalled log reader, a table was dropped, the node was killed, and no record existed.

**Cause.** The call ran as soon as its record was in the log's queue, which is in the process's memory.

**Fix.** An allowed call waits until the write of its record has returned. It is refused if the write fails, or after 5 s; further
calls are then refused at once until a write returns. On the native port the wait has a goroutine of its own, because frames are handled on the event loop.
Blocking in the queue's `Write` was rejected: `slog` holds its mutex there, so every log line would wait.
The native port refuses an admin call as unavailable, so that the client, or a restore, tries another node.

The tests of a full pipe now fill it after `InitCluster`, which is audited too. The two tests of the 4 MiB backlog now require the refusal of the first call.

**Cost.** While a node's standard error is stalled, closed or on a full disk, cancellations and purges of its primaries fail. The record
is handed to the kernel and not synced; its durability is the log collector's.

**Tests.** `TestAuditRecordSurvivesKillWhileLogIsStalled`, `TestNoAdminCallRunsWithoutAuditRecordWhileLogIsStalled`,
`TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled` and `TestLogQueueConfirmsOnlyWrittenLines`.
