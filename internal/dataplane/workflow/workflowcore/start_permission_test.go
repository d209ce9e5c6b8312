package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// oldWorker sends no clock readings in a fixture with addWorkerClocks.
const oldWorker = 100

// addWorkerClocks gives the workers a clock that is a second ahead of the node's.
func addWorkerClocks(config *Config) {
	config.GetWorkerTime = func(worker dispatch.WorkerID, nodeTime time.Duration) int64 {
		if worker == oldWorker {
			return 0
		}
		return (nodeTime + time.Second).Microseconds()
	}
}

// loseWorkers ends workers 1 and 2, so that the work that they had waits on worker 3 for its concurrency limit.
func (f *fixture) loseWorkers(changes ...func(*keelsonv1.Registration)) {
	for worker := range dispatch.WorkerID(2) {
		f.tasks, f.deliveries = nil, nil
		f.service.RemoveWorker(worker + 1)
		f.addWorker(worker+2, append(changes, enableLimits)...)
		f.advanceTime(3 * dispatch.InitialBackoff)
	}
}

// requestStart reports whether the node lets worker 3 start a task.
func (f *fixture) requestStart(taskID uint64) (isGranted bool) {
	f.outcomes = nil
	f.service.HandleWorkerBatch(3, &keelsonv1.WorkerBatch{StepRequests: []*keelsonv1.StepRequest{{Id: 1, RunTaskId: taskID}}})
	f.advanceTime(0)
	return len(f.outcomes) == 1 && f.outcomes[0].Error == ""
}

func (f *fixture) expectCancellation(taskID uint64) {
	f.Helper()
	testutil.RequireValue(f, "whether the task is cancelled", slices.Contains(f.cancelledIDs, taskID), true)
}

func TestWaitingAttemptLosesPermissionToStart(t *testing.T) {
	for name, withdraw := range map[string]func(*fixture){
		"none":       nil,
		"cancel":     func(f *fixture) { f.cancelWorkflow("a") },
		"purge":      func(f *fixture) { f.purgeKey("a") },
		"completion": func(f *fixture) { f.completeWorkflow("a") },
		"timeout":    func(f *fixture) { f.advanceTime(requestTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRequestFixture(t, "sink")
			f.loseWorkers()
			waiting := f.takeDelivery()
			testutil.RequireValue(t, "the concurrency limit", waiting.ConcurrencyLimit, dispatch.GetConcurrencyLimit(2))
			if withdraw == nil {
				testutil.RequireValue(t, "whether the attempt starts", f.requestStart(waiting.Id), true)
				return
			}
			withdraw(f)
			testutil.RequireValue(t, "whether the attempt starts", f.requestStart(waiting.Id), false)
			f.expectCancellation(waiting.Id)
			f.advanceTime(time.Second)
			testutil.RequireValue(t, "the further deliveries and the effects", fmt.Sprint(len(f.deliveries), f.service.GetStats().UndeliveredEffects), "0 0")
		})
	}
}

func TestCancellationAndPurgeReachDeliveryInTransit(t *testing.T) {
	f := newRequestFixture(t, "sink")
	attempt := f.takeDelivery()
	f.runCall("b", makeSinkResult("secret"))
	delivery := f.takeDelivery()
	f.cancelWorkflow("a")
	f.expectCancellation(attempt.Id)
	f.purgeKey("b")
	f.expectCancellation(delivery.Id)
	f.runCall("b", makeSinkResult("later"))
	f.finishDelivery(delivery, 1)
	f.expectDeliveredPayload("later")
}

func TestCutOffPrimaryGrantsNoStart(t *testing.T) {
	f := newFeedFixture(t)
	addConsumer := func(registration *keelsonv1.Registration) { registration.Subscriptions = []string{"a"} }
	f.addWorker(1, addResidentType, addConsumer)
	f.runCall("a", makeSinkResult("payload"))
	f.putValues("x=1")
	f.startResident("resident")
	f.advanceTime(time.Second)
	f.loseWorkers(addResidentType, addConsumer)
	taskIDs := []uint64{f.takeTask().Id, f.deliveries[0].Id, f.deliveries[1].Id}
	f.deliveries = nil
	reconnect := f.cutOffPrimary()
	for _, taskID := range taskIDs {
		testutil.RequireValue(t, "whether the task starts without a quorum", f.requestStart(taskID), false)
	}
	f.advanceTime(dispatch.StartConfirmationTimeout)
	for _, taskID := range taskIDs {
		f.expectCancellation(taskID)
	}
	reconnect()
	testutil.RequireValue(t, "the outcome count", len(f.outcomes), 0)
	for _, taskID := range []uint64{f.takeTask().Id, f.deliveries[0].Id, f.deliveries[1].Id} {
		testutil.RequireValue(t, "whether the task starts with a quorum", f.requestStart(taskID), true)
	}
}

