package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makeRequest returns the request of an operation that has waited for a primary for age.
func makeRequest(age, timeout time.Duration) permitRequest {
	startTime := time.Now().Add(-age)
	return permitRequest{startTime: startTime, deadline: startTime.Add(timeout), isResumed: age != 0}
}

// makeFullLimiter returns an active limiter whose minCallLimit permits are taken.
func makeFullLimiter(t *testing.T) *callLimiter {
	t.Helper()
	l := &callLimiter{}
	l.finishCall(false, resultShed)
	for index := range minCallLimit {
		if !l.acquirePermit(t.Context(), makeRequest(0, time.Second)) {
			t.Fatalf("permit %d was refused", index)
		}
	}
	return l
}

// startWaiter returns the channel that receives the result of acquirePermit.
func startWaiter(ctx context.Context, l *callLimiter, remaining time.Duration) <-chan bool {
	results := make(chan bool, 1)
	go func() { results <- l.acquirePermit(ctx, makeRequest(0, remaining)) }()
	synctest.Wait()
	return results
}

func checkWaiter(t *testing.T, results <-chan bool, expected string) {
	t.Helper()
	synctest.Wait()
	state := "waiting"
	if len(results) != 0 {
		state = map[bool]string{true: "granted", false: "refused"}[<-results]
	}
	if state != expected {
		t.Fatalf("waiter is %s, expected %s", state, expected)
	}
}

func TestLimiterServesNewestOnlyBehindLongWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := makeFullLimiter(t)
		ctx, cancel := context.WithCancel(t.Context())
		first, second := startWaiter(ctx, l, time.Second), startWaiter(ctx, l, time.Second)
		time.Sleep(400 * time.Millisecond)
		third, fourth, fifth := startWaiter(ctx, l, time.Second), startWaiter(ctx, l, time.Second), startWaiter(ctx, l, time.Second)
		l.finishCall(true, resultAccepted)
		checkWaiter(t, first, "granted")
		time.Sleep(400 * time.Millisecond)
		l.finishCall(true, resultAccepted)
		checkWaiter(t, fifth, "granted")
		checkWaiter(t, second, "waiting")
		time.Sleep(90 * time.Millisecond)
		checkWaiter(t, second, "refused")
		l.finishCall(true, resultAccepted)
		checkWaiter(t, third, "granted")
		cancel()
		checkWaiter(t, fourth, "refused")
		if !l.queue.isEmpty() || l.permitCount != minCallLimit {
			t.Fatalf("%d waiters and %d permits remain, expected 0 and %d", len(l.queue.waiters), l.permitCount, minCallLimit)
		}
	})
}

func TestLimiterBoundsWaitersAndReleasesThemOnSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := makeFullLimiter(t)
		for range maxWaitingCount - 1 {
			go l.acquirePermit(t.Context(), makeRequest(0, time.Minute))
		}
		synctest.Wait()
		last := startWaiter(t.Context(), l, time.Minute)
		checkWaiter(t, startWaiter(t.Context(), l, time.Minute), "refused")
		l.advanceTick(true)
		checkWaiter(t, last, "granted")
	})
}

func TestLimitEndsWithoutShedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := makeFullLimiter(t)
		waiter := startWaiter(t.Context(), l, time.Minute)
		for range limitTicks {
			l.advanceTick(false)
		}
		checkWaiter(t, waiter, "waiting")
		l.advanceTick(false)
		checkWaiter(t, waiter, "granted")
	})
}

func TestLimitReturnsToHalfAfterShedding(t *testing.T) {
	const acceptedCount, limitBefore = 984, 1000
	l := &callLimiter{}
	l.finishCall(false, resultShed)
	for range acceptedCount {
		l.finishCall(false, resultAccepted)
	}
	l.advanceTick(false)
	for _, step := range []struct {
		result        callResult
		callCount     int
		expectedLimit float64
	}{
		{resultShed, limitBefore, minCallLimit},
		{resultAccepted, limitBefore/2 - minCallLimit, limitBefore / 2},
		{resultAccepted, 160, limitBefore/2 + 160*limitIncrement},
	} {
		for range step.callCount {
			l.finishCall(l.acquirePermit(t.Context(), makeRequest(0, time.Second)), step.result)
		}
		if l.limit != step.expectedLimit {
			t.Fatalf("limit = %v after %d calls with result %d, expected %v", l.limit, step.callCount, step.result, step.expectedLimit)
		}
	}
}

func TestShedCallLimitsOnlyItsTableAndSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		makeCall := func(table id.Table, inputBytes int) *operation {
			return &operation{partition: id.MakePartition(table, 0), request: wire.Request{Send: &keelsonv1.SendRequest{Input: make([]byte, inputBytes)}}}
		}
		var limiters limiterSet
		large := makeCall(1, 100_000)
		limiters.finishCall(large, nil, resultShed)
		if limiters.findLimiter(makeCall(1, 10)) != nil || limiters.findLimiter(makeCall(2, 100_000)) != nil {
			t.Fatal("a small call or another table's has a limiter")
		}
		limiter := limiters.findLimiter(large)
		checkWaiter(t, startWaiter(t.Context(), limiter, time.Minute), "granted")
		waiter := startWaiter(t.Context(), limiter, time.Minute)
		limiters.finishCall(large, limiter, resultShed)
		checkWaiter(t, waiter, "waiting")
		time.Sleep(time.Duration(large.request.SizeVT()) * shedDelayPerByte)
		checkWaiter(t, waiter, "granted")
		limiters.advanceTick(true)
		if limiters.findLimiter(large) != nil {
			t.Fatal("an inactive limiter remains")
		}
	})
}

// The node serves 1,600 calls a second and gets 1,000. The calls of one timeout have waited for its return.
func TestCallsThatResumeAfterOutageFailNoNewCall(t *testing.T) {
	const timeout, serviceDuration, arrivalInterval = 5 * time.Second, 10 * time.Millisecond, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := &callLimiter{}
		l.finishCall(false, resultShed)
		var failureCount atomic.Int64
		var callers sync.WaitGroup
		startCall := func(remaining time.Duration, isResumed bool) {
			callers.Go(func() {
				if l.acquirePermit(t.Context(), makeRequest(timeout-remaining, timeout)) {
					time.Sleep(serviceDuration)
					l.finishCall(true, resultUnanswered)
				} else if !isResumed {
					failureCount.Add(1)
				}
			})
		}
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(int(timeout / arrivalInterval)) {
			startCall(time.Duration(index)*arrivalInterval, true)
		}
		for range timeout / arrivalInterval {
			time.Sleep(arrivalInterval)
			startCall(timeout, false)
		}
		if callers.Wait(); failureCount.Load() != 0 {
			t.Errorf("%d new calls failed, expected 0", failureCount.Load())
		}
	})
}
