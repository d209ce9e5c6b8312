package manager

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// stragglerTimeout is how long a promotion waits for further responses after it has a quorum.
	stragglerTimeout = 2 * time.Millisecond
	// preferredTimeout replaces stragglerTimeout for the preferred primary and for a new voter. It doubles with each
	// failure, up to creationTimeout.
	preferredTimeout = 100 * time.Millisecond
	// creationTimeout replaces preferredTimeout for a new partition, which no client waits for yet.
	creationTimeout = 3 * time.Second
)

func (s *slot) isSealed() bool {
	return s.getResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_SEALED
}

// compareLogs orders two responses by their last entry.
func compareLogs(a, b *wire.ReplicaResponse) int {
	return cmp.Or(cmp.Compare(a.LastNumber, b.LastNumber), cmp.Compare(a.LastIndex, b.LastIndex))
}

// matchCovered returns a predicate for the replicas that are sealed and not ahead of source. If they include a read
// quorum, the log of source holds every committed entry.
func (a *attempt) matchCovered(source *slot) func(replicaMember) bool {
	return func(m replicaMember) bool {
		s := findSlot(a.slots, m)
		return s.isSealed() && compareLogs(s.response, source.response) <= 0
	}
}

// isAwaiting reports whether a reachable replica has not answered.
func (l *Leader) isAwaiting(slots []slot) bool {
	return slices.ContainsFunc(slots, func(s slot) bool { return s.response == nil && l.isReachable(s.replicaMember) })
}

// tryPromotion promotes a replica if the responses allow it and no better choice is expected soon.
func (l *Leader) tryPromotion(p *partitionState, a *attempt) {
	source := l.chooseSafeSource(p, a)
	if len(a.awaitedVoters) > 0 {
		return
	}
	if l.isAwaitingAbandoned(p, a) {
		l.wakeAt(p, a.startTime+abandonTimeout)
		return
	}
	primary := l.choosePrimary(p, a, source)
	if primary == nil {
		isBlocked := !p.isJoint && p.pendingVoters != nil && !hasMajority(p.pendingVoters, l.isReachable)
		if isBlocked || !l.isAwaiting(a.slots) && p.hasQuorum(l.isReachable) {
			l.failAttempt(p, 0, "no sealed replica can be the primary")
		} else if source != nil {
			if deadline := l.getSealDeadline(p, a, true); l.now < deadline {
				l.wakeAt(p, deadline)
			} else if p.pendingVoters != nil && !p.isJoint {
				l.failAttempt(p, 0, "no new voter was sealed in time")
			}
		}
		return
	}
	unconfirmed := l.findUnconfirmedVoter(p, a)
	isPreferredAwaited := primary.node != a.preferred && slices.ContainsFunc(a.slots, func(s slot) bool {
		return s.node == a.preferred && s.response == nil && l.isReachable(s.replicaMember)
	})
	// The choice is final when the preferred replica is sealed; any other response could only name a later source.
	isFinal := primary.node == a.preferred && !a.reason.isPlanned() && unconfirmed == nil
	if !isFinal && l.isAwaiting(a.slots) {
		if deadline := l.getSealDeadline(p, a, unconfirmed != nil || isPreferredAwaited); l.now < deadline {
			l.wakeAt(p, deadline)
			return
		}
	}
	if unconfirmed != nil {
		l.failAttempt(p, 0, "a new voter is not sealed or not consistent")
		return
	}
	if isPreferredAwaited && a.reason == reasonMove {
		l.recordFailure(p, a.preferred)
	}
	if compareLogs(primary.response, source.response) >= 0 {
		source = primary
	}
	l.promoteCandidate(p, a, primary, source)
}

func (l *Leader) getSealDeadline(p *partitionState, a *attempt, isEssential bool) time.Duration {
	if a.quorumTime == 0 {
		a.quorumTime = l.now
	}
	switch {
	case !isEssential:
		return a.quorumTime + stragglerTimeout
	case p.number == id.InitialNumber:
		return a.quorumTime + creationTimeout
	default:
		return a.quorumTime + retry.DoubleDelay(preferredTimeout, p.task.failureCount, creationTimeout)
	}
}

// findUnconfirmedVoter returns a replica that the attempt adds to the voters and that has not proved, under this
// number, that it has the data. A primary's response that it is caught up may be older than the loss of its disk.
func (l *Leader) findUnconfirmedVoter(p *partitionState, a *attempt) *slot {
	if p.isJoint {
		return nil
	}
	for _, m := range p.pendingVoters {
		if s := findSlot(a.slots, m); !slices.Contains(p.voters, m) && (!s.isSealed() || !s.response.Consistent || l.isLost(m)) {
			return s
		}
	}
	return nil
}

// chooseSource returns the most advanced reachable replica whose log covers a read quorum, or nil. A node that has
// failed as the primary may be cut off from the others, so it is the source only if no other can be.
func (l *Leader) chooseSource(p *partitionState, a *attempt, isAcceptable func(*slot) bool) *slot {
	var best *slot
	for index := range a.slots {
		s := &a.slots[index]
		isVoter := slices.Contains(p.voters, s.replicaMember) || slices.Contains(p.pendingVoters, s.replicaMember)
		if !s.isSealed() || !isVoter || !l.isReachable(s.replicaMember) || !p.hasQuorum(a.matchCovered(s)) || !isAcceptable(s) {
			continue
		}
		if best == nil || cmp.Or(p.task.compareFailures(s.node, best.node), compareLogs(best.response, s.response)) < 0 {
			best = s
		}
	}
	return best
}

// compareFailures orders the nodes that have not failed first, and the one that failed last at the end.
func (t *task) compareFailures(a, b id.Node) int {
	return slices.Index(t.failedPrimaries, a) - slices.Index(t.failedPrimaries, b)
}

// choosePrimary returns the best replica that can take over the log of source, or nil.
func (l *Leader) choosePrimary(p *partitionState, a *attempt, source *slot) *slot {
	if source == nil {
		return nil
	}
	var best *slot
	for _, m := range p.getNewVoters() {
		s := findSlot(a.slots, m)
		if !s.isSealed() || !s.response.Promotable || !s.response.Consistent || !l.isReachable(m) || s.response.LastIndex < source.response.BaseIndex {
			continue
		}
		if best == nil || l.compareCandidates(p, a, s, best) < 0 {
			best = s
		}
	}
	return best
}

// compareCandidates orders the better primary first.
func (l *Leader) compareCandidates(p *partitionState, a *attempt, x, y *slot) int {
	nodeX := l.getNode(x.node)
	nodeY := l.getNode(y.node)
	isTarget := func(n *node) bool { return a.reason.isPlanned() && n.ID == a.preferred && n.canLead() }
	return cmp.Or(
		orderTrueFirst(isTarget(nodeX), isTarget(nodeY)),
		// Failures outrank every preference, so that repeated attempts try each candidate, the source included.
		p.task.compareFailures(x.node, y.node),
		orderTrueFirst(nodeX.canLead(), nodeY.canLead()),
		orderTrueFirst(!x.response.Damaged, !y.response.Damaged),
		orderTrueFirst(x.node == a.preferred, y.node == a.preferred),
		orderTrueFirst(!nodeX.isFull, !nodeY.isFull),
		orderTrueFirst(!nodeX.isUnreliable(l.now), !nodeY.isUnreliable(l.now)),
		compareLogs(y.response, x.response),
		nodeX.PrimaryCount-nodeY.PrimaryCount,
	)
}

func orderTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
