package activation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxConflicts bounds the runs of one call whose item reads were overwritten. After as many, a message is stuck.
	MaxConflicts   = 16
	conflictFormat = "other writes or expiry changed the items that the step read, in each of %d attempts"
	SmallStepBytes = 1 << 10
)

// handleResult applies the fence: only the live activation's own tasks take effect.
func (e *Engine) handleResult(sender *dispatch.Worker, result *keelsonv1.TaskResult) {
	finished := e.findTask(sender, result.Id)
	if finished == nil {
		if e.Stats.RejectedResults++; result.Error == "" {
			sender.RecordForgottenAnswer()
		}
		return
	}
	finished.RecordAnswer()
	workflow := finished.instance
	if finished.number == workflow.number && !finished.prepareResult(result) {
		return
	}
	finished.finish()
	if finished.number != workflow.number {
		e.Stats.RejectedResults++
		return
	}
	timer, stepCount := finished.timer, e.Stats.Steps
	if finished == workflow.run {
		finished.finishRun(result.Error)
	} else {
		workflow.step = nil
		finished.chargeResult(result)
		finished.finishStep(result)
		e.freeTasks.ReleaseObject(finished, maxFreeObjects)
	}
	if hasCommitted := e.Stats.Steps != stepCount; !hasCommitted || !workflow.yieldPermit(timer) {
		workflow.Advance()
	}
}

// prepareResult returns false if the result of a live task is handled again later, or is discarded.
func (t *task) prepareResult(result *keelsonv1.TaskResult) (isReady bool) {
	if t.acceptsDefaults(result) {
		result.State, result.StateWithDefaults = result.StateWithDefaults, nil
	}
	if !t.tryReadResult(result) {
		t.loadForResult(result)
		return false
	}
	return !t.waitForOmittedItems(result) && !t.waitForWriteHold(result)
}

// acceptsDefaults reports whether the step of a live activation stores result.StateWithDefaults. Otherwise it remains a
// read.
func (t *task) acceptsDefaults(result *keelsonv1.TaskResult) bool {
	size := len(result.StateWithDefaults)
	return size > 0 && size <= limits.MaxValueBytes && !t.instance.Control.HasEnded() && (t.call == nil || !t.call.isReadOnly)
}

func hasChanges(result *keelsonv1.TaskResult) bool {
	return result.State != nil || len(result.Mutations)+len(result.Timers)+len(result.Effects) > 0 ||
		result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE
}

// tryReadResult names the rows of finishStep or finishRun.
func (t *task) tryReadResult(result *keelsonv1.TaskResult) (isLoaded bool) {
	w := t.instance
	if t == w.run {
		return result.Error != "" || w.TryReadTimers()
	}
	isLoaded = t.call == nil || w.calls.tryReadResult(t.call)
	if t.request != nil {
		isLoaded = w.table.outboxes.TryReadOutboxes(w.Key, []*keelsonv1.Effect{record.MakeReplyEffect(t.request, nil)}, isLoaded)
	} else if key, found := t.findTimedOutOutbox(); found {
		isLoaded = w.Partition.TryReadOutbox(key)
	}
	if len(result.Conditions)+len(result.Mutations)+len(result.Timers)+len(result.Effects) > 0 {
		if result.Error != "" || record.ValidateResult(w.Key, result) != nil {
			return isLoaded
		}
		isLoaded = w.table.engine.items.TryReadChanges(w.Partition.Primary, w.Key.ID, result.Conditions, result.Mutations) && isLoaded
	}
	if result.State == nil && hasChanges(result) {
		isLoaded = w.state.tryRead(&w.Workflow) && isLoaded
	}
	if result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE {
		isLoaded = w.TryReadTimers() && isLoaded
	} else if w.Control.TimerCount > 0 {
		for _, change := range result.Timers {
			isLoaded = w.Partition.TryReadRow(w.MakeTimerKey(change.Name), record.SummarizeMessage) && isLoaded
		}
	}
	return (len(result.Effects) == 0 || w.table.outboxes.TryReadOutboxes(w.Key, result.Effects, isLoaded)) && isLoaded
}

