package activation

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// MaxUncommittedBytes is the size of a partition's uncommitted steps above which no step starts.
const MaxUncommittedBytes = 8 << 20

// TimeSlice is the time after which a workflow with further messages gives its permit to work that waits in the schedule.
const TimeSlice = time.Second

// Instance is a workflow in memory: an entry of the live table. It selects the workflow's next task.
type Instance struct {
	record.Workflow
	table *LiveTable
	pool  *dispatch.Pool
	state stateCache
	// hash is the result of hashInstance.
	hash uint64

	// number and member describe the live activation. They are 0 and nil if there is none.
	number uint64
	member *dispatch.Member
	// isSuspended is true while the instance waits for a load, or for a quorum: for its activation, or for room for a step.
	isSuspended bool
	// wasIdle is true once the instance has been in the idleSet.
	wasIdle   bool
	step, run *task
	// reservation belongs to a budget of member.
	reservation dispatch.Reservation
	// discardedBytes is the size of a result for which there was no memory. The next task is charged at least that.
	discardedBytes int

	calls  callQueue
	inbox  inbox
	timers timerSet
	// permit is held from permitTime on, while the instance runs messages or timers.
	permit     dispatch.Permit
	permitTime time.Duration
	// runWaitLink waits for a worker with a Run function, and waitLink for anything else.
	waitLink, runWaitLink intrusive.Link[dispatch.Waiter]
	tableLink, idleLink   intrusive.Link[*Instance]
	idleSince             time.Duration

	expiryReruns   expiryReruns
	conflictReruns conflictReruns
	failures       failureTracker
}

func newInstance(table *LiveTable, pool *dispatch.Pool, stored record.Workflow) *Instance {
	w := &Instance{Workflow: stored, table: table, pool: pool, hash: hashInstance(table.records.GetID(), stored.Key)}
	w.calls.workflow, w.inbox.workflow, w.timers.workflow, w.failures.workflow = w, w, w, w
	w.state.cached.Data = w.state.buffer[:0]
	w.timers.hasSkipped, w.timers.nextTime = w.Control.HasFailures(), w.Control.MinTimerTime
	return w
}

// SaveControl is record.Workflow.SaveControl, which must not be called on an instance.
func (w *Instance) SaveControl(batch *partition.Batch, next record.Control) {
	// No batch both adds and removes inbox messages.
	w.inbox.removedCount += w.Control.CountMessages() - min(w.Control.CountMessages(), next.CountMessages())
	w.Workflow.SaveControl(batch, next)
	if w.Partition.IsPaused && (next.InboxTail != 0 || next.Resident) {
		w.table.schedule.ReportPausedWork()
	}
}

// proposeControl proposes a batch that changes only the control record and its indexes.
func (w *Instance) proposeControl(next record.Control) {
	batch := w.Partition.BeginBatch()
	w.SaveControl(batch, next)
	w.Partition.Propose(*batch, nil)
}

// scheduleEntry arranges a visit of a timer, or of a wake entry if timerName is empty.
func (w *Instance) scheduleEntry(dueTime id.Time, timerName string) {
	w.table.schedule.AddEntry(w.pool.GetKey(), w.MakeEntry(dueTime, timerName))
}

// isBlocked reports whether a new Run, if isRun is set, or else messages and timers must not start.
func (w *Instance) isBlocked(isRun bool) bool {
	isStopped := w.Control.Status != record.StatusRunning && (!isRun || w.Control.RunWakeTime == 0)
	return isStopped || w.failures.getBackoffEnd(isRun) > w.Partition.GetAge() || w.Partition.IsPaused
}

func (w *Instance) isBusy() bool {
	return w.step != nil || w.run != nil || w.isSuspended || w.waitLink.IsLinked()
}

// Retain ends a use of the instance that starts no work.
func (w *Instance) Retain() {
	if w.isBusy() {
		return
	}
	if w.member == nil {
		w.unload()
		return
	}
	e := w.table.engine
	e.idleInstances.addInstance(w, e.runner.GetTime(), e.idleTimeout)
}

