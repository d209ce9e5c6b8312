package activation

import "time"

// All transfers to one workflow type share a pool and its queue. So that one receiver cannot fill or pause those, a
// partition limits its transfers to each receiver. The pool's queue passes over the entries of a receiver that is at its
// limit, and leaves them to a queue of that receiver, which visits no other entries.

const (
	// maxReceiverOutboxes bounds a partition's outboxes in memory for one receiver. After as many consecutive failures, it
	// starts none for poolPause.
	maxReceiverOutboxes = 16
	// failureRetention is the time for which the failures of a receiver without an outbox in memory are remembered.
	failureRetention = 2 * maxEffectBackoff
)

// receiver is the state of one partition's transfers to one workflow.
type receiver struct {
	key                       instanceKey
	outboxCount, failureCount int
	failureTime               time.Duration
	// failureLink is in primaryState.failedReceivers while failureCount is not 0.
	failureLink link[*receiver]
	// queue may be nil.
	queue *queue
}

func (k *outboxKey) getReceiverKey() instanceKey {
	return instanceKey{k.destination.name, k.destinationID}
}

// getPause returns the time for which no outbox may start.
func (r *receiver) getPause(now time.Duration) time.Duration {
	if r.failureCount < maxReceiverOutboxes {
		return 0
	}
	return max(r.failureTime+poolPause-now, 0)
}

// countRoom returns the number of outboxes that may start.
func (r *receiver) countRoom(now time.Duration) int {
	if r.getPause(now) > 0 {
		return 0
	}
	return maxReceiverOutboxes - r.outboxCount
}

// findFullReceiver returns the receiver of an outbox that must wait in that receiver's queue, or nil.
func (s *Service) findFullReceiver(primary *primaryState, key outboxKey) *receiver {
	if key.destination.kind == poolOfTransfers {
		if found := primary.receivers[key.getReceiverKey()]; found != nil && (found.queue != nil || found.countRoom(s.config.Now()) == 0) {
			return found
		}
	}
	return nil
}

// visitOutboxEntry starts the outbox of a due entry, or leaves the entry to the queue of its receiver.
func (s *Service) visitOutboxEntry(source *queue, entry []byte) {
	primary, key := source.primary, source.decodeOutboxKey(entry)
	if full := s.findFullReceiver(primary, key); full == nil || source.receiver != nil {
		s.startOutbox(primary, key, source, entry)
	} else if full.queue == nil {
		full.queue = s.createQueue(primary, key.destination, source.kind, entry)
		full.queue.receiver = full
		s.moveReceiverToRetries(full)
	} else {
		s.lowerCursor(full.queue, entry)
	}
}

func (s *Service) acquireReceiver(primary *primaryState, key instanceKey) *receiver {
	for failed := range primary.failedReceivers.iterateValues() {
		if s.config.Now()-failed.failureTime < failureRetention {
			break
		}
		failed.clearFailures()
		primary.removeUnusedReceiver(failed)
	}
	acquired := primary.receivers[key]
	if acquired == nil {
		if primary.receivers == nil {
			primary.receivers = map[instanceKey]*receiver{}
		}
		acquired = &receiver{key: key}
		primary.receivers[key] = acquired
	}
	acquired.outboxCount++
	return acquired
}

func (s *Service) releaseReceiver(primary *primaryState, released *receiver) {
	released.outboxCount--
	if waiting := released.queue; waiting != nil && waiting.dueLink.owner == nil {
		s.delayQueue(waiting, 0)
	}
	primary.removeUnusedReceiver(released)
}

func (p *primaryState) removeUnusedReceiver(candidate *receiver) {
	if candidate.outboxCount == 0 && candidate.failureCount == 0 && candidate.queue == nil {
		delete(p.receivers, candidate.key)
	}
}

func (r *receiver) clearFailures() {
	r.failureCount = 0
	r.failureLink.unlinkEntry()
}

// countFailure counts a failed delivery against the receiver. Only its first one counts against the pool of retries too.
func (s *Service) countFailure(source *outbox, retries *pool) {
	if failed := source.receiver; failed != nil {
		failed.failureCount++
		failed.failureTime = s.config.Now()
		source.primary.failedReceivers.pushEntry(&failed.failureLink, failed)
		if s.moveReceiverToRetries(failed); failed.failureCount > 1 {
			return
		}
	}
	if retries.failureCount++; retries.failureCount >= maxPoolFailures {
		retries.pausedUntil = s.config.Now() + poolPause
	}
}
