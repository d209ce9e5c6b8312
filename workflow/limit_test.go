package workflow

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestIsolatedRunFunctionsStartInGrowingGroupsWithoutSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runCount = 1023
		var limiter concurrencyLimiter
		var tasks sync.WaitGroup
		var holderCount atomic.Int64
		var lastStartTime atomic.Value
		startTask := func(isRun bool) {
			release, err := limiter.acquirePermit(context.Background(), 1, isRun)
			testutil.RequireNoError(t, err)
			defer release()
			holderCount.Add(1)
			defer holderCount.Add(-1)
			if isRun {
				lastStartTime.Store(time.Now())
				time.Sleep(earlyLossWindow)
			} else if time.Sleep(time.Millisecond); holderCount.Load() != 1 {
				t.Errorf("a step runs among %d isolated tasks, expected 1", holderCount.Load())
			}
		}
		startTime := time.Now()
		for index := range runCount {
			if tasks.Go(func() { startTask(true) }); index%100 == 0 {
				tasks.Go(func() { startTask(false) })
			}
			synctest.Wait()
		}
		testutil.RequireValue(t, "the size of the first group", holderCount.Load(), 1)
		tasks.Wait()
		delay := lastStartTime.Load().(time.Time).Sub(startTime).Truncate(time.Second)
		testutil.RequireValue(t, "the delay of the tenth group", delay, 9*earlyLossWindow)
	})
}
