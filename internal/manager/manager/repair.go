package manager

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// sourceLimitFactor times the limit of a node's learners bounds its partitions that have a learner. A copy reads from
// only one of the voters.
const sourceLimitFactor = 4

// copyProgress is the latest state of a learner's copy.
type copyProgress struct {
	// isLost means that the learner has acknowledged entries and no longer exists. Its primary never creates it again.
	isLost    bool
	startTime time.Duration
	// silentSince is when the primary first reported that the learner does not answer, or 0.
	silentSince             time.Duration
	copiedBytes, totalBytes uint64
	// The first sample, from which the rate is measured.
	firstTime  time.Duration
	firstBytes uint64
	// bytesPerSecond is 0 until two samples differ.
	bytesPerSecond float64
}

func (c *copyProgress) applyResponse(now time.Duration, response *wire.ReplicaResponse) {
	c.copiedBytes = response.CopiedBytes
	c.totalBytes = max(response.TotalBytes, response.CopiedBytes)
	if response.Consistent {
		c.copiedBytes = c.totalBytes
	}
	if c.firstTime == 0 || c.copiedBytes < c.firstBytes {
		c.firstTime = now
		c.firstBytes = c.copiedBytes
	} else if now > c.firstTime {
		c.bytesPerSecond = float64(c.copiedBytes-c.firstBytes) / (now - c.firstTime).Seconds()
	}
}

func (c *copyProgress) updateSilence(now time.Duration, status *wire.ReplicaResponse) {
	if !slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool { return f.Learner && f.Unresponsive }) {
		c.silentSince = 0
	} else if c.silentSince == 0 {
		c.silentSince = now
	}
}

func (c *copyProgress) updateLoss(learner replicaMember, status *wire.ReplicaResponse) {
	c.isLost = slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
		return f.Missing && f.MatchIndex != 0 && decodeMember(f.Member) == learner
	})
}

// estimateSecondsLeft returns 0 if the rate is unknown.
func (c *copyProgress) estimateSecondsLeft() float64 {
	if c.bytesPerSecond == 0 {
		return 0
	}
	return float64(c.totalBytes-c.copiedBytes) / c.bytesPerSecond
}

// findDeficit reports whether p needs a new replica, and which voter that replaces. It replaces none if the partition
// has too few voters.
func (l *Leader) findDeficit(p *partitionState) (replaced replicaMember, needsCopy bool) {
	replicaCount := int(p.table.info.ReplicaCount)
	if len(p.voters) > replicaCount {
		return replicaMember{}, false
	}
	if index := slices.IndexFunc(p.voters, l.isAbandoned); index >= 0 {
		return p.voters[index], true
	}
	if len(p.voters) < replicaCount {
		return replicaMember{}, true
	}
	var buffer [id.MaxInitialReplica]*placement.Node
	nodes := buffer[:0]
	for _, m := range p.voters {
		n := l.getNode(m.node)
		if n.condition.evacuatesReplica(p) {
			return m, true
		}
		nodes = append(nodes, &n.Node)
	}
	if index := placement.FindCrowded(nodes, l.balancer.rackCount); index >= 0 {
		return p.voters[index], true
	}
	return replicaMember{}, false
}

// canStartCopy reports whether p is serving, has no change in progress, and has sources that are not too busy.
func (l *Leader) canStartCopy(p *partitionState, copyLimit int) bool {
	if p.change != noChange || p.sequence > l.commands.appliedSequence || p.health.isUnavailable() {
		return false
	}
	return !slices.ContainsFunc(p.voters, func(m replicaMember) bool {
		n := l.getNode(m.node)
		return n.condition.isReachable && n.condition.store == m.store && !n.condition.evacuatesReplica(p) &&
			n.sourceCount >= sourceLimitFactor*copyLimit
	})
}

