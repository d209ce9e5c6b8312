package placement

import (
	"cmp"
	"slices"
)

// A repair copies a lost node's replicas to the whole cluster, which is fast. Each copy is a stray: its node shares
// almost nothing else with the partition's other nodes, and costs both sides a peer. A node that is being filled takes
// the strays of one cell first, and so inherits the position of the lost node (journal/cell-repair.md).

const (
	// Two nodes are distant if they share at most one in strayDivisor of the partitions of the one with fewer. Within a
	// usual cell they share a quarter or more.
	strayDivisor = 12
	// cellShare is about the part of a node's partitions that it shares with each node of its cell.
	cellShare = 1.0 / 3
	// sharedRackDivisor lowers the vacancy of a cell that already has a node in the new node's rack.
	sharedRackDivisor = 4
	// maxAnchorCount bounds the nodes whose partitions one move searches for a stray.
	maxAnchorCount = 2 * preferredCellSize
)

func areDistant(a, b *Node) bool {
	index := a.findPeer(b)
	return index < 0 || isDistantPeer(a, a.peers[index])
}

func isDistantPeer(n *Node, other peer) bool {
	return other.sharedCount*strayDivisor <= min(n.replicaCount, other.node.replicaCount)
}

// adoption is a node's search for strays.
type adoption struct {
	// isAdopting is true until a search fails. Another one starts only if the replica count differs from searchedCount.
	isAdopting    bool
	searchedCount int
}

// adopter holds the state of one call of AdoptStrays.
type adopter struct {
	nodes     []*Node
	mover     Mover
	meanLevel float64
	scanCount int
}

// AdoptStrays starts up to moveLimit moves of strays to the nodes that balancing would fill, with at most copyLimit copies
// to each. It returns the number of moves. Each move reduces a difference between two nodes, so a sequence of them ends.
func AdoptStrays(nodes []*Node, mover Mover, copyLimit, moveLimit int) (moveCount int) {
	var total load
	for _, n := range nodes {
		total = load{total.count + n.replicaCount, total.weight + n.getWeight()}
	}
	a := adopter{nodes: nodes, mover: mover, meanLevel: total.getLevel()}
	for _, target := range nodes {
		// A node continues within the tolerance of balancing, which would leave some strays of each repair behind.
		target.isAdopting = target.isAdopting ||
			a.isBelowTolerance(target) && (target.replicaCount == 0 || target.replicaCount != target.searchedCount)
		for target.isAdopting && target.canReceive(copyLimit) && moveCount < moveLimit && a.scanCount <= maxScanCount {
			target.searchedCount = target.replicaCount
			if target.isAdopting = a.adoptStray(target); target.isAdopting {
				moveCount++
			}
		}
	}
	return moveCount
}

func (a *adopter) isBelowTolerance(n *Node) bool {
	return n.getReplicaLoad().getLevel() < a.meanLevel-max(1, a.meanLevel/toleranceDivisor)
}

// ListCell returns the peers of n that are not distant.
func ListCell(n *Node) (nodes []*Node) {
	for _, other := range n.peers {
		if !isDistantPeer(n, other) {
			nodes = append(nodes, other.node)
		}
	}
	return nodes
}

// listAnchors returns nodes of the cell that target belongs to. An empty node joins the cell with the largest vacancy.
func (a *adopter) listAnchors(target *Node) []*Node {
	anchors := ListCell(target)
	if len(target.peers) == 0 {
		vacancies := a.measureVacancies(target)
		anchors = slices.DeleteFunc(slices.Clone(a.nodes), func(n *Node) bool { return vacancies[n] <= 0 })
		slices.SortStableFunc(anchors, func(x, y *Node) int { return cmp.Compare(vacancies[y], vacancies[x]) })
	}
	return anchors[:min(len(anchors), maxAnchorCount)]
}

// measureVacancies estimates how many strays in the partitions of each node are left for target.
func (a *adopter) measureVacancies(target *Node) map[*Node]float64 {
	vacancies := map[*Node]float64{}
	for _, n := range a.nodes {
		a.scanCount += 1 + len(n.peers)/8
		hasRack, strayCount := SharesRack(n, target), 0
		for _, other := range n.peers {
			if isDistantPeer(n, other) {
				strayCount += other.sharedCount
			} else {
				hasRack = hasRack || SharesRack(other.node, target)
			}
		}
		if hasRack {
			strayCount /= sharedRackDivisor
		}
		if strayCount > 0 {
			vacancies[n] = float64(strayCount)
		}
	}
	for _, n := range a.nodes {
		if !n.isAdopting || len(vacancies) == 0 {
			continue
		}
		// A node with few replicas is not yet a peer of its whole cell.
		cell := map[*Node]bool{}
		for _, near := range ListCell(n) {
			for _, member := range append(ListCell(near), near) {
				if !cell[member] {
					cell[member] = true
					vacancies[member] -= (a.meanLevel*n.getWeight() - float64(n.replicaCount)) * cellShare
				}
			}
		}
		a.scanCount += len(cell)
	}
	return vacancies
}

// canSpare reports whether source can give target a replica without needing one itself afterwards.
func (a *adopter) canSpare(source, target *Node) bool {
	return source.Eligible && !a.isBelowTolerance(source) && bounds{}.permitsMove(source.getReplicaLoad(), target.getReplicaLoad()) &&
		target.hasRoom(source, target.usageLimit)
}

// adoptStray moves a stray of the cell of target to it, and reports whether it found one.
func (a *adopter) adoptStray(target *Node) bool {
	for _, anchor := range a.listAnchors(target) {
		var sources []*Node
		for _, other := range anchor.peers {
			if isDistantPeer(anchor, other) && a.canSpare(other.node, target) {
				sources = append(sources, other.node)
			}
		}
		if len(sources) == 0 {
			continue
		}
		for partition, replicas := range a.mover.ListMovable(anchor) {
			a.scanCount++
			for _, source := range replicas {
				if slices.Contains(sources, source) && isStray(source, replicas) && keepsSpread(replicas, source, target) &&
					target.CanStartCopy(a.mover.GetReplicaBytes(partition)) {
					a.mover.MoveReplica(partition, source, target)
					return true
				}
			}
		}
	}
	return false
}

func isStray(n *Node, replicas []*Node) bool {
	return !slices.ContainsFunc(replicas, func(other *Node) bool { return other != n && !areDistant(n, other) })
}
