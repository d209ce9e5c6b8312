package clustertime

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// minSuspend is the shortest suspend that is not taken for the jitter of its measurement.
const minSuspend = StepThreshold / 2

// Boot describes a machine since its start. Its monotonic clock outlives a process, so it measures a restart without
// any wall clock. The functions may be nil.
type Boot struct {
	// ID changes when the monotonic clock starts again. It is 0 if the system has no such ID.
	ID uint64
	// Offset is the machine's monotonic time minus the process's.
	Offset time.Duration
	// ReadSuspendedTime returns a lower bound of the time that the monotonic clock has omitted.
	ReadSuspendedTime func() time.Duration
	// ReadWallClockState tells whether the kernel reports the wall clock as synchronized, and the time since the boot.
	ReadWallClockState func() (isSynchronized bool, uptime time.Duration)
	// ReadWallTime lets a leader confirm the wall clocks of nodes of release 0.4.0.
	ReadWallTime func() time.Time
}

// isWallClockSettled is sample.isSettled for this machine.
func (b Boot) isWallClockSettled(stepDelay time.Duration) bool {
	if b.ReadWallClockState == nil {
		return false
	}
	isSynchronized, uptime := b.ReadWallClockState()
	return isSynchronized || uptime >= stepDelay
}

// suspendDetector names the period for which a machine's monotonic clock has run without interruption.
type suspendDetector struct {
	boot          Boot
	suspendedTime time.Duration
}

func makeSuspendDetector(boot Boot) suspendDetector {
	detector := suspendDetector{boot: boot}
	if boot.ReadSuspendedTime != nil {
		detector.suspendedTime = boot.ReadSuspendedTime()
	}
	return detector
}

func (d suspendDetector) hasSuspended() bool {
	return d.boot.ReadSuspendedTime != nil && d.boot.ReadSuspendedTime() > d.suspendedTime+minSuspend
}

// getPeriodID returns wire.ClusterTime.BootId.
func (d suspendDetector) getPeriodID() uint64 {
	return d.boot.ID + uint64(d.suspendedTime.Round(time.Second)/time.Second)
}

// addAnchor lets a later process continue stored, which has the time at the monotonic time anchorTime.
func (d suspendDetector) addAnchor(stored *wire.ClusterTime, anchorTime time.Duration) {
	if d.boot.ID != 0 {
		stored.BootId, stored.BootTime = d.getPeriodID(), int64(anchorTime+d.boot.Offset)
	}
}

// resumeTime is decodeTime for a message that an earlier process has stored. It is current only if the machine's
// monotonic clock has run since anchorTime.
func (d suspendDetector) resumeTime(now time.Duration, stored *wire.ClusterTime) (
	offset id.Time, steps stepState, anchorTime time.Duration, isCurrent bool,
) {
	anchorTime = time.Duration(stored.BootTime) - d.boot.Offset
	hasKeptRunning := d.boot.ID != 0 && stored.BootId == d.getPeriodID() && anchorTime <= now
	if !hasKeptRunning {
		anchorTime = now
	}
	offset, steps, isCurrent = decodeTime(anchorTime, stored)
	return offset, steps, anchorTime, isCurrent && hasKeptRunning
}
