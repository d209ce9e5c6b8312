package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file finds the copies that lack room or make no progress. A copy that is only slow is never among them.
// journal/copy-progress.md has the reasoning.

const (
	// maxHandoverStall bounds the time for which a learner acknowledges nothing before another voter becomes its primary.
	maxHandoverStall = 10 * time.Second
	// voterInspectionInterval is the time between two inspections of the voters that copy in place.
	voterInspectionInterval = 5 * time.Second
	// fullCancellationInterval lets a full node delete one learner and report its space, before the next is cancelled.
	fullCancellationInterval = 5 * time.Second
	// A node on which a copy has failed gets no other for a time that doubles between these bounds.
	minTargetDelay, maxTargetDelay = 10 * time.Second, 5 * time.Minute
	// A failure is forgotten after failureMemoryFactor times Options.ReplaceDelay, plus maxTargetDelay.
	failureMemoryFactor = 6
)

// targetFailure describes the recent failed copies to one node.
type targetFailure struct {
	node        *view.Node
	incarnation uint64
	// The node gets no copy before retryTime. delayCount counts the times that it was set.
	retryTime, expiry, fullCancellationTime time.Duration
	delayCount                              int
	// stalled has the partitions whose copies have stalled, the latest from stallStartTime on.
	stalled        map[id.Partition]bool
	stallStartTime time.Duration
}

// targetFailures has one element for each node with a recent failure.
type targetFailures []*targetFailure

// findFailure returns nil unless the present process of n has had a recent failure.
func (fs targetFailures) findFailure(n *view.Node, now time.Duration) *targetFailure {
	for _, f := range fs {
		if f.node == n && f.isCurrent(now) {
			return f
		}
	}
	return nil
}

func (f *targetFailure) isCurrent(now time.Duration) bool {
	return now < f.expiry && f.incarnation == f.node.Condition.Incarnation
}

// isGeneral reports whether no copy to the node has made progress since the start of the latest stall.
func (f *targetFailure) isGeneral() bool {
	return len(f.stalled) > 0 && f.node.CopyProgressTime <= f.stallStartTime
}

// listStalled appends the nodes on which a copy of p is likely to stall.
func (fs targetFailures) listStalled(nodes []*placement.Node, p *view.Partition, now time.Duration) []*placement.Node {
	for _, f := range fs {
		if f.isCurrent(now) && (f.isGeneral() || f.stalled[p.ID]) {
			nodes = append(nodes, &f.node.Node)
		}
	}
	return nodes
}

// listDelayed appends the nodes that get no copy now.
func (fs targetFailures) listDelayed(nodes []*placement.Node, now time.Duration) []*placement.Node {
	for _, f := range fs {
		if f.isCurrent(now) && now < f.retryTime {
			nodes = append(nodes, &f.node.Node)
		}
	}
	return nodes
}

func (rp *Repairer) addFailure(n *view.Node) *targetFailure {
	now := rp.term.Now
	rp.failures = slices.DeleteFunc(rp.failures, func(f *targetFailure) bool { return !f.isCurrent(now) })
	f := rp.failures.findFailure(n, now)
	if f == nil {
		f = &targetFailure{node: n, incarnation: n.Condition.Incarnation, fullCancellationTime: view.Never, stalled: map[id.Partition]bool{}}
		rp.failures = append(rp.failures, f)
	}
	f.expiry = now + failureMemoryFactor*rp.term.Options.ReplaceDelay + maxTargetDelay
	return f
}

// delayCopies ignores the failures during a delay, which have the same cause.
func (f *targetFailure) delayCopies(now time.Duration) {
	if now >= f.retryTime {
		f.retryTime = now + retry.DoubleDelay(minTargetDelay, f.delayCount, maxTargetDelay)
		f.delayCount++
	}
}

