package split

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The thresholds of a new table.
	defaultBytes               = 32 << 30
	defaultOperationsPerSecond = 5000
	// minBytes keeps the split of a nearly empty partition, whose size is mostly overhead, from repeating.
	minBytes = 1 << 20
	// holdLifetime is the time for which a call of HoldSplits delays splits. The backup repeats it each second.
	holdLifetime = 3 * time.Second
	// maxReportedCount bounds the blockers of a response, and the warnings of the status.
	maxReportedCount = 10
	// warningFailureCount is the number of failed runs after which the status names a partition.
	warningFailureCount = 5
	// requestedCause is the logged cause of a split that no threshold calls for.
	requestedCause = "an operator has requested it"
)

// AddDefaultThresholds returns the settings, which may be nil, of a table that is created under version.
func AddDefaultThresholds(settings *keelsonv1.TableSettings, version id.ClusterVersion) *keelsonv1.TableSettings {
	// A restored table keeps the settings of its original.
	if version < id.ClusterVersion5 || settings.GetOrigin() != nil {
		return settings
	}
	complete := &keelsonv1.TableSettings{SplitBytes: proto.Int64(defaultBytes), SplitOperationsPerSecond: proto.Uint32(defaultOperationsPerSecond)}
	proto.Merge(complete, settings)
	return complete
}

// ValidateThresholds accepts nil.
func ValidateThresholds(settings *keelsonv1.TableSettings) error {
	if size := settings.GetSplitBytes(); size != 0 && size < minBytes {
		return fmt.Errorf("split_bytes is %d; it must be 0 or at least %d", size, minBytes)
	}
	return nil
}

// DescribeOldVersion returns the refusal of a split below cluster version 5.
func DescribeOldVersion(version id.ClusterVersion) string {
	return fmt.Sprintf("splits need cluster version 5, but the cluster has version %d; run `keelson cluster finalize-upgrade`", version)
}

// Planner starts the splits that operators request and that the tables' thresholds call for.
type Planner struct {
	term        *view.Term
	nodes       *view.NodeSet
	tables      *view.TableSet
	repairQueue *scheduler.RepairQueue
	splitter    *Splitter

	loads loadTracker
	// holds has the end of each table's holdLifetime.
	holds map[id.Table]time.Duration
}

func NewPlanner(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, repairQueue *scheduler.RepairQueue, splitter *Splitter,
) *Planner {
	return &Planner{
		term: term, nodes: nodeSet, tables: tables, repairQueue: repairQueue, splitter: splitter,
		loads: loadTracker{updateTime: term.Now, loads: map[id.Partition]*partitionLoad{}},
		holds: map[id.Table]time.Duration{},
	}
}

// checkLimits returns why t cannot gain addedCount partitions by splits of indexes up to lastIndex, however long one waits.
func (pl *Planner) checkLimits(t *view.Table, addedCount int, lastIndex uint32) error {
	partitionCount, replicaCount := pl.tables.CountPartitions()
	replicaCount += addedCount * int(t.Info.ReplicaCount)
	switch version := pl.term.State.GetClusterVersion(); {
	case version < id.ClusterVersion5:
		return errors.New(DescribeOldVersion(version))
	case t.Info.Settings.GetRestoring():
		return fmt.Errorf("table %q is being restored", t.Info.Name)
	case partitionCount+addedCount > view.MaxPartitionCount:
		return fmt.Errorf("the cluster would have %d partitions; the limit is %d", partitionCount+addedCount, view.MaxPartitionCount)
	case replicaCount > len(pl.nodes.All)*view.MaxNodeReplicaCount:
		return fmt.Errorf("each node would have %d replicas; the limit is %d", replicaCount/len(pl.nodes.All), view.MaxNodeReplicaCount)
	case !t.Leaves.GetLayout().CanSplit(lastIndex):
		return fmt.Errorf("the children of partition %d would have indexes beyond the limit of %d", lastIndex, 1<<id.PartitionIndexBits-1)
	}
	return nil
}

