package dispatch

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

const (
	// MaxPermits bounds the workflows or outboxes of one pool that the schedule has started.
	MaxPermits = 2048
	// permitMargin is the number of free permits below which the schedule starts nothing.
	permitMargin = 256
	// A shard has one permit for each callBytesPerPermit of Config.MaxCallBytes, and at least MinShardPermits. Once they are
	// taken, only a pool with fewer than MinPoolPermits starts work.
	callBytesPerPermit              = 4 << 10
	MinShardPermits, MinPoolPermits = 4 * MaxPermits, 64
	// After MaxPoolFailures consecutive failed deliveries, a pool starts none for PoolPause.
	MaxPoolFailures = 64
	PoolPause       = time.Second
	// ResidentBalanceDelay lets a rollout or a restarting worker finish before Run functions are interrupted for balance.
	ResidentBalanceDelay = 10 * time.Second
	// maxMovesPerSweep bounds the Run functions that one worker loses in one sweep.
	maxMovesPerSweep = 64
	// MaxDormantPoolsPerSweep keeps the cost of a sweep independent of the number of types that clients have named.
	MaxDormantPoolsPerSweep = 64
)

// Waiter is an instance, an outbox or an item read that needs a worker or a budget.
type Waiter interface{ ResumeWork() }

// CallWaiter is a Waiter whose calls must not wait indefinitely for a worker.
type CallWaiter interface {
	// RefuseWaitingCalls is called by each sweep. It may move the waiter to the end of its list.
	RefuseWaitingCalls(now time.Duration)
}

// DueQueue is a queue of the schedule that waits for a worker or for permits.
type DueQueue interface {
	// ResumeWork must remove the queue from the pool's list.
	ResumeWork()
	GetLag() time.Duration
}

// PermitHolder is the partition of the work that holds a permit.
type PermitHolder interface {
	// IsStalled reports whether the partition lacks a quorum, or the space for the work of a pool of kind.
	IsStalled(kind record.PoolKind) bool
}

// Permit is held by an instance or an outbox that the schedule has started. The zero value is not held.
type Permit = intrusive.Link[PermitHolder]

// poolID separates the pools of different tables, because a worker may be restricted to some tables.
type poolID struct {
	table string
	key   record.PoolKey
	// isForRetries selects the pool of the outboxes whose last delivery has failed.
	isForRetries bool
}

// Pool holds the workers for one workflow type or sink, and the work that waits for them.
type Pool struct {
	poolID
	// Transfers is the budget of a pool of transfers.
	Transfers Budget

	dispatcher      *Dispatcher
	link, sweepLink intrusive.Link[*Pool]
	// referenceCount counts the queues, instances and outboxes.
	referenceCount int
	members        []*Member
	// loadSum is the sum of Member.load.
	loadSum   int
	waiters   intrusive.List[Waiter]
	dueQueues intrusive.List[DueQueue]
	// methodWaiters and runWaiters need a worker with a method or a Run function that no member has.
	methodWaiters, runWaiters intrusive.List[Waiter]
	permits                   intrusive.List[PermitHolder]
	// callBytes is the size of the calls that wait for a step or its result, by their method.
	callBytes map[string]int
	usage     *tableUsage
	// balanceTime is the time from which resident workflows move to a worker that has joined, or 0.
	balanceTime time.Duration

	failureCount int
	pausedUntil  time.Duration
	// contendedUntil is SweepInterval after the last resumption of dueQueues.
	contendedUntil time.Duration
	overdue        overdueState
}

// FindPool returns nil if the pool has no work in memory.
func (d *Dispatcher) FindPool(primary partition.Primary, key record.PoolKey, isForRetries bool) *Pool {
	return d.pools[poolID{primary.GetTable().GetName(), key, isForRetries}]
}

// LoadPool returns a pool of the primary's table. The next sweep removes a pool that has no reference.
func (d *Dispatcher) LoadPool(primary partition.Primary, key record.PoolKey, isForRetries bool) *Pool {
	identifier := poolID{primary.GetTable().GetName(), key, isForRetries}
	pool := d.pools[identifier]
	if pool == nil {
		if d.tables[identifier.table] == nil {
			d.tables[identifier.table] = &tableUsage{}
		}
		pool = &Pool{poolID: identifier, dispatcher: d, usage: d.tables[identifier.table]}
		pool.Transfers.pool = pool
		pool.usage.poolCount++
		d.pools[identifier] = pool
		d.poolList.PushLink(&pool.link, pool)
		pool.includeInSweeps()
		for candidate := range d.workerList.IterateValues() {
			candidate.joinPool(pool)
		}
	}
	pool.usage.tableID = primary.GetID().GetTable()
	return pool
}

// AcquirePool is LoadPool with a reference, which Pool.Release drops.
func (d *Dispatcher) AcquirePool(primary partition.Primary, key record.PoolKey, isForRetries bool) *Pool {
	pool := d.LoadPool(primary, key, isForRetries)
	pool.referenceCount++
	return pool
}

