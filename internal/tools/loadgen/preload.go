package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// keyTimeout bounds the preload or the verification of one key.
	keyTimeout = time.Minute
	// A pass uses at most this many clients, so that its requests share system calls.
	maxPassClientCount = 8
	overloadDelay      = 100 * time.Millisecond
)

// KeyPassOptions configure a pass over the keys of a workload.
type KeyPassOptions struct {
	// Concurrency is the number of keys in progress. The default is the workload's.
	Concurrency int
	// The pass visits the keys whose index modulo GeneratorCount is GeneratorIndex. The default is all keys.
	GeneratorIndex, GeneratorCount int
	// IsSelected, if not nil, restricts the pass to the partition keys for which it returns true.
	IsSelected func(key string) bool
}

// Preload writes the initial data of workload. It retries after an overload, and stops at any other error.
func Preload(ctx context.Context, workload Workload, targets []Target, options KeyPassOptions) error {
	if err := visitKeys(ctx, workload.GetParameters(), targets, options, workload.preloadKey); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// PreloadInRounds writes the data of a tracking workload in passes over all shipments. A write holds at most
// eventsPerWrite events, and the writes of a shipment are spread evenly over the rounds, so that a store receives them
// as far apart as it would in production. It calls reportProgress after each round.
func PreloadInRounds(
	ctx context.Context, workload Workload, targets []Target, options KeyPassOptions, eventsPerWrite int,
	reportProgress func(round, roundCount int),
) error {
	tracking, found := workload.(*trackingWorkload)
	if !found || eventsPerWrite < 1 {
		return fmt.Errorf("cannot preload workload %q with %d events in a write", workload.GetParameters().Name, eventsPerWrite)
	}
	countWrites := func(eventCount int) int { return (eventCount + eventsPerWrite - 1) / eventsPerWrite }
	roundCount := countWrites(2*tracking.ItemCount - 1)
	for round := range roundCount {
		err := visitKeys(ctx, tracking.Parameters, targets, options, func(ctx context.Context, w *worker, index uint64) error {
			eventCount := tracking.getPreloadedEventCount(index)
			// The phase differs among shipments with one event count, so that all rounds have the same size.
			writeCount, phase := countWrites(eventCount), int(index)/(2*tracking.ItemCount-1)%roundCount
			first, end := (round*writeCount+phase)/roundCount, ((round+1)*writeCount+phase)/roundCount
			if first == end {
				return nil
			}
			return tracking.preloadEvents(ctx, w, index, first*eventsPerWrite, min(end*eventsPerWrite, eventCount))
		})
		if err != nil {
			return fmt.Errorf("preload round %d of %d: %w", round+1, roundCount, err)
		}
		reportProgress(round+1, roundCount)
	}
	return nil
}

// Verify runs the checks that need all operations to have ended: it reads keys back, and compares counters with the
// acknowledged increments.
func Verify(ctx context.Context, workload Workload, targets []Target, options KeyPassOptions) error {
	verifier, found := workload.(keyVerifier)
	if !found {
		return nil
	}
	if err := visitKeys(ctx, workload.GetParameters(), targets, options, verifier.verifyKey); err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	return nil
}

// VerifyWrites reads back the status and the newest event of every shipment to which workload has an acknowledged write,
// and returns their number. Only the tracking workloads have shipments.
func VerifyWrites(ctx context.Context, workload Workload, targets []Target, concurrency int) (keyCount int64, _ error) {
	tracking, found := workload.(*trackingWorkload)
	if !found {
		return 0, fmt.Errorf("workload %q does not record its writes", workload.GetParameters().Name)
	}
	parameters := tracking.Parameters
	parameters.KeyCount += maxArrivalCount
	owned := KeyPassOptions{Concurrency: concurrency, GeneratorIndex: int(parameters.OwnerIndex), GeneratorCount: int(parameters.OwnerCount)}
	var verifiedCount atomic.Int64
	err := visitKeys(ctx, parameters, targets, owned, func(ctx context.Context, w *worker, index uint64) error {
		if tracking.getHistory(index).newestEvent.Load() == 0 {
			return nil
		}
		if err := tracking.getStatus(ctx, w, index); err != nil {
			return err
		}
		if err := tracking.scanEvents(ctx, w, index); err != nil {
			return err
		}
		verifiedCount.Add(1)
		return nil
	})
	if err != nil {
		err = fmt.Errorf("verify the writes: %w", err)
	}
	return verifiedCount.Load(), err
}

// VerifyPreload reads back the status and every preloaded event of the shipments that options selects, and returns their
// number. Only the tracking workloads have shipments.
func VerifyPreload(ctx context.Context, workload Workload, targets []Target, options KeyPassOptions) (keyCount int64, _ error) {
	tracking, found := workload.(*trackingWorkload)
	if !found {
		return 0, fmt.Errorf("workload %q has no shipments", workload.GetParameters().Name)
	}
	var verifiedCount atomic.Int64
	err := visitKeys(ctx, tracking.Parameters, targets, options, func(ctx context.Context, w *worker, index uint64) error {
		if err := tracking.getStatus(ctx, w, index); err != nil {
			return err
		}
		if err := tracking.scanPreloadedEvents(ctx, w, index); err != nil {
			return err
		}
		verifiedCount.Add(1)
		return nil
	})
	if err != nil {
		err = fmt.Errorf("verify the preload: %w", err)
	}
	return verifiedCount.Load(), err
}

func visitKeys(
	ctx context.Context, parameters Parameters, targets []Target, options KeyPassOptions,
	visit func(context.Context, *worker, uint64) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	targets = targets[:min(len(targets), maxPassClientCount)]
	stride := uint64(max(options.GeneratorCount, 1))
	var visitCount atomic.Uint64
	for workerIndex := range cmp.Or(options.Concurrency, definitions[parameters.Name].Concurrency) {
		group.Go(func() error {
			w := newWorker(targets[workerIndex%len(targets)], rand.Uint64(), uint64(workerIndex))
			defer func() { w.cancelContext() }()
			for ctx.Err() == nil {
				index := (visitCount.Add(1)-1)*stride + uint64(options.GeneratorIndex)
				if index >= parameters.KeyCount {
					return nil
				}
				if options.IsSelected != nil && !options.IsSelected(parameters.formatKey(index)) {
					continue
				}
				keyContext := w.getContext(ctx, time.Now(), keyTimeout)
				err := visit(keyContext, w, index)
				for isOverloadError(err) && wait.Sleep(keyContext, overloadDelay) {
					err = visit(keyContext, w, index)
				}
				if err != nil {
					return fmt.Errorf("key %q: %w", parameters.formatKey(index), err)
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// isOverloadError includes "unavailable", which is the result of an overload after an attempt with an unknown outcome.
// Repeating such a preload is harmless: a put overwrites, and a counter's bounds allow for the unknown increment.
func isOverloadError(err error) bool {
	if errors.Is(err, client.ErrResourceExhausted) || errors.Is(err, client.ErrUnavailable) {
		return true
	}
	return err != nil && (connect.CodeOf(err) == connect.CodeResourceExhausted || connect.CodeOf(err) == connect.CodeUnavailable)
}
