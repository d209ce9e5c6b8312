package activation

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// An activation needs a confirmation of the primary that has begun after the arrival of its call. As for a cold read, that
// round overlaps with the load of the workflow.

// MaxConfirmationAge is the duration of a load after which its activation needs a new round.
const MaxConfirmationAge = 20 * time.Millisecond

// Confirmation identifies a round that a call has begun. The zero value is none.
type Confirmation struct {
	number    uint64
	startTime time.Duration
}

// arrivalConfirmations tracks the Confirmations of one primary. They end in the order of their numbers.
type arrivalConfirmations struct {
	startedCount, confirmedCount uint64
	waiters                      []confirmationWaiter
	// offered belongs to the call that HandleCall is queueing for offeredTo.
	offered   Confirmation
	offeredTo *Instance
	// done is the method finishRound.
	done partition.Completion
}

type confirmationWaiter struct {
	number uint64
	resume partition.Completion
}

// BeginConfirmation takes the workflow of a call that waits for a load. It returns the zero value if that needs no activation, or
// one that must wait for a log entry.
func (t *LiveTable) BeginConfirmation(key record.Key) Confirmation {
	if !t.numbers.isCommitted || t.FindInstance(key) != nil {
		return Confirmation{}
	}
	c := &t.confirmations
	if c.done == nil {
		c.done = c.finishRound
	}
	c.startedCount++
	t.records.Confirm(c.done)
	return Confirmation{c.startedCount, t.jobs.GetTime()}
}

func (c *arrivalConfirmations) finishRound(succeeded bool) {
	if !succeeded {
		c.waiters = nil
		return
	}
	c.confirmedCount++
	if index := slices.IndexFunc(c.waiters, func(waiter confirmationWaiter) bool { return waiter.number == c.confirmedCount }); index >= 0 {
		resume := c.waiters[index].resume
		c.waiters = slices.Delete(c.waiters, index, index+1)
		resume(true)
	}
}

// confirmActivation reports whether the primary is confirmed for a new activation. If not, it suspends the workflow until then.
// A Run function acts outside its steps, so a resident always gets a new round.
func (w *Instance) confirmActivation() (isConfirmed bool) {
	c := &w.table.confirmations
	isOffered := c.offeredTo == w && c.offered.number != 0
	if isOffered {
		c.offeredTo = nil
	}
	switch {
	case !w.table.numbers.isCommitted:
		w.Partition.AddBarrier(w.suspend())
	case !isOffered || w.Control.Resident || w.table.jobs.GetTime()-c.offered.startTime > MaxConfirmationAge:
		w.Partition.Confirm(w.suspend())
	case c.offered.number > c.confirmedCount:
		c.waiters = append(c.waiters, confirmationWaiter{c.offered.number, w.suspend()})
	default:
		return true
	}
	return false
}
