package placement

const (
	// minCellSize is the highest replica count.
	minCellSize = 5
	// A cell has a node in each of up to preferredCellSize racks. A busy node sends a packet to each peer in each cycle, so
	// smaller cells save packets. Larger ones divide a failed node's load and repair among more nodes (journal/packets.md).
	preferredCellSize = 8
	// maxCellSize ends a cell that unequal racks keep from being balanced. The last cell can take as many nodes again.
	maxCellSize = 24
	// maxUndividedSize is the size up to which a cluster has few enough peers as one cell.
	maxUndividedSize = 12
	// rackShareTolerance is the factor by which a rack's share of a cell may exceed its share of the cluster.
	rackShareTolerance = 1.05
)

// cell is a group of nodes within which partitions of a new table stay.
type cell struct {
	candidates   []*candidate
	replicaCount int
}

// divideIntoCells cuts candidates, whose racks are interleaved, into the smallest cells that allow the same rack spread and
// balance as the whole cluster does.
func divideIntoCells(candidates []*candidate, rackCount int) []cell {
	if len(candidates) <= maxUndividedSize {
		return []cell{{candidates: candidates}}
	}
	rackSizes := countByRack(candidates, rackCount)
	isBalanced := func(members []*candidate) bool {
		usedCount := 0
		for rack, count := range countByRack(members, rackCount) {
			usedCount += min(count, 1)
			share := float64(count) / float64(len(members))
			if share > rackShareTolerance*max(1.0/minCellSize, float64(rackSizes[rack])/float64(len(candidates))) {
				return false
			}
		}
		return usedCount >= min(rackCount, minCellSize)
	}
	targetSize := min(max(rackCount, minCellSize), preferredCellSize)
	var cells []cell
	start, lastStart := 0, 0
	for end := range len(candidates) + 1 {
		if members := candidates[start:end]; len(members) == maxCellSize || len(members) >= targetSize && isBalanced(members) {
			cells = append(cells, cell{candidates: members})
			start, lastStart = end, start
		}
	}
	return append(cells[:max(len(cells)-1, 0)], cell{candidates: candidates[lastStart:]})
}

func countByRack(candidates []*candidate, rackCount int) []int {
	counts := make([]int, rackCount)
	for _, s := range candidates {
		counts[s.rack]++
	}
	return counts
}
