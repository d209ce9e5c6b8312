// Package clustertime keeps the cluster's time, by which timers fire. The manager leader derives it from the nodes'
// wall clocks with an Estimator, and each node tracks it with a Follower. It is pure logic.
//
// Between two messages the time follows an unslewed monotonic clock, so a reading is a lower bound however long it was
// delayed. Nothing here infers a step from the age of a message, which is why a paused process never looks like one.
package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// StepThreshold is the smallest difference between the wall clocks and the cluster's time that counts as a step.
	StepThreshold = time.Second
	// StepDelay is the time for which a step must persist before the cluster's time follows it.
	StepDelay = 10 * time.Minute
	// MaxReadingAge is the lag that new timers allow for in a reading whose delay is unknown.
	MaxReadingAge = time.Minute

	stepThreshold = id.Time(StepThreshold / time.Microsecond)
)

// ConvertDuration returns duration in the unit of id.Time.
func ConvertDuration(duration time.Duration) id.Time { return id.Time(duration / time.Microsecond) }

// Gap tells what is known about the time that a Clock has missed because it resumed from a stored or delayed reading.
// A higher value knows less.
type Gap int

const (
	// GapClosed applies if the clock has kept running, or a majority of the nodes has confirmed it.
	GapClosed Gap = iota
	// GapMeasured applies if the pending step, which may be 0, is the missed time within StepThreshold.
	GapMeasured
	// GapUnbounded applies if the pending step is only a lower bound of the missed time.
	GapUnbounded
	// GapUnknown applies until a majority of the nodes has reported its wall clocks.
	GapUnknown
)

// Clock maps the monotonic time of one process to the cluster's time. A nil Clock means that the time is unknown.
type Clock struct {
	// offset is the cluster's time minus the monotonic time.
	offset id.Time
	gap    Gap
	// boot and suspendBaselines are set in the clocks of a Follower.
	boot             Boot
	suspendBaselines suspendBaselines
	// wire.ClusterTime describes the other fields.
	revision                  uint64
	pendingStep               id.Time
	pendingDuration           time.Duration
	unsettledStep, settleTime id.Time
	hasUnsettledOutage        bool
	isGapDisputed             bool
	isStepBeforeGap           bool
	stepTotal, unconfirmedGap id.Time
	// maxGap is valid only in a reading whose delay is known, so decodeClock omits it.
	maxGap id.Time
}

func decodeClock(now time.Duration, reading *wire.ClusterTime) *Clock {
	clock := &Clock{
		offset: id.Time(reading.Time) - ConvertDuration(now), revision: reading.Revision,
		stepTotal: id.Time(reading.StepTotal), isGapDisputed: reading.HasGap && reading.IsGapDisputed,
		pendingStep: id.Time(reading.PendingStep), pendingDuration: time.Duration(reading.PendingDuration),
		unsettledStep: id.Time(reading.UnsettledStep), settleTime: id.Time(reading.SettleTime),
		hasUnsettledOutage: reading.HasUnsettledOutage, unconfirmedGap: id.Time(reading.UnconfirmedGap),
	}
	// A manager of release 0.3.0 or 0.2.0 sets only PresentTime and SuspectedLag.
	if reading.PresentTime > reading.Time {
		clock.pendingStep = id.Time(reading.PresentTime - reading.Time)
	} else if !reading.HasGap && id.Time(reading.SuspectedLag) > stepThreshold {
		clock.pendingStep = id.Time(reading.SuspectedLag)
	}
	switch {
	case !reading.HasGap:
	case reading.IsGapMeasured:
		clock.gap = GapMeasured
	case reading.PresentTime != 0:
		clock.gap = GapUnbounded
	default:
		clock.gap = GapUnknown
	}
	return clock
}

// ResumeClock returns a Clock that continues at now from a reading of unknown age, or nil if stored is nil.
func ResumeClock(now time.Duration, stored *wire.ClusterTime) *Clock {
	if stored == nil {
		return nil
	}
	clock := decodeClock(now, stored)
	clock.gap = GapUnknown
	clock.isStepBeforeGap = clock.pendingStep > 0 && (!stored.HasGap || stored.IsStepBeforeGap)
	return clock
}

// decodeMaxGap returns the upper bound of the time that reading had missed when it was sent, or 0 if there is none.
func decodeMaxGap(reading *wire.ClusterTime) id.Time {
	if gap := reading.PresentTime - reading.Time; gap > 0 && reading.PendingStep == 0 {
		// A manager of release 0.3.0 sends no upper bound, and the nodes of that release assume this one.
		return id.Time(max(gap, reading.SuspectedLag)) + ConvertDuration(MaxReadingAge)
	}
	return id.Time(reading.MaxGap)
}

