package node

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/kv"
	"github.com/dilworth-freight/keelson/internal/security"
	"github.com/dilworth-freight/keelson/internal/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxRequestsPerLock bounds the time for which one connection holds a shard.
const maxRequestsPerLock = 128

// clientConnection serves the requests of a client or a worker.
type clientConnection struct {
	node    *node
	conn    *transport.Conn
	byShard [maxShardCount][]*wire.Request
	// requestCount selects the requests whose latency is measured.
	requestCount uint64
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
	out := acquireOutput(n)
	defer out.flushAndRelease()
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
			continue
		}
		runner := n.findShard(request.Partition)
		if c.byShard[runner.index] = append(c.byShard[runner.index], request); len(c.byShard[runner.index]) == maxRequestsPerLock {
			c.runRequests(runner, out)
		}
	}
	for _, runner := range n.shards {
		if len(c.byShard[runner.index]) > 0 {
			c.runRequests(runner, out)
		}
	}
}

func decodeRequest(frame transport.Frame, request *wire.Request) error {
	if frame.Type != wire.FrameType_FRAME_TYPE_REQUEST {
		return fmt.Errorf("%w: frame of type %v, expected a request", transport.ErrProtocol, frame.Type)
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

func (c *clientConnection) runRequests(runner *shardRunner, out *output) {
	requests := c.byShard[runner.index]
	runner.lock(out)
	for _, request := range requests {
		respond := c.makeResponder(runner, request)
		if err := c.authorize(runner, request); err != nil {
			respond(kv.MakeError(wire.Code_CODE_PERMISSION_DENIED, err.Error()))
		} else {
			runner.shard.HandleRequest(request, respond)
		}
	}
	runner.unlockForFlushLoop()
	clear(requests)
	c.byShard[runner.index] = requests[:0]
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

// makeResponder returns a responder that runs under the lock of runner.
func (c *clientConnection) makeResponder(runner *shardRunner, request *wire.Request) func(*wire.Response) {
	conn, requestID, metrics := c.conn, request.Id, c.node.metrics
	respond := func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OVERLOADED {
			metrics.shedRequests.Inc()
		}
		response.Id = requestID
		conn.Respond(response)
		runner.output.addFlusher(conn)
	}
	if c.requestCount++; c.requestCount%latencySampleInterval != 1 {
		return respond
	}
	histogram, start := metrics.findLatencyHistogram(request), time.Now()
	return func(response *wire.Response) {
		if histogram != nil {
			histogram.Observe(time.Since(start).Seconds())
		}
		respond(response)
	}
}
