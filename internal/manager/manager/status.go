package manager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultOperationLimit = 100
	maxOperationLimit     = 10_000
	// maxNamedNodeCount bounds the nodes that one warning names.
	maxNamedNodeCount = 5
	// maxNodeWarningCount bounds the warnings that the status takes from heartbeats.
	maxNodeWarningCount = 10
)

// GetStatus returns the cluster's status, or nil before the Leader's first command is applied.
func (l *Leader) GetStatus(now time.Duration) *keelsonv1.GetStatusResponse {
	if !l.isLoaded {
		return nil
	}
	l.now = now
	status := &keelsonv1.GetStatusResponse{
		ClusterId: fmt.Sprintf("%016x", l.state.identity.ClusterID), Generation: fmt.Sprintf("%x", uint64(l.getGeneration())),
		TableCount: uint32(len(l.tables) + len(l.drops)), ReconfigurationsTotal: l.state.reconfigurationCount, CopiesTotal: l.state.copyCount,
		CopiesQueued: uint32(l.repairs.countQueued()), PartitionsRebuilding: uint32(l.countRebuilding()), NodeFailuresTotal: l.state.nodeFailureCount,
		RebuildRequired: l.isOutdated || l.highestGeneration > l.getGeneration(), SecondsSinceFailover: (now - max(l.failoverTime, l.loadTime)).Seconds(),
		ClusterVersion: uint32(l.state.clusterVersion),
	}
	for _, n := range l.nodes {
		if n.record.Removed || !n.isRegistered() && len(n.partitions) == 0 {
			continue
		}
		status.NodeCount++
		if !n.condition.isReachable {
			status.NodesDown++
		}
		if n.record.Drain != wire.DrainMode_DRAIN_MODE_NONE {
			status.NodesDraining++
		}
	}
	for _, t := range l.tables {
		status.PartitionCount += t.info.PartitionCount
		status.PartitionsWithoutPrimary += uint32(t.unavailableCount)
		status.PartitionsUnderReplicated += uint32(t.underReplicatedCount)
	}
	l.summarizeOperations(status)
	status.Warnings = append(l.listWarnings(status), l.listStoreListWarnings()...)
	l.describeRebuildWait(status)
	l.summarizeQuarantine(status)
	l.describeClocks(status)
	return status
}

// summarizeOperations assumes that the queued copies resemble the active ones and run as many at a time.
func (l *Leader) summarizeOperations(status *keelsonv1.GetStatusResponse) {
	bytesPerSecond := 0.0
	for _, p := range l.active {
		if p.pendingNumber != 0 {
			status.ReconfigurationsActive++
		}
		if progress := &p.task.copy; p.hasLearner() {
			status.CopiesActive++
			status.CopiedBytes += progress.copiedBytes
			status.CopyTotalBytes += progress.totalBytes
			status.CopySecondsLeft = max(status.CopySecondsLeft, progress.estimateSecondsLeft())
			bytesPerSecond += progress.bytesPerSecond
		}
	}
	if status.CopiesActive == 0 {
		return
	}
	secondsPerRound := l.repairs.meanDuration.Seconds()
	if secondsPerRound == 0 && bytesPerSecond > 0 {
		secondsPerRound = float64(status.CopyTotalBytes) / bytesPerSecond
	}
	status.CopySecondsLeft += secondsPerRound * float64(status.CopiesQueued) / float64(status.CopiesActive)
}

func (l *Leader) listWarnings(status *keelsonv1.GetStatusResponse) []string {
	warnings := slices.Concat(l.listUpgradeWarnings(), l.listDropWarnings())
	if l.isOutdated {
		warnings = append(warnings, "The manager's state is older than the replicas', so it reconfigures nothing. "+
			"Stop all manager members, start them with empty data directories, and run `keelson manager rebuild`.")
	} else if status.RebuildRequired {
		warnings = append(warnings, fmt.Sprintf("A node has seen manager generation %x, which is above this manager's %s. "+
			"Stop any other manager of this cluster, then run `keelson manager rebuild`.", uint64(l.highestGeneration), status.Generation))
	}
	if l.isRebuildStarting() || status.PartitionsRebuilding > 0 {
		warnings = append(warnings, fmt.Sprintf("A manager rebuild is in progress; the configuration of %d known partitions is not recovered yet.",
			status.PartitionsRebuilding))
	} else if !l.isBootstrapped && l.options.BootstrapPartitionCount > 0 {
		warnings = append(warnings, fmt.Sprintf("The default table is created once %d nodes are up; %d are.",
			max(l.options.BootstrapNodeCount, l.options.BootstrapReplicaCount), l.countEligibleNodes()))
	}
	if l.areStallsWidespread() {
		warnings = append(warnings, fmt.Sprintf("Primaries have stalled on many nodes, so the cluster or its network is probably overloaded. "+
			"At most %d are replaced at a time.", maxWidespreadStallCount))
	}
	warnAboutNodes := func(problem string, matches func(*node) bool) {
		var names []string
		for _, n := range l.nodes {
			if n.isRegistered() && !n.record.Down && matches(n) {
				names = append(names, n.getName())
			}
		}
		slices.Sort(names)
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf("Nodes with %s: %d, including %q.", problem, len(names), names[:min(len(names), maxNamedNodeCount)]))
		}
	}
	warnAboutNodes("a full disk", func(n *node) bool { return n.isFull })
	warnAboutNodes("a full disk and a quarantined store, which may take the space that their repair needs",
		func(n *node) bool { return n.isFull && len(n.quarantinedStores) > 0 })
	warnAboutNodes("a stalled disk", func(n *node) bool { return n.isStalled })
	warnAboutNodes("a disk that is much slower than those of their peers", func(n *node) bool { return n.isSlow })
	limit := len(warnings) + maxNodeWarningCount
	for _, n := range l.nodes {
		if n.condition.isReachable {
			for _, warning := range n.warnings[:min(len(n.warnings), limit-len(warnings))] {
				warnings = append(warnings, n.getName()+": "+warning)
			}
		}
	}
	if status.CopiesQueued > 0 && status.CopiesActive == 0 {
		warnings = append(warnings, fmt.Sprintf("%d partitions need a copy, and none is in progress. They may lack a quorum or a node to copy to.", status.CopiesQueued))
	}
	return warnings
}

