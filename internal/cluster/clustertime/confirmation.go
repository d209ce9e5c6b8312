package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The median covers only the running nodes. After a cold start, the first of them can close the gap with clocks that
// have missed the outage. The time is therefore unconfirmed until a majority of all registered nodes rule out that it
// is behind, or a step is accepted. Until then, each wall clock that is ahead raises the suspected lag.

// SetNodeCount sets the number of registered nodes, including those that are down.
func (e *Estimator) SetNodeCount(nodeCount int) { e.nodeCount = nodeCount }

// updateConfirmation confirms the time, or else raises the suspected lag to the highest recent sample.
func (e *Estimator) updateConfirmation(now time.Duration, runningCount int) {
	if e.clock == nil || e.isConfirmed {
		return
	}
	confirmingCount := 0
	highest := -unbounded
	for _, latest := range e.samples {
		if now-latest.receiveTime > sampleLifetime {
			continue
		}
		highest = max(highest, latest.lower)
		if latest.upper <= e.clock.offset+ConvertDuration(StepThreshold) {
			confirmingCount++
		}
	}
	e.isConfirmed = confirmingCount > max(e.nodeCount, runningCount)/2
	e.raiseSuspectedLag(highest)
}

// raiseSuspectedLag accounts for a wall clock whose offset is at least wallOffset, unless the time is confirmed.
func (e *Estimator) raiseSuspectedLag(wallOffset id.Time) {
	if e.clock == nil || e.isConfirmed {
		return
	}
	if lag := wallOffset - e.clock.offset; lag > ConvertDuration(StepThreshold) {
		e.clock.suspectedLag = max(e.clock.suspectedLag, lag)
	}
}
