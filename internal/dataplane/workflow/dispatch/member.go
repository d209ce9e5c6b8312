package dispatch

import (
	"slices"

	"github.com/zeebo/xxh3"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Member is a worker's membership in a pool.
type Member struct {
	Worker *Worker
	// Definition is nil for a sink.
	Definition *keelsonv1.WorkflowType
	// Retries is for the messages whose last attempt has timed out. A sink uses Messages only.
	Messages, Retries, Reads Budget

	pool *Pool
	// load counts the live activations, or the deliveries in progress.
	load      int
	isRemoved bool
	// calls has a budget for Run tasks, their steps and unknown methods, and then one for each method of Definition.
	calls []Budget
	// precedingMessages is for the messages that a call waits for.
	precedingMessages Budget
	slowAnswer        slowAnswer
}

func newMember(worker *Worker, pool *Pool, definition *keelsonv1.WorkflowType) *Member {
	m := &Member{Worker: worker, pool: pool, Definition: definition, calls: make([]Budget, 1+len(definition.GetMethods()))}
	m.Messages, m.Reads = Budget{member: m, pool: pool}, Budget{member: m, pool: pool}
	m.Retries = Budget{member: m, pool: pool, window: window{size: RetryWindow}}
	m.precedingMessages = Budget{member: m, pool: pool, isForCalls: true}
	for index := range m.calls {
		m.calls[index] = Budget{member: m, pool: pool, isForCalls: index > 0}
	}
	return m
}

// listTaskBudgets returns all budgets except Reads.
func (m *Member) listTaskBudgets() []*Budget {
	budgets := []*Budget{&m.precedingMessages}
	for index := range m.calls {
		budgets = append(budgets, &m.calls[index])
	}
	return append(budgets, &m.Messages, &m.Retries)
}

// IsRemoved reports whether the worker drains or is lost.
func (m *Member) IsRemoved() bool { return m.isRemoved }

// GetRunBudget returns the budget of Run tasks.
func (m *Member) GetRunBudget() *Budget { return &m.calls[0] }

// GetCallBudget returns the budget of the calls of method.
func (m *Member) GetCallBudget(method string) *Budget {
	return &m.calls[1+slices.Index(m.Definition.Methods, method)]
}

// GetPrecedingBudget returns the budget of a message that precedes a call of method. The handlers that hold Messages may
// wait for that call.
func (m *Member) GetPrecedingBudget(method string) *Budget {
	if m.GetCallBudget(method).isForCalls {
		return &m.precedingMessages
	}
	return m.GetRunBudget()
}

// AddLoad counts the start or the end of an activation or a delivery.
func (m *Member) AddLoad(delta int) {
	if !m.isRemoved {
		m.load += delta
		m.pool.loadSum += delta
	}
}

// EndActivation is AddLoad for the end of an activation.
func (m *Member) EndActivation(reason Reason) {
	if !m.isRemoved {
		m.pool.dispatcher.deactivations[reason]++
	}
	m.AddLoad(-1)
}

// supportsMethod reports whether the worker has a handler for method. Every member supports the empty method.
func (m *Member) supportsMethod(method string) bool {
	return method == "" || slices.Contains(m.Definition.GetMethods(), method)
}

// Requirement is what a workflow's next task needs of a worker. The zero value needs nothing.
//
// During a deployment, the workers of a type differ in their methods and in whether they have a Run function. A message
// that no worker supports fails on any of them, and such a call is refused. A Run function that no worker has waits, and its workflow stays
// resident: the node cannot tell a removed one from one whose workers are restarting.
type Requirement struct {
	Method   string
	NeedsRun bool
	// NeedsClock selects a worker with Worker.SendsClock. The owner of the task fails it rather than send it to another.
	NeedsClock bool
	// FailureCount counts the failures of the next message. It is 0 for a resident, which stays with its Run function.
	FailureCount uint32
}

// countShortfall is 0 for a member that meets required. A missing clock counts most, and a missing Run function least.
func (m *Member) countShortfall(required Requirement) (shortfall int) {
	if required.NeedsClock && !m.Worker.SendsClock() {
		shortfall += 4
	}
	if !m.supportsMethod(required.Method) {
		shortfall += 2
	}
	if required.NeedsRun && !m.Definition.Resident {
		shortfall++
	}
	return shortfall
}

// ChooseMember returns the member with the lowest load, among those that meet required best, or nil. Every second retry
// of a message takes the next of those instead, because only some of them may have the code that it needs.
func (p *Pool) ChooseMember(workflowID string, required Requirement) *Member {
	var best *Member
	bestShortfall := 0
	// A prime stride visits every member, and separates those that have joined together.
	const retryStride = 1_000_003
	offset := xxh3.HashString(workflowID)>>1 + uint64(required.FailureCount/2)*retryStride
	usesLoad := required.FailureCount == 0 || required.FailureCount%2 == 1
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

// HasBetterMember reports whether an activation on current must move before its next task.
func (p *Pool) HasBetterMember(current *Member, workflowID string, required Requirement, balance bool) bool {
	if shortfall := current.countShortfall(required); shortfall > 0 {
		return p.ChooseMember(workflowID, required).countShortfall(required) < shortfall
	}
	// The margin of 5% plus 2 activations keeps an even spread from moving anything.
	if !balance || (current.load-2)*len(p.members)*20 <= p.loadSum*21 {
		return false
	}
	return p.ChooseMember(workflowID, required).load < current.load-1
}

// LacksRunFunction reports whether the pool has workers, and none of them has a Run function.
func (p *Pool) LacksRunFunction() bool {
	for _, member := range p.members {
		if member.Definition.Resident {
			return false
		}
	}
	return len(p.members) > 0
}
