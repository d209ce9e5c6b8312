package workflow

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestFenceAndLossOfNodeCancelContextOfStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		causes := make([]error, 2)
		definition := NewType[int]("type")
		Handle(definition, NewMethod[int, int]("type", "wait"), func(step *Step[int], index int) (int, error) {
			<-step.GetContext().Done()
			causes[index] = context.Cause(step.GetContext())
			return 0, nil
		})
		worker := NewWorker(Config{})
		worker.Register(definition)
		stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
		result := make(chan error)
		go func() { result <- worker.Serve(t.Context(), brokenStream{stream}) }()
		stream.toWorker <- &keelsonv1.NodeBatch{Tasks: []*keelsonv1.Task{
			{Id: 1, Type: "type", Method: "wait", Input: []byte("0")}, {Id: 2, Type: "type", Method: "wait", Input: []byte("1")},
		}}
		synctest.Wait()
		stream.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{1}}
		synctest.Wait()
		testutil.RequireValue(t, "the cause of the fenced step", causes[0], ErrFenced)
		testutil.RequireNoError(t, causes[1])

		close(stream.toWorker)
		testutil.RequireValue(t, "whether the stream broke", errors.Is(<-result, io.ErrUnexpectedEOF), true)
		synctest.Wait()
		testutil.RequireValue(t, "the cause of the step without a node", causes[1], ErrFenced)
	})
}

// brokenStream ends with an error instead of a drain.
type brokenStream struct{ scriptedStream }

func (s brokenStream) Receive(handle func(*keelsonv1.NodeBatch)) error {
	_ = s.scriptedStream.Receive(handle) // It always returns errDrained.
	return io.ErrUnexpectedEOF
}

// The node delivers a purge once the deadline of an abandoned delivery has passed. No code of the SDK follows its check, so
// the pause is the first statement of the handler.
func TestConsumerPausedAfterItsCheckGetsNoChangeAfterPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume, handled := make(chan struct{}), make(chan Change, 2)
		worker := NewWorker(Config{})
		worker.RegisterSubscription("subscription", Subscription{HandleChanges: func(_ context.Context, _ string, changes []Change) error {
			if !changes[0].Purged {
				<-resume
			}
			handled <- changes[0]
			return nil
		}})
		stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
		go func() { _ = worker.Serve(t.Context(), stream) }()
		deadline := (<-stream.fromWorker).ClockUs + time.Minute.Microseconds()
		stream.toWorker <- &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{
			{Id: 1, Subscription: "subscription", Changes: []*keelsonv1.Change{{Version: 1}}, RequestDeadlineUs: deadline},
		}}
		time.Sleep(time.Minute)
		stream.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{1}, Deliveries: []*keelsonv1.Delivery{
			{Id: 2, Subscription: "subscription", Changes: []*keelsonv1.Change{{Version: 2, Purged: true}}},
		}}
		time.Sleep(time.Second)
		close(resume)
		var violation error
		if first, second := <-handled, <-handled; first.Purged && !second.Purged {
			violation = errors.New("the consumer has handled version 1 after the purge with version 2")
		}
		close(stream.toWorker)
		knownbug.ExpectFailure(t, violation)
	})
}

func TestCancelledOrExpiredWorkDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startCount atomic.Int32
		definition := NewType[int]("type")
		Handle(definition, NewMethod[int, int]("type", "method"), func(*Step[int], int) (int, error) { return int(startCount.Add(1)), nil })
		definition.SetRun(func(context.Context, *Resident[int]) error { startCount.Add(1); return nil })
		worker := NewWorker(Config{})
		worker.Register(definition)
		worker.RegisterSubscription("subscription", Subscription{
			HandleChanges: func(context.Context, string, []Change) error { startCount.Add(1); return nil },
		})
		stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
		go func() { _ = worker.Serve(t.Context(), stream) }()
		now := (<-stream.fromWorker).ClockUs
		stream.toWorker <- &keelsonv1.NodeBatch{
			Tasks: []*keelsonv1.Task{
				{Id: 1, Type: "type", Method: "method", Input: []byte("0")},
				{Id: 2, Type: "type", Kind: keelsonv1.TaskKind_TASK_KIND_RUN},
				{Id: 3, Type: "type", Method: "method", Input: []byte("0"), RequestDeadlineUs: now},
			},
			Deliveries:   []*keelsonv1.Delivery{{Id: 4, Subscription: "subscription", Changes: []*keelsonv1.Change{{}}, RequestDeadlineUs: now}},
			CancelledIds: []uint64{1, 2},
		}
		for range 4 {
			batch := <-stream.fromWorker
			for _, result := range batch.Results {
				testutil.RequireValue(t, "whether the task has failed", result.Error != "", true)
				testutil.RequireValue(t, "whether it has missed its deadline, with a clock reading", result.MissedDeadline && batch.ClockUs != 0, result.Id == 3)
			}
		}
		testutil.RequireValue(t, "the number of handlers that have started", startCount.Load(), 0)
		close(stream.toWorker)
	})
}

