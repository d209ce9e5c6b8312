package nodeserver

import (
	"strings"

	"github.com/dilworth-freight/keelson/internal/backup/backupserver"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// clientConnection serves the requests of a client.
type clientConnection struct {
	node *node
	conn *transport.Conn
	// decoded is scratch space of the connection's goroutine.
	decoded []*clientRequest
}

func (n *node) serveConnection(conn *transport.Conn) {
	if transport.IsPeerRole(conn.GetRemoteHello().Role) {
		n.mesh.Serve(conn)
		return
	}
	client := &clientConnection{node: n, conn: conn}
	var err error
	if conn.GetRemoteHello().Role == wire.Role_ROLE_WORKER {
		err = n.hub.ServeConn(conn)
	} else {
		err = conn.ReadFrames(client.handleFrames)
	}
	n.logger.Debug("connection closed", "remote", conn.GetRemoteAddress(), "reason", err)
}

func (c *clientConnection) handleFrames(frames []transport.Frame) {
	n := c.node
	requests := c.decoded[:0]
	now := n.getMonotonicTime()
	for _, frame := range frames {
		r := acquireRequest()
		r.socketDelay = c.conn.GetInputDelay()
		if err := r.decodeFrame(frame); err != nil {
			r.releaseToPool()
			if c.refuseFrame(frame, err) {
				continue
			}
			break
		}
		if err := r.request.CheckListSize(); err != nil {
			c.sendResponse(r.request, kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
			r.releaseToPool()
		} else if security.NeedsAuditRecord(r.request) && !c.isDenied(r.request) {
			c.startAuditedRequest(r)
		} else if c.routeRequest(r) {
			r.arrivalTime = now
			requests = append(requests, r)
		}
	}
	if len(requests) == 0 {
		return
	}
	c.submitRequests(requests)
	clear(requests)
	c.decoded = requests
}

// refuseFrame answers a malformed frame, and reports whether the connection stays open. It does for a request with an ID,
// because a gateway sends the requests of all its callers on one connection.
func (c *clientConnection) refuseFrame(frame transport.Frame, cause error) (isOpen bool) {
	response := kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, cause.Error())
	if requestID := wire.FindRequestID(frame.Payload); requestID != 0 && frame.Type == wire.FrameType_FRAME_TYPE_REQUEST {
		c.sendResponse(&wire.Request{Id: requestID}, response)
		return true
	}
	c.node.logger.Warn("closing a connection that sent a malformed frame", "remote", c.conn.GetRemoteAddress(), "error", cause)
	c.conn.Send(wire.FrameType_FRAME_TYPE_RESPONSE, response)
	c.conn.CloseWithError(cause)
	return false
}

// routeRequest reports whether r must be submitted to a shard. Otherwise it has served or refused r, and released it.
func (c *clientConnection) routeRequest(r *clientRequest) bool {
	switch {
	case backupserver.OwnsRequest(r.request):
		c.handleBackupRequest(r.request)
	case r.request.Routing != nil || r.request.Admin != nil || r.request.ResolveTable != "":
		c.handleControlRequest(r.request)
	default:
		r.conn = c.conn
		r.runner = c.node.findShard(r.request.Partition)
		refusal := r.authorizeAndAudit()
		if refusal == nil {
			return true
		}
		c.sendResponse(r.request, refusal)
	}
	r.releaseToPool()
	return false
}

func (c *clientConnection) submitRequests(requests []*clientRequest) {
	if shed := c.node.loop.submitRequests(requests); len(shed) > 0 {
		c.node.metrics.shedRequests.Add(float64(len(shed)))
		response := kv.MakeError(wire.Code_CODE_OVERLOADED, "")
		response.NodeDurationUs = 1
		isOverloaded := false
		for _, r := range shed {
			isOverloaded = isOverloaded || r.shedReason == shedByMemory || r.shedReason == shedByQueue
			response.Id, response.Message, response.Reason = r.request.Id, r.shedReason.message, r.shedReason.reason
			c.conn.Respond(response)
			r.releaseToPool()
		}
		c.conn.Flush()
		if isOverloaded {
			c.node.core.RecordShedding()
		}
	}
}

// sendResponse answers a request that no shard serves.
func (c *clientConnection) sendResponse(request *wire.Request, response *wire.Response) {
	response.Id = request.Id
	c.conn.Respond(response)
	c.conn.Flush()
}

func (c *clientConnection) handleControlRequest(request *wire.Request) {
	n := c.node
	respond := func(response *wire.Response) { c.sendResponse(request, response) }
	if request.ResolveTable != "" {
		// The lookup can wait for the manager. A longer name is as absent as its prefix.
		name := strings.Clone(request.ResolveTable[:min(len(request.ResolveTable), wire.MaxNameBytes)])
		reduced := &wire.Request{Id: request.Id}
		n.control.ResolveTable(name, func(response *wire.Response) { c.sendResponse(reduced, response) })
	} else if request.Admin == nil {
		respond(n.control.ServeRouting(request.Routing))
	} else if err := n.auditor.AuditAdmin(c.conn.GetCaller(), request.Admin); err != nil {
		respond(c.node.makeRefusal(request, err))
	} else {
		n.control.ForwardAdmin(request, respond)
	}
}
