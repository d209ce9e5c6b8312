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
)

// Activity decides how one goroutine waits. An active goroutine waits in the kernel and keeps its processor, so that an
// event costs one context switch, where the scheduler's wake-up costs three or more. An inactive one parks in the
// scheduler, so that an idle process sleeps (journal/event-loop.md). The zero value is inactive.
type Activity struct {
	shortWaitCount int
	// wasActive is the result of the last BeginWait.
	wasActive bool
}

// BeginWait returns the argument for EndWait, and whether the wait should be in the kernel.
func (a *Activity) BeginWait() (start time.Time, isActive bool) {
	isActive = a.shortWaitCount == minShortWaitCount
	if isActive && !a.wasActive {
		// This wakes a thread for the runtime's network poller, in case the goroutine has taken the one that waited there.
		runtime.Gosched()
	}
	a.wasActive = isActive
	return time.Now(), isActive
}

// EndWait records the duration of a wait.
func (a *Activity) EndWait(start time.Time) {
	if time.Since(start) < MaxKernelWait {
		a.shortWaitCount = min(a.shortWaitCount+1, minShortWaitCount)
	} else {
		a.shortWaitCount = 0
	}
}
