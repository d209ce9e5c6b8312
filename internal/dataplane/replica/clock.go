package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// primaryClock is the time of one term.
type primaryClock struct {
	// ageOffset is the age minus the monotonic time.
	ageOffset id.Time
	// latestTime is the latest known Reading.Time.
	latestTime id.Time
	// hiddenTime is the time of the log's hiding bound if that applies, and otherwise 0.
	hiddenTime id.Time
	// startTime is the monotonic time of the promotion. mayLag is true while the hiding bound is ahead of a clock without a
	// reading since then: the machine may have been paused, so the primary does not have the time.
	startTime time.Duration
	mayLag    bool
}

// hostClock is the cluster's time during a Host's events.
type hostClock struct {
	current *clustertime.Clock
	reader  clustertime.Reader
	reading clustertime.Reading
	// recorded is the latest clock whose time a WAL record has carried.
	recorded *clustertime.Clock
	// hasHidingBounds is true if a primary may have a hiding bound.
	hasHidingBounds bool
}

// setTime reports whether the node has received or lost the time, or has followed a step. With hiding bounds, any new
// Clock counts, since the time can settle or go back within a revision.
func (c *hostClock) setTime(current *clustertime.Clock, now time.Duration, wallTime id.Time) (hasChanged bool) {
	wasKnown, revision := c.reading.IsKnown, c.reading.Revision
	hasChanged = c.hasHidingBounds && c.current != current
	c.current, c.reading = current, c.reader.Read(current, now, wallTime)
	return hasChanged || c.reading.IsKnown != wasKnown || c.reading.Revision != revision
}

// stampRecord sets record.ClusterTime. Checkpoints rewrite state records, so the WAL always retains a time.
func (c *hostClock) stampRecord(record *wire.LogRecord) {
	record.ClusterTime = nil
	if record.State != nil || c.recorded != c.current {
		record.ClusterTime, c.recorded = c.current.GetStoredTime(), c.current
	}
}

// getMonotonicTime returns the monotonic time in the unit of id.Time.
func (h *Host) getMonotonicTime() id.Time { return clustertime.ConvertDuration(h.now) }

// makePrimaryClock continues the age of the log's last entry. It adds only the time for which this process has held
// that entry. An earlier or a truncated entry can imply a higher age, but later records were not stamped by it.
func (r *replica) makePrimaryClock() primaryClock {
	age := r.log.GetAge()
	if age != 0 && r.log.GetAppendTime() != 0 {
		age += clustertime.ConvertDuration(r.host.now - r.log.GetAppendTime())
	}
	return primaryClock{ageOffset: age - r.host.getMonotonicTime(), startTime: r.host.now}
}

// startClock runs when the term's ConfigChange entry has committed, and before the primary serves.
func (p *Primary) startClock() {
	if p.replica.log.GetAge() != 0 {
		return
	}
	// No primary has served yet. The age starts at the date, as the timers' sweep assumes.
	age := max(p.ReadClock().Time, 1)
	if p.GetTable().GetSettings().GetRestoring() {
		age = 1 // See RaiseAge.
	}
	p.clock.ageOffset = age - p.host.getMonotonicTime()
}

// GetAge implements partition.Primary.
func (p *Primary) GetAge() id.Time { return p.host.getMonotonicTime() + p.clock.ageOffset }

// ReadClock implements partition.Primary. Time stands still during a small correction, and moves back only with a step.
func (p *Primary) ReadClock() clustertime.Reading {
	reading := p.host.clock.reading
	if !reading.IsKnown {
		return reading
	}
	if p.clock.mayLag {
		return clustertime.Reading{Time: reading.Time}
	}
	if lag := p.clock.latestTime - reading.Time; lag < 0 || lag > clustertime.ConvertDuration(clustertime.StepThreshold) {
		p.clock.latestTime = reading.Time
	}
	reading.Time = p.clock.latestTime
	// A hiding bound from a clock that was slightly ahead covers every version, and must not shorten a new time to live.
	reading.LifetimeStart = max(reading.LifetimeStart, p.clock.hiddenTime-reading.SuspectedPause)
	reading.StepTotal += id.Time(p.GetTable().GetSettings().GetOrigin().GetClockStepOffset())
	return reading
}
