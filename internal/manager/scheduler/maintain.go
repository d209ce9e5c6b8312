// Package scheduler decides which replicas and primaries to create, move and delete, and when.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// PollInterval is the time between two status requests to a primary, and between two DELETE commands.
	PollInterval = time.Second
	// movePollInterval replaces PollInterval while the primary is to move.
	movePollInterval = 100 * time.Millisecond
	// MoveTimeout is how long the move of a primary waits for its target to be caught up.
	MoveTimeout = 5 * time.Second
	// catchUpTimeout is how long the handover of a stopping primary waits until all other voters are caught up, so that
	// they form a quorum at once.
	catchUpTimeout = 3 * time.Second
	// A stopping node's handovers are spread over handoverSpacing for each of its replicas, up to MaxHandoverSpread.
	handoverSpacing, MaxHandoverSpread = 20 * time.Millisecond, time.Second
)

// Maintainer follows the primaries of serving partitions. It starts planned changes, and deletes obsolete replicas.
type Maintainer struct {
	term         *view.Term
	work         *view.WorkQueue
	nodes        *view.NodeSet
	tables       *view.TableSet
	sender       *view.Sender
	window       *reconfigure.Window
	stalls       *reconfigure.StallLimiter
	repairQueue  *RepairQueue
	reconfigurer *reconfigure.Reconfigurer
	repairer     *Repairer
	redundancy   *RedundancyTracker
}

func NewMaintainer(
	term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender,
	window *reconfigure.Window, stalls *reconfigure.StallLimiter, repairQueue *RepairQueue,
	reconfigurer *reconfigure.Reconfigurer, repairer *Repairer, redundancy *RedundancyTracker,
) *Maintainer {
	return &Maintainer{
		term: term, work: work, nodes: nodeSet, tables: tables, sender: sender, window: window, stalls: stalls,
		repairQueue: repairQueue, reconfigurer: reconfigurer, repairer: repairer, redundancy: redundancy,
	}
}

// MaintainPartition handles a partition that has a working primary. A planned reconfiguration pauses the partition, so
// it starts only on a status of the primary that shows it will be brief.
func (mt *Maintainer) MaintainPartition(p *view.Partition) {
	if p.HasLearner() && !mt.repairer.isLearnerUseful(p) {
		mt.repairer.cancelLearner(p)
		return
	}
	_, needsCopy := mt.repairer.FindDeficit(p)
	mt.repairQueue.setPriority(p, needsCopy && !p.HasLearner(), mt.nodes.CountWorking(p))
	isLeaving := mt.mustMovePrimary(p)
	isHandoverDue := isLeaving && !mt.postponeHandover(p)
	isResizing := p.HasLearner() || len(p.Voters) > int(p.Table.Info.ReplicaCount)
	if p.Task == nil && !isLeaving && !isResizing && !p.HasOutdatedSettings() {
		return
	}
	t := mt.work.GetTask(p)
	if t.MoveTarget != 0 &&
		(mt.term.Now >= t.MoveDeadline || t.MoveTarget == p.Primary || !mt.nodes.GetNode(t.MoveTarget).CanLead()) {
		t.MoveTarget = 0
	}
	if t.FailureCount > 0 && mt.term.Now >= t.FailureTime+reconfigure.FailureMemory {
		t.FailureCount = 0
		t.FailedPrimaries = nil
	}
	if status := t.Status; status != nil {
		t.Status = nil
		t.NeedsStatus = !mt.hasRecordedLearner(p, status)
		t.Copy.UpdateLogStall(mt.term.Now, status, len(t.CopyingVoters) > 0)
		mt.repairer.movePrimaryOfStalledLearner(p)
		t.Copy.UpdateLoss(p.Learner, status)
		if mt.startPlannedChange(p, status, isHandoverDue) {
			return
		}
	}
	t.CopyingVoters = slices.DeleteFunc(t.CopyingVoters,
		func(m state.Member) bool { return !slices.Contains(p.Voters, m) })
	t.MissingVoters = slices.DeleteFunc(t.MissingVoters,
		func(m state.Member) bool { return !slices.Contains(p.Voters, m) })
	isChanging := isResizing || t.NeedsStatus || len(t.CopyingVoters) > 0 || p.HasOutdatedSettings()
	switch {
	case isHandoverDue || t.MoveTarget != 0:
		mt.pollPrimary(p, movePollInterval)
	case isChanging:
		mt.pollPrimary(p, PollInterval)
	}
	if !t.NeedsStatus {
		mt.deleteObsoleteReplicas(p)
	}
	if t.FailureCount > 0 {
		mt.work.WakeAt(p, t.FailureTime+reconfigure.FailureMemory)
	} else if mt.term.Now < t.PinEnd {
		mt.work.WakeAt(p, t.PinEnd)
	} else if stallEnd := t.StallTime + reconfigure.StallValidity; mt.term.Now < stallEnd {
		mt.work.WakeAt(p, stallEnd)
	} else if !isLeaving && !isChanging && t.MoveTarget == 0 && t.Split == nil &&
		len(t.ObsoleteReplicas)+len(t.AbandonedReplicas) == 0 {
		mt.work.ReleaseTask(p)
	}
}

