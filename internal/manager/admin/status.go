package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultOperationLimit = 100
	maxOperationLimit     = 10_000
)

// Reporter answers the monitoring calls.
type Reporter struct {
	term              *view.Term
	work              *view.WorkQueue
	lists             *view.StoreLists
	nodes             *view.NodeSet
	tables            *view.TableSet
	stalls            *reconfigure.StallLimiter
	repairQueue       *scheduler.RepairQueue
	dropper           *recovery.Dropper
	publisher         *recovery.Publisher
	rebuilder         *recovery.Rebuilder
	nodeHandler       *NodeHandler
	partitionHandler  *PartitionHandler
	quarantineHandler *QuarantineHandler
	clockHandler      *ClockHandler
	planner           *split.Planner

	// availableTime is that of the latest tick in which every partition had a primary.
	availableTime time.Duration
}

func NewReporter(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	stalls *reconfigure.StallLimiter, repairQueue *scheduler.RepairQueue, dropper *recovery.Dropper,
	publisher *recovery.Publisher, rebuilder *recovery.Rebuilder, nodeHandler *NodeHandler,
	partitionHandler *PartitionHandler, quarantineHandler *QuarantineHandler, clockHandler *ClockHandler, planner *split.Planner,
) *Reporter {
	return &Reporter{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, stalls: stalls, repairQueue: repairQueue,
		dropper: dropper, publisher: publisher, rebuilder: rebuilder, nodeHandler: nodeHandler,
		partitionHandler: partitionHandler, quarantineHandler: quarantineHandler, clockHandler: clockHandler, planner: planner,
	}
}

// MakeStatus describes the cluster.
func (re *Reporter) MakeStatus() *keelsonv1.GetStatusResponse {
	status := &keelsonv1.GetStatusResponse{
		ClusterId:             fmt.Sprintf("%016x", re.term.State.Identity.ClusterID),
		Generation:            fmt.Sprintf("%x", uint64(re.term.GetGeneration())),
		TableCount:            uint32(len(re.tables.All) + len(re.dropper.Drops)),
		ReconfigurationsTotal: re.term.State.ReconfigurationCount, CopiesTotal: re.term.State.CopyCount,
		CopiesQueued: uint32(re.repairQueue.CountQueued()), PartitionsRebuilding: uint32(re.tables.CountRebuilding()),
		NodeFailuresTotal:    re.term.State.NodeFailureCount,
		RebuildRequired:      re.term.IsOutdated || re.term.HighestGeneration > re.term.GetGeneration(),
		SecondsSinceFailover: (re.term.Now - max(re.tables.FailoverTime, re.term.LoadTime)).Seconds(),
		ClusterVersion:       uint32(re.term.State.GetClusterVersion()),
	}
	for _, n := range re.nodes.All {
		if n.Record.Removed || !n.IsRegistered() && len(n.Partitions) == 0 {
			continue
		}
		status.NodeCount++
		if n.Condition.IsReachable && (!n.Inventory.IsReceived || !n.HasLinkReport) {
			status.NodesUninspected++
		}
		if !n.Condition.IsReachable {
			status.NodesDown++
		} else if weight := n.PrimaryWeight; weight.GetValue() < 1 {
			status.Outliers = append(status.Outliers,
				&keelsonv1.Outlier{Node: n.GetName(), PrimaryWeight: weight.GetValue(), WeightReason: string(weight.Reason)})
		}
		if n.Record.Drain != wire.DrainMode_DRAIN_MODE_NONE {
			status.NodesDraining++
		}
		if re.nodeHandler.isDrainComplete(n, n.Record.Drain) {
			status.NodesDrained++
		}
	}
	for _, t := range re.tables.All {
		status.PartitionCount += uint32(len(t.Partitions))
		status.PartitionsWithoutPrimary += uint32(t.UnavailableCount)
		status.PartitionsUnderReplicated += uint32(t.UnderReplicatedCount)
		status.PartitionsOnTooFewRacks += uint32(t.RackDependentCount)
		status.PartitionsOnTooFewZones += uint32(t.ZoneDependentCount)
	}
	re.summarizeOperations(status)
	var problems problem.List
	// While a rebuild waits, most problems would follow from records that are not recovered yet.
	if status.RebuildWaiting = re.lists.IsRebuildWaiting() && !status.RebuildRequired; status.RebuildWaiting {
		status.RebuildAwaitedNodes = re.rebuilder.ListAwaitedNames()
		problems.Add(problem.ManagerState, re.rebuilder.ListRebuildBlockers(&keelsonv1.ContinueRebuildRequest{})...)
	} else {
		re.addOutageProblems(&problems, status)
		re.addClusterProblems(&problems, status)
		re.addNodeProblems(&problems)
		problems.Add(problem.SplitBlocked, re.planner.ListWarnings()...)
	}
	re.quarantineHandler.summarizeQuarantine(&problems, status)
	re.clockHandler.describeClocks(&problems, status)
	return problems.AppendTo(status)
}

