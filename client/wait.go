package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// serverDialTimeout is how long an operation that any node can serve waits for one node's dial.
const serverDialTimeout = 300 * time.Millisecond

// getBoundedContext returns a context that also ends at the default timeout and with Close. An operation creates it
// only when it has to wait for something other than a prompt response.
func (o *operation) getBoundedContext() context.Context {
	if o.stopContext == nil {
		ctx, cancel := context.WithDeadline(o.ctx, o.deadline)
		stopWatching := context.AfterFunc(o.cluster.lifetime, cancel)
		o.stopContext = func() {
			stopWatching()
			cancel()
		}
		o.callerContext, o.ctx = o.ctx, ctx
	}
	return o.ctx
}

// restartTimeout follows a getBoundedContext. A deadline of the caller's context stays.
func (o *operation) restartTimeout() {
	o.stopContext()
	o.stopContext = nil
	o.setDeadline(o.callerContext, time.Now())
}

// watchPrimary joins the search for the partition's primary. If a node other than target is known to be the primary,
// or the partition to be split, it leaves the search and returns moved. Otherwise changed is closed when that may have changed. For an operation that
// any node can serve, changed is nil. waited is how long the operation has already waited for target.
func (o *operation) watchPrimary(target *peer, waited time.Duration) (changed <-chan struct{}, moved bool) {
	if o.partition == 0 {
		return nil, false
	}
	o.cluster.mutex.Lock()
	primary := o.cluster.findPrimaryLocked(o.partition)
	moved = primary != nil && primary != target || o.cluster.router.IsSplit(o.partition)
	if !moved {
		if o.search == nil {
			o.search, o.hasSearched = o.cluster.joinSearchLocked(o.partition, target, waited), true
		}
		changed = o.search.changed
	}
	o.cluster.mutex.Unlock()
	if moved {
		o.leaveSearch()
	}
	return changed, moved
}

// stopWaiting releases what getBoundedContext, watchPrimary and tryAcquireToken acquired.
func (o *operation) stopWaiting() {
	o.returnToken()
	o.leaveSearch()
	if o.stopContext != nil {
		o.stopContext()
	}
}

func (o *operation) leaveSearch() {
	if o.search != nil {
		o.cluster.leaveSearch(o.search, o)
		o.search = nil
	}
}

// waitForResponse reports whether o.response has arrived. If not, the call is abandoned and the next attempt is due.
func (o *operation) waitForResponse(target *peer, connected *connection, remaining time.Duration, limiter *callLimiter) bool {
	// A plain receive is much cheaper than a select on a context that many goroutines share. The monitor
	// watches the context instead, except when the deadline is too close for its resolution.
	var event callEvent
	if remaining > time.Duration(unresponsiveTicks+2)*tickInterval {
		event = <-o.events
	} else {
		ctx := o.ctx
		if _, hasDeadline := ctx.Deadline(); !hasDeadline {
			ctx = o.getBoundedContext()
		}
		select {
		case event = <-o.events:
		case <-ctx.Done():
		}
	}
	if event.kind == callDelayed {
		o.returnToken()
		event = o.waitForDelayedResponse(target, connected)
	}
	o.resetResponse()
	isAnswered := event.kind == callAnswered && connected.decodeResponse(event.payload, &o.response) == nil
	connected.limiters.finishCall(o, limiter, o.classifyResult(isAnswered))
	if isAnswered {
		return true
	}
	o.recordFailedAttempt(target, retry.AccountFailed)
	if event.kind == callDelayed {
		o.lastFailure = o.explainDelay(target, event.isInNode)
		o.fallbackCount++
		return false
	}
	o.lastFailure = fmt.Errorf("connection to %s closed: %w", target.address, connected.conn.Err())
	o.waitForPartition(target, nil)
	return false
}

func (o *operation) explainDelay(target *peer, isInNode bool) error {
	switch {
	case !isInNode:
		return fmt.Errorf("node %s did not answer", target.address)
	case o.request.Call != nil:
		return fmt.Errorf("node %s is running, and the call still waits there, such as for a worker, its handler or the workflow's earlier messages", target.address)
	default:
		return fmt.Errorf("node %s is running, and the request still waits there", target.address)
	}
}

func (o *operation) classifyResult(isAnswered bool) callResult {
	switch {
	case !isAnswered:
		return resultUnanswered
	case o.response.Code == wire.Code_CODE_OVERLOADED:
		return resultShed
	default:
		return resultAccepted
	}
}

// waitForDelayedResponse returns the final event, or callDelayed if it has abandoned the call.
func (o *operation) waitForDelayedResponse(target *peer, connected *connection) callEvent {
	var poll <-chan time.Time
	if o.partition == 0 {
		poll = time.Tick(retry.SlowTimeout)
	}
	for ctx := o.getBoundedContext(); ctx.Err() == nil; {
		changed, moved := o.watchPrimary(target, retry.SilenceTimeout)
		if moved || o.partition == 0 && connected.isUnresponsive() && len(o.cluster.listServers()) > 1 {
			break
		}
		select {
		case event := <-o.events:
			if event.kind != callDelayed {
				return event
			}
		case <-changed:
		case <-poll:
		case <-ctx.Done():
		}
	}
	return connected.cancelCall(o.request.Id, o.events)
}

// waitForRetry waits for a backoff, or until a node other than target becomes the primary.
func (o *operation) waitForRetry(target *peer) {
	o.fallbackCount++
	changed, moved := o.watchPrimary(target, 0)
	if moved {
		return
	}
	timer := time.NewTimer(o.retry.DrawBackoff(random))
	defer timer.Stop()
	for !moved {
		select {
		case <-changed:
			changed, moved = o.watchPrimary(target, 0)
		case <-timer.C:
			return
		case <-o.getBoundedContext().Done():
			return
		}
	}
}

// connectTarget waits until target is connected, its dial has failed, or another node is the better target.
func (o *operation) connectTarget(target *peer) (finished bool, _ error) {
	started := o.cluster.startDial(target)
	timeout := time.Until(started.suspectTime)
	if o.partition == 0 {
		timeout = serverDialTimeout
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	var changed <-chan struct{}
	if timeout > 0 {
		select {
		case <-started.done:
			return o.handleDialResult(target, started.err)
		case <-timer.C:
			timer.Reset(wait.EstimateDialDelay())
		case <-o.getBoundedContext().Done():
		}
	}
	for moved := false; !moved; changed, moved = o.watchPrimary(target, max(timeout, 0)) {
		select {
		case <-started.done:
			return o.handleDialResult(target, started.err)
		case <-changed:
			continue
		case <-timer.C:
		case <-o.getBoundedContext().Done():
		}
		if o.lastFailure == nil {
			o.lastFailure = fmt.Errorf("the connection to %s was not established", target.address)
		}
		if o.partition == 0 || o.ctx.Err() != nil {
			o.fallbackCount++
			break
		}
	}
	return false, nil
}

func (o *operation) handleDialResult(target *peer, err error) (finished bool, _ error) {
	if err == nil {
		return false, nil
	}
	o.lastFailure = err
	// One node's refusal is not final: its address may now belong to another cluster. The refresh asks other nodes.
	if errors.Is(err, transport.ErrRefused) && errors.Is(o.cluster.refreshRouting(o.getBoundedContext()), transport.ErrRefused) {
		return true, o.makeError(ErrUnauthenticated, err.Error())
	}
	o.waitForPartition(target, nil)
	return false, nil
}
