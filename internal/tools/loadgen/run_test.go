package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// delayedTarget answers increments after getDelay, or fails at the context's deadline.
type delayedTarget struct {
	UnsupportedTarget
	getDelay func() time.Duration
	counter  atomic.Int64
}

func (d *delayedTarget) Write(ctx context.Context, _ *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	if !wait.Sleep(ctx, d.getDelay()) {
		return nil, ctx.Err()
	}
	return &keelsonv1.WriteResponse{Counters: []int64{d.counter.Add(1)}}, nil
}

func (d *delayedTarget) Close() error { return nil }

func runWithDelay(t *testing.T, options Options, getDelay func() time.Duration) *Result {
	t.Helper()
	workload, err := NewWorkload(Parameters{Name: "hot-key"})
	if err != nil {
		t.Fatal(err)
	}
	options.Seed = 1
	result, err := Run(t.Context(), workload, []Target{&delayedTarget{getDelay: getDelay}}, options)
	if err = errors.Join(err, result.CheckAnswers()); err != nil {
		t.Fatal(err)
	}
	return result
}

func checkNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if !(math.Abs(actual/expected-1) <= 0.1) {
		t.Errorf("%s is %v, expected %v within 10%%", name, actual, expected)
	}
}

func getConstantDelay() time.Duration { return 10 * time.Millisecond }

func TestClosedLoopExcludesWarmup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Concurrency: 4, Warmup: time.Second, Duration: 2 * time.Second}
		summary := runWithDelay(t, options, getConstantDelay).Summarize(ClassWrite)
		if summary.SuccessCount != 800 || summary.Throughput != 400 {
			t.Errorf("got %d operations and %v a second, expected 800 and 400", summary.SuccessCount, summary.Throughput)
		}
		checkNear(t, "p99", float64(summary.P99), 10)
	})
}

func TestOpenLoopKeepsItsRateDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		result := runWithDelay(t, Options{Rate: 2000, Duration: 3 * time.Second}, func() time.Duration {
			if elapsed := time.Since(start); elapsed >= time.Second && elapsed < 2*time.Second {
				return 2*time.Second - elapsed
			}
			return time.Millisecond
		})
		stall := result.SummarizeRange(time.Second, 2*time.Second)
		checkNear(t, "operations started during the stall", float64(stall.SuccessCount), 2000)
		checkNear(t, "p50 during the stall", float64(stall.P50), 500)
		checkNear(t, "operations above 750 ms", float64(stall.Latency.CountAbove(750*time.Millisecond)), 500)
		if stall.Throughput > 10 {
			t.Errorf("throughput during the stall is %v, expected at most 10", stall.Throughput)
		}
	})
}

func TestOpenLoopFollowsRateChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Rate: 1000, RateChanges: []RateChange{{After: time.Second, Rate: 3000}}, Duration: 2 * time.Second}
		result := runWithDelay(t, options, getConstantDelay)
		checkNear(t, "throughput before the change", result.SummarizeRange(0, time.Second).Throughput, 1000)
		checkNear(t, "throughput after the change", result.SummarizeRange(time.Second, 2*time.Second).Throughput, 3000)
	})
}

func TestErrorsCountAsInfiniteLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		summary := runWithDelay(t, Options{Rate: 1000, Duration: 2 * time.Second}, func() time.Duration {
			if callCount.Add(1)%50 == 0 {
				return time.Hour
			}
			return time.Millisecond
		}).Summarize()
		checkNear(t, "error count", float64(summary.ErrorCount), 40)
		checkNear(t, "p50", float64(summary.P50), 1)
		if text, _ := json.Marshal(summary.P99); string(text) != `"Infinity"` {
			t.Errorf("p99 with 2%% errors is %s, expected infinity", text)
		}
	})
}

func TestOpenLoopCountsUnsentOperationsAsErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		summary := runWithDelay(t, Options{Rate: 10_000, Concurrency: 1, Duration: time.Second}, getConstantDelay).Summarize()
		checkNear(t, "success count", float64(summary.SuccessCount), 100)
		checkNear(t, "error count", float64(summary.ErrorCount), 9900)
	})
}

func TestResultsMergeThroughJSON(t *testing.T) {
	var results []*Result
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			text, err := json.Marshal(runWithDelay(t, Options{Concurrency: 2, Duration: 2 * time.Second}, func() time.Duration { return delay }))
			decoded := &Result{}
			if err = errors.Join(err, json.Unmarshal(text, decoded)); err != nil {
				t.Fatal(err)
			}
			results = append(results, decoded)
		})
	}
	if err := results[0].MergeResult(results[1]); err != nil {
		t.Fatal(err)
	}
	summary := results[0].Summarize()
	if summary.SuccessCount != 4040 || results[0].GeneratorCount != 2 {
		t.Errorf("got %d operations of %d generators, expected 4040 of 2", summary.SuccessCount, results[0].GeneratorCount)
	}
	checkNear(t, "p99", float64(summary.P99), 1)
	checkNear(t, "p99.9", float64(summary.P999), 100)
	results[1].Start = results[1].Start.Add(time.Second)
	if results[0].MergeResult(results[1]) == nil {
		t.Error("results with different start times were merged")
	}
}

// constantTarget acknowledges every write without storing it, so that a benchmark measures only the generator.
type constantTarget struct {
	UnsupportedTarget
	version atomic.Uint64
}

func (c *constantTarget) Write(context.Context, *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	return &keelsonv1.WriteResponse{Version: c.version.Add(1)}, nil
}

func (c *constantTarget) Close() error { return nil }

// BenchmarkGenerator reports the highest rate of 512-byte puts that the generator can draw, check and record.
func BenchmarkGenerator(b *testing.B) {
	for name, options := range map[string]Options{"closed": {Concurrency: 64}, "open": {Rate: 2e6}} {
		b.Run(name, func(b *testing.B) {
			options.Duration = time.Second
			for b.Loop() {
				workload, _ := NewWorkload(Parameters{Name: "kv-write"})
				start := time.Now()
				result, err := Run(b.Context(), workload, []Target{&constantTarget{}}, options)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(result.Summarize().SuccessCount)/time.Since(start).Seconds(), "ops/s")
			}
		})
	}
}
