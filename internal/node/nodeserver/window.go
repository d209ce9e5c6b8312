package nodeserver

import (
	"sync/atomic"
	"time"
)

const (
	// windowPerCore is the estimated cost of a flow's unanswered large requests at which its next request waits.
	windowPerCore = 12 * time.Millisecond
	// A full window is emptied windowTimeout after its latest start, so that a partition without a quorum cannot hold it.
	windowTimeout = 100 * time.Millisecond
	// windowPollInterval spares a response a lock.
	windowPollInterval = 100 * time.Microsecond
	// initialResponseCost is the estimate for a large flow's response while no size is known.
	initialResponseCost = 4 * time.Millisecond
)

// costWindow bounds a flow's large requests in flight while tables share a node. Their backlog then stays in the flow's
// queue, and not in the sockets and the WAL that all tables use. It is goroutine-safe.
type costWindow struct {
	// pendingCost is nil before the first request. Each response subtracts its request's cost.
	pendingCost atomic.Pointer[atomic.Int64]
	expiryTime  atomicDuration
}

func (w *costWindow) isFull(now, capacity time.Duration) bool {
	return now < w.expiryTime.Load() && time.Duration(w.pendingCost.Load().Load()) >= capacity
}

// addCost returns the counter from which the response must subtract cost.
func (w *costWindow) addCost(now, cost time.Duration) *atomic.Int64 {
	if now >= w.expiryTime.Load() {
		w.pendingCost.Store(new(atomic.Int64))
	}
	w.expiryTime.Store(now + windowTimeout)
	pendingCost := w.pendingCost.Load()
	pendingCost.Add(int64(cost))
	return pendingCost
}

// getResumeTime returns the earliest start of the flow's next request.
func (f *flow) getResumeTime(now time.Duration, limit cycleLimit) time.Duration {
	if f.window.isFull(now, limit.windowCost) {
		return max(f.limiter.getNextTime(), now+windowPollInterval)
	}
	return f.limiter.getNextTime()
}

// reserveFlow runs when a metered request leaves its queue.
func (r *clientRequest) reserveFlow(now time.Duration) {
	owner, share := r.queue.flow, r.queue.share
	r.cost += time.Duration(r.queue.responseCost.Load())
	if r.cost <= maxSmallCost || !share.isNodeShared.Load() {
		return
	}
	r.reserved.flow = share.computeFlowDelay(r.cost)
	share.addDelays(&owner.limiter, now, delays{flow: r.reserved.flow})
	if r.request.Call == nil && r.request.Workflow == nil { // These may wait for a worker.
		r.windowCost = owner.window.addCost(now, r.cost)
	}
}
