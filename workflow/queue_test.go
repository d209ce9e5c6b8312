package workflow

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// runTasks sends taskCount tasks for each handler, in the order of the handlers, and waits for their results.
func runTasks(t *testing.T, measureLatency func() time.Duration, taskCount int, handlers ...func()) (gracePeriodCount int) {
	definition, batch := NewType[int]("type"), &keelsonv1.NodeBatch{}
	for index, handler := range handlers {
		method := string(rune('a' + index))
		Handle(definition, NewMethod[struct{}, int]("type", method), func(*Step[int], struct{}) (int, error) {
			handler()
			return 0, nil
		})
		for range taskCount {
			batch.Tasks = append(batch.Tasks, &keelsonv1.Task{Id: uint64(len(batch.Tasks) + 1), Type: "type", Method: method, Input: []byte("{}")})
		}
	}
	worker := NewWorker(Config{})
	worker.Register(definition)
	worker.queue.minWindow, worker.queue.measureLatency = minWindowPerProcessor, measureLatency
	stream := startStream(t, worker)
	stream.toWorker <- batch
	for range batch.Tasks {
		for (<-stream.fromWorker).PingGracePeriodMs != 0 {
			gracePeriodCount++
		}
	}
	time.Sleep(time.Minute) // runTurns returns.
	return gracePeriodCount
}

// simulatedProcessor gives time slices to its users in the order of their arrival.
type simulatedProcessor chan struct{}

const timeSlice = 10 * time.Millisecond

func (p simulatedProcessor) compute(duration time.Duration) {
	p <- struct{}{}
	time.Sleep(duration)
	<-p
}

func (p simulatedProcessor) measureLatency() time.Duration {
	startTime := time.Now()
	p.compute(0)
	return time.Since(startTime)
}

func TestHandlersThatComputeStartFewAtATimeAndDelayNoOtherMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount, sliceCount = 1000, 5
		processor, startTime := make(simulatedProcessor, 1), time.Now()
		var blocked sync.WaitGroup
		blocked.Add(taskCount)
		var runningCount atomic.Int64
		runTasks(t, processor.measureLatency, taskCount, func() {
			if count := runningCount.Add(1); count > taskCount/10 {
				t.Errorf("%d handlers compute at once, expected at most %d", count, taskCount/10)
			}
			defer runningCount.Add(-1)
			for range sliceCount {
				processor.compute(timeSlice)
			}
		}, func() {
			blocked.Done()
			if blocked.Wait(); time.Since(startTime) > 20*time.Second {
				t.Errorf("the handlers that block have all started after %v, expected at most 20s", time.Since(startTime))
			}
		})
	})
}

func TestHandlersThatWaitForEachOtherStartAtAnyLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 100
		var started sync.WaitGroup
		started.Add(taskCount)
		var latency time.Duration
		measureLatency := func() time.Duration {
			latency += maxLatencyRise
			return latency
		}
		runTasks(t, measureLatency, taskCount, func() {
			started.Done()
			started.Wait()
		})
	})
}

func TestHandlerThatEndsItsGoroutineLeavesTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		runTasks(t, func() time.Duration { return 0 }, 100, func() {
			if delay := time.Since(startTime); delay != 0 {
				t.Errorf("a handler has waited %v, expected no wait", delay)
			}
			runtime.Goexit()
		})
		testutil.RequireValue(t, "the time of the last result", time.Since(startTime), time.Minute)
	})
}

func TestHandlersThatComputeAfterBlockingStartGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 2000
		processor := make(simulatedProcessor, 1)
		var runningCount atomic.Int64
		gracePeriodCount := runTasks(t, processor.measureLatency, taskCount, func() {
			if count := runningCount.Add(1); count > taskCount/10 {
				t.Errorf("%d handlers run at once, expected at most %d", count, taskCount/10)
			}
			defer runningCount.Add(-1)
			time.Sleep(200 * time.Millisecond)
			for range 5 {
				processor.compute(timeSlice)
			}
		})
		testutil.RequireValue(t, "whether the worker has asked for a grace period", gracePeriodCount > 0, true)
	})
}

func TestExecutionNearItsTimeoutStartsLastOrAtItsCancellation(t *testing.T) {
	l := &lane{window: 3, maxWait: time.Minute}
	newStartQueue().backlogged.PushLink(&l.link, l)
	late, cancelled, recent := &execution{}, &execution{}, &execution{arrivalTime: time.Now()}
	cancelled.cancelled.Store(true)
	for _, next := range []*execution{cancelled, late, recent} {
		l.waiting.PushLink(&next.laneLink, next)
	}
	for _, expected := range []*execution{cancelled, recent, late} {
		testutil.RequireValue(t, "the next execution", l.takeNext(), expected)
	}
}