// findObstacle returns why a split of p cannot start until a node returns or an operator acts, or "".
func (pl *Planner) findObstacle(p *view.Partition) string {
	// The replicas of a new child are incomplete until their clones are durable.
	isCloning := p.Table.GetRecordedOrigin(p.ID.GetIndex()) != nil && len(p.Voters) > 0 &&
		state.CountMembers(p.Voters, pl.nodes.IsReachable) == len(p.Voters)
	if !isCloning && (p.Health.IsUnderReplicated || pl.nodes.CountComplete(p) < len(p.Voters)) {
		return fmt.Sprintf("it needs all its replicas, and has %d of %d: %s", pl.nodes.CountComplete(p),
			max(len(p.Voters), int(p.Table.Info.ReplicaCount)), cmp.Or(pl.nodes.DescribeVoters(p), "none is known"))
	}
	for _, m := range p.Voters {
		n := pl.nodes.GetNode(m.Node)
		if n.IsFull {
			return fmt.Sprintf("the disk of %s is full", n.GetName())
		}
		for _, child := range p.Table.Leaves.GetLayout().GetChildren(p.ID.GetIndex()) {
			if n.ListQuarantinedReplicas()[p.Table.GetPartitionID(child)] != nil {
				return fmt.Sprintf("%s keeps a quarantined replica of partition %d from an earlier split; see `keelson quarantine list`",
					n.GetName(), child)
			}
		}
	}
	return ""
}

// findDelay returns what a split of p waits for that ends by itself, or "". It leaves out the other splits on its nodes.
func (pl *Planner) findDelay(p *view.Partition) string {
	isUninspected := func(m state.Member) bool { return !pl.nodes.GetNode(m.Node).Inventory.IsReceived }
	isCopying := func(m state.Member) bool { return pl.nodes.GetNode(m.Node).SourceCount > 0 }
	switch failed := pl.splitter.failures[p.ID]; {
	case failed != nil && pl.term.Now < failed.retryTime:
		return "the last try has failed: " + failed.cause
	case pl.term.IsOutdated || pl.term.IsRebuildStarting() || p.Table.HasSplitEvidence || slices.ContainsFunc(p.Voters, isUninspected):
		return "the manager is reading the nodes' replicas"
	case pl.term.Now < pl.holds[p.ID.GetTable()]:
		return "a backup is catching up with the earlier splits of its table"
	case p.HasLearner() || len(p.Voters) != int(p.Table.Info.ReplicaCount):
		return "its replicas are changing"
	case p.PendingNumber != 0 || !pl.nodes.HasPrimary(p) || p.Sequence > pl.term.Commands.AppliedSequence || p.HasOutdatedSettings() ||
		p.Task != nil && (p.Task.MoveTarget != 0 || p.Task.NeedsStatus) || !pl.nodes.GetNode(p.Primary).CanLead():
		return "it is being reconfigured"
	case p.Table.GetRecordedOrigin(p.ID.GetIndex()) != nil:
		return "its parent has not been deleted yet"
	case slices.ContainsFunc(p.Voters, isCopying) && pl.repairQueue.CountQueued() > 0:
		return "its nodes are repairing other partitions"
	}
	return ""
}

func isRunning(p *view.Partition) bool { return p.Task != nil && p.Task.Split != nil }

func (pl *Planner) maybeStart(p *view.Partition, cause string) {
	if pl.splitter.hasFreeVoters(p) && !isRunning(p) && pl.findObstacle(p) == "" && pl.findDelay(p) == "" &&
		pl.checkLimits(p.Table, len(pl.splitter.runs)+1, p.ID.GetIndex()) == nil {
		pl.splitter.startRun(p, cause)
	}
}

// StartSplits starts the automatic splits. It runs at each tick.
func (pl *Planner) StartSplits() {
	pl.splitter.forgetFailures()
	maps.DeleteFunc(pl.holds, func(_ id.Table, expiry time.Duration) bool { return pl.term.Now >= expiry })
	for p, candidate := range pl.iterateCandidates() {
		if candidate.IsLoad {
			pl.loads.markBusy(p.ID)
		}
		if candidate.Obstacle == "" && pl.isDue(p, candidate) {
			pl.maybeStart(p, candidate.Cause)
		}
	}
	pl.loads.advanceTime(pl.term.Now)
}

func (pl *Planner) isDue(p *view.Partition, candidate *wire.SplitCandidate) bool {
	return !candidate.IsLoad || pl.loads.hasLasted(p.ID)
}

// iterateCandidates yields the partitions whose primaries report that they exceed a threshold.
func (pl *Planner) iterateCandidates() iter.Seq2[*view.Partition, *wire.SplitCandidate] {
	return func(yield func(*view.Partition, *wire.SplitCandidate) bool) {
		for _, n := range pl.nodes.All {
			for _, candidate := range n.SplitCandidates {
				p := pl.tables.FindPartition(id.Partition(candidate.Partition))
				if p != nil && uint64(p.Number) == candidate.Number && pl.nodes.HasPrimary(p) && !p.HasOutdatedSettings() && !yield(p, candidate) {
					return
				}
			}
		}
	}
}

