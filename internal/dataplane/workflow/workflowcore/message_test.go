package workflowcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCallFollowsEarlierMessages(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.submitRequest(makeSend("a", "1")), wire.Code_CODE_OK)
	f.expectCode(f.submitRequest(makeSend("a", "2")), wire.Code_CODE_OK)
	f.failOver(false)
	f.submitRequest(makeCall("a", "3"))
	f.addWorker(1)
	for _, expected := range []string{"1", "2", "3"} {
		sent := f.takeTask()
		testutil.RequireValue(f, "the input", string(sent.Input), expected)
		f.finishTask(sent, makeState(expected))
	}
	f.advanceTime(time.Minute)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "alw")
	f.expectIdle()
}

func TestDueTimerCanBeCancelled(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("cancelled", time.Second), f.makeTimer("moved", time.Second)}})
	f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	f.advanceTime(2 * time.Second)
	f.finishTask(sent, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: "cancelled", Cancel: true}, f.makeTimer("moved", time.Hour)}})
	f.failOver(true)
	f.advanceTime(time.Hour - time.Microsecond)
	testutil.RequireValue(f, "the task count before the due time", len(f.tasks), 0)
	f.advanceTime(time.Millisecond)
	sent = f.takeTask()
	testutil.RequireValue(f, "the input", string(sent.Input), "moved")
	f.finishTask(sent, makeState("1"))
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestFailingTimerParksAndLosesNothing(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("first", time.Second), f.makeTimer("second", time.Minute)}})
	for attempt, delay := range []time.Duration{time.Second, dispatch.InitialBackoff, 2 * dispatch.InitialBackoff} {
		f.advanceTime(delay - time.Millisecond)
		testutil.RequireValue(f, "the task count during the backoff", len(f.tasks), 0)
		f.advanceTime(time.Millisecond)
		sent := f.takeTask()
		testutil.RequireValue(f, "the failure count", int(sent.FailureCount), attempt)
		f.finishTask(sent, &keelsonv1.TaskResult{Error: "the cause"})
	}
	f.submitRequest(makeSend("a", "inbox"))
	f.advanceTime(time.Hour)
	f.expectIdle()
	description := f.describeWorkflow("a")
	testutil.RequireValue(f, "the description", fmt.Sprint(description.Status, description.InboxCount, description.TimerCount, " ", description.LastError),
		"WORKFLOW_STATUS_PARKED 1 2 method: the cause")
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	for _, expected := range []string{"first", "inbox", "second"} {
		sent := f.takeTask()
		testutil.RequireValue(f, "the input", string(sent.Input), expected)
		f.finishTask(sent, makeState(expected))
	}
}

func TestFullInboxRefusesAndCancelEmptiesIt(t *testing.T) {
	f := newFixture(t)
	for range record.MaxInboxMessages {
		f.submitRequest(makeSend("a", ""))
	}
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "cil")
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_FAILED_PRECONDITION)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	testutil.RequireValue(f, "the stored kinds after the deletion", f.listKinds(), "cil")
	testutil.RequireValue(f, "the dead letter count", f.describeWorkflow("a").DeadLetterCount, record.MaxInboxMessages)
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
}

func TestDeletionWithoutDeadLettersLeavesNoRecord(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeSend("a", ""))
	f.finishTask(f.takeTask(), makeState("1"))
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	testutil.RequireValue(f, "the stored kinds, of which the partition owns the only one", f.listKinds(), "a")
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_NOT_FOUND)
}

func TestDeletionKeepsDelayedMessages(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	delayed := makeSend("a", "delayed")
	delayed.Send.Delay = durationpb.New(time.Hour)
	f.submitRequest(delayed)
	f.runCall("a", &keelsonv1.TaskResult{State: []byte("old"), Timers: []*keelsonv1.TimerChange{f.makeTimer("t", time.Minute)}})
	f.runCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.advanceTime(time.Hour)
	sent := f.takeTask()
	testutil.RequireValue(f, "the input and the state", string(sent.Input)+string(sent.State), "delayed")
	f.finishTask(sent, &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.advanceTime(0)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
}

func TestFailingSinkDelaysOnlyItsEffects(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = []string{"down", "up"} })
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "down"}, {Sink: "down"}, {Sink: "absent"}}})
	first := f.deliveries[0]
	f.finishDelivery(first, 1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "down"}, {Sink: "up"}}})
	testutil.RequireValue(f, "the sink of the next delivery", f.deliveries[1].Sink, "up")
	f.finishDelivery(f.deliveries[1], 1)
	f.failOver(true)
	testutil.RequireValue(f, "the undelivered effect count", f.service.GetStats().UndeliveredEffects, 3)
	f.advanceTime(dispatch.InitialBackoff)
	testutil.RequireValue(f, "the idempotency key of the retry", f.deliveries[2].Effects[0].IdempotencyKey, first.Effects[1].IdempotencyKey)
	testutil.RequireValue(f, "the effect count of the retry", len(f.deliveries[2].Effects), 1)
	testutil.RequireValue(f, "the request for the absent sink", slices.Contains(f.requestedNames, "absent"), true)
}

