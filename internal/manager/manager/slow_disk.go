package manager

import "time"

const (
	// A disk is slow if its syncs take minSlowSyncDuration, and slowSyncFactor times as long as those of most peers.
	minSlowSyncDuration = 150 * time.Millisecond
	slowSyncFactor      = 4
	// slowVerdictDelay lets the peers report first if the same load has slowed their disks too.
	slowVerdictDelay = 300 * time.Millisecond
	// maxComparedPartitionCount bounds the work for one node in a tick.
	maxComparedPartitionCount = 32
)

// updateSlowVerdict sets n.isSlow. A slow node hands over its primaries, because a write waits for the sync of its
// primary. It keeps its replicas and their votes.
func (l *Leader) updateSlowVerdict(n *node) {
	if !l.isSlowerThanPeers(n) {
		n.slowSince = 0
	} else if n.slowSince == 0 {
		n.slowSince = max(l.now, 1)
	}
	wasSlow := n.isSlow
	n.isSlow = n.slowSince != 0 && l.now >= n.slowSince+slowVerdictDelay
	if wasSlow && !n.isSlow {
		l.penalizeNode(n)
	}
}

// isSlowerThanPeers compares n with the other voters of its partitions, because they write the same data.
func (l *Leader) isSlowerThanPeers(n *node) bool {
	if n.syncDuration < minSlowSyncDuration || !n.condition.isReachable {
		return false
	}
	var peerCount, fasterCount int
	for _, p := range n.partitions[:min(len(n.partitions), maxComparedPartitionCount)] {
		for _, m := range p.voters {
			if peer := l.getNode(m.node); peer != n && peer.condition.isReachable && peer.syncDuration != 0 {
				peerCount++
				if peer.syncDuration*slowSyncFactor <= n.syncDuration {
					fasterCount++
				}
			}
		}
	}
	return 2*fasterCount > peerCount
}

// refreshNodes updates the parts of the nodes' conditions that depend on the time.
func (l *Leader) refreshNodes() {
	for _, n := range l.nodes {
		l.updateSlowVerdict(n)
		l.refreshNode(n)
	}
}
