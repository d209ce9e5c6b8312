package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRepliesAndMessagesRunInOrderOfSending(t *testing.T) {
	f := newRequestFixture(t, "b", "b")
	f.relayTransfers()
	for index := range 2 {
		message := &keelsonv1.Effect{WorkflowType: testType, WorkflowId: "a", Method: "method", Payload: fmt.Append(nil, "message", index)}
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{message}, Output: fmt.Append(nil, "reply", index)})
	}
	f.service.RemoveWorker(1)
	f.relayTransfers()
	f.relayTransfers()
	f.failOver(true)
	description := f.describeWorkflow("a")
	testutil.RequireValue(t, "the counts and list lengths of the inbox and the requests",
		fmt.Sprint(description.InboxCount, len(description.InboxMessages), description.RequestCount, len(description.OpenRequests)), "2 2 2 2")
	f.addWorker(2)
	for _, expected := range []string{" UNSPECIFIED message0 0", "0 OK reply0 1", " UNSPECIFIED message1 0", "1 OK reply1 0"} {
		f.finishTask(f.expectReply(expected), makeState("1"))
	}
	f.expectNoFurtherWork("alnrsw")
}

func TestCallFollowsReplyAfterStepBack(t *testing.T) {
	f := newRequestFixture(t, "sink")
	f.submitRequest(makeCall("a", "running"))
	running := f.takeTask()
	f.finishAttempt(f.takeDelivery(), makeOutput("reply"))
	f.stepTime(-time.Second)
	f.submitRequest(makeCall("a", "call"))
	f.finishTask(running, makeState("1"))
	testutil.RequireValue(t, "the steps", f.runTasks(2*time.Second), "reply call")
}

func TestRepliesNeedNoRoomInInboxAndCountAsOpenRequests(t *testing.T) {
	f := newRequestFixture(t, slices.Repeat([]string{"sink"}, record.MaxRequests)...)
	f.submitRequest(makeCall("a", "running"))
	running := f.takeTask()
	f.finishAttempt(f.deliveries[0], makeOutput(""))
	for range record.MaxInboxMessages {
		f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
	}
	f.finishAttempt(f.deliveries[1], makeOutput(""))
	f.finishTask(running, makeRequests("sink"))
	description := f.describeWorkflow("a")
	testutil.RequireValue(t, "the inbox count, the request count and the step count",
		fmt.Sprint(description.InboxCount, description.RequestCount, description.StepCount), "10000 1000 1")
}

func TestReplyStaysTimerUntilClusterVersion6(t *testing.T) {
	f := newRequestFixture(t, "sink", "sink")
	f.primary.ClusterVersion = id.ClusterVersion5
	f.finishAttempt(f.deliveries[0], makeOutput("first"))
	first := f.expectReply("0 OK first 1")
	testutil.RequireValue(t, "whether an inbox record exists", strings.Contains(f.listKinds(), "i"), false)
	f.primary.ClusterVersion = id.ClusterVersion6
	f.finishAttempt(f.deliveries[1], makeOutput("second"))
	f.deliveries = nil
	f.finishTask(first, makeState("1"))
	f.finishTask(f.expectReply("1 OK second 0"), makeState("2"))
	f.expectNoFurtherWork("alnw")
}

func TestStepOfTimeKeepsOrderOfTimersAndMessages(t *testing.T) {
	// Each event takes 5 s. The timers are due after 12 s and 22 s.
	for events, expected := range map[string]string{
		"+ send":             "message a b",
		"send +":             "message a b",
		"send -":             "message a b",
		"- send":             "message a b",
		"+ wait wait send":   "a message b",
		"wait wait - send":   "a message b",
		"wait wait + send +": "a message b",
	} {
		t.Run(events, func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			timers := []*keelsonv1.TimerChange{f.makeTimer("a", 12*time.Second), f.makeTimer("b", 22*time.Second)}
			timers[0].Relative, timers[1].Relative = true, true
			f.runCall("a", &keelsonv1.TaskResult{Timers: timers})
			f.service.RemoveWorker(1)
			for event := range strings.FieldsSeq(events) {
				switch event {
				case "send":
					f.submitRequest(makeSend("a", "message"))
				case "+":
					f.stepTime(time.Minute)
				case "-":
					f.stepTime(-time.Minute)
				}
				f.service.HandleTimeJump()
				f.advanceTime(5 * time.Second)
			}
			f.advanceTime(30 * time.Second)
			f.addWorker(2)
			testutil.RequireValue(t, "the steps", f.runTasks(5*time.Second), expected)
		})
	}
}

func TestStepForwardKeepsOrderOfOverdueTimers(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", 20*time.Second, true)
	f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	f.stepTime(time.Minute)
	f.finishTask(sent, makeState("1"))
	f.service.RemoveWorker(1)
	f.sendDelayed("earlier", 10*time.Second)
	f.advanceTime(time.Minute)
	f.addWorker(2)
	testutil.RequireValue(t, "the steps", f.runTasks(5*time.Second), "earlier a")
}

func TestRunningTimerDelaysNoSweep(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 3_600_000 })
	f.setTimer("waiting", 15*time.Second, true)
	f.setTimer("running", time.Second, true)
	running := f.expectTaskAfter(time.Second)
	f.stepTime(-time.Hour)
	f.service.HandleTimeJump()
	f.finishTask(f.expectTaskAfter(14*time.Second), makeState("1"))
	f.finishTask(running, makeState("1"))
	f.expectNoFurtherWork("alwz")
}

func TestNewPrimaryNoticesStepBackAtOnce(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", 5*time.Second, true)
	f.stepTime(-time.Hour)
	f.failOver(true)
	f.expectTaskAfter(5 * time.Second)
}

func TestRetriesDelayNoFirstTransferToSameReceiver(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 1000 {
		f.sendFromWorkflow(fmt.Sprint(index), "busy")
	}
	for range 200 {
		f.answerTransfers(&wire.TransferResponse{Error: "the workflow has 1000 timers"})
		f.advanceTime(100 * time.Millisecond)
	}
	f.sendFromWorkflow("healthy", "busy")
	f.advanceTime(time.Millisecond)
	isHealthy := func(sent sentTransfer) bool { return sent.request.SenderId == "healthy" }
	testutil.RequireValue(t, "whether the first transfer has started", slices.ContainsFunc(f.transfers, isHealthy), true)
}