// HandleInspection takes a replica's answer to INSPECT.
func (rp *Repairer) HandleInspection(p *view.Partition, sender state.Member, response *wire.ReplicaResponse) {
	if p.HasLearner() && sender.Node == p.Learner.Node {
		rp.work.GetTask(p).Copy.IsAbsent = response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT
	}
	if response.Type != wire.ResponseType_RESPONSE_TYPE_STATUS {
		return
	}
	switch {
	case sender == p.Learner:
		progress := &rp.work.GetTask(p).Copy
		if response.CopiedBytes > progress.CopiedBytes {
			rp.nodes.GetNode(sender.Node).CopyProgressTime = rp.term.Now
		}
		progress.ApplyResponse(rp.term.Now, response)
		rp.correctReservation(p, response)
	case p.IsCopying(sender) && p.Task.VoterCopies[sender] != nil:
		p.Task.VoterCopies[sender].ApplyResponse(rp.term.Now, response)
	case response.Primary:
		p.RecordSize(response.TotalBytes)
		if p.RepairPriority != 0 {
			p.WeightClass = ComputeWeightClass(response)
		}
	}
}

// correctReservation replaces the estimate with which a copy has started by the size that its source has measured.
func (rp *Repairer) correctReservation(p *view.Partition, response *wire.ReplicaResponse) {
	progress, target := &p.Task.Copy, rp.nodes.GetNode(p.Learner.Node)
	if response.TotalBytes == 0 || progress.IsMeasured || progress.StartTime == 0 {
		return
	}
	p.RecordSize(response.TotalBytes)
	excessBytes := float64(progress.TotalBytes) - progress.ReservedBytes
	// A copy that is half done continues.
	progress.IsTooLarge = excessBytes > 0 && 2*progress.CopiedBytes < progress.TotalBytes && !target.CanStartCopy(excessBytes)
	if progress.IsTooLarge {
		excessBytes = -progress.ReservedBytes
	}
	target.IncomingBytes = max(target.IncomingBytes+excessBytes, 0)
	progress.ReservedBytes, progress.IsMeasured = 0, true
}

// mustAbandonCopy requires a task and a learner.
func (rp *Repairer) mustAbandonCopy(p *view.Partition) bool {
	progress := &p.Task.Copy
	return progress.IsTooLarge || rp.mustFreeTarget(p) ||
		rp.isLearnerStalled(p) && (progress.CopiedBytes == 0 || p.IsBalancing || rp.hasOtherTarget(p))
}

func (rp *Repairer) isLearnerStalled(p *view.Partition) bool {
	progress, timeout := &p.Task.Copy, rp.term.Options.ReplaceDelay
	return progress.LogStall.GetDuration() >= timeout || progress.HasFailedFor(timeout) || rp.hasNoPrimaryCreatedLearner(p)
}

// hasNoPrimaryCreatedLearner reports whether the learner of p does not exist after as many configurations as p has other voters.
// Its ID is a configuration number, so that count outlives a leader, unlike the timers.
func (rp *Repairer) hasNoPrimaryCreatedLearner(p *view.Partition) bool {
	progress := &p.Task.Copy
	return progress.IsAbsent && !progress.AwaitsCreation && progress.LogStall.GetDuration() >= progress.HandoverStall+rp.getHandoverTimeout() &&
		uint64(p.Number) >= uint64(p.Learner.Replica)+uint64(max(len(p.Voters)-1, 1))
}

func (rp *Repairer) getHandoverTimeout() time.Duration {
	return min(rp.term.Options.ReplaceDelay/3, maxHandoverStall)
}

// hasOtherTarget reports whether the cancellation of the learner of p would start a copy elsewhere, or end the need for one.
func (rp *Repairer) hasOtherTarget(p *view.Partition) bool {
	replaced, needsCopy := rp.FindDeficit(p)
	if !needsCopy || rp.isSpreadMove(p, replaced) {
		return true
	}
	return slices.ContainsFunc(rp.nodes.All, func(n *view.Node) bool {
		return n.ID != p.Learner.Node && n.Eligible && rp.mayBecomeTarget(n, p) && rp.failures.findFailure(n, rp.term.Now) == nil
	})
}

// mustFreeTarget reports whether the node of the learner of p is full, and that learner is the next to give up its space. The
// one with the fewest bytes goes first, because the others may have taken hours.
func (rp *Repairer) mustFreeTarget(p *view.Partition) bool {
	target, copiedBytes := rp.nodes.GetNode(p.Learner.Node), p.Task.Copy.CopiedBytes
	// A new leader knows no progress before its first inspection.
	if !target.IsFull || copiedBytes == 0 && (p.Task.Copy.StartTime != 0 || p.Task.Copy.HasSample()) {
		return target.IsFull
	}
	if f := rp.failures.findFailure(target, rp.term.Now); f != nil && rp.term.Now < f.fullCancellationTime+fullCancellationInterval {
		return false
	}
	return !slices.ContainsFunc(target.Partitions, func(other *view.Partition) bool {
		return other.HasLearner() && other.Learner.Node == target.ID && !other.Health.IsUnavailable() && other.Task != nil &&
			other.Task.Copy.CopiedBytes < copiedBytes
	})
}

