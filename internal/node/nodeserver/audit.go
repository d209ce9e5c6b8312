package nodeserver

import (
	"errors"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxAuditedRequestBytes bounds the requests that wait for their audit records, each with auditStackBytes for its goroutine.
	maxAuditedRequestBytes = 32 << 20
	auditStackBytes        = 8 << 10
)

// isDenied reports whether routeRequest will deny request, which waits for no audit record and so takes nothing from
// maxAuditedRequestBytes.
func (c *clientConnection) isDenied(request *wire.Request) bool {
	if request.Admin != nil {
		return c.conn.GetIdentity().AuthorizeAdmin(request.Admin.Method) != nil
	}
	table := c.node.loop.shares.findShare(id.Partition(request.Partition).GetTable()).info.Load()
	return table != nil && c.conn.GetIdentity().AuthorizeRequest(request, table.Name) != nil
}

// startAuditedRequest routes r on a goroutine of its own, because the event loop must not wait for the log.
func (c *clientConnection) startAuditedRequest(r *clientRequest) {
	n, byteCount := c.node, r.byteCount+auditStackBytes
	if n.auditedRequestBytes.Add(byteCount) > maxAuditedRequestBytes {
		n.auditedRequestBytes.Add(-byteCount)
		c.sendResponse(r.request, kv.MakeError(wire.Code_CODE_OVERLOADED, "too many calls wait for their audit records"))
		r.releaseToPool()
		return
	}
	go func() {
		defer n.auditedRequestBytes.Add(-byteCount)
		if c.routeRequest(r) {
			r.arrivalTime = n.getMonotonicTime()
			c.submitRequests([]*clientRequest{r})
		}
	}()
}

// authorizeAndAudit checks the request against the table of its partition, and returns the refusal or nil. It runs
// before the request is charged to that table. It sets isAuthorized, unless this process has no primary of the table.
func (r *clientRequest) authorizeAndAudit() *wire.Response {
	n, identity := r.runner.node, r.conn.GetIdentity()
	mayBeDestructive := r.request.Workflow != nil && r.request.Workflow.Method != workflowcore.MethodTransfer
	if r.isAuthorized = identity == nil && !mayBeDestructive; r.isAuthorized {
		return nil
	}
	table := n.loop.shares.findShare(id.Partition(r.request.Partition).GetTable()).info.Load()
	if table == nil {
		return nil
	}
	err := identity.AuthorizeRequest(r.request, table.Name)
	if err != nil || mayBeDestructive {
		err = n.auditor.AuditRequest(r.conn.GetCaller(), r.request, table.Name, err)
	}
	if err != nil {
		return n.makeRefusal(r.request, err)
	}
	r.isAuthorized = true
	return nil
}

// lacksAuthorization reports whether the partition's primary has started after authorizeAndAudit. Without a primary the
// request is only redirected. It runs under the shard's lock.
func (r *clientRequest) lacksAuthorization() bool {
	if r.isAuthorized {
		return false
	}
	primary, _ := r.runner.shard.FindPrimary(id.Partition(r.request.Partition))
	return primary != nil
}

// makeRefusal converts the error of an authorization or an audit.
func (n *node) makeRefusal(request *wire.Request, err error) *wire.Response {
	switch {
	case !errors.Is(err, security.ErrAuditBacklog):
		return kv.MakeError(wire.Code_CODE_PERMISSION_DENIED, err.Error())
	case request.Admin != nil:
		// The client then tries another node, whose log may work.
		return kv.MakeError(wire.Code_CODE_UNAVAILABLE, err.Error())
	default:
		return kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED, "node "+n.config.Name+": "+err.Error())
	}
}
