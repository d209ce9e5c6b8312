package activation

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// After a long outage the cluster's time is behind until the manager accepts the gap. A due time that is computed from
// it meanwhile would pass with that step. Such a timer also stores the age at which its delay ends, and is postponed
// if it comes due before that age.

// timeReading holds simultaneous readings of a primary's clocks.
type timeReading struct{ time, age, uncertainty id.Time }

func readClocks(primary *primaryState) timeReading {
	return timeReading{time: primary.GetTime(), age: primary.GetAge(), uncertainty: primary.GetTimeUncertainty()}
}

// protectDelay sets the MinAge and LatestTime of a timer whose due time was computed from the reading.
func (r timeReading) protectDelay(timer *wire.StoredMessage, dueTime id.Time) {
	if r.uncertainty > 0 && dueTime > r.time {
		timer.MinAge = int64(r.age + dueTime - r.time)
		timer.LatestTime = int64(dueTime + r.uncertainty)
	}
}

// computeRemainingDelay returns a positive duration for a due timer that must not run yet. The age omits the downtime
// of a cold start, so LatestTime bounds the postponement.
func computeRemainingDelay(primary *primaryState, timer *wire.StoredMessage) id.Time {
	if timer.MinAge == 0 {
		return 0
	}
	return min(id.Time(timer.MinAge)-primary.GetAge(), id.Time(timer.LatestTime)-primary.GetTime())
}

// postponeTimer proposes its own batch, because its caller may be filling the scratch batch.
func (s *Service) postponeTimer(workflow *instance, due dueTimer, timer *wire.StoredMessage, delay id.Time) {
	if timer.Cause == nil && usesCauses(workflow.primary) {
		timer.Cause = s.deriveLegacyTimerCause(workflow, due)
	}
	timer.Time = int64(workflow.primary.GetTime() + delay)
	var batch partition.Batch
	unchanged := workflow.control
	s.removeTimer(workflow, &batch, &unchanged, due)
	s.storeTimer(workflow, &batch, &unchanged, due.name, timer)
	workflow.primary.Propose(batch, nil)
}
