package pebbleengine

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler is Pebble's default scheduler without its ten polls a second (journal/idle-cost.md). It grants
// compactions after each compaction and each flush, which are the only events that create work for it here.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
}

func newCompactionScheduler() pebble.CompactionScheduler {
	return compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission follows a flush. The embedded scheduler would leave it to its polling goroutine, and
// so grant nothing until a running compaction ends. Returning a grant makes it grant all that are allowed.
func (s compactionScheduler) UpdateGetAllowedWithoutPermission() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		go grant.Done() // The caller holds Pebble's mutex, which Done takes.
	}
}
