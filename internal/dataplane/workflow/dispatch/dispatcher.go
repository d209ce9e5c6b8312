// Package dispatch assigns the work of one shard to workers. It holds the workers, a pool of them for each workflow
// type and sink, the budgets that bound their work, and the tasks in progress. It stores nothing, and is pure logic.
package dispatch

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// SweepInterval is the resolution of the timeouts of tasks.
const SweepInterval = 100 * time.Millisecond

// WorkerID identifies one connection of a worker to the node. It is never reused.
type WorkerID uint64

// Output receives everything that is sent to or about workers. Its methods must not call back.
type Output interface {
	// SendToWorker must not retain batch or anything that it references. If it cannot send the batch, RemoveWorker must
	// follow.
	SendToWorker(worker WorkerID, batch *keelsonv1.NodeBatch)
	// RequestWorker reports that work waits for a worker with a workflow type, a sink or a subscription.
	RequestWorker(table string, pool record.PoolKey)
	// ReportDrained reports that a draining worker has no task left on this shard.
	ReportDrained(worker WorkerID)
}

// Config holds the dependencies and limits of a Dispatcher. workflowcore.Config describes its fields.
type Config struct {
	ShardIndex         uint8
	Output             Output
	Now                func() time.Duration
	MeasureWorkerQueue func(worker WorkerID) int
	GetWorkerTime      func(worker WorkerID, nodeTime time.Duration) (microseconds int64)
	DiscoverHandler    func(table, workflowType, method string) (isPending bool)
	Scheduler          Scheduler
	MaxCallBytes       int
}

// Dispatcher holds the workers and pools of one shard.
type Dispatcher struct {
	config     Config
	workers    map[WorkerID]*Worker
	workerList intrusive.List[*Worker]
	pools      map[poolID]*Pool
	poolList   intrusive.List[*Pool]
	tables     map[string]*tableUsage
	// Each sweep visits all sweptPools and a few dormantPools, which have due entries and no worker. A pool without a
	// worker and without due work is in neither.
	sweptPools, dormantPools intrusive.List[*Pool]
	nextSweep                time.Duration

	tasks      map[uint64]*Task
	lastTaskID uint64
	// timedTasks have a deadline. fencedTasks were cancelled, and their workers have not answered.
	timedTasks, fencedTasks intrusive.List[*Task]
	// overdueTasks holds those of CancelOverdue instead.
	overdueTasks intrusive.List[*Task]
	// delayedTasks have a start request that Task.startOrDelay has not passed on.
	delayedTasks intrusive.List[*Task]
	// blockedBudgets are examined at resumeDeadline.
	blockedBudgets intrusive.List[*Budget]
	resumeDeadline time.Duration

	// callBytes and resultBytes are the sums over the tables.
	callCount, callBytes, resultBytes int
	// permitCount is the sum over the pools.
	permitCount   int
	deactivations [ReasonCount]uint64
}

// New returns a Dispatcher without workers.
func New(config Config) *Dispatcher {
	if config.Scheduler == nil {
		config.Scheduler = unlimitedScheduler{}
	}
	return &Dispatcher{
		config: config, workers: map[WorkerID]*Worker{}, pools: map[poolID]*Pool{}, tables: map[string]*tableUsage{},
		tasks: map[uint64]*Task{}, lastTaskID: uint64(config.ShardIndex), nextSweep: job.NoDeadline,
		resumeDeadline: job.NoDeadline,
	}
}

// GetDeadline returns the monotonic time at which Tick must run next, or job.NoDeadline.
func (d *Dispatcher) GetDeadline() time.Duration { return min(d.nextSweep, d.resumeDeadline) }

// Tick aborts the tasks that have exceeded their timeout, and resumes the work that waits for a pool or a budget.
func (d *Dispatcher) Tick(now time.Duration) {
	if now >= d.nextSweep {
		d.nextSweep = job.NoDeadline
		d.sweepTasks(now)
		d.sweepPools(now)
	}
	if now >= d.resumeDeadline {
		d.ResumeBudgets()
	}
}

func (d *Dispatcher) requestSweep() {
	if d.nextSweep == job.NoDeadline {
		d.nextSweep = d.config.Now() + SweepInterval
	}
}

// Reason tells why an activation ended.
type Reason int

// The reasons for a deactivation.
const (
	// ReasonIdle is the idle timeout, or the bound on idle activations.
	ReasonIdle Reason = iota
	// ReasonMoved is a move to another worker: for balance, for a new method, or because of a drain.
	ReasonMoved
	// ReasonEnded is the completion, deletion, cancellation or failure of the workflow.
	ReasonEnded
	// ReasonTimeout is a handler that exceeded its timeout.
	ReasonTimeout
	// ReasonWorkerLost is the end of the worker's connection.
	ReasonWorkerLost
	// ReasonPrimaryStopped is the end of the primary. Another primary may already have activated the workflow.
	ReasonPrimaryStopped
	// ReasonCount is the number of reasons.
	ReasonCount
)

func (r Reason) String() string {
	return [ReasonCount]string{"idle", "moved", "ended", "timeout", "worker_lost", "primary_stopped"}[r]
}

// Stats holds the counters and gauges of a Dispatcher.
type Stats struct {
	Deactivations [ReasonCount]uint64

	// The remaining fields are gauges.
	LiveActivations int
	QueuedCalls     int
	// RunningTasks counts the steps, deliveries and transfers in progress.
	RunningTasks int
	// ScheduleLag is the age of the oldest due timer or message that waits for a worker or for capacity.
	ScheduleLag time.Duration
	// PoolCount counts the workflow types and sinks that have work in memory.
	PoolCount int
	// CallBytes is the size of the calls that wait or run, and WaitingResultBytes that of the large results that wait.
	CallBytes, WaitingResultBytes int
}

// GetStats returns the current statistics.
func (d *Dispatcher) GetStats() Stats {
	stats := Stats{
		Deactivations: d.deactivations, QueuedCalls: d.callCount, RunningTasks: d.timedTasks.GetLength(),
		PoolCount: len(d.pools), CallBytes: d.callBytes, WaitingResultBytes: d.resultBytes,
	}
	for pool := range d.poolList.IterateValues() {
		if pool.key.Kind != record.PoolOfType {
			continue
		}
		stats.LiveActivations += pool.loadSum
		for due := range pool.dueQueues.IterateValues() {
			stats.ScheduleLag = max(stats.ScheduleLag, due.GetLag())
		}
	}
	return stats
}
