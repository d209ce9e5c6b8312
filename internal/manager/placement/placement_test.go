package placement

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const testTable id.Table = 1

// layout is a cluster with one table. It implements Mover; a move completes at once, but occupies a copy until the
// next call of the balancer.
type layout struct {
	random     *rand.Rand
	nodes      []*Node
	partitions [][]*Node
	indexes    map[*Node][]int
	moveCount  int
}

func newLayout(seed uint64) *layout {
	return &layout{random: rand.New(rand.NewPCG(seed, 0)), indexes: map[*Node][]int{}}
}

func (l *layout) addNodes(count int, chooseRack func(index int) int) {
	for range count {
		l.nodes = append(l.nodes, &Node{ID: id.Node(l.random.Uint64()), Rack: fmt.Sprint(chooseRack(len(l.nodes))), Eligible: true})
	}
}

func (l *layout) placeTable(partitionCount, replicaCount int) {
	l.partitions = PlaceTable(l.nodes, testTable, partitionCount, replicaCount, l.random)
	for index, replicas := range l.partitions {
		AddPartition(testTable, replicas)
		replicas[0].AddPrimaries(testTable, 1)
		for _, n := range replicas {
			l.indexes[n] = append(l.indexes[n], index)
		}
	}
}

func (l *layout) ListMovable(node *Node) iter.Seq2[id.Partition, []*Node] {
	return func(yield func(id.Partition, []*Node) bool) {
		indexes := l.indexes[node]
		start := l.random.IntN(len(indexes) + 1)
		for offset := range indexes {
			if index := indexes[(start+offset)%len(indexes)]; !yield(id.MakePartition(testTable, uint32(index)), l.partitions[index]) {
				return
			}
		}
	}
}

func (l *layout) GetPrimaryZone(id.Partition) string { return "" }

func (l *layout) GetReplicaBytes(id.Partition) float64 { return 0 }

func (l *layout) MoveReplica(partition id.Partition, from, to *Node) {
	index := int(partition.GetIndex())
	replicas := l.partitions[index]
	RemovePartition(testTable, replicas)
	replicas[0].AddPrimaries(testTable, -1)
	replicas[slices.Index(replicas, from)] = to
	replicas[0].AddPrimaries(testTable, 1)
	AddPartition(testTable, replicas)
	l.indexes[from] = slices.DeleteFunc(l.indexes[from], func(other int) bool { return other == index })
	l.indexes[to] = append(l.indexes[to], index)
	to.CopyCount++
	l.moveCount++
}

func (l *layout) MovePrimary(partition id.Partition, to *Node) {
	replicas := l.partitions[partition.GetIndex()]
	replicas[0].AddPrimaries(testTable, -1)
	replicas[slices.Index(replicas, to)], replicas[0] = replicas[0], to
	to.AddPrimaries(testTable, 1)
}

// balanceTable runs the balancer until it has found nothing to do several times, since each call samples.
func (l *layout) balanceTable(t *testing.T) {
	for passCount, idleCount := 0, 0; idleCount < 3; passCount++ {
		if idleCount++; AdoptStrays(l.nodes, l, 2, 1000)+BalanceReplicas(l.nodes, l, 2, 1000, l.random)+BalancePrimaries(l.nodes, l, 1000, l.random) > 0 {
			idleCount = 0
		}
		for _, n := range l.nodes {
			n.CopyCount = 0
		}
		if passCount > 10_000 {
			t.Fatal("the balancer does not converge")
		}
	}
}

func measureRange(nodes []*Node, getCount func(*Node) int) (lowest, highest int) {
	lowest = getCount(nodes[0])
	for _, n := range nodes {
		lowest, highest = min(lowest, getCount(n)), max(highest, getCount(n))
	}
	return lowest, highest
}

func getPrimaryCount(n *Node) int { return n.PrimaryCount }

// requireEven requires every count to be within a tenth of the mean, or within 2 of it.
func (l *layout) requireEven(t *testing.T) {
	t.Helper()
	for name, total := range map[string]int{"replica": len(l.partitions) * len(l.partitions[0]), "primary": len(l.partitions)} {
		lowest, highest := measureRange(l.nodes, map[string]func(*Node) int{"replica": (*Node).CountReplicas, "primary": getPrimaryCount}[name])
		mean := float64(total) / float64(len(l.nodes))
		if margin := max(2, mean/10); float64(lowest) < mean-margin || float64(highest) > mean+margin {
			t.Errorf("%s counts of %d nodes range from %d to %d around %.1f", name, len(l.nodes), lowest, highest, mean)
		}
	}
}

