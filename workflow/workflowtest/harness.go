// Package workflowtest runs a worker's handlers and sinks inside a unit test. It uses the same workflow engine as a
// node, on memory and a simulated clock.
//
//	worker := workflow.NewWorker(workflow.Config{})
//	worker.Register(freight.NewShipmentType())
//	worker.RegisterSink("billing", recordCharge)
//	harness := workflowtest.Start(t, worker)
//	_, err := freight.Invoice.Call(t.Context(), harness, "shipment-1", freight.InvoiceTerms{Cents: 500, DelayMs: 60_000})
//	harness.Advance(time.Minute)
package workflowtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

// StartTime is the simulated time at which a Harness starts.
var StartTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	workerID = dispatch.WorkerID(1)
	// settleTimeout is the real time for which Settle waits for handlers. It exceeds defaultTimeout.
	settleTimeout = time.Minute
)

// Harness is a one-partition cluster with one worker. It implements workflow.Caller. Call and Send are goroutine-safe;
// the methods that can fail the test must be called from the test's goroutine.
//
// A handler or a sink that runs for its whole timeout in real time times out, and the simulated clock moves to that time. Inside
// a testing/synctest bubble that takes no real time. Each subscription of the worker exists from the start, and its calls are at
// least 20 ms of simulated time apart.
type Harness struct {
	t      testing.TB
	stream *stream

	mutex    sync.Mutex
	items    *kv.Service
	service  *workflowcore.Service
	primary  *memprimary.Primary
	elapsed  time.Duration
	sequence uint64
	// deferred holds the calls into the service that its own outputs caused.
	deferred []func()
	// changed receives a signal after each use of the service.
	changed wait.Signal

	running map[uint64]*runningTask
	// gracePeriods has the work whose last attempt has timed out.
	gracePeriods    map[workKey]time.Duration
	isPollScheduled bool
}

// Start runs worker until the end of the test. The worker needs no endpoints.
func Start(t testing.TB, worker *workflow.Worker) *Harness {
	t.Helper()
	h := &Harness{t: t, items: kv.NewService(), primary: memprimary.New(id.Time(StartTime.UnixMicro())), changed: wait.NewSignal()}
	h.stream, h.running, h.gracePeriods = newStream(h), map[uint64]*runningTask{}, map[workKey]time.Duration{}
	h.service = workflowcore.NewService(workflowcore.Config{
		Items: h.items, Output: h.stream, Entropy: rand.Reader, Now: func() time.Duration { return h.elapsed }, GetWorkerTime: getWorkerTime,
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = worker.Serve(context.Background(), h.stream) }) // The error is the reason passed to Close.
	t.Cleanup(func() {
		h.stream.Close(context.Canceled)
		serving.Wait()
	})
	if err := <-h.stream.registered; err != nil {
		t.Fatalf("register the worker: %v", err)
	}
	return h
}

// startPrimary gives the table the subscriptions of the worker.
func (h *Harness) startPrimary() {
	settings := &keelsonv1.TableSettings{}
	for index, name := range h.stream.registration.Subscriptions {
		settings.Subscriptions = append(settings.Subscriptions, &keelsonv1.Subscription{Name: name, Id: uint64(index + 1)})
	}
	h.primary.GetTable().Settings = settings
	h.service.StartPrimary(h.primary)
}

// runAction runs action on the service, and then everything that is due without a change of time.
func (h *Harness) runAction(action func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deferred = append(h.deferred, action)
	for len(h.deferred) > 0 {
		next := h.deferred[0]
		h.deferred = h.deferred[1:]
		next()
		h.primary.Commit()
		if h.service.GetDeadline() <= h.elapsed {
			h.deferred = append(h.deferred, h.service.Tick)
		}
	}
	h.changed.Notify()
}

var errorCodes = map[wire.Code]client.Code{
	wire.Code_CODE_FAILED_PRECONDITION: client.ErrConditionFailed,
	wire.Code_CODE_INVALID_ARGUMENT:    client.ErrInvalidArgument,
	wire.Code_CODE_NOT_FOUND:           client.ErrNotFound,
	wire.Code_CODE_RESOURCE_EXHAUSTED:  client.ErrResourceExhausted,
	wire.Code_CODE_HANDLER_FAILED:      client.ErrHandlerFailed,
}

