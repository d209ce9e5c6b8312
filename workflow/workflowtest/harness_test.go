package workflowtest_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/workflow"
	"github.com/dilworth-freight/keelson/workflow/workflowtest"
)

// payment is a request that takes Duration, to the sink or to the workflow WorkflowID.
type payment struct {
	WorkflowID        string
	Duration, Timeout time.Duration
}

var (
	pay       = workflow.NewMethod[payment, struct{}]("order", "pay")
	ship      = workflow.NewMethod[time.Duration, struct{}]("order", "ship")
	getStatus = workflow.NewMethod[struct{}, string]("order", "get_status")
)

const handlerTimeout = 10 * time.Second

// waitForDuration ignores the end of ctx if duration is below an hour.
func waitForDuration(ctx context.Context, duration time.Duration) error {
	if duration < time.Hour {
		time.Sleep(duration)
		return nil
	}
	<-ctx.Done()
	return ctx.Err()
}

// runTest runs check in a bubble, whose clock stands for the real time.
func runTest(t *testing.T, subscription *workflow.Subscription, check func(t *testing.T, harness *workflowtest.Harness)) {
	order := workflow.NewType[string]("order")
	order.HandlerTimeout = handlerTimeout
	workflow.Handle(order, pay, func(step *workflow.Step[string], input payment) (struct{}, error) {
		if request := (workflow.Request{ReplyMethod: "finish_payment", Timeout: input.Timeout}); input.WorkflowID == "" {
			step.RequestSink("authorize", input.Duration, request)
		} else {
			step.RequestWorkflow(input.WorkflowID, ship.With(input.Duration), request)
		}
		return struct{}{}, nil
	})
	workflow.HandleReply(order, "finish_payment", func(step *workflow.Step[string], reply workflow.Reply[struct{}]) error {
		step.State = reply.Status.String()
		return nil
	})
	workflow.Handle(order, ship, func(step *workflow.Step[string], duration time.Duration) (struct{}, error) {
		step.State = "shipped"
		return struct{}{}, waitForDuration(step.GetContext(), duration)
	})
	workflow.HandleQuery(order, getStatus, func(state string, _ struct{}) (string, error) { return state, nil })
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(order)
	workflow.RegisterReplySink(worker, "authorize", func(ctx context.Context, effect workflow.Effect) (struct{}, error) {
		var duration time.Duration
		return struct{}{}, errors.Join(effect.Decode(&duration), waitForDuration(ctx, duration))
	})
	if subscription != nil {
		worker.RegisterSubscription("search", *subscription)
	}
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The handlers that ignore their cancellation return.
		check(t, workflowtest.Start(t, worker))
	})
}

func requireStatus(t *testing.T, harness *workflowtest.Harness, expected string) {
	t.Helper()
	actual, err := getStatus.Call(t.Context(), harness, "order", struct{}{})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the status", actual, expected)
}

func TestRequestTimesOutWhileItsAttemptRuns(t *testing.T) {
	for name, testCase := range map[string]struct {
		input    payment
		expected workflow.ReplyStatus
	}{
		"slow sink":        {payment{"", 3 * time.Second, time.Minute}, workflow.ReplyOK},
		"late sink":        {payment{"", 3 * time.Second, time.Second}, workflow.ReplyTimedOut},
		"blocked sink":     {payment{"", time.Hour, time.Second}, workflow.ReplyTimedOut},
		"many attempts":    {payment{"", time.Hour, 10 * time.Minute}, workflow.ReplyTimedOut},
		"slow workflow":    {payment{"other", 3 * time.Second, time.Minute}, workflow.ReplyOK},
		"late workflow":    {payment{"other", 3 * time.Second, time.Second}, workflow.ReplyTimedOut},
		"blocked workflow": {payment{"other", time.Hour, 15 * time.Second}, workflow.ReplyTimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, nil, func(t *testing.T, harness *workflowtest.Harness) {
				startTime := time.Now()
				_, err := pay.Call(t.Context(), harness, "order", testCase.input)
				testutil.RequireNoError(t, err)
				harness.Advance(2 * testCase.input.Timeout)
				requireStatus(t, harness, testCase.expected.String())
				if duration := time.Since(startTime); duration > 15*time.Second {
					t.Errorf("the test took %v, expected at most 15s", duration)
				}
			})
		})
	}
}

func TestHandlerBeyondItsTimeoutCommitsNothing(t *testing.T) {
	runTest(t, nil, func(t *testing.T, harness *workflowtest.Harness) {
		for _, duration := range []time.Duration{handlerTimeout + time.Millisecond, time.Hour} {
			_, err := ship.Call(t.Context(), harness, "order", duration)
			testutil.RequireValue(t, "whether the handler has failed", errors.Is(err, client.ErrHandlerFailed), true)
			requireStatus(t, harness, "")
		}
		_, err := ship.Call(t.Context(), harness, "order", handlerTimeout-time.Millisecond)
		testutil.RequireNoError(t, err)
	})
}

func TestHarnessRefusesWhatTheClientRefuses(t *testing.T) {
	runTest(t, nil, func(t *testing.T, harness *workflowtest.Harness) {
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		expired, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		for code, err := range map[client.Code]error{
			client.ErrInvalidArgument:  ship.Send(t.Context(), harness, "order", 0, workflow.WithRequireExisting()),
			client.ErrCanceled:         ship.Send(cancelled, harness, "order", 0),
			client.ErrDeadlineExceeded: ship.Send(expired, harness, "order", 0),
		} {
			testutil.RequireValue(t, "whether the error is "+string(code), errors.Is(err, code), true)
		}
		harness.Settle()
		requireStatus(t, harness, "")
	})
}

func TestSubscriptionReceivesChanges(t *testing.T) {
	var keys []string
	subscription := &workflow.Subscription{HandleChanges: func(_ context.Context, _ string, changes []workflow.Change) error {
		keys = append(keys, changes[len(changes)-1].PartitionKey)
		return nil
	}}
	runTest(t, subscription, func(t *testing.T, harness *workflowtest.Harness) {
		harness.PutItem("first", "", nil)
		harness.Settle()
		testutil.RequireValue(t, "the keys", strings.Join(keys, " "), "first")
		harness.FailOver()
		harness.PutItem("second", "", nil)
		harness.Advance(time.Second)
		testutil.RequireValue(t, "the last key", keys[len(keys)-1], "second")
	})
}
