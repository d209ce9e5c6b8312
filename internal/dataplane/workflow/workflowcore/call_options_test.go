package workflowcore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeTrace(value string) map[string]string { return map[string]string{"trace": value} }

func (f *fixture) submitCall(workflowID string, change func(*keelsonv1.CallRequest)) *reply {
	request := makeCall(workflowID, "")
	change(request.Call)
	return f.submitRequest(request)
}

func TestMetadataFollowsTimersMessagesAndEffects(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	finishStep := func(expectedTrace string, result *keelsonv1.TaskResult) {
		t.Helper()
		sent := f.takeTask()
		testutil.RequireValue(f, "the metadata of the task", sent.Metadata["trace"], expectedTrace)
		f.finishTask(sent, result)
		f.advanceTime(0)
	}
	f.submitCall("a", func(call *keelsonv1.CallRequest) { call.Metadata = makeTrace("call") })
	finishStep("call", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("timer", time.Second)}})
	f.failOver(true)
	f.advanceTime(time.Second)
	finishStep("call", &keelsonv1.TaskResult{
		Effects:          []*keelsonv1.Effect{{WorkflowType: testType, WorkflowId: "b", Method: "method"}},
		ReplacesMetadata: true, Metadata: makeTrace("timer"),
	})
	f.expectCode(f.invokeMethod(MethodTransfer, f.transfers[0].request), wire.Code_CODE_OK)
	finishStep("timer", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	testutil.RequireValue(f, "the metadata of the effect", f.deliveries[0].Effects[0].Metadata["trace"], "timer")

	send := makeSend("c", "")
	send.Send.Metadata = makeTrace("send")
	f.submitRequest(send)
	finishStep("send", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("timer", 0)}, ReplacesMetadata: true})
	finishStep("", &keelsonv1.TaskResult{})
}

func TestMetadataIsNoPartOfRequestIdentity(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for _, trace := range []string{"first", "second"} {
		send := makeSend("a", "")
		send.Send.RequestId, send.Send.Metadata = "send", makeTrace(trace)
		f.expectCode(f.submitRequest(send), wire.Code_CODE_OK)
	}
	f.finishTask(f.takeTask(), makeState("1"))
	first := f.submitCall("a", func(call *keelsonv1.CallRequest) { call.RequestId, call.Metadata = "call", makeTrace("first") })
	f.finishTask(f.takeTask(), makeState("2"))
	f.expectCode(first, wire.Code_CODE_OK)
	f.expectCode(f.submitCall("a", func(call *keelsonv1.CallRequest) { call.RequestId, call.Metadata = "call", makeTrace("second") }), wire.Code_CODE_OK)
	testutil.RequireValue(f, "the step count", f.describeWorkflow("a").StepCount, 2)
}

func TestMetadataIsNoPartOfIdempotencyKey(t *testing.T) {
	var idempotencyKeys []string
	for _, trace := range []string{"first", "second"} {
		// Two fixtures with one seed draw the same cause, as a step that runs again after a rollback has.
		f := newFixture(t)
		f.changeConfig(func(config *Config) { config.Entropy = rand.NewChaCha8([32]byte{}) })
		f.addWorker(1)
		f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}, ReplacesMetadata: true, Metadata: makeTrace(trace)})
		idempotencyKeys = append(idempotencyKeys, f.deliveries[0].Effects[0].IdempotencyKey)
	}
	testutil.RequireValue(t, "the second idempotency key", idempotencyKeys[1], idempotencyKeys[0])
}

func TestInvalidMetadataIsRefused(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	numerous := map[string]string{}
	for index := range limits.MaxMetadataEntries + 1 {
		numerous[fmt.Sprint(index)] = ""
	}
	for _, metadata := range []map[string]string{numerous, makeTrace(strings.Repeat("x", limits.MaxMetadataBytes)), {"": "x"}, makeTrace("\xff")} {
		f.expectCode(f.submitCall("a", func(call *keelsonv1.CallRequest) { call.Metadata = metadata }), wire.Code_CODE_INVALID_ARGUMENT)
		send := makeSend("a", "")
		send.Send.Metadata = metadata
		f.expectCode(f.submitRequest(send), wire.Code_CODE_INVALID_ARGUMENT)
		f.expectCode(f.runCall("a", &keelsonv1.TaskResult{ReplacesMetadata: true, Metadata: metadata}), wire.Code_CODE_HANDLER_FAILED)
	}
}

func TestCallOptionsBeforeClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.primary.ClusterVersion = id.ClusterVersion4
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}, ReplacesMetadata: true, Metadata: makeTrace("step")})
	testutil.RequireValue(f, "the stored metadata entries", len(f.deliveries[0].Effects[0].Metadata), 0)
	f.expectCode(f.submitCall("a", func(call *keelsonv1.CallRequest) { call.RequireExisting = true }), wire.Code_CODE_INVALID_ARGUMENT)
}

func TestRequireExistingIsEvaluatedInCallOrder(t *testing.T) {
	f := newFixture(t)
	requireExisting := func(call *keelsonv1.CallRequest) { call.RequireExisting = true }
	withRequestID := func(call *keelsonv1.CallRequest) { call.RequireExisting, call.RequestId = true, "request" }
	f.expectCode(f.submitCall("a", requireExisting), wire.Code_CODE_NOT_FOUND)
	f.expectCode(f.submitCall("a", withRequestID), wire.Code_CODE_NOT_FOUND)

	f.addWorker(1)
	f.submitRequest(makeCall("a", ""))
	afterCreation, afterDeletion := f.submitCall("a", requireExisting), f.submitCall("a", requireExisting)
	f.finishTask(f.takeTask(), makeState("created"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.expectCode(afterCreation, wire.Code_CODE_OK)
	f.expectCode(afterDeletion, wire.Code_CODE_NOT_FOUND)

	f.runCall("a", makeState("created again"))
	repeated := f.submitCall("a", withRequestID)
	f.expectCode(repeated, wire.Code_CODE_NOT_FOUND)
	testutil.RequireValue(f, "the reason", repeated.Reason, wire.Reason_REASON_NO_WORKFLOW)
}

func TestDelayedMessageKeepsNoDeletedWorkflowInExistence(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("created"))
	f.sendDelayed("later", time.Hour)
	f.runCall("a", &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.expectCode(f.submitCall("a", func(call *keelsonv1.CallRequest) { call.RequireExisting = true }), wire.Code_CODE_NOT_FOUND)
}

func TestDeclaredReadOnlyCall(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.expectCode(f.submitCall("a", func(call *keelsonv1.CallRequest) { call.ReadOnly, call.RequestId = true, "r" }), wire.Code_CODE_INVALID_ARGUMENT)
	changing := f.submitCall("a", func(call *keelsonv1.CallRequest) { call.ReadOnly = true })
	f.finishTask(f.takeTask(), makeState("1"))
	f.expectCode(changing, wire.Code_CODE_INVALID_ARGUMENT)
	testutil.RequireValue(f, "the message", changing.Message, `method "method" changes the workflow, but its call is read-only`)
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "a")
}
