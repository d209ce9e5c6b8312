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
// Run functions take part for their first suspectDuration only, because they never end. So do deliveries, but a worker
// with Registration.supports_held_limits isolates those of one sink from each other until they end.

// concurrencyLimits holds Task.concurrency_limit by the number of consecutive losses. The first loss slows nothing,
// because it is usually a crash with another cause.
var concurrencyLimits = [...]uint32{0, 0, 64, isolatedLimit}

const (
	isolatedLimit = 1
	// heldDeliveryLimit replaces a higher limit for a delivery that holds it, so that hanging ones delay no step.
	heldDeliveryLimit = 32
	// maxIsolatedAttempts replaces a higher WorkflowType.max_attempts for a message that ends its worker.
	maxIsolatedAttempts = 3
	// isolatedLossMessage starts the last error of such a message, which keeps it isolated after a backoff or a failover.
	isolatedLossMessage = "the handler ran in isolation after repeated losses of its worker, and "
	// suspectDuration is part of the worker protocol.
	suspectDuration = 2 * time.Second
	// An effect is never parked. After a loss in isolation its backoff doubles from maxEffectBackoff up to this.
	maxIsolatedEffectBackoff = time.Hour
)

// hasIsolatedLoss describes the Run function if isRun is set, and otherwise the next message.
func (c *control) hasIsolatedLoss(isRun bool) bool {
	return c.failureCount > 0 && c.runFailed == isRun && strings.HasPrefix(c.lastError, isolatedLossMessage)
}

// setConcurrencyLimit precedes the sending of a task to receiver.
func (t *task) setConcurrencyLimit(receiver *worker, lossCount int) {
	if receiver.registration.SupportsConcurrencyLimits {
		t.concurrencyLimit = concurrencyLimits[min(lossCount, len(concurrencyLimits)-1)]
		t.isWaitingToStart = t.concurrencyLimit != 0
	}
	if t.holdsDeliveryLimit() {
		t.concurrencyLimit = min(t.concurrencyLimit, heldDeliveryLimit)
	}
}

func (t *task) holdsDeliveryLimit() bool {
	return t.outbox != nil && t.worker.registration.SupportsHeldLimits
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

// countLoss returns the new loss count of a Run function or a delivery whose worker is lost.
func (s *Service) countLoss(lost *task, lossCount int) int {
	switch {
	case lost.isWaitingToStart:
		return lossCount
	case !lost.worker.registration.SupportsConcurrencyLimits:
		return 0
	case lost.holdsDeliveryLimit() || s.config.Now()-lost.since < suspectDuration:
		return lossCount + 1
	default:
		return 0
	}
}

// blameLostRun reports whether the loss of the workflow's worker is a failure of its Run function.
func (s *Service) blameLostRun(workflow *instance) bool {
	run := workflow.run
	if run == nil {
		return false
	}
	lossCount := s.countLoss(run, workflow.getLossCount(run))
	workflow.runLossCount = uint8(min(lossCount, len(concurrencyLimits)-1))
	return !run.isWaitingToStart && lossCount >= len(concurrencyLimits)
}

// recordDeliveryLoss follows every delivery that ends without a result.
func (s *Service) recordDeliveryLoss(aborted *task, reason Reason) {
	source := aborted.outbox
	if reason == ReasonWorkerLost && source.primary.GetClusterVersion() >= id.ClusterVersion3 {
		source.lossCount = s.countLoss(aborted, source.lossCount)
	} else {
		source.lossCount = 0
	}
}

// describeIsolatedLoss returns the error and the limit of attempts for a step or a Run function that has ended its worker.
func (w *instance) describeIsolatedLoss(message string, isRun bool) (_ string, maxAttempts uint32) {
	if maxAttempts = getMaxAttempts(w.member); w.control.hasIsolatedLoss(isRun) {
		maxAttempts = min(maxAttempts, maxIsolatedAttempts)
	}
	return isolatedLossMessage + message, maxAttempts
}

func (o *outbox) computeBackoff(failureCount uint32) time.Duration {
	if isolatedCount := o.lossCount - len(concurrencyLimits); isolatedCount >= 0 {
		return retry.DoubleDelay(maxEffectBackoff, isolatedCount, maxIsolatedEffectBackoff)
	}
	return computeBackoff(failureCount, maxEffectBackoff)
}

// acquitLostStep reports whether a step whose worker is lost runs again without a failure.
func acquitLostStep(workflow *instance, step *task) bool {
	switch {
	case !step.worker.registration.SupportsConcurrencyLimits:
		return step.call != nil
	case step.isWaitingToStart:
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
	s.sendToWorker(sender, &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: request.Id}}})
	return true
}