// requireSpread requires distinct nodes in as many racks as possible.
func (l *layout) requireSpread(t *testing.T) {
	t.Helper()
	topology := MeasureTopology(l.nodes, false)
	rackCount := len(topology.zones[0].racks)
	for index, replicas := range l.partitions {
		racks, nodes := map[string]bool{}, map[*Node]bool{}
		for _, n := range replicas {
			racks[n.Rack], nodes[n] = true, true
		}
		if len(nodes) != len(replicas) || len(racks) != min(len(replicas), rackCount) || topology.FindCrowded(replicas) >= 0 {
			t.Fatalf("partition %d has %d replicas on %d nodes in %d of %d racks", index, len(replicas), len(nodes), len(racks), rackCount)
		}
	}
}

func TestPlacementOnEqualRacksIsSpreadAndEven(t *testing.T) {
	for seed := range uint64(200) {
		l := newLayout(seed)
		rackCount, replicaCount := 1+l.random.IntN(12), 3+l.random.IntN(3)
		l.addNodes(rackCount*(5+l.random.IntN(12)), func(index int) int { return index % rackCount })
		l.placeTable(1+l.random.IntN(2000), replicaCount)
		l.requireSpread(t)
		l.requireEven(t)
		if _, highest := measureRange(l.nodes, (*Node).CountPeers); highest > PeerLimit {
			t.Errorf("seed %d: a node has %d peers", seed, highest)
		}
	}
}

func TestBalancingStopsAtMoveLimit(t *testing.T) {
	const moveLimit = 3
	l, chooseRack := newLayout(1), func(index int) int { return index % 5 }
	l.addNodes(10, chooseRack)
	l.placeTable(300, 3)
	l.addNodes(10, chooseRack)
	moveCount, movedCount := BalanceReplicas(l.nodes, l, 2, moveLimit, l.random), 0
	for _, n := range l.nodes[10:] {
		movedCount += n.CountReplicas()
	}
	if moveCount != moveLimit || movedCount != moveLimit {
		t.Errorf("%d moves were reported and %d replicas moved, expected %d", moveCount, movedCount, moveLimit)
	}
}

func TestBalancingOnUnequalRacksConvergesAndKeepsSpread(t *testing.T) {
	for seed := range uint64(100) {
		l := newLayout(seed)
		rackCount := 3 + l.random.IntN(4)
		chooseRack := func(index int) int {
			if index < rackCount {
				return index
			}
			return min(l.random.IntN(rackCount), l.random.IntN(rackCount))
		}
		l.addNodes(rackCount+l.random.IntN(20), chooseRack)
		l.placeTable(300, 3)
		l.addNodes(1+l.random.IntN(15), chooseRack)
		l.balanceTable(t)
		l.requireSpread(t)
		for rack := range rackCount {
			nodes := slices.DeleteFunc(slices.Clone(l.nodes), func(n *Node) bool { return n.Rack != fmt.Sprint(rack) })
			if lowest, highest := measureRange(nodes, (*Node).CountReplicas); highest-lowest > max(1, 900/len(l.nodes)/toleranceDivisor) {
				t.Errorf("seed %d: replica counts in rack %d range from %d to %d", seed, rack, lowest, highest)
			}
		}
	}
}

func TestGrowthIsEvenWithFewMovesAndPeers(t *testing.T) {
	for _, size := range []struct{ before, after, rackCount, partitionCount int }{
		{10, 20, 5, 1000}, {3, 6, 3, 64}, {10, 15, 5, 256}, {150, 180, 15, 10_000}, {120, 240, 6, 10_000},
	} {
		l := newLayout(uint64(size.after))
		chooseRack := func(index int) int { return index % size.rackCount }
		l.addNodes(size.before, chooseRack)
		l.placeTable(size.partitionCount, 3)
		l.addNodes(size.after-size.before, chooseRack)
		l.balanceTable(t)
		l.requireSpread(t)
		l.requireEven(t)
		minimum := 3 * size.partitionCount * (size.after - size.before) / size.after
		_, peerCount := measureRange(l.nodes, (*Node).CountPeers)
		t.Logf("%+v: %d moves, minimum %d, at most %d peers", size, l.moveCount, minimum, peerCount)
		if l.moveCount > minimum*12/10 || peerCount > PeerLimit*3/2 {
			t.Errorf("%+v took %d moves, where %d is the minimum, and gave a node %d peers", size, l.moveCount, minimum, peerCount)
		}
	}
}

