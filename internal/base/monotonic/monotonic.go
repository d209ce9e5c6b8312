// Package monotonic reads a monotonic clock that NTP does not slew.
//
// Go's time.Since reads CLOCK_MONOTONIC, whose rate NTP changes by up to 10% while it corrects the wall clock. The
// correction of one machine would then move the cluster's time, or shorten an age.
package monotonic

import "time"

// Clock measures the time since its origin. A reading is a system call, so durations that only feed metrics or
// scheduling use time.Since instead.
type Clock struct{ origin time.Duration }

// NewClock returns a Clock that reads initial now.
func NewClock(initial time.Duration) Clock { return Clock{readRawClock() - initial} }

// GetTime never decreases.
func (c Clock) GetTime() time.Duration { return readRawClock() - c.origin }

// Boot converts to clustertime.Boot, which describes its fields.
type Boot struct {
	ID                 uint64
	Offset             time.Duration
	ReadSuspendedTime  func() time.Duration
	ReadWallClockState func() (isSynchronized bool, uptime time.Duration)
	ReadWallTime       func() time.Time
}

// DescribeBoot relates c to the machine's monotonic clock, which processes with equal ReadBootID share.
func (c Clock) DescribeBoot() Boot {
	return Boot{
		ID: ReadBootID(), Offset: c.origin, ReadSuspendedTime: ReadSuspendedTime, ReadWallClockState: ReadWallClockState,
		ReadWallTime: time.Now,
	}
}
