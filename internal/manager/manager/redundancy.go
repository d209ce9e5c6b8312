package manager

import (
	"math"
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Every automatic deletion of a partition's data rests on this file. The record alone is no evidence: a new Leader
// does not know which voters are copying, and a voter can be reachable for the manager but not for its primary.

// redundancyLifetime is the time for which a primary's status counts as evidence.
const redundancyLifetime = 3 * time.Second

// redundancy is what the latest status of a partition's primary showed.
type redundancy struct {
	// expiry is 0 without a status under the current configuration.
	expiry time.Duration
	// intactCount is the number of voters that were caught up with all their data.
	intactCount uint8
	hasDamage   bool
	// unresponsiveMask has the bit of each index in the voters whose replica did not answer the primary.
	unresponsiveMask uint16
	// idleMask likewise has those that had not acknowledged anything recently.
	idleMask uint16
	// isDataVerified is true if the primary had just read all its data, so that it has no undetected damage either.
	isDataVerified bool
	// forks tell which other copies hold writes that the partition has lost.
	forks []*wire.Fork
}

// recordRedundancy evaluates the status of the finalized primary of the current configuration.
func (l *Leader) recordRedundancy(p *partitionState, status *wire.ReplicaResponse) {
	intactCount := countMembers(p.voters, func(m replicaMember) bool {
		return l.isIntact(p, m) && (m == p.getPrimaryMember() || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
			return decodeMember(f.Member) == m && f.CaughtUp && !f.Unresponsive
		}))
	})
	// The first status of a configuration precedes the timeout after which its primary reports a voter as unresponsive.
	isFirst := p.redundancy.expiry == 0
	p.redundancy = redundancy{
		expiry: l.now + redundancyLifetime, intactCount: uint8(intactCount), hasDamage: l.hasRepairableDamage(status),
		isDataVerified: !status.NeedsVerification, forks: status.Configuration.GetForks(),
	}
	for _, f := range status.Followers {
		bit := p.getVoterBit(decodeMember(f.Member))
		if f.Unresponsive || isFirst && f.MatchIndex == 0 {
			p.redundancy.unresponsiveMask |= bit
		}
		if f.Idle {
			p.redundancy.idleMask |= bit
		}
	}
}

// getVoterBit returns the bit of m in the masks of redundancy, or 0 if m is no voter.
func (p *partitionState) getVoterBit(m replicaMember) uint16 {
	if index := slices.Index(p.voters, m); index >= 0 {
		return 1 << index
	}
	return 0
}

func (p *partitionState) isVoterIdle(m replicaMember) bool {
	return p.redundancy.idleMask&p.getVoterBit(m) != 0
}

// isUnresponsive reports whether the latest status showed that the voter m does not answer the primary.
func (p *partitionState) isUnresponsive(m replicaMember) bool {
	return p.redundancy.unresponsiveMask&p.getVoterBit(m) != 0
}

// hasRepairableDamage ignores a voter whose store is lost. The primary's last knowledge of it never changes, and it does
// not count as intact anyway.
func (l *Leader) hasRepairableDamage(status *wire.ReplicaResponse) bool {
	return status.Damaged || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
		return f.Damaged && !f.Learner && !l.isLost(decodeMember(f.Member))
	})
}

// isIntact reports whether the voter m is reachable and has all its data.
func (l *Leader) isIntact(p *partitionState, m replicaMember) bool { return l.isComplete(p, m) }

// mayHaveIntactVoters reports whether p is serving and at least count voters are intact, as far as the Leader knows.
func (l *Leader) mayHaveIntactVoters(p *partitionState, count int) bool {
	return !l.isOutdated && p.pendingNumber == 0 && p.sequence <= l.commands.appliedSequence && l.hasPrimary(p) &&
		countMembers(p.voters, func(m replicaMember) bool { return l.isIntact(p, m) }) >= count
}

// hasIntactVoters is mayHaveIntactVoters, confirmed by a recent status of the primary.
func (l *Leader) hasIntactVoters(p *partitionState, count int) bool {
	return l.mayHaveIntactVoters(p, count) && l.now < p.redundancy.expiry && int(p.redundancy.intactCount) >= count && !p.redundancy.hasDamage
}

