package monotonic

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readRawClock does not use unix.ClockGettime, which tells the scheduler that the call may block. It runs under a
// shard's lock.
func readRawClock() time.Duration {
	var reading unix.Timespec
	//nolint:gosec // The kernel writes one Timespec.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Errorf("read CLOCK_MONOTONIC_RAW: %w", errno))
	}
	return time.Duration(reading.Nano())
}
