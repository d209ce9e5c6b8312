package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// candidate counts a node's replicas of the new table, and its primaries of all tables.
type candidate struct {
	node         *Node
	rack         int
	replicaCount int
	primaryCount int
}

// PlaceTable returns the nodes of partitionCount further partitions of a new table, with the primary first. It returns
// nil if fewer than replicaCount nodes are eligible. The caller records the partitions before it places more.
func PlaceTable(nodes []*Node, table id.Table, partitionCount, replicaCount int, random *rand.Rand) [][]*Node {
	candidates, rackCount := interleaveRacks(nodes)
	if len(candidates) < replicaCount {
		return nil
	}
	cells := divideIntoCells(candidates, rackCount)
	for index := range cells {
		for _, s := range cells[index].candidates {
			s.replicaCount = s.node.tableCounts[table]
			s.primaryCount = s.node.PrimaryCount
			cells[index].replicaCount += s.replicaCount
		}
	}
	chosen := make([]*candidate, 0, partitionCount*replicaCount)
	rackUse := make([]int, rackCount)
	for range partitionCount {
		chosen = findEmptiestCell(cells, random).appendReplicas(chosen, replicaCount, rackUse, random)
	}
	assignPrimaries(chosen, replicaCount)
	flat := make([]*Node, len(chosen))
	for index, s := range chosen {
		flat[index] = s.node
	}
	return slices.Collect(slices.Chunk(flat, replicaCount))
}

// interleaveRacks orders the eligible nodes so that every run of them holds the racks in proportion to their sizes.
// The order depends only on the set of nodes, so all tables created on one set have the same cells.
func interleaveRacks(nodes []*Node) (candidates []*candidate, rackCount int) {
	for _, n := range nodes {
		if n.Eligible {
			candidates = append(candidates, &candidate{node: n})
		}
	}
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.node.Rack, b.node.Rack), cmp.Compare(a.node.ID, b.node.ID))
	})
	fractions := make(map[*candidate]float64, len(candidates))
	for start := 0; start < len(candidates); rackCount++ {
		end := start
		for end < len(candidates) && candidates[end].node.Rack == candidates[start].node.Rack {
			end++
		}
		for rank, s := range candidates[start:end] {
			s.rack = rackCount
			fractions[s] = (float64(rank) + 0.5) / float64(end-start)
		}
		start = end
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(fractions[a], fractions[b]) })
	return candidates, rackCount
}

func findEmptiestCell(cells []cell, random *rand.Rand) *cell {
	best := &cells[random.IntN(len(cells))]
	for index := range cells {
		if c := &cells[index]; c.replicaCount*len(best.candidates) < best.replicaCount*len(c.candidates) {
			best = c
		}
	}
	return best
}

// appendReplicas appends the candidates of one partition. rackUse is all zero before and after the call.
func (c *cell) appendReplicas(chosen []*candidate, replicaCount int, rackUse []int, random *rand.Rand) []*candidate {
	start := len(chosen)
	for range replicaCount {
		var best *candidate
		tieCount := 0
		for _, s := range c.candidates {
			order := -1
			if best != nil {
				order = cmp.Or(rackUse[s.rack]-rackUse[best.rack], s.replicaCount-best.replicaCount,
					s.node.replicaCount-best.node.replicaCount)
			}
			if order > 0 || rackUse[s.rack] > 0 && slices.Contains(chosen[start:], s) {
				continue
			}
			if order < 0 {
				tieCount = 0
			}
			tieCount++
			if tieCount == 1 || random.IntN(tieCount) == 0 {
				best = s
			}
		}
		best.replicaCount++
		rackUse[best.rack]++
		chosen = append(chosen, best)
	}
	for _, s := range chosen[start:] {
		rackUse[s.rack] = 0
	}
	c.replicaCount += replicaCount
	return chosen
}

// assignPrimaries moves each partition's primary to the front of its candidates. It repeats until no single change
// improves the balance.
func assignPrimaries(chosen []*candidate, replicaCount int) {
	for replicas := range slices.Chunk(chosen, replicaCount) {
		replicas[0].primaryCount++
	}
	for changed := true; changed; {
		changed = false
		for replicas := range slices.Chunk(chosen, replicaCount) {
			replicas[0].primaryCount--
			for index, s := range replicas {
				first := replicas[0]
				if s.primaryCount < first.primaryCount {
					replicas[0] = s
					replicas[index] = first
					changed = true
				}
			}
			replicas[0].primaryCount++
		}
	}
}
