package client

import (
	"container/list"
	"time"
)

const (
	// maxWaitingCount bounds the operations in one slotQueue, and the shed ones that wait to be resent.
	maxWaitingCount = 8192
	// An operation is rejected if the oldest waiter has waited for the operation's remaining time divided by
	// rejectionDivisor. Otherwise it waits for its remaining time divided by waitDivisor.
	rejectionDivisor = 8
	waitDivisor      = 2
)

// slotQueue holds the operations that wait for a limit on calls in flight, oldest first. A caller with a short deadline
// fails fast, and a bulk loader waits. The mutex of its owner guards it.
type slotQueue struct{ waiters list.List }

type slotWaiter struct {
	startTime time.Time
	element   *list.Element
	// granted is closed when the waiter has a slot.
	granted chan struct{}
}

func (q *slotQueue) isEmpty() bool { return q.waiters.Len() == 0 }

// isTooLong reports whether an operation with the remaining time to its deadline should fail at once.
func (q *slotQueue) isTooLong(now time.Time, remaining time.Duration) bool {
	oldest := q.waiters.Front()
	return oldest != nil &&
		(q.waiters.Len() >= maxWaitingCount || now.Sub(oldest.Value.(*slotWaiter).startTime) > remaining/rejectionDivisor)
}

func (q *slotQueue) addWaiter(now time.Time) *slotWaiter {
	waiter := &slotWaiter{startTime: now, granted: make(chan struct{})}
	waiter.element = q.waiters.PushBack(waiter)
	return waiter
}

func (q *slotQueue) grantOldest() { close(q.waiters.Remove(q.waiters.Front()).(*slotWaiter).granted) }

// removeWaiter ends a wait, and reports whether the waiter has a slot.
func (q *slotQueue) removeWaiter(waiter *slotWaiter) (isGranted bool) {
	select {
	case <-waiter.granted:
		return true
	default:
		q.waiters.Remove(waiter.element)
		return false
	}
}
