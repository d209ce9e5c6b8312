package activation

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// poolKind is part of the storage format.
type poolKind byte

const (
	poolOfType poolKind = 'w'
	poolOfSink poolKind = 's'
	// poolOfTransfers carries messages to workflows of one type. It needs no worker.
	poolOfTransfers poolKind = 'm'
)

const (
	// maxPoolSlots bounds the workflows or outboxes of one pool that the schedule has started.
	maxPoolSlots = 8 * queueBatchSize
	// workerWaitTimeout is the time for which a call waits for a worker before the client is told to retry.
	workerWaitTimeout = time.Second
	// After maxPoolFailures consecutive failed deliveries, a pool starts no retry for poolPause.
	maxPoolFailures = 64
	poolPause       = time.Second
	// maxDormantPoolsPerSweep keeps the cost of a sweep independent of the number of types that clients have named.
	maxDormantPoolsPerSweep = 64
)

type poolKey struct {
	kind poolKind
	name string
}

// poolID separates the pools of different tables, because a worker may be restricted to some tables.
type poolID struct {
	table string
	key   poolKey
	// isForRetries selects the pool of the outboxes whose last delivery has failed. See retry_queue.go.
	isForRetries bool
}

// waiter is an instance, an outbox or an item read that needs a worker or a budget.
type waiter interface{ resumeWork(s *Service) }

// pool holds the workers for one workflow type or sink, and the work that waits for them.
type pool struct {
	poolID
	link, sweepLink link[*pool]
	// referenceCount counts the queues, instances and outboxes.
	referenceCount int
	members        []*poolMember
	// loadSum is the sum of member.load.
	loadSum   int
	waiters   list[waiter]
	dueQueues list[*queue]
	// methodWaiters and runWaiters need a worker with a method or a Run function that no member has.
	methodWaiters, runWaiters list[waiter]
	// slots are held by the instances and outboxes that the schedule has started.
	slots list[*primaryState]
	// callBytes is the size of the calls that wait for a step or its result, by their method.
	callBytes map[string]int
	usage     *tableUsage
	// transfers is the budget of a pool of transfers.
	transfers budget
	// balanceTime is the time from which resident workflows move to a worker that has joined, or 0.
	balanceTime time.Duration

	failureCount int
	pausedUntil  time.Duration
}

// poolMember is a worker's membership in a pool.
type poolMember struct {
	worker *worker
	pool   *pool
	// definition is nil for a sink.
	definition *keelsonv1.WorkflowType
	// load counts the live activations, or the deliveries in progress.
	load    int
	removed bool
	// A sink uses messages only.
	messages, reads budget
	// calls has a budget for Run tasks, their steps and unknown methods, and then one for each method of definition.
	calls []budget
	// precedingMessages is for the messages that a call waits for.
	precedingMessages budget
}

func newPoolMember(owner *worker, target *pool, definition *keelsonv1.WorkflowType) *poolMember {
	m := &poolMember{worker: owner, pool: target, definition: definition, calls: make([]budget, 1+len(definition.GetMethods()))}
	m.messages, m.reads = budget{member: m, usage: target.usage}, budget{member: m, usage: target.usage}
	m.precedingMessages = budget{member: m, usage: target.usage, isForCalls: true}
	for index := range m.calls {
		m.calls[index] = budget{member: m, usage: target.usage, isForCalls: index > 0}
	}
	return m
}

// selectBudget returns the budget of a Run task if isRun is set, and otherwise that of next.
func (w *instance) selectBudget(next work, isRun bool) *budget {
	switch {
	case isRun:
		return &w.member.calls[0]
	case next.call != nil:
		return w.member.getCallBudget(next.call.method)
	default:
		return w.selectMessageBudget()
	}
}

// selectMessageBudget keeps a message that precedes a call out of poolMember.messages, because the handlers that hold
// that budget may wait for the call.
func (w *instance) selectMessageBudget() *budget {
	switch first, hasCall := w.calls.getFirst(); {
	case !hasCall:
		return &w.member.messages
	case w.member.getCallBudget(first.method).isForCalls:
		return &w.member.precedingMessages
	default:
		return &w.member.calls[0]
	}
}

func (m *poolMember) getCallBudget(method string) *budget {
	return &m.calls[1+slices.Index(m.definition.Methods, method)]
}

