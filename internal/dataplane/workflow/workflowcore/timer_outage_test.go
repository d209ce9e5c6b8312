package workflowcore

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (f *fixture) expectTimerAfter(workflowID string, delay time.Duration) {
	f.Helper()
	sent := f.expectTaskAfter(delay)
	testutil.RequireEqual(f, sent.WorkflowId, workflowID)
	f.finishTask(sent, makeState(""))
}

// replaceTimer stores the record of an earlier release in place of the timer that setTimer has stored for workflowID.
func (f *fixture) replaceTimer(workflowID string, timer *wire.StoredMessage) {
	workflow := f.findInstance(workflowID)
	timer.Method, timer.Cause = "method", make([]byte, 16)
	var batch partition.Batch
	batch.Put(workflow.MakeTimerKey(workflowID), f.getRecords().EncodeRecord(timer))
	f.primary.Propose(batch, nil)
}

func TestOutageCountsForDelaysAndDates(t *testing.T) {
	for _, isRelative := range []bool{false, true} {
		f := newFixture(t)
		f.addWorker(1)
		f.setTimer("a", 10*time.Hour, isRelative)
		f.passOutage(9 * time.Hour)
		f.failOver(true)
		f.expectTimerAfter("a", time.Hour)
	}
}

func TestStepFiresDateAndKeepsDelay(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("delay", time.Hour, true)
	f.setTimer("date", time.Hour, false)
	f.stepTime(8 * time.Hour)
	f.failOver(true)
	f.advanceTime(time.Second)
	sent := f.takeTask()
	testutil.RequireEqual(t, sent.WorkflowId, "date")
	f.finishTask(sent, makeState(""))
	testutil.RequireValue(t, "the described time", f.describeWorkflow("delay").Timers[0].Time.AsTime().UnixMicro(),
		int64(f.primary.Time+clustertime.ConvertDuration(time.Hour-time.Second)))
	f.expectTimerAfter("delay", time.Hour-time.Second)
}

// The outage raises the date minus the age by more than the step lowers it.
func TestOutageHidesNoStepBack(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", 10*time.Hour, true)
	f.stepTime(-2 * time.Hour)
	f.passOutage(3 * time.Hour)
	f.failOver(true)
	f.expectTimerAfter("a", 7*time.Hour)
}

func TestWorkflowsWaitForTime(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("timer", time.Second, true)
	f.primary.LacksTime = true
	f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
	delayed := makeSend("b", "message")
	delayed.Send.Delay = durationpb.New(time.Second)
	f.expectCode(f.submitRequest(delayed), wire.Code_CODE_UNAVAILABLE)
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the number of tasks without the time", len(f.tasks), 0)
	f.primary.LacksTime = false
	f.service.HandleTimeJump()
	f.advanceTime(schedule.TimePollInterval)
	testutil.RequireValue(t, "the number of tasks", len(f.tasks), 2)
}

func TestTimersOfOutageFireInOrderBeforeWaitingCall(t *testing.T) {
	for seconds := range 40 {
		f := newFixture(t)
		f.addWorker(1)
		date := int64(f.primary.Time) + time.Second.Microseconds()
		f.expectCode(f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{
			{Name: "b", Method: "method", Input: []byte("first"), DueTime: date},
			{Name: "a", Method: "method", Input: []byte("second"), DueTime: date + 20*time.Second.Microseconds()},
		}}), wire.Code_CODE_OK)
		f.primary.LacksTime = true
		f.failOver(true)
		f.advanceTime(time.Duration(seconds) * time.Second)
		f.submitRequest(makeCall("a", "call"))
		f.passOutage(time.Hour)
		f.primary.LacksTime = false
		f.service.HandleTimeJump()
		var inputs []string
		for f.advanceTime(schedule.TimePollInterval); len(f.tasks) > 0; {
			sent := f.takeTask()
			inputs = append(inputs, string(sent.Input))
			f.finishTask(sent, makeState(""))
		}
		testutil.RequireValue(t, fmt.Sprintf("the steps after %d s without the time", seconds), fmt.Sprint(inputs), "[first second call]")
	}
}

// Release 0.4.0 indexed the timers that were set during a pending outage by the time from before it.
func TestTimersFromGapOfRelease040KeepTheirMeaning(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("delay", time.Hour, true)
	f.setTimer("date", 2*time.Hour, false)
	index, gap := int64(f.primary.Time+clustertime.ConvertDuration(time.Hour)), int64(clustertime.ConvertDuration(outage))
	f.replaceTimer("delay", &wire.StoredMessage{
		Time: index, Relative: true, MinAge: int64(f.primary.GetAge() + clustertime.ConvertDuration(time.Hour)),
		LatestTime: index + gap + time.Second.Microseconds(), TimeWithoutSteps: index + gap + time.Second.Microseconds(),
	})
	index += time.Hour.Microseconds()
	f.replaceTimer("date", &wire.StoredMessage{Time: index, MinAge: math.MaxInt64, LatestTime: index + gap})
	f.passOutage(outage)
	f.failOver(true)
	f.expectTimerAfter("delay", time.Hour)
	f.expectTimerAfter("date", time.Hour)
}

