package activation

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// DefaultMaxAttempts applies without WorkflowType.max_attempts.
const DefaultMaxAttempts = 10

// queuedSuffix ends the stored error of a request's attempt with dispatch.Task.MayHaveQueued, which is never its last.
const queuedSuffix = ", possibly in the worker's queue"

func getMaxAttempts(member *dispatch.Member) uint32 {
	return cmp.Or(member.Definition.MaxAttempts, DefaultMaxAttempts)
}

// failureTracker decides when a workflow's message or Run function is retried. record.Control has the stored counts.
type failureTracker struct {
	workflow *Instance
	// lossCount counts the workers that were lost during the next message, since its last failure.
	lossCount int
	// promptLossCount counts the consecutive losses of the next message with dispatch.Task.IsPromptLoss.
	promptLossCount int
	runLosses       dispatch.LossCounts
	// waiver belongs to the present series of losses of the next message.
	waiver limitWaiver
	// conflictCount counts the consecutive runs of a message or a timer whose reads were invalid.
	conflictCount int
	// stuckLink is in LiveTable.stuckInstances.
	stuckLink intrusive.Link[*Instance]
	// awaitedAges holds the last result of getBackoffEnd that has a deferred event, for the message and for the Run
	// function.
	awaitedAges [2]id.Time
}

// failure describes a failed attempt of a message or a Run function.
type failure struct {
	message string
	// maxAttempts consecutive failures park the workflow, unless isLoss is set.
	maxAttempts uint32
	isOfRun     bool
	// isLoss means that the worker was lost. Losses and other failures restart each other's count.
	isLoss bool
	// hasEndedWorkers turns a loss into the last failure of a message.
	hasEndedWorkers bool
	// restartsCount means that the earlier failures of the Run function are obsolete.
	restartsCount bool
}

// recordFailure starts the backoff after a failure of a message or of Run, or parks the workflow. The message stays.
// A request parks nothing: Instance.failStep answers it after its last attempt.
func (f *failureTracker) recordFailure(failed *task, details failure) {
	w, isRun := f.workflow, details.isOfRun
	next := w.Control
	if next.FailureCount > 0 {
		*next.SelectSavedFailureCount(next.RunFailed) = next.FailureCount
	}
	savedCount := next.SelectSavedFailureCount(isRun)
	next.FailureCount, *savedCount = *savedCount, 0
	if !isRun {
		cause := string(w.FindMessageCause(failed.timer, failed.cause, failed.messageTime))
		details.restartsCount = next.FailedCause != "" && next.FailedCause != cause
		next.FailedCause = cause
		f.lossCount, f.conflictCount = 0, 0
	}
	if details.restartsCount || *next.SelectLoss(isRun) != details.isLoss {
		next.FailureCount = 0
	}
	w.table.engine.Stats.FailedSteps++
	next.FailureCount++
	next.LastError = record.TruncateError(details.message)
	details.isLoss = details.isLoss && !details.hasEndedWorkers
	next.RunFailed, *next.SelectLoss(isRun) = isRun, details.isLoss
	isLastAttempt, isRequest := !details.isLoss && next.FailureCount >= details.maxAttempts, failed.request != nil
	wakeAge := max(w.Partition.GetAge(), 1)
	if !details.isLoss && (!isLastAttempt || !isRequest) {
		wakeAge += clustertime.ConvertDuration(dispatch.ComputeBackoff(next.FailureCount, schedule.MaxMessageBackoff))
	}
	next.SetBackoffEnd(isRun, wakeAge)
	if clocks := w.Partition.ReadClocks(); isRequest && clocks.IsKnown &&
		f.computeBackoffEnd(&next, false)-clocks.Age >= clustertime.ConvertDuration(clocks.MeasureRemainingTime(failed.request)) {
		w.inbox.skipFirstMessage() // No further attempt can start before the timeout.
		return
	}
	if isLastAttempt && !isRequest {
		f.parkWorkflow(&next)
	} else {
		w.scheduleEntry(wakeAge, "")
	}
	if parked := w.Control; parked.Status == record.StatusParked {
		// The description keeps the error of the message that has parked the workflow.
		parked.SavedRunFailureCount, parked.RunWakeTime, parked.HasRunLoss = next.FailureCount, next.RunWakeTime, next.HasRunLoss
		next = parked
	}
	w.proposeControl(next)
}

