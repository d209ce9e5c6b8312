package nodes

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// A disk is slow if its syncs take minSlowSyncDuration, and slowSyncFactor times as long as those of most peers.
	minSlowSyncDuration = 150 * time.Millisecond
	slowSyncFactor      = 4
	// SlowVerdictDelay lets the peers report first if the same load has slowed their disks too.
	SlowVerdictDelay = 300 * time.Millisecond
	// maxComparedPartitionCount bounds the work for one node in a tick.
	maxComparedPartitionCount = 32
)

// updateSlowVerdict sets n.IsSlow. A slow node hands over its primaries, because a write waits for the sync of its
// primary. It keeps its replicas and their votes.
func (rg *Registry) updateSlowVerdict(n *view.Node) {
	if !rg.isSlowerThanPeers(n) {
		n.SlowSince = 0
	} else if n.SlowSince == 0 {
		n.SlowSince = max(rg.term.Now, 1)
	}
	wasSlow := n.IsSlow
	n.IsSlow = n.SlowSince != 0 && rg.term.Now >= n.SlowSince+SlowVerdictDelay
	if wasSlow && !n.IsSlow {
		rg.nodes.PenalizeNode(n)
	}
}

// isSlowerThanPeers compares n with the other voters of its partitions, because they write the same data.
func (rg *Registry) isSlowerThanPeers(n *view.Node) bool {
	if n.SyncDuration < minSlowSyncDuration || !n.Condition.IsReachable {
		return false
	}
	var peerCount, fasterCount int
	for _, p := range n.Partitions[:min(len(n.Partitions), maxComparedPartitionCount)] {
		for _, m := range p.Voters {
			if peer := rg.nodes.GetNode(m.Node); peer != n && peer.Condition.IsReachable && peer.SyncDuration != 0 {
				peerCount++
				if peer.SyncDuration*slowSyncFactor <= n.SyncDuration {
					fasterCount++
				}
			}
		}
	}
	return 2*fasterCount > peerCount
}

// RefreshNodes updates the parts of the nodes' conditions that depend on the time.
func (rg *Registry) RefreshNodes() {
	for _, n := range rg.nodes.All {
		rg.updateSlowVerdict(n)
		rg.nodes.RefreshNode(n)
	}
}