// recordCancellation precedes the cancellation of the learner of p. It keeps the same failure from repeating at once.
func (rp *Repairer) recordCancellation(p *view.Partition) {
	now, target := rp.term.Now, rp.nodes.GetNode(p.Learner.Node)
	switch {
	case target.IsFull:
		f := rp.addFailure(target)
		f.delayCopies(now)
		if p.Task.Copy.CopiedBytes != 0 {
			f.fullCancellationTime = now
		}
	case rp.isLearnerStalled(p) && target.Condition.IsReachable:
		rp.term.Options.Logger.Warn("cancelling a copy without progress", "partition", p.GetName(), "target", target.GetName())
		f := rp.addFailure(target)
		f.stalled[p.ID], f.stallStartTime = true, now-rp.term.Options.ReplaceDelay
		if f.isGeneral() || p.IsBalancing {
			f.delayCopies(now)
		}
	}
}

// movePrimaryOfStalledLearner lets each other voter try to reach a learner that acknowledges nothing. The fault may be in
// one link, and only the primary creates and feeds a learner.
func (rp *Repairer) movePrimaryOfStalledLearner(p *view.Partition) {
	progress := &p.Task.Copy
	stall := progress.LogStall.GetDuration()
	if !p.HasLearner() || stall < progress.HandoverStall+rp.getHandoverTimeout() || rp.hasNoPrimaryCreatedLearner(p) ||
		!rp.nodes.IsReachable(p.Learner) || p.Task.MoveTarget != 0 {
		return
	}
	target := rp.nodes.GetNode(p.Learner.Node)
	index := slices.IndexFunc(p.Voters, func(m state.Member) bool {
		n := rp.nodes.GetNode(m.Node)
		return m.Node != p.Primary && !slices.Contains(progress.TriedPrimaries, m.Node) && rp.nodes.IsWorking(p, m) && n.CanLead() &&
			!n.Condition.IsSlow && !target.IsCutFrom(m.Node)
	})
	if index >= 0 {
		progress.TriedPrimaries, progress.HandoverStall = append(progress.TriedPrimaries, p.Primary), stall
		rp.requestPrimaryMove(p, p.Voters[index].Node)
	}
}

func (rp *Repairer) requestPrimaryMove(p *view.Partition, target id.Node) {
	t := rp.work.GetTask(p)
	t.MoveTarget = target
	t.MoveDeadline = rp.term.Now + MoveTimeout
	t.PollTime = view.Never
	rp.tables.UpdateHealth(p)
	rp.work.MarkDirty(p)
}

// inspectCopyingVoters asks the voters that are rebuilt in place for their progress. Most finish before the first request.
func (rp *Repairer) inspectCopyingVoters(p *view.Partition) {
	t := p.Task
	maps.DeleteFunc(t.VoterCopies, func(m state.Member, _ *view.CopyProgress) bool { return !p.IsCopying(m) })
	if len(t.CopyingVoters) == 0 || rp.term.Now < t.VoterInspectionTime+voterInspectionInterval {
		return
	}
	t.VoterInspectionTime = rp.term.Now
	if t.VoterCopies == nil {
		t.VoterCopies = map[state.Member]*view.CopyProgress{}
	}
	for _, m := range t.CopyingVoters {
		if t.VoterCopies[m] != nil && rp.nodes.IsReachable(m) {
			rp.sender.InspectReplica(p, m)
		}
		t.VoterCopies[m] = cmp.Or(t.VoterCopies[m], &view.CopyProgress{})
	}
}

// hasVoterCopyFailed requires that the voter m is copying.
func (rp *Repairer) hasVoterCopyFailed(p *view.Partition, m state.Member) bool {
	progress := p.Task.VoterCopies[m]
	return progress != nil && progress.HasFailedFor(rp.term.Options.ReplaceDelay)
}
