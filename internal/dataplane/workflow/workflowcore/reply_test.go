package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const requestTimeout = 4 * time.Second

// makeRequests returns a step with one request for each destination: a workflow ID, or "sink".
func makeRequests(destinations ...string) *keelsonv1.TaskResult {
	result := &keelsonv1.TaskResult{}
	for index, destination := range destinations {
		effect := &keelsonv1.Effect{Sink: destination}
		if destination != "sink" {
			effect = &keelsonv1.Effect{WorkflowType: testType, WorkflowId: destination, Method: "method"}
		}
		effect.ReplyTarget = &keelsonv1.ReplyTarget{
			Name: fmt.Sprint(index), Method: "method", TimeoutMs: uint64(requestTimeout.Milliseconds()),
		}
		result.Effects = append(result.Effects, effect)
	}
	return result
}

// newRequestFixture returns a fixture in which workflow "a" has made requests.
func newRequestFixture(t *testing.T, destinations ...string) *fixture {
	f := newFixture(t)
	f.addWorker(1)
	f.expectCode(f.runCall("a", makeRequests(destinations...)), wire.Code_CODE_OK)
	return f
}

func (f *fixture) finishAttempt(sent sentDelivery, result *keelsonv1.DeliveryResult) {
	result.Id = sent.Id
	result.CountsAfterCancellation = true
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{result}})
	f.finishLoads()
}

func makeOutput(output string) *keelsonv1.DeliveryResult {
	return &keelsonv1.DeliveryResult{DeliveredCount: 1, Output: []byte(output)}
}

func formatReply(reply *keelsonv1.Reply, output []byte) string {
	status := strings.TrimPrefix(reply.GetStatus().String(), "REPLY_STATUS_")
	return fmt.Sprintf("%s %s %s%s %d", reply.GetName(), status, output, reply.GetError(), reply.GetPendingCount())
}

// expectReply takes the only task, and compares its name, status, output or error, and pending count.
func (f *fixture) expectReply(expected string) sentTask {
	f.Helper()
	sent := f.takeTask()
	testutil.RequireValue(f, "the reply", formatReply(sent.Reply, sent.Input), expected)
	return sent
}

// expectNoFurtherWork also compares the kinds of the records that remain.
func (f *fixture) expectNoFurtherWork(expectedKinds string) {
	f.Helper()
	f.advanceTime(time.Hour)
	testutil.RequireValue(f, "the number of further tasks and deliveries", len(f.tasks)+len(f.deliveries), 0)
	testutil.RequireValue(f, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 0)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), expectedKinds)
	f.expectIdle()
}

// relayTransfers passes the pending transfers to their receivers, which are in the same partition.
func (f *fixture) relayTransfers() {
	f.Helper()
	f.advanceTime(0)
	transfers := f.transfers
	f.transfers = nil
	for _, sent := range transfers {
		response := &wire.TransferResponse{}
		f.queryMethod(MethodTransfer, sent.request, response)
		f.service.FinishTransfer(sent.id, response)
		f.finishLoads()
	}
}

func (f *fixture) cancelWorkflow(workflowID string) {
	f.Helper()
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: workflowID}), wire.Code_CODE_OK)
}

func TestRequestsToOneSinkEndIndependently(t *testing.T) {
	f := newRequestFixture(t, "sink", "sink", "sink")
	attempts := slices.Clone(f.deliveries)
	f.deliveries = nil
	testutil.RequireValue(f, "the number of concurrent attempts", len(attempts), 3)
	testutil.RequireValue(f, "the attempt's timeout", attempts[0].RequestTimeoutMs, uint64(requestTimeout.Milliseconds()))
	description := f.describeWorkflow("a")
	testutil.RequireValue(f, "the requests and timers",
		fmt.Sprint(description.RequestCount, len(description.OpenRequests), description.TimerCount, len(description.Timers)), "3 3 0 0")

	f.finishAttempt(attempts[2], makeOutput("result"))
	sent := f.expectReply("2 OK result 2")
	testutil.RequireValue(f, "the key", sent.Reply.IdempotencyKey, attempts[2].Effects[0].IdempotencyKey)
	f.finishTask(sent, makeState("1"))
	f.finishAttempt(attempts[1], &keelsonv1.DeliveryResult{Error: "declined", IsPermanent: true})
	f.finishTask(f.expectReply("1 FAILED declined 1"), makeState("2"))
	f.advanceTime(requestTimeout - time.Microsecond)
	testutil.RequireValue(f, "the task count before the timeout", len(f.tasks), 0)
	f.advanceTime(time.Millisecond)
	sent = f.expectReply("0 TIMED_OUT  0")
	f.finishAttempt(attempts[0], makeOutput("late"))
	f.finishTask(sent, makeState("3"))
	f.expectNoFurtherWork("alnw")
}

