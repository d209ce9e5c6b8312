package placement

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
)

const (
	// toleranceDivisor sets the difference between two nodes that is left alone: the mean divided by it, or 1.
	toleranceDivisor = 25
	// roundingMargin keeps a rounding error from permitting a move and its reversal.
	roundingMargin = 1e-6
	// maxScanCount bounds the partitions that one call examines.
	maxScanCount = 50_000
	// maxSourceCount bounds the nodes in other racks that one move considers as its source.
	maxSourceCount = 16
	// maxCandidateCount bounds the possible moves that one move is chosen from.
	maxCandidateCount = 64
	// maxPrimaryMoveCount bounds the primaries that one call moves to one node.
	maxPrimaryMoveCount = 16
)

// Mover gives access to the partitions that are healthy and have no move in progress.
type Mover interface {
	// ListMovable yields each such partition on a node, from a random start, with its nodes, the primary first. The
	// slice is valid until the next iteration.
	ListMovable(node *Node) iter.Seq2[id.Partition, []*Node]
	// GetPrimaryZone returns the primary zone of the partition's table, or "".
	GetPrimaryZone(partition id.Partition) string
	// GetReplicaBytes returns the estimated size of one replica of the partition.
	GetReplicaBytes(partition id.Partition) float64
	// MoveReplica starts a move and updates the loads of the nodes.
	MoveReplica(partition id.Partition, from, to *Node)
	// MovePrimary starts a move and updates the loads of the nodes.
	MovePrimary(partition id.Partition, to *Node)
}

// load is a node's number of replicas or primaries, and the weight that the number should follow.
type load struct {
	count  int
	weight float64
}

func (l load) getLevel() float64 { return float64(l.count) / l.weight }

// compareTo orders by the level halfway to one more, so that an empty node with a small weight does not come first.
func (l load) compareTo(other load) int {
	return cmp.Compare((float64(l.count)+0.5)*other.weight, (float64(other.count)+0.5)*l.weight)
}

// bounds selects the moves of one pass.
type bounds struct {
	meanLevel float64
	// crossesMean requires a source that stays at or above the mean level, and a target that stays at or below it.
	crossesMean bool
}

// permitsMove is true only if the move lowers the sum of count²/weight over all nodes, so a sequence of moves ends.
func (b bounds) permitsMove(source, target load) bool {
	tolerance := max((1/source.weight+1/target.weight)/2, math.Floor(b.meanLevel/toleranceDivisor))
	return source.getLevel()-target.getLevel() > tolerance+roundingMargin && (!b.crossesMean ||
		float64(source.count-1) >= b.meanLevel*source.weight && float64(target.count+1) <= b.meanLevel*target.weight)
}

type balancer struct {
	nodes     []*Node
	mover     Mover
	getLoad   func(*Node) load
	scanCount int
	moveLimit int
	// isLocal is true if a node can gain only from its peers.
	isLocal bool
}

// BalanceReplicas starts up to moveLimit moves that make the replica counts of nodes follow their weights, with at most
// copyLimit copies to each. No move reduces a partition's spread. It returns the number of moves.
func BalanceReplicas(nodes []*Node, mover Mover, copyLimit, moveLimit int, random *rand.Rand) int {
	b := balancer{nodes: nodes, mover: mover, getLoad: (*Node).getReplicaLoad, moveLimit: moveLimit}
	// In zones of unequal size, most nodes stay below those of another zone. This rules them out without a search.
	highestByZone := map[string]load{}
	return b.runPasses(random, copyLimit, func(target *Node, limits bounds) bool {
		highest, isKnown := highestByZone[target.Zone]
		if !isKnown {
			highest = b.findHighestLoad(func(source *Node) bool { return !isZoneTaken(source, target) })
			highestByZone[target.Zone] = highest
		}
		return target.canReceive(copyLimit) && limits.permitsMove(highest, target.getReplicaLoad()) &&
			b.moveReplicaTo(target, limits)
	})
}

// canReceive reports whether balancing may start a copy to n.
func (n *Node) canReceive(copyLimit int) bool {
	return n.CountActiveCopies() < copyLimit && !n.IsUninspected && !n.hasEvicted && !n.isShortOfSpace()
}