func TestScheduleBoundsWorkInMemory(t *testing.T) {
	f := newFixture(t)
	const workflowCount = 3 * dispatch.MaxPermits
	for index := range workflowCount {
		f.submitRequest(makeSend(fmt.Sprint(index), ""))
	}
	f.advanceTime(time.Minute)
	testutil.RequireValue(f, "the instance count without a worker", f.countInstances(), 0)
	testutil.RequireValue(f, "the schedule lag", f.service.GetStats().ScheduleLag, time.Minute)
	f.addWorker(1)
	for finishedCount := 0; finishedCount < workflowCount; {
		f.advanceTime(0)
		tasks := f.tasks
		if f.tasks = nil; len(tasks) == 0 || len(tasks) > dispatch.MaxPermits {
			t.Fatalf("%d tasks run after %d have finished, expected 1 to %d", len(tasks), finishedCount, dispatch.MaxPermits)
		}
		for _, sent := range tasks {
			f.finishTask(sent, makeState("1"))
			finishedCount++
		}
	}
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestResidentRestartsWithoutMessage(t *testing.T) {
	f := newFixture(t)
	makeResident := func(registration *keelsonv1.Registration) { registration.Types[0].Resident = true }
	f.addWorker(1, makeResident)
	f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: "a"})
	run := f.takeTask()
	requestStep := func(owner sentTask) {
		f.service.HandleWorkerBatch(owner.worker, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 7, RunTaskId: owner.Id}}})
	}
	requestStep(run)
	f.finishTask(f.takeTask(), makeState("1"))
	testutil.RequireValue(f, "the outcome count before the commit", len(f.outcomes), 0)
	f.advanceTime(time.Hour)
	testutil.RequireValue(f, "the outcome", f.outcomes[0].Error, "")

	f.addWorker(2, makeResident)
	for _, disturb := range []func(){
		func() { f.service.RemoveWorker(1) },
		func() { f.failOver(false) },
		func() {
			f.finishTask(run, &keelsonv1.TaskResult{Error: "the cause"})
			f.advanceTime(dispatch.InitialBackoff)
		},
	} {
		disturb()
		previous := run
		if run = f.takeTask(); run.Kind != keelsonv1.TaskKind_TASK_KIND_RUN || run.ActivationNumber <= previous.ActivationNumber {
			t.Fatalf("the task after activation %d is {%v}", previous.ActivationNumber, run)
		}
		requestStep(sentTask{previous.Task, 2})
		testutil.RequireValue(f, "the fence of the previous Run", f.outcomes[len(f.outcomes)-1].Fenced, true)
	}
	f.finishTask(run, &keelsonv1.TaskResult{})
	testutil.RequireValue(f, "the status", f.describeWorkflow("a").Status, record.StatusCompleted)
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestResidentsSpreadToJoiningWorker(t *testing.T) {
	f := newFixture(t)
	makeResident := func(registration *keelsonv1.Registration) { registration.Types[0].Resident = true }
	f.addWorker(1, makeResident)
	for index := range 1000 {
		f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: testType, Id: fmt.Sprint(index)})
	}
	f.advanceTime(time.Minute)
	f.tasks = nil
	f.addWorker(2, makeResident)
	f.advanceTime(time.Minute)
	if len(f.tasks) < 450 || len(f.tasks) > 500 || slices.ContainsFunc(f.tasks, func(sent sentTask) bool { return sent.worker != 2 }) {
		t.Fatalf("%d Run functions restarted, expected almost half, all on worker 2", len(f.tasks))
	}
	testutil.RequireValue(f, "the deadline", f.service.GetDeadline(), job.NoDeadline)
}

// otherPrimary is the primary of a second table with the same name, so that both partitions share their pools.
type otherPrimary struct{ *memprimary.Primary }

func (otherPrimary) GetID() id.Partition    { return id.MakePartition(2, 0) }
func (p otherPrimary) GetRange() keys.Range { return keys.MakePartitionRange(p.GetID(), layout.New(1)) }

func TestPartitionWithoutQuorumBlocksNoOther(t *testing.T) {
	requireProgressBesidePartition(t, wire.Code_CODE_UNAVAILABLE)
}

func TestPartitionWithFullDisksBlocksNoOther(t *testing.T) {
	requireProgressBesidePartition(t, wire.Code_CODE_RESOURCE_EXHAUSTED)
}

func requireProgressBesidePartition(t *testing.T, capacity wire.Code) {
	f := newFixture(t)
	f.addWorker(1)
	stalled := otherPrimary{memprimary.New(f.primary.Time)}
	f.service.StartPrimary(stalled)
	for index := range dispatch.MaxPermits {
		request := makeSend(fmt.Sprint(index), "stalled")
		request.Send.RequestId = "request"
		f.service.HandleRequest(stalled, request, func(*wire.Response) {})
	}
	stalled.Capacity = capacity
	f.submitRequest(makeSend("a", "healthy"))
	f.advanceTime(time.Second)
	testutil.RequireValue(f, "the input", string(f.takeTask().Input), "healthy")
}

func TestOnlyStepsWithoutCallerAreInBackground(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeSend("a", ""))
	testutil.RequireValue(t, "is_background of a message", f.takeTask().IsBackground, true)
	f.submitRequest(makeCall("b", ""))
	testutil.RequireValue(t, "is_background of a call", f.takeTask().IsBackground, false)
}
