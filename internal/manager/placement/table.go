package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// slot counts a node's replicas of the new table, and its primaries of all tables.
type slot struct {
	node         *Node
	rack         int
	replicaCount int
	primaryCount int
}

// PlaceTable returns the nodes of partitionCount further partitions of a new table, with the primary first. It returns
// nil if fewer than replicaCount nodes are eligible. The caller records the partitions before it places more.
func PlaceTable(nodes []*Node, table id.Table, partitionCount, replicaCount int, random *rand.Rand) [][]*Node {
	slots, rackCount := interleaveRacks(nodes)
	if len(slots) < replicaCount {
		return nil
	}
	cells := divideIntoCells(slots, rackCount)
	for index := range cells {
		for _, s := range cells[index].slots {
			s.replicaCount = s.node.tableCounts[table]
			s.primaryCount = s.node.PrimaryCount
			cells[index].replicaCount += s.replicaCount
		}
	}
	chosen := make([]*slot, 0, partitionCount*replicaCount)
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
func interleaveRacks(nodes []*Node) (slots []*slot, rackCount int) {
	for _, n := range nodes {
		if n.Eligible {
			slots = append(slots, &slot{node: n})
		}
	}
	slices.SortFunc(slots, func(a, b *slot) int {
		return cmp.Or(cmp.Compare(a.node.Rack, b.node.Rack), cmp.Compare(a.node.ID, b.node.ID))
	})
	fractions := make(map[*slot]float64, len(slots))
	for start := 0; start < len(slots); rackCount++ {
		end := start
		for end < len(slots) && slots[end].node.Rack == slots[start].node.Rack {
			end++
		}
		for rank, s := range slots[start:end] {
			s.rack = rackCount
			fractions[s] = (float64(rank) + 0.5) / float64(end-start)
		}
		start = end
	}
	slices.SortStableFunc(slots, func(a, b *slot) int { return cmp.Compare(fractions[a], fractions[b]) })
	return slots, rackCount
}

func findEmptiestCell(cells []cell, random *rand.Rand) *cell {
	best := &cells[random.IntN(len(cells))]
	for index := range cells {
		if c := &cells[index]; c.replicaCount*len(best.slots) < best.replicaCount*len(c.slots) {
			best = c
		}
	}
	return best
}

// appendReplicas appends the slots of one partition. rackUse is all zero before and after the call.
func (c *cell) appendReplicas(chosen []*slot, replicaCount int, rackUse []int, random *rand.Rand) []*slot {
	start := len(chosen)
	for range replicaCount {
		var best *slot
		tieCount := 0
		for _, s := range c.slots {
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

// assignPrimaries moves each partition's primary to the front of its slots. It repeats until no single change
// improves the balance.
func assignPrimaries(chosen []*slot, replicaCount int) {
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
