package activation

import (
	"strings"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A step can make its worker's process exit, and the node sees only that all steps on that worker are lost. A loss
// therefore counts against a step only if it ran in isolation. Each earlier loss narrows the group of steps that the
// worker runs it with, among those of all nodes. The culprit is in every loss, so no other step is ever ahead of it.

// concurrencyLimits holds Task.concurrency_limit by the number of consecutive losses. The first loss slows nothing,
// because it is usually a crash with another cause.
var concurrencyLimits = [...]uint32{0, 0, 64, isolatedLimit}

const (
	isolatedLimit = 1
	// maxIsolatedAttempts replaces a higher WorkflowType.max_attempts for a message that ends its worker.
	maxIsolatedAttempts = 3
	// isolatedLossMessage starts the last error of such a message, which keeps it isolated after a backoff or a failover.
	isolatedLossMessage = "the handler ran in isolation after repeated losses of its worker, and "
)

func (c *control) hasIsolatedLoss() bool {
	return c.failureCount > 0 && strings.HasPrefix(c.lastError, isolatedLossMessage)
}

// getConcurrencyLimit returns that of the workflow's step for stepCall, which is nil for a message.
func (w *instance) getConcurrencyLimit(stepCall *call) uint32 {
	switch {
	case !w.member.worker.registration.SupportsConcurrencyLimits:
		return 0
	case stepCall != nil:
		return concurrencyLimits[stepCall.lossCount]
	case w.control.hasIsolatedLoss():
		return isolatedLimit
	default:
		return concurrencyLimits[w.lossCount]
	}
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
	if limited == nil || limited.worker != sender || !limited.isWaitingToStart || limited.instance.step != limited {
		return false
	}
	limited.isWaitingToStart = false
	s.startTimeout(limited)
	s.sendToWorker(sender, &keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: request.Id}}})
	return true
}
