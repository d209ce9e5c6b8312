// Package clustertime keeps the cluster's time. The manager leader derives it from the nodes' clocks with an Estimator,
// and each node tracks it with a Follower. It is pure logic.
//
// The steady time follows monotonic clocks, counts outages as elapsed, and never steps. The date is the steady time plus
// the committed sum of the steps of the wall clocks. A message delay widens an interval and never shifts it, so a paused
// process does not look like a step. See docs/internals/clocks.md.
package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// StepThreshold is the smallest difference between the wall clocks and the date that counts as a step.
	StepThreshold = time.Second
	stepThreshold = id.Time(StepThreshold / time.Microsecond)
)

// ConvertDuration returns duration in the unit of id.Time.
func ConvertDuration(duration time.Duration) id.Time { return id.Time(duration / time.Microsecond) }

// Reading is the cluster's time at one moment.
type Reading struct {
	// IsKnown is false while the node does not have the time. Time is then an estimate by which nothing may fire or
	// expire, and the other fields are 0.
	IsKnown bool
	// Time is the date, which handlers see. It jumps, in either direction, when the manager accepts a step.
	Time id.Time
	// StepTotal is the signed sum of those steps, so Time minus StepTotal is the steady time.
	StepTotal id.Time
	// PendingStep is the median of the wall clocks minus Time while that waits for its acceptance.
	PendingStep id.Time
	// Items expire by ExpiryTime, which omits the unsettled steps forward. A time to live starts at LifetimeStart, the
	// latest date that may be right.
	ExpiryTime, LifetimeStart id.Time
	// UnsettledOutage is the part of ExpiryTime that rests only on the wall clocks of a recent reboot.
	UnsettledOutage id.Time
	// SuspectedPause is the size of a recent jump forward of the node's wall clock. If that has ended a pause of the machine
	// which the monotonic clock has omitted, the other times are behind by it.
	SuspectedPause id.Time
	// Revision is that of StepTotal.
	Revision Revision
}

// SuspectsLongPause reports whether no delay or time to live may start, since it could be too short or too long by over
// StepThreshold.
func (r Reading) SuspectsLongPause() bool { return r.SuspectedPause > stepThreshold }

// GetDeletionTime returns the time up to which expired data may be deleted. Items that are due only by ExpiryTime are
// hidden, so that a correction of the clocks can restore them.
func (r Reading) GetDeletionTime() id.Time { return r.ExpiryTime - r.UnsettledOutage }

// GetBackupStepTotal returns the StepTotal that a backup stores. It belongs to the latest date that may be right,
// which the cluster of a restore may have: a sum that is too low ends a delay early.
func (r Reading) GetBackupStepTotal() id.Time { return r.StepTotal + max(r.LifetimeStart-r.Time, 0) }

// GetRestoreStepTotal returns the StepTotal against which a restore compares that of a backup. It belongs to the earliest
// date that may be right: a sum that is too high counts a wrong step as time since the backup.
func (r Reading) GetRestoreStepTotal() id.Time {
	return r.StepTotal + min(r.ExpiryTime-r.Time, r.PendingStep)
}

// stepState is the part of the time that only the leader changes. wire.ClusterTime describes its fields.
type stepState struct {
	revision                              Revision
	total, pending, unsettled, settleTime id.Time
	unsettledOutage                       id.Time
}

// decodeTime returns the steady time of encoded minus now. isCurrent is false if that is only a lower bound.
func decodeTime(now time.Duration, encoded *wire.ClusterTime) (offset id.Time, steps stepState, isCurrent bool) {
	steps = stepState{
		revision: Revision(encoded.Revision), total: id.Time(encoded.StepTotal), settleTime: id.Time(encoded.SettleTime),
		unsettledOutage: id.Time(encoded.UnsettledOutage),
	}
	if !encoded.HasGap {
		steps.pending = id.Time(encoded.PendingStep)
	}
	// Release 0.4.0 took an outage for a step, and left a gap open after every restart.
	if !encoded.HasUnsettledOutage {
		steps.unsettled = id.Time(encoded.UnsettledStep)
	}
	isCurrent = !encoded.HasGap || encoded.IsGapMeasured && encoded.PendingStep == 0
	return id.Time(encoded.Time) - steps.total - ConvertDuration(now), steps, isCurrent
}