// EndInspection is Retain for a use that does not restart the idle timeout.
func (w *Instance) EndInspection() {
	if !w.idleLink.IsLinked() {
		w.Retain()
	}
}

func (w *Instance) unload() {
	w.fenceActivation(dispatch.ReasonIdle)
	w.pool.ReleasePermit(&w.permit)
	w.idleLink.Unlink()
	if w.runWaitLink.IsLinked() || w.failures.stuckLink.IsLinked() {
		return // The schedule has passed its wake entry.
	}
	w.waitLink.Unlink()
	w.table.removeInstance(w)
}

func (w *Instance) acquirePermit() {
	if !w.permit.IsLinked() {
		w.permitTime = w.table.jobs.GetTime()
	}
	w.pool.AcquirePermit(&w.permit, w.table.schedule)
}

// yieldPermit follows the commit of a step, which has handled timer unless that is the zero value. It reports whether it has
// returned the workflow's further messages and timers to the schedule. Otherwise, workflows that always have one could hold
// all permits.
func (w *Instance) yieldPermit(timer record.Timer) (hasYielded bool) {
	if !w.permit.IsLinked() || !w.pool.IsContended() || w.table.jobs.GetTime()-w.permitTime < TimeSlice {
		return false
	}
	w.pool.ReleasePermit(&w.permit)
	next := w.Control
	continuesAnyway := w.step != nil || w.isSuspended || w.waitLink.IsLinked() || w.calls.getFirst() != nil || w.needsRun()
	hasTimer := slices.ContainsFunc(w.timers.due, func(due record.Timer) bool { return due != timer })
	if continuesAnyway || next.InboxTail == 0 && !hasTimer || next.HasFailures() || w.isBlocked(false) {
		return false
	}
	if next.InboxTail != 0 {
		if next.WakeTime = max(w.Partition.GetAge(), 1); next != w.Control {
			w.proposeControl(next)
		}
		// Messages find the due timers again. Their own entries would take the next permit for a message.
		w.scheduleEntry(next.WakeTime, "")
	} else {
		w.timers.scheduleDueTimers(timer)
	}
	w.timers.due, w.timers.hasSkipped = nil, w.timers.hasSkipped || hasTimer
	w.reservation.Release()
	w.Retain()
	return true
}

// ResumeWork implements dispatch.Waiter.
func (w *Instance) ResumeWork() { w.Advance() }

// RefuseWaitingCalls implements dispatch.CallWaiter.
func (w *Instance) RefuseWaitingCalls(now time.Duration) {
	if w.calls.refuseWithoutWorker(now) {
		w.Advance()
	}
}

// Advance starts the workflow's next step, or leaves the instance waiting or idle.
func (w *Instance) Advance() {
	w.failures.trackStuckWork()
	if w.step != nil || w.isSuspended {
		return
	}
	if w.isWaitingForNextBudget() {
		if w.member.Retries.HasWaiter(&w.waitLink) {
			w.pool.ReleasePermit(&w.permit)
		}
		return
	}
	w.idleLink.Unlink()
	w.waitLink.Unlink()
	w.runWaitLink.Unlink()
	if !w.Partition.ReadClock().IsKnown {
		w.reservation.Release()
		resume := w.suspend()
		w.table.jobs.DeferWork(schedule.TimePollInterval, func() { resume(true) })
		return
	}
	// A message is loaded only when it can be sent.
	if w.hasMessageFirst() && (!w.prepareActivation(work{}, false) || !w.reserveBudget(w.selectBudget(work{}, false))) {
		return
	}
	for w.startNextTask() {
	}
}

