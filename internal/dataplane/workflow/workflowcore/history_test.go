package workflowcore

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testHistoryRetention = 24 * time.Hour

func newHistoryFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.changeSettings(&keelsonv1.TableSettings{HistoryRetention: durationpb.New(testHistoryRetention)})
	f.addWorker(1)
	return f
}

func (f *fixture) readHistory(request *keelsonv1.GetHistoryRequest) *keelsonv1.GetHistoryResponse {
	f.Helper()
	request.Type, request.Id = testType, cmp.Or(request.Id, "a")
	page := &keelsonv1.GetHistoryResponse{}
	f.queryMethod(MethodGetHistory, request, page)
	return page
}

// formatHistory returns the step number, the cause and its detail, and the input of each record.
func (f *fixture) formatHistory(workflowID string) string {
	f.Helper()
	var lines []string
	for _, step := range f.readHistory(&keelsonv1.GetHistoryRequest{Id: workflowID}).Steps {
		lines = append(lines, fmt.Sprintf("%d %s %s %s", step.StepNumber, strings.TrimPrefix(step.Cause.String(), "STEP_CAUSE_"),
			step.RequestId+step.SenderId+step.TimerName+step.Reply.GetName(), step.Input))
	}
	return strings.Join(lines, ",")
}

func (f *fixture) listTypes(workflowID string) string {
	f.Helper()
	response := &keelsonv1.ListTypesResponse{}
	f.queryMethod(MethodListTypes, &keelsonv1.ListTypesRequest{Id: workflowID}, response)
	return strings.Join(response.Types, ",")
}

func TestHistoryLinksEachKeyToItsCause(t *testing.T) {
	f := newHistoryFixture(t)
	call := makeCall("a", "called")
	call.Call.RequestId = "call-1"
	f.submitRequest(call)
	result := makeRequests("sink")
	result.Timers = []*keelsonv1.TimerChange{f.makeTimer("invoice", time.Second)}
	f.finishTask(f.takeTask(), result)
	attempt := f.takeDelivery()
	f.finishAttempt(attempt, makeOutput("authorized"))
	f.finishTask(f.takeTask(), makeState("2"))
	f.advanceTime(time.Second)
	f.finishTask(f.takeTask(), makeMessageResult())
	f.relayTransfers()
	f.finishTask(f.takeTask(), makeSinkResult("charge"))
	charge := f.takeDelivery()
	send := makeSend("a", "sent")
	send.Send.RequestId, send.Send.Delay = "send-1", durationpb.New(time.Second)
	f.submitRequest(send)
	f.advanceTime(time.Second)
	f.finishTask(f.takeTask(), makeState("4"))

	testutil.RequireValue(f, "the history", f.formatHistory("a"),
		"1 CALL call-1 called,2 REPLY 0 authorized,3 TIMER invoice invoice,4 MESSAGE send-1 sent")
	testutil.RequireValue(f, "the receiver's history", f.formatHistory("b"), "1 MESSAGE a ")
	steps := f.readHistory(&keelsonv1.GetHistoryRequest{}).Steps
	testutil.RequireValue(f, "the request's key", steps[0].Effects[0].IdempotencyKey, attempt.Effects[0].IdempotencyKey)
	testutil.RequireValue(f, "the reply's key", steps[1].Reply.IdempotencyKey, attempt.Effects[0].IdempotencyKey)
	testutil.RequireValue(f, "the timer and the receiver", steps[0].TimerNames[0]+" "+steps[2].Effects[0].WorkflowId, "invoice b")
	testutil.RequireValue(f, "the effect's key", f.readHistory(&keelsonv1.GetHistoryRequest{Id: "b"}).Steps[0].Effects[0].IdempotencyKey,
		charge.Effects[0].IdempotencyKey)
}

func TestOnlyCommittedChangesHaveHistory(t *testing.T) {
	f := newHistoryFixture(t)
	f.runCall("a", &keelsonv1.TaskResult{Output: []byte("a query")})
	f.runCall("a", &keelsonv1.TaskResult{Error: "a failure", State: []byte("1")})
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	testutil.RequireValue(f, "the history on a full disk", f.formatHistory("a"), "")
	f.primary.Capacity = wire.Code_CODE_OK
	refused := f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.finishTask(sent, makeState("refused"))
	f.expectCode(refused, wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.primary.Capacity = wire.Code_CODE_OK
	f.submitRequest(makeCall("a", ""))
	f.finishTask(f.takeTask(), makeState("lost"))
	f.failOver(false)
	testutil.RequireValue(f, "the history", f.formatHistory("a"), "")
}

func TestTableWithoutRetentionStoresNoHistory(t *testing.T) {
	f := newFixture(t)
	f.changeSettings(&keelsonv1.TableSettings{HistoryRetention: durationpb.New(0)})
	f.addWorker(1)
	f.runCall("a", makeState("1"))
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "alw")
	testutil.RequireValue(f, "whether the table records", f.readHistory(&keelsonv1.GetHistoryRequest{}).IsRecording, false)
}