// hasRecordedLearner reports whether the primary's learners are those of the record. If not, it corrects them.
func (mt *Maintainer) hasRecordedLearner(p *view.Partition, status *wire.ReplicaResponse) bool {
	var reported, recorded []state.Member
	for _, follower := range status.Followers {
		if follower.Learner {
			reported = append(reported, state.DecodeMember(follower.Member))
		}
	}
	if p.HasLearner() {
		recorded = []state.Member{p.Learner}
	}
	if slices.Equal(reported, recorded) {
		return true
	}
	mt.sender.SendCommand(p, p.GetPrimaryMember(), &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_SET_LEARNERS, Number: uint64(p.Number),
		Learners: state.EncodeMembers(recorded),
	})
	return false
}

// pollPrimary sends FINALIZE, whose answer is a status of the finalized primary however often it is repeated.
func (mt *Maintainer) pollPrimary(p *view.Partition, interval time.Duration) {
	t := p.Task
	if deadline := t.PollTime + interval; mt.term.Now < deadline {
		mt.work.WakeAt(p, deadline)
		return
	}
	t.PollTime = mt.term.Now
	mt.work.WakeAt(p, mt.term.Now+interval)
	command := &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_FINALIZE, Number: uint64(p.Number), VerifyData: t.NeedsVerification}
	command.ProbeFollowers = slices.ContainsFunc(p.Voters, mt.nodes.AwaitsConnectedVoters)
	t.NeedsVerification = false
	if interval == PollInterval {
		mt.sender.SendLazyCommand(p, p.GetPrimaryMember(), command)
	} else {
		mt.sender.SendCommand(p, p.GetPrimaryMember(), command)
	}
	if p.HasLearner() && mt.nodes.IsReachable(p.Learner) {
		mt.sender.InspectReplica(p, p.Learner)
	}
	mt.repairer.inspectCopyingVoters(p)
}

