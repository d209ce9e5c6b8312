package promises

import (
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

// timeoutTolerance bounds how far the cluster's time falls behind the monotonic clock during one request.
const timeoutTolerance = 500 * time.Millisecond

// requestHistory is a committed request with everything that it has caused.
type requestHistory struct {
	committedStep
	key           *keyHistory
	attempts      []workerEvent
	receiverSteps []committedStep
}

func listSteps(key *keyHistory) (steps []committedStep) {
	for _, stored := range listByVersion(key, stepPrefix) {
		steps = append(steps, decodeStep(stored))
	}
	return steps
}

// mayCrossRollback reports whether a rollback can have undone one side of a message that was sent at sendTime.
func (r *roundRecord) mayCrossRollback(sendTime time.Duration) bool {
	return r.Rollback != nil && sendTime <= r.Rollback.End
}

func (v violations) checkRequests(recorded *roundRecord, stepsByKey map[*keyHistory][]committedStep) {
	requests, senders := map[string]*requestHistory{}, map[string]*requestHistory{}
	for key, steps := range stepsByKey {
		for _, step := range steps {
			if senders[step.Nonce] = (&requestHistory{committedStep: step, key: key}); step.Command.Request != nil {
				requests[step.Nonce] = senders[step.Nonce]
			}
		}
	}
	for _, event := range recorded.WorkerEvents {
		if sent := requests[event.Nonce]; sent != nil && event.AttemptNonce != "" {
			sent.attempts = append(sent.attempts, event)
		} else if event.AttemptNonce != "" && slices.ContainsFunc(recorded.Keys, func(key *keyHistory) bool { return key.Key == event.WorkflowID }) {
			v.addViolation(promiseRequestAttempts, &keyHistory{Key: event.WorkflowID}, "attempt %+v is of no committed request", event)
		}
	}
	for key, steps := range stepsByKey {
		v.checkReceivedRequests(recorded, key, steps, senders)
	}
	for _, sent := range requests {
		v.checkRequestAttempts(recorded, sent)
	}
	for key, steps := range stepsByKey {
		openRequests := map[string]*requestHistory{}
		for _, step := range steps {
			if step.Command.Request != nil {
				openRequests[step.Nonce] = requests[step.Nonce]
			}
			if step.Command.Reply == nil {
				continue
			}
			sent := openRequests[step.Command.Reply.Name]
			if delete(openRequests, step.Command.Reply.Name); sent == nil || step.Command.Reply.PendingCount != len(openRequests) {
				v.addViolation(promiseReplyOnce, key, "step %d has the reply %+v, with %d other open requests; its request is open: %t",
					step.Number, *step.Command.Reply, len(openRequests), sent != nil)
			} else {
				v.checkReply(recorded, sent, step)
			}
		}
		for _, sent := range openRequests {
			v.addViolation(promiseReplyOnce, key, "the request of step %d has no reply", sent.Number)
		}
	}
}

// checkReceivedRequests requires that each sender's requests and messages arrive in one order, and fills receiverSteps.
func (v violations) checkReceivedRequests(recorded *roundRecord, key *keyHistory, steps []committedStep, senders map[string]*requestHistory) {
	// A step sends its message before its request, so their positions are twice its number and one more.
	lastPositions := map[*keyHistory]int{}
	for _, step := range steps {
		sent, offset := senders[step.Command.RequestNonce], 1
		switch {
		case step.Command.Sender != "":
			sent, offset = senders[step.Command.ID], 0
		case step.Command.RequestNonce == "":
			continue
		case sent != nil && sent.Command.Request != nil && sent.Command.Request.Receiver == key.Key:
			sent.receiverSteps = append(sent.receiverSteps, step)
		case recorded.Rollback == nil || step.Time < recorded.Rollback.Start:
			v.addViolation(promiseRequestAttempts, key, "step %+v is of no committed request to this workflow", step)
		}
		if sent == nil || recorded.mayCrossRollback(sent.Time) {
			continue
		}
		if position := 2*sent.Number + offset; position <= lastPositions[sent.key] {
			v.addViolation(promiseMessages, key, "step %d received step %d of %s twice or out of order", step.Number, sent.Number, sent.key.Key)
		} else {
			lastPositions[sent.key] = position
		}
	}
}

// checkRequestAttempts cannot use the time of a sink's call, which a pause of its worker delays without a bound. It uses the
// context's deadline, and times that precede the attempt: its worker's start, and the end of a pause with the requesting step.
func (v violations) checkRequestAttempts(recorded *roundRecord, sent *requestHistory) {
	for _, event := range sent.attempts {
		minStartTime := event.MinStartTime
		for _, pause := range recorded.Pauses {
			if pause.containsTime(sent.Time) && !recorded.mayBeUndone(pause) {
				minStartTime = max(minStartTime, pause.End)
			}
		}
		if max(minStartTime, event.Deadline) > sent.Time+sent.Command.Request.Timeout+timeoutTolerance {
			v.addViolation(promiseRequestAttempts, sent.key, "attempt %+v starts or has its deadline after the timeout of step %+v", event, sent.committedStep)
		}
		if event.IdempotencyKey != sent.attempts[0].IdempotencyKey {
			v.addViolation(promiseIdempotencyKey, sent.key, "attempts %+v and %+v have different keys", sent.attempts[0], event)
		}
	}
	for _, step := range sent.receiverSteps {
		if step.measureTimeSince(sent.committedStep) > sent.Command.Request.Timeout+clockTolerance {
			v.addViolation(promiseRequestAttempts, sent.key, "step %+v started after the timeout of step %+v", step, sent.committedStep)
		}
	}
}

// checkReply requires that the status, the output and the error of the reply in step have a cause.
func (v violations) checkReply(recorded *roundRecord, sent *requestHistory, step committedStep) {
	received, plan := step.Command.Reply, sent.Command.Request
	isExplained, violated := false, promiseReplyStatus
	switch {
	case received.WorkflowID != plan.Receiver || (received.Sink == replySinkName) != (plan.Receiver == ""):
	case len(sent.attempts) > 0 && received.IdempotencyKey != sent.attempts[0].IdempotencyKey:
	case received.Status == workflow.ReplyTimedOut:
		if (received.Output == accountState{}) {
			isExplained, violated = step.measureTimeSince(sent.committedStep) >= plan.Timeout, step.selectTimePromise(sent.committedStep, violated)
		}
	case plan.Receiver == "":
		isExplained = slices.ContainsFunc(sent.attempts, func(event workerEvent) bool {
			return event.Status == received.Status && event.AttemptNonce == received.Output.Nonce+received.Error
		})
	case received.Status == workflow.ReplyFailed:
		isExplained = plan.Fails && len(sent.receiverSteps) == 0 && strings.Contains(received.Error, requestedFailureText)
	case received.Status == workflow.ReplyOK:
		isExplained = !plan.Fails && (recorded.mayCrossRollback(sent.Time) ||
			len(sent.receiverSteps) == 1 && received.Output.Nonce == sent.receiverSteps[0].Nonce)
	}
	if !isExplained {
		v.addViolation(violated, sent.key, "step %+v has the reply %+v to the request %+v of step %+v, with the attempts %+v and the steps %+v",
			step, *received, *plan, sent.committedStep, sent.attempts, sent.receiverSteps)
	}
}
