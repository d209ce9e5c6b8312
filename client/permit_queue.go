package client

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// maxWaitingCount bounds the new operations in one permitQueue, and the shed ones that wait to be resent.
const maxWaitingCount = 8192

// permitQueue holds the operations that wait for a limit on calls in flight. The mutex of its owner guards it.
type permitQueue struct {
	// waiters is sorted by startTime.
	waiters []*permitWaiter
	// resumedCount is exempt from maxWaitingCount, because all operations that have waited for a primary arrive at once.
	resumedCount int
}

// permitRequest describes an operation that needs a permit.
type permitRequest struct {
	// startTime and deadline are those of the whole operation.
	startTime, deadline time.Time
	// isResumed is true if the operation has waited for a primary.
	isResumed bool
}

func (o *operation) makePermitRequest() permitRequest {
	return permitRequest{startTime: o.startTime, deadline: o.deadline, isResumed: o.hasSearched}
}

func (r permitRequest) startWaitTimer() *time.Timer {
	return time.NewTimer(retry.GetMaxWait(time.Until(r.deadline)))
}

type permitWaiter struct {
	permitRequest
	// granted is closed when the waiter has a permit.
	granted chan struct{}
}

func (q *permitQueue) isEmpty() bool { return len(q.waiters) == 0 }

func (q *permitQueue) isFull() bool { return len(q.waiters)-q.resumedCount >= maxWaitingCount }

// findIndex returns the index of the first waiter that did not start before startTime.
func (q *permitQueue) findIndex(startTime time.Time) int {
	index, _ := slices.BinarySearchFunc(q.waiters, startTime, func(w *permitWaiter, t time.Time) int { return w.startTime.Compare(t) })
	return index
}

func (q *permitQueue) addWaiter(request permitRequest) *permitWaiter {
	waiter := &permitWaiter{permitRequest: request, granted: make(chan struct{})}
	q.waiters = slices.Insert(q.waiters, q.findIndex(request.startTime.Add(time.Nanosecond)), waiter)
	if request.isResumed {
		q.resumedCount++
	}
	return waiter
}

// grantNext needs a waiter.
func (q *permitQueue) grantNext() {
	index := 0
	if oldest := q.waiters[0]; retry.ShouldServeNewest(time.Since(oldest.startTime), oldest.deadline.Sub(oldest.startTime)) {
		index = len(q.waiters) - 1
	}
	close(q.waiters[index].granted)
	q.deleteWaiter(index)
}

// removeWaiter ends a wait, and reports whether the waiter has a permit.
func (q *permitQueue) removeWaiter(waiter *permitWaiter) (isGranted bool) {
	select {
	case <-waiter.granted:
		return true
	default:
		firstIndex := q.findIndex(waiter.startTime)
		q.deleteWaiter(firstIndex + slices.Index(q.waiters[firstIndex:], waiter))
		return false
	}
}

// deleteWaiter moves the shorter side, because nearly all waiters leave near an end.
func (q *permitQueue) deleteWaiter(index int) {
	if q.waiters[index].isResumed {
		q.resumedCount--
	}
	if index >= len(q.waiters)/2 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		return
	}
	copy(q.waiters[1:], q.waiters[:index])
	q.waiters[0] = nil
	q.waiters = q.waiters[1:]
}
