// Package reconfigure runs the steps that change a partition's configuration: propose, seal, promote, await and
// finalize.
package reconfigure

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The time for a promoted replica to become ready doubles with each failure from minPromoteTimeout to
	// maxPromoteTimeout.
	minPromoteTimeout = time.Second
	maxPromoteTimeout = 8 * time.Second
	// slowVoterTimeout is the time that a promotion or a stalled primary gets if its quorum needs a slow node.
	slowVoterTimeout = 5 * time.Second
	// busyInterval is the time after a node's last answer for which it counts as working through a backlog.
	busyInterval = 500 * time.Millisecond
	// The first ImmediateRetryCount failed attempts are repeated at once. The delay of later ones doubles from
	// minRetryDelay to maxRetryDelay.
	ImmediateRetryCount = 2
	minRetryDelay       = 25 * time.Millisecond
	maxRetryDelay       = 2 * time.Second
	// FailureMemory is the time after which a partition's failures are forgotten.
	FailureMemory = 30 * time.Second
)

// Reconfigurer drives each partition's attempt from its proposal to its finalization.
type Reconfigurer struct {
	term     *view.Term
	work     *view.WorkQueue
	lists    *view.StoreLists
	nodes    *view.NodeSet
	tables   *view.TableSet
	sender   *view.Sender
	selector *promotion.Selector
	window   *Window
	stalls   *StallLimiter

	observer Observer
}

func NewReconfigurer(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, selector *promotion.Selector, window *Window, stalls *StallLimiter, observer Observer,
) *Reconfigurer {
	return &Reconfigurer{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender, selector: selector,
		window: window, stalls: stalls, observer: observer,
	}
}

// Observer receives the measurements by which copies and moves are paced.
type Observer interface {
	RecordPlannedDuration(duration time.Duration)
	// RecordCompletedCopy is called when the learner of p becomes a voter.
	RecordCompletedCopy(p *view.Partition)
}

// ProposeRecord writes next with a new pending number, which supersedes any earlier one.
func (rc *Reconfigurer) ProposeRecord(p *view.Partition, next state.PartitionRecord, a *view.Attempt) {
	if a.Reason == view.ReasonRecover && !p.Task.HasSkippedNumbers {
		rc.skipNumbers(p, &next)
	}
	number := rc.term.TakeNumber(&next)
	next.EditChange().PendingNumber = number
	t := rc.work.GetTask(p)
	rc.window.entries = append(rc.window.entries, windowEntry{p, a})
	a.StartTime = rc.term.Now
	t.Attempt = a
	t.Status = nil
	t.MoveTarget = 0
	t.StallTime = view.Never
	rc.tables.WriteRecord(p, next)
}

// RetryAttempt proposes the current voters again, unless they cannot elect a primary: sealing them would then only
// depose a primary that the manager cannot see.
func (rc *Reconfigurer) RetryAttempt(p *view.Partition, why view.Reason) {
	if !p.HasQuorum(rc.nodes.IsReachable) && !rc.CanRebuild(p) {
		return
	}
	if t := p.Task; t != nil && t.FailureCount > ImmediateRetryCount {
		// Except under overload, the delay counts from the start of the failed attempt, and so does not add to a
		// timeout.
		start := t.FailureTime
		if t.Attempt != nil && !rc.stalls.AreStallsWidespread() {
			start = min(start, t.Attempt.StartTime)
		}
		if deadline := start + retry.DoubleDelay(minRetryDelay, t.FailureCount-ImmediateRetryCount, maxRetryDelay); rc.term.Now < deadline {
			rc.work.WakeAt(p, deadline)
			return
		}
	}
	if rc.window.countUsableSlots(GetFailureRank(p)) <= 0 {
		rc.window.enqueueForSlot(p)
		return
	}
	next := p.PartitionRecord
	a := &view.Attempt{Reason: why}
	if !next.IsJoint {
		next.EditChange().PendingVoters = nil
	}
	if why == view.ReasonRetry && (rc.nodes.HasPrimary(p) || p.Number == id.InitialNumber) &&
		!rc.nodes.GetNode(p.Primary).IsUnreliable(rc.term.Now) {
		a.Preferred = p.Primary
	}
	rc.ProposeRecord(p, next, a)
}

