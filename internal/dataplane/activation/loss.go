package activation

import (
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A task can make its worker's process exit. The node sees only that all tasks on that worker are lost, as it does after a
// broken connection. Each consecutive loss narrows the group of tasks that the worker runs a task with, among those of all
// nodes, until it runs in isolation. Each further loss doubles a backoff. A loss never parks a workflow and never fails a
// call, so a loss with another cause costs only time.
//
// Run functions and deliveries may never end, so they hold a concurrency limit only for earlyLossWindow. Their later losses
// lead to the same backoff without isolation, and its jitter separates the tasks that were lost together.

// concurrencyLimits holds Task.concurrency_limit by the number of consecutive losses. The first loss slows nothing,
// because it is usually a crash with another cause.
var concurrencyLimits = [...]uint32{0, 0, 64, isolatedLimit}

const (
	isolatedLimit = 1
	// backoffLossCount is the number of the consecutive loss that starts the first backoff.
	backoffLossCount = len(concurrencyLimits)
	// earlyLossWindow is part of the worker protocol. No loss counts against a task that has run for lateLossWindow.
	earlyLossWindow, lateLossWindow = 2 * time.Second, 30 * time.Second
	initialLossBackoff              = 2 * time.Second
	// callLossRetention is the time after its backoff for which a primary remembers the losses of a call.
	callLossRetention = time.Minute
)

// computeLossBackoff returns the backoff with number backoffCount, from 1 on. jitterSeed adds up to half as much again.
func computeLossBackoff(backoffCount int, jitterSeed uint64) time.Duration {
	backoff := retry.DoubleDelay(initialLossBackoff, backoffCount-1, math.MaxInt64)
	return backoff + backoff/512*time.Duration(uint8(jitterSeed))
}

// lossCounts holds the consecutive losses of a Run function or a delivery.
type lossCounts struct{ early, late int }

// countBackoffs returns the number of the backoff that follows the last loss. It is below 1 if there is none.
func (c lossCounts) countBackoffs() int { return max(c.early, c.late) - backoffLossCount + 1 }

// addLoss takes the time for which the lost task has run.
func (c lossCounts) addLoss(runTime time.Duration) lossCounts {
	switch {
	case runTime < earlyLossWindow:
		return lossCounts{c.early + 1, c.late}
	case runTime < lateLossWindow:
		return lossCounts{0, c.late + 1}
	default:
		return lossCounts{}
	}
}

// setConcurrencyLimit precedes the sending of a task to receiver.
func (t *task) setConcurrencyLimit(receiver *worker, lossCount int) {
	if receiver.registration.SupportsConcurrencyLimits {
		t.concurrencyLimit = concurrencyLimits[min(lossCount, len(concurrencyLimits)-1)]
		t.isWaitingToStart = t.concurrencyLimit != 0
	}
}

// mayHaveEndedWorker is false for a task that has not started, and for a worker that had announced its exit.
func (t *task) mayHaveEndedWorker() bool { return !t.isWaitingToStart && !t.worker.draining }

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

// recordDeliveryLoss follows every delivery that ends without a result.
func (s *Service) recordDeliveryLoss(aborted *task, reason Reason) {
	if source := aborted.outbox; reason != ReasonWorkerLost {
		source.losses = lossCounts{}
	} else if aborted.mayHaveEndedWorker() {
		source.losses = source.losses.addLoss(s.config.Now() - aborted.since)
	}
}

func (s *Service) computeOutboxBackoff(source *outbox, failureCount uint32) time.Duration {
	if backoffCount := source.losses.countBackoffs(); backoffCount > 0 {
		return computeLossBackoff(backoffCount, uint64(s.drawRandomCause()[0]))
	}
	return computeBackoff(failureCount, maxEffectBackoff)
}

// getLossCount returns the consecutive losses that precede the workflow's step or Run task.
func (w *instance) getLossCount(next *task) int {
	switch {
	case next.call != nil && w.primary.lostCalls == nil:
		return 0
	case next.call != nil:
		return w.primary.lostCalls[hashCall(w.key, next.call)].lossCount
	case next == w.run:
		return w.runLosses.early
	case w.control.hasMessageLoss:
		return backoffLossCount
	default:
		return w.lossCount
	}
}

// handleWorkerLoss fences a workflow whose worker is lost, and starts the backoffs of its step and its Run function.
func (s *Service) handleWorkerLoss(workflow *instance, message string) {
	step, run := workflow.step, workflow.run
	hasMessageLoss, hasRunLoss := false, false
	switch {
	case step == nil || !step.mayHaveEndedWorker():
	case step.call == nil:
		workflow.lossCount = workflow.getLossCount(step) + 1
		hasMessageLoss = workflow.lossCount >= backoffLossCount
	case step.isClientCall():
		s.recordCallLoss(workflow, step.call)
	}
	if run != nil && run.mayHaveEndedWorker() {
		runTime := s.config.Now() - run.since
		workflow.runLosses = workflow.runLosses.addLoss(runTime)
		hasRunLoss = workflow.runLosses.countBackoffs() > 0 || workflow.control.hasRunLoss && runTime < lateLossWindow
	}
	s.fenceActivation(workflow, ReasonWorkerLost)
	if hasRunLoss {
		s.recordFailure(run, failure{message: runMethod + ": " + message, isOfRun: true, isLoss: true})
	}
	if hasMessageLoss {
		s.recordFailure(step, failure{message: step.method + ": " + message, isLoss: true})
	}
	s.advanceWorkflow(workflow)
}

// resetRunLossCounts precedes each end of a Run task. A series of losses ends with a task that has outlasted them.
func (s *Service) resetRunLossCounts(workflow *instance) {
	runTime := s.config.Now() - workflow.run.since
	if workflow.run.isWaitingToStart || runTime < earlyLossWindow {
		return
	}
	if workflow.runLosses.early = 0; runTime >= lateLossWindow {
		workflow.runLosses.late = 0
	}
}

// getBackoffEnd returns the age before which the Run function, if isRun is set, or else the next message must not start.
// After a loss, the control record holds the age of that loss. Its wake entry is therefore due, and every primary loads
// the workflow, reports it as stuck and keeps it in memory.
func (w *instance) getBackoffEnd(isRun bool) id.Time {
	wakeAge := w.control.getWakeAge(isRun)
	if wakeAge == 0 || !*w.control.selectLoss(isRun) {
		return wakeAge
	}
	jitterSeed := xxh3.HashStringSeed(w.key.workflowID, uint64(wakeAge))
	return wakeAge + convertDuration(computeLossBackoff(int(w.control.getFailureCount(isRun)), jitterSeed))
}

// getStuckReason returns 0 unless the workflow's next task is repeated without a limit.
func (w *instance) getStuckReason() keelsonv1.StuckReason {
	switch {
	case w.control.hasRunLoss || w.control.hasMessageLoss:
		return reasonLostWorkers
	case w.conflictCount >= maxConflicts:
		return reasonConflicts
	default:
		return 0
	}
}

// trackStuckInstance keeps a stuck workflow in memory, and advances it at the end of each backoff after a loss.
func (s *Service) trackStuckInstance(workflow *instance) {
	primary := workflow.primary
	if workflow.getStuckReason() != 0 {
		primary.stuckInstances.pushEntry(&workflow.stuckLink, workflow)
	} else if workflow.stuckLink.owner != nil {
		workflow.stuckLink.unlinkEntry()
	} else {
		return
	}
	s.reportStuck(primary, StuckSteps, primary.stuckInstances.length > 0)
	for index, isRun := range [...]bool{false, true} {
		endAge := workflow.getBackoffEnd(isRun)
		if !*workflow.control.selectLoss(isRun) || endAge <= primary.GetAge() || endAge == workflow.awaitedAges[index] {
			continue
		}
		workflow.awaitedAges[index] = endAge
		s.waitForAge(primary, endAge, func() {
			if workflow.stuckLink.owner != nil {
				s.advanceWorkflow(workflow)
			}
		})
	}
}

// lostCall holds the losses of the calls with one workflow, method and input. It outlives them, because a client repeats
// a call that is refused.
type lostCall struct {
	lossCount  int
	backoffEnd time.Duration
}

func hashCall(key instanceKey, queued *call) uint64 {
	hash := xxh3.Hash(queued.input)
	for _, field := range [...]string{key.workflowType, key.workflowID, queued.method} {
		hash = xxh3.HashStringSeed(field, hash)
	}
	return hash
}

func (s *Service) recordCallLoss(workflow *instance, lost *call) {
	primary, hash := workflow.primary, hashCall(workflow.key, lost)
	if primary.lostCalls == nil {
		primary.lostCalls = map[uint64]lostCall{}
		s.expireLostCalls(primary)
	}
	losses := lostCall{primary.lostCalls[hash].lossCount + 1, s.config.Now()}
	if backoffCount := losses.lossCount - backoffLossCount + 1; backoffCount > 0 {
		losses.backoffEnd += computeLossBackoff(backoffCount, uint64(s.drawRandomCause()[0]))
	}
	primary.lostCalls[hash] = losses
}

func (s *Service) expireLostCalls(primary *primaryState) {
	s.waitForAge(primary, primary.GetAge()+convertDuration(callLossRetention), func() {
		maps.DeleteFunc(primary.lostCalls, func(_ uint64, losses lostCall) bool {
			return s.config.Now() >= losses.backoffEnd+callLossRetention
		})
		if len(primary.lostCalls) > 0 {
			s.expireLostCalls(primary)
		} else {
			primary.lostCalls = nil
		}
	})
}

// makeLossRefusal returns nil unless a client's call must wait for its own backoff, or for that of an earlier message. The
// refusal is not stored, and the client repeats the call.
func (s *Service) makeLossRefusal(workflow *instance, queued *call) *wire.Response {
	var subject string
	var remaining time.Duration
	if queued.stepRequestID != 0 {
		return nil
	}
	if workflow.primary.lostCalls != nil {
		subject, remaining = "this call", workflow.primary.lostCalls[hashCall(workflow.key, queued)].backoffEnd-s.config.Now()
	}
	if workflow.control.hasMessageLoss && remaining <= 0 && !workflow.primary.isPaused {
		subject = "an earlier message or timer"
		remaining = time.Duration(workflow.getBackoffEnd(false)-workflow.primary.GetAge()) * time.Microsecond
	}
	if remaining <= 0 {
		return nil
	}
	return kv.MakeError(wire.Code_CODE_UNAVAILABLE, fmt.Sprintf(
		"workflow %q lost its worker during each recent attempt of %s; the next attempt is in %v",
		workflow.key.workflowID, subject, remaining.Round(time.Millisecond)))
}