// A step back of release 0.4.0 did not lower the sum of the steps.
func TestStepBackOfRelease040KeepsDelay(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Hour, true)
	delay := clustertime.ConvertDuration(time.Hour)
	index := int64(f.primary.Time + delay)
	f.replaceTimer("a", &wire.StoredMessage{Time: index, Relative: true, MinAge: int64(f.primary.GetAge() + delay), TimeWithoutSteps: index})
	f.passOutage(-year)
	f.failOver(true)
	f.expectTimerAfter("a", time.Hour)
}

// The same step back leaves only the age to end a timer of this release, whose delay in ages allows for 690 ppm of drift.
func TestUnrecordedStepBackKeepsDelayOfNewTimer(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Hour, true)
	f.passOutage(-year)
	f.failOver(true)
	f.expectTimerAfter("a", time.Hour+2500*time.Millisecond)
}

func TestNewTimerAtPastDateOvertakesNoDueTimer(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	setDate := func(name string, offset time.Duration) *keelsonv1.TaskResult {
		date := int64(f.primary.Time) + offset.Microseconds()
		return &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{{Name: name, Method: "method", Input: []byte(name), DueTime: date}}}
	}
	f.expectCode(f.runCall("a", setDate("due", time.Second)), wire.Code_CODE_OK)
	f.submitRequest(makeSend("a", "message"))
	f.submitRequest(makeSend("a", "message"))
	step := f.takeTask()
	f.advanceTime(2 * time.Second)
	f.finishTask(step, makeState(""))
	f.finishTask(f.takeTask(), setDate("past", -time.Hour))
	testutil.RequireValue(t, "the next timer", string(f.takeTask().Input), "due")
}

func TestMessageWithoutTimeKeepsOrderWithTimers(t *testing.T) {
	for _, estimateError := range []time.Duration{-time.Hour, year} {
		f := newFixture(t)
		f.addWorker(1)
		f.expectCode(f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{
			f.makeTimer("earlier", time.Minute), f.makeTimer("later", time.Hour+time.Minute),
		}}), wire.Code_CODE_OK)
		f.primary.LacksTime = true
		f.failOver(true)
		f.passOutage(time.Hour + estimateError)
		f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
		f.advanceTime(2 * time.Minute)
		f.passOutage(-estimateError)
		f.primary.LacksTime = false
		f.failOver(true)
		var inputs []string
		for f.advanceTime(schedule.TimePollInterval); len(f.tasks) > 0; {
			sent := f.takeTask()
			inputs = append(inputs, string(sent.Input))
			f.finishTask(sent, makeState(""))
		}
		testutil.RequireValue(t, fmt.Sprint("the steps after an error of ", estimateError), fmt.Sprint(inputs), "[earlier message later]")
	}
}

func TestMessageThatArrivesWithoutTimeShowsNoEstimate(t *testing.T) {
	f := newFixture(t)
	f.primary.LacksTime = true
	f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
	testutil.RequireValue(t, "the time of the message", f.describeWorkflow("a").InboxMessages[0].Time, nil)
}

// Release 0.4.0 would order the message by the estimate.
func TestMessageWaitsForTimeBeforeClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.primary.ClusterVersion, f.primary.LacksTime = id.ClusterVersion4, true
	f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_UNAVAILABLE)
	f.primary.LacksTime = false
	f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
}

func TestFailedMessageWithoutTimeStaysFirstAfterOutage(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Minute, true)
	f.primary.LacksTime = true
	f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
	f.primary.LacksTime = false
	f.advanceTime(schedule.TimePollInterval)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "failure"})
	f.passOutage(time.Hour)
	f.failOver(true)
	f.advanceTime(time.Second)
	testutil.RequireValue(t, "the next step", string(f.takeTask().Input), "message")
}

// No timer is due without the time, so the failed one would appear to be cancelled.
func TestSkipOfFailedTimerWaitsForTime(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Second, true)
	f.finishTask(f.expectTaskAfter(time.Second), &keelsonv1.TaskResult{Error: "failure"})
	skip := &keelsonv1.RetryRequest{Type: testType, Id: "a", SkipMessage: true}
	f.primary.LacksTime = true
	f.failOver(true)
	f.expectCode(f.invokeMethod(MethodRetry, skip), wire.Code_CODE_UNAVAILABLE)
	f.primary.LacksTime = false
	f.expectCode(f.invokeMethod(MethodRetry, skip), wire.Code_CODE_OK)
}