// BalancePrimaries starts up to moveLimit moves that make the primary counts of nodes follow their primary weights,
// none of which is 0. It returns their number. A node that is receiving replicas is not a target,
// because its share of primaries arrives with them.
func BalancePrimaries(nodes []*Node, mover Mover, moveLimit int, random *rand.Rand) int {
	b := balancer{nodes: nodes, mover: mover, getLoad: (*Node).getPrimaryLoad, moveLimit: moveLimit, isLocal: true}
	return b.runPasses(random, maxPrimaryMoveCount, func(target *Node, limits bounds) bool {
		return target.CountActiveCopies() == 0 && !target.PrimaryWeight.IsSuspected() &&
			slices.ContainsFunc(target.peers, func(other peer) bool { return b.maySparePrimary(other.node, target, limits) }) &&
			b.movePrimaryTo(target, limits)
	})
}

// maySparePrimary rules out most pairs without a search. In a large cluster, the searches for nodes that are below a
// distant one would otherwise use up maxScanCount.
func (b *balancer) maySparePrimary(source, target *Node, limits bounds) bool {
	if !limits.permitsMove(source.getPrimaryLoad(), target.getPrimaryLoad()) || wouldSaturate(source, target) {
		return false
	}
	for table := range source.tablePrimaryCounts {
		zone := b.mover.GetPrimaryZone(id.MakePartition(table, 0))
		if orderZoneFirst(zone, target, source) <= 0 || source.PrimaryWeight.GetValue() < 1 {
			return true
		}
	}
	return false
}

// wouldSaturate reports whether a move that a reduced weight has caused would only pass the overload on to target. Its weight
// would fall in turn, and the primary would move on.
func wouldSaturate(source, target *Node) bool {
	return min(source.PrimaryWeight.GetValue(), target.PrimaryWeight.GetValue()) < 1 &&
		(!target.HasRoomForPrimary() || target.EstimateNextBusyShare() >= weight.SaturatedShare)
}

func (n *Node) getPrimaryLoad() load { return load{n.PrimaryCount, n.PrimaryWeight.GetValue()} }

// ComparePrimaryLoads orders the node first that should get a further primary.
func ComparePrimaryLoads(a, b *Node) int { return a.getPrimaryLoad().compareTo(b.getPrimaryLoad()) }

// findHighestLoad returns the load of the matching node that gains the most from a move: that with the highest level
// halfway to one less.
func (b *balancer) findHighestLoad(matches func(*Node) bool) load {
	highest := load{0, 1}
	for _, n := range b.nodes {
		current := b.getLoad(n)
		if (load{current.count - 1, current.weight}).compareTo(load{highest.count - 1, highest.weight}) > 0 && matches(n) {
			highest = current
		}
	}
	return highest
}

// runPasses first allows only moves from above the mean to below it, none of which a later move has to undo. Racks
// of unequal size can put the mean out of reach, so when no such move exists and no copy is in progress, it allows any
// move that reduces a difference. With isLocal, only the moves and copies of a node and its peers count against it.
func (b *balancer) runPasses(random *rand.Rand, roundCount int, moveTo func(*Node, bounds) bool) (moveCount int) {
	if len(b.nodes) < 2 {
		return 0
	}
	var total load
	highest := b.findHighestLoad(func(*Node) bool { return true })
	isReceiving := map[*Node]bool{}
	for _, n := range b.nodes {
		current := b.getLoad(n)
		total = load{total.count + current.count, total.weight + current.weight}
		if n.CountActiveCopies() > 0 {
			isReceiving[n] = true
		}
	}
	runPass := func(limits bounds, isExcluded func(*Node) bool) {
		targets := slices.DeleteFunc(slices.Clone(b.nodes), func(n *Node) bool {
			return !limits.permitsMove(highest, b.getLoad(n)) || isExcluded(n)
		})
		random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		b.scanCount = 0
		for range roundCount {
			targets = slices.DeleteFunc(targets, func(n *Node) bool {
				if moveCount >= b.moveLimit || b.scanCount > maxScanCount || !moveTo(n, limits) {
					return true
				}
				isReceiving[n] = true
				moveCount++
				return false
			})
		}
	}
	runPass(bounds{total.getLevel(), true}, func(*Node) bool { return false })
	if b.isLocal || len(isReceiving) == 0 {
		runPass(bounds{total.getLevel(), false}, func(n *Node) bool {
			return isReceiving[n] || slices.ContainsFunc(n.peers, func(other peer) bool { return isReceiving[other.node] })
		})
	}
	return moveCount
}

