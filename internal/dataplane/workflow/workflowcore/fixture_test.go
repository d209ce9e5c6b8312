package workflowcore

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testType = "test"

type sentTask struct {
	*keelsonv1.Task
	worker dispatch.WorkerID
}

type sentDelivery struct {
	*keelsonv1.Delivery
	worker dispatch.WorkerID
}

type sentTransfer struct {
	id      uint64
	request *wire.TransferRequest
}

// fixture is a Service on one in-memory partition. The test plays the workers and decides when batches commit.
// Every read misses, so an event that does not name a row panics.
type fixture struct {
	*testing.T
	config   Config
	service  *Service
	items    *kv.Service
	primary  *memprimary.Primary
	now      time.Duration
	sequence uint64
	// delaysLoads leaves the loads of an event pending.
	delaysLoads bool
	// sentBytes is the size of all batches for workers.
	sentBytes int

	tasks          []sentTask
	readResults    []*keelsonv1.ItemReadResult
	deliveries     []sentDelivery
	transfers      []sentTransfer
	outcomes       []*keelsonv1.StepOutcome
	cancelledIDs   []uint64
	drainedWorkers []dispatch.WorkerID
	requestedNames []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, items: kv.NewService(), primary: memprimary.New(1e15)}
	f.config = Config{
		ShardIndex: 3, Items: f.items, Output: f, Entropy: rand.Reader, Now: func() time.Duration { return f.now }, MaxIdleActivations: 200,
	}
	f.primary.SetCold(true)
	f.changeConfig(func(*Config) {})
	return f
}

// changeConfig replaces the service, which must have no worker and no work yet.
func (f *fixture) changeConfig(change func(*Config)) {
	f.primary.FinishLoads()
	change(&f.config)
	f.service = NewService(f.config)
	f.service.StartPrimary(f.primary)
}

func (f *fixture) getState() *primaryState { return f.service.primaries[f.primary.GetID()] }

func (f *fixture) getRecords() *record.Partition { return f.getState().Records }

func (f *fixture) findInstance(workflowID string) *activation.Instance {
	return f.getState().Instances.FindInstance(record.Key{Type: testType, ID: workflowID})
}

func (f *fixture) countInstances() int {
	return len(slices.Collect(f.getState().Instances.IterateInstances()))
}

func (f *fixture) SendToWorker(worker dispatch.WorkerID, batch *keelsonv1.NodeBatch) {
	batch = proto.CloneOf(batch)
	f.sentBytes += batch.SizeVT()
	f.readResults = append(f.readResults, batch.ReadResults...)
	for _, sent := range batch.Tasks {
		f.tasks = append(f.tasks, sentTask{sent, worker})
	}
	for _, sent := range batch.Deliveries {
		f.deliveries = append(f.deliveries, sentDelivery{sent, worker})
	}
	f.outcomes, f.cancelledIDs = append(f.outcomes, batch.StepOutcomes...), append(f.cancelledIDs, batch.CancelledIds...)
}

func (f *fixture) SendTransfer(transferID uint64, _ *wire.Table, request *wire.TransferRequest, _ bool) {
	f.transfers = append(f.transfers, sentTransfer{transferID, request})
}

func (f *fixture) RequestWorker(_ string, pool record.PoolKey) {
	if !slices.Contains(f.requestedNames, pool.Name) {
		f.requestedNames = append(f.requestedNames, pool.Name)
	}
}

func (f *fixture) ReportDrained(worker dispatch.WorkerID) {
	f.drainedWorkers = append(f.drainedWorkers, worker)
}

func (f *fixture) addWorker(worker dispatch.WorkerID, changes ...func(*keelsonv1.Registration)) {
	registration := &keelsonv1.Registration{
		WorkerName: "worker", Sinks: []string{"sink"},
		Types: []*keelsonv1.WorkflowType{{Name: testType, Methods: []string{"method"}, HandlerTimeoutMs: 5000, MaxAttempts: 3}},
	}
	for _, change := range changes {
		change(registration)
	}
	f.service.AddWorker(worker, registration)
}

// reply holds the response to a request. Response is nil until then.
type reply struct{ *wire.Response }

func (f *fixture) submitRequest(request *wire.Request) *reply {
	if f.sequence++; request.Session == nil {
		request.Session = &wire.Session{Id: 1, Sequence: f.sequence, IssueTime: int64(f.primary.Time)}
	}
	result := &reply{}
	f.service.HandleRequest(f.primary, request, func(response *wire.Response) {
		if result.Response != nil {
			f.Errorf("request {%v} was answered twice", request)
		}
		result.Response = proto.CloneOf(response)
	})
	f.finishLoads()
	return result
}

func (f *fixture) finishLoads() {
	if !f.delaysLoads {
		f.primary.FinishLoads()
	}
	f.service.AssertInvariants()
}

func makeCall(workflowID, input string) *wire.Request {
	return &wire.Request{Call: &keelsonv1.CallRequest{Type: testType, Id: workflowID, Method: "method", Input: []byte(input)}}
}

