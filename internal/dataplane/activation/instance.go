package activation

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// instance is a workflow in memory: an entry of the primary's live table.
type instance struct {
	primary     *primaryState
	key         instanceKey
	pool        *pool
	primaryLink link[*instance]
	// control includes uncommitted entries.
	control control
	// cachedState is the stored state if isStateCached is true. It spares a hot workflow the read of its own last write.
	cachedState   storedState
	isStateCached bool
	// stateBuffer holds a small cachedState, which spares a step one cache miss.
	stateBuffer [32]byte

	// number and member describe the live activation. They are 0 and nil if there is none.
	number uint64
	member *poolMember
	// isSuspended is true while the instance waits for a load, or for a quorum: for its activation, or for room for a step.
	isSuspended bool
	// lossCount counts the workers that were lost during the next message, since its last failure.
	lossCount int
	runLosses lossCounts
	// stuckLink is in primaryState.stuckInstances. awaitedAges holds the last result of getBackoffEnd with a timer, for the
	// message and for the Run function.
	stuckLink   link[*instance]
	awaitedAges [2]id.Time
	step, run   *task
	// reservation belongs to a budget of member.
	reservation reservation

	calls list[*call]
	// removedMessageCount counts the messages that have left the inbox since the instance was loaded.
	removedMessageCount uint64
	// dueTimers is sorted. If timersSkipped is true, the schedule has passed due timers that it lacks.
	dueTimers     []dueTimer
	timersSkipped bool
	// upcomingTimers is sorted, and caches the earliest timers that dueTimers lacks. Some may have been removed.
	upcomingTimers []dueTimer
	// nextTimerTime is at most the time of every timer that both lists lack. It is 0 until the timers have been read.
	nextTimerTime id.Time
	// slot is in pool.slots while the instance runs messages or timers.
	slot link[*primaryState]

	waitLink  link[waiter]
	idleLink  link[*instance]
	idleSince time.Duration
	// runWaitLink is in pool.runWaiters.
	runWaitLink link[waiter]

	expiryReruns expiryReruns
	// conflictCount counts the consecutive runs of a message or a timer whose reads were invalid.
	conflictCount int
}

func (w *instance) resumeWork(s *Service) { s.advanceWorkflow(w) }

// isBlocked reports whether a new Run, if isRun is set, or else messages and timers must not start.
func (w *instance) isBlocked(isRun bool) bool {
	isStopped := w.control.status != statusRunning && (!isRun || w.control.runWakeTime == 0)
	return isStopped || w.getBackoffEnd(isRun) > w.primary.GetAge() || w.primary.isPaused
}

// loadInstance returns the workflow's instance, after tryReadInstance. The caller must pass it to advanceWorkflow or
// retainInstance.
func (s *Service) loadInstance(primary *primaryState, key instanceKey) *instance {
	if workflow := primary.instances[key]; workflow != nil {
		return workflow
	}
	workflow := &instance{primary: primary, key: key, pool: s.loadPool(primary, poolKey{poolOfType, key.workflowType}, false)}
	workflow.key.workflowType = workflow.pool.key.name
	workflow.cachedState.data = workflow.stateBuffer[:0]
	workflow.pool.referenceCount++
	workflow.control = s.readControl(workflow)
	workflow.timersSkipped = workflow.control.hasFailures()
	if primary.instances == nil {
		primary.instances = map[instanceKey]*instance{}
	}
	primary.instances[workflow.key] = workflow
	primary.instanceList.pushEntry(&workflow.primaryLink, workflow)
	return workflow
}

func (w *instance) isBusy() bool {
	return w.step != nil || w.run != nil || w.isSuspended || w.waitLink.owner != nil
}

// retainInstance ends a use of an instance that starts no work.
func (s *Service) retainInstance(workflow *instance) {
	if workflow.isBusy() {
		return
	}
	if workflow.member == nil {
		s.unloadInstance(workflow)
		return
	}
	workflow.idleSince = s.config.Now()
	s.idleInstances.pushEntry(&workflow.idleLink, workflow)
	if s.idleInstances.length > s.config.MaxIdleActivations {
		s.unloadInstance(s.idleInstances.first.value)
	}
}

