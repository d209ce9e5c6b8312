package workflow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow/internal/codec"
)

// maxTimerDistance is the limit of a delay on the nodes.
const maxTimerDistance = 100 * 365 * 24 * time.Hour

// Step is one run of a handler. It is not goroutine-safe, and is valid until the handler returns.
type Step[S any] struct {
	// State is saved when the handler returns without an error.
	State S
	StepContext
}

// StepContext is the part of a Step that does not depend on the type of the state. Its changes take effect when the
// step commits. An invalid change fails the step when the handler returns.
type StepContext struct {
	execution *execution
	err       error
}

// GetContext returns a context that is cancelled when the step is fenced. It has the values that Config.Propagator extracts.
func (s *StepContext) GetContext() context.Context {
	return s.execution.session.worker.extractMetadata(s.execution.getContext(), s.GetMetadata())
}

// GetWorkflowID returns the ID of the workflow.
func (s *StepContext) GetWorkflowID() string { return s.execution.task.WorkflowId }

// GetActivationNumber returns the number of the activation. A later activation of the workflow has a higher number.
func (s *StepContext) GetActivationNumber() uint64 { return s.execution.task.ActivationNumber }

// StepCount returns the number of earlier steps that changed something.
func (s *StepContext) StepCount() uint64 { return s.execution.task.StepCount }

// GetFailureCount returns the number of consecutive failed attempts of this message or timer.
func (s *StepContext) GetFailureCount() int { return int(s.execution.task.FailureCount) }

// GetTime returns the cluster's time at the start of the step, which timers use. It moves back if wrong clocks are corrected.
func (s *StepContext) GetTime() time.Time { return time.UnixMicro(s.execution.task.Time) }

// Emit queues an effect. After the step commits, a sink gets it at least once, with one idempotency key. First
// deliveries are in order for each workflow and sink.
func (s *StepContext) Emit(sink string, payload any) {
	encoded, err := codec.EncodeAny(payload)
	if err != nil {
		s.err = errors.Join(s.err, fmt.Errorf("encode the payload for sink %q: %w", sink, err))
	} else if sink == "" {
		s.err = errors.Join(s.err, errors.New("sink name is empty"))
	}
	s.execution.result.Effects = append(s.execution.result.Effects, &keelsonv1.Effect{Sink: sink, Payload: encoded})
}

// EmitWithKey is Emit with a key from the application, such as an invoice number. All effects of this workflow for sink
// with businessKey get one idempotency key, also if their calls or payloads differ.
func (s *StepContext) EmitWithKey(sink, businessKey string, payload any) {
	s.Emit(sink, payload)
	switch effects := s.execution.result.Effects; {
	case businessKey == "" || !utf8.ValidString(businessKey):
		s.err = errors.Join(s.err, fmt.Errorf("business key %q for sink %q is empty or not valid UTF-8", businessKey, sink))
	case !s.execution.task.AcceptsBusinessKeys:
		s.err = errors.Join(s.err, errors.New("a business key needs cluster version 2; run `keelson cluster finalize-upgrade`"))
	default:
		effects[len(effects)-1].BusinessKey = businessKey
	}
}

// Send queues a message for a workflow in the same table. It arrives exactly once, and after this workflow's earlier
// messages to that workflow.
func (s *StepContext) Send(workflowID string, message Message) { s.SendAfter(0, workflowID, message) }

// SendAfter is Send with a delay that starts when the message arrives.
func (s *StepContext) SendAfter(delay time.Duration, workflowID string, message Message) {
	s.err = errors.Join(s.err, message.err)
	s.execution.result.Effects = append(s.execution.result.Effects, &keelsonv1.Effect{
		WorkflowType: message.workflowType, WorkflowId: workflowID, Method: message.method, Payload: message.input,
		DelayMs: uint64(max(convertToMilliseconds(delay), 0)),
	})
}

// SetTimer delivers message to this workflow once, after delay. It replaces the timer with the same name.
func (s *StepContext) SetTimer(name string, delay time.Duration, message Message) {
	s.SetTimerAt(name, s.GetTime().Add(delay), message)
	timers := s.execution.result.Timers
	timers[len(timers)-1].Relative = true
}