// encodeTime is the inverse of decodeTime.
func encodeTime(now time.Duration, offset id.Time, steps stepState, isCurrent bool) *wire.ClusterTime {
	encoded := &wire.ClusterTime{
		Time: int64(ConvertDuration(now) + offset + steps.total), HasGap: !isCurrent, Revision: uint64(steps.revision),
		StepTotal: int64(steps.total), UnsettledStep: int64(steps.unsettled), SettleTime: int64(steps.settleTime),
		UnsettledOutage: int64(steps.unsettledOutage),
	}
	if isCurrent {
		encoded.PendingStep = int64(steps.pending)
	}
	return encoded
}

// Clock is an immutable copy of a node's time, which other goroutines may keep. A nil Clock has no time.
type Clock struct {
	isKnown bool
	// offset is the steady time minus the monotonic time.
	offset id.Time
	steps  stepState
	// wallLead is pauseDetector.confirmedLead.
	wallLead id.Time
	suspends suspendDetector
	stored   *wire.ClusterTime
	// heartbeatTime is Follower.heartbeatTime.
	heartbeatTime time.Duration
}

// Read returns the reading at the monotonic time now. A nil Clock estimates the date by wallTime.
func (c *Clock) Read(now time.Duration, wallTime id.Time) Reading {
	return c.makeReading(now, wallTime, c.checkKnown())
}

// checkKnown takes a system call, because a request can precede the first heartbeat after a suspend.
func (c *Clock) checkKnown() bool { return c != nil && c.isKnown && !c.suspends.hasSuspended() }

func (c *Clock) makeReading(now time.Duration, wallTime id.Time, isKnown bool) Reading {
	if c == nil {
		return Reading{Time: wallTime}
	}
	date := ConvertDuration(now) + c.offset + c.steps.total
	if !isKnown {
		return Reading{Time: date}
	}
	return Reading{
		IsKnown: true, Time: date, StepTotal: c.steps.total, PendingStep: c.steps.pending, Revision: c.steps.revision,
		ExpiryTime: date - max(c.steps.unsettled, 0), LifetimeStart: date + max(c.steps.pending, -c.steps.unsettled, 0),
		UnsettledOutage: c.steps.unsettledOutage, SuspectedPause: computeSuspectedPause(wallTime-(date-c.steps.total), c.wallLead),
	}
}

// suspendCheckInterval is the time for which a Reader reuses the result of a check for a suspend.
const suspendCheckInterval = time.Millisecond

// Reader is Clock.Read for a request path. It repeats the check for a suspend only if the monotonic or the wall clock
// has advanced by suspendCheckInterval. A suspend advances the wall clock, so it stays hidden only if a step back
// cancels it, and all of that happens within that interval.
type Reader struct {
	clock         *Clock
	checkTime     time.Duration
	checkWallTime id.Time
	isKnown       bool
}

// Read is current.Read.
func (r *Reader) Read(current *Clock, now time.Duration, wallTime id.Time) Reading {
	wallElapsed := max(wallTime-r.checkWallTime, r.checkWallTime-wallTime)
	if current != r.clock || max(ConvertDuration(now-r.checkTime), wallElapsed) >= ConvertDuration(suspendCheckInterval) {
		*r = Reader{clock: current, checkTime: now, checkWallTime: wallTime, isKnown: current.checkKnown()}
	}
	return current.makeReading(now, wallTime, r.isKnown)
}

// HasJumpedSince reports whether c has the time, and deadlines that were computed from previous are outdated.
func (c *Clock) HasJumpedSince(previous *Clock) bool {
	return c != nil && c.isKnown &&
		(previous == nil || !previous.isKnown || previous.steps.revision != c.steps.revision || c.offset > previous.offset+minPause ||
			previous.steps.unsettledOutage != c.steps.unsettledOutage)
}

// HasReadingSince reports whether the leader has confirmed c after the monotonic time start.
func (c *Clock) HasReadingSince(start time.Duration) bool { return c != nil && c.heartbeatTime > start }

// GetStoredTime returns the message for a WAL record, or nil. It must not be modified.
func (c *Clock) GetStoredTime() *wire.ClusterTime {
	if c == nil {
		return nil
	}
	return c.stored
}
