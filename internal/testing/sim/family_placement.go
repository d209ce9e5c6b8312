package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The placement family gives some clusters zones, at once or at the nodes' restarts, and unequal disks. It checks
// that a healed cluster spreads each partition as far as the zones allow, leaves disks above 90%, and then changes nothing.
var _ = registerFamily(family{name: "placement", setUp: setUpPlacement, faults: []fault{
	{"zone lost", 1, loseZone},
	{"primary zone changed", 1, changePrimaryZone},
}})

const (
	// A healed cluster must pass quietDuration without a reconfiguration within convergenceTimeout.
	quietDuration      = 6 * time.Second
	convergenceTimeout = 2 * time.Minute
)

type placementState struct {
	// zoneCount is 0 for a cluster without zones.
	zoneCount int
	// getsZonesLate means that a node's first process has no zone.
	getsZonesLate bool
	// disks is by node index. It is empty if the nodes report no disk.
	disks []diskUsage
	// pinnedIndexes are the partitions whose primary the operator has moved. Balancing leaves them out for 10 minutes.
	pinnedIndexes []uint32
}

// diskUsage is a file system that other programs fill. The node's own data is negligible.
type diskUsage struct {
	totalBytes  uint64
	usedPercent uint64
}

// measureDisk returns zeros if the node reports no disk.
func measureDisk(n *node) (totalBytes, freeBytes uint64) {
	disks, index := getState[placementState](n.world).disks, slices.Index(n.world.nodes, n)
	if len(disks) == 0 || index < 0 {
		return 0, 0
	}
	if n.device.isFull() {
		return disks[index].totalBytes, 0
	}
	return disks[index].totalBytes, disks[index].totalBytes / 100 * (100 - disks[index].usedPercent)
}

func setUpPlacement(w *world) {
	if !w.isSelected("placement") || !slices.Contains(w.selection.Focus, "placement") && !w.drawChance(0.3) {
		return
	}
	state := getState[placementState](w)
	state.zoneCount = chooseValue(w.random, 2, 3, 3, 3, 4)
	state.getsZonesLate = w.drawChance(0.4)
	if w.drawChance(0.6) {
		for range w.nodeCount {
			state.disks = append(state.disks,
				diskUsage{chooseValue[uint64](w.random, 1, 1, 2, 8) << 40, chooseValue[uint64](w.random, 10, 10, 50, 88, 95)})
		}
	}
	w.hooks.onNodeStart.subscribe(func(n *node) { n.zone = state.getZone(w, n) })
	w.hooks.onFinalHeal.subscribe(func(*world) {
		for _, n := range w.nodes {
			if n.process != nil && n.startedZone == "" {
				n.stopProcess(false)
			}
			n.zone = state.getZone(w, n)
		}
	})
	w.hooks.onFinalCheck.subscribe(state.checkPlacement)
}

// getInitialZone returns the zone of the first process of the node with an index.
func getInitialZone(w *world, index int) string {
	if state := getState[placementState](w); state.zoneCount > 0 && !state.getsZonesLate {
		return state.formatZone(w, index)
	}
	return ""
}

// formatZone gives consecutive nodes one zone, so that placement by racks alone would put a quorum there.
func (s *placementState) formatZone(w *world, index int) string {
	return fmt.Sprint("zone-", index*s.zoneCount/w.nodeCount)
}

// getZone returns "" for the copy of a node.
func (s *placementState) getZone(w *world, n *node) string {
	if index := slices.Index(w.nodes, n); index >= 0 {
		return s.formatZone(w, index)
	}
	return ""
}

func loseZone(i *injector) bool {
	w := i.world
	state := getState[placementState](w)
	if state.zoneCount == 0 {
		return false
	}
	zone, duration := state.getZone(w, chooseValue(w.random, w.nodes...)), i.drawDuration()
	var lost []*machine
	for _, n := range w.nodes {
		if state.getZone(w, n) == zone {
			lost = append(lost, n.machine)
		}
	}
	if w.drawChance(0.5) {
		w.network.cutLinks(duration, func(from, to *machine) bool { return slices.Contains(lost, from) != slices.Contains(lost, to) })
		return true
	}
	for _, crashed := range lost {
		crashed.restartAfter(duration, false)
	}
	return true
}

