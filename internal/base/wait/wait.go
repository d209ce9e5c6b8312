// Package wait suspends and wakes goroutines.
package wait

import (
	"context"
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