// isWaitingForNextBudget reports whether the instance waits for the budget that its next task needs. It then keeps its index
// among the waiters, whatever else arrives.
func (w *Instance) isWaitingForNextBudget() bool {
	if !w.waitLink.IsLinked() || w.member == nil {
		return false
	}
	var next work
	isRun := w.canStartRun() && w.member.Definition.Resident
	if !isRun && !w.hasMessageFirst() {
		if next.call = w.calls.getFirst(); next.call == nil {
			return false
		}
	}
	return w.selectBudget(next, isRun).HasWaiter(&w.waitLink)
}

// startNextTask reports whether a further task may follow at once.
func (w *Instance) startNextTask() (mayContinue bool) {
	next, isLoaded := w.selectWork()
	if !isLoaded {
		w.suspendForLoad()
		return false
	}
	if next.message == nil {
		w.failures.clearConflicts()
	}
	needsRun := w.canStartRun()
	if next.message == nil && !needsRun {
		w.pool.ReleasePermit(&w.permit)
		if next.call == nil {
			if w.needsRun() {
				w.pool.WaitForRunFunction(&w.runWaitLink, w)
			}
			w.reservation.Release()
			w.Retain()
			return false
		}
	}
	if !w.prepareActivation(next, w.run == nil) {
		return false
	}
	// The only worker that has the method may lack the Run function.
	needsRun = needsRun && w.member.Definition.Resident
	if reason := w.findStepFailure(next); reason != "" && !needsRun {
		return w.failStep(next, reason)
	}
	switch budget := w.selectBudget(next, needsRun); {
	case !needsRun && next.call != nil && w.pool.LacksMethod(w.member, next.call.method):
		w.calls.popCall().respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE,
			fmt.Sprintf("no worker has registered the method %q of the workflow type %q", next.call.method, w.Key.Type)))
		return true
	case budget.RefusesCalls():
		refusal := budget.MakeCallRefusal(w.calls.getFirst().method)
		w.calls.popCall().respond(refusal)
		return true
	case !w.reserveBudget(budget):
	case !w.state.tryRead(&w.Workflow):
		w.suspendForLoad()
	case needsRun:
		startRun(w)
		return true
	default:
		startStep(w, next)
	}
	return false
}

func (w *Instance) needsRun() bool { return w.Control.Resident && w.run == nil && !w.isBlocked(true) }

func (w *Instance) canStartRun() bool { return w.needsRun() && !w.pool.LacksRunFunction() }

// hasMessageFirst reports, without a read, whether the next step is probably that of a message or a timer.
func (w *Instance) hasMessageFirst() bool {
	if w.Control.InboxTail == 0 && len(w.timers.due) == 0 || w.isBlocked(false) || w.canStartRun() {
		return false
	}
	first := w.calls.getFirst()
	return first == nil || w.inbox.removedCount < first.inboxPosition
}

// selectBudget returns the budget of a Run task if isRun is set, and otherwise that of next or of a message.
func (w *Instance) selectBudget(next work, isRun bool) *dispatch.Budget {
	switch first := w.calls.getFirst(); {
	case isRun:
		return w.member.GetRunBudget()
	case next.call != nil:
		return w.member.GetCallBudget(next.call.method)
	case first != nil:
		return w.member.GetPrecedingBudget(first.method)
	case w.failures.hasTimedOut():
		return &w.member.Retries
	default:
		return &w.member.Messages
	}
}

func (w *Instance) reserveBudget(budget *dispatch.Budget) bool {
	if budget.Reserve(&w.reservation, &w.waitLink, w) {
		return true
	}
	if budget == &w.member.Retries {
		// Messages that hang must not keep the permits from first attempts. So the queue needs a limit of its own.
		if w.pool.ReleasePermit(&w.permit); budget.CountWaiters() > dispatch.MaxWaitingRetries {
			w.failures.postponeRetry()
			w.Advance()
		}
	}
	return false
}