func (s *Service) unloadInstance(workflow *instance) {
	s.fenceActivation(workflow, ReasonIdle)
	s.releaseSlot(workflow.pool, &workflow.slot)
	workflow.idleLink.unlinkEntry()
	if workflow.runWaitLink.owner != nil || workflow.stuckLink.owner != nil {
		return // The schedule has passed its wake entry.
	}
	workflow.waitLink.unlinkEntry()
	workflow.primaryLink.unlinkEntry()
	primary := workflow.primary
	delete(primary.instances, workflow.key)
	if len(primary.instances) == 0 {
		primary.instances = nil // A map never shrinks.
	}
	s.releasePool(workflow.pool)
}

func (w *instance) acquireSlot() { w.pool.slots.pushEntry(&w.slot, w.primary) }

// fenceActivation ends the live activation, if there is one, and cancels its tasks. A call in progress stays in the queue.
func (s *Service) fenceActivation(workflow *instance, reason Reason) {
	if workflow.member == nil {
		return
	}
	if !workflow.member.removed {
		s.stats.Deactivations[reason]++
	}
	workflow.member.addLoad(-1)
	s.releaseReservation(&workflow.reservation)
	workflow.number = 0
	workflow.member = nil
	if workflow.step != nil {
		s.cancelTask(workflow.step)
	}
	if workflow.run != nil {
		s.resetRunLossCounts(workflow)
		s.cancelTask(workflow.run)
		s.dropResidentSteps(workflow)
	}
	workflow.step = nil
	workflow.run = nil
}

// advanceWorkflow starts the workflow's next step, or leaves the instance waiting or idle.
func (s *Service) advanceWorkflow(workflow *instance) {
	s.trackStuckInstance(workflow)
	if workflow.step != nil || workflow.isSuspended {
		return
	}
	workflow.idleLink.unlinkEntry()
	workflow.waitLink.unlinkEntry()
	workflow.runWaitLink.unlinkEntry()
	if s.waitForTime(workflow) {
		return
	}
	// A message is loaded only when it can be sent.
	if workflow.hasMessageFirst() && (!s.prepareActivation(workflow, "", false) || !s.reserveStep(workflow, workflow.selectMessageBudget())) {
		return
	}
	for {
		next, isLoaded := s.selectWork(workflow)
		if !isLoaded {
			s.suspendForLoad(workflow)
			return
		}
		needsRun := workflow.canStartRun()
		if next.message == nil && workflow.conflictCount > 0 {
			workflow.conflictCount = 0
			s.trackStuckInstance(workflow)
		}
		if next.message == nil && !needsRun {
			s.releaseSlot(workflow.pool, &workflow.slot)
			if next.call == nil {
				if workflow.needsRun() {
					s.awaitRunFunction(workflow)
				}
				s.releaseReservation(&workflow.reservation)
				s.retainInstance(workflow)
				return
			}
		}
		if !s.prepareActivation(workflow, next.getMethod(), workflow.run == nil) {
			return
		}
		// The only worker that has the method may lack the Run function.
		needsRun = needsRun && workflow.member.definition.Resident
		target := workflow.selectBudget(next, needsRun)
		if target.isForCalls && target.taskBytes >= maxRunningCallBytes {
			refusal := s.makeBudgetRefusal(target, workflow.calls.first.value.method)
			s.popCall(workflow).respond(refusal)
			continue
		}
		if !s.reserveStep(workflow, target) {
			return
		}
		if !s.tryReadState(workflow) {
			s.suspendForLoad(workflow)
			return
		}
		if !needsRun {
			s.startStep(workflow, next)
			return
		}
		s.startRun(workflow)
	}
}

