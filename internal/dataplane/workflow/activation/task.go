package activation

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// DefaultHandlerTimeout applies without WorkflowType.handler_timeout_ms.
const DefaultHandlerTimeout = 30 * time.Second

// lateRetryFailureCount failures make a dispatch.Task.IsLateRetry. Earlier retries never wait for those of other types.
const lateRetryFailureCount = 3

// The last delayedAttemptCount attempts are dispatch.Task.IsNearLastAttempt.
const delayedAttemptCount = 7

// task is a step or a Run function in progress. It implements dispatch.Handler.
type task struct {
	dispatch.Task
	instance *Instance
	number   uint64
	// stepCount is the version of the state that the task received.
	stepCount uint64
	method    string
	// A step consumes call if it is set, else the timer if it has a name, else the first inbox message.
	call  *call
	timer record.Timer
	// waiverTime is 0 unless scheduleWaiver has deferred an event to that time.
	waiverTime time.Duration
	// reads is nil until the step reads an item.
	reads *kv.ReadSet
	// pendingReads wait for their budget or for a load.
	pendingReads intrusive.List[*itemRead]
	// writeHold is nil unless writes to those items wait for the step.
	writeHold *kv.WriteHold
	// readError is that of a load for one of those reads. It replaces the step's result.
	readError *partition.LoadError
	// heldResult is the copy of a result that waits.
	heldResult *keelsonv1.TaskResult
	// readDuration is the time from firstReadTime to the result, and 0 until then.
	firstReadTime, readDuration time.Duration
	// cause and messageTime are the stored values of the message or timer.
	cause       []byte
	messageTime id.Time
	// message is nil for a call. request is message if that is a request, and reply is set if it is a request record.
	message, request *wire.StoredMessage
	reply            *keelsonv1.Reply
	// clocks holds the time that the handler received.
	clocks record.Clocks
	// metadata is that of the call, the message or the timer.
	metadata map[string]string
}

// isClientCall reports whether the task is a step whose caller can receive a refusal.
func (t *task) isClientCall() bool { return t.call != nil && t.call.stepRequestID == 0 }

// newStep returns the task of next, which has not started.
func newStep(workflow *Instance, next work) *task {
	step := workflow.table.engine.freeTasks.TakeObject()
	*step = task{
		instance: workflow, method: next.getMethod(), call: next.call, timer: next.timer, message: next.message,
		cause: next.message.GetCause(), messageTime: id.Time(next.message.GetTime()),
	}
	if step.reply = next.message.GetReply(); record.IsRequest(next.message) {
		step.request = next.message
	}
	step.Timeout = cmp.Or(time.Duration(workflow.member.Definition.HandlerTimeoutMs)*time.Millisecond, DefaultHandlerTimeout)
	step.metadata = next.message.GetMetadata()
	if next.call != nil {
		step.metadata = next.call.options.metadata
	}
	return step
}

func startStep(workflow *Instance, next work) {
	step := newStep(workflow, next)
	workflow.step = step
	switch {
	case next.call == nil:
		step.sendToWorker(keelsonv1.TaskKind_TASK_KIND_HANDLER, next.message.Payload)
	case next.call.stepRequestID != 0:
		step.sendToWorker(keelsonv1.TaskKind_TASK_KIND_RESIDENT_STEP, nil)
	default:
		step.sendToWorker(keelsonv1.TaskKind_TASK_KIND_HANDLER, next.call.input)
	}
}

