package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The placement family gives some clusters zones, at once or at the nodes' restarts. It checks that a healed cluster
// spreads each partition as far as the zones allow, and then changes nothing.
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
}

func setUpPlacement(w *world) {
	if !w.isSelected("placement") || !slices.Contains(w.selection.Focus, "placement") && !w.drawChance(0.3) {
		return
	}
	state := getState[placementState](w)
	state.zoneCount = chooseValue(w.random, 2, 3, 3, 3, 4)
	state.getsZonesLate = w.drawChance(0.4)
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
		w.cutLinks(duration, func(from, to *machine) bool { return slices.Contains(lost, from) != slices.Contains(lost, to) })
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
	if w.countUnrecoverablePartitions() > 0 {
		return
	}
	var total uint64
	var crowded string
	changeTime, statusTime := w.now, w.operator.statusTime
	if !w.runUntil(convergenceTimeout, func() bool {
		if w.operator.statusTime == statusTime {
			return false
		}
		statusTime = w.operator.statusTime
		status := w.operator.status
		if status.ReconfigurationsTotal != total {
			total, changeTime = status.ReconfigurationsTotal, w.now
		}
		// A quarantined replica keeps its node from taking a new one.
		if crowded = ""; id.ClusterVersion(status.ClusterVersion) >= id.ClusterVersion5 && status.QuarantinedCount == 0 {
			crowded = s.describeCrowdedPartition(w)
		}
		return crowded == "" && w.now >= changeTime+quietDuration
	}) {
		w.reportViolation("placement: it has not converged within %v; the last change was at %v; %s; the status is {%v}",
			convergenceTimeout, changeTime, crowded, w.operator.status)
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