func (w *instance) needsRun() bool { return w.control.resident && w.run == nil && !w.isBlocked(true) }

func (w *instance) canStartRun() bool { return w.needsRun() && !w.pool.lacksRunFunction() }

// hasMessageFirst reports, without a read, whether the next step is probably that of a message or a timer.
func (w *instance) hasMessageFirst() bool {
	if w.control.inboxTail == 0 && len(w.dueTimers) == 0 || w.isBlocked(false) || w.canStartRun() {
		return false
	}
	first, hasCall := w.calls.getFirst()
	return !hasCall || w.removedMessageCount < first.inboxPosition
}

// reserveStep is reserveBudget for the next task of an active workflow.
func (s *Service) reserveStep(workflow *instance, target *budget) bool {
	return s.reserveBudget(&workflow.reservation, target, &workflow.waitLink, workflow)
}

// prepareActivation reports whether the workflow has a confirmed activation that can run method now. If not, it has
// arranged another advance.
func (s *Service) prepareActivation(workflow *instance, method string, balance bool) bool {
	current := workflow.member
	workflowID, required := workflow.key.workflowID, workflow.makeRequirement(method)
	if current != nil && (current.removed || workflow.pool.hasBetterMember(current, workflowID, required, balance)) {
		s.fenceActivation(workflow, ReasonMoved)
	}
	if workflow.member == nil {
		if chosen := workflow.pool.chooseMember(workflowID, required); chosen != nil {
			s.activateWorkflow(workflow, chosen)
		} else {
			workflow.pool.waiters.pushEntry(&workflow.waitLink, workflow)
			s.reportWaiting(workflow.pool)
		}
		return false
	}
	if workflow.primary.uncommittedBytes > maxUncommittedBytes {
		s.releaseReservation(&workflow.reservation)
		workflow.primary.AddBarrier(s.suspendInstance(workflow))
		return false
	}
	return !s.awaitMethod(workflow, method)
}

// numberBlockSize is the number of activation numbers that one log entry reserves.
const numberBlockSize = 1 << 20

// numberBlock holds the activation counters [next, limit) that this primary has reserved.
type numberBlock struct {
	next, limit uint64
	committed   bool
}

// activateWorkflow raises the fence at once, and advances the workflow after a quorum has confirmed the primary.
func (s *Service) activateWorkflow(workflow *instance, chosen *poolMember) {
	primary := workflow.primary
	block := &primary.numbers
	if block.next == block.limit {
		limit := block.next + block.getBlockSize()
		*block = numberBlock{next: block.next, limit: limit}
		var batch partition.Batch
		writeCounter(primary, &batch, kindNumberLimit, limit)
		primary.Propose(batch, func(succeeded bool) { block.committed = succeeded && block.limit == limit })
	}
	recoveryBits := primary.GetNextVersion() >> partition.VersionIndexBits << partition.VersionIndexBits
	workflow.number = recoveryBits | block.next
	workflow.member = chosen
	block.next++
	chosen.addLoad(1)
	s.stats.Activations++
	if block.committed {
		primary.Confirm(s.suspendInstance(workflow))
	} else {
		primary.AddBarrier(s.suspendInstance(workflow))
	}
}

// suspendInstance keeps the workflow from starting a step until the returned completion has succeeded.
func (s *Service) suspendInstance(workflow *instance) partition.Completion {
	workflow.isSuspended = true
	return func(succeeded bool) {
		if succeeded {
			workflow.isSuspended = false
			s.advanceWorkflow(workflow)
		}
	}
}

// suspendForLoad advances the workflow when the primary's misses are loaded. If the load fails, so do the waiting calls.
func (s *Service) suspendForLoad(workflow *instance) {
	workflow.isSuspended = true
	workflow.primary.LoadMisses(func(err *partition.LoadError) {
		if err != nil {
			s.releaseReservation(&workflow.reservation)
		}
		for err != nil && workflow.calls.length > 0 {
			s.popCall(workflow).respond(kv.MakeError(err.Code, err.Message))
		}
		s.retryAfterLoad(workflow.primary, err, func() {
			workflow.isSuspended = false
			s.advanceWorkflow(workflow)
		})
	})
}