func (m *poolMember) addLoad(delta int) {
	if !m.removed {
		m.load += delta
		m.pool.loadSum += delta
	}
}

// supportsMethod reports whether the worker has a handler for method. Every member supports the empty method.
func (m *poolMember) supportsMethod(method string) bool {
	return method == "" || slices.Contains(m.definition.GetMethods(), method)
}

func (s *Service) loadPool(primary *primaryState, key poolKey, isForRetries bool) *pool {
	identifier := poolID{primary.GetTable().GetName(), key, isForRetries}
	result := s.pools[identifier]
	if result == nil {
		if s.tables[identifier.table] == nil {
			s.tables[identifier.table] = &tableUsage{}
		}
		result = &pool{poolID: identifier, usage: s.tables[identifier.table]}
		result.transfers.usage = result.usage
		result.usage.poolCount++
		s.pools[identifier] = result
		s.poolList.pushEntry(&result.link, result)
		s.includeInSweeps(result)
		for candidate := range s.workerList.iterateValues() {
			candidate.joinPool(result)
		}
	}
	result.usage.tableID = primary.GetID().GetTable()
	return result
}

// releasePool drops a reference. The next sweep removes a pool that has none.
func (s *Service) releasePool(target *pool) {
	target.referenceCount--
	if target.referenceCount == 0 {
		s.includeInSweeps(target)
		s.requestSweep()
	}
}

func (s *Service) includeInSweeps(target *pool) {
	if target.sweepLink.owner != &s.sweptPools {
		s.sweptPools.pushEntry(&target.sweepLink, target)
	}
}

func (p *pool) lacksWorker() bool { return len(p.members) == 0 && p.key.kind != poolOfTransfers }

// hasCapacity reports whether the schedule may start another batch of the pool's work.
func (p *pool) hasCapacity(now time.Duration) bool {
	return p.slots.length+queueBatchSize <= maxPoolSlots && !p.lacksWorker() && now >= p.pausedUntil
}

// acceptsNewWork reports whether work may start without a pass through the schedule, and overtake no earlier work.
func (p *pool) acceptsNewWork(now time.Duration) bool {
	return p.dueQueues.length == 0 && p.hasCapacity(now)
}

// chooseMember returns the member with the lowest load, among those that meet required best, or nil. Every second retry of a
// message takes the next of those instead, because only some of them may have the code that it needs.
func (p *pool) chooseMember(workflowID string, required requirement) *poolMember {
	var best *poolMember
	bestShortfall := 0
	// A prime stride visits every member, and separates those that have joined together.
	const retryStride = 1_000_003
	offset := xxh3.HashString(workflowID)>>1 + uint64(required.failureCount/2)*retryStride
	usesLoad := required.failureCount == 0 || required.failureCount%2 == 1
	for index := range p.members {
		candidate := p.members[(offset+uint64(index))%uint64(len(p.members))]
		shortfall := candidate.countShortfall(required)
		if best == nil || shortfall < bestShortfall || shortfall == bestShortfall && usesLoad && candidate.load < best.load {
			best = candidate
			bestShortfall = shortfall
		}
	}
	return best
}

// hasBetterMember reports whether an activation on current must move before its next task.
func (p *pool) hasBetterMember(current *poolMember, workflowID string, required requirement, balance bool) bool {
	if shortfall := current.countShortfall(required); shortfall > 0 {
		return p.chooseMember(workflowID, required).countShortfall(required) < shortfall
	}
	// The margin of 5% plus 2 activations keeps an even spread from moving anything.
	if !balance || (current.load-2)*len(p.members)*20 <= p.loadSum*21 {
		return false
	}
	return p.chooseMember(workflowID, required).load < current.load-1
}

func (s *Service) releaseSlot(target *pool, slot *link[*primaryState]) {
	if slot.owner != nil {
		slot.unlinkEntry()
		s.resumeQueue(target)
	}
}

// checkPrimaryCapacity returns CODE_OK if primary can start the pool's work. A delivery to a sink needs only the space of a delete.
func (p *pool) checkPrimaryCapacity(primary *primaryState) (code wire.Code) {
	if p.key.kind == poolOfSink {
		code, _ = primary.CheckDeleteCapacity()
	} else {
		code, _ = primary.CheckCapacity()
	}
	return code
}

