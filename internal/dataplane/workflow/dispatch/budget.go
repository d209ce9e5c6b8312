package dispatch

import (
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A worker has separate budgets for each method's calls, the messages and the item reads of each table and type, and for
// each sink. Work that hangs therefore delays only work of its own kind, and a handler can wait for any other kind. A
// handler may also wait for a call of its own method, so a call never waits for running ones (memory.go).
//
// The size of a task is known only after its rows are loaded, and a row that waits is not kept in memory. Work
// therefore reserves the size of its predecessors before its loads, and waits only then. It waits a second time only if
// that estimate was too low, and then before all other waiters.

const (
	// MaxBudgetBytes is the size of a budget's unanswered tasks and reservations above which it admits no more.
	MaxBudgetBytes = 4 << 20
	// initialEstimateBytes is the reservation while no size is known.
	initialEstimateBytes = 64 << 10
	// While this much output waits for a worker's connection, nothing is reserved, or nothing is sent.
	maxQueuedBytesToReserve, MaxQueuedBytesToSend = 4 << 20, 12 << 20
	// maxUnmeasuredBytes is the output to a worker after which its queue is measured again.
	maxUnmeasuredBytes = 64 << 10
	// congestionPollInterval is the time after which a connection's queue is measured again for the work that waits.
	congestionPollInterval = time.Millisecond
)

// Budget admits one kind of work of one pool on one shard.
type Budget struct {
	pool *Pool
	// member is nil for transfers.
	member                   *Member
	isForCalls               bool
	taskBytes, reservedBytes int
	taskCount, reservedCount int
	window                   window
	outcomes                 outcomeCounts
	// lastFastStartTime is the latest start of a task with a fast answer.
	lastFastStartTime time.Duration
	// estimateBytes rises at once and falls slowly. It is 0 while no size is known.
	estimateBytes int
	waiters       intrusive.List[Waiter]
	// link is in Dispatcher.blockedBudgets while there are waiters.
	link intrusive.Link[*Budget]
	// progressTime is that of the latest start or end of a task.
	progressTime time.Duration
	// isResuming lets the first waiter pass the others.
	isResuming bool
}

// Reservation is the part of a budget that work holds during its loads. The zero value is none.
type Reservation struct {
	budget    *Budget
	byteCount int
}

// GetMember returns the member whose budget is reserved, or nil.
func (r *Reservation) GetMember() *Member {
	if r.budget == nil {
		return nil
	}
	return r.budget.member
}

// Release does nothing for the zero value.
func (r *Reservation) Release() {
	if r.budget != nil {
		r.budget.reservedBytes -= r.byteCount
		r.budget.reservedCount--
		r.budget.requestResume()
		*r = Reservation{}
	}
}

// LoadAndRetry is job.Scope.LoadAndRetry for work that must not keep its reservation after a failed load.
func (r *Reservation) LoadAndRetry(primary partition.Primary, jobs *job.Scope, retry func()) {
	primary.LoadMisses(func(err *partition.LoadError) {
		if err != nil {
			r.Release()
		}
		jobs.RetryAfterLoad(err, retry)
	})
}

// Reserve reports whether the work may load its rows or send its task. If not, work is resumed later through link.
func (b *Budget) Reserve(held *Reservation, link *intrusive.Link[Waiter], work Waiter) bool {
	if held.budget == b && b.getBlockingBytes() < MaxBudgetBytes && !b.isCongested(MaxQueuedBytesToSend) {
		return true
	}
	if b.window.size != b.getDefaultWindow() && !b.isResuming {
		b.expireWindow(b.pool.dispatcher.config.Now())
	}
	hadTurn := held.budget == b
	held.Release()
	if (b.waiters.GetLength() == 0 || b.isResuming) && b.hasRoom() {
		*held = Reservation{b, cmp.Or(b.estimateBytes, initialEstimateBytes)}
		b.reservedBytes += held.byteCount
		b.reservedCount++
		if !b.isForCalls {
			b.pool.ChargeWork(Usage{TaskCount: 1})
		}
		return true
	}
	if hadTurn {
		b.waiters.PrependLink(link, work)
	} else {
		b.waiters.PushLink(link, work)
	}
	if !b.link.IsLinked() {
		b.pool.dispatcher.blockedBudgets.PushLink(&b.link, b)
	}
	return false
}

// HasWaiter reports whether link waits for the budget. Its work must not call Reserve, which would move it to the end.
func (b *Budget) HasWaiter(link *intrusive.Link[Waiter]) bool { return link.IsIn(&b.waiters) }

// getBlockingBytes returns the size of the tasks for which new work waits.
func (b *Budget) getBlockingBytes() int {
	if b.isForCalls {
		return 0
	}
	return b.taskBytes
}

// CountWaiters returns the length of the budget's queue.
func (b *Budget) CountWaiters() int { return b.waiters.GetLength() }

func (b *Budget) isFull() bool {
	return b.getBlockingBytes()+b.reservedBytes >= MaxBudgetBytes || b.window.size != 0 && b.taskCount+b.reservedCount >= b.window.size
}

// isCongested reports whether at least limitBytes wait for the connection of the budget's worker.
func (b *Budget) isCongested(limitBytes int) bool {
	d := b.pool.dispatcher
	if b.member == nil || d.config.MeasureWorkerQueue == nil {
		return false
	}
	receiver := b.member.Worker
	if receiver.unmeasuredBytes >= maxUnmeasuredBytes || receiver.queuedBytes >= maxQueuedBytesToReserve {
		receiver.queuedBytes, receiver.unmeasuredBytes = d.config.MeasureWorkerQueue(receiver.id), 0
	}
	if receiver.queuedBytes < limitBytes {
		return false
	}
	d.resumeAfter(congestionPollInterval)
	return true
}

// hasRoom also arranges the next attempt after a refusal of the Scheduler.
func (b *Budget) hasRoom() bool {
	if b.isFull() || b.isCongested(maxQueuedBytesToReserve) {
		return false
	}
	delay, isAdmitted := b.pool.dispatcher.config.Scheduler.AdmitWork(b.pool.usage.tableID, b.isForCalls)
	if !isAdmitted {
		b.pool.dispatcher.resumeAfter(delay)
	}
	return isAdmitted
}

// chargeOutput accounts for a task, a delivery or the result of an item read.
func (b *Budget) chargeOutput(rowCount, byteCount int) {
	b.estimateBytes = max(byteCount, b.estimateBytes-b.estimateBytes/4)
	b.pool.ChargeWork(Usage{IsForCall: b.isForCalls, ReadRows: rowCount, ReadBytes: byteCount})
}

// requestResume makes the next Tick pass on what the budget has regained.
func (b *Budget) requestResume() {
	if b.waiters.GetLength() > 0 {
		b.pool.dispatcher.resumeAfter(0)
	}
}

func (d *Dispatcher) resumeAfter(delay time.Duration) {
	d.resumeDeadline = min(d.resumeDeadline, d.config.Now()+delay)
}

// ResumeBudgets takes one waiter of each budget in turn, because budgets share the connections.
func (d *Dispatcher) ResumeBudgets() {
	d.resumeDeadline = job.NoDeadline
	for skippedCount := 0; skippedCount < d.blockedBudgets.GetLength(); {
		budget := d.blockedBudgets.PopFirst()
		if budget.waiters.GetLength() == 0 {
			continue
		}
		d.blockedBudgets.PushLink(&budget.link, budget)
		if !budget.hasRoom() {
			skippedCount++
			continue
		}
		skippedCount = 0
		budget.isResuming, budget.window.fullTime = true, d.config.Now()
		budget.waiters.PopFirst().ResumeWork()
		budget.isResuming = false
	}
}
