package manager

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The source and the primary of a promotion are chosen together: the primary must be able to continue the source's log,
// and any link between two nodes can be cut. A pair that has failed is tried again only after all others.

// maxSourceFailureCount primaries that have failed with one source, which may be one of them, show that the source is cut
// off. After one failure, that primary is as likely to be the cause.
const maxSourceFailureCount = 2

// pair is a possible promotion. source is primary, or has a more advanced log.
type pair struct {
	source, primary *slot
	// isVerified is false if the log of source may lack committed entries.
	isVerified bool
}

// failedPair counts the promotions of one pair that have not become ready.
type failedPair struct {
	source, primary id.Node
	count           int
}

// pairChoice is the result of choosePair.
type pairChoice struct {
	// pair is zero if no promotion is possible now.
	pair
	// hasSource is true if any log covers a read quorum.
	hasSource bool
	// delayedSource is the most advanced source that needs a longer wait for holders, or nil. deadline is the earliest
	// end of any such wait.
	delayedSource *slot
	deadline      time.Duration
}

func (l *Leader) choosePair(p *partitionState, a *attempt) (choice pairChoice) {
	for index := range a.slots {
		source := &a.slots[index]
		if !l.isUsableLog(p, source) || !p.hasQuorum(a.matchCovered(source)) {
			continue
		}
		choice.hasSource = true
		// In a forced recovery the operator has accepted the loss, and no term of the recovered configuration has begun.
		isVerified := a.reason == reasonRecover || l.isVerified(p, a, source)
		if !isVerified {
			if deadline := l.updateDoubtDeadline(p, a, source, p.voters, p.getJointVoters()); l.now < deadline {
				choice.addDelayedSource(source, deadline)
				continue
			}
		}
		for _, m := range p.getNewVoters() {
			candidate := pair{source, findSlot(a.slots, m), isVerified}
			if l.canContinueLog(candidate.primary, source) && (choice.primary == nil || l.comparePairs(p, a, candidate, choice.pair) < 0) {
				choice.pair = candidate
			}
		}
	}
	return choice
}

func (c *pairChoice) addDelayedSource(source *slot, deadline time.Duration) {
	if c.delayedSource == nil || deadline < c.deadline {
		c.deadline = deadline
	}
	if c.delayedSource == nil || compareLogs(source.response, c.delayedSource.response) > 0 {
		c.delayedSource = source
	}
}

// isUsableLog reports whether s is a sealed voter that can serve its log.
func (l *Leader) isUsableLog(p *partitionState, s *slot) bool {
	isVoter := slices.Contains(p.voters, s.replicaMember) || slices.Contains(p.pendingVoters, s.replicaMember)
	return isVoter && s.isSealed() && l.isReachable(s.replicaMember)
}

// canContinueLog reports whether primary can be promoted with source.
func (l *Leader) canContinueLog(primary, source *slot) bool {
	return primary.isSealed() && primary.response.Promotable && primary.response.Consistent && l.isReachable(primary.replicaMember) &&
		(primary == source || canFetchFrom(primary, source))
}

// canFetchFrom reports whether the log of source is more advanced than that of target, and starts before the end of it.
func canFetchFrom(target, source *slot) bool {
	return compareLogs(target.response, source.response) < 0 && target.response.LastIndex >= source.response.BaseIndex
}

// comparePairs orders the better promotion first.
func (l *Leader) comparePairs(p *partitionState, a *attempt, x, y pair) int {
	t := p.task
	isTarget := func(c pair) bool {
		return a.reason.isPlanned() && c.primary.node == a.preferred && l.getNode(a.preferred).canLead()
	}
	// Any entry beyond an unverified log may be committed, so only failures outrank a longer log.
	safetyOrder := orderTrueFirst(x.isVerified, y.isVerified)
	if !x.isVerified && !y.isVerified {
		safetyOrder = compareLogs(y.source.response, x.source.response)
	}
	return cmp.Or(
		orderTrueFirst(isTarget(x), isTarget(y)),
		t.findFailedPair(x)-t.findFailedPair(y),
		orderTrueFirst(!t.isCutOff(x.source.node), !t.isCutOff(y.source.node)),
		orderTrueFirst(!t.isCutOff(x.primary.node), !t.isCutOff(y.primary.node)),
		safetyOrder,
		// A node that has failed as the primary may be cut off from the others.
		t.compareFailures(x.source.node, y.source.node),
		l.compareCandidates(p, a, x.primary, y.primary),
		compareLogs(y.source.response, x.source.response),
	)
}

// findFailedPair returns the index of c in t.failedPairs, or -1.
func (t *task) findFailedPair(c pair) int {
	return slices.IndexFunc(t.failedPairs, func(f failedPair) bool { return f.source == c.source.node && f.primary == c.primary.node })
}

func (t *task) countPairFailures(c pair) int {
	if index := t.findFailedPair(c); index >= 0 {
		return t.failedPairs[index].count
	}
	return 0
}

func (t *task) isCutOff(source id.Node) bool {
	count := 0
	for _, failed := range t.failedPairs {
		if failed.source == source {
			count++
		}
	}
	return count >= maxSourceFailureCount
}

// failPromotion is failAttempt for a promotion whose primary or source may be the cause.
func (l *Leader) failPromotion(p *partitionState, a *attempt, cause string) {
	t := p.task
	failed := failedPair{source: a.source.node, primary: a.primary.node}
	if index := t.findFailedPair(pair{source: &a.source, primary: &slot{replicaMember: a.primary}}); index >= 0 {
		failed = t.failedPairs[index]
		t.failedPairs = slices.Delete(t.failedPairs, index, index+1)
	}
	failed.count++
	t.failedPairs = append(t.failedPairs, failed)
	l.failAttempt(p, a.primary.node, cause)
}

// compareFailures orders the nodes that have not failed first, and the one that failed last at the end.
func (t *task) compareFailures(a, b id.Node) int {
	return slices.Index(t.failedPrimaries, a) - slices.Index(t.failedPrimaries, b)
}

// compareCandidates orders the better primary first.
func (l *Leader) compareCandidates(p *partitionState, a *attempt, x, y *slot) int {
	nodeX := l.getNode(x.node)
	nodeY := l.getNode(y.node)
	return cmp.Or(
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