func (t *task) chargeResult(result *keelsonv1.TaskResult) {
	// A timer and an effect each have a record, an entry in the schedule, and later their deletions.
	const rowsPerScheduledWork = 4
	t.instance.pool.ChargeWork(dispatch.Usage{
		IsForCall: t.call != nil, WrittenBytes: result.SizeVT() - len(result.Output),
		WrittenRows: len(result.Conditions) + len(result.Mutations) + rowsPerScheduledWork*(len(result.Timers)+len(result.Effects)),
	})
}

func (t *task) finishStep(result *keelsonv1.TaskResult) {
	w := t.instance
	w.failures.clearLosses(t)
	if t.call != nil && w.calls.answerDuplicate(t.call) {
		return
	}
	if t.request != nil && (result.MissedDeadline || !w.Partition.ReadClock().IsKnown || w.Partition.ReadClocks().HasTimedOut(t.request)) {
		return // The request runs again, or leaves the inbox if it has timed out.
	}
	if t.readError != nil {
		t.refuseStep(t.readError)
		return
	}
	if t.reads != nil && t.reads.GetRefusal() != nil {
		t.refuseStep(t.reads.GetRefusal())
		return
	}
	var response *wire.Response
	evaluationTime := t.reads.GetCommitTime(w.Partition.Primary)
	if !t.hasValidReads(result, evaluationTime) {
		// The work stays queued, so the step runs again.
		w.expiryReruns.addInvalidRun(t, evaluationTime)
		w.conflictReruns.addInvalidRun(t)
		t.countConflict()
		return
	}
	w.expiryReruns, w.conflictReruns, w.failures.conflictCount = expiryReruns{}, conflictReruns{}, 0
	if result.Error != "" {
		response = makeHandlerError(result.Error)
	} else if err := record.ValidateResult(w.Key, result); err != nil {
		response = makeHandlerError(err.Error())
	} else if t.call != nil && t.call.isReadOnly && hasChanges(result) {
		response = kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, t.call.describeForbiddenChange())
	} else if t.clocks.SuspectsLongPause() && hasDelay(result) {
		t.refuseStep(kv.ErrPauseSuspected)
		return
	} else if err := t.commitStep(result, evaluationTime, ""); err != nil {
		if refusal, isRefused := errors.AsType[*partition.LoadError](err); isRefused {
			t.refuseStep(refusal)
			return
		}
		response = kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error())
	}
	switch {
	case response == nil:
	case t.call != nil:
		w.calls.failCall(response)
	case t.request != nil:
		t.failRequest(response.Message, evaluationTime)
	default:
		t.failMessage(response.Message)
	}
}

// failRequest consumes the request without a change, and replies with failure. Like a call, a request is not retried, so it
// neither delays the inbox nor parks the workflow.
func (t *task) failRequest(failure string, evaluationTime id.Time) {
	if refusal, isRefused := errors.AsType[*partition.LoadError](t.commitStep(&keelsonv1.TaskResult{}, evaluationTime, failure)); isRefused {
		t.refuseStep(refusal)
	} else {
		t.instance.table.engine.Stats.FailedSteps++
	}
}

func (t *task) failMessage(message string) {
	w := t.instance
	maxAttempts := getMaxAttempts(w.member)
	if w.run == nil {
		// The next attempt may choose a worker that has newer code.
		w.fenceActivation(dispatch.ReasonEnded)
	}
	w.failures.recordFailure(t, failure{message: t.method + ": " + message, maxAttempts: maxAttempts})
}

// countConflict ends the reruns of a call at their limit. Those of a message have none, because a failure would let calls
// overtake it.
func (t *task) countConflict() {
	w := t.instance
	w.table.engine.Stats.Conflicts++
	if t.call == nil {
		w.failures.conflictCount++
	} else if t.call.conflictCount++; t.call.conflictCount == MaxConflicts {
		w.calls.popCall().respond(kv.MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf(conflictFormat, MaxConflicts)))
	}
}

// hasValidReads returns false if the step must run again.
func (t *task) hasValidReads(result *keelsonv1.TaskResult, evaluationTime id.Time) bool {
	if t.reads == nil || !t.reads.IsStale(t.instance.Partition.Primary, evaluationTime) {
		return true
	}
	// A step that evaluates nothing takes effect at the time of its reads.
	return !t.reads.HasConflict() && !hasChanges(result) && len(result.Conditions) == 0
}

