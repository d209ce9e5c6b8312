package manager

import (
	"slices"
	"time"
)

const (
	// The window holds the failovers of one lost rack, whose nodes are the primaries of about 100 partitions each.
	attemptsPerNode   = 8
	minWindowCapacity = 1024
	// An attempt that cannot finish must not block the others, but a slow one must: it is the sign of overload. After
	// minSlotDuration only an attempt with a reachable quorum keeps its slot, and after maxSlotDuration none does.
	minSlotDuration = time.Second
	maxSlotDuration = 10 * time.Second
)

// attemptWindow limits the reconfigurations in flight. Without it, a cold start gives every node more work than it can
// do within the timeouts, and the retries then add to that work (journal/control-plane-at-scale.md).
type attemptWindow struct {
	slots []windowSlot
	// waiting lists the partitions that need a slot, oldest first.
	waiting []*partitionState
}

type windowSlot struct {
	partition *partitionState
	attempt   *attempt
}

func (l *Leader) countFreeSlots() int {
	return max(minWindowCapacity, attemptsPerNode*len(l.nodes)) - len(l.window.slots)
}

// enqueueForSlot reconciles p again when the full window has room.
func (l *Leader) enqueueForSlot(p *partitionState) {
	if !p.isWaiting {
		p.isWaiting = true
		l.window.waiting = append(l.window.waiting, p)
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
			age >= minSlotDuration && (p.table.isDropped || len(a.awaitedVoters) > 0 || !p.hasQuorum(l.isReachable))
	})
	count := max(0, min(len(w.waiting), l.countFreeSlots()))
	for _, p := range w.waiting[:count] {
		p.isWaiting = false
		l.markDirty(p)
	}
	w.waiting = w.waiting[count:]
}

// CountAttempts returns the number of reconfigurations in flight at the last Flush.
func (l *Leader) CountAttempts() int { return len(l.window.slots) }
