package placement

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// zoneCrowding is the crowding of one replica in the same zone. It exceeds that of all replicas in one rack.
	zoneCrowding = 16
	// quorumCrowding is that of a rack without which the partition has no quorum. It exceeds that of all replicas in one zone.
	quorumCrowding = 16 * zoneCrowding
)

// mayShareZone is also true if a zone is unknown. Nodes that get their zones one at a time therefore attract no
// replicas, and a node that has been started without its zone never counts as a further one.
func mayShareZone(a, b string) bool { return a == b || a == "" || b == "" }

// SharesRack allows different zones to use the same rack names.
func SharesRack(a, b *Node) bool { return a.Rack == b.Rack && mayShareZone(a.Zone, b.Zone) }

// MeasureCrowding rates n as the location of a replica beside those on nodes, other than except. Lower is better. It orders
// by whether the rack of n would hold half of the replicas, by their number in the zone of n, and then in its rack. Without the
// first criterion, a node in an unused rack but without a zone would be the last choice.
func MeasureCrowding(nodes []*Node, n, except *Node) int {
	return measureCrowdingAt(nodes, n.Zone, n.Rack, except)
}

func measureCrowdingAt(nodes []*Node, zone, rack string, except *Node) int {
	keptCount, zoneCount, rackCount := 0, 0, 0
	for _, other := range nodes {
		if other == except {
			continue
		}
		keptCount++
		if mayShareZone(other.Zone, zone) {
			zoneCount++
			if other.Rack == rack {
				rackCount++
			}
		}
	}
	crowding := zoneCount*zoneCrowding + rackCount
	if rackCount > 0 && 2*(rackCount+1) > keptCount {
		crowding += quorumCrowding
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

// Topology lists the zones and racks that have eligible nodes.
type Topology struct {
	// zones is sorted by name. The nodes without a zone form the one with the name "".
	zones []zoneSize
	// Unless usesZones is true, a replica moves only for the sake of racks.
	usesZones bool
}

type zoneSize struct {
	name string
	// racks is sorted by name.
	racks []rackSize
}

type rackSize struct {
	name      string
	nodeCount int
}

// MeasureTopology describes the eligible nodes.
func MeasureTopology(nodes []*Node, usesZones bool) Topology {
	var zones []zoneSize
	for _, n := range nodes {
		if !n.Eligible {
			continue
		}
		zoneIndex, found := slices.BinarySearchFunc(zones, n.Zone,
			func(z zoneSize, name string) int { return cmp.Compare(z.name, name) })
		if !found {
			zones = slices.Insert(zones, zoneIndex, zoneSize{name: n.Zone})
		}
		z := &zones[zoneIndex]
		rackIndex, found := slices.BinarySearchFunc(z.racks, n.Rack,
			func(r rackSize, name string) int { return cmp.Compare(r.name, name) })
		if !found {
			z.racks = slices.Insert(z.racks, rackIndex, rackSize{name: n.Rack})
		}
		z.racks[rackIndex].nodeCount++
	}
	return Topology{zones, usesZones}
}

// IsEquivalent reports whether FindCrowded has the same results in both topologies for replicaCount replicas.
func (t Topology) IsEquivalent(other Topology, replicaCount int) bool {
	// A replica never moves to a rack that has half of the replicas.
	isRackEquivalent := func(a, b rackSize) bool {
		return a.name == b.name && min(a.nodeCount, replicaCount/2) == min(b.nodeCount, replicaCount/2)
	}
	return t.usesZones == other.usesZones && slices.EqualFunc(t.zones, other.zones, func(a, b zoneSize) bool {
		return a.name == b.name &&
			(min(len(a.racks), len(b.racks)) >= replicaCount || slices.EqualFunc(a.racks, b.racks, isRackEquivalent))
	})
}

// FindCrowded returns the index of a replica that can move to a node at which it is less crowded, or else -1. Of several it
// returns the most crowded, then an impaired one, whose cut link may rule out the target, and then the most loaded.
func (t Topology) FindCrowded(replicas []*Node) int {
	crowded, highest := -1, 0
	for index, n := range replicas {
		crowding := MeasureCrowding(replicas, n, n)
		isWorse := crowding > highest || crowded >= 0 && crowding == highest && shouldMoveBefore(n, replicas[crowded])
		if isWorse && (t.usesZones || crowding%zoneCrowding > 0) &&
			slices.ContainsFunc(t.zones, func(z zoneSize) bool { return t.reducesCrowding(z, replicas, n, crowding) }) {
			crowded, highest = index, crowding
		}
	}
	return crowded
}

func shouldMoveBefore(a, b *Node) bool {
	if a.IsImpaired != b.IsImpaired {
		return a.IsImpaired
	}
	return compareReplicaLoads(a, b) > 0
}

// reducesCrowding reports whether z has a free node at which the replica on moved would have less than crowding.
func (t Topology) reducesCrowding(z zoneSize, replicas []*Node, moved *Node, crowding int) bool {
	for _, rack := range z.racks {
		freeCount := rack.nodeCount
		for _, n := range replicas {
			if n.Eligible && n.Rack == rack.name && n.Zone == z.name {
				freeCount--
			}
		}
		if freeCount <= 0 {
			continue
		}
		next := measureCrowdingAt(replicas, z.name, rack.name, moved)
		if next < crowding && (t.usesZones || next%zoneCrowding < crowding%zoneCrowding) {
			return true
		}
		if next%zoneCrowding == 0 {
			return false // No rack of z is better than an unused one.
		}
	}
	return false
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