func TestNoAttemptStartsAfterTimeout(t *testing.T) {
	f := newRequestFixture(t, "sink")
	start, attemptCount := f.now, uint32(0)
	// The reply step stays in progress, so that only the time ends the attempts.
	for f.now < start+2*requestTimeout {
		for _, sent := range f.deliveries {
			testutil.RequireValue(f, "whether the attempt precedes the timeout", f.now <= start+requestTimeout, true)
			testutil.RequireValue(f, "the failure count", sent.FailureCount, attemptCount)
			attemptCount++
			f.finishDelivery(sent, 0)
		}
		f.deliveries = nil
		f.advanceTime(dispatch.InitialBackoff)
	}
	testutil.RequireValue(f, "the number of attempts", attemptCount, 6)
	f.finishTask(f.expectReply("0 TIMED_OUT  0"), makeState("1"))
	f.expectNoFurtherWork("alnw")
}

func TestTimeoutDuringConfirmationPreventsAttempt(t *testing.T) {
	f := newRequestFixture(t, "sink")
	f.finishDelivery(f.takeDelivery(), 0)
	f.primary.Commit()
	reconnect := f.cutOffPrimary()
	f.advanceTime(requestTimeout)
	reconnect()
	f.advanceTime(time.Second)
	f.finishTask(f.expectReply("0 TIMED_OUT  0"), makeState("1"))
	f.expectNoFurtherWork("alnw")
}

func TestTimeoutRemovesRequestWithoutWorker(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall("a", makeRequests("sink"))
	f.advanceTime(requestTimeout)
	f.finishTask(f.expectReply("0 TIMED_OUT  0"), makeState("1"))
	f.expectNoFurtherWork("alnw")
}

func TestResultOutlivesFailoverAndTimeout(t *testing.T) {
	f := newRequestFixture(t, "sink")
	first := f.takeDelivery()
	f.finishAttempt(first, makeOutput("lost"))
	f.failOver(false)
	f.tasks = nil
	second := f.takeDelivery()
	testutil.RequireValue(f, "the key", second.Effects[0].IdempotencyKey, first.Effects[0].IdempotencyKey)
	f.finishAttempt(second, makeOutput("stored"))
	f.expectReply("0 OK stored 0")
	f.service.RemoveWorker(1)
	f.failOver(true)
	f.advanceTime(2 * requestTimeout)
	f.addWorker(2)
	f.finishTask(f.expectReply("0 OK stored 0"), &keelsonv1.TaskResult{Error: "a bug"})
	f.advanceTime(dispatch.InitialBackoff)
	f.finishTask(f.expectReply("0 OK stored 0"), makeState("1"))
	f.expectNoFurtherWork("alnw")
}

func TestStepOfTimeMovesNoTimeout(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		f := newRequestFixture(t, "sink", "b")
		attempt := f.takeDelivery()
		f.stepTime(step)
		f.advanceTime(time.Second)
		f.relayTransfers()
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Output: []byte("from b")})
		f.relayTransfers()
		f.finishTask(f.expectReply("1 OK from b 1"), makeState("1"))
		f.finishAttempt(attempt, makeOutput("result"))
		f.finishTask(f.expectReply("0 OK result 0"), makeState("2"))
	}
}

func TestOversizedOutputIsFailedAttempt(t *testing.T) {
	f := newRequestFixture(t, "sink")
	f.finishAttempt(f.takeDelivery(), makeOutput(strings.Repeat("x", limits.MaxValueBytes+1)))
	lastError := f.describeWorkflow("a").Outboxes[0].LastError
	testutil.RequireValue(f, "whether the error names the output", strings.Contains(lastError, "the sink's output"), true)
	testutil.RequireValue(f, "the task count", len(f.tasks), 0)
}

func TestEndOfWorkflowEndsAttemptsAndKeepsResult(t *testing.T) {
	f := newRequestFixture(t, "sink", "sink")
	attempts := f.deliveries
	f.deliveries = nil
	f.cancelWorkflow("a")
	f.finishAttempt(attempts[0], makeOutput("authorized"))
	f.finishDelivery(attempts[1], 0)
	f.expectNoFurtherWork("aclntw")
	description := f.describeWorkflow("a")
	var letters []string
	for _, letter := range description.DeadLetters {
		letters = append(letters, formatReply(letter.Reply, letter.Input))
	}
	testutil.RequireValue(f, "the dead letters", strings.Join(letters, ","), "0 OK authorized 0,1 UNSPECIFIED  0")
	testutil.RequireValue(f, "the request count", description.RequestCount, 0)
}

