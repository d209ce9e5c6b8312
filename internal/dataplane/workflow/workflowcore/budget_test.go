package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const otherType = "other"

func addOtherType(registration *keelsonv1.Registration) {
	registration.Types = append(registration.Types, &keelsonv1.WorkflowType{Name: otherType, Methods: []string{"method"}})
	registration.Sinks = append(registration.Sinks, "other-sink")
}

func makeOtherCall(workflowID string) *wire.Request {
	request := makeCall(workflowID, "")
	request.Call.Type = otherType
	return request
}

// storeMessages sends one message to each of count workflows, and commits.
func (f *fixture) storeMessages(count, inputBytes int) {
	for index := range count {
		f.expectCode(f.submitRequest(makeSend(fmt.Sprint(index), strings.Repeat("x", inputBytes))), wire.Code_CODE_OK)
	}
}

// takeTasks commits, and returns the tasks that have been sent.
func (f *fixture) takeTasks() []sentTask {
	f.advanceTime(0)
	tasks := f.tasks
	f.tasks = nil
	return tasks
}

func TestItemReadsWaitForTheWorkerConnection(t *testing.T) {
	const workflowCount, valueBytes = 60, 1 << 20
	f := newFixture(t)
	transmittedBytes := 0
	f.changeConfig(func(config *Config) {
		config.MeasureWorkerQueue = func(dispatch.WorkerID) int { return f.sentBytes - transmittedBytes }
	})
	f.addWorker(1)
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: "item", Value: make([]byte, valueBytes)}}}
	for index := range workflowCount {
		f.runCall(fmt.Sprint(index), &keelsonv1.TaskResult{Mutations: []*keelsonv1.Mutation{put}})
	}
	f.storeMessages(workflowCount, 0)
	batch := &keelsonv1.WorkerBatch{}
	for _, sent := range f.takeTasks() {
		batch.Reads = append(batch.Reads, &keelsonv1.ItemRead{Id: sent.Id, TaskId: sent.Id, Get: &keelsonv1.GetRequest{SortKey: "item"}})
	}
	f.service.HandleWorkerBatch(1, batch)
	for range workflowCount {
		f.advanceTime(10 * time.Millisecond)
		if queuedBytes := f.sentBytes - transmittedBytes; queuedBytes > dispatch.MaxQueuedBytesToSend+2*valueBytes {
			t.Fatalf("%d bytes wait for the connection; the limit is %d bytes and one item", queuedBytes, dispatch.MaxQueuedBytesToSend)
		}
		transmittedBytes = min(transmittedBytes+2*valueBytes, f.sentBytes)
	}
	testutil.RequireValue(t, "the count of answered reads", len(f.readResults), workflowCount)
	for _, result := range f.readResults {
		testutil.RequireValue(t, "the size of an item", len(result.GetGet().GetItem().GetValue()), valueBytes)
	}
}

func TestWaitingMessagesAreReadAboutOnce(t *testing.T) {
	const messageCount, inputBytes = 400, 150_000
	f := newFixture(t)
	f.storeMessages(messageCount, inputBytes)
	f.failOver(true)
	startBytes := f.primary.GetReadBytes()
	f.addWorker(1)
	for tasks := f.takeTasks(); len(tasks) > 0; tasks = append(tasks[1:], f.takeTasks()...) {
		f.finishTask(tasks[0], makeState("1"))
	}
	testutil.RequireValue(t, "the step count", f.service.GetStats().Steps, messageCount)
	if readBytes := f.primary.GetReadBytes() - startBytes; readBytes > messageCount*inputBytes*5/4 {
		t.Fatalf("the loads have read %d bytes for messages of %d bytes", readBytes, messageCount*inputBytes)
	}
}

func TestHangingWorkDelaysOnlyItsOwnKind(t *testing.T) {
	const count, payloadBytes = 8, 1 << 20
	largeInput := strings.Repeat("x", payloadBytes)
	f := newFixture(t)
	f.addWorker(1, addOtherType)
	for index := range count {
		effects := []*keelsonv1.Effect{{Sink: "sink", Payload: []byte(largeInput)}}
		f.expectCode(f.runCall(fmt.Sprint("emitter", index), &keelsonv1.TaskResult{Effects: effects}), wire.Code_CODE_OK)
	}
	testutil.RequireValue(t, "the count of hanging deliveries", len(f.deliveries), dispatch.MaxBudgetBytes/payloadBytes)
	f.storeMessages(count, payloadBytes)
	testutil.RequireValue(t, "the count of hanging messages", len(f.takeTasks()), dispatch.MaxBudgetBytes/payloadBytes)
	for index := range count {
		f.submitRequest(makeCall(fmt.Sprint("callee", index), largeInput))
	}
	testutil.RequireValue(t, "the count of hanging calls", len(f.takeTasks()), count)

	f.deliveries = nil
	response := f.submitRequest(makeOtherCall("victim"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "other-sink"}}})
	f.expectCode(response, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the count of deliveries to the other sink", len(f.deliveries), 1)
}

func TestWaitingCallsLeaveRoomForOtherTypes(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addOtherType)
	largeInput := strings.Repeat("x", 1<<20)
	var last *reply
	for index := range defaultMaxCallBytes>>20 + 1 {
		last = f.submitRequest(makeCall(fmt.Sprint(index), largeInput))
	}
	f.expectCode(last, wire.Code_CODE_OVERLOADED)
	f.takeTasks()
	response := f.submitRequest(makeOtherCall("victim"))
	f.finishTask(f.takeTask(), makeState("1"))
	f.expectCode(response, wire.Code_CODE_OK)
}

