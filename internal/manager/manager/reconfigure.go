package manager

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The time for a promoted replica to become ready doubles with each failure from minPromoteTimeout to
	// maxPromoteTimeout.
	minPromoteTimeout = time.Second
	maxPromoteTimeout = 8 * time.Second
	// busyInterval is the time after a node's last answer for which it counts as working through a backlog.
	busyInterval = 500 * time.Millisecond
	// The first immediateRetryCount failed attempts are repeated at once. The delay of later ones doubles from
	// minRetryDelay to maxRetryDelay.
	immediateRetryCount = 2
	minRetryDelay       = 25 * time.Millisecond
	maxRetryDelay       = 2 * time.Second
	// failureMemory is the time after which a partition's failures are forgotten.
	failureMemory = 30 * time.Second
)

// Observer receives the measurements by which copies and moves are paced.
type Observer interface {
	RecordPlannedDuration(duration time.Duration)
	// RecordCompletedCopy is called when the learner of p becomes a voter.
	RecordCompletedCopy(p *partitionState)
}

// reason is why an attempt began.
type reason string

const (
	reasonCreate   reason = "create"
	reasonFailover reason = "failover"
	reasonStall    reason = "stalled primary"
	reasonRetry    reason = "retry"
	reasonRebuild  reason = "manager rebuild"
	reasonRecover  reason = "forced recovery"
	reasonMove     reason = "move primary"
	reasonMembers  reason = "change voters"
	reasonSettings reason = "change settings"
)

// isPlanned reports whether the partition had a working primary when the attempt began.
func (r reason) isPlanned() bool { return r == reasonMove || r == reasonMembers || r == reasonSettings }

// attempt is one run of the reconfiguration procedure, for the record's pending number. Only the Leader that proposed
// a number has its attempt, so no other promotes for it. An attempt promotes at most one replica; whatever goes wrong
// after that needs a new number.
type attempt struct {
	reason    reason
	startTime time.Duration
	// preferred is the node that should become the primary, or 0.
	preferred id.Node
	hasFailed bool

	// slots has an entry for each replica to seal. It is empty until the proposal is applied.
	slots []slot
	// quorumTime is when a primary could first be chosen, or 0.
	quorumTime time.Duration
	// awaitedVoters lists the voters for which the attempt waits because other replicas are in doubt.
	awaitedVoters []replicaMember
	// clearedWaits are the sealed waits that the attempt has removed from the record. They hold until its promotion.
	clearedWaits []sealedWait

	// The fields below are set by the promotion.
	primary     replicaMember
	incarnation uint64
	source      slot
	table       *wire.Table
	promoteTime time.Duration
	// readyTimeout is the time for the promoted replica to become ready.
	readyTimeout time.Duration
	promotion    resender
	isReady      bool
	// isUnverified is true if the log of source may lack committed entries.
	isUnverified bool
}

// slot is a replica and its answer.
type slot struct {
	replicaMember
	// response is nil until the replica answers.
	response       *wire.ReplicaResponse
	seal, prefetch resender
}

// takeNumber returns the next unused number of r.
func (l *Leader) takeNumber(r *partitionRecord) id.ConfigurationNumber {
	r.counter++
	return id.MakeNumber(l.getGeneration(), r.counter)
}

// proposeRecord writes next with a new pending number, which supersedes any earlier one.
func (l *Leader) proposeRecord(p *partitionState, next partitionRecord, a *attempt) {
	number := l.takeNumber(&next)
	next.editChange().pendingNumber = number
	t := l.getTask(p)
	l.window.slots = append(l.window.slots, windowSlot{p, a})
	a.startTime = l.now
	t.attempt = a
	t.status = nil
	t.moveTarget = 0
	t.stallTime = never
	l.writeRecord(p, next)
}

// retryAttempt proposes the current voters again, unless they cannot elect a primary: sealing them would then only depose a
// primary that the manager cannot see.
func (l *Leader) retryAttempt(p *partitionState, why reason) {
	if !p.hasQuorum(l.isReachable) && !l.canRebuild(p) {
		return
	}
	if t := p.task; t != nil && t.failureCount > immediateRetryCount {
		// Except under overload, the delay counts from the start of the failed attempt, and so does not add to a timeout.
		start := t.failureTime
		if t.attempt != nil && !l.areStallsWidespread() {
			start = min(start, t.attempt.startTime)
		}
		if deadline := start + retry.DoubleDelay(minRetryDelay, t.failureCount-immediateRetryCount, maxRetryDelay); l.now < deadline {
			l.wakeAt(p, deadline)
			return
		}
	}
	if l.countUsableSlots(p.getFailureRank()) <= 0 {
		l.enqueueForSlot(p)
		return
	}
	next := p.partitionRecord
	a := &attempt{reason: why}
	if !next.isJoint {
		next.editChange().pendingVoters = nil
	}
	if why == reasonRetry && (l.hasPrimary(p) || p.number == id.InitialNumber) && !l.getNode(p.primary).isUnreliable(l.now) {
		a.preferred = p.primary
	}
	l.proposeRecord(p, next, a)
}

