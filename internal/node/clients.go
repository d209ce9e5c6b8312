package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/kv"
	"github.com/dilworth-freight/keelson/internal/security"
	"github.com/dilworth-freight/keelson/internal/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// clientConnection serves the requests of a client.
type clientConnection struct {
	node *node
	conn *transport.Conn
	// decoded is scratch space of the connection's goroutine.
	decoded []queuedRequest
}

func (n *node) serveConnection(conn *transport.Conn) {
	if transport.IsPeerRole(conn.Remote().Role) {
		n.mesh.Serve(conn)
		return
	}
	client := &clientConnection{node: n, conn: conn}
	var err error
	if conn.Remote().Role == wire.Role_ROLE_WORKER {
		err = n.hub.ServeConn(conn)
	} else {
		err = conn.ReadFrames(client.handleFrames)
	}
	n.logger.Debug("connection closed", "remote", conn.RemoteAddress(), "reason", err)
}

func (c *clientConnection) handleFrames(frames []transport.Frame) {
	n := c.node
	requests, now := c.decoded[:0], n.getMonotonicTime()
	for _, frame := range frames {
		request := &wire.Request{}
		if err := decodeRequest(frame, request); err != nil {
			n.logger.Warn("closing a connection that sent a malformed frame", "remote", c.conn.RemoteAddress(), "error", err)
			c.conn.Send(wire.FrameType_FRAME_TYPE_RESPONSE, kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
			c.conn.CloseWithError(err)
			break
		}
		if request.Routing != nil || request.Admin != nil {
			c.handleControlRequest(request)
		} else {
			requests = append(requests, queuedRequest{c, request, len(frame.Payload) + requestOverheadBytes, now})
		}
	}
	if len(requests) == 0 {
		return
	}
	if shed := n.dispatcher.submit(requests); len(shed) > 0 {
		n.metrics.shedRequests.Add(float64(len(shed)))
		response := kv.MakeError(wire.Code_CODE_OVERLOADED, "too many requests are queued")
		for _, queued := range shed {
			response.Id = queued.request.Id
			c.conn.Respond(response)
		}
		c.conn.Flush()
	}
	clear(requests)
	c.decoded = requests
}

// requestOverheadBytes approximates the memory of a decoded request apart from its payload.
const requestOverheadBytes = 512

func decodeRequest(frame transport.Frame, request *wire.Request) error {
	if frame.Type != wire.FrameType_FRAME_TYPE_REQUEST {
		return fmt.Errorf("%w: frame of type %v, expected a request", transport.ErrProtocol, frame.Type)
	}
	if err := wire.CheckRequestFields(frame.Payload); err != nil {
		return fmt.Errorf("%w: %w", transport.ErrProtocol, err)
	}
	if err := request.UnmarshalVT(frame.Payload); err != nil {
		return fmt.Errorf("%w: malformed request of %d bytes: %w", transport.ErrProtocol, len(frame.Payload), err)
	}
	return nil
}

func (c *clientConnection) handleControlRequest(request *wire.Request) {
	n := c.node
	respond := func(response *wire.Response) {
		response.Id = request.Id
		c.conn.Respond(response)
		c.conn.Flush()
	}
	if request.Admin == nil {
		n.control.ServeRouting(request, respond)
	} else if err := security.AuditAdmin(n.logger, c.conn.Identity(), c.conn.RemoteAddress().String(), request.Admin); err != nil {
		respond(kv.MakeError(wire.Code_CODE_PERMISSION_DENIED, err.Error()))
	} else {
		n.control.ForwardAdmin(request, respond)
	}
}

// executeRequest runs under the lock of runner, and so does the response.
func (c *clientConnection) executeRequest(runner *shardRunner, queued queuedRequest) {
	n, request, requestID, arrivalTime := c.node, queued.request, queued.request.Id, queued.arrivalTime
	var latency prometheus.Observer
	if runner.requestCount++; runner.requestCount%latencySampleInterval == 1 {
		latency = n.metrics.findLatencyHistogram(request)
	}
	respond := func(response *wire.Response) {
		n := c.node
		if response.Code == wire.Code_CODE_OVERLOADED {
			n.metrics.shedRequests.Inc()
		}
		if latency != nil {
			latency.Observe((n.getMonotonicTime() - arrivalTime).Seconds())
		}
		n.dispatcher.unansweredCount.Add(-1)
		response.Id = requestID
		c.conn.Respond(response)
		runner.output.addFlusher(c.conn)
	}
	if err := c.authorize(runner, request); err != nil {
		respond(kv.MakeError(wire.Code_CODE_PERMISSION_DENIED, err.Error()))
	} else {
		runner.shard.HandleRequest(request, respond)
	}
}

// authorize checks a request against the table of its partition. Without a primary the request is only redirected.
func (c *clientConnection) authorize(runner *shardRunner, request *wire.Request) error {
	if c.conn.Identity() == nil {
		return nil
	}
	primary, _ := runner.shard.FindPrimary(id.Partition(request.Partition))
	if primary == nil {
		return nil
	}
	return c.conn.Identity().AuthorizeRequest(request, primary.Table().Name)
}