// ListWarnings names the partitions that exceed a threshold and that no automatic split will relieve.
func (pl *Planner) ListWarnings() (warnings []string) {
	for p, candidate := range pl.iterateCandidates() {
		obstacle := candidate.Obstacle
		if err := pl.checkLimits(p.Table, 1, p.ID.GetIndex()); err != nil && obstacle == "" {
			obstacle = err.Error()
		}
		if failed := pl.splitter.failures[p.ID]; failed != nil && failed.count >= warningFailureCount {
			obstacle = cmp.Or(obstacle, failed.cause)
		}
		if obstacle != "" && pl.isDue(p, candidate) {
			warnings = append(warnings, fmt.Sprintf("Partition %s is not split although %s: %s.", p.GetName(), candidate.Cause, obstacle))
		}
		if len(warnings) == maxReportedCount {
			break
		}
	}
	return warnings
}

// HoldSplits lets a backup end although its table keeps growing. The splits that have begun continue.
func (pl *Planner) HoldSplits(table id.Table) { pl.holds[table] = pl.term.Now + holdLifetime }

// RequestPartition starts the split of p if it can, and otherwise returns what that waits for. The request is not kept.
func (pl *Planner) RequestPartition(p *view.Partition) (delay string, _ error) {
	if isRunning(p) {
		return "", nil
	}
	err := pl.checkLimits(p.Table, 1, p.ID.GetIndex())
	if obstacle := pl.findObstacle(p); obstacle != "" && err == nil {
		err = errors.New(obstacle)
	}
	if failed := pl.splitter.failures[p.ID]; failed != nil && failed.count >= warningFailureCount && pl.term.Now < failed.retryTime {
		err = cmp.Or(err, fmt.Errorf("%d tries have failed: %s", failed.count, failed.cause))
	}
	if err != nil {
		return "", fmt.Errorf("partition %s cannot split: %w", p.GetName(), err)
	}
	if !pl.splitter.hasFreeVoters(p) {
		return "its nodes take part in another split", nil
	}
	pl.maybeStart(p, requestedCause)
	return pl.findDelay(p), nil
}

// RequestGrowth starts some of the splits that give t partitionCount partitions, which is more than it has. It returns why
// others cannot start. The request is not kept. After an error, nothing has changed.
func (pl *Planner) RequestGrowth(t *view.Table, partitionCount int) (blockers []string, _ error) {
	addedCount := partitionCount - len(t.Partitions)
	err := pl.checkLimits(t, addedCount, 0)
	// Indexes rise with the depth, so the lowest ones that are not split yet are the shallowest, whether or not they exist.
	indexLimit := uint32(0)
	for remainingCount := addedCount; remainingCount > 0 && err == nil; indexLimit++ {
		if !t.Leaves.IsSplit(indexLimit) {
			remainingCount--
		}
	}
	if err = cmp.Or(err, pl.checkLimits(t, addedCount, max(indexLimit, 1)-1)); err != nil {
		return nil, fmt.Errorf("table %q cannot grow to %d partitions: %w", t.Info.Name, partitionCount, err)
	}
	leaves := listLeavesBefore(t, indexLimit)
	for _, p := range leaves {
		pl.maybeStart(p, requestedCause)
	}
	for _, p := range leaves {
		blocker := pl.findObstacle(p)
		if failed := pl.splitter.failures[p.ID]; failed != nil && failed.count >= warningFailureCount {
			blocker = cmp.Or(blocker, failed.cause)
		}
		if blocker != "" {
			blockers = append(blockers, fmt.Sprintf("partition %s cannot split: %s", p.GetName(), blocker))
		}
		if len(blockers) == maxReportedCount {
			break
		}
	}
	return blockers, nil
}

// listLeavesBefore returns the leaves of t whose index is below indexLimit, in the order of their indexes.
func listLeavesBefore(t *view.Table, indexLimit uint32) (leaves []*view.Partition) {
	for _, p := range t.Partitions {
		if p.ID.GetIndex() < indexLimit {
			leaves = append(leaves, p)
		}
	}
	slices.SortFunc(leaves, func(a, b *view.Partition) int { return cmp.Compare(a.ID, b.ID) })
	return leaves
}
