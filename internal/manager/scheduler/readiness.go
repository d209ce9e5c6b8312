package scheduler

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file tells orchestrators when the next node may stop: through the readiness of a node that has started, and
// through the exit of one that has received SIGTERM.

// HandoverTracker decides when a starting node is ready, and when a stopping one may exit.
type HandoverTracker struct {
	term  *view.Term
	work  *view.WorkQueue
	nodes *view.NodeSet

	stopping []handover
}

// handover is a stopping node that waits for the permission to exit.
type handover struct {
	node *view.Node
	// respond answers its latest heartbeat. It is nil if that is of a process that is not stopping.
	respond view.HeartbeatResponder
}

func NewHandoverTracker(term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet) *HandoverTracker {
	return &HandoverTracker{term: term, work: work, nodes: nodeSet}
}

// explainUnreadiness returns which redundancy the start of n has not restored yet, or "". It ignores other nodes that
// are down, so that a rolling restart proceeds without them.
func (ht *HandoverTracker) explainUnreadiness(n *view.Node) string {
	if !n.Condition.IsReachable {
		return "the manager does not list the node as up yet"
	}
	missingCount := 0
	for _, p := range n.Partitions {
		if slices.ContainsFunc(p.Voters,
			func(m state.Member) bool { return m.Node == n.ID && !ht.nodes.IsComplete(p, m) }) {
			missingCount++
		}
	}
	switch {
	case missingCount > 0:
		return fmt.Sprintf("%d replicas of the node are not rebuilt yet", missingCount)
	case ht.term.IsRebuildStarting():
		return "a manager rebuild has not found the node's partitions yet"
	case n.HasLeftAsPlanned && n.AwaitsPrimaries(ht.term.Now):
		return "the primaries of the node have not returned yet"
	default:
		return ""
	}
}

// CompleteHandovers tells each stopping node that it may exit as soon as that is so.
func (ht *HandoverTracker) CompleteHandovers() {
	ht.stopping = slices.DeleteFunc(ht.stopping, func(h handover) bool {
		n := h.node
		if h.respond == nil || n.Record.Down {
			return true
		}
		if slices.ContainsFunc(n.Partitions,
			func(p *view.Partition) bool { return ht.delaysHandover(p, n) }) || ht.findStopBlocker(n) != nil {
			return false
		}
		lacksStatus := func(p *view.Partition) bool { return ht.lacksFollowerStatus(p, n) }
		if n.AwaitsDownVoters && !n.MayExit && slices.ContainsFunc(n.Partitions, lacksStatus) {
			return false
		}
		response := ht.term.MakeHeartbeatResponse(n.Record.Incarnation)
		response.HandoverComplete = true
		n.MayExit = true
		ht.term.Commands.RunAfterCommit(func() { h.respond(response) })
		return true
	})
}

// delaysHandover reports whether p has its primary on n, or is about to, and could have it elsewhere.
func (ht *HandoverTracker) delaysHandover(p *view.Partition, n *view.Node) bool {
	isPrimary := p.Primary == n.ID && p.Incarnation == n.Record.Incarnation || p.CountedPrimary == n
	return isPrimary && ht.nodes.CanMovePrimary(p, n.ID)
}

// findStopBlocker returns a partition that would lose its quorum if n exited now, and would keep it later; or nil.
func (ht *HandoverTracker) findStopBlocker(n *view.Node) *view.Partition {
	isStaying := func(m state.Member) bool {
		other := ht.nodes.GetNode(m.Node)
		return other != n && ht.nodes.IsReachable(m) && !other.MayExit
	}
	// A voter that is down returns only if someone starts it, which a shutdown of the cluster does not.
	isExpected := func(m state.Member) bool {
		other := ht.nodes.GetNode(m.Node)
		isRunning := other.IsRegistered() && !other.Record.Down && !other.IsStopping
		return other != n && (isStaying(m) || isRunning || n.AwaitsDownVoters)
	}
	for _, p := range n.Partitions {
		// A voter that is cut off from its primary counts like one that is down.
		isConnected := func(m state.Member) bool {
			return ht.nodes.IsReachable(m) && (!n.AwaitsDownVoters || !isUnresponsive(p, m))
		}
		isConfirmed := func(m state.Member) bool {
			return isStaying(m) && isConnected(m) && (!n.AwaitsDownVoters || n.MayExit || !isVoterIdle(p, m))
		}
		losesQuorum := p.HasQuorum(ht.nodes.IsReachable) && !p.HasQuorum(isStaying) ||
			p.HasQuorum(isConnected) && !p.HasQuorum(isConfirmed) ||
			n.AwaitsDownVoters && ht.nodes.HasWorkingQuorum(p, isConnected) && !ht.nodes.HasWorkingQuorum(p, isConfirmed)
		if losesQuorum && p.HasQuorum(isExpected) && ht.hasServingVoter(p) {
			return p
		}
	}
	return nil
}

