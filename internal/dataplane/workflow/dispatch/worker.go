package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Worker is one connection of a worker process.
type Worker struct {
	dispatcher   *Dispatcher
	id           WorkerID
	registration *keelsonv1.Registration
	connectTime  time.Duration
	// definitions has the registered types, and nil for each sink and subscription.
	definitions map[record.PoolKey]*keelsonv1.WorkflowType
	// link is in Dispatcher.workerList until the worker drains or is removed.
	link    intrusive.Link[*Worker]
	members []*Member
	// tasks are unanswered and not fenced.
	tasks intrusive.List[*Task]
	// queuedBytes is the last result of Config.MeasureWorkerQueue, and unmeasuredBytes the size of the work sent since.
	queuedBytes, unmeasuredBytes    int
	hasClock, isDraining, isRemoved bool
	// slowAnswer is of any member, and forgottenAnswer of an unknown one.
	slowAnswer, forgottenAnswer slowAnswer
}

// GetName returns the name that the worker has registered.
func (w *Worker) GetName() string { return w.registration.WorkerName }

// SendBatch does nothing after the end of the connection.
func (w *Worker) SendBatch(batch *keelsonv1.NodeBatch) {
	if !w.isRemoved {
		w.dispatcher.config.Output.SendToWorker(w.id, batch)
	}
}

// ComputeDeadline returns keelsonv1.Delivery.RequestDeadlineUs for a timeout that starts at Config.Now.
func (w *Worker) ComputeDeadline(timeout time.Duration) (microseconds int64) {
	config := &w.dispatcher.config
	if config.GetWorkerTime == nil {
		return 0
	}
	return config.GetWorkerTime(w.id, config.Now()+timeout)
}

// SendsClock reports whether the worker has registered with a reading of its clock, which shows that it knows requests and replies. A
// worker of release 0.4.0 would ignore a request's timeout, and run a reply step as a message.
func (w *Worker) SendsClock() bool { return w.hasClock }

// SendReadResult answers an item read, and releases its reservation if it has one.
func (w *Worker) SendReadResult(held *Reservation, result *keelsonv1.ItemReadResult) {
	size := result.SizeVT() + taskOverheadBytes
	if held.budget != nil {
		held.budget.chargeOutput(len(result.Scan.GetItems()), size)
	}
	held.Release()
	w.unmeasuredBytes += size
	w.SendBatch(&keelsonv1.NodeBatch{ReadResults: []*keelsonv1.ItemReadResult{result}})
}

// joinPool makes the worker a member of the pool if it has registered the pool's table, and its type or sink.
func (w *Worker) joinPool(target *Pool) {
	if tables := w.registration.Tables; len(tables) > 0 && !slices.Contains(tables, target.table) {
		return
	}
	if definition, isRegistered := w.definitions[target.key]; isRegistered {
		joined := newMember(w, target, definition)
		target.members = append(target.members, joined)
		w.members = append(w.members, joined)
	}
}

// leavePools ends the worker's activations, except for steps in progress. The instances notice it at their next step,
// so the cost does not depend on the number of idle activations.
func (w *Worker) leavePools(reason Reason) {
	for _, left := range w.members {
		left.pool.members = slices.DeleteFunc(left.pool.members, func(candidate *Member) bool { return candidate == left })
		if left.Definition != nil {
			w.dispatcher.deactivations[reason] += uint64(left.load)
		}
		left.AddLoad(-left.load)
		left.isRemoved = true
	}
	members := w.members
	w.members = nil
	w.link.Unlink()
	for _, left := range members {
		// Item reads belong to steps in progress, and end with those.
		for _, budget := range left.listTaskBudgets() {
			resumeWaiters(&budget.waiters)
		}
	}
}

func (w *Worker) checkDrained() {
	if w.isDraining && w.tasks.GetLength() == 0 && !w.isRemoved {
		w.isDraining = false
		w.dispatcher.config.Output.ReportDrained(w.id)
	}
}

// FindWorker returns nil after RemoveWorker.
func (d *Dispatcher) FindWorker(workerID WorkerID) *Worker { return d.workers[workerID] }

// ListResidents returns the workflows of table that the connected workers have in WorkflowType.resident_ids.
func (d *Dispatcher) ListResidents(table string) (residents []record.Key) {
	for connected := range d.workerList.IterateValues() {
		for _, definition := range connected.registration.Types {
			if routing.ResolveTableName(definition.ResidentTable) != table {
				continue
			}
			for _, workflowID := range definition.ResidentIds {
				residents = append(residents, record.Key{Type: definition.Name, ID: workflowID})
			}
		}
	}
	return residents
}

// AddWorker makes a worker eligible for tasks. It retains registration, which must have passed record.ValidateRegistration.
func (d *Dispatcher) AddWorker(workerID WorkerID, registration *keelsonv1.Registration) {
	added := &Worker{dispatcher: d, id: workerID, registration: registration, connectTime: d.config.Now()}
	// GetWorkerTime forgets a connection that has ended before RemoveWorker follows.
	added.hasClock = d.config.GetWorkerTime == nil || added.ComputeDeadline(0) != 0
	added.definitions = map[record.PoolKey]*keelsonv1.WorkflowType{}
	for _, definition := range registration.Types {
		added.definitions[record.PoolKey{Kind: record.PoolOfType, Name: definition.Name}] = definition
	}
	for _, sink := range registration.Sinks {
		added.definitions[record.PoolKey{Kind: record.PoolOfSink, Name: sink}] = nil
	}
	for _, subscription := range registration.Subscriptions {
		added.definitions[record.PoolKey{Kind: record.PoolOfSubscription, Name: subscription}] = nil
	}
	d.workers[workerID] = added
	d.workerList.PushLink(&added.link, added)
	for pool := range d.poolList.IterateValues() {
		added.joinPool(pool)
	}
	for _, joined := range added.members {
		joined.pool.resumeAfterJoin(joined.Definition.GetResident())
	}
}

// RemoveWorker aborts every task of a worker whose connection has ended, and moves its work to other workers.
func (d *Dispatcher) RemoveWorker(workerID WorkerID) {
	removed := d.workers[workerID]
	if removed == nil {
		return
	}
	delete(d.workers, workerID)
	removed.isRemoved = true
	removed.leavePools(ReasonWorkerLost)
	message := fmt.Sprintf("the connection to worker %q ended", removed.GetName())
	for removed.tasks.GetLength() > 0 {
		removed.tasks.GetFirst().Owner.AbortTask(ReasonWorkerLost, message)
	}
	for _, tasks := range []*intrusive.List[*Task]{&d.fencedTasks, &d.overdueTasks} {
		for fenced := range tasks.IterateValues() {
			if fenced.Worker == removed {
				fenced.Finish()
			}
		}
	}
}

// DrainWorker stops sending tasks to a worker and moves its Run functions. Output.ReportDrained follows once.
func (d *Dispatcher) DrainWorker(workerID WorkerID) {
	draining := d.workers[workerID]
	if draining == nil {
		return
	}
	draining.leavePools(ReasonMoved)
	for _, running := range slices.Collect(draining.tasks.IterateValues()) {
		if handler, isHandler := running.Owner.(Handler); isHandler && handler.IsLiveRun() {
			handler.MoveActivation()
		}
	}
	draining.isDraining = true
	draining.checkDrained()
}
