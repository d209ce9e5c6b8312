package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// responseIDTag is the protobuf tag of wire.Response.Id.
const responseIDTag = 1 << 3

var errSendQueueFull = errors.New("send queue is full")

type eventKind uint8

const (
	// callDelayed is sent at most once, when the context has ended or the response is overdue.
	callDelayed eventKind = iota
	// callAnswered and callFailed are final.
	callAnswered
	callFailed
)

type callEvent struct {
	kind eventKind
	// payload is the encoded response of callAnswered. The receiver owns it.
	payload []byte
	// isInNode is true for the callDelayed of cancelCall if the node has answered a later request.
	isInNode bool
}

// makeEventChannel leaves room for callDelayed and a final event, so that the connection never blocks on the channel.
func makeEventChannel() chan callEvent { return make(chan callEvent, 2) }

// connection multiplexes calls over one transport connection.
type connection struct {
	conn *transport.Conn
	// receivers is scratch space of the reading goroutine.
	receivers []chan<- callEvent
	limiters  limiterSet

	mutex          sync.Mutex
	flushScheduled atomic.Bool
	monitored      bool
	closed         bool
	pending        pendingTable
	window         callWindow
	// tick advances only while calls are pending.
	tick, lastReceiveTick uint64
	// idleTickCount counts the ticks without a pending call since the last one started.
	idleTickCount uint64
}

// newConnection continues the window of previous, which is nil or closed.
func newConnection(conn *transport.Conn, previous *connection) *connection {
	window := callWindow{control: retry.MakeWindow(), silent: make(chan struct{})}
	if previous != nil {
		window.control = previous.window.control.MakeSuccessor()
	}
	return &connection{conn: conn, window: window}
}

// permitUse is the relation of a call to the connection's window.
type permitUse uint8

const (
	// permitUnneeded is for locate and routing requests, which have their own bounds, and for admin calls, which an
	// operator needs during an overload.
	permitUnneeded permitUse = iota
	permitNeeded
	// permitGranted follows waitForWindow.
	permitGranted
)

// callStart holds the arguments of startCall.
type callStart struct {
	// deadline may be zero. After it, the request is not written.
	now, deadline time.Time
	// timeout is that of pendingCall.
	timeout time.Duration
	permit  permitUse
}

// startCall sets request.Id and sends request. After an error nothing was sent and no event follows.
func (c *connection) startCall(ctx context.Context, request *wire.Request, events chan callEvent, start callStart) error {
	call := pendingCall{
		events: events, callerContext: ctx, startTime: start.now.Sub(clockOrigin), timeout: start.timeout,
		isLarge: request.SizeVT() > maxSmallRequestBytes, hasPermit: start.permit != permitUnneeded,
	}
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		return c.conn.Err()
	}
	if start.permit == permitNeeded && !c.window.tryAcquirePermit(call.startTime) {
		c.mutex.Unlock()
		return errWindowFull
	}
	call.startTick = c.tick
	request.Id = c.pending.addCall(call)
	// With concurrent calls, one caller yields before it flushes, so that the runnable goroutines add their requests to
	// its system call. This adds no delay when nothing else is runnable.
	concurrent := c.pending.count > 1
	c.startMonitoringLocked()
	c.mutex.Unlock()

	if !c.conn.EnqueueUntil(wire.FrameType_FRAME_TYPE_REQUEST, request, start.deadline) {
		c.cancelCall(request.Id, events)
		return cmp.Or(c.conn.Err(), errSendQueueFull)
	}
	if !concurrent {
		c.conn.Flush()
	} else if !c.flushScheduled.Load() && c.flushScheduled.CompareAndSwap(false, true) {
		runtime.Gosched()
		c.flushScheduled.Store(false)
		c.conn.Flush()
	}
	return nil
}

func (c *connection) startMonitoringLocked() {
	c.idleTickCount = 0
	if !c.monitored {
		c.monitored = true
		monitor.watchConnection(c)
	}
}

func (c *connection) releasePermitLocked(call *pendingCall) {
	if call.hasPermit {
		call.hasPermit = false
		c.window.permitCount--
	}
}

// removeIfAbandonedLocked removes a cancelled call unless its request may still be in the network. Such a call keeps its
// permit, and its response is a sample. Otherwise a queue that exceeds the timeout would neither drain nor be measured.
func (c *connection) removeIfAbandonedLocked(call *pendingCall) {
	if call.id != 0 && call.events == nil && (!call.hasPermit || call.startTime < c.window.deliveredTime) {
		c.releasePermitLocked(call)
		c.pending.removeCall(call)
	}
}

// cancelCall ends a call whose final event has not been received, and drains events. It returns the final event if
// that was already on its way, and otherwise callDelayed.
func (c *connection) cancelCall(requestID uint64, events <-chan callEvent) (event callEvent) {
	c.mutex.Lock()
	call := c.pending.findCall(requestID)
	wasPending := call != nil
	if wasPending {
		event.isInNode = call.startTime < c.window.deliveredTime && !c.window.isSilent
		call.events, call.callerContext, call.delayed = nil, nil, true
		c.removeIfAbandonedLocked(call)
		c.window.grantPermits()
	}
	c.mutex.Unlock()
	for event.kind == callDelayed && (!wasPending || len(events) != 0) {
		if received := <-events; received.kind != callDelayed {
			event = received
		}
	}
	return event
}