func TestRepairOfRackKeepsSpreadAndPeerLimit(t *testing.T) {
	l := newLayout(1)
	l.addNodes(300, func(index int) int { return index % 15 })
	l.placeTable(20_000, 3)
	all := l.nodes
	l.nodes = slices.DeleteFunc(slices.Clone(all), func(n *Node) bool {
		n.Eligible = n.Rack != "0"
		return !n.Eligible
	})
	for index, replicas := range l.partitions {
		if lost := slices.IndexFunc(replicas, func(n *Node) bool { return !n.Eligible }); lost >= 0 {
			target := ChooseTarget(all, slices.Delete(slices.Clone(replicas), lost, lost+1), nil, 0, len(l.partitions))
			l.MoveReplica(id.MakePartition(testTable, uint32(index)), replicas[lost], target)
		}
	}
	l.requireSpread(t)
	_, peerCount := measureRange(l.nodes, (*Node).CountPeers)
	lowest, highest := measureRange(l.nodes, (*Node).CountReplicas)
	if peerCount > PeerLimit || highest > lowest*11/10 {
		t.Errorf("nodes have up to %d peers and from %d to %d replicas", peerCount, lowest, highest)
	}
}

func TestTargetWaitsForBusyRack(t *testing.T) {
	l := newLayout(1)
	l.addNodes(4, func(index int) int { return index % 3 })
	kept, unusedRack := l.nodes[:2], l.nodes[2]
	if target := ChooseTarget(l.nodes, kept, nil, 0, 1); target != unusedRack {
		t.Errorf("the target is %+v, expected the node in the unused rack", target)
	}
	unusedRack.CopyCount = 1
	if target := ChooseTarget(l.nodes, kept, nil, 0, 1); target != nil {
		t.Errorf("the target is %+v, expected none while the unused rack is busy", target)
	}
	unusedRack.Eligible = false
	if target := ChooseTarget(l.nodes, kept, nil, 0, 1); target != l.nodes[3] {
		t.Errorf("the target is %+v, expected the only eligible node", target)
	}
}

func TestBalancingWaitsForInventoryOfTarget(t *testing.T) {
	l, chooseRack := newLayout(1), func(index int) int { return index % 3 }
	l.addNodes(3, chooseRack)
	l.placeTable(30, 3)
	l.addNodes(1, chooseRack)
	for _, isUninspected := range []bool{true, false} {
		l.nodes[3].IsUninspected = isUninspected
		if moveCount := BalanceReplicas(l.nodes, l, 1, 1, l.random); (moveCount == 0) != isUninspected {
			t.Errorf("%d moves began while IsUninspected was %v", moveCount, isUninspected)
		}
	}
}

func TestNewTableGivesNodesFewPeers(t *testing.T) {
	for _, size := range []struct{ nodeCount, rackCount, maxPeerCount int }{{15, 5, 4}, {30, 3, 4}, {600, 15, 7}, {1000, 25, 7}, {50, 10, 9}} {
		for replicaCount := 3; replicaCount <= minCellSize; replicaCount++ {
			l := newLayout(1)
			l.addNodes(size.nodeCount, func(index int) int { return index % size.rackCount })
			l.placeTable(20*size.nodeCount, replicaCount)
			l.requireSpread(t)
			l.requireEven(t)
			// With fewer racks than replicas, a node also has a peer in its own rack.
			expected := size.maxPeerCount + min(max(replicaCount-size.rackCount, 0), 1)
			if _, peerCount := measureRange(l.nodes, (*Node).CountPeers); peerCount > expected {
				t.Errorf("%+v with %d replicas: a node has %d peers, expected at most %d", size, replicaCount, peerCount, expected)
			}
		}
	}
}

func TestPlacementWithMissingNodesIsSpread(t *testing.T) {
	for seed := range uint64(300) {
		l := newLayout(seed)
		rackCount := 3 + l.random.IntN(12)
		l.addNodes(rackCount*(5+l.random.IntN(12)), func(index int) int { return index % rackCount })
		l.nodes = slices.DeleteFunc(l.nodes, func(*Node) bool { return l.random.IntN(5) == 0 })
		l.placeTable(300, 3+l.random.IntN(3))
		l.requireSpread(t)
	}
}

// Nodes that are left out of balancing raise the mean beyond the reach of every other cell.
func TestEmptyNodeGetsPrimariesBesideUnevenCells(t *testing.T) {
	l := newLayout(1)
	l.addNodes(1000, func(index int) int { return index % 25 })
	l.placeTable(100_000, 3)
	for _, n := range l.nodes[:101] {
		for _, index := range l.indexes[n] {
			if replicas := l.partitions[index]; replicas[0] == n {
				l.MovePrimary(id.MakePartition(testTable, uint32(index)), slices.MaxFunc(replicas[1:], func(a, b *Node) int {
					return slices.Index(l.nodes, a) - slices.Index(l.nodes, b)
				}))
			}
		}
	}
	for range 20 {
		BalancePrimaries(l.nodes[100:], l, 1000, l.random)
	}
	if count := l.nodes[100].PrimaryCount; count < 90 {
		t.Errorf("the empty node has %d primaries after 20 passes, expected at least 90", count)
	}
}
