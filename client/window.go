package client

import (
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// Field numbers of wire.Response.
const nodeDurationField, backlogField, lossField, congestionField protowire.Number = 14, 16, 18, 19

var errWindowFull = errors.New("the network to the node is congested")

// clockOrigin is time 0 of every retry.Window.
var clockOrigin = time.Now()

// callWindow applies a retry.Window to the operations on one connection. The connection's mutex guards it.
type callWindow struct {
	control retry.Window
	// permitCount is the number of calls that hold a permit, and of waiters that were granted one.
	permitCount int
	// Calls from before deliveredTime are in the node, because it has answered a later request. pingTime is that of the
	// oldest unanswered ping, or 0.
	deliveredTime, pingTime time.Duration
	queue                   permitQueue
	// silent is closed while the node is silent, so that the waiters take part in a failover.
	silent   chan struct{}
	isSilent bool
}

func (w *callWindow) tryAcquirePermit(now time.Duration) bool {
	if !w.queue.isEmpty() || !w.control.HasRoom(now, w.permitCount) {
		return false
	}
	w.permitCount++
	return true
}

func (w *callWindow) grantPermits() {
	for !w.queue.isEmpty() && w.control.HasRoom(time.Since(clockOrigin), w.permitCount) {
		w.permitCount++
		w.queue.grantNext()
	}
}

func (w *callWindow) setSilent(isSilent bool) {
	if isSilent && !w.isSilent {
		close(w.silent)
	} else if w.isSilent && !isSilent {
		w.silent = make(chan struct{})
	}
	w.isSilent = isSilent
}

// recordResponse runs before the permit of call is released.
func (w *callWindow) recordResponse(now time.Duration, call *pendingCall, payload []byte) {
	w.deliveredTime = max(w.deliveredTime, call.startTime)
	if call.timeout <= 0 || !w.control.NeedsSample(now, call.startTime) {
		return
	}
	reported := readDelays(payload)
	sample := retry.RoundSample{
		StartTime: call.startTime, Timeout: call.timeout, Backlog: reported.backlog, LossPercent: reported.lossPercent,
		WasCongested: reported.wasCongested, InFlightCount: w.permitCount,
		IsLarge: call.isLarge || len(payload) > maxSmallRequestBytes,
	}
	if reported.nodeDuration != 0 { // Release 0.4.0 does not state it.
		sample.NetworkDelay = max(now-call.startTime-reported.nodeDuration, 0)
	}
	w.control.AddSample(now, sample)
}

func (w *callWindow) recordPingResponse() {
	w.deliveredTime, w.pingTime = max(w.deliveredTime, w.pingTime), 0
}

// reportedDelays holds fields of a wire.Response.
type reportedDelays struct {
	nodeDuration, backlog time.Duration
	lossPercent           int
	wasCongested          bool
}

// readDelays decodes nothing else, because it runs on the reading goroutine.
func readDelays(payload []byte) (reported reportedDelays) {
	for {
		field, _, length := protowire.ConsumeField(payload)
		if length < 0 {
			return reported
		}
		value, _ := protowire.ConsumeVarint(payload[protowire.SizeTag(field):])
		switch field {
		case nodeDurationField:
			reported.nodeDuration = time.Duration(value) * time.Microsecond
		case backlogField:
			reported.backlog = time.Duration(value) * time.Millisecond
		case lossField:
			reported.lossPercent = int(uint32(value))
		case congestionField:
			reported.wasCongested = value != 0
		default:
		}
		payload = payload[length:]
	}
}

// joinWindowQueue returns nil if mayReject is set and the queue is full.
func (c *connection) joinWindowQueue(request permitRequest, mayReject bool) *permitWaiter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if mayReject && !c.window.isSilent && c.window.queue.isFull() {
		return nil
	}
	waiter := c.window.queue.addWaiter(request)
	c.window.grantPermits()
	c.startMonitoringLocked()
	return waiter
}

// admitLocate is retry.Window.AdmitLocate. c may be nil.
func (c *connection) admitLocate() bool {
	if c == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.window.control.AdmitLocate(time.Since(clockOrigin))
}

// getSilence returns whether the node is silent, and a channel that is closed once it is.
func (c *connection) getSilence() (isSilent bool, silent <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.window.isSilent, c.window.silent
}

// leaveWindowQueue passes a permit that waiter has been granted to the next one.
func (c *connection) leaveWindowQueue(waiter *permitWaiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.window.queue.removeWaiter(waiter) {
		c.window.permitCount--
		c.window.grantPermits()
	}
}

// waitForWindow reports whether the operation has a permit of the connection's window, which it must pass to startCall.
// Without one it either fails with isRejected, or selects its target again.
func (o *operation) waitForWindow(target *peer, connected *connection) (hasPermit, isRejected bool) {
	// An operation that may have been applied gains nothing from an early failure.
	mayReject, request := !o.retry.IsUncertain(), o.makePermitRequest()
	waiter := connected.joinWindowQueue(request, mayReject)
	if waiter == nil {
		return false, true
	}
	timer := request.startWaitTimer()
	defer timer.Stop()
	_, silent := connected.getSilence()
	var changed <-chan struct{}
	for isWaiting, moved := true, false; isWaiting && !moved; {
		select {
		case <-waiter.granted:
			if !o.isInterrupted(time.Now()) {
				return true, false
			}
			isWaiting = false
		case <-silent:
			silent = nil
			changed, moved = o.watchPrimary(target, retry.SilenceTimeout)
		case <-changed:
			changed, moved = o.watchPrimary(target, retry.SilenceTimeout)
		case <-timer.C:
			isSilent, _ := connected.getSilence()
			isWaiting, isRejected = false, mayReject && !isSilent
		case <-connected.conn.Done():
			isWaiting = false
		case <-o.ctx.Done():
			isWaiting = false
		}
	}
	connected.leaveWindowQueue(waiter)
	return false, isRejected
}
