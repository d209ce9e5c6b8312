package conformance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	replySink, replyMethod = "conformance_reply", "log_reply"
	// longTimeoutMs is never reached.
	longTimeoutMs = 3_600_000
)

func (g *goWorker) answerRequest(ctx context.Context, effect workflow.Effect) (state, error) {
	attempt := event{Event: "attempted", WorkflowID: effect.WorkflowID, Key: effect.IdempotencyKey}
	if err := errors.Join(effect.Decode(&attempt.Value), g.recordEvent(attempt)); err != nil {
		return state{}, err
	}
	switch {
	case attempt.Value == "decline":
		return state{}, workflow.MarkPermanent(errors.New("declined"))
	case attempt.Value == "down" || attempt.Value == "retry" && effect.FailureCount == 0:
		return state{}, errors.New("the provider is down")
	case attempt.Value == "hang":
		<-ctx.Done()
		return state{}, ctx.Err()
	}
	return state{Log: []string{attempt.Value}}, nil
}

func logReply(step *workflow.Step[state], reply workflow.Reply[state]) error {
	status := strings.ToLower(strings.TrimPrefix(reply.Status.String(), "REPLY_STATUS_"))
	step.State.Log = append(step.State.Log, fmt.Sprintf("%s %s %d %s%s %s%s", reply.Name, status, reply.PendingCount,
		reply.Sink, reply.WorkflowID, strings.Join(reply.Output.Log, ","), reply.Error))
	step.PutItem("key/"+reply.Name, []byte(reply.IdempotencyKey))
	return nil
}

// expectReply waits for the entry of the log at index. SDKs may add text before an error's message.
func (s suite) expectReply(workflowID string, index int, expectedPrefix, expectedSuffix string) {
	s.Helper()
	s.waitUntil("the reply step has committed", func() error {
		log := s.callWorkflow(workflowID).Log
		if len(log) != index+1 || !strings.HasPrefix(log[index], expectedPrefix) || !strings.HasSuffix(log[index], expectedSuffix) {
			return fmt.Errorf("the log is %q, expected %q...%q as entry %d", log, expectedPrefix, expectedSuffix, index)
		}
		return nil
	})
}

func checkSinkRequests(s suite, workflowID string) {
	makeRequest := func(value string, timeoutMs int64) action {
		return action{Op: "request_sink", Key: value, Value: value, Number: timeoutMs}
	}
	s.expectFailure(workflowID, client.ErrHandlerFailed, "imeout", makeRequest("refused", 0))
	s.callWorkflow(workflowID, makeRequest("hang", 300))
	s.expectReply(workflowID, 0, "hang timed_out 0 "+replySink, "")
	s.callWorkflow(workflowID, makeRequest("decline", longTimeoutMs))
	s.expectReply(workflowID, 1, "decline failed 0 "+replySink, "declined")
	s.callWorkflow(workflowID, makeRequest("down", longTimeoutMs), makeRequest("retry", longTimeoutMs))
	s.expectReply(workflowID, 2, "retry ok 1 "+replySink, " retry")

	key := s.callWorkflow(workflowID, action{Op: "get", Key: "key/retry"}).Reads[0]
	attempts := slices.DeleteFunc(s.listEvents("attempted", workflowID), func(attempt event) bool { return attempt.Value != "retry" })
	if len(attempts) < 2 || slices.ContainsFunc(attempts, func(attempt event) bool { return attempt.Key != key }) {
		s.Fatalf("the attempts are %v, expected at least two, with the reply's key %q", attempts, key)
	}
	forged := client.Message{Type: "conformance", ID: workflowID, Method: replyMethod, Input: []byte("{}")}
	if _, err := s.client.Call(s.Context(), forged); !errors.Is(err, client.ErrHandlerFailed) {
		s.Fatalf("a call of the reply method returned %v, expected a handler error", err)
	}
	// The cancellation ends the attempts of the request that is still open.
	if _, err := s.client.CancelWorkflow(s.Context(), &keelsonv1.CancelRequest{Type: "conformance", Id: workflowID}); err != nil {
		s.Fatal(err)
	}
}

