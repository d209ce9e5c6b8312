package tuning

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE.
const futexWait, futexWake = 128, 129

// waitForFutex returns when word differs from expected, or at deadline. The calls are raw, so the goroutine keeps its
// processor. A signal interrupts them, so the runtime can preempt it.
func waitForFutex(word *atomic.Uint32, expected uint32, deadline time.Time) {
	for timeout := time.Until(deadline); timeout > 0 && word.Load() == expected; timeout = time.Until(deadline) {
		timespec := unix.NsecToTimespec(int64(timeout))
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(expected),
			uintptr(unsafe.Pointer(&timespec)), 0, 0)
	}
}

func wakeFutex(word *atomic.Uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1)
}

// SleepBriefly sleeps for a few milliseconds without giving up the processor. time.Sleep rounds up to a millisecond.
func SleepBriefly(duration time.Duration) {
	waitForFutex(new(atomic.Uint32), 0, time.Now().Add(duration))
}

// yieldThread lets the other runnable threads of this core run first.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
