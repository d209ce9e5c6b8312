package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// The window holds the failovers of one lost rack, whose nodes are the primaries of about 100 partitions each.
	attemptsPerNode   = 8
	minWindowCapacity = 1024
	// An attempt that cannot finish must not block the others, but a slow one must: it is the sign of overload. After
	// minSlotDuration only an attempt with a reachable quorum keeps its slot, and after maxSlotDuration none does.
	minSlotDuration = time.Second
	maxSlotDuration = 10 * time.Second
	// Each consecutive failure of a partition, up to maxFailureRank, bars it from a further part of the window. Attempts
	// that keep timing out would otherwise fill it, and delay every other failover.
	maxFailureRank, reservedSlotDivisor = 3, 5
	// After maxPairTimeoutCount consecutive timeouts of one nodePair, in any partitions, a cut link is the likely cause.
	// Its attempts then hold a slot only until their promotion. Overloaded nodes still delay that, by sealing slowly.
	maxPairTimeoutCount = 16
)

// attemptWindow limits the reconfigurations in flight. Without it, a cold start gives every node more work than it can
// do within the timeouts, and the retries then add to that work (journal/control-plane-at-scale.md).
type attemptWindow struct {
	slots []windowSlot
	// waiting lists the partitions that need a slot, by their failure rank and then oldest first.
	waiting [maxFailureRank + 1][]*partitionState
	// timeoutCounts holds the number of promotions of each nodePair that have timed out since one was finalized.
	timeoutCounts map[nodePair]int
}

// nodePair identifies the nodes of a promotion.
type nodePair struct{ source, primary id.Node }

// getNodePair returns the zero value before the promotion.
func (a *attempt) getNodePair() nodePair { return nodePair{a.source.node, a.primary.node} }

type windowSlot struct {
	partition *partitionState
	attempt   *attempt
}

func (l *Leader) getWindowCapacity() int { return max(minWindowCapacity, attemptsPerNode*len(l.nodes)) }

func (l *Leader) countFreeSlots() int { return l.getWindowCapacity() - len(l.window.slots) }

// countUsableSlots returns the number of free slots that partitions of a failure rank may take. It can be negative.
func (l *Leader) countUsableSlots(rank int) int {
	return l.countFreeSlots() - rank*l.getWindowCapacity()/reservedSlotDivisor
}

func (p *partitionState) getFailureRank() int {
	if p.task == nil {
		return 0
	}
	return min(p.task.failureCount, p.task.consecutiveFailureCount, maxFailureRank)
}

// enqueueForSlot reconciles p again when the full window has room.
func (l *Leader) enqueueForSlot(p *partitionState) {
	if !p.isWaiting {
		p.isWaiting = true
		queue := &l.window.waiting[p.getFailureRank()]
		*queue = append(*queue, p)
	}
}

// advanceWindow frees the slots of finished attempts and passes them on.
func (l *Leader) advanceWindow() {
	w := &l.window
	w.slots = slices.DeleteFunc(w.slots, func(s windowSlot) bool {
		p := s.partition
		a := s.attempt
		age := l.now - a.startTime
		return a.isReady || a.hasFailed || p.task == nil || p.task.attempt != a || age >= maxSlotDuration ||
			w.timeoutCounts[a.getNodePair()] >= maxPairTimeoutCount ||
			age >= minSlotDuration && (p.table.isDropped || len(a.awaitedVoters) > 0 || !p.hasQuorum(l.isReachable))
	})
	grantedCount := 0
	for rank, queue := range w.waiting {
		count := max(0, min(len(queue), l.countUsableSlots(rank)-grantedCount))
		for _, p := range queue[:count] {
			p.isWaiting = false
			l.markDirty(p)
		}
		w.waiting[rank] = queue[count:]
		grantedCount += count
	}
}

// CountAttempts returns the number of reconfigurations in flight at the last Flush.
func (l *Leader) CountAttempts() int { return l.countUsedSlots() }

func (l *Leader) countUsedSlots() int { return len(l.window.slots) }

// hasSpareSlots reports whether no failover waits, and work that no client waits for may take count slots.
func (l *Leader) hasSpareSlots(count int) bool {
	return len(l.window.waiting[0]) == 0 && l.countFreeSlots() >= count
}