func (l *Leader) handleGetPartitionMap(call *adminCall, request *keelsonv1.GetPartitionMapRequest) {
	if t := call.requireTable(request.Table); t != nil {
		response := &keelsonv1.GetPartitionMapResponse{Health: make([]byte, len(t.partitions))}
		for index := range t.partitions {
			response.Health[index] = byte(t.partitions[index].health.state)
		}
		call.respondWithResult(response)
	}
}

func (l *Leader) handleListOperations(call *adminCall, request *keelsonv1.ListOperationsRequest) {
	limit := int(min(cmp.Or(request.Limit, defaultOperationLimit), maxOperationLimit))
	var reconfiguring, copying []*partitionState
	for _, p := range l.active {
		if p.task.attempt != nil {
			reconfiguring = append(reconfiguring, p)
		}
		if p.hasLearner() {
			copying = append(copying, p)
		}
	}
	slices.SortFunc(reconfiguring, func(a, b *partitionState) int {
		return cmp.Or(cmp.Compare(a.task.attempt.startTime, b.task.attempt.startTime), cmp.Compare(a.id, b.id))
	})
	slices.SortFunc(copying, func(a, b *partitionState) int {
		return cmp.Or(cmp.Compare(a.task.copy.startTime, b.task.copy.startTime), cmp.Compare(a.id, b.id))
	})
	response := &keelsonv1.ListOperationsResponse{}
	for _, p := range reconfiguring[:min(len(reconfiguring), limit)] {
		response.Reconfigurations = append(response.Reconfigurations, l.describeReconfiguration(p))
	}
	for _, p := range copying[:min(len(copying), limit)] {
		response.Copies = append(response.Copies, l.describeCopy(p))
	}
	call.respondWithResult(response)
}

// describeReconfiguration returns nil if p has none in progress.
func (l *Leader) describeReconfiguration(p *partitionState) *keelsonv1.Reconfiguration {
	if p.task == nil || p.task.attempt == nil {
		return nil
	}
	a := p.task.attempt
	step := "propose"
	switch {
	case a.isReady:
		step = "finalize"
	case a.primary.replica != 0:
		step = "promote"
	case len(a.slots) > 0:
		step = "seal"
	}
	return &keelsonv1.Reconfiguration{
		Table: p.table.info.Name, Partition: p.id.GetIndex(), Number: cmp.Or(p.pendingNumber, p.number).String(), Step: step, Reason: string(a.reason),
		OldVoters: l.listNames(p.voters), NewVoters: l.listNames(p.getNewVoters()), ElapsedSeconds: (l.now - a.startTime).Seconds(),
	}
}

// describeCopy returns nil if p has no learner.
func (l *Leader) describeCopy(p *partitionState) *keelsonv1.Copy {
	if !p.hasLearner() {
		return nil
	}
	var progress copyProgress
	if p.task != nil {
		progress = p.task.copy
	}
	description := &keelsonv1.Copy{
		Table: p.table.info.Name, Partition: p.id.GetIndex(), Node: l.getNode(p.learner.node).getName(), Reason: "repair",
		CopiedBytes: progress.copiedBytes, TotalBytes: progress.totalBytes, SecondsLeft: progress.estimateSecondsLeft(),
		ElapsedSeconds: (l.now - max(progress.startTime, l.loadTime)).Seconds(),
	}
	if p.isBalancing {
		description.Reason = "balance"
	}
	if index := slices.IndexFunc(p.voters, func(m replicaMember) bool { return m.replica == p.replaced }); index >= 0 {
		description.ReplacedNode = l.getNode(p.voters[index].node).getName()
	}
	return description
}
