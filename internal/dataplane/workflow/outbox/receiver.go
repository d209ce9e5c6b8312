package outbox

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
)

// All transfers to one workflow type share a pool and its queue. So that one receiver cannot fill or pause those, a
// partition limits its transfers to each receiver. The pool's queue passes over the entries of a receiver that is at its
// limit, and leaves them to a queue of that receiver, which visits no other entries.

const (
	// MaxReceiverOutboxes bounds a partition's outboxes in memory for one receiver. After as many consecutive failures, it
	// starts none for dispatch.PoolPause.
	MaxReceiverOutboxes = 16
	// failureRetention is the time for which the failures of a receiver without an outbox in memory are remembered.
	failureRetention = 2 * MaxBackoff
)

// receiverSet holds the receivers of one partition's transfers.
type receiverSet struct {
	jobs      *job.Scope
	receivers map[record.Key]*receiver
	// failed is ordered by the time of the last failure.
	failed intrusive.List[*receiver]
}

func makeReceiverKey(key record.OutboxKey) record.Key {
	return record.Key{Type: key.Destination.Name, ID: key.DestinationID}
}

// findFull returns the receiver of an outbox that must wait in that receiver's queue, or nil.
func (s *receiverSet) findFull(key record.OutboxKey) *receiver {
	found := s.receivers[makeReceiverKey(key)]
	if found == nil || key.Destination.Kind != record.PoolOfTransfers {
		return nil
	}
	if count, _ := found.CountRoom(); count > 0 && found.queue == nil {
		return nil
	}
	return found
}

func (s *receiverSet) acquireReceiver(outboxKey record.OutboxKey) *receiver {
	for failed := range s.failed.IterateValues() {
		if s.jobs.GetTime()-failed.failureTime < failureRetention {
			break
		}
		failed.clearFailures()
		failed.removeIfUnused()
	}
	key := makeReceiverKey(outboxKey)
	acquired := s.receivers[key]
	if acquired == nil {
		if s.receivers == nil {
			s.receivers = map[record.Key]*receiver{}
		}
		acquired = &receiver{set: s, key: key}
		s.receivers[key] = acquired
	}
	acquired.outboxCount++
	return acquired
}

// receiver is the state of one partition's transfers to one workflow. It implements schedule.Filter.
type receiver struct {
	set                       *receiverSet
	key                       record.Key
	outboxCount, failureCount int
	failureTime               time.Duration
	// failureLink is in receiverSet.failed while failureCount is not 0.
	failureLink intrusive.Link[*receiver]
	// queue may be nil.
	queue *schedule.Queue
}

func (r *receiver) OwnsOutbox(key record.OutboxKey) bool { return key.DestinationID == r.key.ID }

func (r *receiver) CountRoom() (count int, pause time.Duration) {
	if pause = r.failureTime + dispatch.PoolPause - r.set.jobs.GetTime(); r.failureCount >= MaxReceiverOutboxes && pause > 0 {
		return 0, pause
	}
	return MaxReceiverOutboxes - r.outboxCount, 0
}

func (r *receiver) ForgetQueue() {
	r.queue = nil
	r.removeIfUnused()
}

func (r *receiver) releaseOutbox() {
	if r.outboxCount--; r.queue != nil {
		r.queue.Wake()
	}
	r.removeIfUnused()
}

func (r *receiver) removeIfUnused() {
	if r.outboxCount == 0 && r.failureCount == 0 && r.queue == nil {
		delete(r.set.receivers, r.key)
	}
}

func (r *receiver) clearFailures() {
	r.failureCount = 0
	r.failureLink.Unlink()
}

// countFailure returns the number of consecutive failures.
func (r *receiver) countFailure() int {
	r.failureCount++
	r.failureTime = r.set.jobs.GetTime()
	r.set.failed.PushLink(&r.failureLink, r)
	r.selectPool()
	return r.failureCount
}

// selectPool makes the queue of a receiver with failures use the pool of retries.
func (r *receiver) selectPool() {
	if r.queue != nil && r.failureCount > 0 {
		r.queue.MoveToRetries()
	}
}
