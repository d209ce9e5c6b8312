package tuning

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// backgroundSlice exceeds the kernel's default time slice of up to 3 ms.
const backgroundSlice = 20 * time.Millisecond

// BecomePreemptible gives the calling goroutine a thread of its own for good, which other threads preempt as soon as they
// wake. Its share of a busy core stays the same. That needs Linux 6.12, where the shorter time slice wins.
func BecomePreemptible() {
	runtime.LockOSThread()
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(backgroundSlice)
		// After a failure, a thread that wakes waits for the end of the usual slice.
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