// RecordFailure delays the partition's next attempts. If failedNode is not 0, they avoid that node as the primary.
func (rc *Reconfigurer) RecordFailure(p *view.Partition, failedNode id.Node) {
	t := p.Task
	t.FailureCount++
	t.ConsecutiveFailureCount++
	t.FailureTime = rc.term.Now
	if failedNode != 0 {
		t.FailedPrimaries = append(slices.DeleteFunc(t.FailedPrimaries,
			func(n id.Node) bool { return n == failedNode }), failedNode)
		rc.nodes.PenalizeNode(rc.nodes.GetNode(failedNode))
	}
}

func (rc *Reconfigurer) failAttempt(p *view.Partition, failedNode id.Node, cause string) {
	rc.term.LogStep(p, "reconfiguration failed", "cause", cause)
	p.Task.Attempt.HasFailed = true
	rc.RecordFailure(p, failedNode)
	rc.RetryAttempt(p, view.ReasonRetry)
}

// AdvanceAttempt drives the pending configuration from its applied proposal to its finalization.
func (rc *Reconfigurer) AdvanceAttempt(p *view.Partition) {
	a := rc.work.GetTask(p).Attempt
	switch {
	case a != nil && a.IsReady && !slices.Contains(p.GetNewVoters(), a.Primary):
		a.IsReady = false
		rc.failAttempt(p, 0, "a new voter can take over from the outgoing one")
	case a != nil && a.IsReady:
		rc.finalizeConfiguration(p, a)
	case a == nil || a.HasFailed:
		rc.RetryAttempt(p, view.ReasonRetry)
	case a.Primary.Replica != 0:
		rc.awaitReady(p, a)
	case len(p.Voters) == 0:
		rc.discoverConfiguration(p, a)
	default:
		if a.Answers == nil {
			rc.term.LogStep(p, "proposal committed")
			a.SealTime = rc.term.Now
		}
		rc.sealReplicas(p, a, p.Voters, p.Voters)
		rc.sealReplicas(p, a, p.PendingVoters, nil)
		rc.tryPromotion(p, a)
	}
}

// sealReplicas sends SEAL to those of members that have not answered. An initial member that has missed every earlier
// SEAL is created with creationVoters, which must be the voters of a configuration that was once current, or nil.
func (rc *Reconfigurer) sealReplicas(p *view.Partition, a *view.Attempt, members, creationVoters []state.Member) {
	for _, m := range members {
		s := view.FindAnswer(a.Answers, m)
		if s == nil {
			a.Answers = append(a.Answers, view.Answer{Member: m})
			s = &a.Answers[len(a.Answers)-1]
		}
		origin, isCreatable := p.FindCreation(m)
		isAbsent := s.Response != nil && s.Response.ReplicaId == 0
		if s.LacksOrigin && isAbsent && isCreatable {
			*s = view.Answer{Member: m}
		}
		if s.Response != nil {
			// A later process refuses the PROMOTE, and that would cost the partition its sealed waits.
			s.Response.Promotable = s.Response.Promotable && s.Incarnation == rc.nodes.GetNode(m.Node).Condition.Incarnation
			continue
		}
		rc.sender.SendWithBackoff(p, m, &s.Seal, func() *wire.ReplicaCommand {
			command := &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(p.PendingNumber), RecoveryCount: p.RecoveryCount}
			command.IsSoleVoter = p.RecoveryCount > 0 && len(p.Voters) == 1 && p.PendingVoters == nil
			s.LacksOrigin = m.Replica.IsInitial() && !isCreatable
			if isCreatable && creationVoters != nil {
				command.ReplacesTombstone = p.IsRestartingEmpty
				command.Configuration = rc.makeInitialConfiguration(p, creationVoters, origin)
			}
			return command
		})
	}
}

func (rc *Reconfigurer) makeInitialConfiguration(p *view.Partition, voters []state.Member, origin *wire.Split) *wire.Configuration {
	return &wire.Configuration{
		Number: uint64(id.InitialNumber), NewVoters: state.EncodeMembers(voters), Table: p.Table.GetCommittedInfo(),
		RecoveryCount: max(p.RecoveryCount, origin.GetRecoveryCount(), rc.lists.GetInheritedRecoveryCount(p)), Origin: origin,
	}
}

