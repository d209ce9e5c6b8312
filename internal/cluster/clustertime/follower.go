package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Follower is a node's copy of the cluster's time. The node's wall clock never moves it.
type Follower struct {
	// clock is replaced and never modified, so other goroutines may keep it.
	clock *Clock
	boot  Boot
	// heartbeatTime is the send time of the latest heartbeat that has been answered.
	heartbeatTime time.Duration
	// leaderOffset is at most the monotonic time of the leader leaderID minus the node's.
	leaderID     uint64
	leaderOffset id.Time
	suspends     suspendTracker
}

// NewFollower returns a Follower that starts from the last reading in the node's WAL, which may be nil.
func NewFollower(now time.Duration, wallTime id.Time, boot Boot, stored *wire.ClusterTime) *Follower {
	f := &Follower{boot: boot, suspends: makeSuspendTracker(boot)}
	if stored != nil {
		f.setClock(boot.resumeClock(now, wallTime, stored))
	}
	return f
}

func (f *Follower) setClock(next *Clock) {
	next.boot, next.suspendBaselines = f.boot, f.suspends.baselines
	f.clock = next
}

// GetClock returns the current Clock, which may be nil.
func (f *Follower) GetClock() *Clock { return f.clock }

// MakeSample returns the sample for a heartbeat.
func (f *Follower) MakeSample(now time.Duration, wallTime id.Time) *wire.ClockSample {
	f.sampleSuspendedTime(now, wallTime)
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
	case heartbeatTime == 0 && f.clock != nil && f.clock.gap != GapClosed:
		// A manager of release 0.1.0 would never close the gap.
		f.clock = nil
		return
	case heartbeatTime < f.heartbeatTime:
		return
	}
	f.suspends.addResponse(heartbeatTime - f.heartbeatTime)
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
	minGap := GapClosed
	if roundTrip > StepThreshold/2 {
		minGap = f.allowForDelay(next)
	}
	if own := f.clock; own != nil && next.revision == own.revision {
		delay, pendingOffset := ConvertDuration(roundTrip), next.offset+next.pendingStep
		next.offset = clampOffset(own.offset, next.offset, next.offset+delay)
		if next.pendingStep > 0 {
			if own.gap != GapUnknown {
				// Only a measured target is a lower bound.
				pendingOffset = clampOffset(own.offset+own.pendingStep, pendingOffset, pendingOffset+delay)
			}
			next.pendingStep = max(pendingOffset-next.offset, 0)
		}
		if own.gap < next.gap {
			// The node keeps what it knows about the gap, whatever a new leader knows.
			if next.gap == GapUnknown {
				moved := *own
				moved.raiseOffset(next.offset)
				next.pendingStep, next.unconfirmedGap = moved.pendingStep, moved.unconfirmedGap
			}
			next.gap = max(own.gap, minGap)
			next.raisePendingStep(own)
		}
	}
	if maxGap := decodeMaxGap(response.ClusterTime); maxGap > 0 && roundTrip <= StepThreshold/2 {
		next.maxGap = maxGap + ConvertDuration(roundTrip)
	}
	f.setClock(next)
}

// HandleReading raises the clock and its pending step to a reading of unknown age, which may be nil.
func (f *Follower) HandleReading(now time.Duration, reading *wire.ClusterTime) {
	if reading == nil {
		return
	}
	next := decodeClock(now, reading)
	minGap := f.allowForDelay(next)
	switch {
	case f.clock == nil || next.revision > f.clock.revision:
		f.setClock(next)
	case next.revision == f.clock.revision:
		raised := *f.clock
		if raised.gap == GapUnknown {
			raised.gap, raised.pendingStep = next.gap, 0
		}
		raised.gap = max(raised.gap, minGap)
		raised.raiseOffset(next.offset)
		raised.raisePendingStep(next)
		raised.isGapDisputed = raised.isGapDisputed || next.isGapDisputed
		raised.unconfirmedGap = max(raised.unconfirmedGap, next.unconfirmedGap)
		f.setClock(&raised)
	}
}

// allowForDelay opens the gap of a reading whose delay is unknown, and returns the lowest gap that the node may keep. A step
// of running clocks would become the present time of a clock with a gap. So the node omits it, and has no upper bound.
func (f *Follower) allowForDelay(next *Clock) (minGap Gap) {
	staysClosed := f.clock != nil && f.clock.gap == GapClosed && f.clock.revision == next.revision
	if next.gap == GapClosed && next.pendingStep > 0 && !staysClosed {
		next.pendingStep, minGap = 0, GapUnbounded
	}
	next.gap = max(next.gap, GapUnbounded)
	return minGap
}

func clampOffset(offset, lower, upper id.Time) id.Time { return min(max(offset, lower), upper) }
