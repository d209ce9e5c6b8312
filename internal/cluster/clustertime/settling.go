package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Expiry deletes data, so it believes a step later than timers do. Until the step has settled, the time before it may be
// the right one. Expiry then deletes by the earlier of the two times, and a new time to live starts at the later one.
//
// Only the leader settles a step, and only while the wall clocks agree with it. A node that is cut off from the
// correction therefore never does.

// SettleDelay is the time after which expiry follows an accepted step.
const SettleDelay = time.Hour

// GetExpiryTime returns the time by which items expire.
func (c *Clock) GetExpiryTime(now time.Duration) id.Time {
	return c.GetTime(now) - max(c.unsettledStep, 0)
}

// GetUnsettledStepBack returns by how much an unsettled step has lowered the time, or 0.
func (c *Clock) GetUnsettledStepBack() id.Time { return max(-c.unsettledStep, 0) }

// addUnsettledStep follows a change of the time by step. A correction cancels the step that it reverses.
func (e *Estimator) addUnsettledStep(now time.Duration, step id.Time) {
	e.clock.unsettledStep += step
	e.clock.settleTime = e.clock.GetTime(now) + ConvertDuration(SettleDelay)
}

// startClock sets a time that nothing precedes. After a rebuild, items exist, and all of that time is a step to them.
func (e *Estimator) startClock(now time.Duration, median interval) {
	e.clock = &Clock{offset: median.lower}
	if e.origin == OriginNodes {
		e.addUnsettledStep(now, e.clock.GetTime(now))
	}
}

// settleStep runs while the median agrees with the cluster's time.
func (e *Estimator) settleStep(now time.Duration) {
	if clock := e.clock; clock.settleTime != 0 && clock.GetTime(now) >= clock.settleTime {
		clock.unsettledStep, clock.settleTime = 0, 0
	}
}
