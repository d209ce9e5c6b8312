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
	zone, rack   int
	replicaCount int
	primaryCount int
	// fraction is the sort key of interleaveGroups.
	fraction float64
}

func (s *candidate) getTableLoad() load { return load{s.replicaCount, s.node.getWeight()} }

// PlaceTable returns the nodes of partitionCount further partitions of a new table, with the primary first. It returns
// nil if fewer than replicaCount nodes are eligible. The caller records the partitions before it places more.
func PlaceTable(nodes []*Node, table id.Table, partitionCount, replicaCount int, random *rand.Rand) [][]*Node {
	candidates, zoneCount, rackCount := interleaveDomains(omitShortOfSpace(nodes, replicaCount))
	if len(candidates) < replicaCount {
		return nil
	}
	cells := divideIntoCells(candidates, zoneCount, rackCount)
	for index := range cells {
		for _, s := range cells[index].candidates {
			s.replicaCount = s.node.tableCounts[table]
			s.primaryCount = s.node.PrimaryCount
			cells[index].count += s.replicaCount
			cells[index].weight += s.node.getWeight()
		}
	}
	chosen := make([]*candidate, 0, partitionCount*replicaCount)
	for range partitionCount {
		chosen = findEmptiestCell(cells, random).appendReplicas(chosen, replicaCount, random)
	}
	assignPrimaries(chosen, replicaCount)
	flat := make([]*Node, len(chosen))
	for index, s := range chosen {
		flat[index] = s.node
	}
	return slices.Collect(slices.Chunk(flat, replicaCount))
}

// interleaveDomains orders the eligible nodes so that every run of them holds the zones, and the racks of each zone, in
// proportion to their sizes. The order depends only on the set of nodes, so all tables created on one set have the same
// cells.
func interleaveDomains(nodes []*Node) (candidates []*candidate, zoneCount, rackCount int) {
	for _, n := range nodes {
		if n.Eligible {
			candidates = append(candidates, &candidate{node: n})
		}
	}
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.node.Zone, b.node.Zone), cmp.Compare(a.node.Rack, b.node.Rack),
			cmp.Compare(a.node.ID, b.node.ID))
	})
	for index, s := range candidates {
		if index == 0 || s.node.Zone != candidates[index-1].node.Zone {
			zoneCount++
			rackCount++
		} else if s.node.Rack != candidates[index-1].node.Rack {
			rackCount++
		}
		s.zone, s.rack = zoneCount-1, rackCount-1
	}
	interleaveGroups(candidates, rackCount, getRack)
	interleaveGroups(candidates, zoneCount, getZone)
	return candidates, zoneCount, rackCount
}

func getZone(s *candidate) int { return s.zone }

func getRack(s *candidate) int { return s.rack }

// interleaveGroups spaces the candidates of each group evenly, and keeps their order.
func interleaveGroups(candidates []*candidate, groupCount int, getGroup func(*candidate) int) {
	sizes := countByGroup(candidates, groupCount, getGroup)
	ranks := make([]int, groupCount)
	for _, s := range candidates {
		group := getGroup(s)
		s.fraction = (float64(ranks[group]) + 0.5) / float64(sizes[group])
		ranks[group]++
	}
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.fraction, b.fraction), getGroup(a)-getGroup(b))
	})
}

func findEmptiestCell(cells []cell, random *rand.Rand) *cell {
	best := &cells[random.IntN(len(cells))]
	for index := range cells {
		if c := &cells[index]; c.getLevel() < best.getLevel() {
			best = c
		}
	}
	return best
}

// appendReplicas appends the candidates of one partition.
func (c *cell) appendReplicas(chosen []*candidate, replicaCount int, random *rand.Rand) []*candidate {
	var buffer [minCellSize]*Node
	nodes := buffer[:0]
	for range replicaCount {
		var best *candidate
		tieCount, bestDrawback := 0, 0
		for _, s := range c.candidates {
			order, drawback := -1, measureDrawback(nodes, s.node)
			if best != nil {
				order = cmp.Or(drawback-bestDrawback, s.getTableLoad().compareTo(best.getTableLoad()),
					compareReplicaLoads(s.node, best.node))
			}
			if order > 0 || slices.Contains(nodes, s.node) {
				continue
			}
			if order < 0 {
				tieCount = 0
			}
			tieCount++
			if tieCount == 1 || random.IntN(tieCount) == 0 {
				best, bestDrawback = s, drawback
			}
		}
		best.replicaCount++
		nodes = append(nodes, best.node)
		chosen = append(chosen, best)
	}
	c.count += replicaCount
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
