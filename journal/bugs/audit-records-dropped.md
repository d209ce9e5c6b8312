# Audit records were dropped while the log's reader stalled

**Found by** a review of the documents, which stated it as a limit. With a full pipe, 197 of 2,000 purges had a record.

**Cause.** Audit records shared the log queue's 1 MiB with all lines, and the queue never reported a drop.

**Fix.** The record of an allowed call may use 4 MiB. If it does not fit, the call is refused with `resource_exhausted`.
Blocking was rejected, because a stalled reader must stop no server. Refusing at 1 MiB would let the lines of one
failover block the operator's repairs.

**What remained.** A record that was still queued [was lost in a kill](audit-record-lost-in-kill.md). That fix replaces the cost below. Denials beyond the
queue are counted in `omitted_denials`.

**Cost.** After 3 MiB of unread audit records, admin changes, cancellations and purges fail on that node.

**Tests.** `TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled` and `TestNoAdminCallRunsWithoutAuditRecordWhileLogIsStalled`.
