package tuning

import (
	"testing"
	"time"
)

// The process is always busy, but its cycles take a fifth of the time.
func TestCopyDoesNotLengthenInterval(t *testing.T) {
	const step = time.Millisecond
	measureInterval := func(isCopying bool) (longest time.Duration) {
		now, pacer := clockOrigin, NewPacer(1)
		pacer.getCPUTime = func() time.Duration { return now.Sub(clockOrigin) }
		pacer.sampleCores = func(int) float64 { return 1 }
		for index := range 10_000 {
			if now = now.Add(step); isCopying {
				pacer.Copies.coreYieldTime.Store(int64(now.Sub(clockOrigin)))
			}
			if interval := pacer.GetInterval(now); index > 5000 {
				longest = max(longest, interval)
			}
			pacer.CountRequests(RequestCounts{RequestCount: 3, OverlappingCount: 3, ReadCount: 3})
			pacer.RecordCycle(step/5, false)
		}
		return longest
	}
	if usual, copying := measureInterval(false), measureInterval(true); usual < maxPaceInterval*9/10 || copying == 0 || copying > maxPaceInterval/5 {
		t.Errorf("the longest interval is %v, and %v during a copy, expected about %v and a sixth of that", usual, copying, maxPaceInterval)
	}
}

func TestCopyKeepsItsShareBesideBusyProcess(t *testing.T) {
	for _, timeSlice := range []time.Duration{3 * time.Millisecond, 6 * time.Millisecond} {
		if step := computeStepDuration(timeSlice); step < timeSlice/owedDivisor {
			t.Errorf("a step of %v follows a yield of %v, expected at least one part in %d of that", step, timeSlice, owedDivisor)
		}
	}
}
