package activation

import (
	"bytes"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (w *Instance) makeEndedError() error {
	state := "has completed"
	if w.Control.Status == record.StatusCancelled {
		state = "was cancelled"
	}
	return fmt.Errorf("workflow %q of type %q %s", w.Key.ID, w.Key.Type, state)
}

// endWorkflow ends all pending work except the outboxes. consumedTimer names the timer that the last step handled, if any.
func (w *Instance) endWorkflow(
	batch *partition.Batch, next *record.Control, status keelsonv1.WorkflowStatus, consumedTimer string,
) {
	w.cancelAttempts()
	w.table.engine.Stats.DiscardedMessages += w.AbandonMessages(batch, next, consumedTimer)
	next.ClearFailures()
	next.Status, next.Resident = status, false
	w.failures.conflictCount = 0
}

// deleteWorkflow removes the state and the timers. It keeps the inbox and the delayed messages, except consumedTimer.
func (w *Instance) deleteWorkflow(batch *partition.Batch, next *record.Control, consumedTimer string) {
	w.DiscardTimers(batch, next, func(name string) bool { return name == consumedTimer || !record.IsDelayedMessage(name) })
	if next.HasState {
		w.state.deleteState(&w.Workflow, batch)
	}
	next.ClearFailures()
	next.Status, next.Resident, next.HasState, next.WakeTime = record.StatusRunning, false, false, 0
}

// Exists is also true during the workflow's first step.
func (w *Instance) Exists() bool { return w.Control.IsStored() || w.step != nil }

// Cancel ends the workflow. TryReadTimers must have succeeded. The caller proposes batch, and advances the workflow.
func (w *Instance) Cancel(batch *partition.Batch, deletesState bool) {
	if w.step != nil && w.step.call != nil {
		w.calls.failCall(kv.MakeError(wire.Code_CODE_FAILED_PRECONDITION, "the workflow was cancelled during the step"))
	}
	w.fenceActivation(dispatch.ReasonEnded)
	next := w.Control
	if !next.HasEnded() {
		w.endWorkflow(batch, &next, record.StatusCancelled, "")
	}
	if deletesState {
		w.state.deleteState(&w.Workflow, batch)
		next = record.Control{Status: record.StatusRunning, DeadLetterState: next.DeadLetterState}
	}
	w.SaveControl(batch, next)
}

// Retry ends the backoffs and resumes a parked workflow. The caller proposes batch, and advances the workflow. After an
// error it has changed nothing.
func (w *Instance) Retry(batch *partition.Batch, skipsMessage bool) error {
	next := w.Control
	if skipsMessage {
		failed, err := w.failures.findMessageToSkip()
		if err != nil {
			return err
		}
		next = w.Control // The search may have moved a timer.
		w.fenceActivation(dispatch.ReasonEnded)
		w.failures.conflictCount, w.conflictReruns = 0, conflictReruns{}
		w.inbox.storeDeadLetter(batch, &next, failed.message, 0)
		if failed.timer.Name == "" {
			w.inbox.removeFirstMessage(batch, &next, failed.message)
		} else {
			w.RemoveTimer(batch, &next, failed.timer)
		}
	}
	next.ClearFailures()
	if w.Control.HasFailures() {
		next.Status, next.WakeTime = record.StatusRunning, 0
		w.timers.hasSkipped = true
	}
	w.SaveControl(batch, next)
	return nil
}

// Reset fences the workflow, and deletes its state, its timers and its control record. The caller deletes the inbox and the
// dead letters, proposes batch, and advances the workflow. Calls that wait then find a new workflow.
func (w *Instance) Reset(batch *partition.Batch) {
	w.idleLink.Unlink()
	w.fenceActivation(dispatch.ReasonEnded)
	next := w.Control
	w.DiscardTimers(batch, &next, func(string) bool { return true })
	w.state.deleteState(&w.Workflow, batch)
	w.SaveControl(batch, record.InitialControl)
	w.table.schedule.RecheckQueues(w.pool.GetKey())
	w.failures.lossCount, w.failures.conflictCount = 0, 0
}

// PrepareDiscard fences a workflow that loses records in batch. If it loses its state, it writes the cached one again. It
// returns whether a state remains, and a completion for batch or nil.
func (w *Instance) PrepareDiscard(batch *partition.Batch, keepsState bool) (hasState bool, done partition.Completion) {
	w.fenceActivation(dispatch.ReasonEnded)
	w.idleLink.Unlink()
	if !w.isSuspended {
		done = w.suspend()
	}
	if w.state.isValid && !keepsState {
		w.PutState(batch, w.state.cached)
	}
	return keepsState || w.state.isValid, done
}

// AbandonRecords is PrepareDiscard for a workflow that loses all its records, and ceases to exist. The discard prunes its
// index entries.
func (w *Instance) AbandonRecords() (done partition.Completion) {
	var unused partition.Batch
	w.state.isValid = false
	_, done = w.PrepareDiscard(&unused, false)
	w.SaveControl(&unused, record.InitialControl)
	return done
}

// resolveResidency replaces Control.MayBeResident by what the workers of the workflow's type have registered.
func (w *Instance) resolveResidency() {
	next := w.Control
	if w.pool.LacksWorker() {
		w.scheduleEntry(next.WakeTime, "")
		return
	}
	next.Resident, next.MayBeResident = !w.pool.LacksRunFunction(), false
	w.proposeControl(next)
}

// LacksRunFunction reports whether the workflow waits for a worker with a Run function.
func (w *Instance) LacksRunFunction() bool { return w.needsRun() && w.pool.LacksRunFunction() }

// GetStuckReason returns 0 unless the workflow's next task is repeated without a limit.
func (w *Instance) GetStuckReason() keelsonv1.StuckReason { return w.failures.getStuckReason() }

// Describe returns a description without lists, or nil after a miss.
func (w *Instance) Describe() *keelsonv1.DescribeResponse {
	if !w.state.tryRead(&w.Workflow) {
		return nil
	}
	state, current := w.state.getState(&w.Workflow), &w.Control
	description := &keelsonv1.DescribeResponse{
		Status: current.GetVisibleStatus(), ActivationNumber: state.ActivationNumber, StepCount: state.StepCount,
		State: bytes.Clone(state.Data), Resident: current.Resident, InboxCount: current.CountMessagesWithoutReplies(),
		TimerCount: uint64(current.CountTimers()), LastError: current.LastError, FailureCount: current.FailureCount,
		DeadLetterCount: current.DeadLetterCount, RequestCount: uint64(current.CountOpenRequests()), Paused: w.Partition.IsPaused,
	}
	if w.member != nil && (!w.member.IsRemoved() || w.step != nil) {
		description.ActivationNumber, description.Worker = w.number, w.member.Worker.GetName()
	}
	if w.step != nil {
		description.RunningMethod = w.step.method
		if w.step.call == nil && w.failures.conflictCount >= MaxConflicts {
			description.LastError = fmt.Sprintf(conflictFormat, w.failures.conflictCount)
		}
	}
	return description
}