// mustMovePrimary reports whether the primary's node is leaving or disconnected, or refuses or delays writes that a quorum
// of others would take.
func (mt *Maintainer) mustMovePrimary(p *view.Partition) bool {
	c := &mt.nodes.GetNode(p.Primary).Condition
	isDisconnected := c.IsCutOff || mt.nodes.IsDisconnected(p, p.GetPrimaryMember())
	isWritable := func(m state.Member) bool { return mt.nodes.IsReachable(m) && !mt.nodes.GetNode(m.Node).IsFull }
	isFast := func(m state.Member) bool { return isWritable(m) && !mt.nodes.GetNode(m.Node).Condition.IsSlow }
	// Without a fast quorum, a move still takes the clients' requests off a slow node, as long as it overloads no other.
	hasRoom := func(m state.Member) bool {
		n := mt.nodes.GetNode(m.Node)
		return isFast(m) && n.CanLead() && n.HasRoomForPrimary()
	}
	// A move that needs the slow node itself pauses the partition for several of its delays, and its calls still wait for it.
	isOther := func(m state.Member) bool { return isWritable(m) && m.Node != p.Primary }
	return (c.IsLeaving || isDisconnected || c.IsFull && p.HasQuorum(isWritable) ||
		c.IsSlow && (p.HasQuorum(isFast) || p.HasQuorum(isOther) && slices.ContainsFunc(p.Voters, hasRoom))) &&
		mt.nodes.CanMovePrimary(p, p.Primary)
}

// postponeHandover reports whether the primary's node is stopping and it is not yet the turn of p, which is then woken.
// If all partitions paused at once, their clients' searches would prolong every pause (journal/planned-restarts.md).
func (mt *Maintainer) postponeHandover(p *view.Partition) bool {
	n := mt.nodes.GetNode(p.Primary)
	if !n.IsStopping || mt.term.Now >= n.StoppingSince+MaxHandoverSpread {
		return false
	}
	spacing := min(handoverSpacing, MaxHandoverSpread/time.Duration(len(n.Partitions)))
	startTime := n.StoppingSince + time.Duration(slices.Index(n.Partitions, p))*spacing
	if mt.term.Now < startTime {
		mt.work.WakeAt(p, startTime)
	}
	return mt.term.Now < startTime
}

// startPlannedChange proposes a change of the voters or of the primary if one is due and status permits it.
func (mt *Maintainer) startPlannedChange(p *view.Partition, status *wire.ReplicaResponse, isLeaving bool) bool {
	t := p.Task
	if t.FailureCount > 0 &&
		mt.term.Now < t.FailureTime+retry.DoubleDelay(PollInterval/4, t.FailureCount, reconfigure.FailureMemory/2) {
		return false
	}
	isCaughtUp := func(m state.Member) bool {
		return mt.nodes.IsReachable(m) &&
			(m == p.GetPrimaryMember() || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
				return state.DecodeMember(f.Member) == m && f.CaughtUp && !f.Unresponsive
			}))
	}
	// The old quorum of a change needs only logs. A copy that waits for space may never end, so a learner does not wait
	// for it.
	hasCurrentLog := func(m state.Member) bool {
		return isCaughtUp(m) || p.HasLearner() && mt.nodes.IsReachable(m) &&
			slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
				return state.DecodeMember(f.Member) == m && f.CopyPaused && !f.Unresponsive
			})
	}
	if !state.HasMajority(p.Voters, hasCurrentLog) {
		return false
	}
	voters := mt.planRemovalOfMissing(p)
	if voters == nil {
		voters = mt.planVoters(p, isCaughtUp)
	}
	if voters != nil && state.HasMajority(voters, isCaughtUp) && keepsUndamagedVoter(p, voters, status) {
		preferred := p.Primary
		if !slices.Contains(voters, p.GetPrimaryMember()) || isLeaving {
			preferred = mt.chooseSuccessor(p, voters, isCaughtUp)
		}
		next := p.PartitionRecord
		next.EditChange().PendingVoters = voters
		mt.reconfigurer.ProposeRecord(p, next, &view.Attempt{Reason: view.ReasonMembers, Preferred: preferred})
		return true
	}
	if !state.HasMajority(p.Voters, isCaughtUp) {
		return false
	}
	target := id.Node(0)
	primary := mt.nodes.GetNode(p.Primary)
	isCatchingUp := primary.IsStopping && mt.term.Now < primary.StoppingSince+catchUpTimeout &&
		state.CountMembers(p.Voters, isCaughtUp) < mt.nodes.CountComplete(p)
	if slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m.Node == t.MoveTarget && isCaughtUp(m) }) {
		target = t.MoveTarget
	} else if isLeaving && !isCatchingUp {
		// A move between two slow nodes would repeat.
		isOnlySlow := !primary.Condition.IsLeaving && !primary.IsFull
		target = mt.chooseSuccessor(p, p.Voters,
			func(m state.Member) bool {
				return isCaughtUp(m) && (!isOnlySlow || !mt.nodes.GetNode(m.Node).Condition.IsSlow)
			})
	} else if len(status.DamagedRanges) > 0 {
		// The repair of a large range takes minutes, during which this primary refuses the calls for it.
		target = mt.chooseSuccessor(p, p.Voters,
			func(m state.Member) bool { return isCaughtUp(m) && mt.nodes.IsComplete(p, m) })
	}
	why := view.ReasonMove
	// New settings leave a part of the window free, so that a failover never queues behind a large table.
	if target == 0 && p.HasOutdatedSettings() && !t.Split.DelaysSettings(mt.term.Now) && mt.window.HasSpareSlots(PlacementBatchSize+1) {
		target, why = p.Primary, view.ReasonSettings
	}
	if target != 0 {
		mt.reconfigurer.ProposeRecord(p, p.PartitionRecord, &view.Attempt{Reason: why, Preferred: target})
	}
	return target != 0
}