// refuseStep discards a result without a failure of the workflow. A client's call gets refusal, and on a full disk so does
// a Run function. Other work stays queued, and runs again after job.PollInterval, once there is space on the disk and in memory.
func (t *task) refuseStep(refusal *partition.LoadError) {
	w := t.instance
	if t.isClientCall() || t.call != nil && refusal.Code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		w.calls.popCall().respond(kv.MakeError(refusal.Code, refusal.Message))
		return
	}
	w.reservation.Release()
	w.table.waitForSpace(w.suspend())
}

func (t *LiveTable) waitForSpace(resume partition.Completion) {
	t.jobs.DeferWork(job.PollInterval, func() {
		if t.records.IsDiskFull() || t.records.IsAtMemoryLimit() {
			t.waitForSpace(resume)
		} else {
			resume(true)
		}
	})
}

// commitStep proposes the step as one log entry. If it returns an error, it has changed nothing. requestFailure is
// the error with which it answers a request, or empty.
func (t *task) commitStep(result *keelsonv1.TaskResult, evaluationTime id.Time, requestFailure string) error {
	w, engine := t.instance, t.instance.table.engine
	primary, isMessage, isChanging := w.Partition.Primary, t.call == nil, hasChanges(result)
	batch, next := w.Partition.BeginBatch(), w.Control
	if isChanging && next.HasEnded() {
		return w.makeEndedError()
	}
	if len(result.Conditions)+len(result.Mutations) > 0 {
		if _, err := engine.items.EvaluateChanges(primary, evaluationTime, batch, w.Key.ID, result.Conditions, result.Mutations); err != nil {
			return err
		}
	}
	if !isMessage && !isChanging {
		engine.Stats.Steps++
		w.calls.answerUnchanged(makeCallResponse(result.Output, t.number))
		return nil
	}
	// The work was admitted earlier, and its steps can be far larger than its inputs.
	if code, message := primary.CheckCapacity(); code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		return &partition.LoadError{Code: code, Message: message}
	}
	if primary.IsAtMemoryLimit() {
		if size := max(result.SizeVT(), t.GetChargedBytes()); size > SmallStepBytes {
			w.discardedBytes = size
			return errUnappliedLimit
		}
	}
	if err := t.checkRequests(record.CountRequests(result.Effects)); err != nil {
		return err
	}
	cause, itemBytes, previousStats := t.findCause(result), len(*batch), engine.Stats
	if err := t.applyChanges(cause, result, batch, &next); err != nil {
		return err
	}
	var messages []wire.StoredMessage
	effects := t.listEffects(result)
	if len(effects) > 0 {
		messages = t.makeEffectRecords(cause, effects, result, requestFailure)
		t.openRequests(batch, &next, cause, effects, messages)
	}
	if isChanging {
		t.putHistory(batch, result, messages)
	}
	maxSize := t.boundEntrySize(*batch, itemBytes, result.Output, effects, messages)
	if maxSize > partition.MaxBatchBytes {
		// The cached timers are only hints, so these two are all that batch has changed in memory.
		w.state.isValid, engine.Stats = false, previousStats
		return makeEntrySizeError(maxSize)
	}
	engine.Stats.Steps++
	var done partition.Completion
	if !isMessage {
		done = t.answerCall(batch, result.Output)
	}
	if key, found := t.findTimedOutOutbox(); found {
		w.table.outboxes.WithdrawRequest(batch, key)
	}
	if len(effects) > 0 {
		done = w.table.outboxes.StoreEffects(batch, w.Key, effects, messages, done)
	}
	w.SaveControl(batch, next)
	if result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE {
		w.fenceActivation(dispatch.ReasonEnded)
	}
	if size := len(*batch); size > SmallStepBytes || isMessage {
		done = w.table.countUncommitted(size, done)
	}
	engine.items.ProposeChanges(primary, batch, w.Key.ID, done)
	if invariants.Enabled && len(*batch) > maxSize {
		panic(fmt.Sprintf("broken invariant: the step's entry has %d bytes, expected at most %d", len(*batch), maxSize))
	}
	return nil
}

