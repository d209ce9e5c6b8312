package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// timeRecordInterval is the time between two entry records of a Host that carry the cluster's time. It is shorter
// than a restart, so that a cold start never resumes below the time of a committed step.
const timeRecordInterval = 10 * time.Millisecond

// primaryClock is the time of one term. The offsets are relative to the monotonic time.
type primaryClock struct {
	ageOffset id.Time
	// fallbackOffset applies while the node does not know the cluster's time, as under a manager of release 0.1.0.
	fallbackOffset id.Time
	// The latest results of GetTime and GetPresentTime.
	latestTime, latestPresentTime id.Time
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
	return primaryClock{ageOffset: age - r.host.getMonotonicTime()}
}

// startClock runs when the term's ConfigChange entry has committed, and before the primary serves.
func (p *Primary) startClock() {
	h := p.host
	agreed := findAgreed(p, p.quorum, h.wallTime-h.getMonotonicTime(), func(f *follower) id.Time { return f.wallOffset })
	p.clock.fallbackOffset = max(p.clock.ageOffset, agreed)
	if p.replica.log.GetAge() == 0 {
		if p.GetClusterVersion() >= id.ClusterVersion2 {
			// The followers report no wall clocks, and a partition without data has no timer.
			p.clock.fallbackOffset = h.wallTime - h.getMonotonicTime()
		}
		// No primary has served yet. Release 0.1.0 reads the age as a time, so it starts at one.
		p.clock.ageOffset = max(p.GetTime(), 1) - h.getMonotonicTime()
		if p.GetTable().GetSettings().GetRestoring() {
			p.clock.ageOffset = 1 - h.getMonotonicTime() // See RaiseAge.
		}
	}
}

// GetAge implements partition.Primary.
func (p *Primary) GetAge() id.Time { return p.host.getMonotonicTime() + p.clock.ageOffset }

// GetTime implements partition.Primary.
func (p *Primary) GetTime() id.Time {
	h := p.host
	now := h.getMonotonicTime() + p.clock.fallbackOffset
	if clock := h.environment.GetClusterClock(); clock != nil {
		now = clock.GetTime(h.now)
	}
	if p.GetClusterVersion() < id.ClusterVersion2 {
		// A primary of release 0.1.0 would take the age for the time, and fire the timers below it at once.
		now = max(now, p.GetAge())
	}
	return advanceTime(&p.clock.latestTime, now)
}

// GetPresentTime implements partition.Primary.
func (p *Primary) GetPresentTime() id.Time {
	now := p.GetTime()
	if clock := p.host.environment.GetClusterClock(); clock != nil && clock.GetUnacceptedGap() > 0 {
		now = max(now, clock.GetTime(p.host.now)+clock.GetUnacceptedGap())
	}
	return advanceTime(&p.clock.latestPresentTime, now)
}

// GetUnconfirmedGap implements partition.Primary.
func (p *Primary) GetUnconfirmedGap() id.Time {
	if clock := p.host.environment.GetClusterClock(); clock != nil {
		return clock.GetUnconfirmedGap()
	}
	return 0
}

// advanceTime updates and returns latest. It stands still during a small correction, and moves back only with a step.
func advanceTime(latest *id.Time, now id.Time) id.Time {
	if now > *latest || *latest-now > clustertime.ConvertDuration(clustertime.StepThreshold) {
		*latest = now
	}
	return *latest
}

// GetTimeUncertainty implements partition.Primary.
func (p *Primary) GetTimeUncertainty() id.Time {
	h := p.host
	if clock := h.environment.GetClusterClock(); clock != nil {
		return clock.GetUncertainty()
	}
	return max(h.wallTime-p.GetTime(), 0) + clustertime.ConvertDuration(clustertime.MaxReadingAge)
}

// GetTimeGap implements partition.Primary. It is never GapUnknown while the partition may have to do without the
// cluster's time, as with nodes of release 0.1.0, which report no clocks.
func (p *Primary) GetTimeGap() clustertime.Gap {
	clock := p.host.environment.GetClusterClock()
	switch {
	case clock == nil:
		return clustertime.GapUnbounded
	case p.GetClusterVersion() < id.ClusterVersion2:
		return min(clock.GetGap(), clustertime.GapUnbounded)
	default:
		return clock.GetGap()
	}
}

// GetStepTotal implements partition.Primary.
func (p *Primary) GetStepTotal() id.Time {
	offset := id.Time(p.GetTable().GetSettings().GetOrigin().GetClockStepOffset())
	if clock := p.host.environment.GetClusterClock(); clock != nil {
		return clock.GetStepTotal() + offset
	}
	return max(offset, 0)
}

// stampRecord sets record.ClusterTime. Checkpoints rewrite state records, so the WAL always retains a reading.
func (h *Host) stampRecord(record *wire.LogRecord) {
	record.ClusterTime = nil
	if record.State != nil || h.now >= h.nextTimeRecord {
		record.ClusterTime = h.environment.GetClusterClock().EncodeReading(h.now)
		h.nextTimeRecord = h.now + timeRecordInterval
	}
}