// CreateChildReplicas makes the reachable initial members of p clone their parent, although p may lack a quorum.
func (rc *Reconfigurer) CreateChildReplicas(p *view.Partition) {
	origin := p.Table.GetRecordedOrigin(p.ID.GetIndex())
	voters := state.ListChildVoters(origin)
	for _, m := range voters {
		if rc.nodes.IsReachable(m) && (len(p.Voters) == 0 || slices.Contains(p.Voters, m)) {
			rc.sender.SendCommand(p, m, &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_SEAL, Configuration: rc.makeInitialConfiguration(p, voters, origin),
				Number: uint64(max(p.Number, p.PendingNumber, id.MakeNumber(rc.term.GetGeneration(), 0))), RecoveryCount: p.RecoveryCount,
			})
		}
	}
}

// finalizeConfiguration makes the pending configuration current. The primary is told once that is applied.
func (rc *Reconfigurer) finalizeConfiguration(p *view.Partition, a *view.Attempt) {
	rc.term.LogStep(p, "primary ready")
	if a.Reason.IsPlanned() {
		rc.observer.RecordPlannedDuration(rc.term.Now - a.StartTime)
	}
	t := p.Task
	next := p.PartitionRecord
	next.Number = p.PendingNumber
	next.Voters = p.GetNewVoters()
	next.RecoveryCount = getRecoveryCount(a, p)
	next.ForkCounter = rc.getForkCounter(p, a)
	next.Primary = a.Primary.Node
	next.Incarnation = a.Incarnation
	next.SettingsRevision = a.Table.SettingsRevision
	c := next.EditChange()
	c.PendingNumber = 0
	c.PendingVoters = nil
	c.IsJoint = false
	c.IsRestartingEmpty = false
	c.AwaitedLogs = nil
	message := rc.term.Commands.GetOpen().Message
	message.ReconfigurationCount++
	if slices.Contains(next.Voters, next.Learner) {
		next.ClearLearner()
		message.CopyCount++
		rc.observer.RecordCompletedCopy(p)
		t.Copy = view.CopyProgress{}
		t.CopyEvidenceExpiry = rc.term.Now + view.RedundancyLifetime
	}
	for _, m := range p.Voters {
		if !slices.Contains(next.Voters, m) {
			t.ObsoleteReplicas = append(t.ObsoleteReplicas, m)
		}
	}
	t.IsDeposed = false
	t.HasSkippedNumbers = false
	t.FailedPairs = nil
	t.ConsecutiveFailureCount = 0
	delete(rc.window.timeoutCounts, getNodePair(a))
	t.NeedsStatus = true
	t.PollTime = view.Never
	t.Status = nil
	t.InventoryResponses = nil
	rc.tables.WriteRecord(p, next)
}

func (rc *Reconfigurer) HandleAttemptResponse(p *view.Partition, sender state.Member, response *wire.ReplicaResponse) {
	a := p.Task.Attempt
	if response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED ||
		response.Type == wire.ResponseType_RESPONSE_TYPE_READY {
		rc.nodes.GetNode(sender.Node).ReadyTime = rc.term.Now
	}
	switch response.Type {
	case wire.ResponseType_RESPONSE_TYPE_READY:
		a.IsReady = a.IsReady || sender == a.Primary
	case wire.ResponseType_RESPONSE_TYPE_SEALED, wire.ResponseType_RESPONSE_TYPE_REFUSED:
		s := view.FindAnswer(a.Answers, sender)
		hasPrefetched := s.IsSealed() && response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED &&
			view.CompareLogs(response, s.Response) > 0
		if s != nil && s.Response == nil || hasPrefetched {
			s.Response, s.Incarnation = response, rc.nodes.GetNode(s.Node).Condition.Incarnation
			s.IsFirstPromise = s.IsFirstPromise || response.Promotable
			rc.tables.RecordConsistency(p, sender, response.Consistent && !response.Damaged || !s.IsSealed())
		} else if sender == a.Primary && response.Type == wire.ResponseType_RESPONSE_TYPE_REFUSED && !a.IsReady &&
			!a.HasFailed {
			rc.failPromotion(p, a, "the replica refused its promotion")
		}
	case wire.ResponseType_RESPONSE_TYPE_ABSENT:
		for index := range a.Answers {
			if s := &a.Answers[index]; s.Response == nil && view.IsReportedAbsent(s.Member, sender, response) {
				s.Response, s.Incarnation = response, rc.nodes.GetNode(s.Node).Condition.Incarnation
				rc.tables.RecordPresence(p, s.Member, false)
			}
		}
		if sender == a.Primary && response.Quarantine != nil && !a.IsReady && !a.HasFailed {
			rc.failAttempt(p, 0, "the promoted replica is quarantined")
		}
	}
}