// decodeResponse decodes the payload of callAnswered. The strings and byte slices of response alias payload.
func (c *connection) decodeResponse(payload []byte, response *wire.Response) error {
	err := response.UnmarshalVTUnsafe(payload)
	if err != nil {
		c.conn.CloseWithError(fmt.Errorf("malformed response: %w", err))
	}
	return err
}

// exchangeRequest sends request and waits for the response.
func (c *connection) exchangeRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	events := makeEventChannel()
	if err := c.startCall(ctx, request, events, callStart{now: time.Now()}); err != nil {
		return nil, err
	}
	var event callEvent
	for event.kind == callDelayed {
		select {
		case <-ctx.Done():
			c.cancelCall(request.Id, events)
			return nil, ctx.Err()
		case event = <-events:
		}
	}
	if event.kind == callFailed {
		return nil, c.conn.Err()
	}
	// This decoder copies, so that the node names in the routing table do not keep a whole update alive.
	response := &wire.Response{}
	return response, response.UnmarshalVT(event.payload)
}

// failPendingCalls runs after the transport connection has closed.
func (c *connection) failPendingCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, failed := range c.pending.slots {
		if failed.events != nil {
			failed.events <- callEvent{kind: callFailed}
		}
	}
	c.closed = true
	c.pending = pendingTable{}
}

// deliverResponses leaves the decoding to the callers, because this goroutine is the serial part of the connection.
func (c *connection) deliverResponses(frames []transport.Frame) {
	receivers := c.receivers[:0]
	now := time.Since(clockOrigin)
	c.mutex.Lock()
	c.lastReceiveTick = c.tick
	c.window.setSilent(false)
	for _, frame := range frames {
		var events chan<- callEvent
		if requestID := readResponseID(frame); requestID == 0 {
			c.window.recordPingResponse()
		} else if call := c.pending.findCall(requestID); call != nil {
			events = call.events
			c.window.recordResponse(now, call, frame.Payload)
			c.releasePermitLocked(call)
			c.pending.removeCall(call)
		}
		receivers = append(receivers, events)
	}
	c.window.grantPermits()
	c.mutex.Unlock()
	for index, events := range receivers {
		if events != nil {
			events <- callEvent{kind: callAnswered, payload: bytes.Clone(frames[index].Payload)}
		}
	}
	c.receivers = receivers
}

// readResponseID returns the ID, which is the first field of a response, or 0, which no call has.
func readResponseID(frame transport.Frame) uint64 {
	if frame.Type != wire.FrameType_FRAME_TYPE_RESPONSE || len(frame.Payload) == 0 || frame.Payload[0] != responseIDTag {
		return 0
	}
	requestID, _ := binary.Uvarint(frame.Payload[1:])
	return requestID
}

// checkPendingCalls runs once per tick. It returns false if the connection no longer needs the monitor.
func (c *connection) checkPendingCalls() (monitored bool) {
	c.mutex.Lock()
	if c.pending.count == 0 {
		defer c.mutex.Unlock()
		if len(c.pending.slots) > initialPendingCapacity {
			c.pending.slots = nil // After a burst, this frees the memory and shortens the next scans.
		}
		c.limiters.advanceTick(false)
		c.window.grantPermits()
		c.idleTickCount++
		c.monitored = (c.idleTickCount < idleTicks || !c.window.queue.isEmpty()) && !c.closed
		return c.monitored
	}
	c.tick++
	silentTicks := c.tick - c.lastReceiveTick
	isSilent, maxTicks, permitTicks := silentTicks > silenceTicks, slowTicks, silenceTicks
	now := time.Since(clockOrigin)
	if c.window.control.IsCongested(now) {
		// A search after each retransmission timeout would add to the congestion.
		isSilent, maxTicks, permitTicks = silentTicks > unresponsiveTicks, unresponsiveTicks, 2*unresponsiveTicks
	}
	for index := range c.pending.slots {
		waiting := &c.pending.slots[index]
		// A call that waits in the node, for a worker or a quorum, must not stop the others.
		if waiting.hasPermit && c.tick-waiting.startTick > permitTicks && waiting.startTime < c.window.deliveredTime {
			c.releasePermitLocked(waiting)
		}
		c.removeIfAbandonedLocked(waiting)
		if waiting.id == 0 || waiting.delayed {
			continue
		}
		if isSilent || c.tick-waiting.startTick > maxTicks || waiting.callerContext.Err() != nil {
			waiting.delayed = true
			waiting.events <- callEvent{kind: callDelayed}
		}
	}
	needsPing := silentTicks%pingTicks == 0
	if needsPing && c.window.pingTime == 0 {
		c.window.pingTime = now
	}
	c.window.setSilent(isSilent)
	c.window.grantPermits()
	c.mutex.Unlock()
	c.limiters.advanceTick(isSilent)
	if needsPing {
		c.conn.EnqueueUntil(wire.FrameType_FRAME_TYPE_REQUEST, &wire.Request{Locate: true}, time.Now().Add(retry.SlowTimeout))
		c.conn.Flush()
	}
	return true
}

// isUnresponsive reports whether the node has not even answered a ping.
func (c *connection) isUnresponsive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tick-c.lastReceiveTick > unresponsiveTicks
}
