package activation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCallBehindMessageWaitsForNoOtherWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for index := range 8 {
		f.submitRequest(makeSend(fmt.Sprint(index), strings.Repeat("x", MaxBudgetBytes/4)))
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
	const inputBytes = MaxBudgetBytes / 4
	f := newFixture(t)
	f.addWorker(1)
	var lastCall *reply
	for index := range maxRunningCallBytes/inputBytes + 8 {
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