func TestDeadLetterStoresNoUnmarkedResultOfCancelledAttempt(t *testing.T) {
	f := newRequestFixture(t, "sink")
	attempt := f.takeDelivery()
	f.cancelWorkflow("a")
	f.finishUnmarkedDelivery(attempt)
	f.expectNoFurtherWork("aclntw")
	letter := f.describeWorkflow("a").DeadLetters[0]
	testutil.RequireValue(f, "the dead letter", formatReply(letter.Reply, letter.Input), "0 UNSPECIFIED  0")
}

func TestReplyOutlivesDeletion(t *testing.T) {
	f := newRequestFixture(t, "sink")
	f.runCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.finishAttempt(f.takeDelivery(), makeOutput("result"))
	f.finishTask(f.expectReply("0 OK result 0"), &keelsonv1.TaskResult{})
	f.expectNoFurtherWork("an")
}

func TestPurgeErasesRequests(t *testing.T) {
	f := newRequestFixture(t, "sink", "b")
	f.relayTransfers()
	request := f.takeTask()
	f.purgeKey("a")
	f.finishAttempt(f.takeDelivery(), makeOutput("secret"))
	f.finishTask(request, &keelsonv1.TaskResult{Output: []byte("secret")})
	f.relayTransfers()
	f.expectNoFurtherWork("ans")
	testutil.RequireValue(f, "the rows with a result", f.countRowsWith([]byte("secret")), 0)
}

func TestPausedTableStartsNoAttemptOfExpiredRequest(t *testing.T) {
	f := newRequestFixture(t, "sink", "b")
	f.changeSettings(&keelsonv1.TableSettings{WorkflowsPaused: true})
	f.deliveries, f.transfers = nil, nil
	f.advanceTime(2 * requestTimeout)
	testutil.RequireValue(f, "the work of the paused table", len(f.tasks)+len(f.deliveries)+len(f.transfers), 0)
	f.changeSettings(&keelsonv1.TableSettings{})
	f.relayTransfers()
	f.finishTask(f.expectReply("0 TIMED_OUT  1"), makeState("1"))
	f.finishTask(f.expectReply("1 TIMED_OUT  0"), makeState("2"))
	f.expectNoFurtherWork("alnsw")
}

func TestFullDiskDelaysAttemptsAndLargeResults(t *testing.T) {
	f := newRequestFixture(t, "sink", "sink")
	attempts := f.deliveries
	f.deliveries = nil
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.finishAttempt(attempts[0], makeOutput("small"))
	f.finishAttempt(attempts[1], makeOutput(strings.Repeat("x", 1<<20)))
	f.finishTask(f.expectReply("0 OK small 1"), makeState("refused"))
	f.advanceTime(2 * requestTimeout)
	testutil.RequireValue(f, "the work while the disk is full", len(f.tasks)+len(f.deliveries), 0)
	f.primary.Capacity = wire.Code_CODE_OK
	f.advanceTime(time.Second)
	f.finishTask(f.expectReply("0 OK small 1"), makeState("1"))
	f.finishTask(f.expectReply("1 TIMED_OUT  0"), makeState("2"))
	f.expectNoFurtherWork("alnw")
}

func TestWorkflowRepliesWithOutputOrFailure(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.completeWorkflow("c")
	f.runCall("a", makeRequests("c", "b", "b"))
	f.relayTransfers()
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "refused", State: []byte("ignored")})
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Output: []byte("result"), State: []byte("1")})
	f.relayTransfers()
	f.relayTransfers()
	var replies []string
	for range 3 {
		sent := f.takeTask()
		sent.Reply.PendingCount = 0
		replies = append(replies, sent.Reply.WorkflowId+formatReply(sent.Reply, sent.Input))
		f.finishTask(sent, makeState("1"))
	}
	slices.Sort(replies)
	testutil.RequireValue(f, "the replies", strings.Join(replies, ","),
		`b1 FAILED refused 0,b2 OK result 0,c0 FAILED workflow "c" of type "test" has completed 0`)
	testutil.RequireValue(f, "the receiver's steps", f.describeWorkflow("b").StepCount, 1)
	testutil.RequireValue(f, "the dead letters", f.describeWorkflow("c").DeadLetterCount, 0)
	f.expectNoFurtherWork("aclnsw")
}

