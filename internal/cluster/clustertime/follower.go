package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxRoundTrip is the longest round trip of a heartbeat whose response is a reading whatever the node's wall clock
	// shows. Up to StepThreshold, a response that the wall clock confirms is one too.
	MaxRoundTrip = StepThreshold / 2
	// runningLifetime is the time after a reading for which a running clock votes and survives a restart. An oscillator
	// that is off by 500 ppm drifts by half of StepThreshold in it.
	runningLifetime = 1000 * time.Second
)

// Follower is a node's copy of the cluster's time.
type Follower struct {
	// clock is the latest published copy. It is nil until the node has received or recovered any time.
	clock    *Clock
	suspends suspendDetector
	pauses   pauseDetector
	// offset is the steady time minus the monotonic time. Unless isRunning is true, it is only a lower bound.
	offset    id.Time
	isRunning bool
	steps     stepState
	// readingTime is the monotonic time of the latest reading, and heartbeatTime that of its request, or 0.
	readingTime, heartbeatTime time.Duration
	// isOutdated is true while the node knows of a step that it has not received.
	isOutdated bool
	// The node ignores the responses to heartbeats that it has sent before minSendTime.
	minSendTime time.Duration
	// leaderOffset is at most the monotonic time of the leader leaderID minus the node's.
	leaderID     uint64
	leaderOffset id.Time
}

// NewFollower returns a Follower that starts from the last time in the node's WAL, which may be nil.
func NewFollower(now time.Duration, boot Boot, stored *wire.ClusterTime) *Follower {
	f := &Follower{suspends: makeSuspendDetector(boot), pauses: makePauseDetector()}
	if stored != nil {
		f.offset, f.steps, f.readingTime, f.isRunning = f.suspends.resumeTime(now, stored)
		f.isRunning = f.mayVote(now)
		f.publishClock(now)
	}
	return f
}

// GetClock returns the current Clock, which may be nil. Every other method can replace it.
func (f *Follower) GetClock() *Clock { return f.clock }

// AwaitsTime reports whether a leader has answered, and the readings of GetClock are not known yet.
func (f *Follower) AwaitsTime() bool { return f.leaderID != 0 && !f.hasTime() }

func (f *Follower) hasTime() bool { return f.isRunning && !f.isOutdated }

func (f *Follower) mayVote(now time.Duration) bool {
	return f.isRunning && now-f.readingTime <= runningLifetime
}

func (f *Follower) publishClock(now time.Duration) {
	f.clock = &Clock{isKnown: f.hasTime(), offset: f.offset, steps: f.steps, wallLead: f.pauses.confirmedLead, suspends: f.suspends}
	f.clock.heartbeatTime = f.heartbeatTime
	if f.mayVote(now) {
		f.clock.stored = encodeTime(f.readingTime, f.offset, f.steps, true)
		f.suspends.addAnchor(f.clock.stored, f.readingTime)
	} else {
		f.clock.stored = encodeTime(now, f.offset, f.steps, false)
	}
}

// checkSuspend drops the running clock and the unanswered heartbeats after a suspend.
func (f *Follower) checkSuspend(now time.Duration) {
	if f.suspends.hasSuspended() {
		f.suspends, f.isRunning, f.minSendTime = makeSuspendDetector(f.suspends.boot), false, now
	}
}

// MakeSample returns the sample for a heartbeat.
func (f *Follower) MakeSample(now time.Duration, wallTime id.Time) *wire.ClockSample {
	f.checkSuspend(now)
	report := &wire.ClockSample{WallTime: int64(wallTime), MonotonicTime: int64(now)}
	if readState := f.suspends.boot.ReadWallClockState; readState != nil {
		isSynchronized, uptime := readState()
		report.IsSynchronized, report.Uptime = isSynchronized, int64(uptime)
	}
	if f.isRunning {
		f.pauses.checkLead(now, f.measureLead(now, wallTime))
	}
	if f.clock != nil {
		f.publishClock(now)
		report.ClusterTime = encodeTime(now, f.offset, f.steps, f.mayVote(now))
	}
	if f.leaderID != 0 {
		report.LeaderClock = &wire.LeaderClock{LeaderId: f.leaderID, MonotonicTime: int64(ConvertDuration(now) + f.leaderOffset)}
	}
	return report
}

// HandleResponse moves the steady time into the interval that a heartbeat's round trip allows.
func (f *Follower) HandleResponse(now time.Duration, wallTime id.Time, response *wire.HeartbeatResponse) {
	f.checkSuspend(now)
	if sendTime := time.Duration(response.HeartbeatTime); response.LeaderClock != nil && sendTime >= f.minSendTime {
		f.minSendTime = sendTime
		f.leaderID = response.LeaderClock.LeaderId
		f.leaderOffset = id.Time(response.LeaderClock.MonotonicTime) - ConvertDuration(now)
		revision := Revision(max(response.LeaderClock.Revision, response.ClusterTime.GetRevision()))
		f.isOutdated = f.isOutdated || revision > f.steps.revision
		if response.ClusterTime != nil {
			f.takeReading(now, wallTime, response)
		}
	}
	if f.clock != nil || f.isRunning {
		f.publishClock(now)
	}
}

func (f *Follower) takeReading(now time.Duration, wallTime id.Time, response *wire.HeartbeatResponse) {
	offset, steps, isCurrent := decodeTime(now, response.ClusterTime)
	roundTrip := max(now-time.Duration(response.HeartbeatTime+response.LeaderClock.HoldDuration), 0)
	uncertainty, wallOffset := id.Time(response.LeaderClock.TimeUncertainty), wallTime-steps.total-ConvertDuration(now)
	if outage := id.Time(response.ClusterTime.PendingStep); response.ClusterTime.IsGapMeasured && !isCurrent && !f.isRunning {
		// A leader of release 0.4.0 has measured an outage, and takes it for a step unless a node's clock covers it.
		offset, uncertainty = offset+outage, stepThreshold
		isCurrent = 0 < outage && outage <= ConvertDuration(MaxOutage) && f.suspends.boot.isWallClockSettled(StepDelay) &&
			interval{offset, offset}.isNear(wallOffset)
	}
	if !isCurrent || steps.revision < f.steps.revision {
		return
	}
	allowed := interval{offset, offset + uncertainty + ConvertDuration(roundTrip)}
	isContinued := f.isRunning && steps.revision.Continues(f.steps.revision)
	if roundTrip > MaxRoundTrip && (roundTrip > StepThreshold || allowed.clampOffset(wallOffset) != wallOffset) {
		// A running clock needs no reading to follow a step.
		if isContinued && allowed.isNear(f.offset) {
			f.steps, f.isOutdated = steps, false
		}
		return
	}
	if !isContinued {
		// The wall clock only chooses within the interval. If it is right, the delay of the response costs no precision.
		f.offset, f.pauses = wallOffset, makePauseDetector()
	}
	f.offset, f.steps, f.readingTime = allowed.clampOffset(f.offset), steps, now
	f.isRunning, f.isOutdated, f.heartbeatTime = true, false, time.Duration(response.HeartbeatTime)
}

// HandleRevision takes the revision of the time in the leader's commands, so that a promoted replica does not use the
// date from before a step that its predecessor has followed.
func (f *Follower) HandleRevision(now time.Duration, revision uint64) {
	if f.clock != nil && Revision(revision) > f.steps.revision {
		f.isOutdated = true
		f.publishClock(now)
	}
}