func (p *partitionState) countFullRedundancy() int {
	return max(int(p.table.info.ReplicaCount), len(p.voters))
}

// isFullyRedundant reports whether p has all its voters, and a recent status shows each of them intact. If it is false,
// call requestRedundancy and ask again later.
func (l *Leader) isFullyRedundant(p *partitionState) bool {
	return l.hasIntactVoters(p, p.countFullRedundancy())
}

// isDataVerified reports whether all data of p has just been read without damage, by its primary or for the copy of a new
// voter. If it is false, call requestVerification and ask again later.
func (l *Leader) isDataVerified(p *partitionState) bool {
	return p.redundancy.isDataVerified && l.now < p.redundancy.expiry || p.task != nil && l.now < p.task.copyEvidenceExpiry
}

func (l *Leader) requestVerification(p *partitionState) {
	t := l.getTask(p)
	t.needsVerification = true
	t.needsStatus = true
	l.markDirty(p)
}

// requestRedundancy asks the primary for a status if that could make or keep isFullyRedundant true. It asks before the
// status expires, because the deletion of a store needs those of all its partitions at one time.
func (l *Leader) requestRedundancy(p *partitionState) {
	if l.mayHaveIntactVoters(p, p.countFullRedundancy()) && (!l.isFullyRedundant(p) || l.now > p.redundancy.expiry-redundancyLifetime/2) {
		l.getTask(p).needsStatus = true
		l.markDirty(p)
	}
}

// countRequiredVoters returns how many voters must be intact before the obsolete replica m is deleted. A majority
// suffices for a learner that never voted, and for a replica that blocks the repair of p.
func (l *Leader) countRequiredVoters(p *partitionState, m replicaMember) int {
	if m == p.task.cancelledLearner || l.isRepairBlockedByReplica(p, m) {
		return len(p.voters)/2 + 1
	}
	return p.countFullRedundancy()
}

// isRepairBlockedByReplica reports whether p needs a repair that no node can take, now or after its return, unless an
// obsolete replica is deleted. It is true for only one such replica m.
func (l *Leader) isRepairBlockedByReplica(p *partitionState, m replicaMember) bool {
	replaced, needsCopy := l.findDeficit(p)
	index := slices.IndexFunc(p.task.obsoleteReplicas, func(obsolete replicaMember) bool { return l.getNode(obsolete.node).Eligible })
	return needsCopy && !p.hasLearner() && index >= 0 && p.task.obsoleteReplicas[index] == m &&
		l.chooseRepairTarget(p, replaced, math.MaxInt) == nil &&
		!slices.ContainsFunc(l.nodes, func(n *node) bool { return !n.Eligible && n.mayBecomeTarget(p) })
}

// mayBecomeTarget reports whether n can take a replica of p without an operator, although it may be restarting or unlisted.
func (n *node) mayBecomeTarget(p *partitionState) bool {
	c := &n.condition
	return n.isRegistered() && !c.isExpired && !c.isDraining && !c.isFull && !p.hasVoter(n.ID, c.store) && !n.hasQuarantinedReplica(p)
}

// deleteObsoleteReplicas requires a finalized primary. It forgets the replicas of unreachable nodes, which the next
// inventory finds again.
func (l *Leader) deleteObsoleteReplicas(p *partitionState) {
	t := p.task
	t.obsoleteReplicas = slices.DeleteFunc(t.obsoleteReplicas, func(m replicaMember) bool { return !l.isReachable(m) || slices.Contains(p.listMembers(), m) })
	if len(t.obsoleteReplicas) == 0 {
		return
	}
	if deadline := t.deleteTime + pollInterval; l.now < deadline {
		l.wakeAt(p, deadline)
		return
	}
	l.wakeAt(p, l.now+pollInterval)
	for _, m := range t.obsoleteReplicas {
		switch count := l.countRequiredVoters(p, m); {
		case l.hasIntactVoters(p, count) && (m == t.cancelledLearner || l.isDataVerified(p)):
			t.deleteTime = l.now
			l.sendDeleteCommand(p, m)
		case l.mayHaveIntactVoters(p, count):
			t.needsVerification = l.hasIntactVoters(p, count)
			l.pollPrimary(p, pollInterval)
		}
	}
}