func (ht *HandoverTracker) hasServingVoter(p *view.Partition) bool {
	return slices.ContainsFunc(p.Voters,
		func(m state.Member) bool { return ht.nodes.IsReachable(m) && !ht.nodes.GetNode(m.Node).IsStopping })
}

// lacksFollowerStatus reports whether findStopBlocker needs a newer status of p for the stop of n, and can get one.
func (ht *HandoverTracker) lacksFollowerStatus(p *view.Partition, n *view.Node) bool {
	isOutdated := ht.term.Now >= p.RedundancyExpiry || getStatusTime(p) <= n.StoppingSince
	return isOutdated && !ht.term.IsOutdated && p.PendingNumber == 0 && ht.nodes.HasPrimary(p) &&
		p.HasQuorum(ht.nodes.IsReachable) && ht.hasServingVoter(p)
}

func getStatusTime(p *view.Partition) time.Duration {
	return p.RedundancyExpiry - view.RedundancyLifetime
}

// requestFollowerStatuses asks the primaries of the partitions of the stopping node n which voters answer them.
func (ht *HandoverTracker) requestFollowerStatuses(n *view.Node) {
	for _, p := range n.Partitions {
		if statusTime := getStatusTime(p); ht.term.Now >= statusTime+PollInterval || statusTime <= n.StoppingSince {
			ht.work.GetTask(p).NeedsStatus = true
			ht.work.MarkDirty(p)
		}
	}
}

// DescribeProgress adds to response what a starting or stopping node waits for.
func (ht *HandoverTracker) DescribeProgress(n *view.Node, heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	response.CutOffReason = ht.nodes.ExplainCutOff(n)
	if heartbeat.AwaitsReadiness {
		response.UnreadyReason = ht.explainUnreadiness(n)
	}
	if !n.IsStopping {
		return
	}
	if n.AwaitsDownVoters && !n.MayExit {
		ht.requestFollowerStatuses(n)
	}
	if p := ht.findStopBlocker(n); p != nil {
		response.StopBlocker = fmt.Sprintf("partition %s needs %s for its quorum: %s", p.GetName(), n.GetName(),
			ht.nodes.DescribeVoters(p))
		for _, m := range p.Voters {
			if ht.nodes.IsReachable(m) && isUnresponsive(p, m) {
				response.StopBlocker += fmt.Sprintf("; %s does not answer the primary",
					ht.nodes.GetNode(m.Node).GetName())
			} else if ht.nodes.IsReachable(m) && n.AwaitsDownVoters && m.Node != n.ID && isVoterIdle(p, m) {
				response.StopBlocker += fmt.Sprintf("; %s has not answered the primary's probe",
					ht.nodes.GetNode(m.Node).GetName())
			}
		}
	}
}

// TrackHandover keeps the responder of the latest heartbeat of n while the node is stopping.
func (ht *HandoverTracker) TrackHandover(n *view.Node, respond view.HeartbeatResponder) {
	if !n.IsStopping {
		respond = nil
	}
	if index := slices.IndexFunc(ht.stopping, func(h handover) bool { return h.node == n }); index >= 0 {
		ht.stopping[index].respond = respond
	} else if n.IsStopping {
		ht.stopping = append(ht.stopping, handover{n, respond})
	}
}
