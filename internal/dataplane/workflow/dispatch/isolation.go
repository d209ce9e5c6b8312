package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A task can make its worker's process exit. The node sees only that all tasks on that worker are lost, as it does after a
// broken connection. Each consecutive loss narrows the group of tasks that the worker runs a task with, among those of all
// nodes, until it runs in isolation. Each further loss doubles a backoff, and the task also waits until a worker has
// been connected for that long. Workers that keep ending for another reason therefore stop getting the task, and its backoff
// stops growing. Only workers that survive without a message, and end soon after its start, park its workflow.
//
// Run functions and deliveries may never end, so they hold a concurrency limit only for EarlyLossWindow. Their later losses
// lead to the same backoff without isolation, and its jitter separates the tasks that were lost together.

// concurrencyLimits holds Task.concurrency_limit by the number of consecutive losses. The first loss slows nothing,
// because it is usually a crash with another cause.
var concurrencyLimits = [...]uint32{0, 0, 64, IsolatedLimit}

const (
	// IsolatedLimit is the concurrency limit of a task that runs in isolation.
	IsolatedLimit = 1
	// BackoffLossCount is the number of the consecutive loss that starts the first backoff, of InitialLossBackoff.
	BackoffLossCount   = len(concurrencyLimits)
	InitialLossBackoff = 2 * time.Second
	// EarlyLossWindow is part of the worker protocol. No loss counts against a task that has run for LateLossWindow.
	EarlyLossWindow = 2 * time.Second
	LateLossWindow  = 30 * time.Second
	// A message that has waited for LimitWaiverDelay behind others with WaivableLossCount losses runs once without a limit.
	WaivableLossCount = BackoffLossCount - 2
	LimitWaiverDelay  = LateLossWindow
	// LimitWaiverMargin bounds the time by which the waivers of one shard precede those of another on the same worker.
	LimitWaiverMargin = 5 * time.Second
	// MaxRequiredUptime bounds the time for which a worker must have been connected before an attempt after a backoff.
	MaxRequiredUptime = time.Minute
	// ParkingLossCount consecutive losses with Task.IsPromptLoss park the workflow of a message.
	ParkingLossCount = 5
	// promptLossDivisor divides a worker's uptime into the longest run of a prompt loss.
	promptLossDivisor = 8
	// InitialBackoff follows the first of any other consecutive failures.
	InitialBackoff = 100 * time.Millisecond
)

// ComputeBackoff returns the backoff after failureCount consecutive failures that are no losses.
func ComputeBackoff(failureCount uint32, limit time.Duration) time.Duration {
	return retry.DoubleDelay(InitialBackoff, int(failureCount-1), limit)
}

// ComputeStepLossBackoff is ComputeLossBackoff for a step. It ends between the ranges of two consecutive backoffs of Run
// functions and deliveries, whose late losses have no isolation. Each loss therefore doubles a minimum distance from them.
func ComputeStepLossBackoff(backoffCount int, jitter byte) time.Duration {
	backoff := ComputeLossBackoff(backoffCount, 0)
	return backoff/8*13 + backoff/8192*time.Duration(jitter)
}

// ComputeLossBackoff returns the backoff of a Run function or a delivery with number backoffCount, from 1 on. jitter adds up
// to half as much again.
func ComputeLossBackoff(backoffCount int, jitter byte) time.Duration {
	backoff := retry.DoubleDelay(InitialLossBackoff, backoffCount-1, math.MaxInt64)
	return backoff + backoff/512*time.Duration(jitter)
}

// LossCounts holds consecutive losses. Those of a step are all early.
type LossCounts struct{ Early, Late int }

// CountBackoffs returns the number of the backoff that follows the last loss. It is below 1 if there is none.
func (c LossCounts) CountBackoffs() int { return max(c.Early, c.Late) - BackoffLossCount + 1 }

// AddLoss takes the time for which a lost Run function or delivery has run.
func (c LossCounts) AddLoss(runTime time.Duration) LossCounts {
	switch {
	case runTime < EarlyLossWindow:
		return LossCounts{c.Early + 1, c.Late}
	case runTime < LateLossWindow:
		return LossCounts{0, c.Late + 1}
	default:
		return LossCounts{}
	}
}

// GetConcurrencyLimit returns the limit of a task after lossCount consecutive losses.
func GetConcurrencyLimit(lossCount int) uint32 {
	return concurrencyLimits[min(lossCount, len(concurrencyLimits)-1)]
}

