package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Follower is a node's copy of the cluster's time. It never reads the node's wall clock.
type Follower struct {
	// clock is replaced and never modified, so other goroutines may keep it.
	clock *Clock
	// heartbeatTime is the send time of the latest heartbeat that has been answered.
	heartbeatTime time.Duration
	// leaderOffset is at most the monotonic time of the leader leaderID minus the node's.
	leaderID     uint64
	leaderOffset id.Time
}

// NewFollower returns a Follower that starts from the last reading in the node's WAL, which may be nil.
func NewFollower(now time.Duration, stored *wire.ClusterTime) *Follower {
	return &Follower{clock: ResumeClock(now, stored)}
}

// GetClock returns the current Clock, which may be nil.
func (f *Follower) GetClock() *Clock { return f.clock }

// MakeSample returns the sample for a heartbeat.
func (f *Follower) MakeSample(now time.Duration, wallTime id.Time) *wire.ClockSample {
	report := &wire.ClockSample{WallTime: int64(wallTime), MonotonicTime: int64(now), ClusterTime: f.clock.EncodeReading(now)}
	if f.leaderID != 0 {
		report.LeaderClock = &wire.LeaderClock{LeaderId: f.leaderID, MonotonicTime: int64(ConvertDuration(now) + f.leaderOffset)}
	}
	return report
}

// HandleResponse moves the clock into the interval that a heartbeat's round trip allows.
func (f *Follower) HandleResponse(now time.Duration, response *wire.HeartbeatResponse) {
	heartbeatTime := time.Duration(response.HeartbeatTime)
	switch {
	case response.Admission != wire.Admission_ADMISSION_ADMITTED || response.HandoverComplete:
		return
	case heartbeatTime == 0 && f.clock != nil && f.clock.hasGap:
		// A manager of release 0.1.0 would never close the gap.
		f.clock = nil
		return
	case heartbeatTime < f.heartbeatTime:
		return
	}
	f.heartbeatTime = heartbeatTime
	f.leaderID = response.LeaderClock.GetLeaderId()
	f.leaderOffset = id.Time(response.LeaderClock.GetMonotonicTime()) - ConvertDuration(now)
	if response.ClusterTime == nil {
		return
	}
	next := decodeClock(now, response.ClusterTime)
	if f.clock != nil && next.revision < f.clock.revision {
		return
	}
	roundTrip := now - heartbeatTime
	next.hasGap = next.hasGap || roundTrip > StepThreshold/2
	if f.clock != nil && next.revision == f.clock.revision {
		next.offset = clampOffset(f.clock.offset, next.offset, next.offset+ConvertDuration(roundTrip))
		if next.presentOffset != 0 {
			next.presentOffset = clampOffset(f.clock.presentOffset, next.presentOffset, next.presentOffset+ConvertDuration(roundTrip))
		}
		// A clock that has kept running has no gap, whatever a new leader knows.
		next.hasGap = next.hasGap && f.clock.hasGap
	}
	f.clock = next
}

// HandleReading raises the clock and its suspected lag to a reading of unknown age, which may be nil.
func (f *Follower) HandleReading(now time.Duration, reading *wire.ClusterTime) {
	if reading == nil {
		return
	}
	next := decodeClock(now, reading)
	switch {
	case f.clock == nil || next.revision > f.clock.revision:
		f.clock = ResumeClock(now, reading)
	case next.revision == f.clock.revision:
		raised := *f.clock
		raised.offset = max(raised.offset, next.offset)
		raised.presentOffset = max(raised.presentOffset, next.presentOffset)
		raised.suspectedLag = max(raised.suspectedLag, next.suspectedLag)
		f.clock = &raised
	}
}

func clampOffset(offset, lower, upper id.Time) id.Time { return min(max(offset, lower), upper) }