func changePrimaryZone(i *injector) bool {
	w := i.world
	state := getState[placementState](w)
	if state.zoneCount > 0 {
		w.operator.callAdmin("UpdateTable", &keelsonv1.UpdateTableRequest{
			Settings: &keelsonv1.TableSettings{PrimaryZone: state.getZone(w, chooseValue(w.random, w.nodes...))},
			Fields:   []string{"primary_zone"},
		}, nil)
	}
	return state.zoneCount > 0
}

func (s *placementState) checkPlacement(w *world) {
	if w.phases.countUnrecoverablePartitions() > 0 {
		return
	}
	var total uint64
	var misplaced string
	changeTime, statusTime := w.now, w.operator.statusTime
	if !w.runUntil(convergenceTimeout, func() bool {
		if w.operator.statusTime == statusTime {
			return false
		}
		statusTime = w.operator.statusTime
		status := w.operator.status
		if status.NodesDraining > 0 {
			// A delayed request has started a drain after the repair.
			for _, drained := range w.nodes {
				w.operator.undrainNode(drained)
			}
		}
		if status.ReconfigurationsTotal != total {
			total, changeTime = status.ReconfigurationsTotal, w.now
		}
		// A quarantined replica keeps its node from taking a new one.
		if misplaced = ""; id.ClusterVersion(status.ClusterVersion) >= id.ClusterVersion5 && status.QuarantinedCount == 0 {
			misplaced = cmp.Or(s.describeCrowdedPartition(w), s.describeEvictableReplica(w))
		}
		return misplaced == "" && w.now >= changeTime+quietDuration
	}) {
		w.reportViolation("placement: it has not converged within %v; the last change was at %v; %s; the status is {%v}",
			convergenceTimeout, changeTime, misplaced, w.operator.status)
	}
	w.counters["path: placement converged"]++
}

// describeCrowdedPartition names a partition with two more voters in one zone than in another that has a free node, or
// returns "". With three zones of enough nodes, no zone of any other partition holds a quorum.
func (s *placementState) describeCrowdedPartition(w *world) string {
	for _, record := range w.oracle.partitions {
		voterCounts, isVoter := map[string]int{}, map[*node]bool{}
		highestCount := 0
		for _, voter := range w.findCurrentVoters(record.id) {
			n := w.nodesByID[id.Node(voter.NodeId)]
			isVoter[n] = true
			voterCounts[n.zone]++
			highestCount = max(highestCount, voterCounts[n.zone])
		}
		for _, n := range w.nodes {
			if !isVoter[n] && voterCounts[n.zone]+1 < highestCount {
				return fmt.Sprintf("partition %v has the voters %v, although %s in %s is free", record.id, voterCounts, n.name, n.zone)
			}
		}
	}
	return ""
}

// describeEvictableReplica names a voter on a disk above 90% whose zone has a free node below 75% in a rack
// without another voter. Otherwise it returns "".
func (s *placementState) describeEvictableReplica(w *world) string {
	for _, record := range w.oracle.partitions {
		if slices.Contains(s.pinnedIndexes, record.id.GetIndex()) {
			continue
		}
		var voters []*node
		for _, voter := range w.findCurrentVoters(record.id) {
			voters = append(voters, w.nodesByID[id.Node(voter.NodeId)])
		}
		for sourceIndex, sourceDisk := range s.disks {
			source := w.nodes[sourceIndex]
			for index, disk := range s.disks {
				n := w.nodes[index]
				if sourceDisk.usedPercent > 90 && disk.usedPercent < 75 && n.zone == source.zone &&
					slices.Contains(voters, source) && !slices.Contains(voters, n) &&
					!slices.ContainsFunc(voters, func(v *node) bool { return v != source && v.zone == n.zone && v.rack == n.rack }) {
					return fmt.Sprintf("partition %v has a voter on %s, although %s has room", record.id, source.name, n.name)
				}
			}
		}
	}
	return ""
}
