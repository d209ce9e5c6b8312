package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeState(state string) *keelsonv1.TaskResult {
	return &keelsonv1.TaskResult{State: []byte(state)}
}

func TestStepsPipelineAndReplyAfterCommit(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	first, second := f.submitRequest(makeCall("a", "")), f.submitRequest(makeCall("a", ""))
	testutil.RequireValue(f, "the task count before the confirmation", len(f.tasks), 0)
	sent := f.takeTask()
	version := f.primary.GetNextVersion()
	f.finishTask(sent, &keelsonv1.TaskResult{
		State: []byte("1"), Effects: []*keelsonv1.Effect{{Sink: "sink"}}, Timers: []*keelsonv1.TimerChange{f.makeTimer("t", time.Hour)},
	})
	testutil.RequireValue(f, "the entry count", f.primary.GetNextVersion()-version, 1)
	testutil.RequireValue(f, "the state of the next task", string(f.tasks[0].State), "1")
	if first.Response != nil || len(f.deliveries) > 0 {
		t.Fatal("a reply or an effect left before the commit")
	}
	f.failOver(false)
	f.expectCode(first, wire.Code_CODE_INTERRUPTED)
	f.expectCode(second, wire.Code_CODE_NOT_PRIMARY)
	f.advanceTime(2 * time.Hour)
	testutil.RequireValue(f, "the delivery count", len(f.deliveries), 0)
	f.expectIdle()
}

// The result of activation 1 is delayed until activation 2 has only read.
func TestFenceRisesAtActivation(t *testing.T) {
	for name, fence := range map[string]func(*fixture){
		"timeout":  func(f *fixture) { f.advanceTime(6 * time.Second) },
		"failover": func(f *fixture) { f.failOver(false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			f.submitRequest(makeCall("a", ""))
			stale := f.takeTask()
			fence(f)
			testutil.RequireValue(f, "the cancellation of the task", slices.Contains(f.cancelledIDs, stale.Id), true)
			testutil.RequireValue(f, "the stuck handler count", len(f.service.ListStuckHandlers(0)), 1)
			if number := f.runCall("a", &keelsonv1.TaskResult{}).Call.ActivationNumber; number <= stale.ActivationNumber {
				t.Fatalf("activation number %d follows %d", number, stale.ActivationNumber)
			}
			f.finishTask(stale, &keelsonv1.TaskResult{State: []byte("stale"), Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
			f.advanceTime(time.Second)
			testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
			testutil.RequireValue(f, "the rejected result count", f.service.GetStats().RejectedResults, 1)
			testutil.RequireValue(f, "the stuck handler count", len(f.service.ListStuckHandlers(0)), 0)
		})
	}
}

func TestRepeatedRequestRunsOnce(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	makeRequest := func(input string) *wire.Request {
		request := makeCall("a", input)
		request.Call.RequestId = "request"
		return request
	}
	first, concurrent := f.submitRequest(makeRequest("x")), f.submitRequest(makeRequest("x"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{State: []byte("1"), Output: []byte("output")})
	f.advanceTime(0)
	f.failOver(false)
	for _, result := range []*reply{first, concurrent, f.submitRequest(makeRequest("x"))} {
		f.expectCode(result, wire.Code_CODE_OK)
		testutil.RequireValue(f, "the output", string(result.Call.Output), "output")
	}
	f.expectCode(f.submitRequest(makeRequest("y")), wire.Code_CODE_INVALID_ARGUMENT)
	testutil.RequireValue(f, "the task count", len(f.tasks), 0)
}

func TestStepRunsAgainAfterConflict(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	result := f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{{TaskId: sent.Id, Scan: &keelsonv1.ScanRequest{}}}})
	f.finishLoads()
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: "phantom"}}}
	f.items.HandleWrite(f.primary, &wire.Request{Write: &keelsonv1.WriteRequest{PartitionKey: "a", RequestId: "r", Mutations: []*keelsonv1.Mutation{put}}},
		func(*wire.Response) {})
	f.finishLoads()
	f.finishTask(sent, makeState("stale"))
	f.finishTask(f.takeTask(), makeState("current"))
	f.expectCode(result, wire.Code_CODE_OK)
	testutil.RequireValue(f, "the state", string(f.describeWorkflow("a").State), "current")
}

