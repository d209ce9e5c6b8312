// Package placement decides which nodes hold a partition's replicas and its primary.
//
// Its goals, in order: replicas in different zones, in different racks, in numbers that follow the nodes' disks, and
// few peers for each node. The partitions of a table are equal hash ranges, so the counts for each table also give the
// bytes. The package is pure; randomness is passed in.
package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
)

// PeerLimit is the number of nodes with which a node should share partitions. Spread and balance take
// precedence over it.
const PeerLimit = 64

// secondaryLoad is the work of a secondary relative to that of its primary.
const secondaryLoad = 0.25

// Node is the load of one node, including the moves in progress.
type Node struct {
	ID   id.Node
	Rack string
	// Zone is empty if it is unknown.
	Zone string
	// Eligible is true if the node may receive replicas.
	Eligible bool
	// IsUninspected is true until the node has listed its replicas. A new replica could overwrite an obsolete one.
	IsUninspected bool
	// IsImpaired is true if the node is cut off, or has a cut link whose other end has no more of them and is not cut off.
	IsImpaired bool
	// OutgoingCount is the number of its replicas that a copy is about to replace.
	OutgoingCount int
	// CopyCount is the number of replicas that are being copied to the node.
	CopyCount int
	// StalledCopyCount is the part of CopyCount whose partitions have no quorum. Those copies cannot end, and take no slot.
	StalledCopyCount int
	// IncomingBytes is what those copies will add to the usage in the node's latest report.
	IncomingBytes float64
	PrimaryCount  int
	PrimaryWeight weight.Weight

	space
	adoption
	replicaCount int
	// busySharePerLoad is the latest busy share, divided by the result of estimateLoad at that time.
	busySharePerLoad float64
	// tableCounts divides replicaCount by table, and tablePrimaryCounts divides PrimaryCount.
	tableCounts, tablePrimaryCounts countsByTable
	peers                           []peer
}

type countsByTable map[id.Table]int

func (c *countsByTable) addCount(table id.Table, delta int) {
	if *c == nil {
		*c = countsByTable{}
	}
	if (*c)[table] += delta; (*c)[table] == 0 {
		delete(*c, table)
	}
}

// AddPrimaries changes the number of n's primaries of table by delta.
func (n *Node) AddPrimaries(table id.Table, delta int) {
	n.PrimaryCount += delta
	n.tablePrimaryCounts.addCount(table, delta)
}

// RecordBusyShare takes wire.LoadReport.BusyShare.
func (n *Node) RecordBusyShare(share float64) {
	n.busySharePerLoad = share / max(n.estimateLoad(n.PrimaryCount), secondaryLoad)
}

// EstimateNextBusyShare returns the busy share of n with one more primary.
func (n *Node) EstimateNextBusyShare() float64 {
	return n.busySharePerLoad * n.estimateLoad(n.PrimaryCount+1)
}

// HasRoomForPrimary reports whether n is the primary of less than half of its partitions. The last healthy node of a cell
// would otherwise get them all.
func (n *Node) HasRoomForPrimary() bool { return 2*n.PrimaryCount < n.replicaCount }

// estimateLoad returns the work of n with primaryCount primaries, in units of one primary.
func (n *Node) estimateLoad(primaryCount int) float64 {
	return float64(primaryCount) + secondaryLoad*float64(n.replicaCount-primaryCount)
}

type peer struct {
	node        *Node
	sharedCount int
}

// CountReplicas returns the number of partitions that AddPartition has recorded on n.
func (n *Node) CountReplicas() int { return n.replicaCount }

// CountActiveCopies returns the number of copies to n that can end.
func (n *Node) CountActiveCopies() int { return n.CopyCount - n.StalledCopyCount }

// CountPeers returns the number of nodes that share a partition with n.
func (n *Node) CountPeers() int { return len(n.peers) }

// AddPartition records a partition of table with a replica on each of nodes.
func AddPartition(table id.Table, nodes []*Node) { adjustLoads(table, nodes, 1) }

