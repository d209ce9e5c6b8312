package activation

import (
	"fmt"
	"slices"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// worker is one connection of a worker process.
type worker struct {
	id           WorkerID
	name         string
	registration *keelsonv1.Registration
	// definitions has the registered types, and nil for each sink.
	definitions map[poolKey]*keelsonv1.WorkflowType
	// link is in Service.workerList until the worker drains or is removed.
	link    link[*worker]
	members []*poolMember
	// tasks are unanswered and not fenced.
	tasks list[*task]
	// queuedBytes is the last result of Config.MeasureWorkerQueue, and unmeasuredBytes the size of the work sent since.
	queuedBytes, unmeasuredBytes int
	draining, removed            bool
}

// joinPool makes the worker a member of the pool if it has registered the pool's table, and its type or sink.
func (w *worker) joinPool(target *pool) {
	if tables := w.registration.Tables; len(tables) > 0 && !slices.Contains(tables, target.table) {
		return
	}
	if definition, isRegistered := w.definitions[target.key]; isRegistered {
		joined := newPoolMember(w, target, definition)
		target.members = append(target.members, joined)
		w.members = append(w.members, joined)
	}
}

// AddWorker makes a worker eligible for tasks. It retains registration, which must have passed ValidateRegistration.
func (s *Service) AddWorker(workerID WorkerID, registration *keelsonv1.Registration) {
	added := &worker{id: workerID, name: registration.WorkerName, registration: registration}
	added.definitions = map[poolKey]*keelsonv1.WorkflowType{}
	for _, definition := range registration.Types {
		added.definitions[poolKey{poolOfType, definition.Name}] = definition
	}
	for _, sink := range registration.Sinks {
		added.definitions[poolKey{poolOfSink, sink}] = nil
	}
	s.workers[workerID] = added
	s.workerList.pushEntry(&added.link, added)
	for candidate := range s.poolList.iterateValues() {
		added.joinPool(candidate)
	}
	for _, joined := range added.members {
		s.includeInSweeps(joined.pool)
		s.resumeWaiters(&joined.pool.waiters)
		s.resumeWaiters(&joined.pool.methodWaiters)
		if joined.definition.GetResident() {
			s.resumeWaiters(&joined.pool.runWaiters)
		}
		s.resumeQueue(joined.pool)
		if joined.definition.GetResident() && len(joined.pool.members) > 1 {
			joined.pool.balanceTime = s.config.Now() + residentBalanceDelay
			s.requestSweep()
		}
	}
}

// leavePools ends the worker's activations, except for steps in progress. The instances notice it at their next step,
// so the cost does not depend on the number of idle activations.
func (s *Service) leavePools(leaving *worker, reason Reason) {
	for _, left := range leaving.members {
		left.pool.members = slices.DeleteFunc(left.pool.members, func(candidate *poolMember) bool { return candidate == left })
		if left.definition != nil {
			s.stats.Deactivations[reason] += uint64(left.load)
		}
		left.addLoad(-left.load)
		left.removed = true
	}
	members := leaving.members
	leaving.members = nil
	leaving.link.unlinkEntry()
	for _, left := range members {
		s.resumeWaiters(&left.precedingMessages.waiters)
		for index := range left.calls {
			s.resumeWaiters(&left.calls[index].waiters)
		}
		s.resumeWaiters(&left.messages.waiters)
	}
}

// RemoveWorker fences every activation of a worker whose connection has ended, and moves its work to other workers.
func (s *Service) RemoveWorker(workerID WorkerID) {
	removed := s.workers[workerID]
	if removed == nil {
		return
	}
	delete(s.workers, workerID)
	removed.removed = true
	s.leavePools(removed, ReasonWorkerLost)
	for removed.tasks.first != nil {
		s.abortTask(removed.tasks.first.value, ReasonWorkerLost, fmt.Sprintf("the connection to worker %q ended", removed.name))
	}
	for fenced := range s.fencedTasks.iterateValues() {
		if fenced.worker == removed {
			s.forgetTask(fenced)
		}
	}
}

// DrainWorker stops sending tasks to a worker and moves its resident workflows. Output.ReportDrained follows once.
func (s *Service) DrainWorker(workerID WorkerID) {
	draining := s.workers[workerID]
	if draining == nil {
		return
	}
	s.leavePools(draining, ReasonMoved)
	for _, running := range slices.Collect(draining.tasks.iterateValues()) {
		if workflow := running.instance; workflow != nil && workflow.run == running {
			s.fenceActivation(workflow, ReasonMoved)
			s.advanceWorkflow(workflow)
		}
	}
	draining.draining = true
	s.checkDrained(draining)
}

func (s *Service) checkDrained(target *worker) {
	if target.draining && target.tasks.length == 0 && !target.removed {
		target.draining = false
		s.config.Output.ReportDrained(target.id)
	}
}

// HandleWorkerBatch handles the parts of batch whose task IDs this service issued. It ignores batch.Registration and
// batch.Drain, and retains only batch.Reads.
func (s *Service) HandleWorkerBatch(workerID WorkerID, batch *keelsonv1.WorkerBatch) {
	sender := s.workers[workerID]
	if sender == nil {
		return
	}
	isLocal := func(taskID uint64) bool { return GetShardIndex(taskID) == int(s.config.ShardIndex) }
	s.handleResults(sender, batch.Results)
	for _, read := range batch.Reads {
		if isLocal(read.TaskId) {
			s.handleRead(&itemRead{sender: sender, request: read})
		}
	}
	for _, request := range batch.StepRequests {
		// A worker of release 0.4.0 can send notices without an ID.
		if isLocal(request.RunTaskId) && request.Id != 0 && !s.startLimitedTask(sender, request) {
			s.handleStepRequest(sender, request)
		}
	}
	for _, result := range batch.DeliveryResults {
		if isLocal(result.Id) {
			s.finishDelivery(sender, result.Id, result.DeliveredCount, result.Error)
		}
	}
	s.resumeBudgets()
}

func (s *Service) sendToWorker(receiver *worker, batch *keelsonv1.NodeBatch) {
	if !receiver.removed {
		s.config.Output.SendToWorker(receiver.id, batch)
	}
}