// sendToWorker sends the task with the current state to the activation's worker.
func (t *task) sendToWorker(kind keelsonv1.TaskKind, input []byte) {
	w, engine := t.instance, t.instance.table.engine
	t.clocks = w.table.sweep.recordTimeOffset()
	message := &engine.taskMessage
	message.Time = int64(t.clocks.Time)
	message.Table = w.Partition.GetTable().GetName()
	state := w.state.getState(&w.Workflow)
	t.Owner, t.number, t.stepCount = t, w.number, state.StepCount
	t.SetWorker(w.member.Worker, w.failures.getLossCount(t))
	t.ChargeBudget(&w.reservation, max(len(state.Data)+len(input)+len(w.Key.ID), w.discardedBytes))
	w.discardedBytes = 0
	t.IsLateRetry = w.Control.FailureCount >= min(lateRetryFailureCount, getMaxAttempts(w.member)-1)
	t.IsFirstRetry = w.Control.FailureCount == 1
	t.IsNearLastAttempt = t.IsLateRetry && w.Control.FailureCount+delayedAttemptCount >= getMaxAttempts(w.member)
	engine.dispatcher.StartTask(&t.Task)
	w.failures.scheduleWaiver(t)
	message.Id, message.Kind, message.ConcurrencyLimit = t.ID, kind, t.ConcurrencyLimit
	message.Type, message.WorkflowId, message.ActivationNumber = w.Key.Type, w.Key.ID, w.number
	message.Method, message.Input, message.Reply = t.method, input, t.describeReply()
	message.AcceptsRequests = w.Partition.GetClusterVersion() >= id.ClusterVersion5
	if message.RequestDeadlineUs = 0; t.request != nil {
		message.RequestDeadlineUs = t.Worker.ComputeDeadline(t.clocks.MeasureRemainingTime(t.request))
	}
	message.State, message.StepCount = state.Data, state.StepCount
	if t.call != nil {
		message.StepRequestId, message.FailureCount = t.call.stepRequestID, 0
	} else {
		message.StepRequestId, message.FailureCount = 0, w.Control.GetFailureCount(t == w.run)
	}
	message.Metadata, message.IsBackground = t.metadata, t.call == nil && kind == keelsonv1.TaskKind_TASK_KIND_HANDLER
	t.Worker.SendBatch(&engine.taskBatch)
	message.Input, message.State = nil, nil
}

// HandleStartRequest implements dispatch.LimitedOwner. A step needs no confirmation, because only its commit has effects.
func (t *task) HandleStartRequest(requestID uint64) {
	switch w := t.instance; {
	case t == w.run:
		t.ConfirmStart(w.Partition, w.table.jobs, func(isConfirmed bool) {
			if !isConfirmed {
				t.MoveActivation()
				return
			}
			t.GrantStart(requestID)
			t.scheduleFailureReset()
		})
	case w.Partition.ReadClocks().HasTimedOut(t.request):
		t.MoveActivation()
	default:
		t.GrantStart(requestID)
	}
}

// finish forgets a task whose result has arrived. The results of its reads remain.
func (t *task) finish() {
	t.endReads()
	t.Finish()
}

// cancel fences the task.
func (t *task) cancel() {
	t.Cancel()
	t.endReads()
	t.call, t.reads = nil, nil
}

func (t *task) AbortTask(reason dispatch.Reason, message string) {
	w := t.instance
	if reason == dispatch.ReasonWorkerLost {
		w.failures.handleWorkerLoss(message)
		w.Advance()
		return
	}
	message = fmt.Sprintf("handler %q on worker %q was fenced: %s", t.method, t.Worker.GetName(), message)
	// The fence ends the Run function before it can return the error of its step.
	details := failure{message: message, maxAttempts: getMaxAttempts(w.member), isOfRun: t.call != nil}
	if t.MayHaveQueued {
		details.maxAttempts = math.MaxUint32
		if t.request != nil {
			details.message += queuedSuffix
		}
	}
	isClientCall := t.isClientCall()
	if t.call != nil {
		w.calls.failCall(makeHandlerError(message))
	}
	w.fenceActivation(reason)
	if !isClientCall {
		w.failures.recordFailure(t, details)
	}
	w.Advance()
}

func (t *task) GetSubject() (workflow record.Key, method string) { return t.instance.Key, t.method }

func (t *task) IsLiveRun() bool { return t.instance.run == t }

func (t *task) IsIdleRunOn(member *dispatch.Member) bool {
	return t.IsLiveRun() && t.instance.member == member && t.instance.step == nil
}

func (t *task) MoveActivation() {
	t.instance.fenceActivation(dispatch.ReasonMoved)
	t.instance.Advance()
}
