package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyOperationsWithoutProgressAreStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector StallDetector
		requireStall := func(delay time.Duration, expected bool) {
			t.Helper()
			time.Sleep(delay)
			if actual := detector.IsStalled(time.Second); actual != expected {
				t.Fatalf("stalled = %v, expected %v", actual, expected)
			}
		}
		requireStall(time.Hour, false)
		detector.BeginOperation()
		for range 10 {
			detector.BeginOperation()
			requireStall(900*time.Millisecond, false)
			detector.EndOperation()
		}
		requireStall(900*time.Millisecond, false)
		detector.BeginOperation()
		requireStall(200*time.Millisecond, true)
		detector.EndOperation()
		detector.EndOperation()
		requireStall(time.Hour, false)
	})
}
