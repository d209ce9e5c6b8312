package client

import (
	"container/list"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// maxWaitingCount bounds the operations in one permitQueue, and the shed ones that wait to be resent.
const maxWaitingCount = 8192

// permitQueue holds the operations that wait for a limit on calls in flight, oldest first. The mutex of its owner guards it.
type permitQueue struct {
	waiters list.List
	policy  retry.WaitPolicy
}

type permitWaiter struct {
	startTime time.Time
	// remaining is the time from startTime to the operation's deadline.
	remaining time.Duration
	element   *list.Element
	// granted is closed when the waiter has a permit.
	granted chan struct{}
}

func (q *permitQueue) isEmpty() bool { return q.waiters.Len() == 0 }

func (q *permitQueue) describeWaiters() retry.WaitingCalls {
	if q.isEmpty() {
		return retry.WaitingCalls{}
	}
	oldest := q.waiters.Front().Value.(*permitWaiter)
	return retry.WaitingCalls{Count: q.waiters.Len(), OldestAge: time.Since(oldest.startTime), OldestTimeout: oldest.remaining}
}

// rejectOperation reports whether an operation with the remaining time to its deadline fails at once.
func (q *permitQueue) rejectOperation(now time.Time, remaining time.Duration) bool {
	waiting := q.describeWaiters()
	return waiting.Count >= maxWaitingCount || waiting.Count > 0 && q.policy.RejectCall(now.Sub(clockOrigin), waiting.OldestAge, remaining)
}

func (q *permitQueue) addWaiter(now time.Time, remaining time.Duration) *permitWaiter {
	waiter := &permitWaiter{startTime: now, remaining: remaining, granted: make(chan struct{})}
	waiter.element = q.waiters.PushBack(waiter)
	return waiter
}

func (q *permitQueue) grantOldest() {
	close(q.waiters.Remove(q.waiters.Front()).(*permitWaiter).granted)
}

// removeWaiter ends a wait, and reports whether the waiter has a permit.
func (q *permitQueue) removeWaiter(waiter *permitWaiter) (isGranted bool) {
	select {
	case <-waiter.granted:
		return true
	default:
		q.waiters.Remove(waiter.element)
		if time.Since(waiter.startTime) >= retry.GetMaxWait(waiter.remaining) {
			q.policy.RecordFailure(time.Since(clockOrigin), waiter.remaining)
		}
		return false
	}
}
