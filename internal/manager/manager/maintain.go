package manager

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// pollInterval is the time between two status requests to a primary, and between two DELETE commands.
	pollInterval = time.Second
	// movePollInterval replaces pollInterval while the primary is to move.
	movePollInterval = 100 * time.Millisecond
	// moveTimeout is how long the move of a primary waits for its target to be caught up.
	moveTimeout = 5 * time.Second
	// catchUpTimeout is how long the handover of a stopping primary waits until all other voters are caught up, so that
	// they form a quorum at once.
	catchUpTimeout = 3 * time.Second
	// A stopping node's handovers are spread over handoverSpacing for each of its replicas, up to maxHandoverSpread.
	handoverSpacing, maxHandoverSpread = 20 * time.Millisecond, time.Second
)

// maintainPartition handles a partition that has a working primary. A planned reconfiguration pauses the partition, so it
// starts only on a status of the primary that shows it will be brief.
func (l *Leader) maintainPartition(p *partitionState) {
	if p.hasLearner() && !l.isLearnerUseful(p) {
		l.cancelLearner(p)
		return
	}
	_, needsCopy := l.findDeficit(p)
	l.repairs.setPriority(p, needsCopy && !p.hasLearner(), l.countComplete(p))
	isLeaving := l.mustMovePrimary(p)
	isHandoverDue := isLeaving && !l.postponeHandover(p)
	isResizing := p.hasLearner() || len(p.voters) > int(p.table.info.ReplicaCount)
	if p.task == nil && !isLeaving && !isResizing && !p.hasOutdatedSettings() {
		return
	}
	t := l.getTask(p)
	if t.moveTarget != 0 && (l.now >= t.moveDeadline || t.moveTarget == p.primary || !l.getNode(t.moveTarget).canLead()) {
		t.moveTarget = 0
	}
	if t.failureCount > 0 && l.now >= t.failureTime+failureMemory {
		t.failureCount = 0
		t.failedPrimaries = nil
		t.silentLearner = 0
	}
	if status := t.status; status != nil {
		t.status = nil
		t.needsStatus = !l.hasRecordedLearner(p, status)
		t.copy.updateSilence(l.now, status)
		t.copy.updateLoss(p.learner, status)
		if l.startPlannedChange(p, status, isHandoverDue) {
			return
		}
	}
	t.copyingVoters = slices.DeleteFunc(t.copyingVoters, func(m replicaMember) bool { return !slices.Contains(p.voters, m) })
	t.missingVoters = slices.DeleteFunc(t.missingVoters, func(m replicaMember) bool { return !slices.Contains(p.voters, m) })
	isChanging := isResizing || t.needsStatus || len(t.copyingVoters) > 0 || p.hasOutdatedSettings()
	switch {
	case isHandoverDue || t.moveTarget != 0:
		l.pollPrimary(p, movePollInterval)
	case isChanging:
		l.pollPrimary(p, pollInterval)
	}
	if !t.needsStatus {
		l.deleteObsoleteReplicas(p)
	}
	if t.failureCount > 0 {
		l.wakeAt(p, t.failureTime+failureMemory)
	} else if l.now < t.pinEnd {
		l.wakeAt(p, t.pinEnd)
	} else if !isLeaving && !isChanging && t.moveTarget == 0 && len(t.obsoleteReplicas)+len(t.abandonedReplicas) == 0 {
		l.releaseTask(p)
	}
}

// hasRecordedLearner reports whether the primary's learners are those of the record. If not, it corrects them.
func (l *Leader) hasRecordedLearner(p *partitionState, status *wire.ReplicaResponse) bool {
	var reported, recorded []replicaMember
	for _, follower := range status.Followers {
		if follower.Learner {
			reported = append(reported, decodeMember(follower.Member))
		}
	}
	if p.hasLearner() {
		recorded = []replicaMember{p.learner}
	}
	if slices.Equal(reported, recorded) {
		return true
	}
	l.sendCommand(p, p.getPrimaryMember(), &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Number: uint64(p.number), Learners: encodeMembers(recorded),
	})
	return false
}

