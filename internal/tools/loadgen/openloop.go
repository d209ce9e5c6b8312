package loadgen

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const minRate, maxRate = 0.001, 1e9

func isValidRate(rate float64) bool {
	return rate >= minRate && rate <= maxRate
}

var errInFlightLimit = errors.New("not sent: the generator reached its limit of operations in flight")

// dispatcher generates one share of the arrivals of an open loop and passes each to an idle goroutine. It never
// waits for an operation, so a slow system cannot lower the offered load.
type dispatcher struct {
	*run
	index, count int
	// rejector draws arrival times and clients, and determines the class of an operation that is not sent.
	rejector    *worker
	buffer      *sampleBuffer
	queues      []chan arrival
	maxInFlight int

	mutex sync.Mutex
	// idle is a stack, so that the goroutines in use stay few and stay in the CPU cache after a burst.
	idle []chan arrival
}

type arrival struct {
	intendedTime time.Time
	target       Target
}

func (r *run) startOpenLoop(ctx context.Context) {
	const ratePerDispatcher = 20_000
	peakRate := r.Rate
	for _, change := range r.RateChanges {
		peakRate = max(peakRate, change.Rate)
	}
	count := min(int(peakRate/ratePerDispatcher)+1, (runtime.GOMAXPROCS(0)+1)/2, r.Concurrency)
	for index := range count {
		d := &dispatcher{
			run: r, index: index, count: count, maxInFlight: r.Concurrency / count,
			rejector: newWorker(rejectingTarget{}, r.Seed, uint64(index)), buffer: r.recorder.getBuffer(index),
		}
		r.group.Go(func() { d.dispatchArrivals(ctx) })
	}
}

func (d *dispatcher) dispatchArrivals(ctx context.Context) {
	// The last part of a wait is time.Sleep, which allocates no timer but ignores ctx.
	const maxUninterruptibleSleep = 50 * time.Millisecond
	// A dispatcher that is behind yields after this many arrivals. Otherwise it would start goroutines for its whole
	// time slice while those that it has woken wait for the processor.
	const arrivalsPerYield = 128
	random := d.rejector.random
	arrivalCount := 0
	rate := d.Rate
	changes := d.RateChanges
	now := time.Now()
	for next := now; ctx.Err() == nil; {
		for len(changes) > 0 && next.Sub(d.Start) >= changes[0].After {
			rate = changes[0].Rate
			changes = changes[1:]
		}
		next = next.Add(time.Duration(random.ExpFloat64() * float64(d.count) / rate * float64(time.Second)))
		if !next.Before(d.end) || d.Stop != nil && d.Stop.Load() {
			break
		}
		if next.After(now) {
			if delay := time.Until(next); delay > maxUninterruptibleSleep {
				wait.Sleep(ctx, delay)
			} else {
				time.Sleep(delay)
			}
			now = time.Now()
			arrivalCount = 0
		} else {
			arrivalCount++
			if arrivalCount%arrivalsPerYield == 0 {
				runtime.Gosched()
			}
		}
		if queue := d.acquireQueue(ctx); queue != nil {
			queue <- arrival{intendedTime: next, target: d.targets[random.IntN(len(d.targets))]}
		} else {
			_, _ = d.measureOperation(ctx, d.rejector, d.buffer, next) // It records errInFlightLimit.
		}
	}
	d.rejector.cancelContext()
	for _, queue := range d.queues {
		close(queue)
	}
}

// acquireQueue returns the queue of an idle or new goroutine, or nil if maxInFlight goroutines are busy.
func (d *dispatcher) acquireQueue(ctx context.Context) chan arrival {
	d.mutex.Lock()
	if last := len(d.idle) - 1; last >= 0 {
		queue := d.idle[last]
		d.idle = d.idle[:last]
		d.mutex.Unlock()
		return queue
	}
	d.mutex.Unlock()
	if len(d.queues) == d.maxInFlight {
		return nil
	}
	queue := make(chan arrival, 1)
	d.queues = append(d.queues, queue)
	w := newWorker(nil, d.Seed, uint64(len(d.queues)*d.count+d.index))
	d.group.Go(func() {
		// Each deadline context locks its parent twice, so the goroutines do not share one.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for next := range queue {
			w.target = next.target
			_, _ = d.measureOperation(ctx, w, d.buffer, next.intendedTime) // It records the error.
			d.mutex.Lock()
			d.idle = append(d.idle, queue)
			d.mutex.Unlock()
		}
		w.cancelContext()
	})
	return queue
}

// rejectingTarget fails every operation with errInFlightLimit.
type rejectingTarget struct{}

func (rejectingTarget) Get(context.Context, *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	return nil, errInFlightLimit
}

func (rejectingTarget) Scan(context.Context, *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	return nil, errInFlightLimit
}

func (rejectingTarget) Write(context.Context, *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	return nil, errInFlightLimit
}

func (rejectingTarget) Call(context.Context, *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	return nil, errInFlightLimit
}

func (rejectingTarget) Send(context.Context, *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	return nil, errInFlightLimit
}

func (rejectingTarget) Close() error { return nil }
