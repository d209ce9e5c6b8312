package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// independentCases run in parallel. Each uses workflow IDs that start with its name.
var independentCases = map[string]func(s suite, workflowID string){
	"state": checkState, "errors": checkErrors, "items": checkItems, "timers": checkTimers, "messages": checkMessages,
	"effects": checkEffects, "parking": checkParking, "timeout": checkTimeout, "lifecycle": checkLifecycle,
	"concurrency": checkConcurrency, "client": checkClient, "fence": checkFence,
	"unknown fields": checkUnknownFields, "defaults": checkDefaults, "inputs": checkInputs, "lossy state": checkLossyState,
	"timer range": checkTimerRange, "business keys": checkBusinessKeys,
	"sink requests": checkSinkRequests, "workflow requests": checkWorkflowRequests,
	"metadata": checkMetadata, "queries": checkQueries,
	"subscription": checkSubscription,
}

func makeAppend(value string) action { return action{Op: "append", Value: value} }

func checkState(s suite, workflowID string) {
	s.expectStrings(s.callWorkflow(workflowID).Log)
	if _, err := s.describeWorkflow("conformance", workflowID); !errors.Is(err, client.ErrNotFound) {
		s.Fatalf("describe after a step without changes returned %v, expected not_found", err)
	}
	large := strings.Repeat("x", 900<<10)
	s.callWorkflow(workflowID, makeAppend("<é\x00😀>"))
	s.expectStrings(s.callWorkflow(workflowID, makeAppend(large)).Log, "<é\x00😀>", large)
	s.expectFailure(workflowID, client.ErrHandlerFailed, "the limit is", makeAppend(large))
	s.callWorkflow(workflowID)
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool { return description.StepCount == 2 })
}

func checkErrors(s suite, workflowID string) {
	s.callWorkflow(workflowID, makeAppend("kept"))
	for _, op := range []string{"fail", "panic"} {
		s.expectFailure(workflowID, client.ErrHandlerFailed, "the cause",
			makeAppend("discarded"), action{Op: "emit", Value: "discarded"}, action{Op: "put", Key: "k"}, action{Op: op, Value: "the cause"})
	}
	result := s.callWorkflow(workflowID, action{Op: "scan"})
	s.expectStrings(append(result.Log, result.Reads...), "kept")
	message := client.Message{Type: "conformance", ID: workflowID, Method: "execute", Input: []byte("{")}
	if _, err := s.client.Call(s.Context(), message); !errors.Is(err, client.ErrHandlerFailed) {
		s.Fatalf("call with input %q returned %v, expected a handler error", message.Input, err)
	}
	// The node itself refuses a call of a method that no worker has, so only a message reaches the SDK.
	message = client.Message{Type: "conformance", ID: workflowID + "-absent", Method: "absent"}
	s.waitUntil("the node refuses a call of the absent method", func() error {
		ctx, cancel := context.WithTimeout(s.Context(), 300*time.Millisecond) // The client repeats the call until then.
		defer cancel()
		_, err := s.client.Call(ctx, message)
		if err == nil || errors.Is(err, client.ErrHandlerFailed) {
			s.Fatalf("the call of an absent method returned %v, expected the node's refusal", err)
		} else if strings.Contains(err.Error(), `no worker has registered the method "absent"`) {
			return nil
		}
		return err
	})
	if err := s.client.Send(s.Context(), message); err != nil {
		s.Fatal(err)
	}
	s.waitForDescription(message.Type, message.ID, func(description *keelsonv1.DescribeResponse) bool {
		return strings.Contains(description.LastError, "has no method")
	})
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool { return description.UndeliveredEffectCount == 0 })
	if events := s.listEvents("delivered", workflowID); len(events) > 0 {
		s.Fatalf("effects of failed steps were delivered: %v", events)
	}
}

func checkItems(s suite, workflowID string) {
	s.callWorkflow(workflowID, action{Op: "require", Key: "a"}, action{Op: "put", Key: "a", Value: "1"}, action{Op: "put", Key: "b", Value: "2"},
		action{Op: "put", Key: "c", Value: "3"}, action{Op: "increment", Key: "n", Number: 5})
	s.expectFailure(workflowID, client.ErrConditionFailed, `"a"`, action{Op: "require", Key: "a"}, makeAppend("discarded"))
	item, err := s.client.Get(s.Context(), workflowID, "a")
	if err != nil {
		s.Fatal(err)
	}
	s.callWorkflow(workflowID, action{Op: "require", Key: "a", Number: int64(item.Version)}, action{Op: "delete", Key: "b"}, action{Op: "increment", Key: "n", Number: -7})
	result := s.callWorkflow(workflowID, action{Op: "get", Key: "n"}, action{Op: "get", Key: "b"}, action{Op: "scan", Key: "a", Value: "d"})
	s.expectStrings(append(result.Reads, result.Log...), "-2", "", "a=1", "c=3")
	for _, keyBytes := range []int64{2000, 9 << 20} {
		s.expectFailure(workflowID, client.ErrHandlerFailed, "the limit is 1024 bytes", action{Op: "get_long_key", Number: keyBytes})
	}
}

