package workflowcore

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// idCollector keeps only the IDs of the tasks and deliveries that a worker receives.
type idCollector struct {
	Output
	taskIDs, deliveryIDs []uint64
}

func (c *idCollector) SendToWorker(_ dispatch.WorkerID, batch *keelsonv1.NodeBatch) {
	for _, sent := range batch.Tasks {
		c.taskIDs = append(c.taskIDs, sent.Id)
	}
	for _, sent := range batch.Deliveries {
		c.deliveryIDs = append(c.deliveryIDs, sent.Id)
	}
}

// discardingPrimary stores nothing, so that a benchmark measures only the engine.
type discardingPrimary struct{ *memprimary.Primary }

func (p discardingPrimary) Propose(_ partition.Batch, done partition.Completion) {
	if done != nil {
		p.AddBarrier(done)
	}
}

// BenchmarkSteps measures one step of each of 64 workflows.
func BenchmarkSteps(b *testing.B) {
	for _, kind := range []string{"call", "call_without_store", "message", "call_with_effect"} {
		b.Run(kind, func(b *testing.B) { runStepBenchmark(b, kind) })
	}
}

func runStepBenchmark(b *testing.B, kind string) {
	const workflowCount = 64
	output, stored := &idCollector{}, memprimary.New(1e15)
	var primary partition.Primary = stored
	if kind == "call_without_store" {
		primary = discardingPrimary{stored}
	}
	service := NewService(Config{Items: kv.NewService(), Output: output, Entropy: rand.Reader, Now: func() time.Duration { return 0 }})
	service.StartPrimary(primary)
	service.AddWorker(1, &keelsonv1.Registration{Sinks: []string{"sink"}, Types: []*keelsonv1.WorkflowType{{Name: testType}}})
	var requests []*wire.Request
	for index := range workflowCount {
		request := makeCall(fmt.Sprint(index), "input")
		if kind == "message" {
			request = makeSend(fmt.Sprint(index), "input")
		}
		request.Session = &wire.Session{Id: uint64(index + 1), IssueTime: int64(stored.Time)}
		requests = append(requests, request)
	}
	result := &keelsonv1.TaskResult{State: []byte("state")}
	if kind == "call_with_effect" {
		result.Effects = []*keelsonv1.Effect{{Sink: "sink"}}
	}
	results := &keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{result}}
	b.ReportAllocs()
	for b.Loop() {
		for _, request := range requests {
			request.Session.Sequence++
			service.HandleRequest(primary, request, func(*wire.Response) {})
		}
		stored.Commit()
		for _, result.Id = range output.taskIDs {
			service.HandleWorkerBatch(1, results)
		}
		stored.Commit()
		for _, deliveryID := range output.deliveryIDs {
			service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{{Id: deliveryID, DeliveredCount: 1}}})
		}
		output.taskIDs, output.deliveryIDs = output.taskIDs[:0], output.deliveryIDs[:0]
	}
	if stepCount := service.GetStats().Steps; stepCount != uint64(b.N)*workflowCount {
		b.Fatalf("%d steps have run, expected %d", stepCount, b.N*workflowCount)
	}
}