// reclaimSlots keeps a partition without a quorum or without space from blocking the schedules of the others. That
// partition starts no more work, so its memory stays bounded.
func reclaimSlots(target *pool) {
	for slot := target.slots.first; slot != nil; {
		next := slot.next
		code := target.checkPrimaryCapacity(slot.value)
		if code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_RESOURCE_EXHAUSTED || slot.value.isConfirmationOverdue {
			slot.unlinkEntry()
		}
		slot = next
	}
}

// resumeQueue lets the next Tick run the pool's due queues, if the pool has capacity.
func (s *Service) resumeQueue(target *pool) {
	if target.dueQueues.length > 0 && target.hasCapacity(s.config.Now()) {
		for due := range target.dueQueues.iterateValues() {
			s.delayQueue(due, 0)
		}
	}
}

// resumeWaiters resumes the waiters that are in the list now. Each one leaves the list or returns to its end.
func (s *Service) resumeWaiters(waiters *list[waiter]) {
	for count := waiters.length; count > 0 && waiters.first != nil; count-- {
		entry := waiters.first
		entry.unlinkEntry()
		entry.value.resumeWork(s)
	}
}

// reportWaiting is called when work starts to wait in a pool, and by each sweep while it waits.
func (s *Service) reportWaiting(target *pool) {
	s.includeInSweeps(target)
	s.requestWorker(target)
}

func (s *Service) requestWorker(target *pool) {
	s.requestSweep()
	if !target.lacksWorker() {
		return
	}
	if target.key.kind == poolOfType {
		s.config.Output.RequestWorker(target.table, target.key.name, "")
	} else {
		s.config.Output.RequestWorker(target.table, "", target.key.name)
	}
}

func (s *Service) sweepPools(now time.Duration) {
	for range min(s.dormantPools.length, maxDormantPoolsPerSweep) {
		dormant := s.dormantPools.first.value
		dormant.sweepLink.unlinkEntry()
		if dormant.dueQueues.length > 0 {
			s.dormantPools.pushEntry(&dormant.sweepLink, dormant)
			s.requestWorker(dormant)
		}
	}
	for candidate := range s.sweptPools.iterateValues() {
		s.sweepPool(candidate, now)
	}
	if s.dormantPools.length > 0 {
		s.requestSweep()
	}
}

func (s *Service) sweepPool(target *pool, now time.Duration) {
	if target.referenceCount == 0 {
		for _, left := range target.members {
			left.worker.members = slices.DeleteFunc(left.worker.members, func(candidate *poolMember) bool { return candidate == left })
		}
		delete(s.pools, target.poolID)
		target.link.unlinkEntry()
		target.sweepLink.unlinkEntry()
		if target.usage.poolCount--; target.usage.poolCount == 0 {
			delete(s.tables, target.table)
		}
		return
	}
	if target.dueQueues.length > 0 {
		reclaimSlots(target)
		s.resumeQueue(target)
	}
	if target.balanceTime != 0 && now >= target.balanceTime && s.balanceResidents(target) == 0 {
		target.balanceTime = 0
	}
	if target.balanceTime != 0 {
		s.requestSweep()
	}
	s.sweepCapabilityWaiters(target)
	// refuseWaitingCalls can move a workflow to the end of the list.
	for _, entry := range slices.Collect(target.waiters.iterateValues()) {
		if workflow, isInstance := entry.(*instance); isInstance && workflow.calls.length > 0 {
			s.refuseWaitingCalls(workflow, now)
		}
	}
	if target.waiters.length > 0 || target.dueQueues.length > 0 {
		s.reportWaiting(target)
	}
	if target.lacksWorker() && target.waiters.length == 0 && target.referenceCount > 0 {
		s.dormantPools.pushEntry(&target.sweepLink, target)
	}
}

func (s *Service) refuseWaitingCalls(workflow *instance, now time.Duration) {
	for waiting := range workflow.calls.iterateValues() {
		if now-waiting.arrival < workerWaitTimeout {
			return
		}
		s.removeCall(waiting).respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE,
			fmt.Sprintf("no worker has registered the workflow type %q", workflow.key.workflowType)))
	}
	s.advanceWorkflow(workflow)
}
