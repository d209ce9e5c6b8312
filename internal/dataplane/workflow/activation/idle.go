package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
)

// probationDivisor is the ratio of the limit of all idle instances to that of idleSet.probation.
const probationDivisor = 8

// idleSet holds the instances that have an activation and no work.
//
// If more workflows run than it can hold, most are unloaded before their next step, and meanwhile each garbage collection
// marks them. Those that have not yet been reused then get only a small part of the limit (journal/cold-steps.md).
type idleSet struct {
	// Both lists are ordered by the time of the last use. probation has the instances that are idle for the first time.
	probation, protected intrusive.List[*Instance]
	maxCount             int
	// probationLimitDeadline is one idle timeout after the set last exceeded maxCount. Until then probationDivisor applies.
	probationLimitDeadline time.Duration
}

// addInstance may unload any instance.
func (s *idleSet) addInstance(w *Instance, now, idleTimeout time.Duration) {
	list := &s.probation
	if w.wasIdle {
		list = &s.protected
	}
	w.idleSince, w.wasIdle = now, true
	list.PushLink(&w.idleLink, w)
	if s.probation.GetLength()+s.protected.GetLength() > s.maxCount {
		s.probationLimitDeadline = now + idleTimeout
	}
	// Two instances leave for each new one, so that probation shrinks without a pause.
	for range 2 {
		if now < s.probationLimitDeadline && s.probation.GetLength() > s.maxCount/probationDivisor+1 {
			unloadFirst(&s.probation)
		}
	}
	if s.probation.GetLength()+s.protected.GetLength() <= s.maxCount {
		return
	}
	if s.protected.GetLength() > 0 {
		unloadFirst(&s.protected)
	} else {
		unloadFirst(&s.probation)
	}
}

func unloadFirst(list *intrusive.List[*Instance]) {
	list.GetFirst().unload()
	if next := list.GetFirst(); next != nil {
		cpucache.PrefetchValue(next)
	}
}

// findOldest returns nil if the set is empty.
func (s *idleSet) findOldest() *Instance {
	oldest, other := s.probation.GetFirst(), s.protected.GetFirst()
	if oldest == nil || other != nil && other.idleSince < oldest.idleSince {
		return other
	}
	return oldest
}

// unloadExpired unloads the instances that have been idle since latestTime or longer.
func (s *idleSet) unloadExpired(latestTime time.Duration) {
	for oldest := s.findOldest(); oldest != nil && oldest.idleSince <= latestTime; oldest = s.findOldest() {
		oldest.unload()
	}
}
