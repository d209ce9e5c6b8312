package client

import (
	"container/list"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// maxWaitingCount bounds the new operations in one permitQueue, and the shed ones that wait to be resent.
const maxWaitingCount = 8192

// permitQueue holds the operations that wait for a limit on calls in flight. The mutex of its owner guards it.
//
// After an outage, all operations that have waited for a primary arrive at once, with little time left. Neither their number
// nor their failure shows a lasting overload, so they make no new operation fail.
type permitQueue struct {
	// Both lists have the oldest waiter first.
	newWaiters, resumedWaiters list.List
	policy                     retry.WaitPolicy
}

// permitRequest describes an operation that needs a permit.
type permitRequest struct {
	startTime time.Time
	// remaining is the time from startTime to the operation's deadline.
	remaining time.Duration
	// isResumed is true if the operation has waited for a primary.
	isResumed bool
}

func (o *operation) makePermitRequest(now time.Time) permitRequest {
	return permitRequest{startTime: now, remaining: o.deadline.Sub(now), isResumed: o.hasSearched}
}

type permitWaiter struct {
	permitRequest
	element *list.Element
	// granted is closed when the waiter has a permit.
	granted chan struct{}
}

func (q *permitQueue) countWaiters() int { return q.newWaiters.Len() + q.resumedWaiters.Len() }

func (q *permitQueue) isEmpty() bool { return q.countWaiters() == 0 }

func (q *permitQueue) getList(waiter *permitWaiter) *list.List {
	if waiter.isResumed {
		return &q.resumedWaiters
	}
	return &q.newWaiters
}

// getNextWaiter returns the oldest waiter, or a new one that has used half of its wait. q must not be empty.
func (q *permitQueue) getNextWaiter() *permitWaiter {
	if q.newWaiters.Len() == 0 {
		return q.resumedWaiters.Front().Value.(*permitWaiter)
	}
	next := q.newWaiters.Front().Value.(*permitWaiter)
	if front := q.resumedWaiters.Front(); front != nil && time.Since(next.startTime) < retry.GetMaxWait(next.remaining)/2 {
		if resumed := front.Value.(*permitWaiter); resumed.startTime.Before(next.startTime) {
			return resumed
		}
	}
	return next
}

func (q *permitQueue) describeWaiters() retry.WaitingCalls {
	if q.isEmpty() {
		return retry.WaitingCalls{}
	}
	next := q.getNextWaiter()
	return retry.WaitingCalls{Count: q.countWaiters(), OldestAge: time.Since(next.startTime), OldestTimeout: next.remaining}
}

// rejectOperation reports whether the operation of request fails at once.
func (q *permitQueue) rejectOperation(request permitRequest) bool {
	return q.newWaiters.Len() >= maxWaitingCount ||
		!q.isEmpty() && q.policy.RejectCall(request.startTime.Sub(clockOrigin), q.describeWaiters().OldestAge, request.remaining)
}

func (q *permitQueue) addWaiter(request permitRequest) *permitWaiter {
	waiter := &permitWaiter{permitRequest: request, granted: make(chan struct{})}
	waiter.element = q.getList(waiter).PushBack(waiter)
	return waiter
}

func (q *permitQueue) grantNext() {
	next := q.getNextWaiter()
	q.getList(next).Remove(next.element)
	close(next.granted)
}

// removeWaiter ends a wait, and reports whether the waiter has a permit.
func (q *permitQueue) removeWaiter(waiter *permitWaiter) (isGranted bool) {
	select {
	case <-waiter.granted:
		return true
	default:
		q.getList(waiter).Remove(waiter.element)
		if !waiter.isResumed && time.Since(waiter.startTime) >= retry.GetMaxWait(waiter.remaining) {
			q.policy.RecordFailure(time.Since(clockOrigin), waiter.remaining)
		}
		return false
	}
}
