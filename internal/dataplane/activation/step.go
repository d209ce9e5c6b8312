package activation

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultMaxAttempts = 10
	// The backoff after a failure doubles from initialBackoff.
	initialBackoff    = 100 * time.Millisecond
	maxMessageBackoff = time.Minute
	// maxConflicts bounds the runs of one call whose item reads were overwritten.
	maxConflicts   = 16
	conflictFormat = "other writes or expiry changed the items that the step read, in each of %d attempts"
	// maxUncommittedBytes is the size of a partition's uncommitted steps above which no step starts.
	maxUncommittedBytes = 8 << 20
	smallStepBytes      = 1 << 10
)

func getMaxAttempts(owner *poolMember) uint32 {
	if owner.definition.MaxAttempts == 0 {
		return defaultMaxAttempts
	}
	return owner.definition.MaxAttempts
}

func computeBackoff(failureCount uint32, limit time.Duration) time.Duration {
	return retry.DoubleDelay(initialBackoff, int(failureCount-1), limit)
}

// handleResult applies the fence: only the live activation's own tasks take effect.
func (s *Service) handleResult(sender *worker, result *keelsonv1.TaskResult) {
	finished := s.tasks[result.Id]
	if finished == nil || finished.worker != sender || finished.instance == nil {
		s.stats.RejectedResults++
		return
	}
	workflow := finished.instance
	if finished.number == workflow.number && finished.acceptsDefaults(result) {
		result.State, result.StateWithDefaults = result.StateWithDefaults, nil
	}
	if finished.number == workflow.number && !s.tryReadResult(finished, result) {
		s.loadForResult(finished, result)
		return
	}
	if finished.number == workflow.number && s.waitForOmittedItems(finished, result) {
		return
	}
	s.forgetTask(finished)
	if finished.number != workflow.number {
		s.stats.RejectedResults++
		return
	}
	if finished == workflow.run {
		s.finishRun(finished, result.Error)
	} else {
		workflow.step = nil
		s.chargeResult(finished, result)
		s.finishStep(finished, result)
		s.freeTasks.releaseObject(finished)
	}
	s.advanceWorkflow(workflow)
}

// acceptsDefaults reports whether the step of a live activation stores result.StateWithDefaults. Otherwise it remains a read.
func (t *task) acceptsDefaults(result *keelsonv1.TaskResult) bool {
	size := len(result.StateWithDefaults)
	return size > 0 && size <= limits.MaxValueBytes && !t.instance.control.hasEnded() && (t.call == nil || !t.call.isReadOnly)
}

func (s *Service) finishStep(step *task, result *keelsonv1.TaskResult) {
	workflow := step.instance
	if step.call == nil {
		workflow.lossCount = 0
	} else if workflow.primary.lostCalls != nil {
		delete(workflow.primary.lostCalls, hashCall(workflow.key, step.call))
	}
	if step.call != nil && s.answerDuplicate(workflow, step.call) {
		return
	}
	if step.readError != nil {
		s.refuseStep(step, step.readError)
		return
	}
	if step.reads != nil && step.reads.GetRefusal() != nil {
		s.refuseStep(step, step.reads.GetRefusal())
		return
	}
	var failure *wire.Response
	evaluationTime := step.reads.GetCommitTime(workflow.primary.Primary)
	if !hasValidReads(step, result, evaluationTime) {
		// The work stays queued, so the step runs again.
		s.stats.Conflicts++
		workflow.expiryReruns.addInvalidRun(step, evaluationTime)
		s.countConflict(step)
		return
	}
	workflow.expiryReruns, workflow.conflictCount = expiryReruns{}, 0
	if result.Error != "" {
		failure = makeHandlerError(result.Error)
	} else if err := validateResult(workflow, result); err != nil {
		failure = makeHandlerError(err.Error())
	} else if step.call != nil && step.call.isReadOnly && hasChanges(result) {
		failure = kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, fmt.Sprintf("method %q changes the workflow, so its call requires a "+
			"requestId on the HTTP port, because a resent request would be applied twice", step.method))
	} else if err := s.commitStep(step, result, evaluationTime); err != nil {
		if refusal, isRefused := errors.AsType[*partition.LoadError](err); isRefused {
			s.refuseStep(step, refusal)
			return
		}
		failure = kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, err.Error())
	}
	switch {
	case failure == nil:
	case step.call != nil:
		s.failCall(workflow, failure)
	default:
		s.failMessage(step, failure.Message)
	}
}

