package reconfigure

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// The window holds the failovers of one lost rack, whose nodes are the primaries of about 100 partitions each.
	attemptsPerNode   = 8
	MinWindowCapacity = 1024
	// An attempt that cannot finish must not block the others, but a slow one must: it is the sign of overload. After
	// minSlotDuration only an attempt with a reachable quorum keeps its slot, and after maxSlotDuration none does.
	minSlotDuration = time.Second
	maxSlotDuration = 10 * time.Second
	// Each consecutive failure of a partition, up to MaxFailureRank, bars it from a further part of the window.
	// Attempts that keep timing out would otherwise fill it, and delay every other failover.
	MaxFailureRank, reservedSlotDivisor = 3, 5
	// After maxPairTimeoutCount consecutive timeouts of one nodePair, in any partitions, a cut link is the likely
	// cause. Its attempts then hold a slot only until their promotion. Overloaded nodes still delay that, by sealing
	// slowly.
	maxPairTimeoutCount = 16
)

// Window limits the reconfigurations in flight. Without it, a cold start gives every node more work than it can
// do within the timeouts, and the retries then add to that work (journal/control-plane-at-scale.md).
type Window struct {
	term  *view.Term
	work  *view.WorkQueue
	nodes *view.NodeSet

	entries []windowEntry
	// Waiting lists the partitions that need a slot, by their failure rank and then oldest first.
	Waiting [MaxFailureRank + 1][]*view.Partition
	// timeoutCounts holds the number of promotions of each nodePair that have timed out since one was finalized.
	timeoutCounts map[nodePair]int
}

func NewWindow(term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet) *Window {
	return &Window{term: term, work: work, nodes: nodeSet, timeoutCounts: map[nodePair]int{}}
}

// nodePair identifies the nodes of a promotion.
type nodePair struct{ source, primary id.Node }

// getNodePair returns the zero value before the promotion.
func getNodePair(a *view.Attempt) nodePair { return nodePair{a.Source.Node, a.Primary.Node} }

type windowEntry struct {
	partition *view.Partition
	attempt   *view.Attempt
}

func (wd *Window) getWindowCapacity() int {
	return max(MinWindowCapacity, attemptsPerNode*len(wd.nodes.All))
}

func (wd *Window) countFreeSlots() int { return wd.getWindowCapacity() - len(wd.entries) }

// countUsableSlots returns the number of free slots that partitions of a failure rank may take. It can be negative.
func (wd *Window) countUsableSlots(rank int) int {
	return wd.countFreeSlots() - rank*wd.getWindowCapacity()/reservedSlotDivisor
}

func GetFailureRank(p *view.Partition) int {
	if p.Task == nil {
		return 0
	}
	return min(p.Task.FailureCount, p.Task.ConsecutiveFailureCount, MaxFailureRank)
}

// enqueueForSlot reconciles p again when the full window has room.
func (wd *Window) enqueueForSlot(p *view.Partition) {
	if !p.IsWaiting {
		p.IsWaiting = true
		queue := &wd.Waiting[GetFailureRank(p)]
		*queue = append(*queue, p)
	}
}

// AdvanceWindow frees the slots of finished attempts and passes them on.
func (wd *Window) AdvanceWindow() {
	wd.entries = slices.DeleteFunc(wd.entries, func(s windowEntry) bool {
		p := s.partition
		a := s.attempt
		age := wd.term.Now - a.StartTime
		return a.IsReady || a.HasFailed || p.Task == nil || p.Task.Attempt != a || age >= maxSlotDuration ||
			wd.timeoutCounts[getNodePair(a)] >= maxPairTimeoutCount ||
			age >= minSlotDuration &&
				(p.Table.IsDropped || len(a.AwaitedVoters) > 0 || !p.HasQuorum(wd.nodes.IsReachable))
	})
	grantedCount := 0
	for rank, queue := range wd.Waiting {
		count := max(0, min(len(queue), wd.countUsableSlots(rank)-grantedCount))
		for _, p := range queue[:count] {
			p.IsWaiting = false
			wd.work.MarkDirty(p)
		}
		wd.Waiting[rank] = queue[count:]
		grantedCount += count
	}
}

func (wd *Window) CountUsedSlots() int { return len(wd.entries) }

// HasSpareSlots reports whether no failover waits, and work that no client waits for may take count slots.
func (wd *Window) HasSpareSlots(count int) bool {
	return len(wd.Waiting[0]) == 0 && wd.countFreeSlots() >= count
}
