package transport

import (
	"context"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestTimerWaitsForEachDelayAndEndsWithContext(t *testing.T) {
	for name, busyTime := range map[string]time.Duration{"idle process": 0, "busy process": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			delays := []time.Duration{20 * time.Millisecond, 0, -time.Second, time.Microsecond, 20 * time.Millisecond, 20 * time.Millisecond, time.Hour}
			var dueTime time.Time
			testutil.RequireNoError(t, RunTimer(ctx, func() (delay time.Duration) {
				start := time.Now()
				if start.Before(dueTime) {
					t.Errorf("tick was called %v before its due time", dueTime.Sub(start))
				}
				for time.Since(start) < busyTime {
				}
				if delay, delays = delays[0], delays[1:]; len(delays) == 0 {
					time.AfterFunc(10*time.Millisecond, cancel)
				}
				dueTime = time.Now().Add(delay)
				return delay
			}))
			testutil.RequireValue(t, "the number of unused delays", len(delays), 0)
		})
	}
}
