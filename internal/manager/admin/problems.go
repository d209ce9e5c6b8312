package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/manager/weight"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// maxNamedNodeCount bounds the nodes that one problem names.
	maxNamedNodeCount = 5
	// maxNodeProblemCount bounds the problems of one kind that the status takes from heartbeats.
	maxNodeProblemCount = 10
)

func (re *Reporter) addClusterProblems(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	problems.Add(problem.Upgrade, re.listUpgradeWarnings()...)
	problems.Add(problem.NodesNeeded, re.dropper.ListDropWarnings()...)
	problems.Add(problem.NodesNeeded, re.publisher.ListStoreListWarnings()...)
	if re.term.IsOutdated {
		problems.Add(problem.ManagerState,
			"The manager's state is older than the replicas', so it reconfigures nothing. "+
				"Stop all manager members, start them with empty data directories, and run `keelson manager rebuild`.")
	} else if status.RebuildRequired {
		problems.Addf(problem.ManagerState, "A node has seen manager generation %x, which is above this manager's %s. "+
			"Stop any other manager of this cluster, then run `keelson manager rebuild`.", uint64(re.term.HighestGeneration), status.Generation)
	}
	if re.term.IsRebuildStarting() || status.PartitionsRebuilding > 0 {
		problems.Addf(problem.ManagerState,
			"A manager rebuild is in progress; the configuration of %d known partitions is not recovered yet.",
			status.PartitionsRebuilding)
	} else if !re.term.IsBootstrapped && re.term.Options.BootstrapPartitionCount > 0 {
		problems.Addf(problem.NodesNeeded, "The default table is created once %d nodes are up; %d are.",
			max(re.term.Options.BootstrapNodeCount,
				re.term.Options.BootstrapReplicaCount), re.nodes.CountEligibleNodes())
	}
	if status.PartitionsWithoutPrimary > 0 {
		re.addDoubtProblems(problems)
	}
	if re.stalls.AreStallsWidespread() {
		problems.Addf(problem.Overload,
			"Primaries have stalled on many nodes, so the cluster or its network is probably overloaded. "+
				"At most %d are replaced at a time.", reconfigure.MaxWidespreadStallCount)
	}
	re.addCopyProblems(problems, status)
	re.addBusinessKeyProblem(problems)
	re.addSpreadProblem(problems, problem.RackSpread, "rack", func(t *view.Table) int { return t.RackDependentCount })
	re.addSpreadProblem(problems, problem.ZoneSpread, "zone", func(t *view.Table) int { return t.ZoneDependentCount })
}

// addCopyProblems gives one example of the copies that cannot start, and one of those that make no progress.
func (re *Reporter) addCopyProblems(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	repairer := re.nodeHandler.repairer
	switch obstacle := repairer.ExplainQueue(); {
	case obstacle != "":
		problems.Addf(problem.RepairBlocked, "%d partitions need a copy, and %s.%s", status.CopiesQueued, obstacle, re.nodeHandler.describeDrainedNodes())
	case status.CopiesQueued > 0 && status.CopiesActive == 0:
		problems.Addf(problem.RepairBlocked,
			"%d partitions need a copy, and none is in progress. They may lack a quorum or a node to copy to.%s",
			status.CopiesQueued, re.nodeHandler.describeDrainedNodes())
	}
	stalledCount, example := 0, ""
	for _, p := range re.work.Active {
		if stall := repairer.ExplainStall(p); stall != "" {
			stalledCount, example = stalledCount+1, cmp.Or(example, stall)
		}
	}
	if stalledCount > 0 {
		problems.Addf(problem.RepairBlocked, "%d copies are stalled. For example, %s.", stalledCount, example)
	}
}

// addSpreadProblem reports the partitions that depend on one failure domain. getCount returns a table's number of them.
func (re *Reporter) addSpreadProblem(
	problems *problem.List, kind problem.Kind, domain string, getCount func(*view.Table) int,
) {
	if total, tableNames := re.sumOverTables(getCount); total > 0 {
		problems.Addf(kind, "%d partitions would lose their quorum with one %s. Tables with such partitions: %s.",
			total, domain, formatSample(tableNames))
	}
}

// addBusinessKeyProblem reports unrelated tables without a business_key_scope. A restored table is meant to share the keys
// of its original.
func (re *Reporter) addBusinessKeyProblem(problems *problem.List) {
	var names []string
	isOriginalID, isOriginalName := map[uint64]bool{}, map[string]bool{}
	for _, t := range re.tables.All {
		settings := t.Info.GetSettings()
		originalID := cmp.Or(settings.GetOrigin().GetOriginalTableId(), t.Info.Id)
		originalName := cmp.Or(settings.GetOrigin().GetOriginalTableName(), t.Info.Name)
		if settings.GetBusinessKeyScope() != "" {
			continue
		}
		if !isOriginalID[originalID] && !isOriginalName[originalName] {
			names = append(names, t.Info.Name)
		}
		isOriginalID[originalID], isOriginalName[originalName] = true, true
	}
	if len(names) > 1 {
		problems.Addf(problem.BusinessKeys, "Equal workflow IDs with equal business keys get one idempotency key in these tables: %s. "+
			"Run `keelson table set NAME --business-key-scope NAME` for all but one of them.", formatSample(names))
	}
}

