package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Expiry deletes data, so it believes a step later than timers do. Until the step has settled, the time before it may be
// the right one. Expiry then deletes by the earlier of the two times, and a new time to live starts at the later one.
//
// Only the leader settles a step, and only while a majority of the nodes' wall clocks agrees with it. A node that is cut
// off from the correction therefore never does.

// SettleDelay is the time after which expiry follows an accepted step.
const SettleDelay = time.Hour

// GetExpiryTime returns the time by which items expire.
func (c *Clock) GetExpiryTime(now time.Duration) id.Time {
	return c.GetTime(now) - max(c.unsettledStep, 0)
}

// GetLatestExpiryTime returns the time by which items have expired if the wall clocks are right about an outage. It equals
// GetExpiryTime unless an outage or a suspend is unsettled. The node's wallTime stands in for a majority that has not reported yet.
func (c *Clock) GetLatestExpiryTime(now time.Duration, wallTime id.Time) id.Time {
	earliest, median := c.GetExpiryTime(now), c.GetTime(now)+c.pendingStep
	switch {
	case c.gap == GapUnknown:
		return max(earliest, wallTime)
	case c.getMaxGap() > 0:
		return max(c.GetTime(now)+c.getMaxGap(), wallTime)
	case c.gap == GapUnbounded:
		return max(earliest, median, wallTime)
	case c.gap == GapMeasured:
		return c.addSuspendedTime(max(earliest, refineLowerBound(median, wallTime)), wallTime)
	case c.hasUnsettledOutage:
		return c.addSuspendedTime(max(earliest, min(median, c.GetTime(now))), wallTime)
	default:
		return c.addSuspendedTime(earliest, wallTime)
	}
}

// GetLifetimeStart returns the time at which a new time to live starts, or 0 if the time has no upper bound.
func (c *Clock) GetLifetimeStart(now time.Duration, wallTime id.Time) id.Time {
	start := c.findUpperBound(now, wallTime)
	if c.addSuspendedTime(start, wallTime) > start {
		return 0
	}
	return start
}

// findUpperBound is GetLifetimeStart for a machine that has not been suspended.
func (c *Clock) findUpperBound(now time.Duration, wallTime id.Time) id.Time {
	if maxGap := c.getMaxGap(); maxGap > 0 {
		return c.GetTime(now) + max(maxGap, -c.unsettledStep)
	}
	if c.gap > GapMeasured {
		return 0
	}
	start := c.GetTime(now)
	if c.GetUncertainty() > 0 {
		start = refineLowerBound(start+max(c.pendingStep, 0), wallTime)
	}
	return max(start, c.GetTime(now)-c.unsettledStep)
}

// refineLowerBound lets one wall clock choose the time within the StepThreshold that a majority leaves open.
func refineLowerBound(lower, wallTime id.Time) id.Time {
	return clampOffset(wallTime, lower, lower+stepThreshold)
}

// addUnsettledStep follows a change of the time by step. A correction cancels the step that it reverses.
func (c *Clock) addUnsettledStep(now time.Duration, step id.Time) {
	c.unsettledStep += step
	if c.settleTime == 0 || max(step, -step) > stepThreshold {
		c.settleTime = c.GetTime(now) + ConvertDuration(SettleDelay)
	}
}

// SettleSteps makes expiry follow the cluster's time, which must be known.
func (e *Estimator) SettleSteps() {
	e.clock.unsettledStep, e.clock.settleTime, e.clock.hasUnsettledOutage = 0, 0, false
}