// SetWorker precedes StartTask. lossCount counts the consecutive losses of earlier attempts.
func (t *Task) SetWorker(worker *Worker, lossCount int) {
	t.Worker = worker
	if worker.registration.SupportsConcurrencyLimits {
		t.ConcurrencyLimit = GetConcurrencyLimit(lossCount)
		t.IsWaitingToStart = t.ConcurrencyLimit != 0
	}
}

// MayHaveEndedWorker is false for a task that has not started, and for a worker that had announced its exit. It is also
// false after a failure of the worker's link, so a flapping link causes one loss for each process, and no backoff. A task
// that does end such a process is counted from the next process on.
func (t *Task) MayHaveEndedWorker() bool {
	return !t.IsWaitingToStart && !t.Worker.isDraining && !t.Worker.registration.FollowsLinkFailure
}

// IsPromptLoss takes a lost task with MayHaveEndedWorker. It reports whether the task ran in isolation, and only for a small part
// of the time for which its worker had survived without it.
func (t *Task) IsPromptLoss() bool {
	return t.ConcurrencyLimit == IsolatedLimit && t.GetRunTime()*promptLossDivisor <= t.since-t.Worker.connectTime
}

// ComputeUptimeDelay returns the time until a member has been connected for backoff, or for MaxRequiredUptime. It is 0 without
// a member, and beside one whose process has survived its previous connection.
func (p *Pool) ComputeUptimeDelay(backoff time.Duration) time.Duration {
	if len(p.members) == 0 || slices.ContainsFunc(p.members, func(m *Member) bool { return m.Worker.registration.FollowsLinkFailure }) {
		return 0
	}
	// The members are in the order of their connections.
	return max(p.members[0].Worker.connectTime+min(backoff, MaxRequiredUptime)-p.dispatcher.config.Now(), 0)
}

// ComputeUptimeDelay is that of pool for the next attempt of a delivery.
func (c LossCounts) ComputeUptimeDelay(pool *Pool) time.Duration {
	if c.CountBackoffs() < 1 {
		return 0
	}
	return pool.ComputeUptimeDelay(ComputeLossBackoff(c.CountBackoffs(), 0))
}

// StartConfirmationTimeout bounds the time for which a start that waits for a quorum counts against the worker's concurrency
// limit, which other partitions share.
const StartConfirmationTimeout = EarlyLossWindow

// LimitedOwner is the Owner of a task that can have a concurrency limit.
type LimitedOwner interface {
	// HandleStartRequest must lead to Task.GrantStart with requestID, or to Task.Cancel. The task may have waited on its worker
	// for any time, so its permission to start has to be checked again.
	HandleStartRequest(requestID uint64)
}

// StartLimitedTask handles a worker's request to start a task that has a concurrency limit. It returns false if request is
// another kind.
func (d *Dispatcher) StartLimitedTask(sender *Worker, request *keelsonv1.StepRequest) (isHandled bool) {
	limited := d.tasks[request.RunTaskId]
	if limited == nil || limited.Worker != sender || !limited.IsWaitingToStart {
		return false
	}
	if !limited.hasStartRequest {
		limited.hasStartRequest, limited.startRequestID, limited.since = true, request.Id, d.config.Now()
		limited.startOrDelay()
	}
	return true
}

// ConfirmStart runs finish when a quorum has confirmed primary, or after StartConfirmationTimeout, unless the task has started
// or ended by then. A primary that is cut off does not learn that its successor has paused the table or purged a key.
func (t *Task) ConfirmStart(primary partition.Proposer, jobs *job.Scope, finish func(isConfirmed bool)) {
	finishOnce := func(isConfirmed bool) {
		if t.IsWaitingToStart && t.dispatcher.tasks[t.ID] == t {
			finish(isConfirmed)
		}
	}
	jobs.DeferWork(StartConfirmationTimeout, func() { finishOnce(false) })
	primary.Confirm(func(succeeded bool) {
		if succeeded {
			finishOnce(true)
		}
	})
}

// GrantStart answers the worker's request with requestID, and starts the task's timeout.
func (t *Task) GrantStart(requestID uint64) {
	t.IsWaitingToStart = false
	t.startTimeout()
	t.Worker.SendBatch(&keelsonv1.NodeBatch{StepOutcomes: []*keelsonv1.StepOutcome{{Id: requestID}}})
}
