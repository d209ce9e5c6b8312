package workflow

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// scriptedStream lets a test play the node.
type scriptedStream struct {
	toWorker   chan *keelsonv1.NodeBatch
	fromWorker chan *keelsonv1.WorkerBatch
}

func (s scriptedStream) Send(batch *keelsonv1.WorkerBatch) {
	s.fromWorker <- &keelsonv1.WorkerBatch{
		Results: slices.Clone(batch.Results), StepRequests: batch.StepRequests, DeliveryResults: batch.DeliveryResults, ClockUs: batch.ClockUs,
		PingGracePeriodMs: batch.PingGracePeriodMs,
	}
}

func (s scriptedStream) Receive(handle func(*keelsonv1.NodeBatch)) error {
	for batch := range s.toWorker {
		handle(batch)
	}
	return errDrained
}

func (s scriptedStream) Close(error) {}

// startStream serves a stream until the test ends, and discards its registration.
func startStream(t *testing.T, worker *Worker) scriptedStream {
	stream := scriptedStream{make(chan *keelsonv1.NodeBatch), make(chan *keelsonv1.WorkerBatch, 16)}
	result := make(chan error)
	go func() { result <- worker.Serve(context.WithoutCancel(t.Context()), stream) }()
	t.Cleanup(func() {
		close(stream.toWorker)
		testutil.RequireNoError(t, <-result)
	})
	<-stream.fromWorker
	return stream
}

func TestSlowSinkReportsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := NewWorker(Config{})
		worker.RegisterSink("sink", func(context.Context, Effect) error {
			time.Sleep(500 * time.Millisecond)
			return nil
		})
		stream := startStream(t, worker)
		effects := slices.Repeat([]*keelsonv1.SinkEffect{{}}, 64)
		stream.toWorker <- &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{{Id: 1, Sink: "sink", Effects: effects}}}
		result := (<-stream.fromWorker).DeliveryResults[0]
		testutil.RequireValue(t, "the delivered count", result.DeliveredCount, 2)
		testutil.RequireValue(t, "the error", result.Error, "")
	})
}

func TestIsolatedTasksStartOneAtATimeOnAllStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startCount, released := 0, make(chan struct{})
		defer close(released)
		definition := NewType[int]("type")
		Handle(definition, NewMethod[struct{}, int]("type", "hang"), func(*Step[int], struct{}) (int, error) {
			startCount++
			<-released
			return 0, nil
		})
		worker := NewWorker(Config{})
		worker.Register(definition)
		first, second := startStream(t, worker), startStream(t, worker)
		tasks := []*keelsonv1.Task{{Id: 7, Type: "type", Method: "hang", Input: []byte("{}"), ConcurrencyLimit: 1}}
		first.toWorker <- &keelsonv1.NodeBatch{Tasks: tasks}
		request := (<-first.fromWorker).StepRequests[0]
		second.toWorker <- &keelsonv1.NodeBatch{Tasks: tasks}
		synctest.Wait()
		testutil.RequireValue(t, "the start count before the node's answer", startCount, 0)
		first.toWorker <- &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: request.Id}}}
		synctest.Wait()
		testutil.RequireValue(t, "the start count", startCount, 1)
		testutil.RequireValue(t, "the batch count of the second stream", len(second.fromWorker), 0)
		first.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{7}}
		testutil.RequireValue(t, "the task that starts after the cancellation", (<-second.fromWorker).StepRequests[0].RunTaskId, 7)
		second.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{7}}
	})
}

func TestIsolatedDeliveryThatHangsDelaysTheNextForTheEarlyLossWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := NewWorker(Config{})
		worker.RegisterSink("sink", func(ctx context.Context, _ Effect) error {
			<-ctx.Done()
			return ctx.Err()
		})
		stream, start := startStream(t, worker), time.Now()
		stream.toWorker <- &keelsonv1.NodeBatch{Deliveries: []*keelsonv1.Delivery{
			{Id: 1, Sink: "sink", Effects: []*keelsonv1.SinkEffect{{}}, ConcurrencyLimit: 1},
			{Id: 2, Sink: "sink", Effects: []*keelsonv1.SinkEffect{{}}, ConcurrencyLimit: 1},
		}}
		first := (<-stream.fromWorker).StepRequests[0]
		stream.toWorker <- &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: first.Id}}}
		testutil.RequireValue(t, "the request count of the next batch", len((<-stream.fromWorker).StepRequests), 1)
		testutil.RequireValue(t, "its delay", time.Since(start), earlyLossWindow)
		stream.toWorker <- &keelsonv1.NodeBatch{CancelledIds: []uint64{1, 2}}
	})
}

func TestResultWithVeryManyEffectsStaysWithinFieldLimit(t *testing.T) {
	definition := NewType[int]("type")
	Handle(definition, NewMethod[struct{}, int]("type", "emit"), func(step *Step[int], _ struct{}) (int, error) {
		for range wire.MaxWorkerBatchFields {
			step.Emit("sink", 0)
		}
		return 0, nil
	})
	worker := NewWorker(Config{})
	worker.Register(definition)
	stream := startStream(t, worker)
	stream.toWorker <- &keelsonv1.NodeBatch{Tasks: []*keelsonv1.Task{{Id: 7, Type: "type", Method: "emit", Input: []byte("{}")}}}
	encoded, err := (<-stream.fromWorker).MarshalVT()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, wire.CheckWorkerBatchFields(encoded))
}

func TestReceiveLoopDoesNotWaitForSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := startStream(t, NewWorker(Config{}))
		for len(stream.fromWorker) < cap(stream.fromWorker) {
			stream.fromWorker <- nil
		}
		for range 3 {
			stream.toWorker <- &keelsonv1.NodeBatch{Ping: true}
		}
		for <-stream.fromWorker == nil {
			continue
		}
	})
}