func TestWaitingCallsLeaveRoomForOtherMethodsOfTheirType(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) {
		registration.Types[0].Methods = []string{"method", "inner"}
	})
	largeInput := strings.Repeat("x", 1<<20)
	for index := range defaultMaxCallBytes >> 20 {
		f.submitRequest(makeCall(fmt.Sprint(index), largeInput))
	}
	f.takeTasks()
	request := makeCall("callee", largeInput)
	request.Call.Method = "inner"
	response := f.submitRequest(request)
	f.finishTask(f.takeTask(), makeState("1"))
	f.expectCode(response, wire.Code_CODE_OK)
}

// sendFromWorkflow commits a step of senderID that sends a message to receiverID.
func (f *fixture) sendFromWorkflow(senderID, receiverID string) {
	effect := &keelsonv1.Effect{WorkflowType: testType, WorkflowId: receiverID, Method: "method"}
	f.expectCode(f.runCall(senderID, &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{effect}}), wire.Code_CODE_OK)
}

// answerTransfers answers the transfers that have been sent, and returns their number.
func (f *fixture) answerTransfers(response *wire.TransferResponse) int {
	transfers := f.transfers
	f.transfers = nil
	for _, sent := range transfers {
		f.service.FinishTransfer(sent.id, response)
	}
	return len(transfers)
}

func TestBusyReceiverDelaysNoOtherReceiver(t *testing.T) {
	const senderCount = dispatch.MaxPermits + 100
	f := newFixture(t)
	f.addWorker(1)
	for index := range senderCount {
		f.sendFromWorkflow(fmt.Sprint(index), "busy")
	}
	expectImmediateTransfer := func() {
		t.Helper()
		pending := f.transfers
		f.transfers = nil
		f.sendFromWorkflow("victim", "idle")
		testutil.RequireValue(t, "the count of transfers to another receiver", f.answerTransfers(&wire.TransferResponse{AcceptedCount: 1}), 1)
		f.transfers = pending
	}
	expectImmediateTransfer()

	const refusalSeconds = 10
	attemptCount, senderIDs := 0, map[string]bool{}
	for range refusalSeconds * 10 {
		for _, sent := range f.transfers {
			senderIDs[sent.request.SenderId] = true
		}
		count := f.answerTransfers(&wire.TransferResponse{Error: "the inbox is full"})
		if attemptCount += count; count > 2*outbox.MaxReceiverOutboxes {
			t.Errorf("one receiver has %d transfers in progress; the limit is %d", count, 2*outbox.MaxReceiverOutboxes)
		}
		f.advanceTime(100 * time.Millisecond)
	}
	if retryCount, limit := attemptCount-len(senderIDs), (refusalSeconds+1)*outbox.MaxReceiverOutboxes; retryCount > limit || retryCount == 0 {
		t.Errorf("a receiver that refuses got %d retries in %d s, expected between 1 and %d", retryCount, refusalSeconds, limit)
	}
	expectImmediateTransfer()

	acceptedCount := 0
	for range senderCount {
		acceptedCount += f.answerTransfers(&wire.TransferResponse{AcceptedCount: 1})
		f.advanceTime(10 * time.Millisecond)
	}
	testutil.RequireValue(t, "the count of accepted transfers", acceptedCount, senderCount)
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestSendersThatNeverFinishTakeTurnsWithOthers(t *testing.T) {
	const senderCount = outbox.MaxReceiverOutboxes + 1
	f := newFixture(t)
	f.addWorker(1)
	for range 2 {
		for index := range senderCount {
			f.sendFromWorkflow(fmt.Sprint(index), "busy")
		}
	}
	f.answerTransfers(&wire.TransferResponse{AcceptedCount: 1})
	f.advanceTime(time.Millisecond)
	isLast := func(sent sentTransfer) bool { return sent.request.SenderId == fmt.Sprint(senderCount-1) }
	testutil.RequireValue(t, "the last sender has its turn", slices.ContainsFunc(f.transfers, isLast), true)
}

func makeSendToType(index int) *wire.Request {
	request := makeSend("a", "")
	request.Send.Type = fmt.Sprint("type", index)
	return request
}

func TestSendsToUnregisteredTypesAreLimited(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range record.MaxPendingTypes {
		f.expectCode(f.submitRequest(makeSendToType(index)), wire.Code_CODE_OK)
	}
	f.failOver(true)
	f.advanceTime(time.Second)
	f.expectCode(f.submitRequest(makeSendToType(record.MaxPendingTypes)), wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.expectCode(f.submitRequest(makeSendToType(0)), wire.Code_CODE_OK)
	f.expectCode(f.submitRequest(makeSend("registered", "")), wire.Code_CODE_OK)
	f.finishTask(f.takeTask(), makeState("1"))

	f.requestedNames = nil
	f.advanceTime(dispatch.SweepInterval)
	if count := len(f.requestedNames); count > 2*dispatch.MaxDormantPoolsPerSweep {
		t.Errorf("one sweep has requested workers for %d types; the limit is %d", count, 2*dispatch.MaxDormantPoolsPerSweep)
	}
	f.advanceTime(record.MaxPendingTypes / dispatch.MaxDormantPoolsPerSweep * dispatch.SweepInterval)
	testutil.RequireValue(t, "the count of types with a request for a worker", len(f.requestedNames) >= record.MaxPendingTypes, true)
	f.addWorker(2, func(registration *keelsonv1.Registration) { registration.Types[0].Name = "type7" })
	testutil.RequireValue(t, "the type of the task", f.takeTask().Type, "type7")
}
