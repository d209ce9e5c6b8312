package reconfigure

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// StallValidity is the time for which a STALLED response holds. The primary repeats it twice as often.
	StallValidity = time.Second
	// maxStallDelay bounds the time between two replacements of a stalled primary.
	maxStallDelay = 8 * time.Second
	// Stalls are widespread if minStalledNodeCount nodes, and one in stalledNodeDivisor, have a stalled primary.
	minStalledNodeCount = 8
	stalledNodeDivisor  = 10
	// They count as widespread for widespreadDuration afterwards, in which the backlog of an overload drains.
	widespreadDuration = 5 * time.Second
	// MaxWidespreadStallCount bounds the replacements in flight while stalls are widespread.
	MaxWidespreadStallCount = 32
)

// StallLimiter slows the replacement of stalled primaries when the likely cause is overload, which a new primary does
// not cure (journal/overload-collapse.md). If replacements do help, they end quickly and the limit hardly delays them.
type StallLimiter struct {
	term  *view.Term
	work  *view.WorkQueue
	nodes *view.NodeSet

	// stallTimes holds the time of the latest STALLED response of each node for which that is still valid.
	stallTimes      map[id.Node]time.Duration
	widespreadUntil time.Duration
	// replacing lists the partitions whose replacement has begun and that have no primary yet.
	replacing []replacement
	// waiting lists the partitions that the limit has held back, oldest first.
	waiting []*view.Partition
}

func NewStallLimiter(term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet) *StallLimiter {
	return &StallLimiter{term: term, work: work, nodes: nodeSet, stallTimes: map[id.Node]time.Duration{}}
}

type replacement struct {
	partition *view.Partition
	startTime time.Duration
}

// RecordStall takes a STALLED response of the primary of p.
func (st *StallLimiter) RecordStall(p *view.Partition) {
	t := st.work.GetTask(p)
	if st.term.Now >= t.StallTime+StallValidity {
		t.StallStartTime = st.term.Now
	}
	t.StallTime = st.term.Now
	st.stallTimes[p.Primary] = st.term.Now
	if st.CountStalledNodes() >= max(minStalledNodeCount, len(st.nodes.All)/stalledNodeDivisor) {
		st.widespreadUntil = st.term.Now + widespreadDuration
	}
}

// CountStalledNodes returns the number of nodes with a valid STALLED response.
func (st *StallLimiter) CountStalledNodes() int { return len(st.stallTimes) }

// IsStalled reports whether the primary makes no progress although a quorum has been reachable for a while.
func (st *StallLimiter) IsStalled(p *view.Partition) bool {
	t := p.Task
	isEstablished := func(m state.Member) bool {
		return st.nodes.IsReachable(m) && st.nodes.GetNode(m.Node).ReachableSince+StallValidity <= t.StallTime
	}
	return st.term.Now < t.StallTime+StallValidity && state.HasMajority(p.Voters, isEstablished) &&
		(t.StallTime >= t.StallStartTime+slowVoterTimeout || !st.nodes.NeedsSlowVoter(p, p.Primary)) &&
		(t.FailureCount == 0 ||
			st.term.Now >= t.FailureTime+retry.DoubleDelay(StallValidity/2, t.FailureCount, maxStallDelay))
}

func (st *StallLimiter) AreStallsWidespread() bool { return st.term.Now < st.widespreadUntil }

// delayReplacement reports whether the replacement of the primary of p must wait. p is then reconciled again in its turn.
func (st *StallLimiter) delayReplacement(p *view.Partition) bool {
	mustWait := st.AreStallsWidespread() && len(st.replacing) >= MaxWidespreadStallCount
	if mustWait && !p.IsStallWaiting {
		st.waiting = append(st.waiting, p)
		p.IsStallWaiting = true
	}
	return mustWait
}

func (st *StallLimiter) recordReplacement(p *view.Partition) {
	st.replacing = append(st.replacing, replacement{p, st.term.Now})
}

// ReplaceStalledPrimary starts an attempt for p, unless the StallLimiter or the Window delays it.
func (rc *Reconfigurer) ReplaceStalledPrimary(p *view.Partition) {
	if rc.stalls.delayReplacement(p) {
		return
	}
	if rc.window.countUsableSlots(GetFailureRank(p)) <= 0 {
		rc.window.enqueueForSlot(p)
		return
	}
	rc.stalls.recordReplacement(p)
	rc.RecordFailure(p, p.Primary)
	rc.ProposeRecord(p, p.PartitionRecord, &view.Attempt{Reason: view.ReasonStall})
}

// AdvanceStalls expires STALLED responses, and passes the slots of finished replacements on.
func (st *StallLimiter) AdvanceStalls() {
	maps.DeleteFunc(st.stallTimes, func(_ id.Node, stallTime time.Duration) bool {
		return st.term.Now >= stallTime+StallValidity
	})
	st.replacing = slices.DeleteFunc(st.replacing, func(r replacement) bool {
		return r.partition.PendingNumber == 0 || r.partition.Table.IsDropped ||
			st.term.Now >= r.startTime+maxSlotDuration
	})
	count := len(st.waiting)
	if st.AreStallsWidespread() {
		count = max(0, min(count, MaxWidespreadStallCount-len(st.replacing)))
	}
	for _, p := range st.waiting[:count] {
		p.IsStallWaiting = false
		st.work.MarkDirty(p)
	}
	st.waiting = st.waiting[count:]
}