func TestStepOfRequestHasDeadlineAndNeverCommitsLate(t *testing.T) {
	f := newFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addWorker(1)
	f.runCall("a", makeRequests("b"))
	f.relayTransfers()
	sent := f.takeTask()
	testutil.RequireValue(t, "the deadline", sent.RequestDeadlineUs, (requestTimeout + time.Second).Microseconds())
	f.finishTask(sent, &keelsonv1.TaskResult{Error: "the deadline was early", MissedDeadline: true})
	sent = f.takeTask()
	f.advanceTime(requestTimeout)
	timeout := f.expectReply("0 TIMED_OUT  0")
	testutil.RequireValue(t, "the deadline of the reply step", timeout.RequestDeadlineUs, 0)
	f.finishTask(timeout, makeState("1"))
	f.finishTask(sent, makeState("late"))
	f.expectCode(f.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: "b"}), wire.Code_CODE_NOT_FOUND)
}

func TestWaitingStepOfRequestDoesNotStartAfterTimeout(t *testing.T) {
	f := newRequestFixture(t, "b")
	f.relayTransfers()
	f.takeTask()
	f.loseWorkers()
	waiting := f.takeTask()
	f.advanceTime(requestTimeout)
	testutil.RequireValue(t, "whether the step starts", f.requestStart(waiting.Id), false)
	f.expectCancellation(waiting.Id)
	f.finishTask(f.expectReply("0 TIMED_OUT  0"), makeState("1"))
	f.expectNoFurtherWork("alnsw")
}

func TestRequestNeverParksItsReceiver(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Types[0].HandlerTimeoutMs = 500 })
	f.runCall("a", makeRequests("b"))
	f.relayTransfers()
	f.submitRequest(makeSend("b", "next"))
	for range 3 {
		testutil.RequireValue(t, "the input", string(f.waitForTask().Input), "")
	}
	sent := f.waitForTask()
	testutil.RequireValue(t, "the input and the failure count", fmt.Sprint(string(sent.Input), sent.FailureCount), "next0")
	f.finishTask(sent, &keelsonv1.TaskResult{})
	f.relayTransfers()
	f.finishTask(f.expectReply(`0 FAILED handler "method" had no result within its timeout in each of 3 attempts 0`), makeState("1"))
	f.expectNoFurtherWork("alnsw")
}

func TestBackoffOfRequestEndsByItsTimeout(t *testing.T) {
	f := newRequestFixture(t, "b")
	f.relayTransfers()
	for worker := range dispatch.WorkerID(dispatch.BackoffLossCount + 1) {
		f.waitForTask()
		f.service.RemoveWorker(worker + 1)
		f.addWorker(worker + 2)
	}
	f.submitRequest(makeCall("b", "call"))
	testutil.RequireValue(t, "the input", string(f.takeTask().Input), "call")
}