func (s *Service) failMessage(step *task, message string) {
	workflow := step.instance
	maxAttempts := getMaxAttempts(workflow.member)
	if workflow.run == nil {
		// The next attempt may choose a worker that has newer code.
		s.fenceActivation(workflow, ReasonEnded)
	}
	s.recordFailure(step, failure{message: step.method + ": " + message, maxAttempts: maxAttempts})
}

// countConflict ends the reruns of a call at their limit. Those of a message have none, because a failure would let calls overtake it.
func (s *Service) countConflict(step *task) {
	if step.call == nil {
		step.instance.conflictCount++
	} else if step.call.conflictCount++; step.call.conflictCount == maxConflicts {
		s.popCall(step.instance).respond(kv.MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf(conflictFormat, maxConflicts)))
	}
}

// hasValidReads returns false if the step must run again.
func hasValidReads(step *task, result *keelsonv1.TaskResult, evaluationTime id.Time) bool {
	if step.reads == nil || !step.reads.IsStale(step.instance.primary.Primary, evaluationTime) {
		return true
	}
	// A step that evaluates nothing takes effect at the time of its reads.
	return !step.reads.HasConflict() && !hasChanges(result) && len(result.Conditions) == 0
}

// refuseStep discards a result without a failure of the workflow. A client's call gets refusal. Other work stays queued,
// and runs again after sweepInterval, once the disk has space.
func (s *Service) refuseStep(step *task, refusal *partition.LoadError) {
	workflow := step.instance
	if step.isClientCall() {
		s.popCall(workflow).respond(kv.MakeError(refusal.Code, refusal.Message))
		return
	}
	s.releaseReservation(&workflow.reservation)
	s.waitForDiskSpace(workflow.primary, s.suspendInstance(workflow))
}

func (s *Service) waitForDiskSpace(primary *primaryState, resume partition.Completion) {
	s.deferWork(primary, sweepInterval, func() {
		if isDiskFull(primary) {
			s.waitForDiskSpace(primary, resume)
		} else {
			resume(true)
		}
	})
}

func hasChanges(result *keelsonv1.TaskResult) bool {
	return result.State != nil || len(result.Mutations)+len(result.Timers)+len(result.Effects) > 0 ||
		result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE
}

// commitStep proposes the step as one log entry. If it returns an error, it has changed nothing.
func (s *Service) commitStep(step *task, result *keelsonv1.TaskResult, evaluationTime id.Time) error {
	workflow := step.instance
	primary := step.instance.primary
	changed := hasChanges(result)
	isMessage := step.call == nil
	next := workflow.control
	batch := s.beginBatch()
	if changed && next.hasEnded() {
		return makeEndedError(workflow)
	}
	if len(result.Conditions)+len(result.Mutations) > 0 {
		_, err := s.config.Items.EvaluateChanges(primary.Primary, evaluationTime, batch,
			workflow.key.workflowID, result.Conditions, result.Mutations)
		if err != nil {
			return err
		}
	}
	if step.call != nil && !changed {
		s.stats.Steps++
		s.answerUnchanged(workflow, makeCallResponse(result.Output, step.number))
		return nil
	}
	// The work was admitted earlier, and its steps can be far larger than its inputs.
	if code, message := primary.CheckCapacity(); code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		return &partition.LoadError{Code: code, Message: message}
	}
	cause := s.findStepCause(step, result)
	if err := s.applyChanges(step, cause, result, batch, &next); err != nil {
		return err
	}
	s.stats.Steps++
	var done partition.Completion
	if step.call != nil {
		response := s.makeScratchResponse(result.Output, step.number)
		if step.call.stepRequestID == 0 {
			s.config.Items.RecordResult(primary.Primary, batch, &step.call.operation, response)
		}
		done = s.respondAfterCommit(response, s.popCall(workflow).respond)
		s.freeCalls.releaseObject(step.call)
		step.call = nil
	}
	if len(result.Effects) > 0 {
		done = s.storeEffects(workflow, batch, s.makeEffectRecords(workflow, cause, !isMessage, result.Effects), result.Effects, done)
	}
	s.saveControl(workflow, batch, next)
	if result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE {
		s.fenceActivation(workflow, ReasonEnded)
	}
	if size := len(*batch); size > smallStepBytes || isMessage {
		done = primary.countUncommitted(size, done)
	}
	proposeBatch(primary, batch, done)
	return nil
}

