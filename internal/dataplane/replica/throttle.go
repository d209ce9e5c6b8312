package replica

import (
	"math"
	"time"
)

// A partition whose merges fall behind on any member takes fewer writes, so that no member collects the runs at which its
// node would refuse all writes. journal/bugs/bulk-load-outruns-merges.md has the measurements.

const (
	// The rate of writes, in bytes a second, halves from maxThrottledRate with every runsPerHalving of the largest backlog.
	maxThrottledRate, minThrottledRate = 256 << 20, 1 << 20
	runsPerHalving                     = 3
	// throttleBurst is the time by which the writes may be ahead of that rate.
	throttleBurst = 100 * time.Millisecond
)

// writeThrottle limits the rate of a primary's entries.
type writeThrottle struct {
	// paidUntil is the time at which the rate has caught up with the proposed entries.
	paidUntil time.Duration
}

// findMergeBacklog ignores a follower that has stopped answering, because it applies no entry either.
func findMergeBacklog(p *Primary) (runCount int) {
	runCount = p.host.config.Store.GetMergeBacklog(p.GetID())
	for _, f := range p.members.followers {
		if f.mergeBacklog > runCount && !p.host.hasExceededStallTimeout(f.waitStart) {
			runCount = f.mergeBacklog
		}
	}
	return runCount
}

func (t *writeThrottle) recordWrite(now time.Duration, byteCount, mergeBacklog int) {
	if mergeBacklog > 0 {
		rate := max(maxThrottledRate*math.Exp2(-float64(mergeBacklog)/runsPerHalving), minThrottledRate)
		t.paidUntil = max(t.paidUntil, now) + time.Duration(float64(byteCount)/rate*float64(time.Second))
	}
}

func (t *writeThrottle) isExhausted(now time.Duration) bool { return t.paidUntil > now+throttleBurst }
