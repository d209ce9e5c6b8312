package workflowcore

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var secret = []byte("Ada Lovelace")

// replyErasureDelay is the documented time from a purge to the erasure of the last stored reply.
const replyErasureDelay = 6 * time.Minute

func (f *fixture) startPurge(partitionKey string) *reply {
	return f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: partitionKey, RequestId: "purge"})
}

func (f *fixture) purgeKey(partitionKey string) *keelsonv1.PurgeResponse {
	f.Helper()
	result, response := f.startPurge(partitionKey), &keelsonv1.PurgeResponse{}
	f.advanceTime(0)
	f.expectCode(result, wire.Code_CODE_OK)
	testutil.RequireNoError(f, response.UnmarshalVT(result.Body))
	return response
}

func (f *fixture) submitWrite(write *keelsonv1.WriteRequest) *reply {
	result := &reply{}
	f.items.HandleWrite(f.primary, &wire.Request{Write: write}, func(response *wire.Response) { result.Response = proto.CloneOf(response) })
	f.finishLoads()
	return result
}

func makeIncrementWrite(partitionKey, requestID string) *keelsonv1.WriteRequest {
	increment := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{Delta: 1}}}
	return &keelsonv1.WriteRequest{PartitionKey: partitionKey, RequestId: requestID, Mutations: []*keelsonv1.Mutation{increment}}
}

func (f *fixture) countRowsWith(text []byte) (count int) {
	f.primary.SetCold(false)
	defer f.primary.SetCold(true)
	f.primary.GetCommitted().TryScan(partition.Query{Range: f.primary.GetRange()}, func(key, value []byte) bool {
		if bytes.Contains(key, text) || bytes.Contains(value, text) {
			count++
		}
		return true
	})
	return count
}

func TestPurgeErasesEveryRecordOfItsKeyOnly(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall("ab", &keelsonv1.TaskResult{State: []byte("other")})
	f.runCall("a", &keelsonv1.TaskResult{
		State: secret, Output: secret, Timers: []*keelsonv1.TimerChange{f.makeTimer(string(secret), time.Hour)},
		Effects:   []*keelsonv1.Effect{{Sink: "sink", Payload: secret}, {Sink: "sink", Payload: secret}},
		Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: secret}}}},
	})
	for _, workflowType := range []string{"cancelled", "waiting"} {
		f.submitRequest(&wire.Request{Send: &keelsonv1.SendRequest{Type: workflowType, Id: "a", Method: "method", Input: secret}})
	}
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: "cancelled", Id: "a"}), wire.Code_CODE_OK)

	response := f.purgeKey("a")
	testutil.RequireEqual(t, [2]uint64{uint64(response.WorkflowCount), response.UndeliveredEffectCount}, [2]uint64{3, 2})
	testutil.RequireValue(t, "the rows with the secret, which is the call's session record", f.countRowsWith(secret), 1)
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 0)
	f.expectCode(f.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: "a"}), wire.Code_CODE_NOT_FOUND)
	listed := &keelsonv1.ListResponse{}
	f.queryMethod(MethodList, &keelsonv1.ListRequest{}, listed)
	testutil.RequireValue(t, "the number of listed workflows", len(listed.Workflows), 1)
	testutil.RequireEqual(t, string(f.describeWorkflow("ab").State), "other")

	f.failOver(false)
	f.advanceTime(5 * time.Minute)
	testutil.RequireValue(t, "the rows with the secret after the session retention", f.countRowsWith(secret), 0)
	testutil.RequireValue(t, "the kinds of records", f.listKinds(), "alnw")
	f.service.RemoveWorker(1)
	f.advanceTime(2 * time.Hour)
	f.expectIdle()
}