// countUncommitted returns a completion that ends the count of size bytes, and then runs done if that is not nil.
func (p *primaryState) countUncommitted(size int, done partition.Completion) partition.Completion {
	p.uncommittedBytes += size
	return func(succeeded bool) {
		p.uncommittedBytes -= size
		if done != nil {
			done(succeeded)
		}
	}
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

// applyChanges appends the consumption of the message, the timers and the state, and updates next.
func (s *Service) applyChanges(step *task, cause []byte, result *keelsonv1.TaskResult, batch *partition.Batch, next *control) error {
	workflow := step.instance
	isResidentStep := step.call != nil && step.call.stepRequestID != 0
	// A Run function can commit and then end its worker, so only scheduleFailureReset clears its losses.
	if step.call == nil || isResidentStep && !next.hasRunLoss {
		next.clearFailuresOfKind(isResidentStep)
	}
	if step.call == nil && step.timer.name == "" {
		s.removeFirstMessage(workflow, batch, next)
	}
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_CONTINUE {
		if err := s.changeTimers(step, cause, batch, next, result.Timers); err != nil {
			return err
		}
	}
	if step.timer.name != "" {
		s.stats.FiredTimers++
		s.stats.TimerLagSum += time.Duration(max(workflow.primary.ReadClock().Time-step.timer.time, 0)) * time.Microsecond
	}
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_DELETE {
		s.deleteWorkflow(workflow, batch, next, step.timer.name)
		return nil
	}
	if hasChanges(result) {
		state := storedState{step.stepCount + 1, step.number, result.State}
		if result.State == nil {
			state.data = s.readState(workflow).data
		}
		s.writeState(workflow, batch, state)
		next.hasState = true
	}
	next.resident = next.resident || workflow.member.definition.Resident
	if result.Disposition == keelsonv1.Disposition_DISPOSITION_COMPLETE {
		s.endWorkflow(workflow, batch, next, statusCompleted, step.timer.name)
	}
	return nil
}

func makeEndedError(workflow *instance) error {
	state := "has completed"
	if workflow.control.status == statusCancelled {
		state = "was cancelled"
	}
	return fmt.Errorf("workflow %q of type %q %s", workflow.key.workflowID, workflow.key.workflowType, state)
}

// endWorkflow ends all pending work except the outboxes. consumedTimer names the timer that the last step handled, if any.
func (s *Service) endWorkflow(workflow *instance, batch *partition.Batch, next *control, status keelsonv1.WorkflowStatus, consumedTimer string) {
	s.abandonMessages(workflow, batch, next, consumedTimer)
	next.clearFailures()
	workflow.conflictCount = 0
	next.status = status
	next.resident = false
}

// deleteWorkflow removes the state and the timers. It keeps the inbox and the delayed messages, except consumedTimer.
func (s *Service) deleteWorkflow(workflow *instance, batch *partition.Batch, next *control, consumedTimer string) {
	s.discardTimers(workflow, batch, next, func(name string) bool { return name == consumedTimer || !isDelayedMessage(name) })
	if next.hasState {
		s.deleteState(workflow, batch)
	}
	next.clearFailures()
	next.status = statusRunning
	next.resident = false
	next.hasState = false
	next.wakeTime = 0
}