// summarizeOperations assumes that the queued copies resemble the active ones and run as many at a time.
func (re *Reporter) summarizeOperations(status *keelsonv1.GetStatusResponse) {
	status.RedundancySecondsLeft = re.repairQueue.Backlog.SecondsLeft
	bytesPerSecond := 0.0
	for _, p := range re.work.Active {
		if p.PendingNumber != 0 {
			status.ReconfigurationsActive++
		}
		if progress := &p.Task.Copy; p.HasLearner() {
			status.CopiesActive++
			status.CopiedBytes += progress.CopiedBytes
			status.CopyTotalBytes += progress.TotalBytes
			status.CopySecondsLeft = max(status.CopySecondsLeft, progress.EstimateSecondsLeft())
			bytesPerSecond += progress.BytesPerSecond
		}
	}
	if status.CopiesActive == 0 {
		return
	}
	secondsPerRound := re.repairQueue.MeanDuration.Seconds()
	if secondsPerRound == 0 && bytesPerSecond > 0 {
		secondsPerRound = float64(status.CopyTotalBytes) / bytesPerSecond
	}
	status.CopySecondsLeft += secondsPerRound * float64(status.CopiesQueued) / float64(status.CopiesActive)
}

func (re *Reporter) handleGetPartitionMap(call *Call, request *keelsonv1.GetPartitionMapRequest) {
	if re.nodes.AwaitsFirstReports() {
		call.poll = func() { re.handleGetPartitionMap(call, request) }
	} else if t := call.requireTable(request.Table); t != nil {
		response := &keelsonv1.GetPartitionMapResponse{Health: make([]byte, 0, len(t.Partitions))}
		for index, slot := range t.Leaves.IterateSlots() {
			response.Health = append(response.Health, byte(re.tables.GetPublicHealth(t.Partitions[slot])))
			if t.Leaves.CountSplits() > 0 {
				response.Indexes = append(response.Indexes, index)
			}
		}
		call.respondWithResult(response)
	}
}

func (re *Reporter) handleListOperations(call *Call, request *keelsonv1.ListOperationsRequest) {
	limit := int(min(cmp.Or(request.Limit, defaultOperationLimit), maxOperationLimit))
	var reconfiguring, copying []*view.Partition
	for _, p := range re.work.Active {
		if p.Task.Attempt != nil || p.Task.Split != nil {
			reconfiguring = append(reconfiguring, p)
		}
		if p.HasLearner() {
			copying = append(copying, p)
		}
	}
	slices.SortFunc(reconfiguring, func(a, b *view.Partition) int {
		return cmp.Or(cmp.Compare(getStartTime(a.Task), getStartTime(b.Task)), cmp.Compare(a.ID, b.ID))
	})
	slices.SortFunc(copying, func(a, b *view.Partition) int {
		return cmp.Or(cmp.Compare(a.Task.Copy.StartTime, b.Task.Copy.StartTime), cmp.Compare(a.ID, b.ID))
	})
	response := &keelsonv1.ListOperationsResponse{}
	for _, p := range reconfiguring[:min(len(reconfiguring), limit)] {
		response.Reconfigurations = append(response.Reconfigurations, re.partitionHandler.describeReconfiguration(p))
	}
	for _, p := range copying[:min(len(copying), limit)] {
		response.Copies = append(response.Copies, re.partitionHandler.describeCopy(p))
	}
	call.respondWithResult(response)
}

// getStartTime returns that of the attempt of t, or else of its split.
func getStartTime(t *view.Task) time.Duration {
	if t.Attempt != nil {
		return t.Attempt.StartTime
	}
	return t.Split.StartTime
}