func TestRepeatedRequestAfterPurgeNeitherExecutesNorTells(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	call, failedCall, send := makeCall("a", "1"), makeCall("a", "2"), makeSend("a", "3")
	call.Call.RequestId, failedCall.Call.RequestId, send.Send.RequestId = "call", "failed call", "send"
	for index, result := range []*keelsonv1.TaskResult{{State: secret, Output: secret}, {Error: string(secret)}, {}} {
		f.submitRequest([]*wire.Request{call, failedCall, send}[index])
		f.finishTask(f.takeTask(), result)
	}
	f.purgeKey("a")
	testutil.RequireValue(t, "the rows with the secret", f.countRowsWith(secret), 0)
	f.expectCode(f.submitRequest(call), wire.Code_CODE_ALREADY_EXISTS)
	f.expectCode(f.submitRequest(failedCall), wire.Code_CODE_HANDLER_FAILED)
	f.expectCode(f.submitRequest(send), wire.Code_CODE_OK)
	testutil.RequireValue(t, "the number of tasks", len(f.tasks), 0)

	f.runCall("a", &keelsonv1.TaskResult{State: []byte("new")})
	f.purgeKey("a")
	testutil.RequireValue(t, "the state after a repeated purge", string(f.describeWorkflow("a").State), "new")
}

func TestPurgeErasesRepliesFromBeforeStepBack(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index, step := range []time.Duration{year, 90 * time.Second, year} {
		f.stepTime(step)
		call := makeCall("a", "1")
		f.submitRequest(call)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{State: secret, Output: secret})
		f.stepTime(-step)
		f.failOver(true)
		purge := f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: "a", RequestId: fmt.Sprint(index)})
		f.advanceTime(0)
		f.expectCode(purge, wire.Code_CODE_OK)
		f.advanceTime(replyErasureDelay)
		testutil.RequireValue(t, fmt.Sprint("the rows with the secret after a step of ", step), f.countRowsWith(secret), 0)
		call.Retry = true
		f.expectCode(f.submitRequest(call), wire.Code_CODE_ALREADY_EXISTS)
	}
}

func TestPurgeDuringWrongStepErasesReplies(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.stepTime(year)
	f.submitRequest(makeCall("a", "1"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{State: secret, Output: secret})
	f.purgeKey("a")
	f.stepTime(-year)
	f.advanceTime(replyErasureDelay)
	testutil.RequireValue(t, "the rows with the secret", f.countRowsWith(secret), 0)
}

func TestPurgeAfterStepBackKeepsRepliesOfOtherKeyForTheirRetention(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	runCall := func() *wire.Request {
		call := makeCall("b", "1")
		f.submitRequest(call)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{State: secret, Output: secret})
		call.Retry = true
		return call
	}
	f.stepTime(year)
	calls := []*wire.Request{runCall()}
	f.stepTime(-year)
	f.purgeKey("a")
	// The job for the first call runs while later calls are within their retention.
	const callInterval, retainedCallCount = 10 * time.Second, 12
	for range 3 * retainedCallCount {
		for _, call := range calls[max(0, len(calls)-retainedCallCount):] {
			f.expectCode(f.submitRequest(call), wire.Code_CODE_OK)
		}
		f.advanceTime(callInterval)
		calls = append(calls, runCall())
	}
	f.expectCode(f.submitRequest(calls[0]), wire.Code_CODE_ALREADY_EXISTS)
}

func TestPurgeOfManyRepliesContinuesAfterFailover(t *testing.T) {
	const requestCount = 2500
	f := newFixture(t)
	for index := range requestCount {
		f.expectCode(f.submitWrite(makeIncrementWrite("a", fmt.Sprint(index))), wire.Code_CODE_OK)
	}
	first := f.startPurge("a")
	f.primary.Commit()
	f.failOver(false)
	f.expectCode(first, wire.Code_CODE_INTERRUPTED)
	repeated := f.startPurge("a")
	f.primary.Commit()
	testutil.RequireValue(t, "the response before the last slice", repeated.Response, nil)
	f.advanceTime(0)
	f.expectCode(repeated, wire.Code_CODE_OK)
	for index := range requestCount {
		f.expectCode(f.submitWrite(makeIncrementWrite("a", fmt.Sprint(index))), wire.Code_CODE_ALREADY_EXISTS)
	}
}