// addDoubtProblems names the nodes that failovers wait for, separately for the waits with and without a timeout.
func (re *Reporter) addDoubtProblems(problems *problem.List) {
	partitionCounts, awaitedNames := map[bool]int{}, map[bool][]string{}
	for _, t := range re.tables.All {
		for index := 0; t.UnavailableCount > 0 && index < len(t.Partitions); index++ {
			if p := t.Partitions[index]; promotion.IsAwaitingHolders(p) {
				a := p.Task.Attempt
				partitionCounts[a.IsWaitUnbounded]++
				awaitedNames[a.IsWaitUnbounded] = append(awaitedNames[a.IsWaitUnbounded], re.nodes.ListNames(a.AwaitedVoters)...)
			}
		}
	}
	formatNames := func(names []string) string {
		return view.FormatNames(slices.Compact(slices.Sorted(slices.Values(names))))
	}
	if count := partitionCounts[true]; count > 0 {
		problems.Addf(problem.NodesNeeded, "%d partitions have a voter whose data directory may be an outdated copy, and wait "+
			"without a timeout for %s. Start those nodes. For one that is gone for good, run `keelson node remove --force`, which "+
			"loses the acknowledged writes that only it holds.",
			count, formatNames(awaitedNames[true]))
	}
	if count := partitionCounts[false]; count > 0 {
		problems.Addf(problem.NodesNeeded, "%d partitions have a voter that has rebooted, and wait up to %v for %s. "+
			"Starting those nodes ends the wait.", count, nodes.UnprovenRestartTimeout, formatNames(awaitedNames[false]))
	}
}

// formatSample sorts names, and gives their number and the first few.
func formatSample(names []string) string {
	slices.Sort(names)
	return fmt.Sprintf("%d, including %q", len(names), names[:min(len(names), maxNamedNodeCount)])
}

// lacksEarlierStore reports whether partitions still list another store of n that its directory does not hold.
func lacksEarlierStore(n *view.Node) bool {
	return len(n.Record.PreviousStores) > 0 && len(n.QuarantinedStores) == 0 &&
		slices.ContainsFunc(n.Partitions, func(p *view.Partition) bool {
			return slices.ContainsFunc(p.Voters,
				func(m state.Member) bool { return m.Node == n.ID && !n.HoldsStore(m.Store) })
		})
}

// addNetworkProblems names the nodes that are cut off, and the cut links between the others.
func (re *Reporter) addNetworkProblems(problems *problem.List) {
	var cutOffNames, links []string
	for _, n := range re.nodes.All {
		if n.Connectivity.IsCutOff {
			if cutOffNames = append(cutOffNames, n.GetName()); len(cutOffNames) <= maxNamedNodeCount {
				problems.Addf(problem.Network, "Node %s reaches the manager, but %s.", n.GetName(), re.nodes.ExplainCutOff(n))
			}
			continue
		}
		for _, link := range n.Connectivity.CutLinks {
			if peer := re.nodes.GetNode(link.Peer); !peer.Connectivity.IsCutOff && n.GetName() < peer.GetName() {
				links = append(links, n.GetName()+" and "+peer.GetName())
			}
		}
	}
	if len(cutOffNames) > maxNamedNodeCount {
		problems.Addf(problem.Network, "Further nodes that are cut off: %s.", formatSample(cutOffNames[maxNamedNodeCount:]))
	}
	if len(links) > 0 {
		problems.Addf(problem.Network, "Pairs of nodes that exchange no messages: %s.", formatSample(links))
	}
}

func (re *Reporter) addNodeProblems(problems *problem.List) {
	re.addNetworkProblems(problems)
	addMatchingNodes := func(kind problem.Kind, description string, matches func(*view.Node) bool) {
		var names []string
		for _, n := range re.nodes.All {
			if n.IsRegistered() && !n.Record.Down && matches(n) {
				names = append(names, n.GetName())
			}
		}
		if len(names) > 0 {
			problems.Addf(kind, "Nodes with %s: %s.", description, formatSample(names))
		}
	}
	if re.nodes.HasZones() {
		addMatchingNodes(problem.ZoneSpread, "no --zone, although others have one", func(n *view.Node) bool { return n.Zone == "" })
	}
	addMatchingNodes(problem.DiskFull, "a full disk", func(n *view.Node) bool { return n.IsFull })
	addMatchingNodes(problem.Quarantine,
		"a full disk and a quarantined store, which may take the space that their repair needs",
		func(n *view.Node) bool { return n.IsFull && len(n.QuarantinedStores) > 0 })
	addMatchingNodes(problem.DiskSlow, "a stalled disk", func(n *view.Node) bool { return n.IsStalled })
	addMatchingNodes(problem.DiskSlow, "a disk that is much slower than those of their peers",
		func(n *view.Node) bool { return n.PrimaryWeight.Reason == weight.Disk })
	addMatchingNodes(problem.Overload, "fewer primaries, because they have much less spare CPU time than their peers",
		func(n *view.Node) bool { return n.PrimaryWeight.Reason == weight.CPU })
	addMatchingNodes(problem.Overload, "fewer primaries, because their network loses or delays many more packets than those of their peers",
		func(n *view.Node) bool { return n.PrimaryWeight.Reason == weight.Network })
	addMatchingNodes(problem.StoreReplaced,
		"a directory that lacks their replicas, because a disk was replaced or a volume is not mounted",
		lacksEarlierStore)

	counts := map[string]int{}
	for _, n := range re.nodes.All {
		for index, warning := range n.Warnings {
			kind := problem.Other
			if index < len(n.WarningKinds) {
				kind = problem.Kind(n.WarningKinds[index])
			}
			if added := kind.MakeProblem(n.GetName() + ": " + warning); n.Condition.IsReachable {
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

func (re *Reporter) listUpgradeWarnings() []string {
	if re.term.State.GetClusterVersion() >= id.NewestClusterVersion {
		return nil
	}
	return []string{fmt.Sprintf("The upgrade is not finalized: the cluster has version %d, and lacks the "+
		"protections that need version %d. "+
		"Run `keelson cluster finalize-upgrade` once every server runs this release.", re.term.State.GetClusterVersion(), id.NewestClusterVersion)}
}
