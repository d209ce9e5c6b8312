package activation

import "time"

// A worker has separate budgets for each method's calls, the messages and the item reads of each table and type, and for
// each sink. Work that hangs therefore delays only work of its own kind, and a handler can wait for any other kind. A
// handler may also wait for a call of its own method, so a call never waits for running ones (call_limit.go).
//
// The size of a task is known only after its rows are loaded, and a row that waits is not kept in memory. Work
// therefore reserves the size of its predecessors before its loads, and waits only then. It waits a second time only if
// that estimate was too low.

const (
	// MaxBudgetBytes is the size of a budget's unanswered tasks and reservations above which it admits no more.
	MaxBudgetBytes = 4 << 20
	// initialEstimateBytes is the reservation while no size is known.
	initialEstimateBytes = 64 << 10
	// While this much output waits for a worker's connection, nothing is reserved, or nothing is sent.
	maxQueuedBytesToReserve, maxQueuedBytesToSend = 4 << 20, 12 << 20
	// maxUnmeasuredBytes is the output to a worker after which its queue is measured again.
	maxUnmeasuredBytes = 64 << 10
	// congestionPollInterval is the time after which a connection's queue is measured again for the work that waits.
	congestionPollInterval = time.Millisecond
)

// budget admits one kind of work of one pool on one shard.
type budget struct {
	// member is nil for transfers.
	member                   *poolMember
	usage                    *tableUsage
	isForCalls               bool
	taskBytes, reservedBytes int
	// estimateBytes rises at once and falls slowly. It is 0 while no size is known.
	estimateBytes int
	waiters       list[waiter]
	// link is in Service.blockedBudgets while there are waiters.
	link link[*budget]
	// progressTime is that of the latest start or end of a task.
	progressTime time.Duration
	// isResuming lets the first waiter pass the others.
	isResuming bool
}

// reservation is the part of a budget that work holds during its loads. The zero value is none.
type reservation struct {
	budget    *budget
	byteCount int
}

func (b *budget) recordSize(byteCount int) {
	b.estimateBytes = max(byteCount, b.estimateBytes-b.estimateBytes/4)
}

// getBlockingBytes returns the size of the tasks for which new work waits.
func (b *budget) getBlockingBytes() int {
	if b.isForCalls {
		return 0
	}
	return b.taskBytes
}

// isCongested reports whether at least limitBytes wait for the connection of the budget's worker.
func (s *Service) isCongested(target *budget, limitBytes int) bool {
	if target.member == nil || s.config.MeasureWorkerQueue == nil {
		return false
	}
	receiver := target.member.worker
	if receiver.unmeasuredBytes >= maxUnmeasuredBytes || receiver.queuedBytes >= maxQueuedBytesToReserve {
		receiver.queuedBytes, receiver.unmeasuredBytes = s.config.MeasureWorkerQueue(receiver.id), 0
	}
	if receiver.queuedBytes < limitBytes {
		return false
	}
	s.resumeDeadline = min(s.resumeDeadline, s.config.Now()+congestionPollInterval)
	return true
}

func (s *Service) hasRoom(target *budget) bool {
	return target.getBlockingBytes()+target.reservedBytes < MaxBudgetBytes && !s.isCongested(target, maxQueuedBytesToReserve) &&
		s.isAdmitted(target)
}

// reserveBudget reports whether the work may load its rows or send its task. If not, work is resumed later through entry.
func (s *Service) reserveBudget(held *reservation, target *budget, entry *link[waiter], work waiter) bool {
	if held.budget == target && target.getBlockingBytes() < MaxBudgetBytes && !s.isCongested(target, maxQueuedBytesToSend) {
		return true
	}
	s.releaseReservation(held)
	if (target.waiters.length == 0 || target.isResuming) && s.hasRoom(target) {
		*held = reservation{target, target.estimateBytes}
		if target.estimateBytes == 0 {
			held.byteCount = initialEstimateBytes
		}
		target.reservedBytes += held.byteCount
		if !target.isForCalls {
			s.config.Scheduler.ChargeWork(target.usage.tableID, Usage{TaskCount: 1})
		}
		return true
	}
	target.waiters.pushEntry(entry, work)
	if target.link.owner == nil {
		s.blockedBudgets.pushEntry(&target.link, target)
	}
	return false
}

func (s *Service) releaseReservation(held *reservation) {
	if held.budget != nil {
		held.budget.reservedBytes -= held.byteCount
		s.requestResume(held.budget)
		*held = reservation{}
	}
}

// chargeTask turns a reservation into the size of a task.
func (s *Service) chargeTask(started *task, held *reservation, byteCount int) {
	started.budget, started.size = held.budget, byteCount+taskOverheadBytes
	started.budget.taskBytes += started.size
	started.budget.progressTime = s.config.Now()
	s.chargeOutput(started.budget, 0, started.size)
	s.releaseReservation(held)
}

func (s *Service) refundTask(finished *task) {
	if finished.budget != nil {
		finished.budget.taskBytes -= finished.size
		finished.budget.progressTime = s.config.Now()
		s.requestResume(finished.budget)
		finished.budget = nil
	}
}

// requestResume makes the next Tick pass on what a budget has regained.
func (s *Service) requestResume(target *budget) {
	if target.waiters.length > 0 {
		s.resumeDeadline = min(s.resumeDeadline, s.config.Now())
	}
}

// resumeBudgets takes one waiter of each budget in turn, because budgets share the connections.
func (s *Service) resumeBudgets() {
	s.resumeDeadline = NoDeadline
	for skippedCount := 0; skippedCount < s.blockedBudgets.length; {
		target := s.blockedBudgets.first.value
		if target.waiters.length == 0 {
			target.link.unlinkEntry()
			continue
		}
		s.blockedBudgets.pushEntry(&target.link, target)
		if !s.hasRoom(target) {
			skippedCount++
			continue
		}
		skippedCount = 0
		entry := target.waiters.first
		entry.unlinkEntry()
		target.isResuming = true
		entry.value.resumeWork(s)
		target.isResuming = false
	}
}