func TestPurgeKeepsReplyOfLaterRequest(t *testing.T) {
	const requestCount = 1100
	f := newFixture(t)
	for index := range requestCount {
		f.expectCode(f.submitWrite(makeIncrementWrite("a", fmt.Sprint(index))), wire.Code_CODE_OK)
	}
	// A record from before cluster version 4 has no version.
	recordCount := 0
	f.rewriteRecords(keys.KindRequest, func(value []byte) []byte {
		const hashBytes = 8
		response := &wire.Response{}
		record.DecodeRecord(value[hashBytes:], response)
		if recordCount++; recordCount%2 == 0 {
			response.RecordVersion = 0
		}
		return slices.Concat(value[:hashBytes], record.MakeBodyResponse(response).Body)
	})
	testutil.RequireValue(t, "the number of request records", recordCount, requestCount)
	f.startPurge("a")
	f.expectCode(f.submitWrite(makeIncrementWrite("a", "later")), wire.Code_CODE_OK)
	f.failOver(false)
	f.purgeKey("a")
	repeated := f.submitWrite(makeIncrementWrite("a", "later"))
	f.expectCode(repeated, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the counter in the repeated reply", repeated.Write.Counters[0], 1)
	for index := range requestCount {
		f.expectCode(f.submitWrite(makeIncrementWrite("a", fmt.Sprint(index))), wire.Code_CODE_ALREADY_EXISTS)
	}
}

func TestWriteSeesUncommittedPurge(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		f := newFixture(t)
		if f.submitWrite(makeIncrementWrite("a", "first")); isCommitted {
			f.primary.Commit()
		}
		f.startPurge("a")
		second := f.submitWrite(makeIncrementWrite("a", "second"))
		f.expectCode(second, wire.Code_CODE_OK)
		testutil.RequireEqual(t, second.Write.Counters[0], 1)
	}
}

func TestPurgeFencesRunningStep(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{State: secret})
	f.submitRequest(makeCall("a", ""))
	stale := f.takeTask()
	f.purgeKey("a")
	f.finishTask(stale, &keelsonv1.TaskResult{State: stale.State})
	testutil.RequireValue(t, "the state of the repeated step", string(f.takeTask().State), "")
	testutil.RequireValue(t, "the rows with the secret", f.countRowsWith(secret), 0)
}

func TestRepeatedTransferAfterPurgeStoresNothing(t *testing.T) {
	f := newFixture(t)
	transfer := &wire.TransferRequest{
		Type: testType, Id: "a", SenderType: testType, SenderId: "b", TableId: 1,
		Messages: []*wire.StoredMessage{{Method: "method", Payload: secret, Version: 7}},
	}
	f.expectCode(f.invokeMethod(MethodTransfer, transfer), wire.Code_CODE_OK)
	f.purgeKey("a")
	transfer.Messages = append(transfer.Messages, &wire.StoredMessage{Method: "method", Version: 8})
	f.expectCode(f.invokeMethod(MethodTransfer, transfer), wire.Code_CODE_OK)
	testutil.RequireValue(t, "the rows with the secret", f.countRowsWith(secret), 0)
	testutil.RequireEqual(t, f.describeWorkflow("a").InboxCount, 1)
}

func TestDeliveryFromBeforePurgeRemovesNoLaterEffect(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink", Payload: secret}}})
	f.purgeKey("a")
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink", Payload: []byte("later")}}})
	f.finishDelivery(f.deliveries[0], 1)
	f.advanceTime(0)
	testutil.RequireValue(t, "the number of deliveries", len(f.deliveries), 2)
	testutil.RequireEqual(t, string(f.deliveries[1].Effects[0].Payload), "later")
}

func TestPurgeIsRefusedWithoutKey(t *testing.T) {
	f := newFixture(t)
	f.expectCode(f.startPurge(""), wire.Code_CODE_INVALID_ARGUMENT)
}