func TestCallWaitsForWorkerOfItsTable(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Tables = []string{"other"} })
	refused := f.submitRequest(makeCall("a", ""))
	f.advanceTime(2 * activation.WorkerWaitTimeout)
	f.expectCode(refused, wire.Code_CODE_UNAVAILABLE)
	testutil.RequireValue(f, "the requested type", f.requestedNames[0], testType)
	f.expectIdle()
	f.submitRequest(makeCall("a", ""))
	f.addWorker(2)
	testutil.RequireValue(f, "the worker", f.takeTask().worker, 2)
}

func TestCallMovesAfterWorkerLossAndDrain(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	result := f.submitRequest(makeCall("a", ""))
	lost := f.takeTask()
	f.addWorker(2)
	f.service.RemoveWorker(1)
	moved := f.takeTask()
	testutil.RequireValue(f, "the rise of the activation number", moved.ActivationNumber > lost.ActivationNumber, true)
	f.addWorker(3)
	f.service.DrainWorker(2)
	f.submitRequest(makeCall("a", ""))
	testutil.RequireValue(f, "the drained worker count during a step", len(f.drainedWorkers), 0)
	f.finishTask(moved, makeState("1"))
	f.expectCode(result, wire.Code_CODE_OK)
	testutil.RequireValue(f, "the drained worker count", len(f.drainedWorkers), 1)
	testutil.RequireValue(f, "the worker", f.takeTask().worker, 3)
}

func TestActivationsSpreadToJoiningWorker(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	var counts [3]int
	for round := range 2 {
		counts = [3]int{}
		for index := range 200 {
			f.submitRequest(makeCall(fmt.Sprint(index), ""))
			sent := f.takeTask()
			counts[sent.worker]++
			f.finishTask(sent, makeState("1"))
		}
		if round == 0 {
			f.addWorker(2)
		}
	}
	if counts[2] < 90 || counts[2] > 110 {
		t.Fatalf("the workers ran %v steps, expected about 100 each", counts[1:])
	}
}

func TestNewMethodGoesToWorkerThatHasIt(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("1"))
	f.addWorker(2, func(registration *keelsonv1.Registration) { registration.Types[0].Methods = []string{"method", "new"} })
	request := makeCall("a", "")
	request.Call.Method = "new"
	f.submitRequest(request)
	testutil.RequireValue(f, "the worker", f.takeTask().worker, 2)
}

func TestMemoryIsBounded(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 2000 {
		// Only workflows that run twice can use the whole limit.
		f.runCall(fmt.Sprint(index/2), &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("t", time.Hour)}})
	}
	testutil.RequireValue(f, "the live activation count", f.service.GetStats().LiveActivations, 200)
	f.advanceTime(time.Minute)
	testutil.RequireValue(f, "the instance count", f.countInstances(), 0)
	f.storeMessages(20, 1<<20)
	f.advanceTime(0)
	testutil.RequireValue(f, "the count of large tasks", len(f.tasks), dispatch.MaxBudgetBytes>>20)
	f.finishTask(f.tasks[0], makeState("1"))
	testutil.RequireValue(f, "the count of large tasks after a result", len(f.tasks), dispatch.MaxBudgetBytes>>20+1)
}

func TestInvalidInputChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for _, request := range []*wire.Request{
		makeCall("", ""), makeCall(strings.Repeat("x", 1025), ""), makeSend("a", strings.Repeat("x", 1<<20+1)),
		{Call: &keelsonv1.CallRequest{Type: "a\x00", Id: "a", Method: "m"}}, {Send: &keelsonv1.SendRequest{Type: testType, Id: "a"}},
		{Workflow: &wire.Invocation{Method: "Unknown"}}, {Workflow: &wire.Invocation{Method: MethodDescribe, Body: []byte{0xff}}},
	} {
		f.expectCode(f.submitRequest(request), wire.Code_CODE_INVALID_ARGUMENT)
	}
	for _, result := range []*keelsonv1.TaskResult{
		{State: make([]byte, 1<<20+1)}, {Effects: []*keelsonv1.Effect{{}}}, {Timers: []*keelsonv1.TimerChange{{Name: "\x00", Method: "m"}}},
		{Mutations: []*keelsonv1.Mutation{{}}}, {Disposition: 7}, {Effects: slices.Repeat([]*keelsonv1.Effect{{Sink: "s"}}, record.MaxStepChanges+1)},
	} {
		f.expectCode(f.runCall("a", result), wire.Code_CODE_HANDLER_FAILED)
	}
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
}

func TestListPagesAndFilters(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for _, workflowID := range []string{"a", "b", "c", "d"} {
		f.runCall(workflowID, makeState("1"))
	}
	f.runCall("b", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_COMPLETE})
	f.runCall("c", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	listIDs := func(request *keelsonv1.ListRequest) (identifiers string) {
		for page := (&keelsonv1.ListResponse{}); ; request.PageToken = page.NextPageToken {
			f.queryMethod(MethodList, request, page)
			for _, summary := range page.Workflows {
				identifiers += summary.Id
			}
			if page.NextPageToken == "" {
				return identifiers
			}
		}
	}
	testutil.RequireValue(f, "the list", listIDs(&keelsonv1.ListRequest{Limit: 1, Type: testType}), "abd")
	testutil.RequireValue(f, "the completed workflows", listIDs(&keelsonv1.ListRequest{Status: record.StatusCompleted}), "b")
	testutil.RequireValue(f, "the list of another type", listIDs(&keelsonv1.ListRequest{Type: "tes"}), "")
	f.expectCode(f.invokeMethod(MethodList, &keelsonv1.ListRequest{PageToken: "x"}), wire.Code_CODE_INVALID_ARGUMENT)
}

func TestPipelineWaitsForCommits(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for range 100 {
		f.submitRequest(makeSend("a", ""))
	}
	f.advanceTime(0)
	stepCount := 0
	for ; len(f.tasks) > stepCount; stepCount++ {
		f.finishTask(f.tasks[stepCount], &keelsonv1.TaskResult{State: make([]byte, 1<<20)})
	}
	testutil.RequireValue(f, "the count of uncommitted steps", stepCount, activation.MaxUncommittedBytes>>20)
	f.advanceTime(0)
	testutil.RequireValue(f, "the task count after the commit", len(f.tasks), stepCount+1)
}

func TestCallOutlastsSessionRetention(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 600_000 })
	request := makeCall("slow", "")
	response, step := f.submitRequest(request), f.takeTask()
	f.advanceTime(4 * time.Minute)
	// This write discards the session records of the time at which the call was issued.
	f.runCall("other", &keelsonv1.TaskResult{State: []byte("other")})
	retry := f.submitRequest(&wire.Request{Call: request.Call, Session: request.Session, Retry: true})
	f.finishTask(step, &keelsonv1.TaskResult{State: []byte("slow")})
	f.expectCode(response, wire.Code_CODE_OK)
	f.expectCode(retry, wire.Code_CODE_OUTCOME_UNKNOWN)
	f.expectCode(f.submitRequest(&wire.Request{Call: request.Call, Session: request.Session, Retry: true}), wire.Code_CODE_OUTCOME_UNKNOWN)
	testutil.RequireValue(f, "step count", f.describeWorkflow("slow").StepCount, 1)
}

func TestReturnedHandlerIsNotStuckAfterAFailover(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	f.delaysLoads = true
	f.finishTask(sent, &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	testutil.RequireValue(f, "the count of loads for the result", f.primary.CountLoads(), 1)
	f.failOver(false)
	f.advanceTime(time.Minute)
	testutil.RequireValue(f, "the count of stuck handlers", len(f.service.ListStuckHandlers(time.Second)), 0)
}
