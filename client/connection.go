package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/retry"
	"github.com/dilworth-freight/keelson/internal/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// One timer per connection replaces a timer and a select per call. Its period bounds how late a call notices that its
// context has ended.
const (
	tickInterval = 10 * time.Millisecond
	silenceTicks = uint64(retry.SilenceTimeout / tickInterval)
	slowTicks    = uint64(retry.SlowTimeout / tickInterval)
	// pingTicks is the period of pings on a silent connection with pending calls. They make TCP detect a half-open one.
	pingTicks = uint64(400 * time.Millisecond / tickInterval)
	// unresponsiveTicks is the silence after which a call that any node can serve moves to another node.
	unresponsiveTicks = 2 * pingTicks
)

// responseIDTag is the protobuf tag of wire.Response.Id.
const responseIDTag = 1 << 3

var errSendQueueFull = errors.New("send queue is full")

type callEvent uint8

const (
	// callAnswered and callFailed are final.
	callAnswered callEvent = iota
	callFailed
	// callDelayed is sent at most once, when the context has ended or the response is overdue.
	callDelayed
)

// call is one request in flight. From startCall until a final event or cancelCall, the connection
// owns response.
type call struct {
	request  wire.Request
	response wire.Response
	// events has room for callDelayed and a final event, so that the connection never blocks on it.
	events chan callEvent

	// The connection's mutex guards these fields.
	callerContext context.Context
	startTick     uint64
	delayed       bool
}

func makeEventChannel() chan callEvent { return make(chan callEvent, 2) }

// connection multiplexes calls over one transport connection.
type connection struct {
	conn           *transport.Conn
	flushScheduled atomic.Bool
	// answers is scratch space of the reading goroutine.
	answers []*call

	mutex sync.Mutex
	// pending is nil after the connection has closed.
	pending map[uint64]*call
	lastID  uint64
	timer   *time.Timer
	ticking bool
	// tick advances only while calls are pending.
	tick, lastReceiveTick uint64
}

func newConnection(conn *transport.Conn) *connection {
	c := &connection{conn: conn, pending: map[uint64]*call{}}
	c.timer = time.AfterFunc(time.Hour, c.checkPendingCalls)
	c.timer.Stop()
	return c
}

// startCall sends the call's request. After an error nothing was sent and no event follows.
func (c *connection) startCall(ctx context.Context, started *call) error {
	c.mutex.Lock()
	if c.pending == nil {
		c.mutex.Unlock()
		return c.conn.Err()
	}
	c.lastID++
	started.request.Id, started.callerContext, started.startTick, started.delayed = c.lastID, ctx, c.tick, false
	c.pending[c.lastID] = started
	concurrent := len(c.pending) > 1
	if !c.ticking {
		c.ticking = true
		c.timer.Reset(tickInterval)
	}
	c.mutex.Unlock()

	if !c.conn.Enqueue(wire.FrameType_FRAME_TYPE_REQUEST, &started.request) {
		c.cancelCall(started)
		if err := c.conn.Err(); err != nil {
			return err
		}
		return errSendQueueFull
	}
	// With concurrent calls, the first caller yields once, so that the runnable goroutines add their requests to its
	// system call. This adds no delay when nothing else is runnable.
	if !concurrent {
		c.conn.Flush()
	} else if !c.flushScheduled.Load() && c.flushScheduled.CompareAndSwap(false, true) {
		runtime.Gosched()
		c.flushScheduled.Store(false)
		c.conn.Flush()
	}
	return nil
}

// cancelCall ends a call that has not received its final event, and drains its events. It reports whether the
// response arrived first.
func (c *connection) cancelCall(canceled *call) (answered bool) {
	c.mutex.Lock()
	_, isPending := c.pending[canceled.request.Id]
	delete(c.pending, canceled.request.Id)
	c.mutex.Unlock()
	for !isPending || len(canceled.events) != 0 {
		if event := <-canceled.events; event != callDelayed {
			return event == callAnswered
		}
	}
	return false
}

// exchange sends the request of a new call, and waits for the response.
func (c *connection) exchange(ctx context.Context, exchanged *call) (*wire.Response, error) {
	exchanged.events = makeEventChannel()
	if err := c.startCall(ctx, exchanged); err != nil {
		return nil, err
	}
	for {
		select {
		case <-ctx.Done():
			c.cancelCall(exchanged)
			return nil, ctx.Err()
		case event := <-exchanged.events:
			if event == callAnswered {
				return &exchanged.response, nil
			} else if event == callFailed {
				return nil, c.conn.Err()
			}
		}
	}
}

// failPendingCalls runs after the transport connection has closed.
func (c *connection) failPendingCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, failed := range c.pending {
		failed.events <- callFailed
	}
	c.pending = nil
	c.timer.Stop()
}

func (c *connection) deliverResponses(frames []transport.Frame) {
	c.answers = c.answers[:0]
	c.mutex.Lock()
	c.lastReceiveTick = c.tick
	for _, frame := range frames {
		requestID := readResponseID(frame)
		c.answers = append(c.answers, c.pending[requestID])
		delete(c.pending, requestID)
	}
	c.mutex.Unlock()
	for index, answered := range c.answers {
		if answered == nil {
			continue
		}
		if err := answered.response.UnmarshalVT(frames[index].Payload); err != nil {
			c.conn.CloseWithError(fmt.Errorf("malformed response: %w", err))
			answered.events <- callFailed
		} else {
			answered.events <- callAnswered
		}
	}
	clear(c.answers)
}

// readResponseID returns the ID, which is the first field of a response, or 0, which no call has.
func readResponseID(frame transport.Frame) uint64 {
	if frame.Type != wire.FrameType_FRAME_TYPE_RESPONSE || len(frame.Payload) == 0 || frame.Payload[0] != responseIDTag {
		return 0
	}
	requestID, _ := binary.Uvarint(frame.Payload[1:])
	return requestID
}

func (c *connection) checkPendingCalls() {
	c.mutex.Lock()
	if c.ticking = len(c.pending) != 0; !c.ticking {
		c.mutex.Unlock()
		return
	}
	c.tick++
	silentTicks := c.tick - c.lastReceiveTick
	for _, waiting := range c.pending {
		age := c.tick - waiting.startTick
		if !waiting.delayed && (silentTicks > silenceTicks || age > slowTicks || waiting.callerContext.Err() != nil) {
			waiting.delayed = true
			waiting.events <- callDelayed
		}
	}
	c.timer.Reset(tickInterval)
	c.mutex.Unlock()
	if silentTicks%pingTicks == 0 {
		c.conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, &wire.Request{Locate: true})
	}
}

// isUnresponsive reports whether the node has not even answered a ping.
func (c *connection) isUnresponsive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tick-c.lastReceiveTick > unresponsiveTicks
}