// hasTimedOut reports whether the last attempt of the next message has timed out.
func (f *failureTracker) hasTimedOut() bool {
	current := &f.workflow.Control
	return current.FailureCount > 0 && !current.RunFailed && strings.Contains(current.LastError, dispatch.TimeoutText)
}

// postponeRetry returns the message to the schedule for 30 to 60 s, without a further failure.
func (f *failureTracker) postponeRetry() {
	w := f.workflow
	const minDelay = schedule.MaxMessageBackoff / 2
	next, wakeAge := w.Control, w.Partition.GetAge()
	wakeAge += clustertime.ConvertDuration(minDelay + time.Duration(xxh3.HashStringSeed(w.Key.ID, uint64(wakeAge))%uint64(minDelay)))
	next.SetBackoffEnd(false, wakeAge)
	w.scheduleEntry(wakeAge, "")
	w.proposeControl(next)
	if w.run == nil {
		w.fenceActivation(dispatch.ReasonIdle)
	}
}

// findStepFailure returns the reason why the step of next, on the live activation, fails without a task, or an empty string.
func (w *Instance) findStepFailure(next work) string {
	switch failureCount := w.Control.GetFailureCount(false); {
	case next.message.GetReply() != nil && !w.member.Worker.SendsClock():
		return fmt.Sprintf("worker %q sends no clock_us, so it cannot run a reply step; upgrade its SDK", w.member.Worker.GetName())
	case record.IsRequest(next.message) && !w.Control.HasMessageLoss && failureCount >= getMaxAttempts(w.member) &&
		!strings.HasSuffix(w.Control.LastError, queuedSuffix):
		return fmt.Sprintf("handler %q had no result within its timeout in each of %d attempts", next.message.Method, failureCount)
	default:
		return ""
	}
}

// failStep ends the step of a message without a task, and reports whether a further task may follow at once.
func (w *Instance) failStep(next work, reason string) (mayContinue bool) {
	step := newStep(w, next)
	if !step.tryReadResult(&keelsonv1.TaskResult{}) {
		w.suspendForLoad()
		return false
	}
	w.reservation.Release()
	if step.request != nil {
		step.failRequest(reason, w.Partition.ReadClock().ExpiryTime)
	} else {
		step.failMessage(reason)
	}
	return !w.isSuspended
}

// parkWorkflow ends the Run function only if that has failed, or has no wake entry of its own.
func (f *failureTracker) parkWorkflow(next *record.Control) {
	if next.Status != record.StatusParked {
		next.Status = record.StatusParked
		f.workflow.table.engine.Stats.ParkedWorkflows++
	}
	if next.RunFailed || next.RunWakeTime == 0 {
		next.RunWakeTime = 0
		f.workflow.fenceActivation(dispatch.ReasonEnded)
	}
}

// isFailedMessage takes a result of findOldestMessage.
func (f *failureTracker) isFailedMessage(oldest work) bool {
	return oldest.message != nil && f.workflow.Control.FailedCause ==
		string(f.workflow.FindMessageCause(oldest.timer, oldest.message.Cause, id.Time(oldest.message.Time)))
}

// clearObsoleteFailures clears the failures of a timer or a Run function that no longer exists. The workflow must not be
// blocked, and oldest is the result of findOldestMessage.
func (f *failureTracker) clearObsoleteFailures(oldest work) {
	next := f.workflow.Control
	isCurrent := next.Resident
	if !next.RunFailed {
		isCurrent = oldest.message != nil && next.FailedCause == "" || f.isFailedMessage(oldest)
	}
	if !isCurrent {
		next.ClearFailures()
		f.workflow.proposeControl(next)
		f.trackStuckWork()
	}
}

