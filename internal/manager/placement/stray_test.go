package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// removeNode repairs the replicas of a random node, and returns it.
func (l *layout) removeNode() *Node {
	lost := l.nodes[l.random.IntN(len(l.nodes))]
	l.nodes = slices.DeleteFunc(l.nodes, func(n *Node) bool { return n == lost })
	for _, index := range slices.Clone(l.indexes[lost]) {
		kept := slices.DeleteFunc(slices.Clone(l.partitions[index]), func(n *Node) bool { return n == lost })
		l.MoveReplica(id.MakePartition(testTable, uint32(index)), lost, ChooseTarget(l.nodes, kept, nil, 0, len(l.partitions)))
		for _, n := range l.partitions[index] {
			n.CopyCount = 0
		}
	}
	return lost
}

func (l *layout) replaceNodes(t *testing.T, batchSize int) {
	var added []*Node
	for range batchSize {
		lost := l.removeNode()
		l.balanceTable(t)
		added = append(added, &Node{ID: id.Node(l.random.Uint64()), Zone: lost.Zone, Rack: lost.Rack, Eligible: true})
	}
	l.nodes = append(l.nodes, added...)
	l.balanceTable(t)
}

func (l *layout) getMedianPeerCount() int {
	var counts []int
	for _, n := range l.nodes {
		counts = append(counts, n.CountPeers())
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// A batch is several nodes that are lost and repaired before their replacements join at once. Cells
// last for a limited number of those (journal/cell-repair.md).
func TestReplacementsKeepCellsSmall(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount, partitionCount, batchCount, batchSize int }{
		{96, 0, 6400, 120, 1}, {90, 3, 6000, 120, 1}, {48, 0, 1600, 120, 1}, {96, 0, 6400, 10, 3},
	} {
		l := newLayout(1)
		if size.zoneCount > 0 {
			l.addZonedNodes(size.nodeCount, size.zoneCount, 5)
		} else {
			l.addNodes(size.nodeCount, func(index int) int { return index % 8 })
		}
		l.placeTable(size.partitionCount, 3)
		highestMedian := 0
		for range size.batchCount {
			l.replaceNodes(t, size.batchSize)
			highestMedian = max(highestMedian, l.getMedianPeerCount())
		}
		l.requireEven(t)
		minimum := 2 * size.batchCount * size.batchSize * 3 * size.partitionCount / size.nodeCount
		t.Logf("%+v: %d moves, minimum %d, a median of at most %d peers", size, l.moveCount, minimum, highestMedian)
		if highestMedian > 14 || l.moveCount > minimum*12/10 {
			t.Errorf("%+v: expected a median of at most 14 peers, and at most 1.2 times the minimum of moves", size)
		}
	}
}

func TestManyBatchesOfReplacementsKeepCellsSmall(t *testing.T) {
	l := newLayout(1)
	l.addNodes(96, func(index int) int { return index % 8 })
	l.placeTable(6400, 3)
	var violation error
	for batchCount := 1; batchCount <= 40 && violation == nil; batchCount++ {
		l.replaceNodes(t, 3)
		if median := l.getMedianPeerCount(); median > 14 {
			violation = fmt.Errorf("the median is %d peers after %d batches, expected at most 14", median, batchCount)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
