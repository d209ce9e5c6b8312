package monotonic

import (
	"fmt"
	"hash/fnv"
	"os"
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

// ReadBootID identifies the machine's monotonic clock, or returns 0 if /proc does not. A time namespace shifts that clock,
// so its offsets are part of the ID.
func ReadBootID() uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	// A kernel without time namespaces lacks this file.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	hash := fnv.New64a()
	_, _ = hash.Write(append(bootID, offsets...))
	return hash.Sum64()
}
