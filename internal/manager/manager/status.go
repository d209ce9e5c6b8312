package manager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultOperationLimit = 100
	maxOperationLimit     = 10_000
)

// GetStatus returns the cluster's status, or nil before the Leader's first command is applied.
func (l *Leader) GetStatus(now time.Duration) *keelsonv1.GetStatusResponse {
	if !l.isLoaded {
		return nil
	}
	l.now = now
	return l.makeStatus()
}

// makeStatus describes the cluster.
func (l *Leader) makeStatus() *keelsonv1.GetStatusResponse {
	status := &keelsonv1.GetStatusResponse{
		ClusterId: fmt.Sprintf("%016x", l.state.identity.ClusterID), Generation: fmt.Sprintf("%x", uint64(l.getGeneration())),
		TableCount: uint32(len(l.tables) + len(l.drops)), ReconfigurationsTotal: l.state.reconfigurationCount, CopiesTotal: l.state.copyCount,
		CopiesQueued: uint32(l.repairs.countQueued()), PartitionsRebuilding: uint32(l.countRebuilding()), NodeFailuresTotal: l.state.nodeFailureCount,
		RebuildRequired: l.isOutdated || l.highestGeneration > l.getGeneration(), SecondsSinceFailover: (l.now - max(l.failoverTime, l.loadTime)).Seconds(),
		ClusterVersion: uint32(l.state.GetClusterVersion()),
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
		if l.isDrainComplete(n, n.record.Drain) {
			status.NodesDrained++
		}
	}
	for _, t := range l.tables {
		status.PartitionCount += t.info.PartitionCount
		status.PartitionsWithoutPrimary += uint32(t.unavailableCount)
		status.PartitionsUnderReplicated += uint32(t.underReplicatedCount)
		status.PartitionsOnTooFewRacks += uint32(t.rackDependentCount)
	}
	l.summarizeOperations(status)
	var problems problem.List
	// While a rebuild waits, most problems would follow from records that are not recovered yet.
	if status.RebuildWaiting = l.isRebuildWaiting() && !status.RebuildRequired; status.RebuildWaiting {
		status.RebuildAwaitedNodes = l.listAwaitedNames()
		problems.Add(problem.ManagerState, l.listRebuildBlockers(&keelsonv1.ContinueRebuildRequest{})...)
	} else {
		l.addClusterProblems(&problems, status)
		l.addNodeProblems(&problems)
	}
	l.summarizeQuarantine(&problems, status)
	l.describeClocks(&problems, status)
	return problems.AppendTo(status)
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
