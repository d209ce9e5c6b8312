package workflowcore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCallBehindMessageWaitsForNoOtherWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 8 {
		f.submitRequest(makeSend(fmt.Sprint(index), strings.Repeat("x", dispatch.MaxBudgetBytes/4)))
	}
	f.takeTasks()
	f.submitRequest(makeSend("callee", "message"))
	testutil.RequireValue(t, "the task count at the budget's limit", len(f.takeTasks()), 0)
	f.submitRequest(makeCall("callee", "call"))
	for _, expected := range []string{"message", "call"} {
		sent := f.takeTask()
		testutil.RequireValue(t, "the input", string(sent.Input), expected)
		f.finishTask(sent, makeState(expected))
	}
}

func TestMessagesBeforeCallsRefuseNoCallOfIdleWorkflow(t *testing.T) {
	const inputBytes = dispatch.MaxBudgetBytes / 4
	f := newFixture(t)
	f.addWorker(1)
	var lastCall *reply
	for index := range dispatch.MaxRunningCallBytes/inputBytes + 8 {
		f.submitRequest(makeSend(fmt.Sprint(index), strings.Repeat("x", inputBytes)))
		lastCall = f.submitRequest(makeCall(fmt.Sprint(index), ""))
		f.takeTasks()
	}
	f.expectCode(lastCall, wire.Code_CODE_OVERLOADED)
	f.expectCode(f.runCall("idle", makeState("1")), wire.Code_CODE_OK)
}

func TestCallBehindMessageBacklogEndsWithin30Seconds(t *testing.T) {
	const messageCount, stepDuration, maxLatency = 525, 60 * time.Millisecond, 30 * time.Second
	f := newFixture(t)
	for range messageCount {
		f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
	}
	startTime, request := f.now, makeCall("a", "call")
	request.TimeoutMs = 60_000
	response := f.submitRequest(request)
	f.addWorker(1)
	for range messageCount {
		sent := f.takeTask()
		testutil.RequireValue(t, "the input", string(sent.Input), "message")
		f.advanceTime(stepDuration)
		f.finishTask(sent, makeState("1"))
	}
	f.finishTask(f.takeTask(), makeState("2"))
	f.expectCode(response, wire.Code_CODE_OK)
	var violation error
	if latency := f.now - startTime; latency > maxLatency {
		violation = fmt.Errorf("the call took %v, expected at most %v", latency, maxLatency)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestOverdueTimerPrecedesLaterWork(t *testing.T) {
	for name, makeRequest := range map[string]func(workflowID, input string) *wire.Request{"call": makeCall, "message": makeSend} {
		for _, isInMemory := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "_", isInMemory), func(t *testing.T) {
				f := newFixture(t)
				f.addWorker(1)
				f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("distant", time.Hour)}})
				f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("overdue", time.Second)}})
				if f.service.RemoveWorker(1); !isInMemory {
					f.failOver(true)
				}
				// No Tick runs, as when the schedule lags.
				f.primary.Time += clustertime.ConvertDuration(4 * time.Second)
				f.addWorker(2)
				f.submitRequest(makeRequest("a", "later"))
				testutil.RequireValue(t, "the steps", f.runTasks(3*time.Second), "overdue later")
			})
		}
	}
}

func TestNewTimerPrecedesLaterDueTimer(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("slow", time.Second), f.makeTimer("later", 3*time.Second)}})
	slow := f.expectTaskAfter(time.Second)
	earlier := f.makeTimer("earlier", time.Second)
	f.advanceTime(3 * time.Second)
	f.finishTask(slow, &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{earlier}})
	testutil.RequireValue(t, "the steps", f.runTasks(2*time.Second), "earlier later")
}

func TestNewDueTimerCausesNoScanOfTimers(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.sendDelayed("distant", time.Hour)
	f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("due", time.Second)}})
	f.submitRequest(makeCall("a", "running"))
	f.submitRequest(makeCall("a", "waiting"))
	f.primary.Time += clustertime.ConvertDuration(2 * time.Second)
	counter := &scanCounter{Primary: f.primary}
	f.getRecords().Primary = counter
	f.finishTask(f.takeTask(), makeState("1"))
	testutil.RequireValue(t, "the input of the next step", string(f.takeTask().Input), "waiting")
	testutil.RequireValue(t, "the scans of timers", counter.timerScanCount, 0)
}

func TestOverdueTimersBeyondCachePrecedeCall(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.sendDelayed("distant", time.Hour)
	result, expected := &keelsonv1.TaskResult{}, ""
	for index := range 100 {
		result.Timers = append(result.Timers, f.makeTimer(fmt.Sprint(index), time.Duration(index+1)*time.Millisecond))
		expected += fmt.Sprint(index, " ")
	}
	f.runCall("a", result)
	f.primary.Time += clustertime.ConvertDuration(time.Second)
	f.submitRequest(makeCall("a", "later"))
	for _, input := range strings.Fields(expected + "later") {
		sent := f.takeTask()
		testutil.RequireValue(t, "the input", string(sent.Input), input)
		f.finishTask(sent, &keelsonv1.TaskResult{})
	}
}

// scanCounter counts the scans of timers.
type scanCounter struct {
	partition.Primary
	timerScanCount int
}

func (c *scanCounter) TryScan(query partition.Query, visit func(key, value []byte) bool) bool {
	if keys.Kind(query.Start[keys.MeasurePrefix(query.Start)-1]) == record.KindTimer {
		c.timerScanCount++
	}
	return c.Primary.TryScan(query, visit)
}
