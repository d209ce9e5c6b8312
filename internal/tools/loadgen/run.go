package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// Defaults and limits of Options.
const (
	DefaultTimeout     = 5 * time.Second
	DefaultInterval    = time.Second
	DefaultMaxInFlight = 1 << 17

	maxIntervalCount = 100_000
	maxConcurrency   = 1 << 20
)

// Options configure one Run.
type Options struct {
	// Rate is the mean number of operations a second in an open loop, with Poisson arrivals. 0 selects a closed loop.
	Rate float64
	// RateChanges replace Rate at later times, in ascending order.
	RateChanges []RateChange
	// Concurrency is the number of operations in flight in a closed loop. In an open loop it is their limit, by
	// default DefaultMaxInFlight, and an operation that is due while the limit is reached counts as an error.
	Concurrency int
	// Start is the beginning of the measurement. The default is Warmup after the call.
	Start time.Time
	// Warmup is the time before Start during which operations run and are checked, but are not measured.
	Warmup   time.Duration
	Duration time.Duration
	// Stop, if set to true, ends the arrivals of an open loop before Duration has passed.
	Stop *atomic.Bool
	// Timeout bounds an operation with its retries.
	Timeout time.Duration
	// Interval is the resolution of the time series.
	Interval time.Duration
	// Seed selects the sequences of keys, values and arrival times. 0 draws a fresh seed.
	Seed uint64
	// ReportProgress, if set, is called about once a second with the totals since Start.
	ReportProgress func(elapsed time.Duration, successCount, errorCount int64)
	// ReportWrongAnswer, if set, is called for every wrong answer, on any goroutine.
	ReportWrongAnswer func(err error)
}

// RateChange sets the rate of an open loop from a time after Options.Start.
type RateChange struct {
	After time.Duration
	Rate  float64
}

// Validate returns an error that names the first option that Run would refuse.
func (o *Options) Validate() error {
	switch interval := cmp.Or(o.Interval, DefaultInterval); {
	case o.Duration <= 0:
		return fmt.Errorf("duration %v must be positive", o.Duration)
	case o.Warmup < 0 || o.Timeout < 0 || o.Interval < 0:
		return fmt.Errorf("warmup %v, timeout %v and interval %v must not be negative", o.Warmup, o.Timeout, o.Interval)
	case o.Duration/interval > maxIntervalCount:
		return fmt.Errorf("duration %v holds more than %d intervals of %v", o.Duration, maxIntervalCount, interval)
	case o.Concurrency < 0 || o.Concurrency > maxConcurrency:
		return fmt.Errorf("concurrency %d is outside the range 1 to %d", o.Concurrency, maxConcurrency)
	case o.Rate != 0 && !isValidRate(o.Rate):
		return fmt.Errorf("rate %v is outside the range %v to %v operations/s", o.Rate, minRate, maxRate)
	}
	for _, change := range o.RateChanges {
		if !isValidRate(change.Rate) {
			return fmt.Errorf("rate %v after %v is outside the range %v to %v operations/s", change.Rate, change.After, minRate, maxRate)
		}
	}
	return nil
}

// run is the state that the goroutines of one Run share.
type run struct {
	Options
	workload Workload
	targets  []Target
	recorder *recorder
	end      time.Time
	group    sync.WaitGroup
}

// Run executes workload against targets until the duration has passed and every operation has ended. Failed operations
// and wrong answers are part of the Result; see Result.CheckAnswers. If ctx is cancelled, Run returns its error.
func Run(ctx context.Context, workload Workload, targets []Target, options Options) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(targets) == 0 {
		return nil, errors.New("the client count must be at least 1")
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.Interval = min(cmp.Or(options.Interval, DefaultInterval), options.Duration)
	options.Seed = cmp.Or(options.Seed, rand.Uint64())
	if options.Rate > 0 {
		options.Concurrency = cmp.Or(options.Concurrency, DefaultMaxInFlight)
	} else {
		options.Concurrency = cmp.Or(options.Concurrency, definitions[workload.GetParameters().Name].Concurrency)
	}
	// Start is derived from time.Now, so that it carries a monotonic clock reading.
	now := time.Now()
	delay := options.Warmup
	if !options.Start.IsZero() {
		delay = options.Start.Sub(now)
	}
	options.Start = now.Add(delay)
	result := &Result{
		Workload: workload.GetParameters(), Seed: options.Seed, GeneratorCount: 1, ClientCount: len(targets),
		Rate: options.Rate, Concurrency: options.Concurrency,
		Start: options.Start.Round(0), Duration: options.Duration, Interval: options.Interval,
	}
	r := &run{Options: options, workload: workload, targets: targets, recorder: newRecorder(result)}
	r.end = options.Start.Add(options.Duration)

	wait.Sleep(ctx, delay-options.Warmup)
	if options.Rate > 0 {
		r.startOpenLoop(ctx)
	} else {
		r.startClosedLoop(ctx)
	}
	r.collectSamples()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return result, nil
}

func (r *run) startClosedLoop(ctx context.Context) {
	// Without this delay, a target that fails at once would be called in a busy loop.
	const errorDelay = time.Millisecond
	for index := range r.Concurrency {
		r.group.Go(func() {
			w := newWorker(r.targets[index%len(r.targets)], r.Seed, uint64(index))
			defer func() { w.cancelContext() }()
			buffer := r.recorder.getBuffer(index)
			for now := time.Now(); now.Before(r.end); {
				var err error
				now, err = r.measureOperation(ctx, w, buffer, now)
				if err != nil {
					if !wait.Sleep(ctx, errorDelay) {
						return
					}
					now = time.Now()
				}
			}
		})
	}
}

// measureOperation executes one operation whose latency runs from intendedTime, and returns the time at which it ended.
func (r *run) measureOperation(ctx context.Context, w *worker, buffer *sampleBuffer, intendedTime time.Time) (time.Time, error) {
	class, err := r.workload.executeOperation(w.getContext(ctx, intendedTime, r.Timeout), w)
	latency := time.Since(intendedTime)
	if err != nil {
		r.recorder.recordError(err)
		if r.ReportWrongAnswer != nil && errors.Is(err, ErrWrongAnswer) {
			r.ReportWrongAnswer(err)
		}
	}
	buffer.addSample(sample{class: class, start: intendedTime.Sub(r.Start), latency: latency, failed: err != nil})
	return intendedTime.Add(latency), err
}

// collectSamples moves samples into the result until every goroutine of the run has ended.
func (r *run) collectSamples() {
	const drainInterval, drainsPerReport = 20 * time.Millisecond, 50
	done := make(chan struct{})
	go func() {
		r.group.Wait()
		close(done)
	}()
	ticker := time.NewTicker(drainInterval)
	defer ticker.Stop()
	for drainCount := 1; ; drainCount++ {
		select {
		case <-done:
			r.recorder.drainBuffers()
			return
		case <-ticker.C:
			r.recorder.drainBuffers()
		}
		if elapsed := time.Since(r.Start); r.ReportProgress != nil && drainCount%drainsPerReport == 0 && elapsed > 0 {
			r.ReportProgress(elapsed, r.recorder.successCount, r.recorder.errorCount)
		}
	}
}
