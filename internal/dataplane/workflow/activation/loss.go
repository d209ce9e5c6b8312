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

// limitWaiver is the state of a message's only attempt without a limit after dispatch.WaivableLossCount losses. That attempt
// ends a backlog whose workers were lost for another reason. Its loss narrows no limit, because the whole backlog shares it, and
// replaces one of the losses that park the workflow.
type limitWaiver uint8

const (
	waiverUnused limitWaiver = iota
	waiverGranted
	waiverLost
)

// scheduleWaiver takes a task that has just been sent. It ignores calls, whose deadlines end their wait. A message
// without peers is no backlog, and starts once the waivers of others have emptied the worker's queue.
func (f *failureTracker) scheduleWaiver(sent *task) {
	if f.lossCount != dispatch.WaivableLossCount || f.waiver != waiverUnused ||
		sent.message == nil || sent.ConcurrencyLimit != dispatch.GetConcurrencyLimit(f.lossCount) {
		return
	}
	w, taskID := f.workflow, sent.ID
	sent.waiverTime = w.table.jobs.GetTime() + dispatch.LimitWaiverDelay
	w.table.jobs.DeferWork(dispatch.LimitWaiverDelay, func() {
		if step := w.step; step != nil && step.ID == taskID && step.IsWaitingToStart && step.HasBudgetPeer() {
			f.waiver = waiverGranted
			step.MoveActivation()
		}
	})
}

// isWaived reports whether the step of a message runs with a waiver, or possibly beside other steps that have one.
func (f *failureTracker) isWaived(step *task) bool {
	return f.waiver == waiverGranted && f.lossCount == dispatch.WaivableLossCount ||
		step.waiverTime != 0 && f.workflow.table.jobs.GetTime() >= step.waiverTime-dispatch.LimitWaiverMargin
}

// getLossCount returns the consecutive losses that determine the concurrency limit of the workflow's step or Run task.
func (f *failureTracker) getLossCount(next *task) int {
	switch w := f.workflow; {
	case next.call != nil:
		return w.table.lostCalls.findLosses(w.Key, next.call).lossCount
	case next == w.run:
		return f.runLosses.Early
	case w.Control.HasMessageLoss:
		return dispatch.BackoffLossCount
	case f.isWaived(next):
		return 0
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
	case step.call == nil && f.isWaived(step):
		f.waiver = waiverLost
	case step.call == nil:
		if f.lossCount = f.getLossCount(step) + 1; f.lossCount == 1 {
			f.waiver = waiverUnused
		}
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
	parkingLossCount := dispatch.ParkingLossCount
	if f.waiver == waiverLost {
		parkingLossCount--
	}
	if hasMessageLoss && f.promptLossCount == parkingLossCount {
		f.promptLossCount = 0
		message = fmt.Sprintf("%s: %s, as in each of the last %d attempts, soon after the handler's start", step.method, message, parkingLossCount)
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
