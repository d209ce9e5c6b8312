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

func TestGroupsGrowUnderEveryLimitAfterTheyHaveSurvived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, roundCount = 64, 6
		var limiter concurrencyLimiter
		var startCount atomic.Int64
		for range limit * (1<<roundCount - 1) {
			go func() {
				release, err := limiter.acquirePermit(context.Background(), limit, true)
				testutil.RequireNoError(t, err)
				startCount.Add(1)
				time.AfterFunc(earlyLossWindow, release)
			}()
		}
		for round := range roundCount {
			synctest.Wait()
			testutil.RequireValue(t, "the start count of a round", startCount.Swap(0), limit<<round)
			time.Sleep(earlyLossWindow)
		}
	})
}

func TestRunFunctionsWaitForNoBacklogOfSteps(t *testing.T) {
	const stepDuration = 10 * time.Second
	for limit, expectedDelay := range map[uint32]time.Duration{1: 2 * stepDuration, 64: 0} {
		synctest.Test(t, func(t *testing.T) {
			var limiter concurrencyLimiter
			var steps sync.WaitGroup
			for range 10 * limit {
				steps.Go(func() {
					release, err := limiter.acquirePermit(context.Background(), limit, false)
					testutil.RequireNoError(t, err)
					time.Sleep(stepDuration)
					release()
				})
			}
			synctest.Wait()
			startTime := time.Now()
			release, err := limiter.acquirePermit(context.Background(), limit, true)
			testutil.RequireNoError(t, err)
			delay := time.Since(startTime)
			release()
			steps.Wait()
			testutil.RequireValue(t, "the delay of the Run function", delay, expectedDelay)
		})
	}
}

func TestCancelledStepsLeaveTheLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter concurrencyLimiter
		ctx, cancel := context.WithCancel(context.Background())
		for range 3 {
			go func() { _, _ = limiter.acquirePermit(ctx, 1, false) }()
		}
		synctest.Wait()
		cancel()
		_, err := limiter.acquirePermit(context.Background(), 1, false)
		testutil.RequireNoError(t, err)
	})
}
