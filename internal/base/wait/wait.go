// Package wait suspends and wakes goroutines.
package wait

import (
	"context"
	"runtime"
	"time"
)

// Sleep waits for duration or until ctx is done. It reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep with a deadline.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return Sleep(ctx, time.Until(deadline))
}

// BeginTimeSlice follows the wake-up of a goroutine that will wait for a disk. A woken goroutine inherits the expired time
// slice of an idle processor. The runtime's monitor would therefore take that processor during the next system call, and
// then poll every 20 µs for a while (journal/garbage-and-tail-latency.md).
func BeginTimeSlice() { runtime.Gosched() }

// Pause is time.Sleep followed by BeginTimeSlice.
func Pause(duration time.Duration) {
	time.Sleep(duration)
	BeginTimeSlice()
}

// Signal is a wake-up that is not lost and does not accumulate. The goroutine that waits receives from it.
type Signal chan struct{}

// NewSignal returns a Signal with no pending wake-up.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes a wake-up pending. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