// RemovePartition reverses AddPartition.
func RemovePartition(table id.Table, nodes []*Node) { adjustLoads(table, nodes, -1) }

func adjustLoads(table id.Table, nodes []*Node, delta int) {
	for _, n := range nodes {
		n.replicaCount += delta
		n.tableCounts.addCount(table, delta)
		for _, other := range nodes {
			if other != n {
				n.adjustPeer(other, delta)
			}
		}
	}
}

func (n *Node) adjustPeer(other *Node, delta int) {
	index := n.findPeer(other)
	if index < 0 {
		n.peers = append(n.peers, peer{other, delta})
		return
	}
	n.peers[index].sharedCount += delta
	if n.peers[index].sharedCount == 0 {
		n.peers = slices.Delete(n.peers, index, index+1)
	}
}

func (n *Node) findPeer(other *Node) int {
	for index := range n.peers {
		if n.peers[index].node == other {
			return index
		}
	}
	return -1
}

// countNewPeers returns the number of nodes, other than except, that are not yet peers of n.
func (n *Node) countNewPeers(nodes []*Node, except *Node) int {
	count := 0
	for _, other := range nodes {
		if other != except && n.findPeer(other) < 0 {
			count++
		}
	}
	return count
}

func (n *Node) getWeight() float64 {
	return cmp.Or(n.replicaWeight, 1) * n.PrimaryWeight.GetReplicaShare()
}

func (n *Node) getReplicaLoad() load { return load{n.replicaCount, n.getWeight()} }

func compareReplicaLoads(a, b *Node) int { return a.getReplicaLoad().compareTo(b.getReplicaLoad()) }

// ChooseTarget returns the node for a new replica, of replicaBytes, of a partition that keeps its replicas on kept, or nil if
// there is none now. It never trades spread or space for an inspected node with fewer than copyLimit copies. With math.MaxInt it
// returns a node that can take the replica now or later.
func ChooseTarget(nodes, kept, excluded []*Node, replicaBytes float64, copyLimit int) *Node {
	return chooseTarget(nodes, kept, excluded, replicaBytes, copyLimit, PeerLimit)
}

// ChooseTargetInCell is ChooseTarget, but prefers the peers of kept while they have a free copy.
func ChooseTargetInCell(nodes, kept, excluded []*Node, replicaBytes float64, copyLimit int) *Node {
	return chooseTarget(nodes, kept, excluded, replicaBytes, copyLimit, 0)
}

func chooseTarget(nodes, kept, excluded []*Node, replicaBytes float64, copyLimit, peerLimit int) *Node {
	var best *Node
	bestDrawback := math.MaxInt
	bestExcess := 0
	for _, n := range nodes {
		if !n.Eligible || slices.Contains(kept, n) || slices.Contains(excluded, n) || !n.CanHold(replicaBytes) {
			continue
		}
		drawback := measureDrawback(kept, n)
		if drawback < bestDrawback {
			best = nil
			bestDrawback = drawback
		}
		if drawback > bestDrawback || n.CountActiveCopies() >= copyLimit ||
			copyLimit != math.MaxInt && (n.IsUninspected || !n.CanStartCopy(replicaBytes)) {
			continue
		}
		if best != nil && bestExcess == 0 && compareReplicaLoads(n, best) >= 0 {
			continue
		}
		excess := countExcessPeers(n, kept, peerLimit)
		if best == nil || excess < bestExcess || excess == bestExcess && compareReplicaLoads(n, best) < 0 {
			best = n
			bestExcess = excess
		}
	}
	return best
}

// countExcessPeers returns the number of new pairs of n and a node of kept that take a side beyond peerLimit.
func countExcessPeers(n *Node, kept []*Node, peerLimit int) int {
	count := 0
	peerCount := len(n.peers)
	for _, other := range kept {
		if n.findPeer(other) < 0 {
			peerCount++
			if peerCount > peerLimit || len(other.peers) >= peerLimit {
				count++
			}
		}
	}
	return count
}