// recordFailure delays the partition's next attempts. If failedNode is not 0, they avoid that node as the primary.
func (l *Leader) recordFailure(p *partitionState, failedNode id.Node) {
	t := p.task
	t.failureCount++
	t.consecutiveFailureCount++
	t.failureTime = l.now
	if failedNode != 0 {
		t.failedPrimaries = append(slices.DeleteFunc(t.failedPrimaries, func(n id.Node) bool { return n == failedNode }), failedNode)
		l.penalizeNode(l.getNode(failedNode))
	}
}

func (l *Leader) failAttempt(p *partitionState, failedNode id.Node, cause string) {
	l.logStep(p, "reconfiguration failed", "cause", cause)
	p.task.attempt.hasFailed = true
	l.recordFailure(p, failedNode)
	l.retryAttempt(p, reasonRetry)
}

// advanceAttempt drives the pending configuration from its applied proposal to its finalization.
func (l *Leader) advanceAttempt(p *partitionState) {
	a := l.getTask(p).attempt
	switch {
	case a != nil && a.isReady:
		l.finalizeConfiguration(p, a)
	case a == nil || a.hasFailed:
		l.retryAttempt(p, reasonRetry)
	case a.primary.replica != 0:
		l.awaitReady(p, a)
	case len(p.voters) == 0:
		l.discoverConfiguration(p, a)
	default:
		if a.slots == nil {
			l.logStep(p, "proposal committed")
		}
		l.sealReplicas(p, a, p.voters, p.voters)
		l.sealReplicas(p, a, p.pendingVoters, nil)
		l.tryPromotion(p, a)
	}
}

// sealReplicas sends SEAL to those of members that have not answered. An initial member that has missed every earlier SEAL is
// created with creationVoters, which must be the voters of a configuration that was once current, or nil.
func (l *Leader) sealReplicas(p *partitionState, a *attempt, members, creationVoters []replicaMember) {
	for _, m := range members {
		s := findSlot(a.slots, m)
		if s == nil {
			a.slots = append(a.slots, slot{replicaMember: m})
			s = &a.slots[len(a.slots)-1]
		}
		if s.response != nil {
			continue
		}
		l.sendWithBackoff(p, m, &s.seal, func() *wire.ReplicaCommand {
			command := &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(p.pendingNumber), RecoveryCount: p.recoveryCount}
			if m.replica.IsInitial() && creationVoters != nil {
				command.ReplacesTombstone = p.isRestartingEmpty
				command.Configuration = &wire.Configuration{
					Number: uint64(id.InitialNumber), NewVoters: encodeMembers(creationVoters), Table: p.table.getCommittedInfo(),
					RecoveryCount: p.recoveryCount,
				}
			}
			return command
		})
	}
}

func findSlot(slots []slot, m replicaMember) *slot {
	for index := range slots {
		if slots[index].replicaMember == m {
			return &slots[index]
		}
	}
	return nil
}

func (s *slot) getResponse() *wire.ReplicaResponse {
	if s == nil {
		return nil
	}
	return s.response
}

func (l *Leader) promotePair(p *partitionState, a *attempt, choice pairChoice) {
	primary, source := choice.primary, choice.source
	l.logStep(p, "quorum sealed", "primary", l.getNode(primary.node).record.Name, "source", l.getNode(source.node).record.Name)
	a.isUnverified = l.mayLackEntries(p, a, source)
	if a.isUnverified && a.reason != reasonRecover {
		l.options.Logger.Warn("a failover rests on a replica in doubt", "partition", p.getName(),
			"silent_nodes", l.listNames(l.listPossibleHolders(a, source, p.voters)))
	}
	a.source = *source
	a.table = p.table.getCommittedInfo()
	a.primary = primary.replicaMember
	a.promoteTime = l.now
	// The failures of other pairs say little about this one, and no timeout may outlast the wait that permits another source.
	doublingCount := min(p.task.failureCount, p.task.countPairFailures(choice.pair)+1)
	a.readyTimeout = retry.DoubleDelay(minPromoteTimeout, doublingCount, maxPromoteTimeout)
	if choice.delayedSource != nil {
		a.readyTimeout = min(a.readyTimeout, max(minPromoteTimeout, choice.deadline-l.now))
	}
	a.incarnation = l.getNode(primary.node).condition.incarnation
	a.slots = nil
	l.awaitReady(p, a)
}

