package placement

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// zoneCrowding is the crowding of one replica in the same zone. It exceeds that of all replicas in one rack.
const zoneCrowding = 16

// mayShareZone is also true if a zone is unknown. Nodes that get their zones one at a time therefore attract no
// replicas, and a node that has been started without its zone never counts as a further one.
func mayShareZone(a, b string) bool { return a == b || a == "" || b == "" }

// sharesRack allows different zones to use the same rack names.
func sharesRack(a, b *Node) bool { return a.Rack == b.Rack && mayShareZone(a.Zone, b.Zone) }

// MeasureCrowding rates n as the location of a replica beside those on nodes, other than except. It orders by the
// number of those in the zone of n, and then in its rack. Lower is better.
func MeasureCrowding(nodes []*Node, n, except *Node) int {
	crowding := 0
	for _, other := range nodes {
		if other != except && mayShareZone(other.Zone, n.Zone) {
			crowding += zoneCrowding
			if other.Rack == n.Rack {
				crowding++
			}
		}
	}
	return crowding
}

// OrderByPrimaryZone is negative if a table whose primary zone is zone prefers a to b as a primary, positive if it
// prefers b, and otherwise 0. Every choice of a primary uses it, after the nodes' health and before their load.
//
// A node with a reduced primary weight keeps the preference only for that share of the partitions. The others then
// leave the zone, in which they usually have no second voter.
func OrderByPrimaryZone(zone string, partition id.Partition, a, b *Node) int {
	getRank := func(n *Node) int {
		if zone != "" && n.Zone == zone && n.PrimaryWeight.IncludesIndex(partition.GetIndex()) {
			return 0
		}
		return 1
	}
	return getRank(a) - getRank(b)
}

func orderZoneFirst(zone string, a, b *Node) int {
	switch {
	case zone == "" || (a.Zone == zone) == (b.Zone == zone):
		return 0
	case a.Zone == zone:
		return -1
	default:
		return 1
	}
}

// Topology lists the zones that have eligible nodes, by name.
type Topology []zoneSize

type zoneSize struct {
	name                 string
	nodeCount, rackCount int
}

// MeasureTopology describes the eligible nodes. Unless usesZones is true, they count as one zone of an unknown name.
func MeasureTopology(nodes []*Node, usesZones bool) (topology Topology) {
	racks := map[[2]string]bool{}
	for _, n := range nodes {
		if !n.Eligible || usesZones && n.Zone == "" {
			continue
		}
		name := ""
		if usesZones {
			name = n.Zone
		}
		index, found := slices.BinarySearchFunc(topology, name,
			func(z zoneSize, name string) int { return cmp.Compare(z.name, name) })
		if !found {
			topology = slices.Insert(topology, index, zoneSize{name: name})
		}
		topology[index].nodeCount++
		if rack := [2]string{name, n.Rack}; !racks[rack] {
			racks[rack] = true
			topology[index].rackCount++
		}
	}
	return topology
}

// IsEquivalent reports whether FindCrowded has the same results in both topologies for replicaCount replicas.
func (t Topology) IsEquivalent(other Topology, replicaCount int) bool {
	return slices.EqualFunc(t, other, func(a, b zoneSize) bool {
		return a.name == b.name && min(a.nodeCount, replicaCount) == min(b.nodeCount, replicaCount) &&
			min(a.rackCount, replicaCount) == min(b.rackCount, replicaCount)
	})
}

// FindCrowded returns the index of a replica that can move to a zone with fewer of the others, or to an unused rack, or
// else -1. Of several it returns the most crowded, and then the most loaded.
func (t Topology) FindCrowded(replicas []*Node) int {
	crowded, highest := -1, 0
	for index, n := range replicas {
		crowding := MeasureCrowding(replicas, n, n)
		isWorse := crowding > highest ||
			crowded >= 0 && crowding == highest && compareReplicaLoads(n, replicas[crowded]) > 0
		if isWorse && slices.ContainsFunc(t, func(z zoneSize) bool { return z.reducesCrowding(replicas, n, crowding) }) {
			crowded, highest = index, crowding
		}
	}
	return crowded
}

// reducesCrowding reports whether z has a node at which the replica on moved would have less than crowding.
func (z zoneSize) reducesCrowding(replicas []*Node, moved *Node, crowding int) bool {
	if crowding%zoneCrowding == 0 && z.name == "" {
		return false
	}
	keptCount, usedRackCount := 0, 0
	for index, n := range replicas {
		if !mayShareZone(n.Zone, z.name) {
			continue
		}
		if n != moved {
			keptCount++
		}
		if !slices.ContainsFunc(replicas[:index], func(other *Node) bool { return sharesRack(n, other) }) {
			usedRackCount++
		}
	}
	if keptCount < crowding/zoneCrowding {
		return keptCount < z.nodeCount
	}
	return keptCount*zoneCrowding < crowding && usedRackCount < z.rackCount
}

// keepsSpread reports whether the one of replicas that is on source can move to target, and is no more crowded there.
func keepsSpread(replicas []*Node, source, target *Node) bool {
	return !slices.Contains(replicas, target) &&
		MeasureCrowding(replicas, target, source) <= MeasureCrowding(replicas, source, source)
}

// isZoneTaken reports whether the mean partition of source has at least as many replicas in the zone of target as in
// that of source. It spares balancing the search for a move between zones of unequal size.
func isZoneTaken(source, target *Node) bool {
	if mayShareZone(source.Zone, target.Zone) {
		return false
	}
	surplus := -source.replicaCount
	for _, other := range source.peers {
		switch other.node.Zone {
		case target.Zone:
			surplus += other.sharedCount
		case source.Zone:
			surplus -= other.sharedCount
		}
	}
	return surplus >= 0
}