// Release drops a reference.
func (p *Pool) Release() {
	if p.referenceCount--; p.referenceCount == 0 {
		p.includeInSweeps()
		p.dispatcher.requestSweep()
	}
}

// GetKey returns the workflow type or the sink.
func (p *Pool) GetKey() record.PoolKey { return p.key }

// IsForRetries reports whether the pool holds the outboxes whose last delivery has failed.
func (p *Pool) IsForRetries() bool { return p.isForRetries }

func (p *Pool) includeInSweeps() {
	if !p.sweepLink.IsIn(&p.dispatcher.sweptPools) {
		p.dispatcher.sweptPools.PushLink(&p.sweepLink, p)
	}
}

// LacksWorker reports whether the pool's work needs a worker and has none.
func (p *Pool) LacksWorker() bool { return len(p.members) == 0 && p.key.Kind != record.PoolOfTransfers }

// HasCapacity reports whether the schedule may start more of the pool's work.
func (p *Pool) HasCapacity() bool {
	d, permitCount := p.dispatcher, p.permits.GetLength()
	if permitCount >= MinPoolPermits && d.permitCount >= max(d.config.MaxCallBytes/callBytesPerPermit, MinShardPermits) {
		return false
	}
	now := d.config.Now()
	return permitCount+permitMargin <= MaxPermits && !p.LacksWorker() && now >= p.pausedUntil && !p.overdue.delaysRetries(now)
}

// IsContended reports whether due work waits in the schedule. A queue that has just been resumed may have more of it.
func (p *Pool) IsContended() bool {
	return p.dueQueues.GetLength() > 0 || p.contendedUntil != 0 && p.dispatcher.config.Now() < p.contendedUntil
}

// AcceptsNewWork reports whether work may start without a pass through the schedule, and overtake no earlier work.
func (p *Pool) AcceptsNewWork() bool { return p.dueQueues.GetLength() == 0 && p.HasCapacity() }

// AcquirePermit never fails. The caller has checked HasCapacity, or the work has started already.
func (p *Pool) AcquirePermit(permit *Permit, holder PermitHolder) {
	if !permit.IsLinked() {
		p.dispatcher.permitCount++
	}
	p.permits.PushLink(permit, holder)
}

// ReleasePermit ignores a permit that is not held.
func (p *Pool) ReleasePermit(permit *Permit) {
	if permit.IsLinked() {
		permit.Unlink()
		p.dispatcher.permitCount--
		p.resumeQueues()
	}
}

// CountFailure counts a failed delivery.
func (p *Pool) CountFailure() {
	if p.failureCount++; p.IsFailing() {
		p.pausedUntil = p.dispatcher.config.Now() + PoolPause
	}
}

// ClearFailures follows a successful delivery.
func (p *Pool) ClearFailures() { p.failureCount = 0 }

// IsFailing reports whether the last MaxPoolFailures deliveries have failed.
func (p *Pool) IsFailing() bool { return p.failureCount >= MaxPoolFailures }

// WaitForCapacity resumes queue once HasCapacity is true.
func (p *Pool) WaitForCapacity(link *intrusive.Link[DueQueue], queue DueQueue) {
	p.dueQueues.PushLink(link, queue)
	p.ReportWaiting()
}

// WaitForWorker resumes waiter when a worker joins.
func (p *Pool) WaitForWorker(link *intrusive.Link[Waiter], waiter Waiter) {
	p.waiters.PushLink(link, waiter)
	p.ReportWaiting()
}

// IsWaitingForWorker reports whether link is still where WaitForWorker has put it.
func (p *Pool) IsWaitingForWorker(link *intrusive.Link[Waiter]) bool { return link.IsIn(&p.waiters) }

// WaitForRunFunction resumes waiter when a worker with a Run function joins.
func (p *Pool) WaitForRunFunction(link *intrusive.Link[Waiter], waiter Waiter) {
	p.runWaiters.PushLink(link, waiter)
	p.discoverHandler("")
}

// WaitForMethod reports whether waiter waits for the discovery of a worker that has method, because current lacks it.
func (p *Pool) WaitForMethod(current *Member, method string, link *intrusive.Link[Waiter], waiter Waiter) bool {
	if !p.LacksMethod(current, method) || !p.discoverHandler(method) {
		return false
	}
	p.methodWaiters.PushLink(link, waiter)
	return true
}

// LacksMethod reports whether current, the best member for method, does not have it, while a worker that is not connected may.
func (p *Pool) LacksMethod(current *Member, method string) bool {
	// A worker need not list its methods.
	return len(current.Definition.Methods) > 0 && !current.supportsMethod(method) && p.dispatcher.config.DiscoverHandler != nil
}

func (p *Pool) discoverHandler(method string) (isPending bool) {
	if p.dispatcher.config.DiscoverHandler == nil {
		return false
	}
	p.includeInSweeps()
	p.dispatcher.requestSweep()
	return p.dispatcher.config.DiscoverHandler(p.table, p.key.Name, method)
}