// work is the subject of a step: a call, or a message that is a timer or the first one in the inbox.
type work struct {
	call    *call
	message *wire.StoredMessage
	timer   dueTimer
}

func (w *work) getMethod() string {
	if w.call != nil {
		return w.call.method
	}
	return w.message.GetMethod()
}

// selectWork returns the oldest work that can run, so a call sees every message that was stored before it arrived.
func (s *Service) selectWork(workflow *instance) (next work, isLoaded bool) {
	next, isLoaded = s.selectMessage(workflow)
	if !isLoaded {
		return work{}, false
	}
	first, isLoaded := s.selectCall(workflow)
	if first != nil && !workflow.precedesCall(next, first) {
		return work{call: first}, true
	}
	return next, isLoaded
}

// precedesCall reports whether next, the result of selectMessage, must run before queued.
func (w *instance) precedesCall(next work, queued *call) bool {
	if next.message == nil {
		return false
	}
	if queued.time == 0 {
		// The call has waited for the time, so the timers of an outage precede it.
		queued.time = getTimerTime(w.primary)
	}
	return w.removedMessageCount < queued.inboxPosition || next.timer.name != "" && next.timer.time <= queued.time
}

// sendTask sends the task with the current state to the activation's worker.
func (s *Service) sendTask(workflow *instance, started *task, kind keelsonv1.TaskKind, input []byte) {
	message := &s.taskMessage
	recordTimeOffset(workflow.primary)
	started.clocks = readClocks(workflow.primary)
	message.Time = int64(started.clocks.Time)
	message.Table = workflow.primary.GetTable().GetName()
	state := s.readState(workflow)
	started.instance = workflow
	started.worker = workflow.member.worker
	started.setConcurrencyLimit(started.worker, workflow.getLossCount(started))
	started.number = workflow.number
	started.stepCount = state.stepCount
	s.chargeTask(started, &workflow.reservation, len(state.data)+len(input)+len(workflow.key.workflowID))
	s.startTask(started)
	message.Id = started.id
	message.Kind = kind
	message.Method = started.method
	message.Input = input
	message.Type = workflow.key.workflowType
	message.WorkflowId = workflow.key.workflowID
	message.ActivationNumber = workflow.number
	message.State = state.data
	message.StepCount = state.stepCount
	message.FailureCount = 0
	message.StepRequestId = 0
	message.ConcurrencyLimit = started.concurrencyLimit
	if started.call != nil {
		message.StepRequestId = started.call.stepRequestID
	} else {
		message.FailureCount = workflow.control.getFailureCount(started == workflow.run)
	}
	s.sendToWorker(started.worker, &s.taskBatch)
	message.Input = nil
	message.State = nil
}

func (s *Service) startStep(workflow *instance, next work) {
	workflow.step = s.freeTasks.takeObject()
	*workflow.step = task{
		method: next.getMethod(), call: next.call, timer: next.timer, timeout: defaultHandlerTimeout,
		cause: next.message.GetCause(), messageTime: id.Time(next.message.GetTime()),
	}
	if timeout := workflow.member.definition.HandlerTimeoutMs; timeout != 0 {
		workflow.step.timeout = time.Duration(timeout) * time.Millisecond
	}
	switch {
	case next.call == nil:
		s.sendTask(workflow, workflow.step, keelsonv1.TaskKind_TASK_KIND_HANDLER, next.message.Payload)
	case next.call.stepRequestID != 0:
		s.sendTask(workflow, workflow.step, keelsonv1.TaskKind_TASK_KIND_RESIDENT_STEP, nil)
	default:
		s.sendTask(workflow, workflow.step, keelsonv1.TaskKind_TASK_KIND_HANDLER, next.call.input)
	}
}