// listEffects returns the effects of result, followed by the reply if the step handles a request.
func (t *task) listEffects(result *keelsonv1.TaskResult) []*keelsonv1.Effect {
	if t.request == nil {
		return result.Effects
	}
	return append(slices.Clip(result.Effects), record.MakeReplyEffect(t.request, result.Output))
}

// makeEffectRecords returns the outbox records of the result of listEffects.
func (t *task) makeEffectRecords(
	cause []byte, effects []*keelsonv1.Effect, result *keelsonv1.TaskResult, requestFailure string,
) []wire.StoredMessage {
	messages := t.instance.MakeEffectRecords(cause, t.call != nil, effects)
	for index := range messages {
		messages[index].Metadata = t.selectStoredMetadata(result)
	}
	if t.request != nil {
		record.SetReply(&messages[len(messages)-1], t.request, requestFailure)
	}
	return messages
}

// answerCall appends the result of the step's call to batch, and returns the completion that sends it.
func (t *task) answerCall(batch *partition.Batch, output []byte) partition.Completion {
	w, engine := t.instance, t.instance.table.engine
	response := engine.makeScratchResponse(output, t.number)
	if t.call.stepRequestID == 0 {
		engine.items.RecordResult(w.Partition.Primary, batch, &t.call.operation, response)
	}
	done := engine.respondAfterCommit(response, w.calls.popCall().respond)
	engine.freeCalls.ReleaseObject(t.call, maxFreeObjects)
	t.call = nil
	return done
}

// makeCallResponse allocates the response and its body together.
func makeCallResponse(output []byte, number uint64) *wire.Response {
	both := &struct {
		response wire.Response
		call     keelsonv1.CallResponse
	}{}
	both.response.Call = &both.call
	both.call.Output = output
	both.call.ActivationNumber = number
	return &both.response
}

// findCause returns the cause of a step that is about to commit, or nil if result needs none.
func (t *task) findCause(result *keelsonv1.TaskResult) []byte {
	switch {
	case len(result.Effects)+len(result.Timers) == 0 && t.request == nil:
		return nil
	case t.call != nil:
		return t.instance.Partition.DrawCause()
	default:
		return t.instance.FindMessageCause(t.timer, t.cause, t.messageTime)
	}
}

// applyChanges appends the consumption of the message, the timers and the state, and updates next.
func (t *task) applyChanges(
	cause []byte, result *keelsonv1.TaskResult, batch *partition.Batch, next *record.Control,
) error {
	w := t.instance
	isResidentStep := t.call != nil && t.call.stepRequestID != 0
	// A Run function can commit and then end its worker, so only scheduleFailureReset clears its losses.
	if t.call == nil || isResidentStep && !next.HasRunLoss {
		next.ClearFailuresOfKind(isResidentStep)
	}
	if t.call == nil && t.timer.Name == "" {
		w.inbox.removeFirstMessage(batch, next, t.message)
	}
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_CONTINUE {
		if err := w.timers.applyChanges(t, cause, batch, next, result); err != nil {
			return err
		}
	}
	if stats := &w.table.engine.Stats; t.timer.Name != "" {
		stats.FiredTimers++
		stats.TimerLagSum += time.Duration(max(w.Partition.ReadClock().Time-t.timer.Time, 0)) * time.Microsecond
	}
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_DELETE {
		w.deleteWorkflow(batch, next, t.timer.Name)
		return nil
	}
	if hasChanges(result) {
		state := record.State{StepCount: t.stepCount + 1, ActivationNumber: t.number, Data: result.State}
		if result.State == nil {
			state.Data = w.state.getState(&w.Workflow).Data
		}
		w.state.putState(&w.Workflow, batch, state)
		next.HasState = true
	}
	// Like a call, a request creates no workflow unless its step changes something.
	next.Resident = next.Resident || w.member.Definition.Resident && (t.request == nil || hasChanges(result))
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_COMPLETE {
		w.endWorkflow(batch, next, record.StatusCompleted, t.timer.Name)
	}
	return nil
}
