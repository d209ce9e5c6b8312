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
//
// First attempts and retries each have such a limit and such a queue. A receiver can refuse one sender's message and accept
// another's, so only its retries pause.

const (
	// MaxReceiverOutboxes bounds a partition's first attempts in memory for one receiver, and also its retries. After as many
	// consecutive failures, it starts no retry for dispatch.PoolPause.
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

// findFull returns the limiter in whose queue an outbox must wait, or nil.
func (s *receiverSet) findFull(key record.OutboxKey, isRetry bool) *receiverLimiter {
	found := s.receivers[makeReceiverKey(key)]
	if found == nil || key.Destination.Kind != record.PoolOfTransfers {
		return nil
	}
	limiter := found.selectLimiter(isRetry)
	if count, _ := limiter.CountRoom(); count > 0 && limiter.queue == nil {
		return nil
	}
	return limiter
}

func (s *receiverSet) acquireLimiter(outboxKey record.OutboxKey, isRetry bool) *receiverLimiter {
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
		acquired.firstAttempts.receiver, acquired.retries.receiver = acquired, acquired
		s.receivers[key] = acquired
	}
	limiter := acquired.selectLimiter(isRetry)
	limiter.outboxCount++
	return limiter
}

// receiver is the state of one partition's transfers to one workflow.
type receiver struct {
	set                    *receiverSet
	key                    record.Key
	firstAttempts, retries receiverLimiter
	failureCount           int
	failureTime            time.Duration
	// failureLink is in receiverSet.failed while failureCount is not 0.
	failureLink intrusive.Link[*receiver]
}

// receiverLimiter admits the first attempts or the retries of a receiver. It implements schedule.Filter.
type receiverLimiter struct {
	*receiver
	outboxCount int
	// queue may be nil.
	queue *schedule.Queue
}

func (r *receiver) selectLimiter(isRetry bool) *receiverLimiter {
	if isRetry {
		return &r.retries
	}
	return &r.firstAttempts
}

func (r *receiver) OwnsOutbox(key record.OutboxKey) bool { return key.DestinationID == r.key.ID }

func (l *receiverLimiter) CountRoom() (count int, pause time.Duration) {
	pause = l.failureTime + dispatch.PoolPause - l.set.jobs.GetTime()
	if l == &l.retries && l.failureCount >= MaxReceiverOutboxes && pause > 0 {
		return 0, pause
	}
	return MaxReceiverOutboxes - l.outboxCount, 0
}

func (l *receiverLimiter) ForgetQueue() {
	l.queue = nil
	l.removeIfUnused()
}

func (l *receiverLimiter) releaseOutbox() {
	if l.outboxCount--; l.queue != nil {
		l.queue.Wake()
	}
	l.removeIfUnused()
}

func (l *receiverLimiter) isUnused() bool { return l.outboxCount == 0 && l.queue == nil }

func (r *receiver) removeIfUnused() {
	if r.failureCount == 0 && r.firstAttempts.isUnused() && r.retries.isUnused() {
		delete(r.set.receivers, r.key)
	}
}

func (r *receiver) clearFailures() {
	r.failureCount = 0
	r.failureLink.Unlink()
}

// countFailure returns the number of consecutive failures.
func (l *receiverLimiter) countFailure() int {
	// A stream of failing first attempts must not pause the retries for good.
	if l.failureCount++; l == &l.retries || l.failureCount <= MaxReceiverOutboxes {
		l.failureTime = l.set.jobs.GetTime()
		l.set.failed.PushLink(&l.failureLink, l.receiver)
	}
	return l.failureCount
}