// prepareActivation reports whether the workflow has a confirmed activation that can run next now. If not, it has
// arranged another advance.
func (w *Instance) prepareActivation(next work, mayBalance bool) bool {
	required := dispatch.Requirement{Method: next.getMethod(), NeedsRun: w.Control.Resident, NeedsClock: next.message.GetReply() != nil}
	if !w.Control.Resident {
		required.FailureCount = w.Control.GetFailureCount(false)
	}
	if w.member != nil && (w.member.IsRemoved() || w.pool.HasBetterMember(w.member, w.Key.ID, required, mayBalance)) {
		w.fenceActivation(dispatch.ReasonMoved)
	}
	switch {
	case w.member == nil:
		if chosen := w.pool.ChooseMember(w.Key.ID, required); chosen != nil {
			w.activate(chosen)
			return w.confirmActivation() && w.prepareActivation(next, false)
		}
		w.pool.WaitForWorker(&w.waitLink, w)
	case w.table.uncommittedBytes > MaxUncommittedBytes:
		w.reservation.Release()
		w.Partition.AddBarrier(w.suspend())
	case w.pool.WaitForMethod(w.member, required.Method, &w.waitLink, w):
		w.reservation.Release()
	default:
		return true
	}
	return false
}

// activate raises the fence at once. confirmActivation must follow.
func (w *Instance) activate(chosen *dispatch.Member) {
	w.number, w.member = w.table.numbers.takeNumber(w.Partition), chosen
	chosen.AddLoad(1)
	w.table.engine.Stats.Activations++
}

// fenceActivation ends the live activation, if there is one, and cancels its tasks. A call in progress stays in the queue.
func (w *Instance) fenceActivation(reason dispatch.Reason) {
	if w.member == nil {
		return
	}
	w.member.EndActivation(reason)
	w.reservation.Release()
	w.number, w.member = 0, nil
	if w.step != nil {
		w.step.cancel()
	}
	if w.run != nil {
		w.failures.endRun(w.run)
		w.run.cancel()
		w.calls.dropResidentSteps()
	}
	w.step, w.run = nil, nil
}

// suspend keeps the workflow from starting a step until the returned completion has succeeded.
func (w *Instance) suspend() partition.Completion {
	w.isSuspended = true
	return func(succeeded bool) {
		if succeeded {
			w.isSuspended = false
			w.Advance()
		}
	}
}

// suspendForLoad advances the workflow when the primary's misses are loaded. If the load fails, so do the waiting calls.
func (w *Instance) suspendForLoad() {
	w.isSuspended = true
	w.Partition.LoadMisses(func(err *partition.LoadError) {
		if err != nil {
			w.reservation.Release()
			w.calls.refuseAll(err.Code, err.Message)
		}
		w.table.jobs.RetryAfterLoad(err, func() {
			w.isSuspended = false
			w.Advance()
		})
	})
}

// work is the subject of a step: a call, or a message that is a timer or the first one in the inbox.
type work struct {
	call    *call
	message *wire.StoredMessage
	timer   record.Timer
}

func (w *work) getMethod() string {
	if w.call != nil {
		return w.call.method
	}
	return w.message.GetMethod()
}

// selectWork returns the oldest work that can run, so a call sees every message that was stored before it arrived.
func (w *Instance) selectWork() (next work, isLoaded bool) {
	next, isLoaded = w.inbox.selectMessage()
	if !isLoaded {
		return work{}, false
	}
	first, isLoaded := w.calls.selectCall()
	if first != nil && !w.precedesCall(next, first) {
		return work{call: first}, true
	}
	return next, isLoaded
}

// precedesCall reports whether next, the result of selectMessage, must run before queued.
func (w *Instance) precedesCall(next work, queued *call) bool {
	if next.message == nil {
		return false
	}
	if queued.time == 0 {
		// The call has waited for the time, so the timers of an outage precede it.
		queued.setArrivalTime(w.Partition)
	}
	return w.inbox.removedCount < queued.inboxPosition ||
		next.timer.Name != "" && w.Partition.ReadClocks().CompareWithArrival(next.message, queued.time, queued.steadyTime) <= 0
}
