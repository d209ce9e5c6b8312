package tuning

import (
	"runtime"
	"time"
)

const (
	// MaxKernelWait bounds a wait in the kernel that keeps the goroutine's processor.
	MaxKernelWait = 10 * time.Millisecond
	// minShortWaitCount consecutive waits below MaxKernelWait make a goroutine active. Heartbeats alone do not.
	minShortWaitCount = 4
	// yieldInterval is below the 10 ms after which the runtime's monitor preempts a goroutine. It would also take the
	// processor of one in a system call, and then poll every 20 µs for a while.
	yieldInterval = 9 * time.Millisecond
)

// Activity decides how one goroutine waits. An active goroutine waits in the kernel and keeps its processor, so that an
// event costs one context switch, where the scheduler's wake-up costs three or more. An inactive one parks in the
// scheduler, so that an idle process sleeps (journal/event-loop.md). The zero value is inactive.
type Activity struct {
	shortWaitCount int
	// yieldTime is the time at which the goroutine last yielded.
	yieldTime time.Time
}

// BeginWait returns the argument for EndWait, and whether the wait should be in the kernel.
func (a *Activity) BeginWait() (start time.Time, isActive bool) {
	start = time.Now()
	isActive = a.shortWaitCount == minShortWaitCount
	if isActive && start.Sub(a.yieldTime) > yieldInterval {
		// This also wakes a thread for the runtime's network poller, if the goroutine has come from there.
		a.yieldTime = start
		runtime.Gosched()
	}
	return start, isActive
}

// EndWait records the duration of a wait.
func (a *Activity) EndWait(start time.Time) {
	if time.Since(start) < MaxKernelWait {
		a.shortWaitCount = min(a.shortWaitCount+1, minShortWaitCount)
	} else {
		a.shortWaitCount = 0
	}
}