// moveReplicaTo prefers sources that are already peers of target, then the most loaded ones.
func (b *balancer) moveReplicaTo(target *Node, limits bounds) bool {
	var peers, others []*Node
	for _, n := range b.nodes {
		switch {
		case !limits.permitsMove(n.getReplicaLoad(), target.getReplicaLoad()), !target.hasRoom(n, target.usageLimit):
		case target.findPeer(n) >= 0 || len(b.nodes) <= PeerLimit:
			peers = append(peers, n)
		default:
			others = append(others, n)
		}
	}
	b.scanCount += len(b.nodes) / 8
	for _, sources := range [][]*Node{peers, others} {
		slices.SortStableFunc(sources, func(x, y *Node) int {
			// With as many zones as replicas, only a source in the target's zone has a replica that can move.
			return cmp.Or(orderZoneFirst(target.Zone, x, y), compareReplicaLoads(y, x))
		})
		for rank, source := range sources {
			if rank >= maxSourceCount && !SharesRack(source, target) || isZoneTaken(source, target) {
				continue
			}
			if partition, found := b.choosePartition(source, target); found {
				b.mover.MoveReplica(partition, source, target)
				return true
			}
		}
	}
	return false
}

// choosePartition prefers a partition that gives target no new peer, then the table with the largest imbalance.
func (b *balancer) choosePartition(source, target *Node) (best id.Partition, found bool) {
	candidateCount := 0
	bestPeerCount := 0
	bestSurplus := 0.0
	for partition, replicas := range b.mover.ListMovable(source) {
		b.scanCount++
		if !keepsSpread(replicas, source, target) {
			continue
		}
		if !target.CanStartCopy(b.mover.GetReplicaBytes(partition)) {
			continue
		}
		peerCount := 0
		if len(b.nodes) > PeerLimit {
			peerCount = target.countNewPeers(replicas, source)
		}
		table := partition.GetTable()
		surplus := float64(source.tableCounts[table])/source.getWeight() - float64(target.tableCounts[table])/target.getWeight()
		if !found || cmp.Or(peerCount-bestPeerCount, cmp.Compare(bestSurplus, surplus)) < 0 {
			best = partition
			found = true
			bestPeerCount = peerCount
			bestSurplus = surplus
		}
		candidateCount++
		if candidateCount == maxCandidateCount {
			break
		}
	}
	return best, found
}

// movePrimaryTo prefers the table with the largest imbalance, because one table may take all of the load.
func (b *balancer) movePrimaryTo(target *Node, limits bounds) bool {
	var best id.Partition
	candidateCount := 0
	bestLoad, bestSurplus := 0, 0
	for partition, replicas := range b.mover.ListMovable(target) {
		b.scanCount++
		load := replicas[0].PrimaryCount
		if !limits.permitsMove(replicas[0].getPrimaryLoad(), target.getPrimaryLoad()) || wouldSaturate(replicas[0], target) ||
			OrderByPrimaryZone(b.mover.GetPrimaryZone(partition), partition, target, replicas[0]) > 0 {
			continue
		}
		surplus := replicas[0].tablePrimaryCounts[partition.GetTable()] - target.tablePrimaryCounts[partition.GetTable()]
		if candidateCount == 0 || cmp.Or(surplus-bestSurplus, load-bestLoad) > 0 {
			best, bestLoad, bestSurplus = partition, load, surplus
		}
		candidateCount++
		if candidateCount == maxCandidateCount {
			break
		}
	}
	if candidateCount > 0 {
		b.mover.MovePrimary(best, target)
	}
	return candidateCount > 0
}
