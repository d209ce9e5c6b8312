package manager

import (
	"fmt"
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file tells orchestrators when the next node may stop: through the readiness of a node that has started, and
// through the exit of one that has received SIGTERM.

// explainUnreadiness returns which redundancy the start of n has not restored yet, or "". It ignores other nodes that
// are down, so that a rolling restart proceeds without them.
func (l *Leader) explainUnreadiness(n *node) string {
	if !n.condition.isReachable {
		return "the manager does not list the node as up yet"
	}
	missingCount := 0
	for _, p := range n.partitions {
		if slices.ContainsFunc(p.voters, func(m replicaMember) bool { return m.node == n.ID && !l.isComplete(p, m) }) {
			missingCount++
		}
	}
	switch {
	case missingCount > 0:
		return fmt.Sprintf("%d replicas of the node are not rebuilt yet", missingCount)
	case l.isRebuildStarting():
		return "a manager rebuild has not found the node's partitions yet"
	default:
		return ""
	}
}

// completeHandovers tells each stopping node that it may exit as soon as that is so.
func (l *Leader) completeHandovers() {
	l.stopping = slices.DeleteFunc(l.stopping, func(n *node) bool {
		if n.respondToHandover == nil || n.record.Down {
			return true
		}
		if slices.ContainsFunc(n.partitions, func(p *partitionState) bool { return l.delaysHandover(p, n) }) || l.findStopBlocker(n) != nil {
			return false
		}
		if n.awaitsDownVoters && !n.mayExit && slices.ContainsFunc(n.partitions, l.lacksFollowerStatus) {
			return false
		}
		respond := n.respondToHandover
		response := l.makeHeartbeatResponse(n.record.Incarnation)
		response.HandoverComplete = true
		n.mayExit = true
		l.commands.runAfterCommit(func() { respond(response) })
		return true
	})
}

// delaysHandover reports whether p has its primary on n, or is about to, and could have it elsewhere.
func (l *Leader) delaysHandover(p *partitionState, n *node) bool {
	isPrimary := p.primary == n.ID && p.incarnation == n.record.Incarnation || p.countedPrimary == n
	return isPrimary && l.canMovePrimary(p, n.ID)
}

// findStopBlocker returns a partition that would lose its quorum if n exited now, and would keep it later; or nil.
func (l *Leader) findStopBlocker(n *node) *partitionState {
	isStaying := func(m replicaMember) bool {
		other := l.getNode(m.node)
		return other != n && l.isReachable(m) && !other.mayExit
	}
	// A voter that is down returns only if someone starts it, which a shutdown of the cluster does not.
	isExpected := func(m replicaMember) bool {
		other := l.getNode(m.node)
		isRunning := other.isRegistered() && !other.record.Down && !other.isStopping
		return other != n && (isStaying(m) || isRunning || n.awaitsDownVoters)
	}
	for _, p := range n.partitions {
		// A voter that is cut off from its primary counts like one that is down.
		isConnected := func(m replicaMember) bool { return l.isReachable(m) && (!n.awaitsDownVoters || !p.isUnresponsive(m)) }
		keepsQuorum := p.hasQuorum(func(m replicaMember) bool {
			return isStaying(m) && isConnected(m) && (!n.awaitsDownVoters || n.mayExit || !p.isVoterIdle(m))
		})
		losesQuorum := p.hasQuorum(l.isReachable) && !p.hasQuorum(isStaying) || p.hasQuorum(isConnected) && !keepsQuorum
		if losesQuorum && p.hasQuorum(isExpected) && l.hasServingVoter(p) {
			return p
		}
	}
	return nil
}

// awaitsConnectedVoters reports whether the node of m is stopping and needs evidence that the other voters answer their primary.
func (l *Leader) awaitsConnectedVoters(m replicaMember) bool {
	n := l.getNode(m.node)
	return n.isStopping && n.awaitsDownVoters && !n.record.Down
}

func (l *Leader) hasServingVoter(p *partitionState) bool {
	return slices.ContainsFunc(p.voters, func(m replicaMember) bool { return l.isReachable(m) && !l.getNode(m.node).isStopping })
}

// lacksFollowerStatus reports whether findStopBlocker needs a newer status from the primary of p, and can get one.
func (l *Leader) lacksFollowerStatus(p *partitionState) bool {
	return l.now >= p.redundancy.expiry && !l.isOutdated && p.pendingNumber == 0 && l.hasPrimary(p) &&
		p.hasQuorum(l.isReachable) && l.hasServingVoter(p)
}

// requestFollowerStatuses asks the primaries of the partitions of the stopping node n which voters answer them.
func (l *Leader) requestFollowerStatuses(n *node) {
	for _, p := range n.partitions {
		if statusTime := p.redundancy.expiry - redundancyLifetime; l.now >= statusTime+pollInterval {
			l.getTask(p).needsStatus = true
			l.markDirty(p)
		}
	}
}

// describeProgress adds to response what a starting or stopping node waits for.
func (l *Leader) describeProgress(n *node, heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	if heartbeat.AwaitsReadiness {
		response.UnreadyReason = l.explainUnreadiness(n)
	}
	if !n.isStopping {
		return
	}
	if n.awaitsDownVoters && !n.mayExit {
		l.requestFollowerStatuses(n)
	}
	if p := l.findStopBlocker(n); p != nil {
		response.StopBlocker = fmt.Sprintf("partition %s needs %s for its quorum: %s", p.getName(), n.getName(), l.describeVoters(p))
		for _, m := range p.voters {
			if l.isReachable(m) && p.isUnresponsive(m) {
				response.StopBlocker += fmt.Sprintf("; %s does not answer the primary", l.getNode(m.node).getName())
			} else if l.isReachable(m) && n.awaitsDownVoters && m.node != n.ID && p.isVoterIdle(m) {
				response.StopBlocker += fmt.Sprintf("; %s has not answered the primary's probe", l.getNode(m.node).getName())
			}
		}
	}
}
