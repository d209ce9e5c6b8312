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
	// MaxRestartGap is the longest downtime that a cold start takes from the wall clocks at once. A longer one is a step.
	MaxRestartGap = time.Minute
)

// ConvertDuration returns duration in the unit of id.Time.
func ConvertDuration(duration time.Duration) id.Time { return id.Time(duration / time.Microsecond) }

// Clock maps the monotonic time of one process to the cluster's time. A nil Clock means that the time is unknown.
type Clock struct {
	// offset is the cluster's time minus the monotonic time.
	offset id.Time
	// presentOffset is the present time minus the monotonic time, or 0. It counts only while hasGap is true.
	presentOffset id.Time
	// wire.ClusterTime describes the other fields.
	revision                  uint64
	hasGap                    bool
	suspectedLag              id.Time
	unsettledStep, settleTime id.Time
}

func decodeClock(now time.Duration, reading *wire.ClusterTime) *Clock {
	clock := &Clock{
		offset: id.Time(reading.Time) - ConvertDuration(now), revision: reading.Revision,
		hasGap: reading.HasGap, suspectedLag: id.Time(reading.SuspectedLag),
		unsettledStep: id.Time(reading.UnsettledStep), settleTime: id.Time(reading.SettleTime),
	}
	if reading.PresentTime != 0 {
		clock.presentOffset = id.Time(reading.PresentTime) - ConvertDuration(now)
	}
	return clock
}

// ResumeClock returns a Clock that continues at now from a stored reading, or nil if stored is nil.
func ResumeClock(now time.Duration, stored *wire.ClusterTime) *Clock {
	if stored == nil {
		return nil
	}
	clock := decodeClock(now, stored)
	clock.hasGap = true
	return clock
}

// GetTime returns the cluster's time at the monotonic time now.
func (c *Clock) GetTime(now time.Duration) id.Time { return ConvertDuration(now) + c.offset }

// GetUnacceptedGap returns the present time minus the cluster's time. It is 0 except after a cold start.
func (c *Clock) GetUnacceptedGap() id.Time {
	if !c.hasGap || c.presentOffset == 0 {
		return 0
	}
	return max(c.presentOffset-c.offset, 0)
}

// GetUncertainty returns by how much GetTime may turn out to be behind, or 0 if nothing suggests that it is.
func (c *Clock) GetUncertainty(now time.Duration, wallTime id.Time) id.Time {
	switch {
	case c.hasGap:
		return max(c.suspectedLag, c.GetUnacceptedGap(), wallTime-c.GetTime(now)) + ConvertDuration(MaxRestartGap)
	case c.suspectedLag > 0:
		return c.suspectedLag + ConvertDuration(StepThreshold)
	default:
		return 0
	}
}

// EncodeReading returns the reading at now, or nil if c is nil.
func (c *Clock) EncodeReading(now time.Duration) *wire.ClusterTime {
	if c == nil {
		return nil
	}
	reading := &wire.ClusterTime{
		Time: int64(c.GetTime(now)), Revision: c.revision, HasGap: c.hasGap, SuspectedLag: int64(c.suspectedLag),
		UnsettledStep: int64(c.unsettledStep), SettleTime: int64(c.settleTime),
	}
	if gap := c.GetUnacceptedGap(); gap > 0 {
		reading.PresentTime = reading.Time + int64(gap)
	}
	return reading
}
