package client

import (
	"container/list"
	"time"
)

const (
	// maxWaitingCount bounds the operations in one permitQueue, and the shed ones that wait to be resent.
	maxWaitingCount = 8192
	// An operation is rejected if the oldest waiter has waited for the operation's remaining time divided by
	// rejectionDivisor. Otherwise it waits for its remaining time divided by waitDivisor.
	rejectionDivisor = 8
	waitDivisor      = 2
)

// permitQueue holds the operations that wait for a limit on calls in flight, oldest first. A caller with a short deadline
// fails fast, and a bulk loader waits. The mutex of its owner guards it.
type permitQueue struct{ waiters list.List }

type permitWaiter struct {
	startTime time.Time
	element   *list.Element
	// granted is closed when the waiter has a permit.
	granted chan struct{}
}

func (q *permitQueue) isEmpty() bool { return q.waiters.Len() == 0 }

// isTooLong reports whether an operation with the remaining time to its deadline should fail at once.
func (q *permitQueue) isTooLong(now time.Time, remaining time.Duration) bool {
	oldest := q.waiters.Front()
	return oldest != nil &&
		(q.waiters.Len() >= maxWaitingCount || now.Sub(oldest.Value.(*permitWaiter).startTime) > remaining/rejectionDivisor)
}

func (q *permitQueue) addWaiter(now time.Time) *permitWaiter {
	waiter := &permitWaiter{startTime: now, granted: make(chan struct{})}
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
		return false
	}
}