// pollPrimary sends FINALIZE, whose answer is a status of the finalized primary however often it is repeated.
func (l *Leader) pollPrimary(p *partitionState, interval time.Duration) {
	t := p.task
	if deadline := t.pollTime + interval; l.now < deadline {
		l.wakeAt(p, deadline)
		return
	}
	t.pollTime = l.now
	l.wakeAt(p, l.now+interval)
	command := &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_FINALIZE, Number: uint64(p.number), VerifyData: t.needsVerification}
	command.ProbeFollowers = slices.ContainsFunc(p.voters, l.awaitsConnectedVoters)
	t.needsVerification = false
	if interval == pollInterval {
		l.sendLazyCommand(p, p.getPrimaryMember(), command)
	} else {
		l.sendCommand(p, p.getPrimaryMember(), command)
	}
	if p.hasLearner() && l.isReachable(p.learner) {
		l.inspectReplica(p, p.learner)
	}
}

// mustMovePrimary reports whether the primary's node is leaving, or refuses or delays writes that a quorum of
// others would take.
func (l *Leader) mustMovePrimary(p *partitionState) bool {
	c := &l.getNode(p.primary).condition
	isWritable := func(m replicaMember) bool { return l.isReachable(m) && !l.getNode(m.node).isFull }
	isFast := func(m replicaMember) bool { return isWritable(m) && !l.getNode(m.node).isSlow }
	return (c.isLeaving || c.isFull && p.hasQuorum(isWritable) || c.isSlow && p.hasQuorum(isFast)) &&
		l.canMovePrimary(p, p.primary)
}

// postponeHandover reports whether the primary's node is stopping and it is not yet the turn of p, which is then woken.
// If all partitions paused at once, their clients' searches would prolong every pause (journal/planned-restarts.md).
func (l *Leader) postponeHandover(p *partitionState) bool {
	n := l.getNode(p.primary)
	if !n.isStopping || l.now >= n.stoppingSince+maxHandoverSpread {
		return false
	}
	spacing := min(handoverSpacing, maxHandoverSpread/time.Duration(len(n.partitions)))
	startTime := n.stoppingSince + time.Duration(slices.Index(n.partitions, p))*spacing
	if l.now < startTime {
		l.wakeAt(p, startTime)
	}
	return l.now < startTime
}

// canMovePrimary reports whether p has a quorum, and a possible primary on another node than from.
func (l *Leader) canMovePrimary(p *partitionState, from id.Node) bool {
	return p.hasQuorum(l.isReachable) && slices.ContainsFunc(p.voters, func(m replicaMember) bool {
		return m.node != from && l.isComplete(p, m) && l.getNode(m.node).canLead()
	})
}

// startPlannedChange proposes a change of the voters or of the primary if one is due and status permits it.
func (l *Leader) startPlannedChange(p *partitionState, status *wire.ReplicaResponse, isLeaving bool) bool {
	t := p.task
	if t.failureCount > 0 && l.now < t.failureTime+retry.DoubleDelay(pollInterval/4, t.failureCount, failureMemory/2) {
		return false
	}
	isCaughtUp := func(m replicaMember) bool {
		return l.isReachable(m) && (m == p.getPrimaryMember() || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
			return decodeMember(f.Member) == m && f.CaughtUp && !f.Unresponsive
		}))
	}
	// The old quorum of a change needs only logs. A copy that waits for space may never end, so a learner does not wait for it.
	hasCurrentLog := func(m replicaMember) bool {
		return isCaughtUp(m) || p.hasLearner() && l.isReachable(m) && slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
			return decodeMember(f.Member) == m && f.CopyPaused && !f.Unresponsive
		})
	}
	if !hasMajority(p.voters, hasCurrentLog) {
		return false
	}
	voters := l.planRemovalOfMissing(p)
	if voters == nil {
		voters = l.planVoters(p, isCaughtUp)
	}
	if voters != nil && hasMajority(voters, isCaughtUp) && p.keepsUndamagedVoter(voters, status) {
		preferred := p.primary
		if !slices.Contains(voters, p.getPrimaryMember()) || isLeaving {
			preferred = l.chooseSuccessor(voters, p.primary, isCaughtUp)
		}
		next := p.partitionRecord
		next.editChange().pendingVoters = voters
		l.proposeRecord(p, next, &attempt{reason: reasonMembers, preferred: preferred})
		return true
	}
	if !hasMajority(p.voters, isCaughtUp) {
		return false
	}
	target := id.Node(0)
	primary := l.getNode(p.primary)
	isCatchingUp := primary.isStopping && l.now < primary.stoppingSince+catchUpTimeout &&
		countMembers(p.voters, isCaughtUp) < l.countComplete(p)
	if slices.ContainsFunc(p.voters, func(m replicaMember) bool { return m.node == t.moveTarget && isCaughtUp(m) }) {
		target = t.moveTarget
	} else if isLeaving && !isCatchingUp {
		target = l.chooseSuccessor(p.voters, p.primary, isCaughtUp)
	} else if len(status.DamagedRanges) > 0 {
		// The repair of a large range takes minutes, during which this primary refuses the calls for it.
		target = l.chooseSuccessor(p.voters, p.primary, func(m replicaMember) bool { return isCaughtUp(m) && l.isComplete(p, m) })
	}
	why := reasonMove
	// New settings leave a part of the window free, so that a failover never queues behind a large table.
	if target == 0 && p.hasOutdatedSettings() && l.hasSpareSlots(placementBatchSize+1) {
		target, why = p.primary, reasonSettings
	}
	if target != 0 {
		l.proposeRecord(p, p.partitionRecord, &attempt{reason: why, preferred: target})
	}
	return target != 0
}