func TestTimedOutRequestsLeaveFullInbox(t *testing.T) {
	f := newRequestFixture(t, "b")
	f.service.RemoveWorker(1)
	f.relayTransfers()
	for range record.MaxInboxMessages - 1 {
		f.expectCode(f.submitRequest(makeSend("b", "")), wire.Code_CODE_OK)
	}
	f.expectCode(f.submitRequest(makeSend("b", "")), wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.advanceTime(requestTimeout)
	f.expectCode(f.submitRequest(makeSend("b", "")), wire.Code_CODE_OK)
	f.expectCode(f.submitRequest(makeSend("b", "")), wire.Code_CODE_RESOURCE_EXHAUSTED)
}

func TestWorkerWithoutClockGetsNoRequestAndNoReplyStep(t *testing.T) {
	f := newFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addWorker(oldWorker)
	step := makeRequests("sink")
	step.Effects = append(step.Effects, &keelsonv1.Effect{Sink: "sink", Payload: []byte("effect")})
	f.runCall("a", step)
	sent := f.takeDelivery()
	testutil.RequireValue(t, "the payload", string(sent.Effects[0].Payload), "effect")
	f.finishDelivery(sent, 1)
	testutil.RequireValue(t, "whether the outbox names the cause", strings.Contains(f.describeWorkflow("a").Outboxes[0].LastError, "clock_us"), true)

	f.addWorker(1)
	f.advanceTime(dispatch.InitialBackoff)
	attempt := f.takeDelivery()
	testutil.RequireValue(t, "the worker of the attempt", attempt.worker, 1)
	f.finishAttempt(attempt, &keelsonv1.DeliveryResult{Error: "declined", IsPermanent: true})
	testutil.RequireValue(t, "the worker of the reply step", f.expectReply("0 FAILED declined 0").worker, 1)

	f.service.RemoveWorker(1)
	f.advanceTime(time.Minute)
	description := f.describeWorkflow("a")
	testutil.RequireValue(t, "the task count, the status and whether the error names the cause",
		fmt.Sprint(len(f.tasks), description.Status, strings.Contains(description.LastError, "clock_us")), "0 WORKFLOW_STATUS_PARKED true")
	f.addWorker(2)
	f.retryWorkflow(false)
	f.finishTask(f.expectReply("0 FAILED declined 0"), makeState("1"))
}

func TestPurgeWaitsForDeadlineOfAbandonedDeliveryOfChanges(t *testing.T) {
	f := newFeedFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addConsumer()
	f.putValues("y=1")
	f.expectChanges("y=1")
	f.purgeKey("y")
	f.expectChanges("y=purged")
	f.advanceTime(time.Minute)

	f.putValues("x=secret")
	testutil.RequireValue(t, "the deadline", f.takeDelivery().RequestDeadlineUs, (f.now + feed.StartTimeout + time.Second).Microseconds())
	f.service.RemoveWorker(1)
	f.putValues("y=2")
	f.purgeKey("x")
	f.putValues("x=later")
	f.addConsumer()
	testutil.RequireValue(t, "the changes before the deadline", f.consumeChanges(feed.StartTimeout - 100*time.Millisecond)["a"], "y=2")
	f.expectChanges("x=purged x=later")
}

func TestDeliveryAfterSlowAnswerHasWholeTimeoutToStart(t *testing.T) {
	f := newFeedFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addConsumer()
	for _, step := range []struct{ expectedTimeout, answerDelay time.Duration }{
		{feed.StartTimeout, 4 * time.Second}, {feed.DeliveryTimeout, 15 * time.Second}, {feed.DeliveryTimeout, 0}, {feed.StartTimeout, 0},
	} {
		f.putValues("x=1")
		sent := f.takeDelivery()
		timeout := time.Duration(sent.RequestDeadlineUs)*time.Microsecond - time.Second - f.now
		testutil.RequireValue(t, "the timeout of the start", timeout.Round(time.Second), step.expectedTimeout)
		f.advanceTime(step.answerDelay)
		f.finishDelivery(sent, 1)
		f.advanceTime(time.Second)
	}
}

func TestMissedStartKeepsSizeOfDeliveries(t *testing.T) {
	f := newFeedFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addConsumer()
	f.putValues("a=1")
	sent := f.takeDelivery()
	for _, value := range []string{"b=1", "c=1", "d=1"} {
		f.putValues(value)
	}
	f.advanceTime(2 * feed.StartTimeout)
	f.finishDelivery(sent, 0)
	testutil.RequireValue(t, "the changes of the next delivery", len(f.takeDelivery().Changes), 4)
}

// The reading of a busy worker's clock arrives late, so the deadline on that clock precedes the node's.
func TestStartMissedOnWorkerClockKeepsSizeOfDeliveries(t *testing.T) {
	f := newFeedFixture(t)
	readingDelay := 2 * time.Second
	f.changeConfig(func(config *Config) {
		config.GetWorkerTime = func(_ dispatch.WorkerID, nodeTime time.Duration) int64 {
			return (nodeTime + time.Hour - readingDelay).Microseconds()
		}
	})
	f.addConsumer()
	f.putValues("a=1")
	sent := f.takeDelivery()
	f.putValues("b=1", "c=1", "d=1")
	f.advanceTime(feed.StartTimeout - time.Second)
	readingDelay = 0
	f.finishDelivery(sent, 0)
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the changes of the next delivery", len(f.takeDelivery().Changes), 4)
}

func TestSuccessAfterErrorOfHandlerOnlyDoublesSizeOfDeliveries(t *testing.T) {
	f := newFeedFixture(t)
	f.putValues("a=1", "b=1", "c=1", "d=1")
	f.addConsumer()
	f.finishDelivery(f.takeDelivery(), 0)
	f.advanceTime(time.Second)
	sent := f.takeDelivery()
	f.putValues("e=1", "f=1", "g=1", "h=1", "i=1")
	f.finishDelivery(sent, 2)
	testutil.RequireValue(t, "the changes of the next delivery", len(f.takeDelivery().Changes), 4)
}

func TestPurgeWaitsForRetryOfEarlierPrimary(t *testing.T) {
	f := newFeedFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addConsumer()
	f.putValues("x=secret")
	f.finishDelivery(f.takeDelivery(), 0)
	f.advanceTime(time.Second)
	deadline := time.Duration(f.takeDelivery().RequestDeadlineUs)*time.Microsecond - time.Second
	f.startTerm(true)
	f.purgeKey("x")
	f.advanceTime(deadline - f.now)
	testutil.RequireValue(t, "the deliveries before the retry's deadline", len(f.deliveries), 0)
	f.advanceTime(2 * time.Second)
	f.expectChanges("x=purged")
}

func TestChangesOfPrimaryRestartNoWaitOfPurge(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.putValues("x=secret")
	f.takeDelivery()
	f.purgeKey("x")
	for range 2 {
		f.startTerm(true)
		testutil.RequireValue(t, "the deliveries during the wait", len(f.deliveries), 0)
		f.advanceTime(feed.DeliveryTimeout/2 + time.Second)
	}
	f.expectChanges("x=purged")
}

func TestPurgeDoesNotWaitAfterFailoverWithoutBacklog(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.putValues("x=1")
	f.expectChanges("x=1")
	f.advanceTime(2 * feed.MaintenanceInterval)
	f.startTerm(true)
	f.purgeKey("x")
	f.expectChanges("x=purged")
}

// delayedBarrierPrimary holds the completions of barriers.
type delayedBarrierPrimary struct {
	partition.Primary
	completions []partition.Completion
}

func (p *delayedBarrierPrimary) AddBarrier(done partition.Completion) {
	p.completions = append(p.completions, done)
}

// A primary that is paused during a confirmation may have a successor when it reads the answers.
func TestDeadlineOfChangesCountsFromStartOfConfirmation(t *testing.T) {
	f := newFeedFixture(t)
	f.changeConfig(addWorkerClocks)
	f.addConsumer()
	f.putValues("x=secret")
	f.finishDelivery(f.takeDelivery(), 0)
	records, pauseTime := f.getRecords(), f.now
	delayed := &delayedBarrierPrimary{Primary: records.Primary}
	records.Primary = delayed
	f.advanceTime(20 * time.Second)
	records.Primary = delayed.Primary
	testutil.RequireValue(t, "the barrier count and the delivery count", fmt.Sprint(len(delayed.completions), len(f.deliveries)), "1 0")
	delayed.completions[0](true)
	deadline := time.Duration(f.takeDelivery().RequestDeadlineUs)*time.Microsecond - time.Second
	testutil.RequireValue(t, "whether the deadline precedes a successor's purge", deadline < pauseTime+feed.DeliveryTimeout+time.Second, true)
}

func TestEndedConnectionDoesNotFailReplyStep(t *testing.T) {
	f, workerTime := newFixture(t), int64(1)
	f.changeConfig(func(config *Config) {
		config.GetWorkerTime = func(dispatch.WorkerID, time.Duration) int64 { return workerTime }
	})
	f.addWorker(1)
	f.runCall("a", makeRequests("sink"))
	workerTime = 0
	f.finishAttempt(f.takeDelivery(), makeOutput("result"))
	f.expectReply("0 OK result 0")
}