// SetTimerAt is SetTimer with a due time. A time in the past is due at once. One that is more than 100 years from
// GetTime, such as the zero time, fails the step.
func (s *StepContext) SetTimerAt(name string, dueTime time.Time, message Message) {
	s.err = errors.Join(s.err, message.err)
	if dueTime.Sub(s.GetTime()).Abs() > maxTimerDistance {
		s.err = errors.Join(s.err, fmt.Errorf("timer %q is due at %v; the limit is 100 years from the step's time", name, dueTime.UTC()))
	}
	if message.workflowType != s.execution.task.Type {
		s.err = errors.Join(s.err, fmt.Errorf("timer %q has a method of type %q, not %q", name, message.workflowType, s.execution.task.Type))
	}
	s.execution.result.Timers = append(s.execution.result.Timers, &keelsonv1.TimerChange{
		Name: name, DueTime: dueTime.Add(time.Microsecond - 1).UnixMicro(), Method: message.method, Input: message.input,
	})
}

// CancelTimer removes a timer, if it is set. Its handler will not run, even if it is already due.
func (s *StepContext) CancelTimer(name string) {
	s.execution.result.Timers = append(s.execution.result.Timers, &keelsonv1.TimerChange{Name: name, Cancel: true})
}

// Complete ends the workflow. Its state stays readable, its timers are discarded, its pending messages become dead
// letters, and later changes are refused.
func (s *StepContext) Complete() {
	s.execution.result.Disposition = keelsonv1.Disposition_DISPOSITION_COMPLETE
}

// Delete removes the workflow's state and timers, but not its items. The next message creates it again.
func (s *StepContext) Delete() {
	s.execution.result.Disposition = keelsonv1.Disposition_DISPOSITION_DELETE
}

// GetItem reads an item whose partition key is the workflow ID. It does not see this step's own writes. If the item
// changes before the step commits, the handler runs again.
func (s *StepContext) GetItem(sortKey string) (client.Item, error) {
	result, err := s.execution.readItems(&keelsonv1.ItemRead{Get: &keelsonv1.GetRequest{SortKey: sortKey}})
	item := client.ConvertItem(result.GetGet().GetItem())
	item.SortKey = sortKey
	return item, err
}

// ScanItems reads one page of items, like GetItem.
func (s *StepContext) ScanItems(options client.ScanOptions) (client.Page, error) {
	if options.Limit < 0 || int64(options.Limit) > math.MaxUint32 {
		return client.Page{}, fmt.Errorf("scan limit %d is out of range", options.Limit)
	}
	result, err := s.execution.readItems(&keelsonv1.ItemRead{Scan: &keelsonv1.ScanRequest{
		StartKey: options.StartKey, EndKey: options.EndKey, Reverse: options.Reverse, Limit: uint32(options.Limit), PageToken: options.PageToken,
	}})
	page := client.Page{NextPageToken: result.GetScan().GetNextPageToken()}
	for _, item := range result.GetScan().GetItems() {
		page.Items = append(page.Items, client.ConvertItem(item))
	}
	return page, err
}

func (s *StepContext) addMutation(mutation *keelsonv1.Mutation) {
	s.execution.result.Mutations = append(s.execution.result.Mutations, mutation)
}

// PutItem stores an item whose partition key is the workflow ID.
func (s *StepContext) PutItem(sortKey string, value []byte) {
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: bytes.Clone(value)}}})
}

// DeleteItem removes an item, if it exists.
func (s *StepContext) DeleteItem(sortKey string) {
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: sortKey}}})
}

// IncrementItem adds delta to a counter item.
func (s *StepContext) IncrementItem(sortKey string, delta int64) {
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: sortKey, Delta: delta}}})
}

// RequireVersion fails the step unless the item has version at the commit. Version 0 requires it to be absent.
func (s *StepContext) RequireVersion(sortKey string, version uint64) {
	s.execution.result.Conditions = append(s.execution.result.Conditions, &keelsonv1.Condition{SortKey: sortKey, Version: version})
}
