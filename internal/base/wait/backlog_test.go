package wait

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestDialDelayGrowsWithRunnableGoroutines(t *testing.T) {
	const goroutineCount, busyDuration = 4, 2 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var longest time.Duration
	// The scheduler sometimes resumes a goroutine that has yielded before the others.
	for range 10 {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for start := time.Now(); time.Since(start) < busyDuration; {
				}
			})
		}
		longest = max(longest, EstimateDialDelay())
		group.Wait()
	}
	if longest < dialTurnCount*goroutineCount*busyDuration || longest > maxDialDelay {
		t.Errorf("the longest estimate is %v, expected %v to %v", longest, dialTurnCount*goroutineCount*busyDuration, maxDialDelay)
	}
}
