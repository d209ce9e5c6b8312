package manager

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// maxNamedNodeCount bounds the nodes that one problem names.
	maxNamedNodeCount = 5
	// maxNodeProblemCount bounds the problems of one kind that the status takes from heartbeats.
	maxNodeProblemCount = 10
)

func (l *Leader) addClusterProblems(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	problems.Add(problem.Upgrade, l.listUpgradeWarnings()...)
	problems.Add(problem.NodesNeeded, l.listDropWarnings()...)
	problems.Add(problem.NodesNeeded, l.listStoreListWarnings()...)
	if l.isOutdated {
		problems.Add(problem.ManagerState, "The manager's state is older than the replicas', so it reconfigures nothing. "+
			"Stop all manager members, start them with empty data directories, and run `keelson manager rebuild`.")
	} else if status.RebuildRequired {
		problems.Addf(problem.ManagerState, "A node has seen manager generation %x, which is above this manager's %s. "+
			"Stop any other manager of this cluster, then run `keelson manager rebuild`.", uint64(l.highestGeneration), status.Generation)
	}
	if l.isRebuildStarting() || status.PartitionsRebuilding > 0 {
		problems.Addf(problem.ManagerState, "A manager rebuild is in progress; the configuration of %d known partitions is not recovered yet.",
			status.PartitionsRebuilding)
	} else if !l.isBootstrapped && l.options.BootstrapPartitionCount > 0 {
		problems.Addf(problem.NodesNeeded, "The default table is created once %d nodes are up; %d are.",
			max(l.options.BootstrapNodeCount, l.options.BootstrapReplicaCount), l.countEligibleNodes())
	}
	if l.areStallsWidespread() {
		problems.Addf(problem.Overload, "Primaries have stalled on many nodes, so the cluster or its network is probably overloaded. "+
			"At most %d are replaced at a time.", maxWidespreadStallCount)
	}
	if status.CopiesQueued > 0 && status.CopiesActive == 0 {
		problems.Addf(problem.RepairBlocked, "%d partitions need a copy, and none is in progress. They may lack a quorum or a node to copy to.%s",
			status.CopiesQueued, l.describeDrainedNodes())
	}
	var tableNames []string
	for _, t := range l.tables {
		if t.rackDependentCount > 0 {
			tableNames = append(tableNames, t.info.Name)
		}
	}
	if len(tableNames) > 0 {
		problems.Addf(problem.RackSpread, "%d partitions would lose their quorum with one rack. Tables with such partitions: %s.",
			status.PartitionsOnTooFewRacks, formatSample(tableNames))
	}
}

// describeDrainedNodes returns a sentence, after a space, that names the nodes that only a drain keeps from taking replicas; or "".
func (l *Leader) describeDrainedNodes() string {
	var names []string
	for _, n := range l.nodes {
		if c := &n.condition; c.isReachable && c.isDraining && !c.isFull {
			names = append(names, n.getName())
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf(" These nodes take no replica until `keelson node undrain`: %s.", formatNames(names))
}

// formatSample sorts names, and gives their number and the first few.
func formatSample(names []string) string {
	slices.Sort(names)
	return fmt.Sprintf("%d, including %q", len(names), names[:min(len(names), maxNamedNodeCount)])
}

// dependsOnOneRack reports whether a replicated partition has so many voters in one rack that the others are no quorum.
func (l *Leader) dependsOnOneRack(p *partitionState) bool {
	if len(p.voters) < defaultReplicaCount {
		return false
	}
	racks := make([]string, 0, 2*id.MaxInitialReplica)
	for _, m := range p.voters {
		racks = append(racks, l.getNode(m.node).record.Rack)
	}
	slices.Sort(racks)
	spareCount := len(racks) - quorum.CountMajority(len(racks))
	for index, rack := range racks[spareCount:] {
		// After a manager rebuild, the rack of a silent node is unknown.
		if rack == racks[index] && rack != "" {
			return true
		}
	}
	return false
}

// lacksEarlierStore reports whether partitions still list another store of n that its directory does not hold.
func (n *node) lacksEarlierStore() bool {
	return len(n.record.PreviousStores) > 0 && len(n.quarantinedStores) == 0 && slices.ContainsFunc(n.partitions, func(p *partitionState) bool {
		return slices.ContainsFunc(p.voters, func(m replicaMember) bool { return m.node == n.ID && !n.holdsStore(m.store) })
	})
}

func (l *Leader) addNodeProblems(problems *problem.List) {
	addMatchingNodes := func(kind problem.Kind, description string, matches func(*node) bool) {
		var names []string
		for _, n := range l.nodes {
			if n.isRegistered() && !n.record.Down && matches(n) {
				names = append(names, n.getName())
			}
		}
		if len(names) > 0 {
			problems.Addf(kind, "Nodes with %s: %s.", description, formatSample(names))
		}
	}
	addMatchingNodes(problem.DiskFull, "a full disk", func(n *node) bool { return n.isFull })
	addMatchingNodes(problem.Quarantine, "a full disk and a quarantined store, which may take the space that their repair needs",
		func(n *node) bool { return n.isFull && len(n.quarantinedStores) > 0 })
	addMatchingNodes(problem.DiskSlow, "a stalled disk", func(n *node) bool { return n.isStalled })
	addMatchingNodes(problem.DiskSlow, "a disk that is much slower than those of their peers", func(n *node) bool { return n.isSlow })
	addMatchingNodes(problem.StoreReplaced, "a directory that lacks their replicas, because a disk was replaced or a volume is not mounted",
		(*node).lacksEarlierStore)

	counts := map[string]int{}
	for _, n := range l.nodes {
		for index, warning := range n.warnings {
			kind := problem.Other
			if index < len(n.warningKinds) {
				kind = problem.Kind(n.warningKinds[index])
			}
			if added := kind.MakeProblem(n.getName() + ": " + warning); n.condition.isReachable {
				if counts[added.Kind]++; counts[added.Kind] <= maxNodeProblemCount {
					*problems = append(*problems, added)
				}
			}
		}
	}
	for _, kind := range problem.ListKinds() {
		if omittedCount := counts[string(kind)] - maxNodeProblemCount; omittedCount > 0 {
			problems.Addf(kind, "Nodes report %d further problems of the kind %q.", omittedCount, kind)
		}
	}
}
