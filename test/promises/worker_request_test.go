package promises

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

const (
	replySinkName = "authorizations"
	replyMethod   = "reply"
	// countReplyMethod only counts its step, and stores no item.
	countReplyMethod = "count_reply"
)

// requestPlan describes the request of a step.
type requestPlan struct {
	// Receiver is a workflow ID, or empty for replySinkName.
	Receiver string `json:",omitempty"`
	// ReceiverType is accountType if it is empty.
	ReceiverType string `json:",omitempty"`
	ReplyMethod  string
	Timeout      time.Duration
	// Sleep delays the result. Fails makes it a permanent failure.
	Sleep time.Duration `json:",omitempty"`
	Fails bool          `json:",omitempty"`
	// TransientFailureCount is the number of attempts that the sink fails with another error.
	TransientFailureCount int `json:",omitempty"`
}

// requestPayload is the payload of a request to replySinkName. Nonce is that of the requesting step.
type requestPayload struct {
	requestPlan
	Nonce string
}

// sinkAttempt is the part of a workerEvent that describes an attempt at replySinkName.
type sinkAttempt struct {
	// AttemptNonce is the output's nonce or the error's text.
	AttemptNonce string               `json:",omitempty"`
	Status       workflow.ReplyStatus `json:",omitempty"`
	// MinStartTime precedes the time at which a node started the attempt. Deadline is that of the sink's context.
	MinStartTime, Deadline time.Duration `json:",omitempty"`
}

type reply = workflow.Reply[accountState]

// workerStartTime precedes every task and delivery of this process. workerStartInstant is the same time, or later.
var workerStartTime, workerStartInstant = readMonotonicClock(), time.Now()

// sendRequest names the request by the nonce of its step.
func sendRequest(step *workflow.Step[accountState], plan requestPlan, nonce string) {
	options := workflow.Request{ReplyMethod: plan.ReplyMethod, Timeout: plan.Timeout, Name: nonce}
	if plan.Receiver == "" {
		step.RequestSink(replySinkName, requestPayload{plan, nonce}, options)
		return
	}
	method := workflow.NewMethod[command, accountState](cmp.Or(plan.ReceiverType, accountType), applyMethod)
	step.RequestWorkflow(plan.Receiver, method.With(command{RequestNonce: nonce, Sleep: plan.Sleep, Fails: plan.Fails}), options)
}

func registerReplyHandlers(definition *workflow.Type[accountState]) {
	workflow.HandleReply(definition, replyMethod, func(step *workflow.Step[accountState], received reply) error {
		_, err := applyCommand(step, command{Reply: &received})
		return err
	})
	workflow.HandleReply(definition, countReplyMethod, func(step *workflow.Step[accountState], _ reply) error {
		step.State.StepCount++
		return nil
	})
}

// answerRequest records the attempt before it returns its result.
func answerRequest(ctx context.Context, effect workflow.Effect, appendEvent func(workerEvent) error) (output accountState, result error) {
	payload := decodeJSON[requestPayload](effect.Payload)
	tried := sinkAttempt{AttemptNonce: rand.Text(), MinStartTime: workerStartTime, Deadline: maxTime}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		tried.Deadline = workerStartTime + deadline.Sub(workerStartInstant)
	}
	switch {
	case effect.FailureCount < payload.TransientFailureCount:
		result = errors.New(tried.AttemptNonce)
	case payload.Fails:
		tried.Status, result = workflow.ReplyFailed, workflow.MarkPermanent(errors.New(tried.AttemptNonce))
	default:
		tried.Status, output.Nonce = workflow.ReplyOK, tried.AttemptNonce
	}
	event := describeEffect(effect)
	event.Nonce, event.sinkAttempt = payload.Nonce, tried
	if err := appendEvent(event); err != nil {
		return output, err
	}
	time.Sleep(payload.Sleep)
	return output, result
}

func registerReplySink(worker *workflow.Worker, appendEvent func(workerEvent) error) {
	workflow.RegisterReplySink(worker, replySinkName, func(ctx context.Context, effect workflow.Effect) (accountState, error) {
		return answerRequest(ctx, effect, appendEvent)
	})
}
