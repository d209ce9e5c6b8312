package activation

import (
	"bytes"
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A queue passes over the entries of workflows whose rows are damaged. It remembers only the lowest one, and returns to it
// when it has no other due entry.

// queueKey identifies one of the two queues of a workflow type.
type queueKey struct {
	pool poolKey
	kind queueKind
}

func isDamage(err *partition.LoadError) bool {
	return err != nil && !errors.Is(err, partition.ErrPrimaryStopped)
}

// loadAndWakeInstance visits a due entry with a load of its own, during which it holds a slot of the pool.
func (s *Service) loadAndWakeInstance(primary *primaryState, entry []byte) {
	decoded := decodeScheduleEntry(entry)
	key := instanceKey{decoded.pool.name, decoded.workflowID}
	if s.tryReadInstance(primary, key) {
		s.wakeInstance(primary, key, dueTimer{decoded.dueTime, string(decoded.rest)})
		return
	}
	target, slot := s.loadPool(primary, decoded.pool, false), &link[*primaryState]{}
	target.referenceCount++
	target.slots.pushEntry(slot, primary)
	primary.LoadMisses(func(err *partition.LoadError) {
		s.releaseSlot(target, slot)
		s.releasePool(target)
		if err == nil {
			s.loadAndWakeInstance(primary, entry)
		} else if isDamage(err) {
			s.skipEntry(primary, queueKey{decoded.pool, getQueueKind(decoded.pool, entry)}, entry)
		}
	})
}

func (s *Service) skipEntry(primary *primaryState, key queueKey, entry []byte) {
	if primary.skippedEntries == nil {
		primary.skippedEntries = map[queueKey][]byte{}
	}
	lowest, found := primary.skippedEntries[key]
	if !found || bytes.Compare(entry, lowest) < 0 {
		primary.skippedEntries[key] = entry
	}
	if !found {
		s.revisitSkippedEntries(primary, key, s.config.Now()+maxQueueWait)
	}
}

// revisitSkippedEntries rewinds the queue when it has no due entry, or at deadline.
func (s *Service) revisitSkippedEntries(primary *primaryState, key queueKey, deadline time.Duration) {
	s.waitForAge(primary, primary.GetAge()+convertDuration(loadRetryDelay), func() {
		if primary.queues[key.pool][key.kind].hasDueEntry() && s.config.Now() < deadline {
			s.revisitSkippedEntries(primary, key, deadline)
			return
		}
		s.rewindQueue(primary, key.pool, key.kind, primary.skippedEntries[key])
		delete(primary.skippedEntries, key)
	})
}