// chooseSuccessor returns the best caught up one of voters on another node than the primary of p, or 0.
func (mt *Maintainer) chooseSuccessor(
	p *view.Partition, voters []state.Member, isCaughtUp func(state.Member) bool,
) id.Node {
	var best *view.Node
	for _, m := range voters {
		n := mt.nodes.GetNode(m.Node)
		if m.Node == p.Primary || !isCaughtUp(m) || !n.CanLead() ||
			(n.IsFull || mt.nodes.IsDisconnected(p, m)) && !mt.nodes.GetNode(p.Primary).Condition.IsLeaving {
			continue
		}
		if best == nil || cmp.Or(view.OrderTrueFirst(!n.IsFull, !best.IsFull),
			view.OrderTrueFirst(!n.PrimaryWeight.IsZero(), !best.PrimaryWeight.IsZero()),
			view.OrderTrueFirst(!n.IsUnreliable(mt.term.Now), !best.IsUnreliable(mt.term.Now)),
			p.OrderByPrimaryZone(n, best), placement.ComparePrimaryLoads(&n.Node, &best.Node)) < 0 {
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
func (mt *Maintainer) planVoters(p *view.Partition, isCaughtUp func(state.Member) bool) []state.Member {
	replicaCount := int(p.Table.Info.ReplicaCount)
	voters := slices.Clone(p.Voters)
	var learner []state.Member
	if p.HasLearner() {
		if !isCaughtUp(p.Learner) {
			return nil
		}
		learner = []state.Member{p.Learner}
		// A node's quarantined store leaves when its new store joins.
		voters = slices.DeleteFunc(voters, func(m state.Member) bool { return m.Node == p.Learner.Node })
	} else if len(voters) <= replicaCount {
		return nil
	}
	for len(voters)+len(learner) > replicaCount {
		// A resize that dropped draining voters in favor of those that are down could have no caught up majority.
		needsCaughtUp := len(learner) == 0 && state.CountMembers(voters, isCaughtUp) <= replicaCount
		nodes := mt.nodes.ListLoads(nil, slices.Concat(voters, learner))
		surplus := slices.MinFunc(voters, func(a, b state.Member) int {
			nodeA := mt.nodes.GetNode(a.Node)
			nodeB := mt.nodes.GetNode(b.Node)
			return cmp.Or(
				view.OrderTrueFirst(needsCaughtUp && !isCaughtUp(a), needsCaughtUp && !isCaughtUp(b)),
				view.OrderTrueFirst(mt.nodes.IsAbandoned(a), mt.nodes.IsAbandoned(b)),
				view.OrderTrueFirst(nodeA.Condition.EvacuatesReplica(p), nodeB.Condition.EvacuatesReplica(p)),
				view.OrderTrueFirst(mt.nodes.IsDisconnectionExpired(p, a), mt.nodes.IsDisconnectionExpired(p, b)),
				view.OrderTrueFirst(mt.repairer.isUnusable(p, a), mt.repairer.isUnusable(p, b)),
				view.OrderTrueFirst(a.Replica == p.Replaced, b.Replica == p.Replaced),
				view.OrderTrueFirst(!isCaughtUp(a), !isCaughtUp(b)),
				placement.MeasureCrowding(nodes, &nodeB.Node, nil)-placement.MeasureCrowding(nodes, &nodeA.Node, nil),
				nodeB.CountReplicas()-nodeA.CountReplicas(),
			)
		})
		voters = slices.DeleteFunc(voters, func(m state.Member) bool { return m == surplus })
	}
	return append(voters, learner...)
}

// HandlePrimaryResponse handles a response of the current configuration's primary.
func (mt *Maintainer) HandlePrimaryResponse(p *view.Partition, response *wire.ReplicaResponse) {
	t := mt.work.GetTask(p)
	switch response.Type {
	case wire.ResponseType_RESPONSE_TYPE_READY:
		t.NeedsStatus = true
	case wire.ResponseType_RESPONSE_TYPE_REFUSED:
		t.IsDeposed = true
	case wire.ResponseType_RESPONSE_TYPE_STALLED:
		mt.stalls.RecordStall(p)
	case wire.ResponseType_RESPONSE_TYPE_STATUS:
		if response.Primary && response.Finalized {
			t.Status = response
		}
		// An inventory from before its promotion may have listed the primary as copying.
		mt.tables.RecordConsistency(p, p.GetPrimaryMember(), response.Consistent && !response.Damaged)
		for _, f := range response.Followers {
			voter := state.DecodeMember(f.Member)
			if f.Missing || f.CaughtUp {
				mt.tables.RecordPresence(p, voter, !f.Missing)
			}
			// The primary knows nothing of a follower that has acknowledged nothing.
			if f.MatchIndex != 0 && !p.IsMissing(voter) {
				mt.tables.RecordConsistency(p, voter, f.Consistent && !f.Damaged)
			}
		}
		if response.Primary && response.Finalized {
			t.OriginNumber = response.Configuration.GetOrigin().GetNumber()
			mt.redundancy.recordRedundancy(p, response)
		}
	}
}

// planRemovalOfMissing returns the voters without one that is missing or blocks its own repair, or nil. Such a voter never acknowledges again,
// and its node can take a new replica only after it has left the configuration.
func (mt *Maintainer) planRemovalOfMissing(p *view.Partition) []state.Member {
	index := slices.IndexFunc(p.Voters, func(m state.Member) bool {
		return p.IsMissing(m) && mt.nodes.IsReachable(m) || mt.repairer.IsRepairBlockedByVoter(p, m)
	})
	if index < 0 {
		return nil
	}
	return slices.Delete(slices.Clone(p.Voters), index, index+1)
}

// hasDamage reports whether the status of a primary shows a damaged voter.
func hasDamage(status *wire.ReplicaResponse) bool {
	return status.Damaged ||
		slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool { return f.Damaged && !f.Learner })
}

// keepsUndamagedVoter reports whether voters can repair the present damage without the members that they leave out. A
// replica outside the configuration gets no entries, so it cannot be a source.
func keepsUndamagedVoter(p *view.Partition, voters []state.Member, status *wire.ReplicaResponse) bool {
	return !hasDamage(status) || !status.Damaged && slices.Contains(voters, p.GetPrimaryMember()) ||
		slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
			return f.CaughtUp && !f.Unresponsive && !f.Damaged && slices.Contains(voters, state.DecodeMember(f.Member))
		})
}