// makeContextError returns the client's error for a context that has ended.
func makeContextError(ctx context.Context, isOutcomeUnknown bool) error {
	code := client.ErrCanceled
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = client.ErrDeadlineExceeded
	}
	return fmt.Errorf("%w: %w", &client.Error{Code: code, Message: "the context has ended", OutcomeUnknown: isOutcomeUnknown}, ctx.Err())
}

func (h *Harness) executeRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	if ctx.Err() != nil {
		return nil, makeContextError(ctx, request.Call.GetRequestId()+request.Send.GetRequestId() != "")
	}
	responses := make(chan *wire.Response, 1)
	respond := func(response *wire.Response) { responses <- proto.CloneOf(response) }
	h.runAction(func() {
		h.sequence++
		request.Session = &wire.Session{Id: 1, Sequence: h.sequence, IssueTime: int64(h.primary.Time)}
		switch workflowType := request.Call.GetType(); {
		case request.Write != nil:
			h.items.HandleWrite(h.primary, request, respond)
		case request.Call != nil && h.stream.findType(workflowType) == nil:
			// A node would wait for a worker, but simulated time does not pass during a call.
			respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE, "the worker has no workflow type "+workflowType))
		default:
			h.service.HandleRequest(h.primary, request, respond)
		}
	})
	select {
	case <-ctx.Done():
		return nil, makeContextError(ctx, true)
	case response := <-responses:
		if response.Code == wire.Code_CODE_OK {
			return response, nil
		}
		if code, found := errorCodes[response.Code]; found {
			return nil, &client.Error{Code: code, Message: response.Message}
		}
		return nil, &client.Error{Code: client.ErrUnavailable, Message: response.Code.String() + ": " + response.Message}
	}
}

// Call is client.Client.Call. Call Settle to wait for the step's effects and messages.
func (h *Harness) Call(ctx context.Context, message client.Message) (client.CallResult, error) {
	if message.Delay != 0 {
		return client.CallResult{}, &client.Error{Code: client.ErrInvalidArgument, Message: "a call cannot have a delay; use Send"}
	}
	response, err := h.executeRequest(ctx, &wire.Request{Call: &keelsonv1.CallRequest{
		Type: message.Type, Id: message.ID, Method: message.Method, Input: message.Input, RequestId: message.RequestID,
		ReadOnly: message.ReadOnly, RequireExisting: message.RequireExisting, Metadata: maps.Clone(message.Metadata),
	}})
	return client.CallResult{Output: response.GetCall().GetOutput(), ActivationNumber: response.GetCall().GetActivationNumber()}, err
}

// Send is client.Client.Send.
func (h *Harness) Send(ctx context.Context, message client.Message) error {
	if message.ReadOnly || message.RequireExisting {
		return &client.Error{Code: client.ErrInvalidArgument, Message: "a message cannot have ReadOnly or RequireExisting; use Call"}
	}
	_, err := h.executeRequest(ctx, &wire.Request{Send: &keelsonv1.SendRequest{
		Type: message.Type, Id: message.ID, Method: message.Method, Input: message.Input, RequestId: message.RequestID,
		Delay: durationpb.New(message.Delay), Metadata: message.Metadata,
	}})
	return err
}

// Settle waits until each handler and each sink has returned or timed out, and nothing is due. It does not wait for Run functions.
func (h *Harness) Settle() {
	h.t.Helper()
	h.waitForTasks(func(*runningTask) bool { return true })
}