// GetTime returns the cluster's time at the monotonic time now.
func (c *Clock) GetTime(now time.Duration) id.Time { return ConvertDuration(now) + c.offset }

// GetGap returns what is known about the time that c has missed.
func (c *Clock) GetGap() Gap { return c.gap }

// GetStepTotal returns the sum of the steps forward that were no outage.
func (c *Clock) GetStepTotal() id.Time { return c.stepTotal }

// GetUnacceptedStep returns the pending step forward that is no outage, which GetStepTotal gains at its acceptance, or 0.
func (c *Clock) GetUnacceptedStep() id.Time {
	if c == nil || c.gap != GapClosed {
		return 0
	}
	return max(c.pendingStep, 0)
}

// GetUnacceptedGap returns the present time, which handlers see, minus the cluster's time. It is 0 except after a cold
// start, where the cluster's time continues from the stored one so that wrong clocks fire no earlier timer.
func (c *Clock) GetUnacceptedGap() id.Time {
	if c.gap == GapClosed || c.gap == GapUnknown {
		return 0
	}
	return max(c.pendingStep, 0)
}

// GetUnconfirmedGap returns the part of GetUnacceptedGap that a majority of the wall clocks neither supports nor refutes.
func (c *Clock) GetUnconfirmedGap() id.Time { return min(c.unconfirmedGap, c.GetUnacceptedGap()) }

// GetUncertainty returns by how much GetTime may turn out to be behind, or 0 if nothing suggests that it is.
func (c *Clock) GetUncertainty() id.Time {
	switch {
	case c.gap == GapUnknown || c.gap != GapClosed && c.isGapDisputed:
		return unbounded
	case c.gap == GapUnbounded:
		return max(c.pendingStep, 0) + ConvertDuration(MaxReadingAge)
	case c.gap == GapMeasured || c.pendingStep > 0:
		return max(c.pendingStep, 0) + stepThreshold
	default:
		return 0
	}
}

// getMaxGap returns the upper bound of a gap that is not measured, or 0 if there is none.
func (c *Clock) getMaxGap() id.Time {
	if c.gap != GapUnbounded || c.maxGap < c.pendingStep {
		return 0
	}
	return c.maxGap
}

// raiseOffset moves the time forward to offset. A pending step forward keeps its target, unless it was resumed together
// with the time and has the same lag.
func (c *Clock) raiseOffset(offset id.Time) {
	if offset <= c.offset {
		return
	}
	if c.pendingStep > 0 && c.gap != GapUnknown {
		c.pendingStep = max(c.offset+c.pendingStep-offset, 0)
	}
	c.offset = offset
}

// raisePendingStep takes the pending step forward of other if its target is later.
func (c *Clock) raisePendingStep(other *Clock) {
	step := other.offset + other.pendingStep - c.offset
	if other.gap != GapUnknown && other.pendingStep > 0 && step > stepThreshold {
		c.pendingStep = max(c.pendingStep, step)
	}
}

// EncodeReading returns the reading at now, or nil if c is nil.
func (c *Clock) EncodeReading(now time.Duration) *wire.ClusterTime {
	if c == nil {
		return nil
	}
	reading := &wire.ClusterTime{
		Time: int64(c.GetTime(now)), Revision: c.revision, HasGap: c.gap != GapClosed, IsGapMeasured: c.gap == GapMeasured,
		PendingStep: int64(c.pendingStep), PendingDuration: int64(c.pendingDuration), SuspectedLag: int64(max(c.pendingStep, 0)),
		UnsettledStep: int64(c.unsettledStep), SettleTime: int64(c.settleTime), HasUnsettledOutage: c.hasUnsettledOutage,
		StepTotal: int64(c.stepTotal), IsGapDisputed: c.isGapDisputed, UnconfirmedGap: int64(c.GetUnconfirmedGap()),
		IsStepBeforeGap: c.isStepBeforeGap && c.gap == GapUnknown, MaxGap: int64(c.getMaxGap()),
	}
	if c.gap == GapMeasured || c.gap == GapUnbounded {
		reading.PresentTime = reading.Time + int64(c.GetUnacceptedGap())
	}
	if c.boot.ID != 0 {
		reading.BootId, reading.BootTime = c.boot.ID, int64(now+c.boot.Offset)
	}
	return reading
}
