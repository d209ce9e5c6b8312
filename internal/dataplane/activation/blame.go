package activation

import (
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A step can make its worker's process exit, and the node sees only that all steps on that worker are lost. A loss
// therefore counts against a step only if it ran in isolation. Each earlier loss narrows the group of steps that the
// worker runs it with, among those of all nodes. The culprit is in every loss, so no other step is ever ahead of it.
//
// Run functions and deliveries take part for their first suspectDuration only, because they may never end. After late
// losses they get no limit, which would delay healthy work for as long as they hang. They become suspects instead: the
// worker reports each isolated task that runs beside one, and the loss of such a task is no failure. Its next attempt
// waits for the suspects, so either they end the worker without it, or it runs in isolation.

// concurrencyLimits holds Task.concurrency_limit by the number of consecutive losses. The first loss slows nothing,
// because it is usually a crash with another cause.
var concurrencyLimits = [...]uint32{0, 0, 64, isolatedLimit}

const (
	isolatedLimit = 1
	// maxIsolatedAttempts replaces a higher WorkflowType.max_attempts for a message that ends its worker.
	maxIsolatedAttempts = 3
	// isolatedLossMessage starts the last error of such a message, which keeps it isolated after a backoff or a failover.
	isolatedLossMessage = "the handler ran in isolation after repeated losses of its worker, and "
	// suspectDuration and lateSuspectDuration are part of the worker protocol.
	suspectDuration, lateSuspectDuration = 2 * time.Second, 30 * time.Second
	// minSuspectLosses late losses make a suspect, one before a step that is lost with it is isolated.
	minSuspectLosses = 2
	// An effect is never parked. After a loss in isolation, or as many late ones, its backoff doubles from maxEffectBackoff up to this.
	maxIsolatedEffectBackoff = time.Hour
)

// hasIsolatedLoss describes the Run function if isRun is set, and otherwise the next message.
func (c *control) hasIsolatedLoss(isRun bool) bool {
	if c.failureCount > 0 && c.runFailed == isRun {
		return strings.HasPrefix(c.lastError, isolatedLossMessage)
	}
	return *c.selectSavedIsolatedLoss(isRun)
}

func (c *control) selectSavedIsolatedLoss(isRun bool) *bool {
	if isRun {
		return &c.savedRunIsolatedLoss
	}
	return &c.savedMessageIsolatedLoss
}

// setConcurrencyLimit precedes the sending of a task to receiver.
func (t *task) setConcurrencyLimit(receiver *worker, lossCount int) {
	if receiver.registration.SupportsConcurrencyLimits {
		t.concurrencyLimit = concurrencyLimits[min(lossCount, len(concurrencyLimits)-1)]
		t.isWaitingToStart = t.concurrencyLimit != 0
	}
}

// getLossCount returns the consecutive losses that precede the workflow's step or Run task.
func (w *instance) getLossCount(next *task) int {
	switch {
	case next.call != nil:
		return int(next.call.lossCount)
	case w.control.hasIsolatedLoss(next == w.run):
		return len(concurrencyLimits)
	case next == w.run:
		return int(w.runLossCount)
	default:
		return int(w.lossCount)
	}
}

// mayHaveEndedWorker is false for a task that has not started, and for a worker that had announced its exit.
func (t *task) mayHaveEndedWorker() bool { return !t.isWaitingToStart && !t.worker.draining }

// countLoss returns the new counts of a Run function or a delivery whose worker is lost.
func (s *Service) countLoss(lost *task, lossCount, lateLossCount int) (newLossCount, newLateLossCount int) {
	switch age := s.config.Now() - lost.since; {
	case !lost.mayHaveEndedWorker():
		return lossCount, lateLossCount
	case !lost.worker.registration.SupportsConcurrencyLimits || age >= lateSuspectDuration:
		return 0, 0
	case age < suspectDuration:
		return lossCount + 1, lateLossCount
	default:
		return 0, lateLossCount + 1
	}
}

// blameLostRun reports whether the loss of the workflow's worker is a failure of its Run function.
func (s *Service) blameLostRun(workflow *instance) bool {
	run := workflow.run
	if run == nil {
		return false
	}
	lossCount, lateLossCount := s.countLoss(run, workflow.getLossCount(run), int(workflow.runLateLossCount))
	workflow.runLossCount = uint8(min(lossCount, len(concurrencyLimits)-1))
	workflow.runLateLossCount = uint8(min(lateLossCount, minSuspectLosses))
	workflow.hasOverlappedLoss = workflow.hasOverlappedLoss || run.isOverlapped && lossCount > 0
	return run.mayHaveEndedWorker() && !run.isOverlapped && lossCount >= len(concurrencyLimits)
}

// resetRunLossCounts precedes each end of a Run task. A series of losses ends with a task that has outlasted them.
func (s *Service) resetRunLossCounts(workflow *instance) {
	age := s.config.Now() - workflow.run.since
	if workflow.run.isWaitingToStart || age < suspectDuration {
		return
	}
	if workflow.runLossCount = 0; age >= lateSuspectDuration {
		workflow.runLateLossCount = 0
	}
}

// recordDeliveryLoss follows every delivery that ends without a result.
func (s *Service) recordDeliveryLoss(aborted *task, reason Reason) {
	source := aborted.outbox
	if reason == ReasonWorkerLost && source.primary.GetClusterVersion() >= id.ClusterVersion3 {
		source.lossCount, source.lateLossCount = s.countLoss(aborted, source.lossCount, source.lateLossCount)
	} else {
		source.lossCount, source.lateLossCount = 0, 0
	}
}

// describeIsolatedLoss returns the error and the limit of attempts for a step or a Run function that has ended its worker.
func (w *instance) describeIsolatedLoss(message string, isRun bool) (_ string, maxAttempts uint32) {
	if maxAttempts = getMaxAttempts(w.member); w.control.hasIsolatedLoss(isRun) {
		maxAttempts = min(maxAttempts, maxIsolatedAttempts)
	}
	return isolatedLossMessage + message, maxAttempts
}

func (s *Service) computeOutboxBackoff(source *outbox, failureCount uint32) time.Duration {
	excessCount := max(source.lossCount, source.lateLossCount) - len(concurrencyLimits)
	if excessCount < 0 {
		return computeBackoff(failureCount, maxEffectBackoff)
	}
	backoff := retry.DoubleDelay(maxEffectBackoff, excessCount, maxIsolatedEffectBackoff)
	if source.lateLossCount > source.lossCount {
		// Up to half as much again separates the deliveries that were lost together.
		backoff += backoff / 512 * time.Duration(s.drawRandomCause()[0])
	}
	return backoff
}

// acquitLostStep reports whether a step whose worker is lost runs again without a failure.
func acquitLostStep(workflow *instance, step *task) bool {
	switch {
	case !step.worker.registration.SupportsConcurrencyLimits:
		return step.call != nil
	case !step.mayHaveEndedWorker():
	case step.isOverlapped && step.call == nil:
		workflow.hasOverlappedLoss = true
	case step.concurrencyLimit == isolatedLimit:
		return false
	case step.call != nil:
		step.call.lossCount++
	default:
		workflow.lossCount++
	}
	return true
}

// startLimitedTask answers a worker's request to start a task that has a concurrency limit. It returns false if request
// is another kind.
func (s *Service) startLimitedTask(sender *worker, request *keelsonv1.StepRequest) bool {
	limited := s.tasks[request.RunTaskId]
	if limited == nil || limited.worker != sender || !limited.isWaitingToStart {
		return false
	}
	limited.isWaitingToStart = false
	s.startTimeout(limited)
	s.scheduleFailureReset(limited)
	s.sendToWorker(sender, &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: request.Id}}})
	return true
}

// recordOverlap handles StepRequest.is_overlapped.
func (s *Service) recordOverlap(sender *worker, taskID uint64) {
	if isolated := s.tasks[taskID]; isolated != nil && isolated.worker == sender {
		isolated.isOverlapped = true
	}
}