// findMessageToSkip returns the message or timer that has failed, or that is stuck by conflicts.
func (f *failureTracker) findMessageToSkip() (work, error) {
	w := f.workflow
	w.timers.hasSkipped = true
	oldest, isLoaded := w.inbox.findOldestMessage()
	switch current := &w.Control; {
	case !isLoaded:
		return work{}, record.ErrNotLoaded
	case f.conflictCount >= MaxConflicts && oldest.message != nil && (w.step == nil || w.step.timer == oldest.timer):
	case current.FailedCause == "" && (current.FailureCount == 0 || current.RunFailed):
		return work{}, fmt.Errorf("workflow %q has no failed message to skip", w.Key.ID)
	case current.FailedCause == "":
		return work{}, fmt.Errorf("an earlier release did not record which message of workflow %q failed; "+
			"retry without skipping, and skip the message when it has failed again", w.Key.ID)
	case !f.isFailedMessage(oldest):
		return work{}, fmt.Errorf("workflow %q has no failed message to skip: the timer that failed was cancelled "+
			"or moved; retry without skipping", w.Key.ID)
	}
	return oldest, nil
}

// getBackoffEnd returns the age before which the Run function, if isRun is set, or else the next message must not start.
// After a loss, the control record holds the age of that loss. Its wake entry is therefore due, and every primary loads
// the workflow, reports it as stuck and keeps it in memory.
func (f *failureTracker) getBackoffEnd(isRun bool) id.Time {
	return f.computeBackoffEnd(&f.workflow.Control, isRun)
}

func (f *failureTracker) computeBackoffEnd(current *record.Control, isRun bool) id.Time {
	wakeAge := current.GetWakeAge(isRun)
	if wakeAge == 0 || !*current.SelectLoss(isRun) {
		return wakeAge
	}
	jitter := byte(xxh3.HashStringSeed(f.workflow.Key.ID, uint64(wakeAge)))
	computeBackoff := dispatch.ComputeStepLossBackoff
	if isRun {
		computeBackoff = dispatch.ComputeLossBackoff
	}
	backoff := computeBackoff(int(current.GetFailureCount(isRun)), jitter)
	endAge := wakeAge + clustertime.ConvertDuration(backoff)
	if delay := f.workflow.pool.ComputeUptimeDelay(backoff); delay > 0 {
		return max(endAge, f.workflow.Partition.GetAge()+clustertime.ConvertDuration(delay))
	}
	return endAge
}

func (f *failureTracker) getStuckReason() keelsonv1.StuckReason {
	switch {
	case f.workflow.Control.HasRunLoss || f.workflow.Control.HasMessageLoss:
		return keelsonv1.StuckReason_STUCK_REASON_LOST_WORKERS
	case f.conflictCount >= MaxConflicts:
		return keelsonv1.StuckReason_STUCK_REASON_CONFLICTS
	default:
		return 0
	}
}

// clearConflicts applies when no message can run.
func (f *failureTracker) clearConflicts() {
	if f.conflictCount > 0 {
		f.conflictCount = 0
		f.trackStuckWork()
	}
}

// isAwaited reports whether a deferred event advances the workflow by endAge.
func (f *failureTracker) isAwaited(index int, endAge id.Time) bool {
	return f.workflow.Partition.GetAge() < f.awaitedAges[index] && f.awaitedAges[index] <= endAge
}

// trackStuckWork keeps a stuck workflow in memory, and advances it at the end of each backoff after a loss.
func (f *failureTracker) trackStuckWork() {
	w := f.workflow
	if f.getStuckReason() != 0 {
		w.table.stuckInstances.PushLink(&f.stuckLink, w)
	} else if f.stuckLink.IsLinked() {
		f.stuckLink.Unlink()
	} else {
		return
	}
	w.table.stuck.ReportCause(stuck.Steps, w.table.stuckInstances.GetLength() > 0)
	for index, isRun := range [...]bool{false, true} {
		endAge := f.getBackoffEnd(isRun)
		if !*w.Control.SelectLoss(isRun) || endAge <= w.Partition.GetAge() || f.isAwaited(index, endAge) {
			continue
		}
		f.awaitedAges[index] = endAge
		w.table.jobs.WaitForAge(endAge, func() {
			if f.stuckLink.IsLinked() {
				w.Advance()
			}
		})
	}
}
