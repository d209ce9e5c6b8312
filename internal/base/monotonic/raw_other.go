//go:build !linux

package monotonic

import "time"

var processStartTime = time.Now()

func readRawClock() time.Duration { return time.Since(processStartTime) }

// ReadBootID returns 0, because this clock starts with the process.
func ReadBootID() uint64 { return 0 }

// ReadSuspendedTime returns 0, because only Linux is known to report it.
func ReadSuspendedTime() time.Duration { return 0 }

// ReadWallClockState trusts the wall clock, because only Linux is known to report its state.
func ReadWallClockState() (isSynchronized bool, uptime time.Duration) { return true, 0 }