func TestReceiverDropsRequestAfterTimeout(t *testing.T) {
	f := newRequestFixture(t, "b")
	f.service.RemoveWorker(1)
	f.relayTransfers()
	testutil.RequireValue(f, "the receiver's inbox", f.describeWorkflow("b").InboxCount, 1)
	f.advanceTime(requestTimeout)
	f.addWorker(2)
	f.finishTask(f.expectReply("0 TIMED_OUT  0"), makeState("1"))
	f.expectNoFurtherWork("alnsw")
}

func TestReplyToAnotherRequestOrRepeatedReplyIsIgnored(t *testing.T) {
	f := newRequestFixture(t, "b")
	request := f.transfers[0].request.Messages[0]
	f.answerTransfers(&wire.TransferResponse{AcceptedCount: 1})
	transfer := &wire.TransferRequest{Type: testType, Id: "a", SenderType: testType, SenderId: "b", TableId: 1}
	for index, cause := range [][]byte{make([]byte, record.CauseBytes), request.Cause, request.Cause} {
		message := &wire.StoredMessage{Method: "method", Version: uint64(1 + index), Payload: fmt.Append(nil, "output ", index)}
		record.SetReply(message, &wire.StoredMessage{RequestName: request.RequestName, Cause: cause}, "")
		if transfer.Messages = append(transfer.Messages, message); index != 1 {
			f.queryMethod(MethodTransfer, transfer, &wire.TransferResponse{})
		}
	}
	f.finishTask(f.expectReply("0 OK output 1 0"), makeState("1"))
	f.expectNoFurtherWork("alnsw")
}

func TestRequestLimits(t *testing.T) {
	changeRequest := func(change func(*keelsonv1.TaskResult, *keelsonv1.Effect)) *keelsonv1.TaskResult {
		result := makeRequests("b")
		change(result, result.Effects[0])
		return result
	}
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	expectRefusal := func(result *keelsonv1.TaskResult, expected string) {
		t.Helper()
		if response := f.runCall("a", result); !strings.Contains(response.Message, expected) {
			t.Fatalf("the response is {%v}, expected an error with %q", response.Response, expected)
		}
	}
	expectRefusal(changeRequest(func(_ *keelsonv1.TaskResult, e *keelsonv1.Effect) { e.ReplyTarget.TimeoutMs = 0 }), "timeout is 0 ms")
	expectRefusal(changeRequest(func(_ *keelsonv1.TaskResult, e *keelsonv1.Effect) { e.ReplyTarget.TimeoutMs = 1 << 63 }), "must be between")
	expectRefusal(changeRequest(func(_ *keelsonv1.TaskResult, e *keelsonv1.Effect) { e.ReplyTarget.Method = "" }), "reply method is empty")
	expectRefusal(changeRequest(func(_ *keelsonv1.TaskResult, e *keelsonv1.Effect) { e.ReplyTarget.Name = "\n" }), "request name")
	expectRefusal(changeRequest(func(_ *keelsonv1.TaskResult, e *keelsonv1.Effect) { e.DelayMs = 1 }), "cannot have a delay")
	expectRefusal(changeRequest(func(r *keelsonv1.TaskResult, _ *keelsonv1.Effect) {
		r.Disposition = keelsonv1.Disposition_DISPOSITION_COMPLETE
	}), "cannot make a request")
	f.primary.ClusterVersion = id.ClusterVersion4
	expectRefusal(makeRequests("b"), "cluster version 5")
	f.primary.ClusterVersion = 0

	full := makeRequests(slices.Repeat([]string{"sink"}, record.MaxRequests)...)
	for index := range record.MaxTimers {
		full.Timers = append(full.Timers, f.makeTimer(fmt.Sprint(index), time.Hour))
	}
	f.expectCode(f.runCall("a", full), wire.Code_CODE_OK)
	expectRefusal(makeRequests("sink"), "1001 open requests; the limit is 1000")
	f.advanceTime(requestTimeout)
	// A reply step may replace its own request.
	f.finishTask(f.expectReply("0 TIMED_OUT  999"), makeRequests("sink"))
	f.expectReply("1 TIMED_OUT  999")
}

func TestRequestWithoutChangeCreatesNoResident(t *testing.T) {
	for _, result := range []*keelsonv1.TaskResult{{Error: "does not exist"}, {Output: []byte("query")}} {
		f := newFixture(t)
		f.addWorker(1, addResidentType)
		step := makeRequests("b")
		step.Effects[0].WorkflowType = residentType
		f.runCall("a", step)
		f.relayTransfers()
		f.finishTask(f.takeTask(), result)
		f.relayTransfers()
		f.finishTask(f.takeTask(), makeState("1"))
		f.expectCode(f.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: residentType, Id: "b"}), wire.Code_CODE_NOT_FOUND)
	}
}
