package promises

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// failingType is the workflow type of serveFailingType.
const failingType = "failing"

// checkRareCasesOfWorkflows forces the cases that the random load reaches rarely or never.
func checkRareCasesOfWorkflows(t *testing.T) {
	cluster := startFixture(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 1, PartitionCount: 1, ReplicaCount: 1}}, 1)
	for name, check := range map[string]func(*fixture){
		"purge during a delivery":       (*fixture).checkPurgeDuringDelivery,
		"request expires in an inbox":   (*fixture).checkRequestExpiresInInbox,
		"failed result has changes":     (*fixture).checkFailedResultCommitsNothing,
		"history pages in either order": (*fixture).checkHistoryPages,
	} {
		t.Run(name, func(t *testing.T) {
			f := *cluster
			f.t = t
			check(&f)
		})
	}
}

func (f *fixture) callAccount(workflowID string, input command) accountState {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), recoveryLimit)
	defer cancel()
	state, err := applyToAccount.Call(ctx, f.client, workflowID, input)
	f.requireNoError(err)
	return state
}

func (f *fixture) readSteps(workflowID string) []committedStep {
	f.t.Helper()
	items, err := f.scanItems(&keyHistory{Key: workflowID})
	f.requireNoError(err)
	return listSteps(&keyHistory{FinalItems: items})
}

// requestAndWait makes the account senderID send a request, and returns the reply.
func (f *fixture) requestAndWait(senderID string, plan requestPlan) *reply {
	f.t.Helper()
	plan.ReplyMethod = replyMethod
	nonce := f.callAccount(senderID, command{Request: &plan}).Nonce
	for start := time.Now(); time.Since(start) < recoveryLimit; time.Sleep(10 * time.Millisecond) {
		for _, step := range f.readSteps(senderID) {
			if step.Command.getCauseNonce() == nonce {
				return step.Command.Reply
			}
		}
	}
	f.t.Fatalf("the request %+v has no reply after %v", plan, recoveryLimit)
	return nil
}

// checkPurgeDuringDelivery puts and purges a key inside the handler of an earlier delivery. The next delivery then starts after
// the purge, and almost always before the periodic erasure of the put.
func (f *fixture) checkPurgeDuringDelivery() {
	const table, subscription, purgeCount = "purged", "purges", 10
	harness.CreateTable(f.Cluster, &keelsonv1.CreateTableRequest{Name: table, PartitionCount: 1, ReplicaCount: 1})
	f.runCommand("subscription", "create", subscription, "--table", table)
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*recoveryLimit)
	deliveries, acknowledgements := make(chan []workflow.Change), make(chan struct{})
	worker := workflow.NewWorker(workflow.Config{Endpoints: f.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.RegisterSubscription(subscription, workflow.Subscription{HandleChanges: func(_ context.Context, _ string, changes []workflow.Change) error {
		select {
		case deliveries <- changes:
		case <-ctx.Done():
		}
		select {
		case <-acknowledgements:
		case <-ctx.Done():
		}
		return nil
	}})
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = worker.Run(ctx) }) // Without a consumer, receiveChanges fails.
	receiveChanges := func() []workflow.Change {
		select {
		case changes := <-deliveries:
			return changes
		case <-ctx.Done():
			f.t.Fatalf("no delivery has arrived: %v", ctx.Err())
			return nil
		}
	}
	items := f.client.SelectTable(table)
	_, err := items.Put(ctx, "first", "", nil)
	f.requireNoError(err)
	receiveChanges()
	for index := range purgeCount {
		key := fmt.Sprint("key-", index)
		_, putErr := items.Put(ctx, key, "", []byte("purged"))
		_, err := items.Purge(ctx, &keelsonv1.PurgeRequest{PartitionKey: key})
		f.requireNoError(errors.Join(putErr, err))
		for isPurged := false; !isPurged; {
			acknowledgements <- struct{}{}
			for _, change := range receiveChanges() {
				if isPurged = isPurged || change.PartitionKey == key; change.PartitionKey == key && !change.Purged {
					f.t.Fatalf("%s: change %+v has arrived after its purge", promiseFeedPurge, change)
				}
			}
		}
	}
}

