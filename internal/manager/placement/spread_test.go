package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

// addZonedNodes gives all zones the same rack names.
func (l *layout) addZonedNodes(count, zoneCount, racksPerZone int) {
	start := len(l.nodes)
	l.addNodes(count, func(index int) int { return index / zoneCount % racksPerZone })
	for index := start; index < len(l.nodes); index++ {
		l.nodes[index].Zone = fmt.Sprint("zone-", index%zoneCount)
	}
}

func (l *layout) requireZoneSpread(t *testing.T, zoneCount int) {
	t.Helper()
	for index, replicas := range l.partitions {
		counts := map[string]int{}
		for _, n := range replicas {
			if counts[n.Zone]++; counts[n.Zone] > (len(replicas)+zoneCount-1)/zoneCount {
				t.Fatalf("partition %d has %d of %d replicas in one of %d zones", index, counts[n.Zone], len(replicas), zoneCount)
			}
		}
	}
}

func TestPlacementAndGrowthInZonesAreSpreadAndEven(t *testing.T) {
	for seed := range uint64(60) {
		l := newLayout(seed)
		zoneCount, racksPerZone, replicaCount := 2+l.random.IntN(4), 1+l.random.IntN(5), 3+l.random.IntN(3)
		l.addZonedNodes(zoneCount*racksPerZone*(3+l.random.IntN(5)), zoneCount, racksPerZone)
		l.placeTable(1500, replicaCount)
		l.requireZoneSpread(t, zoneCount)
		l.requireEven(t)
		if _, peerCount := measureRange(l.nodes, (*Node).CountPeers); peerCount > 2*preferredCellSize+zoneCount {
			t.Errorf("seed %d: a node has %d peers", seed, peerCount)
		}
		l.addZonedNodes(zoneCount*racksPerZone, zoneCount, racksPerZone)
		l.balanceTable(t)
		l.requireZoneSpread(t, zoneCount)
		l.requireEven(t)
	}
}

// A crowded replica without a better target would stay in the repair queue for good.
func TestCrowdedReplicaHasBetterTarget(t *testing.T) {
	for seed := range uint64(5000) {
		l := newLayout(seed)
		l.addNodes(5+l.random.IntN(6), func(int) int { return l.random.IntN(3) })
		usesZones := seed%2 == 0
		for _, n := range l.nodes {
			if usesZones {
				n.Zone = fmt.Sprint(l.random.IntN(3))
			}
		}
		replicas := l.nodes[:3+l.random.IntN(3)]
		index := MeasureTopology(l.nodes, usesZones).FindCrowded(replicas)
		if index < 0 {
			for _, moved := range replicas {
				if slices.ContainsFunc(l.nodes[len(replicas):], func(n *Node) bool {
					return MeasureCrowding(replicas, n, moved) < MeasureCrowding(replicas, moved, moved)
				}) {
					t.Fatalf("seed %d: no replica is crowded, although a zone or rack with fewer replicas has a free node", seed)
				}
			}
			continue
		}
		moved, kept := replicas[index], slices.Delete(slices.Clone(replicas), index, index+1)
		target := ChooseTarget(l.nodes, kept, []*Node{moved}, 0, math.MaxInt)
		if target == nil || MeasureCrowding(kept, target, nil) >= MeasureCrowding(kept, moved, nil) {
			t.Fatalf("seed %d: replica %d is crowded, but the target %+v is no better", seed, index, target)
		}
	}
}

func countLargestRack(replicas []*Node) (largest int) {
	counts := map[string]int{}
	for _, n := range replicas {
		counts[n.Rack]++
		largest = max(largest, counts[n.Rack])
	}
	return largest
}

func TestNewTableOnUnequalRacksHasNoQuorumInOneRack(t *testing.T) {
	for seed := range uint64(200) {
		l := newLayout(seed)
		for rack, size := range []int{6 + l.random.IntN(7), 2 + l.random.IntN(3), 2 + l.random.IntN(3)} {
			l.addNodes(size, func(int) int { return rack })
		}
		l.placeTable(30, 5)
		for index, replicas := range l.partitions {
			if count := countLargestRack(replicas); count > 2 {
				t.Fatalf("seed %d: partition %d has %d of 5 replicas in one rack", seed, index, count)
			}
		}
	}
}

// Each bit of zoneMask gives one node its zone.
func TestPartialZonesPutNoQuorumIntoOneRack(t *testing.T) {
	for zoneMask := range 1 << 6 {
		l := newLayout(1)
		l.addNodes(6, func(index int) int { return index / 2 })
		for index, n := range l.nodes {
			if zoneMask>>index&1 != 0 {
				n.Zone = "zone-" + n.Rack
			}
		}
		l.placeTable(12, 3)
		for index, replicas := range l.partitions {
			repaired := []*Node{replicas[0], replicas[1], ChooseTarget(l.nodes, replicas[:2], replicas[2:], 0, math.MaxInt)}
			if countLargestRack(replicas) > 1 || countLargestRack(repaired) > 1 || MeasureTopology(l.nodes, false).FindCrowded(replicas) >= 0 {
				t.Fatalf("zoneMask %06b: partition %d is crowded, or has two replicas in one rack before or after a repair", zoneMask, index)
			}
		}
	}
}

// BenchmarkIdlePass measures a pass that finds nothing to move, in zones whose sizes keep the nodes uneven.
func BenchmarkIdlePass(b *testing.B) {
	l := newLayout(1)
	l.addZonedNodes(1080, 3, 9)
	l.nodes = slices.DeleteFunc(l.nodes, func(n *Node) bool { return n.Zone == "zone-0" && n.Rack < "2" })
	l.placeTable(100_000, 3)
	runPass := func() int {
		for _, n := range l.nodes {
			n.CopyCount = 0
			n.RecordSpace(4<<40, 2<<40, 2<<40, false)
		}
		CompareDisks(l.nodes)
		return EvictReplicas(0, l.nodes, l, 2, 1000) + AdoptStrays(l.nodes, l, 2, 1000) +
			BalanceReplicas(l.nodes, l, 2, 1000, l.random)
	}
	for moveCount := 1; moveCount > 0; {
		moveCount = runPass()
	}
	for b.Loop() {
		runPass()
	}
	b.Logf("%d moves followed the creation", l.moveCount)
}

// BenchmarkRepairOfRack measures the check of all partitions for their spread, and the choice of a target for each replica of one rack.
func BenchmarkRepairOfRack(b *testing.B) {
	for _, zoneCount := range []int{1, 3} {
		l := newLayout(1)
		l.addZonedNodes(600, zoneCount, 24/zoneCount)
		l.placeTable(40_000, 3)
		for _, n := range l.nodes {
			n.Eligible = !SharesRack(n, l.nodes[0])
			n.RecordSpace(4<<40, 2<<40, 2<<40, false)
		}
		b.Run(fmt.Sprint("spread/zones=", zoneCount), func(b *testing.B) {
			for b.Loop() {
				topology := MeasureTopology(l.nodes, zoneCount > 1)
				for _, replicas := range l.partitions {
					topology.FindCrowded(replicas)
				}
			}
		})
		b.Run(fmt.Sprint("targets/zones=", zoneCount), func(b *testing.B) {
			for b.Loop() {
				for _, replicas := range l.partitions {
					if kept := slices.DeleteFunc(slices.Clone(replicas), func(n *Node) bool { return !n.Eligible }); len(kept) < len(replicas) {
						ChooseTarget(l.nodes, kept, nil, 20<<30, 4)
					}
				}
			}
		})
	}
}
