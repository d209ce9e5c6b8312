// Package placement decides which nodes hold a partition's replicas and its primary.
//
// Its goals, in order: replicas in different racks, equal numbers of replicas and of primaries on each node, and few
// peers for each node. The partitions of a table are equal hash ranges, so equal counts for each table also give
// equal bytes. The package is pure; randomness is passed in.
package placement

import (
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// PeerLimit is the number of nodes with which a node should share partitions. Rack spread and balance take
// precedence over it.
const PeerLimit = 64

// Node is the load of one node, including the moves in progress.
type Node struct {
	ID   id.Node
	Rack string
	// Eligible is true if the node may receive replicas.
	Eligible bool
	// IsUninspected is true until the node has listed its replicas. A new replica could overwrite an obsolete one.
	IsUninspected bool
	// CopyCount is the number of replicas that are being copied to the node.
	CopyCount    int
	PrimaryCount int

	replicaCount int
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

type peer struct {
	node        *Node
	sharedCount int
}

// CountReplicas returns the number of partitions that AddPartition has recorded on n.
func (n *Node) CountReplicas() int { return n.replicaCount }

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

// CountInRack returns the number of nodes, other than except, in rack.
func CountInRack(nodes []*Node, rack string, except *Node) int {
	count := 0
	for _, n := range nodes {
		if n != except && n.Rack == rack {
			count++
		}
	}
	return count
}

// CountEligibleRacks returns the number of racks that have an eligible node.
func CountEligibleRacks(nodes []*Node) int {
	racks := map[string]bool{}
	for _, n := range nodes {
		if n.Eligible {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}

// FindCrowded returns the index of the most loaded replica that shares its rack with another, if the replicas use
// fewer than rackCount racks. Otherwise it returns -1.
func FindCrowded(replicas []*Node, rackCount int) int {
	crowded := -1
	usedCount := 0
	for index, n := range replicas {
		if CountInRack(replicas[:index], n.Rack, nil) == 0 {
			usedCount++
		}
		if CountInRack(replicas, n.Rack, n) > 0 && (crowded < 0 || n.replicaCount > replicas[crowded].replicaCount) {
			crowded = index
		}
	}
	if usedCount >= rackCount {
		return -1
	}
	return crowded
}

// ChooseTarget returns the node for a new replica of a partition that keeps its replicas on kept, or nil if there is
// none now. It never trades rack spread for an inspected node with fewer than copyLimit copies. With math.MaxInt it
// returns a node that can take the replica now or later.
func ChooseTarget(nodes, kept, excluded []*Node, copyLimit int) *Node {
	var best *Node
	bestCrowding := len(kept) + 1
	bestExcess := 0
	for _, n := range nodes {
		if !n.Eligible || slices.Contains(kept, n) || slices.Contains(excluded, n) {
			continue
		}
		crowding := CountInRack(kept, n.Rack, nil)
		if crowding < bestCrowding {
			best = nil
			bestCrowding = crowding
		}
		if crowding > bestCrowding || n.CopyCount >= copyLimit || n.IsUninspected && copyLimit != math.MaxInt {
			continue
		}
		if best != nil && bestExcess == 0 && n.replicaCount >= best.replicaCount {
			continue
		}
		excess := countExcessPeers(n, kept)
		if best == nil || excess < bestExcess || excess == bestExcess && n.replicaCount < best.replicaCount {
			best = n
			bestExcess = excess
		}
	}
	return best
}

// countExcessPeers returns the number of new pairs of n and a node of kept that take a side beyond PeerLimit.
func countExcessPeers(n *Node, kept []*Node) int {
	count := 0
	peerCount := len(n.peers)
	for _, other := range kept {
		if n.findPeer(other) < 0 {
			peerCount++
			if peerCount > PeerLimit || len(other.peers) >= PeerLimit {
				count++
			}
		}
	}
	return count
}
