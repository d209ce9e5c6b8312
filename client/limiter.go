package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// These are the lowest limits of calls in flight to a node that sheds load.
	minCallLimit, minLargeCallLimit = 16, 1
	// limitIncrement is what an accepted call adds to a limit above the threshold. A shed call subtracts 1.
	limitIncrement = 1.0 / 16
	// thresholdDecay is the factor on the threshold for each tick with a shed call.
	thresholdDecay = 0.9
	// limitTicks is the time without a shed call after which the limit is removed.
	limitTicks = uint64(900 * time.Millisecond / tickInterval)
)

// callLimiter bounds one kind of calls in flight on a connection while the node sheds load. Without it, the node spends its
// CPU on refusals, and an open loop accumulates goroutines until every call misses its deadline. journal/overload.md
// has the measurements.
type callLimiter struct {
	// isActive changes under mutex. While it is false, calls take neither a permit nor the mutex.
	isActive        atomic.Bool
	isForLargeCalls bool
	// shedCause is the node's latest.
	shedCause atomic.Pointer[shedCause]

	mutex sync.Mutex
	// A node sheds until its queue is empty, which takes limit to its minimum. Below threshold, which is about half
	// of the limit before that, each accepted call adds 1, as in TCP's slow start.
	limit, threshold float64
	permitCount      int
	// ticksSinceShed counts the monitor's ticks since the last shed call.
	ticksSinceShed uint64
	queue          permitQueue
}

type shedCause struct {
	message string
	reason  wire.Reason
}

// callResult is what the end of a call says about the node's load.
type callResult uint8

const (
	resultUnanswered callResult = iota
	resultAccepted
	resultShed
)

// acquirePermit reports whether it took a permit, which the caller must pass to finishCall.
func (l *callLimiter) acquirePermit(ctx context.Context, request permitRequest) bool {
	l.mutex.Lock()
	if l.queue.isEmpty() && l.hasFreePermitLocked() {
		l.permitCount++
		l.mutex.Unlock()
		return true
	}
	if l.queue.isFull() {
		l.mutex.Unlock()
		return false
	}
	waiter := l.queue.addWaiter(request)
	l.mutex.Unlock()

	timer := request.startWaitTimer()
	defer timer.Stop()
	select {
	case <-waiter.granted:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.removeWaiter(waiter)
}

// finishCall adjusts the limit for result, and releases the call's permit if hasPermit is set.
func (l *callLimiter) finishCall(hasPermit bool, result callResult) {
	if !hasPermit && result != resultShed && !l.isActive.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasPermit {
		l.permitCount--
	}
	switch {
	case result == resultShed:
		minLimit := float64(minCallLimit)
		if l.isForLargeCalls {
			minLimit = minLargeCallLimit
		}
		if !l.isActive.Swap(true) {
			l.limit = minLimit
			l.threshold = 0
		} else if l.ticksSinceShed > 0 {
			l.threshold = max(l.limit/2, l.threshold*thresholdDecay)
		}
		l.ticksSinceShed = 0
		if hasPermit {
			l.limit = max(l.limit-1, minLimit)
		}
	case result == resultAccepted && hasPermit && l.limit >= l.threshold:
		l.limit += limitIncrement
	case result == resultAccepted:
		// A call without a permit began before the limit did, so the limit starts at the number that the node had accepted.
		l.limit++
	}
	l.grantPermitsLocked()
}

// advanceTick removes the limit if the node no longer sheds. It also does so if isSilent is set, because waiters would
// not notice a failover.
func (l *callLimiter) advanceTick(isSilent bool) {
	if !l.isActive.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ticksSinceShed++
	if isSilent || l.ticksSinceShed > limitTicks {
		l.isActive.Store(false)
		l.grantPermitsLocked()
	}
}

func (l *callLimiter) hasFreePermitLocked() bool {
	return l.permitCount < int(l.limit) || !l.isActive.Load()
}

func (l *callLimiter) grantPermitsLocked() {
	for !l.queue.isEmpty() && l.hasFreePermitLocked() {
		l.permitCount++
		l.queue.grantNext()
	}
}