// waitForTasks returns when isAwaited is false for all running tasks.
func (h *Harness) waitForTasks(isAwaited func(*runningTask) bool) {
	h.t.Helper()
	var timeout <-chan time.Time
	for {
		awaitedCount := 0
		h.mutex.Lock()
		for _, task := range h.running {
			if isAwaited(task) {
				awaitedCount++
			}
		}
		h.mutex.Unlock()
		if awaitedCount == 0 {
			return
		}
		if timeout == nil {
			timeout = time.After(settleTimeout)
		}
		select {
		case <-h.changed:
		case <-timeout:
			h.t.Fatalf("%d handlers or sinks are still running after %v", awaitedCount, settleTimeout)
		}
	}
}

// Advance moves the simulated clock forward. It runs each timer and each retry at its own time. The clock waits for a handler
// or a sink for 5 s of real time, and half as long after each consecutive timeout. It then moves on, so that one times out.
func (h *Harness) Advance(duration time.Duration) {
	h.t.Helper()
	var endTime time.Duration
	h.runAction(func() { endTime = h.elapsed + duration })
	isAwaited := func(task *runningTask) bool { return !task.isBlocked() || task.isOverdue() }
	for isFinished := false; !isFinished; {
		h.waitForTasks(isAwaited)
		h.runAction(func() {
			// A Run function or a poll may have started a task since the wait.
			if slices.ContainsFunc(slices.Collect(maps.Values(h.running)), isAwaited) {
				return
			}
			if isFinished = h.elapsed >= endTime; !isFinished {
				h.setClock(min(endTime, h.service.GetDeadline()))
			}
		})
	}
}

// FailOver replaces the primary. Every workflow gets a new activation, and Run functions start again.
func (h *Harness) FailOver() {
	h.runAction(func() {
		next := h.primary.Stop(false)
		h.service.StopPrimary(h.primary)
		h.items.StopPrimary(h.primary)
		h.primary = next
		h.startPrimary()
	})
}

func (h *Harness) invokeMethod(method string, request interface{ MarshalVT() ([]byte, error) }) []byte {
	h.t.Helper()
	body, err := request.MarshalVT()
	var response *wire.Response
	if err == nil {
		response, err = h.executeRequest(context.Background(), &wire.Request{Workflow: &wire.Invocation{Method: method, Body: body}})
	}
	if err != nil {
		h.t.Fatalf("%s {%v}: %v", method, request, err)
	}
	return response.Body
}

// Describe settles, and returns a workflow's state and pending work. The workflow must exist.
func (h *Harness) Describe(workflowType, workflowID string) *keelsonv1.DescribeResponse {
	h.t.Helper()
	h.Settle()
	description := &keelsonv1.DescribeResponse{}
	if err := description.UnmarshalVT(h.invokeMethod(workflowcore.MethodDescribe, &keelsonv1.DescribeRequest{Type: workflowType, Id: workflowID})); err != nil {
		h.t.Fatal(err)
	}
	return description
}

// Retry resumes a parked workflow, and settles.
func (h *Harness) Retry(workflowType, workflowID string) {
	h.t.Helper()
	h.invokeMethod(workflowcore.MethodRetry, &keelsonv1.RetryRequest{Type: workflowType, Id: workflowID})
	h.Settle()
}

// GetItem returns an item. An absent one has version 0.
func (h *Harness) GetItem(partitionKey, sortKey string) client.Item {
	var item *keelsonv1.Item
	h.runAction(func() {
		reads := h.items.OpenReadSet(h.primary.GetID().GetTable(), partitionKey)
		defer h.items.CloseReadSet(reads)
		item, _ = h.items.ReadItem(h.primary, reads, sortKey)
	})
	return client.Item{SortKey: sortKey, Value: item.GetValue(), Version: item.GetVersion()}
}

// PutItem stores an item, as a client outside the workflow would. A handler may call it to cause a conflict.
func (h *Harness) PutItem(partitionKey, sortKey string, value []byte) {
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: value}}}
	write := &keelsonv1.WriteRequest{PartitionKey: partitionKey, Mutations: []*keelsonv1.Mutation{put}}
	err := limits.ValidateWrite(write)
	if err == nil {
		_, err = h.executeRequest(context.Background(), &wire.Request{Write: write})
	}
	if err != nil {
		h.t.Errorf("put the item (%q, %q): %v", partitionKey, sortKey, err)
	}
}