// chooseSuccessor returns the caught up voter on another node than primary that has the fewest primaries, or 0.
func (l *Leader) chooseSuccessor(voters []replicaMember, primary id.Node, isCaughtUp func(replicaMember) bool) id.Node {
	var best *node
	for _, m := range voters {
		n := l.getNode(m.node)
		if m.node == primary || !isCaughtUp(m) || !n.canLead() || n.isFull && !l.getNode(primary).condition.isLeaving {
			continue
		}
		if best == nil || cmp.Or(orderTrueFirst(!n.isFull, !best.isFull), orderTrueFirst(!n.isSlow, !best.isSlow),
			orderTrueFirst(!n.isUnreliable(l.now), !best.isUnreliable(l.now)), n.PrimaryCount-best.PrimaryCount) < 0 {
			best = n
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}

// planVoters returns the voters that p should change to now, or nil. It chooses the voter to drop only now, so a copy
// that began for balance replaces a voter that has died since.
func (l *Leader) planVoters(p *partitionState, isCaughtUp func(replicaMember) bool) []replicaMember {
	replicaCount := int(p.table.info.ReplicaCount)
	voters := slices.Clone(p.voters)
	var learner []replicaMember
	if p.hasLearner() {
		if !isCaughtUp(p.learner) {
			return nil
		}
		learner = []replicaMember{p.learner}
		// A node's quarantined store leaves when its new store joins.
		voters = slices.DeleteFunc(voters, func(m replicaMember) bool { return m.node == p.learner.node })
	} else if len(voters) <= replicaCount {
		return nil
	}
	for len(voters)+len(learner) > replicaCount {
		// A resize that dropped draining voters in favor of those that are down could have no caught up majority.
		needsCaughtUp := len(learner) == 0 && countMembers(voters, isCaughtUp) <= replicaCount
		nodes := l.listLoads(nil, slices.Concat(voters, learner))
		surplus := slices.MinFunc(voters, func(a, b replicaMember) int {
			nodeA := l.getNode(a.node)
			nodeB := l.getNode(b.node)
			return cmp.Or(
				orderTrueFirst(needsCaughtUp && !isCaughtUp(a), needsCaughtUp && !isCaughtUp(b)),
				orderTrueFirst(l.isAbandoned(a), l.isAbandoned(b)),
				orderTrueFirst(nodeA.condition.evacuatesReplica(p), nodeB.condition.evacuatesReplica(p)),
				orderTrueFirst(a.replica == p.replaced, b.replica == p.replaced),
				orderTrueFirst(!isCaughtUp(a), !isCaughtUp(b)),
				placement.CountInRack(nodes, nodeB.Rack, nil)-placement.CountInRack(nodes, nodeA.Rack, nil),
				nodeB.CountReplicas()-nodeA.CountReplicas(),
			)
		})
		voters = slices.DeleteFunc(voters, func(m replicaMember) bool { return m == surplus })
	}
	return append(voters, learner...)
}

// listLoads appends the nodes of members to nodes.
func (l *Leader) listLoads(nodes []*placement.Node, members []replicaMember) []*placement.Node {
	for _, m := range members {
		nodes = append(nodes, &l.getNode(m.node).Node)
	}
	return nodes
}

func (l *Leader) sendDeleteCommand(p *partitionState, m replicaMember) {
	l.sendCommand(p, m, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE, Number: uint64(p.number),
		Lineage: &wire.Lineage{RecoveryCount: p.recoveryCount, Forks: p.redundancy.forks},
		Configuration: &wire.Configuration{
			Number: uint64(p.number), NewVoters: encodeMembers(p.voters), PrimaryNodeId: uint64(p.primary),
			Table: p.table.getCommittedInfo(), RecoveryCount: p.recoveryCount,
		},
	})
}
