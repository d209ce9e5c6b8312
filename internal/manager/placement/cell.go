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
	// shareTolerance is the factor by which a zone's or a rack's share of a cell may exceed its share of the cluster.
	shareTolerance = 1.05
)

// cell is a group of nodes within which partitions of a new table stay.
type cell struct {
	candidates []*candidate
	// load is the sum over the candidates, for the new table.
	load
}

// divideIntoCells cuts candidates, whose domains are interleaved, into the smallest cells that allow the same spread and
// balance as the whole cluster does.
func divideIntoCells(candidates []*candidate, zoneCount, rackCount int) []cell {
	if len(candidates) <= maxUndividedSize {
		return []cell{{candidates: candidates}}
	}
	hasBalancedZones := matchBalanced(candidates, zoneCount, getZone)
	hasBalancedRacks := matchBalanced(candidates, rackCount, getRack)
	targetSize := min(max(rackCount, minCellSize), preferredCellSize)
	var cells []cell
	start, lastStart := 0, 0
	for end := range len(candidates) + 1 {
		if members := candidates[start:end]; len(members) == maxCellSize ||
			len(members) >= targetSize && hasBalancedZones(members) && hasBalancedRacks(members) {
			cells = append(cells, cell{candidates: members})
			start, lastStart = end, start
		}
	}
	return append(cells[:max(len(cells)-1, 0)], cell{candidates: candidates[lastStart:]})
}

// matchBalanced returns a predicate for the subsets of candidates that hold the groups in about their proportions, and
// allow the same spread.
func matchBalanced(candidates []*candidate, groupCount int, getGroup func(*candidate) int) func([]*candidate) bool {
	sizes := countByGroup(candidates, groupCount, getGroup)
	spread := measureSpread(sizes)
	return func(members []*candidate) bool {
		counts := countByGroup(members, groupCount, getGroup)
		for group, count := range counts {
			share := float64(count) / float64(len(members))
			if share > shareTolerance*max(1.0/minCellSize, float64(sizes[group])/float64(len(candidates))) {
				return false
			}
		}
		return measureSpread(counts) == spread
	}
}

// measureSpread returns, at index i, how many replicas of a partition fit into groups of these sizes with at most i+1 in each.
func measureSpread(sizes []int) (replicaCounts [minCellSize]int) {
	for index := range replicaCounts {
		for _, size := range sizes {
			replicaCounts[index] = min(replicaCounts[index]+min(size, index+1), minCellSize)
		}
	}
	return replicaCounts
}

func countByGroup(candidates []*candidate, groupCount int, getGroup func(*candidate) int) []int {
	counts := make([]int, groupCount)
	for _, s := range candidates {
		counts[getGroup(s)]++
	}
	return counts
}