func checkWorkflowRequests(s suite, workflowID string) {
	peerID := workflowID + "-peer"
	requestPeer := func(actions ...action) {
		s.callWorkflow(workflowID, action{Op: "request_workflow", Key: peerID, Value: "name", Number: longTimeoutMs, Actions: actions})
	}
	requestPeer(makeAppend("discarded"), action{Op: "fail", Value: "the cause", Number: 100})
	s.expectReply(workflowID, 0, "name failed 0 "+peerID, "the cause")
	requestPeer(makeAppend("result"), action{Op: "complete"})
	s.expectReply(workflowID, 1, "name ok 0 "+peerID, " result")
	requestPeer(makeAppend("refused"))
	s.expectReply(workflowID, 2, "name failed 0 "+peerID, "has completed")
}

// requestSink asks replySink with a timeout, and getReplyLog returns the log of logReply.
var (
	requestSink = workflow.NewMethod[time.Duration, struct{}]("conformance_requester", "request_sink")
	getReplyLog = workflow.NewMethod[struct{}, []string]("conformance_requester", "get_log")
)

// newRequesterType returns a type that the test's own worker runs, so that it makes requests while the others are paused.
func newRequesterType() workflow.Definition {
	requester := workflow.NewType[state]("conformance_requester")
	workflow.Handle(requester, requestSink, func(step *workflow.Step[state], timeout time.Duration) (struct{}, error) {
		step.RequestSink(replySink, "result", workflow.Request{Name: "name", ReplyMethod: replyMethod, Timeout: timeout})
		return struct{}{}, nil
	})
	workflow.Handle(requester, getReplyLog, func(step *workflow.Step[state], _ struct{}) ([]string, error) {
		return step.State.Log, nil
	})
	workflow.HandleReply(requester, replyMethod, logReply)
	return requester
}

// checkAttemptInTransit holds an attempt in the socket of a paused worker until after its timeout. The nodes are paused
// too, so that the worker finds neither a cancellation nor a closed stream.
func checkAttemptInTransit(s suite) {
	const timeout, transitTime = 500 * time.Millisecond, 100 * time.Millisecond
	makeRequest := func(workflowID string, timeout time.Duration) {
		if _, err := requestSink.Call(s.Context(), s.client, workflowID, timeout); err != nil {
			s.Fatal(err)
		}
	}
	expectReply := func(workflowID, expected string) {
		s.waitUntil("the reply step of "+workflowID+" has committed", func() error {
			log, err := getReplyLog.Call(s.Context(), s.client, workflowID, struct{}{})
			return errors.Join(err, compareStrings(log, expected))
		})
	}
	workers := slices.DeleteFunc(s.cluster.ListWorkers(), func(worker *harness.Process) bool { return !worker.IsRunning() })
	s.cluster.Pause(workers...)
	for _, worker := range workers {
		s.waitUntil("every thread of the worker has stopped", func() error { return checkThreadsStopped(worker.GetPID()) })
	}
	makeRequest("held", timeout)
	time.Sleep(transitTime)
	s.cluster.Pause(s.cluster.ListNodes()...)
	time.Sleep(timeout)
	s.cluster.Resume(workers...)
	time.Sleep(transitTime)
	s.cluster.Resume(s.cluster.ListNodes()...)
	expectReply("held", "name timed_out 0 "+replySink+" ")
	makeRequest("later", time.Hour)
	expectReply("later", "name ok 0 "+replySink+" result")
	if attempts := s.listEvents("attempted", "held"); len(attempts) > 0 {
		s.Fatalf("the sink was called after the timeout: %v", attempts)
	}
}

// checkThreadsStopped is needed because a process handles SIGSTOP only once it is scheduled.
func checkThreadsStopped(processID int) error {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", processID))
	for _, path := range paths {
		if status, err := os.ReadFile(path); err != nil || !strings.Contains(string(status), "(stopped)") {
			return errors.Join(err, fmt.Errorf("%s does not show the state \"stopped\"", path))
		}
	}
	return err
}