// ReportWaiting requests a worker if the pool lacks one. Each sweep repeats that while work waits.
func (p *Pool) ReportWaiting() {
	p.includeInSweeps()
	p.requestWorker()
}

func (p *Pool) requestWorker() {
	p.dispatcher.requestSweep()
	if p.LacksWorker() {
		p.dispatcher.config.Output.RequestWorker(p.table, p.key)
	}
}

func (p *Pool) resumeQueues() {
	if p.dueQueues.GetLength() > 0 && p.HasCapacity() {
		p.contendedUntil = p.dispatcher.config.Now() + SweepInterval
		for due := range p.dueQueues.IterateValues() {
			due.ResumeWork()
		}
	}
}

// resumeWaiters resumes the waiters that are in the list now. Each one leaves the list or returns to its end.
func resumeWaiters(waiters *intrusive.List[Waiter]) {
	for count := waiters.GetLength(); count > 0 && waiters.GetLength() > 0; count-- {
		waiters.PopFirst().ResumeWork()
	}
}

func (p *Pool) resumeAfterJoin(hasRunFunction bool) {
	p.includeInSweeps()
	resumeWaiters(&p.waiters)
	resumeWaiters(&p.methodWaiters)
	if hasRunFunction {
		resumeWaiters(&p.runWaiters)
	}
	p.resumeQueues()
	if hasRunFunction && len(p.members) > 1 {
		p.balanceTime = p.dispatcher.config.Now() + ResidentBalanceDelay
		p.dispatcher.requestSweep()
	}
}

func (d *Dispatcher) sweepPools(now time.Duration) {
	for range min(d.dormantPools.GetLength(), MaxDormantPoolsPerSweep) {
		if dormant := d.dormantPools.PopFirst(); dormant.dueQueues.GetLength() > 0 {
			d.dormantPools.PushLink(&dormant.sweepLink, dormant)
			dormant.requestWorker()
		}
	}
	for pool := range d.sweptPools.IterateValues() {
		if pool.referenceCount == 0 {
			d.removePool(pool)
		} else {
			pool.sweepWaiters(now)
		}
	}
	if d.dormantPools.GetLength() > 0 {
		d.requestSweep()
	}
}

func (d *Dispatcher) removePool(pool *Pool) {
	for _, left := range pool.members {
		left.Worker.members = slices.DeleteFunc(left.Worker.members, func(candidate *Member) bool { return candidate == left })
	}
	delete(d.pools, pool.poolID)
	pool.link.Unlink()
	pool.sweepLink.Unlink()
	if pool.usage.poolCount--; pool.usage.poolCount == 0 {
		delete(d.tables, pool.table)
	}
}

func (p *Pool) sweepWaiters(now time.Duration) {
	if p.dueQueues.GetLength() > 0 {
		// A stalled partition must not block the schedules of the others. It starts no more work, so its memory stays
		// bounded.
		previousCount := p.permits.GetLength()
		p.permits.RemoveValues(func(holder PermitHolder) bool { return holder.IsStalled(p.key.Kind) })
		p.dispatcher.permitCount -= previousCount - p.permits.GetLength()
		p.resumeQueues()
	}
	if p.balanceTime != 0 && now >= p.balanceTime && p.balanceResidents() == 0 {
		p.balanceTime = 0
	}
	if p.balanceTime != 0 {
		p.dispatcher.requestSweep()
	}
	resumeWaiters(&p.methodWaiters)
	if p.runWaiters.GetLength() > 0 {
		p.discoverHandler("")
	}
	for _, waiter := range slices.Collect(p.waiters.IterateValues()) {
		if caller, hasCalls := waiter.(CallWaiter); hasCalls {
			caller.RefuseWaitingCalls(now)
		}
	}
	if p.waiters.GetLength() > 0 || p.dueQueues.GetLength() > 0 {
		p.ReportWaiting()
	}
	if p.LacksWorker() && p.waiters.GetLength() == 0 && p.referenceCount > 0 {
		p.dispatcher.dormantPools.PushLink(&p.sweepLink, p)
	}
}

// balanceResidents moves Run functions away from overloaded workers, and returns their number. Other activations move
// at their next step.
func (p *Pool) balanceResidents() (movedCount int) {
	for _, source := range p.members {
		var candidates []Handler
		for running := range source.Worker.tasks.IterateValues() {
			if handler, isHandler := running.Owner.(Handler); isHandler && handler.IsIdleRunOn(source) {
				if candidates = append(candidates, handler); len(candidates) == maxMovesPerSweep {
					break
				}
			}
		}
		for _, handler := range candidates {
			if workflow, _ := handler.GetSubject(); p.HasBetterMember(source, workflow.ID, Requirement{NeedsRun: true}, true) {
				handler.MoveActivation()
				movedCount++
			}
		}
	}
	return movedCount
}