func (l *Leader) awaitReady(p *partitionState, a *attempt) {
	n := l.getNode(a.primary.node)
	deadline := max(a.promoteTime+a.readyTimeout, min(n.readyTime+busyInterval, a.promoteTime+maxPromoteTimeout))
	switch {
	case !l.isReachable(a.primary) || n.condition.incarnation != a.incarnation:
		l.failAttempt(p, 0, "the promoted replica is down or has restarted")
	case !l.isReachable(a.source.replicaMember):
		l.failAttempt(p, 0, "the source is down")
	case !p.isJoint && p.pendingVoters != nil && !hasMajority(p.pendingVoters, l.isReachable):
		l.failAttempt(p, 0, "the new voters have lost their majority")
	case l.now < deadline:
		l.wakeAt(p, deadline)
		l.sendWithBackoff(p, a.primary, &a.promotion, func() *wire.ReplicaCommand { return l.makePromotion(p, a) })
	case p.hasQuorum(l.isReachable):
		l.window.timeoutCounts[a.getNodePair()]++
		l.failPromotion(p, a, "the promoted replica did not become ready")
	default:
		l.failAttempt(p, 0, "the voters have lost their majority")
	}
}

func (l *Leader) makePromotion(p *partitionState, a *attempt) *wire.ReplicaCommand {
	return &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Number: uint64(p.pendingNumber),
		Unverified: a.isUnverified, Lineage: &wire.Lineage{RecoveryCount: a.getRecoveryCount(p), Forks: a.source.response.Configuration.GetForks()},
		Source: a.source.encodeMember(), LastNumber: a.source.response.LastNumber, LastIndex: a.source.response.LastIndex,
		Configuration: &wire.Configuration{
			Number: uint64(p.pendingNumber), OldVoters: encodeMembers(p.voters), NewVoters: encodeMembers(p.getNewVoters()),
			PrimaryNodeId: uint64(a.primary.node), Table: a.table, RecoveryCount: a.getRecoveryCount(p),
		},
	}
}

// getRecoveryCount never falls below the count in the source's log, so no version is reused.
func (a *attempt) getRecoveryCount(p *partitionState) uint32 {
	return max(p.recoveryCount, a.source.response.Configuration.GetRecoveryCount())
}

// finalizeConfiguration makes the pending configuration current. The primary is told once that is applied.
func (l *Leader) finalizeConfiguration(p *partitionState, a *attempt) {
	l.logStep(p, "primary ready")
	if a.reason.isPlanned() {
		l.observer.RecordPlannedDuration(l.now - a.startTime)
	}
	t := p.task
	next := p.partitionRecord
	next.number = p.pendingNumber
	next.voters = p.getNewVoters()
	next.recoveryCount = a.getRecoveryCount(p)
	next.primary = a.primary.node
	next.incarnation = a.incarnation
	next.settingsRevision = a.table.SettingsRevision
	c := next.editChange()
	c.pendingNumber = 0
	c.pendingVoters = nil
	c.isJoint = false
	c.isRestartingEmpty = false
	message := l.commands.getOpen().message
	message.ReconfigurationCount++
	if slices.Contains(next.voters, next.learner) {
		next.clearLearner()
		message.CopyCount++
		l.observer.RecordCompletedCopy(p)
		t.copy = copyProgress{}
		t.copyEvidenceExpiry = l.now + redundancyLifetime
	}
	for _, m := range p.voters {
		if !slices.Contains(next.voters, m) {
			t.obsoleteReplicas = append(t.obsoleteReplicas, m)
		}
	}
	t.isDeposed = false
	t.failedPairs = nil
	t.consecutiveFailureCount = 0
	delete(l.window.timeoutCounts, a.getNodePair())
	t.needsStatus = true
	t.pollTime = never
	t.status = nil
	t.inventoryResponses = nil
	l.writeRecord(p, next)
}

// logStep logs the progress of the partition's attempt. The real-process tests use these messages as breakpoints.
func (l *Leader) logStep(p *partitionState, message string, details ...string) {
	if !l.options.Logger.Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	arguments := []any{"partition", p.getName(), "number", cmp.Or(p.pendingNumber, p.number).String(), "reason", string(p.task.attempt.reason)}
	for _, detail := range details {
		arguments = append(arguments, detail)
	}
	l.options.Logger.Debug(message, arguments...)
}