// checkRequestExpiresInInbox requires that a request which times out behind a long step neither runs nor blocks its receiver.
func (f *fixture) checkRequestExpiresInInbox() {
	const receiverID, requestTimeout = "slow receiver", 300 * time.Millisecond
	input := encodeJSON(command{Sleep: 4 * requestTimeout})
	f.requireNoError(f.client.Send(f.t.Context(), client.Message{Type: accountType, ID: receiverID, Method: applyMethod, Input: input}))
	received := f.requestAndWait("sender", requestPlan{Receiver: receiverID, Timeout: requestTimeout})
	f.callAccount(receiverID, command{})
	deadline := f.readSteps("sender")[0].PartitionTime + requestTimeout.Microseconds()
	// On a slow machine, the request can follow the end of the long step.
	for _, step := range f.readSteps(receiverID) {
		if step.Command.RequestNonce != "" && step.PartitionTime > deadline {
			f.t.Errorf("%s: step %+v started after the timeout at %d; the reply is %+v", promiseRequestAttempts, step, deadline, received)
		}
	}
}

// serveFailingType uses the worker protocol without an SDK, since the SDKs send no changes with an error. It fails every task
// with a result that also has a state and an item.
func (f *fixture) serveFailingType(ctx context.Context) error {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	workers := keelsonv1connect.NewWorkerServiceClient(&http.Client{Transport: transport}, f.ListNodes()[0].GetURL(), connect.WithGRPC())
	stream, err := workers.Attach(ctx)
	if err != nil {
		return err
	}
	// The cancellation of ctx does not end a request body that is still open.
	defer context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })()
	batch := &keelsonv1.WorkerBatch{Registration: &keelsonv1.Registration{
		WorkerName: failingType, Types: []*keelsonv1.WorkflowType{{Name: failingType, Methods: []string{applyMethod}}},
		PingTimeoutMs: uint32(recoveryLimit.Milliseconds()),
	}}
	for {
		batch.ClockUs = readMonotonicClock().Microseconds()
		if err := stream.Send(batch); err != nil {
			return err
		}
		received, err := stream.Receive()
		if err != nil {
			return err
		}
		batch = &keelsonv1.WorkerBatch{}
		for _, task := range received.Tasks {
			batch.Results = append(batch.Results, &keelsonv1.TaskResult{
				Id: task.Id, Error: requestedFailureText, State: encodeJSON(accountState{StepCount: 1}),
				Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: stepPrefix}}}},
			})
		}
	}
}

// checkFailedResultCommitsNothing requires that a node ignores the other fields of a result with an error.
func (f *fixture) checkFailedResultCommitsNothing() {
	const receiverID = "failing receiver"
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		if err := f.serveFailingType(ctx); ctx.Err() == nil {
			f.t.Errorf("the worker of type %s has ended: %v", failingType, err)
		}
	})
	received := f.requestAndWait("failing sender", requestPlan{Receiver: receiverID, ReceiverType: failingType, Timeout: time.Hour})
	body := request{Type: failingType, WorkflowID: receiverID, Method: applyMethod}
	called := newNativeTransport("native", f.client).execute(methodCall, body, recoveryLimit)
	if steps := f.readSteps(receiverID); received.Status != workflow.ReplyFailed || called.Code != codeHandlerFailed || len(steps) > 0 {
		f.t.Errorf("%s: the reply is %+v, the call returned %+v, and the receiver has %d items, expected none", promiseNotApplied, received, called, len(steps))
	}
}

func (f *fixture) checkHistoryPages() {
	key, expected := &keyHistory{Key: "history", WorkflowType: accountType}, []int{}
	for range 7 {
		expected = append(expected, f.callAccount(key.Key, command{}).StepCount)
	}
	for _, isReverse := range []bool{false, true} {
		for pageLimit := range uint32(4) {
			entries, err := f.readHistoryPages(f.t.Context(), key, pageLimit, isReverse)
			f.requireNoError(err)
			if !slices.EqualFunc(entries, expected, func(entry historyEntry, number int) bool { return entry.Number == number }) {
				f.t.Errorf("%s: pages with limit %d and reverse %t have %d records, expected the steps %v", promiseHistory, pageLimit, isReverse, len(entries), expected)
			}
		}
	}
}