func TestLateSuccessCountsUnlessHandlerCanHaveSeenCancellation(t *testing.T) {
	for name, test := range map[string]struct {
		handle        func(ctx context.Context)
		expectedCount uint32
	}{
		"waits for Done": {func(ctx context.Context) { <-ctx.Done() }, 0},
		"waits for a child": {func(ctx context.Context) {
			child, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			<-child.Done()
		}, 0},
		"polls Err": {func(ctx context.Context) {
			for ctx.Err() == nil {
				time.Sleep(time.Second)
			}
		}, 0},
		"polls Cause": {func(ctx context.Context) {
			for context.Cause(ctx) == nil {
				time.Sleep(time.Second)
			}
		}, 0},
		"checks Err only at its start": {func(ctx context.Context) {
			if ctx.Err() == nil {
				time.Sleep(time.Minute)
			}
		}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			worker := NewWorker(Config{})
			worker.RegisterSink("sink", func(ctx context.Context, _ Effect) error { test.handle(ctx); return nil })
			worker.RegisterSubscription("subscription", Subscription{
				HandleChanges: func(ctx context.Context, _ string, _ []Change) error { test.handle(ctx); return nil },
			})
			stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
			go func() { _ = worker.Serve(t.Context(), stream) }()
			defer close(stream.toWorker)
			stream.toWorker <- &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{
				{Id: 3, Sink: "sink", Effects: []*keelsonv1.SinkEffect{{}}, RequestTimeoutMs: 600_000},
				{Id: 1, Sink: "sink", Effects: []*keelsonv1.SinkEffect{{}}}, {Id: 2, Subscription: "subscription", Changes: []*keelsonv1.Change{{}}},
			}}
			time.Sleep(time.Second)
			stream.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{1, 2, 3}}
			for resultCount := 0; resultCount < 3; {
				for _, result := range (<-stream.fromWorker).DeliveryResults {
					resultCount++
					testutil.RequireValue(t, "the delivered count of a handler that "+name, result.DeliveredCount, test.expectedCount)
					testutil.RequireValue(t, "whether it counts after the cancellation", result.CountsAfterCancellation, true)
				}
			}
		})
	}
}

// The sink has ended its only use of the context before the cancellation, but the SDK cannot tell that.
func TestLateSuccessCountsAfterEarlierUseOfContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	watched := &watchedContext{Context: ctx}
	_, cancelChild := context.WithCancel(watched)
	cancelChild()
	cancel()
	knownbug.ExpectFailure(t, watched.checkResult(nil))
}

func TestSuspendCountsTowardsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startCount, suspendedTime atomic.Int64
		worker := NewWorker(Config{})
		worker.readSuspendedTime = func() time.Duration { return time.Duration(suspendedTime.Load()) }
		worker.sinks["sink"] = func(context.Context, Effect) ([]byte, error) { startCount.Add(1); return nil, nil }
		worker.RegisterSubscription("subscription", Subscription{
			HandleChanges: func(context.Context, string, []Change) error { startCount.Add(1); return nil },
		})
		stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
		go func() { _ = worker.Serve(t.Context(), stream) }()
		deadline := (<-stream.fromWorker).ClockUs + time.Minute.Microseconds()
		suspendedTime.Store(int64(time.Hour))
		for _, expectedCount := range []int64{0, 2} {
			stream.toWorker <- &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{
				{Id: 1, Sink: "sink", Effects: []*keelsonv1.SinkEffect{{}}, RequestTimeoutMs: 60_000, RequestDeadlineUs: deadline},
				{Id: 2, Subscription: "subscription", Changes: []*keelsonv1.Change{{}}, RequestDeadlineUs: deadline},
			}}
			<-stream.fromWorker
			deadline = (<-stream.fromWorker).ClockUs + time.Minute.Microseconds()
			testutil.RequireValue(t, "the number of handlers that have started", startCount.Load(), expectedCount)
		}
		close(stream.toWorker)
	})
}
