package dispatch

import (
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A task can make its worker's process exit. The node sees only that all tasks on that worker are lost, as it does after a
// broken connection. Each consecutive loss narrows the group of tasks that the worker runs a task with, among those of all
// nodes, until it runs in isolation. Each further loss doubles a backoff. A loss never parks a workflow and never fails a
// call, so a loss with another cause costs only time.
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
		limited.hasStartRequest = true
		limited.Owner.(LimitedOwner).HandleStartRequest(request.Id)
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
