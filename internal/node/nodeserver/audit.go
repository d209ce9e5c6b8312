package nodeserver

import (
	"context"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxQueuedAuditRecords bounds the records between the shards and the goroutine that logs them.
const maxQueuedAuditRecords = 1024

// authorizeAndAudit checks the request against the table of its partition, and returns the refusal or nil. Without a
// primary the request is only redirected. It runs under the shard's lock, so it only queues the audit record.
func (r *clientRequest) authorizeAndAudit() *wire.Response {
	identity := r.conn.GetIdentity()
	mayBeDestructive := r.request.Workflow != nil && r.request.Workflow.Method != activation.MethodTransfer
	if identity == nil && !mayBeDestructive {
		return nil
	}
	primary, _ := r.runner.shard.FindPrimary(id.Partition(r.request.Partition))
	if primary == nil {
		return nil
	}
	table := primary.GetTable().Name
	if denial := identity.AuthorizeRequest(r.request, table); denial != nil {
		r.queueAuditRecord(table, denial)
		return kv.MakeError(wire.Code_CODE_PERMISSION_DENIED, denial.Error())
	}
	if mayBeDestructive && !r.queueAuditRecord(table, nil) {
		return kv.MakeError(wire.Code_CODE_OVERLOADED, "the queue of audit records is full")
	}
	return nil
}

// queueAuditRecord returns false if the request needs a record and the queue is full.
func (r *clientRequest) queueAuditRecord(table string, denial error) bool {
	n := r.runner.node
	caller := security.Caller{Identity: r.conn.GetIdentity(), RemoteAddress: r.conn.GetRemoteAddress().String()}
	record := n.auditor.MakeRequestRecord(caller, r.request, table, denial)
	if record == nil {
		return true
	}
	select {
	case n.auditRecords <- record:
		return true
	default:
		return false
	}
}

// writeAuditRecords logs the queued records, until ctx has ended and the queue is empty.
func (n *node) writeAuditRecords(ctx context.Context) {
	for ctx.Err() == nil || len(n.auditRecords) > 0 {
		select {
		case record := <-n.auditRecords:
			record.WriteToLog(n.logger)
		case <-ctx.Done():
		}
	}
}
