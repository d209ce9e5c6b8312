package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

const (
	// stallValidity is the time for which a STALLED response holds. The primary repeats it twice as often.
	stallValidity = time.Second
	// maxStallDelay bounds the time between two replacements of a stalled primary.
	maxStallDelay = 8 * time.Second
	// Stalls are widespread if minStalledNodeCount nodes, and one in stalledNodeDivisor, have a stalled primary.
	minStalledNodeCount = 8
	stalledNodeDivisor  = 10
	// They count as widespread for widespreadDuration afterwards, in which the backlog of an overload drains.
	widespreadDuration = 5 * time.Second
	// maxWidespreadStallCount bounds the replacements in flight while stalls are widespread.
	maxWidespreadStallCount = 32
)

// stallLimiter slows the replacement of stalled primaries when the likely cause is overload, which a new primary does
// not cure (journal/overload-collapse.md). If replacements do help, they end quickly and the limit hardly delays them.
type stallLimiter struct {
	// stalledNodes lists the nodes with a valid STALLED response.
	stalledNodes    []*node
	widespreadUntil time.Duration
	// replacing lists the partitions whose replacement has begun and that have no primary yet.
	replacing []replacement
	// waiting lists the partitions that the limit has held back, oldest first.
	waiting []*partitionState
}

type replacement struct {
	partition *partitionState
	startTime time.Duration
}

func (l *Leader) recordStall(p *partitionState) {
	n := l.getNode(p.primary)
	if !n.hasStalledPrimary {
		l.stalls.stalledNodes = append(l.stalls.stalledNodes, n)
		n.hasStalledPrimary = true
	}
	l.getTask(p).stallTime = l.now
	n.stallTime = l.now
	if len(l.stalls.stalledNodes) >= max(minStalledNodeCount, len(l.nodes)/stalledNodeDivisor) {
		l.stalls.widespreadUntil = l.now + widespreadDuration
	}
}

// isStalled reports whether the primary makes no progress although a quorum has been reachable for a while.
func (l *Leader) isStalled(p *partitionState) bool {
	t := p.task
	isEstablished := func(m replicaMember) bool {
		return l.isReachable(m) && l.getNode(m.node).reachableSince+stallValidity <= t.stallTime
	}
	return l.now < t.stallTime+stallValidity && hasMajority(p.voters, isEstablished) &&
		(t.failureCount == 0 || l.now >= t.failureTime+retry.DoubleDelay(stallValidity/2, t.failureCount, maxStallDelay))
}

func (l *Leader) areStallsWidespread() bool { return l.now < l.stalls.widespreadUntil }

func (l *Leader) replaceStalledPrimary(p *partitionState) {
	s := &l.stalls
	if l.areStallsWidespread() && len(s.replacing) >= maxWidespreadStallCount {
		if !p.isStallWaiting {
			s.waiting = append(s.waiting, p)
			p.isStallWaiting = true
		}
		return
	}
	if l.countUsableSlots(p.getFailureRank()) <= 0 {
		l.enqueueForSlot(p)
		return
	}
	s.replacing = append(s.replacing, replacement{p, l.now})
	l.recordFailure(p, p.primary)
	l.proposeRecord(p, p.partitionRecord, &attempt{reason: reasonStall})
}

// advanceStalls expires STALLED responses, and passes the slots of finished replacements on.
func (l *Leader) advanceStalls() {
	s := &l.stalls
	s.stalledNodes = slices.DeleteFunc(s.stalledNodes, func(n *node) bool {
		n.hasStalledPrimary = l.now < n.stallTime+stallValidity
		return !n.hasStalledPrimary
	})
	s.replacing = slices.DeleteFunc(s.replacing, func(r replacement) bool {
		return r.partition.pendingNumber == 0 || r.partition.table.isDropped || l.now >= r.startTime+maxSlotDuration
	})
	count := len(s.waiting)
	if l.areStallsWidespread() {
		count = max(0, min(count, maxWidespreadStallCount-len(s.replacing)))
	}
	for _, p := range s.waiting[:count] {
		p.isStallWaiting = false
		l.markDirty(p)
	}
	s.waiting = s.waiting[count:]
}