// chooseRepairTarget returns the node for a replica of p that replaces the voter replaced, or nil.
func (l *Leader) chooseRepairTarget(p *partitionState, replaced replicaMember, copyLimit int) *placement.Node {
	var kept, excluded []*placement.Node
	for _, m := range p.voters {
		if n := l.getNode(m.node); m != replaced && !l.isLost(m) {
			kept = append(kept, &n.Node)
		} else if n.holdsStore(m.store) {
			excluded = append(excluded, &n.Node)
		}
	}
	if p.task != nil {
		excluded = l.listLoads(excluded, p.task.obsoleteReplicas)
	}
	excluded = l.listQuarantineNodes(excluded, p)
	if p.task != nil && p.task.silentLearner != 0 {
		// The node of a silent learner gets another attempt only if no other node can ever take the replica.
		others := append(slices.Clip(excluded), &l.getNode(p.task.silentLearner).Node)
		if placement.ChooseTarget(l.loads, kept, others, math.MaxInt) != nil {
			excluded = others
		}
	}
	return placement.ChooseTarget(l.loads, kept, excluded, copyLimit)
}

func (l *Leader) startRepair(p *partitionState, copyLimit int) bool {
	replaced, needsCopy := l.findDeficit(p)
	if !needsCopy {
		p.repairPriority = 0
		return true
	}
	target := l.chooseRepairTarget(p, replaced, copyLimit)
	if target == nil {
		return false
	}
	if index := slices.IndexFunc(p.voters, func(m replicaMember) bool { return m.node == target.ID }); index >= 0 {
		replaced = p.voters[index]
	} else if replaced.replica != 0 && !l.isAbandoned(replaced) && !l.getNode(replaced.node).condition.evacuatesReplica(p) &&
		placement.CountInRack(l.listLoads(nil, p.voters), target.Rack, nil) > 0 {
		return false // The move is for rack spread, and the unused rack has no eligible node now.
	}
	l.addLearner(p, target.ID, replaced.replica, false)
	return true
}

func (l *Leader) addLearner(p *partitionState, target id.Node, replaced id.Replica, isBalancing bool) {
	l.rateController.spendCredit(l.now, 1)
	next := p.partitionRecord
	learner := replicaMember{target, l.getNode(target).condition.store, id.Replica(l.takeNumber(&next))}
	c := next.editChange()
	c.learner = learner
	c.replaced = replaced
	c.isBalancing = isBalancing
	t := l.getTask(p)
	t.copy = copyProgress{startTime: l.now}
	t.pollTime = never
	p.repairPriority = 0
	l.writeRecord(p, next)
}

// isLearnerUseful is false if the learner cannot finish, or if the reason for its copy has gone.
func (l *Leader) isLearnerUseful(p *partitionState) bool {
	target := l.getNode(p.learner.node)
	if l.isAbandoned(p.learner) || target.condition.evacuatesReplica(p) || target.isFull || target.hasQuarantinedReplica(p) || l.isLearnerSilent(p) ||
		p.task != nil && p.task.copy.isLost {
		return false
	}
	_, needsCopy := l.findDeficit(p)
	if p.isBalancing && needsCopy {
		// A balancing copy must not delay a repair while its own node is down.
		return l.isReachable(p.learner)
	}
	return needsCopy || p.isBalancing && len(p.voters) == int(p.table.info.ReplicaCount)
}

// isLearnerSilent reports whether the primary has not reached the learner for Options.ReplaceDelay.
func (l *Leader) isLearnerSilent(p *partitionState) bool {
	return p.task != nil && p.task.copy.silentSince != 0 && l.now >= p.task.copy.silentSince+l.options.ReplaceDelay
}

func (l *Leader) cancelLearner(p *partitionState) {
	t := l.getTask(p)
	next := p.partitionRecord
	if l.isLearnerSilent(p) {
		l.recordFailure(p, p.learner.node)
		t.silentLearner = p.learner.node
	}
	t.obsoleteReplicas = append(t.obsoleteReplicas, p.learner)
	t.copy = copyProgress{}
	t.needsStatus = true
	t.pollTime = never
	t.status = nil
	t.cancelledLearner = p.learner
	next.clearLearner()
	l.writeRecord(p, next)
}
