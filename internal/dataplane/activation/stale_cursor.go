package activation

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A cursor is only a lower bound: its entry may have been deleted. A queue that waits for a worker can wait for ever, and
// meanwhile reports a lag and requests that worker, so its cursor has to be an existing entry.

// seekDueEntry advances the cursor to the queue's first entry, and reports whether that is due. If not, it has removed,
// delayed or suspended the queue.
func (s *Service) seekDueEntry(target *queue, now id.Time) (isDue bool) {
	query := partition.Query{RowLimit: expectedDueEntries}
	query.Range = keys.Range{Start: target.cursor, End: keys.MakePrefixEnd(target.cursor[:target.prefixLength])}
	var cursor []byte
	scannedCount := 0
	isLoaded := target.primary.TryScan(query, func(key, _ []byte) bool {
		isInFuture := target.getDueTime(key) > now
		isDue = !isInFuture && target.ownsEntry(key)
		if scannedCount++; isDue || isInFuture || scannedCount == queueBatchSize {
			cursor = bytes.Clone(key)
		}
		return cursor == nil
	})
	if !isLoaded {
		s.suspendQueue(target)
		return false
	}
	if target.cursor = cursor; target.isExhausted() {
		s.removeQueue(target)
	} else if !isDue {
		s.delayQueue(target, 0)
	}
	return isDue
}

// recheckQueues follows the deletion of entries without a worker's part in it.
func (s *Service) recheckQueues(primary *primaryState, key poolKey) {
	for _, candidate := range primary.queues[key] {
		if candidate != nil && candidate.dueLink.owner != nil {
			s.delayQueue(candidate, 0)
		}
	}
}

// forgetPurgedOutbox ends the wait of a deleted outbox for a worker.
func (s *Service) forgetPurgedOutbox(primary *primaryState, key outboxKey) {
	s.recheckQueues(primary, key.destination)
	if loaded := primary.outboxes[key]; loaded != nil && loaded.waitLink.owner == &loaded.pool.waiters {
		s.unloadOutbox(loaded)
	}
}
