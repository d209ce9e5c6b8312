package activation

import (
	"iter"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// LiveTable holds the workflows of one primary that are in memory.
type LiveTable struct {
	engine   *Engine
	records  *record.Partition
	jobs     *job.Scope
	schedule *schedule.Schedule
	outboxes *outbox.Sender
	stuck    *stuck.Tracker

	instanceList intrusive.List[*Instance]
	// stuckInstances have a result of GetStuckReason.
	stuckInstances intrusive.List[*Instance]
	lostCalls      lostCalls
	numbers        numberBlock
	confirmations  arrivalConfirmations
	sweep          *timerSweep
	// uncommittedBytes is the size of the uncommitted steps, except for small ones of calls, which the call limits bound.
	uncommittedBytes int
}

// NewLiveTable returns the table of a primary that has started.
func (e *Engine) NewLiveTable(records *record.Partition, jobs *job.Scope, queues *schedule.Schedule,
	outboxes *outbox.Sender, tracker *stuck.Tracker,
) *LiveTable {
	t := &LiveTable{engine: e, records: records, jobs: jobs, schedule: queues, outboxes: outboxes, stuck: tracker}
	t.lostCalls.jobs, t.sweep = jobs, newTimerSweep(t)
	return t
}

// StopInstances follows the end of the primary. It fences every activation.
func (t *LiveTable) StopInstances() {
	for workflow := range t.instanceList.IterateValues() {
		workflow.fenceActivation(dispatch.ReasonPrimaryStopped)
		workflow.calls.refuseAll(wire.Code_CODE_NOT_PRIMARY, "")
		workflow.runWaitLink.Unlink()
		workflow.failures.stuckLink.Unlink()
		workflow.unload()
	}
}

// FindInstance returns nil if the workflow is not in memory.
func (t *LiveTable) FindInstance(key record.Key) *Instance {
	isMatch := func(candidate *Instance) bool { return candidate.table == t && candidate.Key == key }
	return t.engine.instances.findHash(hashInstance(t.records.GetID(), key), isMatch)
}

// IterateInstances iterates over the workflows in memory.
func (t *LiveTable) IterateInstances() iter.Seq[*Instance] { return t.instanceList.IterateValues() }

// TryReadInstance names the rows of LoadInstance. An event that can unload the instance before it uses it needs
// record.Partition.TryReadWorkflow instead.
func (t *LiveTable) TryReadInstance(key record.Key) (isLoaded bool) {
	return t.FindInstance(key) != nil || t.records.TryReadWorkflow(key)
}

// TryReadRequest names the rows with which a request is admitted and finds its workflow.
func (t *LiveTable) TryReadRequest(key record.Key, operation *kv.Operation) (isLoaded bool) {
	isLoaded = t.engine.items.TryReadOperation(t.records.Primary, operation)
	return t.TryReadInstance(key) && isLoaded
}

// LoadInstance returns the workflow's instance, after TryReadInstance. The caller must end its use with Advance, Retain or
// EndInspection.
func (t *LiveTable) LoadInstance(key record.Key) *Instance {
	if workflow := t.FindInstance(key); workflow != nil {
		return workflow
	}
	pool := t.engine.dispatcher.AcquirePool(t.records, key.GetPoolKey(), false)
	key.Type = pool.GetKey().Name // All instances share that string.
	workflow := newInstance(t, pool, t.records.GetWorkflow(key))
	t.engine.instances.addInstance(workflow)
	t.instanceList.PushLink(&workflow.tableLink, workflow)
	return workflow
}

func (t *LiveTable) removeInstance(workflow *Instance) {
	workflow.tableLink.Unlink()
	t.engine.instances.removeInstance(workflow)
	workflow.pool.Release()
}

// WakeInstance implements schedule.Workflows.
func (t *LiveTable) WakeInstance(key record.Key, timer record.Timer) {
	workflow := t.LoadInstance(key)
	if timer.Name != "" {
		workflow.timers.addDue(timer)
	} else if workflow.Control.MayBeResident {
		workflow.resolveResidency()
	}
	if timer.Name != "" || workflow.run == nil {
		workflow.acquirePermit()
	}
	workflow.Advance()
}

// CheckTimeStep implements schedule.Workflows.
func (t *LiveTable) CheckTimeStep() { t.sweep.startAfterStepBack() }

// countUncommitted returns a completion that ends the count of size bytes, and then runs done if that is not nil.
func (t *LiveTable) countUncommitted(size int, done partition.Completion) partition.Completion {
	t.uncommittedBytes += size
	return func(succeeded bool) {
		t.uncommittedBytes -= size
		if done != nil {
			done(succeeded)
		}
	}
}

// RefuseWithoutTime answers a request with an error if the node does not have the time.
func (t *LiveTable) RefuseWithoutTime(respond partition.Responder) (isRefused bool) {
	if isRefused = !t.records.ReadClock().IsKnown; isRefused {
		respond(kv.MakeError(kv.ErrTimeUnknown.Code, kv.ErrTimeUnknown.Message))
	}
	return isRefused
}
