package monotonic

import (
	"fmt"
	"hash/fnv"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readRawClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

// readClock does not use unix.ClockGettime, which tells the scheduler that the call may block. It runs under a
// shard's lock.
func readClock(clockID uintptr) time.Duration {
	var reading unix.Timespec
	//nolint:gosec // The kernel writes one Timespec.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Errorf("read the clock with ID %d: %w", clockID, errno))
	}
	return time.Duration(reading.Nano())
}

// ReadSuspendedTime returns a lower bound of the time for which the machine has been suspended since its boot.
// CLOCK_BOOTTIME equals CLOCK_MONOTONIC except that it includes that time.
func ReadSuspendedTime() time.Duration {
	withSuspends := readClock(unix.CLOCK_BOOTTIME)
	return withSuspends - referenceReading - time.Since(referenceTime)
}

// These let time.Since, which needs no system call, stand for CLOCK_MONOTONIC.
var referenceTime, referenceReading = time.Now(), readClock(unix.CLOCK_MONOTONIC)

// ReadWallClockState reports whether an NTP client has told the kernel that the wall clock is synchronized, and returns
// the time since the boot. A clock whose state a sandbox hides counts as not synchronized.
func ReadWallClockState() (isSynchronized bool, uptime time.Duration) {
	// Without modes, adjtimex changes nothing and needs no privilege.
	var kernelState unix.Timex
	state, err := unix.Adjtimex(&kernelState)
	return err == nil && hasNTPAnswer(state, &kernelState), readClock(unix.CLOCK_BOOTTIME)
}

// hasNTPAnswer takes the results of adjtimex. NTPsec and older versions of ntpd clear STA_UNSYNC at their start, before
// any server has answered. They then set a constant as the estimated error, and no offset.
func hasNTPAnswer(state int, kernelState *unix.Timex) bool {
	const initialErrorMicroseconds = 16
	isInitial := kernelState.Status&unix.STA_PLL != 0 && kernelState.Esterror == initialErrorMicroseconds && kernelState.Offset == 0
	return state != unix.TIME_ERROR && !isInitial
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
