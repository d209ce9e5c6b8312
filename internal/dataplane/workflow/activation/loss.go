package activation

import (
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Package dispatch describes how lost workers lead to isolation and to a backoff.

// CallLossRetention is the time after its backoff for which a primary remembers the losses of a call.
const CallLossRetention = time.Minute

// getLossCount returns the consecutive losses that precede the workflow's step or Run task.
func (f *failureTracker) getLossCount(next *task) int {
	switch w := f.workflow; {
	case next.call != nil:
		return w.table.lostCalls.findLosses(w.Key, next.call).lossCount
	case next == w.run:
		return f.runLosses.Early
	case w.Control.HasMessageLoss:
		return dispatch.BackoffLossCount
	default:
		return f.lossCount
	}
}

// clearLosses takes a step that has a result.
func (f *failureTracker) clearLosses(step *task) {
	if lost := &f.workflow.table.lostCalls; step.call == nil {
		f.lossCount = 0
	} else if lost.calls != nil {
		delete(lost.calls, hashCall(f.workflow.Key, step.call))
	}
}

// endRun precedes each end of a Run task. A series of losses ends with a task that has outlasted them.
func (f *failureTracker) endRun(run *task) {
	if run.IsWaitingToStart || run.GetRunTime() < dispatch.EarlyLossWindow {
		return
	}
	if f.runLosses.Early = 0; run.GetRunTime() >= dispatch.LateLossWindow {
		f.runLosses.Late = 0
	}
}

// handleWorkerLoss fences a workflow whose worker is lost, and starts the backoffs of its step and its Run function.
func (f *failureTracker) handleWorkerLoss(message string) {
	w, step, run := f.workflow, f.workflow.step, f.workflow.run
	hasMessageLoss, hasRunLoss := false, false
	switch {
	case step == nil || !step.MayHaveEndedWorker():
	case step.call == nil:
		f.lossCount = f.getLossCount(step) + 1
		hasMessageLoss = f.lossCount >= dispatch.BackoffLossCount
		if f.promptLossCount++; !w.Control.HasMessageLoss || !step.IsPromptLoss() || step.request != nil {
			f.promptLossCount = 0
		}
	case step.isClientCall():
		w.table.lostCalls.addLoss(w.Key, step.call, w.Partition.DrawCause()[0])
	}
	if run != nil && run.MayHaveEndedWorker() {
		runTime := run.GetRunTime()
		f.runLosses = f.runLosses.AddLoss(runTime)
		hasRunLoss = f.runLosses.CountBackoffs() > 0 || w.Control.HasRunLoss && runTime < dispatch.LateLossWindow
	}
	w.fenceActivation(dispatch.ReasonWorkerLost)
	if hasRunLoss {
		f.recordFailure(run, failure{message: runMethod + ": " + message, isOfRun: true, isLoss: true})
	}
	if hasMessageLoss && f.promptLossCount == dispatch.ParkingLossCount {
		f.promptLossCount = 0
		message = fmt.Sprintf("%s: %s, as in each of the last %d attempts, soon after the handler's start", step.method, message, dispatch.ParkingLossCount)
		f.recordFailure(step, failure{message: message, isLoss: true, hasEndedWorkers: true})
	} else if hasMessageLoss {
		f.recordFailure(step, failure{message: step.method + ": " + message, isLoss: true})
	}
}

// makeLossRefusal returns nil unless a client's call must wait for its own backoff, or for that of an earlier message. The
// refusal is not stored, and the client repeats the call.
func (f *failureTracker) makeLossRefusal(queued *call) *wire.Response {
	w := f.workflow
	if w.table.lostCalls.calls == nil && !w.Control.HasMessageLoss || queued.stepRequestID != 0 {
		return nil
	}
	losses := w.table.lostCalls.findLosses(w.Key, queued)
	subject, remaining := "this call", losses.backoffEnd-w.table.jobs.GetTime()
	remaining = max(remaining, dispatch.LossCounts{Early: losses.lossCount}.ComputeUptimeDelay(w.pool))
	if w.Control.HasMessageLoss && remaining <= 0 && !w.Partition.IsPaused {
		subject = "an earlier message or timer"
		remaining = time.Duration(f.getBackoffEnd(false)-w.Partition.GetAge()) * time.Microsecond
	}
	if remaining <= 0 {
		return nil
	}
	return kv.MakeError(wire.Code_CODE_UNAVAILABLE, fmt.Sprintf(
		"workflow %q lost its worker during each recent attempt of %s; the next attempt is in %v",
		w.Key.ID, subject, remaining.Round(time.Millisecond)))
}

// lostCalls holds the losses of a primary's calls, by workflow, method and input. They outlive a call, because a client
// repeats one that is refused.
type lostCalls struct {
	jobs *job.Scope
	// calls is nil once expireLosses has found it empty. Its keys are results of hashCall.
	calls map[uint64]callLosses
}

type callLosses struct {
	lossCount  int
	backoffEnd time.Duration
}

func hashCall(key record.Key, queued *call) uint64 {
	hash := xxh3.Hash(queued.input)
	for _, field := range [...]string{key.Type, key.ID, queued.method} {
		hash = xxh3.HashStringSeed(field, hash)
	}
	return hash
}

func (l *lostCalls) findLosses(key record.Key, queued *call) callLosses {
	if l.calls == nil {
		return callLosses{}
	}
	return l.calls[hashCall(key, queued)]
}

func (l *lostCalls) addLoss(key record.Key, lost *call, jitter byte) {
	if l.calls == nil {
		l.calls = map[uint64]callLosses{}
		l.jobs.DeferWork(CallLossRetention, l.expireLosses)
	}
	hash := hashCall(key, lost)
	losses := callLosses{l.calls[hash].lossCount + 1, l.jobs.GetTime()}
	if backoffCount := (dispatch.LossCounts{Early: losses.lossCount}).CountBackoffs(); backoffCount > 0 {
		losses.backoffEnd += dispatch.ComputeStepLossBackoff(backoffCount, jitter)
	}
	l.calls[hash] = losses
}

func (l *lostCalls) expireLosses() {
	maps.DeleteFunc(l.calls, func(_ uint64, losses callLosses) bool { return l.jobs.GetTime() >= losses.backoffEnd+CallLossRetention })
	if len(l.calls) > 0 {
		l.jobs.DeferWork(CallLossRetention, l.expireLosses)
	} else {
		l.calls = nil
	}
}