func checkTimers(s suite, workflowID string) {
	makeTimer := func(name string, delayMs int64) action {
		return action{Op: "set_timer", Key: name, Number: delayMs, Actions: []action{makeAppend(name)}}
	}
	const hourMs = 3_600_000
	s.callWorkflow(workflowID, makeTimer("moved", hourMs), makeTimer("cancelled", hourMs), makeTimer("pending", hourMs))
	start := time.Now()
	s.callWorkflow(workflowID, makeTimer("moved", 400), makeTimer("first", 100), action{Op: "cancel_timer", Key: "cancelled"})
	s.waitForLog(workflowID, "first", "moved")
	if elapsed := time.Since(start); elapsed < 400*time.Millisecond {
		s.Fatalf("a timer of 400 ms fired after %v", elapsed)
	}
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool {
		return description.TimerCount == 1 && description.Timers[0].TimerName == "pending"
	})
}

func checkMessages(s suite, workflowID string) {
	receiver := workflowID + "-receiver"
	var expected []string
	for index := range 20 {
		expected = append(expected, fmt.Sprint(index))
		s.sendMessage(workflowID, action{Op: "send", Key: receiver, Actions: []action{makeAppend(expected[index])}})
	}
	s.sendMessage(workflowID, action{Op: "send", Key: receiver, Number: 300, Actions: []action{makeAppend("delayed")}},
		action{Op: "send", Key: receiver, Actions: []action{makeAppend("immediate")}})
	s.waitForLog(receiver, append(expected, "immediate", "delayed")...)
}

// checkEffects is the only case that expects deliveries, so it may stop the sink.
func checkEffects(s suite, workflowID string) {
	marker := filepath.Join(s.directory, "sink-down")
	if err := os.WriteFile(marker, nil, 0o600); err != nil {
		s.Fatal(err)
	}
	s.callWorkflow(workflowID, action{Op: "emit", Value: "a"}, action{Op: "emit", Value: "b"})
	s.callWorkflow(workflowID, action{Op: "emit", Value: "c"}, action{Op: "delete_workflow"})
	s.callWorkflow(workflowID, action{Op: "emit", Value: "d"})
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool {
		return description.UndeliveredEffectCount == 4 && description.Outboxes[0].LastError != ""
	})
	if err := os.Remove(marker); err != nil {
		s.Fatal(err)
	}
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool { return description.UndeliveredEffectCount == 0 })
	var idempotencyKeys, values []string
	for _, delivered := range s.listEvents("delivered", workflowID) {
		if !slices.Contains(idempotencyKeys, delivered.Key) {
			idempotencyKeys, values = append(idempotencyKeys, delivered.Key), append(values, delivered.Value)
		}
	}
	s.expectStrings(values, "a", "b", "c", "d")
}

func checkBusinessKeys(s suite, workflowID string) {
	s.expectFailure(workflowID, client.ErrHandlerFailed, "empty", action{Op: "emit_with_key", Value: "no key"})
	s.callWorkflow(workflowID, action{Op: "emit_with_key", Key: "invoice-1", Value: "first"})
	s.callWorkflow(workflowID, action{Op: "emit_with_key", Key: "invoice-1", Value: "repeated"}, action{Op: "emit_with_key", Key: "invoice-2", Value: "other"})
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool { return description.UndeliveredEffectCount == 0 })
	keysByValue := map[string]string{}
	for _, delivered := range s.listEvents("delivered", workflowID) {
		keysByValue[delivered.Value] = delivered.Key
	}
	if len(keysByValue) != 3 || keysByValue["first"] != keysByValue["repeated"] || keysByValue["first"] == keysByValue["other"] {
		s.Fatalf("the idempotency keys are %v, expected one for each business key", keysByValue)
	}
}

func checkParking(s suite, workflowID string) {
	s.sendMessage(workflowID, action{Op: "fail", Value: "transient", Number: 1}, makeAppend("third attempt"))
	s.sendMessage(workflowID, action{Op: "fail", Value: "permanent", Number: 1000})
	s.sendMessage(workflowID, makeAppend("after the skipped message"))
	s.waitForDescription("conformance", workflowID, func(description *keelsonv1.DescribeResponse) bool {
		return description.Status == keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED && description.InboxCount == 2 &&
			description.FailureCount == 3 && strings.Contains(description.LastError, "permanent")
	})
	if _, err := s.client.RetryWorkflow(s.Context(), &keelsonv1.RetryRequest{Type: "conformance", Id: workflowID, SkipMessage: true}); err != nil {
		s.Fatal(err)
	}
	s.waitForLog(workflowID, "third attempt", "after the skipped message")
}