func TestDeletionKeepsHistoryAndPurgeErasesIt(t *testing.T) {
	f := newHistoryFixture(t)
	f.submitRequest(makeCall("a", "secret"))
	f.finishTask(f.takeTask(), makeState("1"))
	f.runCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	testutil.RequireValue(f, "the types of the deleted workflow", f.listTypes("a"), testType)
	f.runCall("a", makeState("1"))
	testutil.RequireValue(f, "the history", f.formatHistory("a"), "1 CALL  secret,2 CALL  ,1 CALL  ")
	testutil.RequireValue(f, "the deletion", f.readHistory(&keelsonv1.GetHistoryRequest{}).Steps[1].Deletes, true)
	f.purgeKey("a")
	testutil.RequireValue(f, "the history and types after the purge", f.formatHistory("a")+f.listTypes("a"), "")
	testutil.RequireValue(f, "the rows with the input", f.countRowsWith([]byte("secret")), 0)
}

func TestHistoryExpires(t *testing.T) {
	f := newHistoryFixture(t)
	f.runCall("a", makeState("1"))
	f.advanceTime(time.Hour)
	f.runCall("a", makeState("2"))
	f.advanceTime(testHistoryRetention - time.Hour - time.Microsecond)
	testutil.RequireValue(f, "the history before the expiry", f.formatHistory("a"), "1 CALL  ,2 CALL  ")
	f.advanceTime(time.Microsecond)
	testutil.RequireValue(f, "the history after the first expiry", f.formatHistory("a"), "2 CALL  ")
	f.advanceTime(time.Hour)
	f.primary.ProposeExpiry(f.primary.Time)
	f.primary.Commit()
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "alw")
}

func TestExpiredHistoryStaysAbsentAfterStepBack(t *testing.T) {
	f := newHistoryFixture(t)
	f.runCall("a", makeState("1"))
	f.advanceTime(testHistoryRetention)
	testutil.RequireValue(f, "the history after the retention", f.formatHistory("a"), "")
	f.stepTime(-time.Minute)
	testutil.RequireValue(f, "the history after the step", f.formatHistory("a"), "")
}

func TestHistoryPagesAndLimits(t *testing.T) {
	f := newHistoryFixture(t)
	input := strings.Repeat("x", 2*record.MaxHistoryInputBytes)
	for range 5 {
		f.submitRequest(makeCall("a", input))
		f.finishTask(f.takeTask(), makeState("1"))
	}
	for isReverse, expected := range map[bool]string{false: "12,34,5,", true: "54,32,1,"} {
		request, numbers := &keelsonv1.GetHistoryRequest{Limit: 2, Reverse: isReverse}, ""
		for more := true; more; more = request.PageToken != "" {
			page := f.readHistory(request)
			for _, step := range page.Steps {
				numbers += fmt.Sprint(step.StepNumber)
				testutil.RequireValue(f, "the input's sizes", fmt.Sprint(len(step.Input), step.InputBytes), "1024 2048")
			}
			numbers, request.PageToken = numbers+",", page.NextPageToken
		}
		testutil.RequireValue(f, "the pages", numbers, expected)
	}
	for _, invalid := range []*keelsonv1.GetHistoryRequest{
		{Type: testType, Id: "a", Limit: record.MaxHistoryPageSteps + 1}, {Type: testType, Id: "a", PageToken: "-1"}, {Id: "a"},
	} {
		f.expectCode(f.invokeMethod(MethodGetHistory, invalid), wire.Code_CODE_INVALID_ARGUMENT)
	}
}

func TestTypesOfOneIDAreListedUpToLimit(t *testing.T) {
	f := newFixture(t)
	for index := range record.MaxDescribedEntries + 1 {
		if index == 2 {
			testutil.RequireValue(f, "the types", f.listTypes("a"), "type-0,type-1")
		}
		send := makeSend("a", "")
		send.Send.Type = fmt.Sprint("type-", index)
		f.expectCode(f.submitRequest(send), wire.Code_CODE_OK)
	}
	response := &keelsonv1.ListTypesResponse{}
	f.queryMethod(MethodListTypes, &keelsonv1.ListTypesRequest{Id: "a"}, response)
	testutil.RequireValue(f, "the count and the truncation", fmt.Sprint(len(response.Types), response.IsTruncated), "100 true")
}

func TestHistoryListsOnlyStoredTimers(t *testing.T) {
	f := newHistoryFixture(t)
	kept, cancelled := f.makeTimer("kept", time.Hour), f.makeTimer("cancelled", time.Hour)
	for disposition, expected := range []string{"kept", "", ""} {
		workflowID := fmt.Sprint(disposition)
		changes := []*keelsonv1.TimerChange{kept, cancelled, {Name: cancelled.Name, Cancel: true}, kept}
		f.runCall(workflowID, &keelsonv1.TaskResult{Timers: changes, Disposition: keelsonv1.Disposition(disposition)})
		step := f.readHistory(&keelsonv1.GetHistoryRequest{Id: workflowID}).Steps[0]
		testutil.RequireValue(t, "the timer names", strings.Join(step.TimerNames, ","), expected)
	}
}

func TestUncheckedValuesOfWorkerKeepWorkflowReadable(t *testing.T) {
	f := newHistoryFixture(t)
	f.runCall("a", &keelsonv1.TaskResult{
		Effects: []*keelsonv1.Effect{{Sink: "sink", WorkflowType: "\xff", WorkflowId: "\xff", Method: "\xff"}},
		Timers:  []*keelsonv1.TimerChange{{Name: "timer", Method: "method", DueTime: math.MinInt64}},
	})
	testutil.RequireNoError(t, f.describeWorkflow("a").Timers[0].Time.CheckValid())
	testutil.RequireValue(t, "the sink", f.readHistory(&keelsonv1.GetHistoryRequest{}).Steps[0].Effects[0].Sink, "sink")
}