func makeSend(workflowID, input string) *wire.Request {
	return &wire.Request{Send: &keelsonv1.SendRequest{Type: testType, Id: workflowID, Method: "method", Input: []byte(input)}}
}

func (f *fixture) invokeMethod(method string, request proto.Message) *reply {
	body, err := proto.Marshal(request)
	if err != nil {
		f.Fatal(err)
	}
	return f.submitRequest(&wire.Request{Workflow: &wire.Invocation{Method: method, Body: body}})
}

// queryMethod commits, and decodes the successful response of an invocation.
func (f *fixture) queryMethod(method string, request, response proto.Message) {
	f.Helper()
	result := f.invokeMethod(method, request)
	f.expectCode(result, wire.Code_CODE_OK)
	if err := proto.Unmarshal(result.Body, response); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) describeWorkflow(workflowID string) *keelsonv1.DescribeResponse {
	f.Helper()
	description := &keelsonv1.DescribeResponse{}
	f.queryMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: workflowID}, description)
	return description
}

// advanceTime commits, and runs every Tick in the next duration.
func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; ; f.service.Tick() {
		f.primary.Commit()
		f.service.AssertInvariants()
		deadline := f.service.GetDeadline()
		increment := max(min(deadline, end)-f.now, 0)
		f.now, f.primary.Time = f.now+increment, f.primary.Time+clustertime.ConvertDuration(increment)
		if deadline > end {
			return
		}
	}
}

func (f *fixture) failOver(keepUncommitted bool) {
	next := f.primary.Stop(keepUncommitted)
	f.service.StopPrimary(f.primary)
	f.items.StopPrimary(f.primary)
	f.primary = next
	f.service.StartPrimary(next)
	f.finishLoads()
}

// takeTask commits, and returns the only task that has been sent.
func (f *fixture) takeTask() sentTask {
	f.Helper()
	if f.advanceTime(0); len(f.tasks) != 1 {
		f.Fatalf("%d tasks were sent, expected 1: %v", len(f.tasks), f.tasks)
	}
	sent := f.tasks[0]
	f.tasks = nil
	return sent
}

func (f *fixture) finishTask(sent sentTask, result *keelsonv1.TaskResult) {
	result.Id = sent.Id
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{result}})
	f.finishLoads()
}

// runCall runs one call with the given result.
func (f *fixture) runCall(workflowID string, result *keelsonv1.TaskResult) *reply {
	f.Helper()
	response := f.submitRequest(makeCall(workflowID, ""))
	f.finishTask(f.takeTask(), result)
	f.advanceTime(0)
	return response
}

func (f *fixture) finishDelivery(sent sentDelivery, deliveredCount int) {
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{
		DeliveryResults: []*keelsonv1.DeliveryResult{
			{Id: sent.Id, DeliveredCount: uint32(deliveredCount), Error: "the sink is down", CountsAfterCancellation: true},
		},
	})
	f.finishLoads()
}

func (f *fixture) makeTimer(name string, delay time.Duration) *keelsonv1.TimerChange {
	return &keelsonv1.TimerChange{Name: name, Method: "method", Input: []byte(name), DueTime: int64(f.primary.Time + clustertime.ConvertDuration(delay))}
}

func (f *fixture) expectCode(result *reply, code wire.Code) {
	f.Helper()
	if f.primary.Commit(); result.Response == nil || result.Code != code {
		f.Fatalf("the response is {%v}, expected %v", result.Response, code)
	}
}

// listKinds returns the kinds of the committed workflow records, without duplicates.
func (f *fixture) listKinds() string {
	var kinds []byte
	f.primary.SetCold(false)
	defer func() { f.primary.SetCold(true) }()
	f.primary.GetCommitted().TryScan(partition.Query{Range: f.primary.GetRange()}, func(key, _ []byte) bool {
		if kind := key[keys.MeasurePrefix(key)-1]; kind >= 'a' && bytes.IndexByte(kinds, kind) < 0 {
			kinds = append(kinds, kind)
		}
		return true
	})
	slices.Sort(kinds)
	return string(kinds)
}

// expectIdle requires that the service holds nothing for any workflow.
func (f *fixture) expectIdle() {
	f.Helper()
	s, stats := f.service, f.service.GetStats()
	// Each queue, instance and outbox refers to a pool.
	if outboxCount := f.getState().Outboxes.CountOutboxes(); f.countInstances()+outboxCount+stats.PoolCount+stats.RunningTasks+stats.QueuedCalls+stats.CallBytes != 0 {
		f.Fatalf("the service holds %d instances, %d outboxes, %d pools, %d tasks and %d calls, expected none",
			f.countInstances(), outboxCount, stats.PoolCount, stats.RunningTasks, stats.QueuedCalls)
	}
	testutil.RequireValue(f, "the deadline", s.GetDeadline(), job.NoDeadline)
}