// checkTimeout also requires answers to pings: without them, the error would be another one.
func checkTimeout(s suite, workflowID string) {
	s.expectFailure(workflowID, client.ErrHandlerFailed, "timeout of 2s", action{Op: "await_cancel"}, makeAppend("fenced"))
	if events := s.waitForEvents("cancelled", workflowID, 1); len(events) != 1 {
		s.Fatalf("the handler ran %d times, expected once", len(events))
	}
	s.expectStrings(s.callWorkflow(workflowID, makeAppend("next")).Log, "next")
}

// checkFence cancels the workflow during a step. The fence also ends the step's timeout, so only it can cancel the handler.
func checkFence(s suite, workflowID string) {
	s.callWorkflow(workflowID, makeAppend("kept"))
	actions := []action{{Op: "sleep"}, {Op: "await_cancel"}, makeAppend("fenced")}
	if err := execute.Send(s.Context(), s.client, workflowID, actions); err != nil {
		s.Fatal(err)
	}
	s.waitForEvents("sleeping", workflowID, 1)
	if _, err := s.client.CancelWorkflow(s.Context(), &keelsonv1.CancelRequest{Type: "conformance", Id: workflowID}); err != nil {
		s.Fatal(err)
	}
	s.waitForEvents("cancelled", workflowID, len(s.listEvents("sleeping", workflowID)))
	s.expectStrings(s.callWorkflow(workflowID).Log, "kept")
}

func checkLifecycle(s suite, workflowID string) {
	s.callWorkflow(workflowID, makeAppend("deleted"))
	s.callWorkflow(workflowID, action{Op: "delete_workflow"})
	s.expectStrings(s.callWorkflow(workflowID, makeAppend("final"), action{Op: "complete"}).Log, "final")
	s.expectFailure(workflowID, client.ErrConditionFailed, "completed", makeAppend("late"))
	s.expectStrings(s.callWorkflow(workflowID).Log, "final")
}

// checkConcurrency would exceed the client's timeout if a worker ran its handlers one at a time.
func checkConcurrency(s suite, workflowID string) {
	workers := make([]string, 200)
	var group errgroup.Group
	for index := range workers {
		group.Go(func() error {
			result, err := execute.Call(s.Context(), s.client, fmt.Sprint(workflowID, index), []action{{Op: "sleep", Number: 500}})
			workers[index] = result.Worker
			return err
		})
	}
	if err := group.Wait(); err != nil {
		s.Fatal(err)
	}
	slices.Sort(workers)
	if count := slices.Index(workers, "worker-1"); count < 70 || count > 130 {
		s.Fatalf("worker-0 ran %d of %d activations, expected about half", count, len(workers))
	}
}

func checkClient(s suite, workflowID string) {
	nested := action{Op: "call", Key: workflowID + "-callee", Value: "request-1", Actions: []action{makeAppend("once")}}
	s.expectStrings(s.callWorkflow(workflowID, nested, nested).Reads, "once", "once")
}

// checkResidentAndDrain terminates the resident's worker while that worker runs a handler.
func checkResidentAndDrain(s suite) {
	getLog := func(description *keelsonv1.DescribeResponse) []string {
		var decoded state
		_ = json.Unmarshal(description.State, &decoded) // The state is empty until the first step.
		return decoded.Log
	}
	runsOn := func(description *keelsonv1.DescribeResponse, worker string) bool {
		log := getLog(description)
		return description.Worker == worker && len(log) > 0 && log[len(log)-1] == worker
	}
	before := s.waitForDescription("conformance_resident", "singleton", func(description *keelsonv1.DescribeResponse) bool {
		return runsOn(description, description.Worker)
	})
	workflowID := "drain"
	for s.callWorkflow(workflowID).Worker != before.Worker {
		workflowID += "+"
	}
	var group errgroup.Group
	group.Go(func() error {
		result, err := execute.Call(s.Context(), s.client, workflowID, []action{{Op: "sleep", Number: 1000}, makeAppend("drained")})
		return errors.Join(err, compareStrings(append(result.Log, result.Worker), "drained", s.listEvents("sleeping", workflowID)[0].Worker))
	})
	s.waitForEvents("sleeping", workflowID, 1)
	s.cluster.Terminate(s.cluster.FindProcess(before.Worker))
	if err := group.Wait(); err != nil {
		s.Fatalf("call during the drain: %v", err)
	}
	s.waitForEvents("run_cancelled", "singleton", 1)
	s.waitForDescription("conformance_resident", "singleton", func(description *keelsonv1.DescribeResponse) bool {
		return description.Worker != before.Worker && runsOn(description, description.Worker) && description.ActivationNumber > before.ActivationNumber
	})
}
