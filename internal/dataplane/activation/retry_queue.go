package activation

import (
	"bytes"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The outboxes whose last delivery has failed have a queue and a pool of their own, with separate limits and budgets, so
// that they delay no first delivery. Both queues pass over the same entries: an entry does not show a failure. The
// queueOfAges reads the control record, and leaves an outbox that has failed to the queueOfRetries.

// deferRetry reports whether it has passed source to the queueOfRetries, or has suspended it for a load.
func (s *Service) deferRetry(source *outbox) bool {
	if !s.tryReadOutbox(source.primary, source.key) {
		s.suspendOutbox(source, func() { s.deliverOutbox(source) })
		return true
	}
	source.mayBeRetry = false
	stored := s.readOutbox(source.primary, source.key)
	if stored.FailureCount == 0 {
		return false
	}
	s.rewindQueue(source.primary, source.key.destination, queueOfRetries, source.visitedEntry)
	s.unloadOutbox(source)
	return true
}

// moveReceiverToRetries makes the queue of a receiver with failures use the pool of retries.
func (s *Service) moveReceiverToRetries(failed *receiver) {
	moved := failed.queue
	if moved == nil || failed.failureCount == 0 || moved.kind == queueOfRetries {
		return
	}
	s.releasePool(moved.pool)
	moved.kind, moved.pool = queueOfRetries, s.loadPool(moved.primary, moved.pool.key, true)
	moved.pool.referenceCount++
	s.delayQueue(moved, 0)
}

// delayRetryOnFullDisk reports whether it has ended a sink's failed delivery without a write. Stored failures would use up
// the reserve that deletes need. The outbox's entry stays due, and the queueOfRetries returns to the lowest such entry.
func (s *Service) delayRetryOnFullDisk(source *outbox, stored *wire.OutboxControl) bool {
	primary, sink := source.primary, source.key.destination
	if !isDiskFull(primary) || source.receiver != nil || stored.Tail == 0 {
		return false
	}
	s.stats.FailedDeliveries++
	if primary.unstoredRetries == nil {
		primary.unstoredRetries = map[poolKey][]byte{}
	}
	lowest, found := primary.unstoredRetries[sink]
	if entry := makeOutboxEntry(primary, source.key, stored.WakeTime); !found || bytes.Compare(entry, lowest) < 0 {
		primary.unstoredRetries[sink] = entry
	}
	if !found {
		s.resumeUnstoredRetries(primary, sink)
	}
	s.unloadOutbox(source)
	return true
}

// resumeUnstoredRetries lets the queueOfRetries finish its pass first, so that it reaches every entry.
func (s *Service) resumeUnstoredRetries(primary *primaryState, sink poolKey) {
	s.waitForAge(primary, primary.GetAge()+convertDuration(maxEffectBackoff), func() {
		if isDiskFull(primary) && primary.queues[sink][queueOfRetries].hasDueEntry() {
			s.resumeUnstoredRetries(primary, sink)
			return
		}
		s.rewindQueue(primary, sink, queueOfRetries, primary.unstoredRetries[sink])
		delete(primary.unstoredRetries, sink)
	})
}

func isDiskFull(primary *primaryState) bool {
	code, _ := primary.CheckCapacity()
	return code == wire.Code_CODE_RESOURCE_EXHAUSTED
}
