package nodes

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// timeCommitInterval adds to the gap of a cold start in an idle cluster.
const timeCommitInterval = 10 * time.Second

// Clock derives the cluster's time from the nodes' clocks, and commits it.
type Clock struct {
	term   *view.Term
	lists  *view.StoreLists
	nodes  *view.NodeSet
	tables *view.TableSet

	Estimator *clustertime.Estimator
	// Proposed is the latest reading that the Leader has put in a command, at proposalTime.
	Proposed     *wire.ClusterTime
	proposalTime time.Duration
}

func NewClock(term *view.Term, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet) *Clock {
	return &Clock{term: term, lists: lists, nodes: nodeSet, tables: tables}
}

func (ck *Clock) LoadClock() {
	ck.term.State.AnchorClusterTime(ck.term.Now)
	ck.Estimator = clustertime.NewEstimator(ck.term.Now, ck.term.Commands.LeaderID, ck.term.State.Time.Clock,
		ck.findClockOrigin(), ck.term.Options.ClockStepDelay)
}

// findClockOrigin can change during a term, when a rebuilt manager learns the cluster version from a node.
func (ck *Clock) findClockOrigin() clustertime.Origin {
	switch {
	case !ck.term.State.Identity.Rebuilt:
		return clustertime.OriginWallClocks
	case ck.term.ProposedClusterVersion < id.ClusterVersion2:
		return clustertime.OriginNodesOrWallClocks
	default:
		return clustertime.OriginNodes
	}
}

// AddPendingReading takes the stored time of a node of this cluster whose admission has to wait.
func (ck *Clock) AddPendingReading(heartbeat *wire.Heartbeat, admission wire.Admission) {
	if admission == wire.Admission_ADMISSION_PENDING && heartbeat.ClusterId == ck.term.State.Identity.ClusterID {
		ck.Estimator.AddReading(ck.term.Now, heartbeat.Clock.GetClusterTime())
	}
}

// ListClockSources returns the nodes over which the median is taken, including those that are down. A rebuilt manager
// knows them only when its wait has ended, and knows a silent node only as a holder of replicas.
func (ck *Clock) ListClockSources() []id.Node {
	if ck.lists.IsRebuildWaiting() {
		return nil
	}
	sources := make([]id.Node, 0, len(ck.nodes.All))
	for _, n := range ck.nodes.All {
		if n.IsRegistered() || !n.Record.Removed && len(n.Partitions) > 0 {
			sources = append(sources, n.ID)
		}
	}
	return sources
}

// AddClockSample takes the clocks in an admitted heartbeat.
func (ck *Clock) AddClockSample(n *view.Node, heartbeat *wire.Heartbeat) {
	n.ClockReading = heartbeat.Clock.GetClusterTime()
	if ck.Estimator.AddSample(ck.term.Now, n.ID, heartbeat.Clock) {
		ck.UpdateClock()
	}
}

func (ck *Clock) UpdateClock() {
	ck.Estimator.SetOrigin(ck.findClockOrigin())
	ck.Estimator.SetLegacyNodes(slices.ContainsFunc(ck.nodes.All, func(n *view.Node) bool {
		return n.IsRegistered() && n.HasHeartbeat &&
			max(n.MaxClusterVersion, ck.term.ProposedClusterVersion) < id.ClusterVersion4
	}))
	ck.Estimator.UpdateClock(ck.term.Now, ck.ListClockSources(), len(ck.tables.All) > 0)
	ck.CommitTime()
}

// CommitTime commits each pending, accepted or settled step at once, and otherwise the time at an interval.
func (ck *Clock) CommitTime() {
	reading := ck.Estimator.EncodeReading(ck.term.Now)
	previous := ck.Proposed
	if reading == nil {
		return
	}
	isChanged := previous == nil || reading.Revision != previous.Revision || reading.HasGap != previous.HasGap ||
		(reading.PendingStep == 0) != (previous.PendingStep == 0) || reading.SettleTime != previous.SettleTime ||
		reading.IsStepBeforeGap != previous.IsStepBeforeGap ||
		ConvertTime(id.Time(reading.PendingStep-previous.PendingStep)).Abs() > clustertime.StepThreshold
	if !isChanged && ck.term.Now < ck.proposalTime+timeCommitInterval {
		return
	}
	if previous != nil && reading.Revision != previous.Revision {
		step := ConvertTime(id.Time(reading.Time-previous.Time)) - (ck.term.Now - ck.proposalTime)
		ck.term.Options.Logger.Warn("the cluster's time has stepped", "step", step.Round(time.Millisecond).String())
	}
	ck.Proposed = reading
	ck.proposalTime = ck.term.Now
	ck.term.Commands.GetOpen().Message.ClusterTime = reading
}

func ConvertTime(difference id.Time) time.Duration {
	return time.Duration(difference) * time.Microsecond
}

// DescribeTime adds the cluster's time to the response to an admitted heartbeat.
func (ck *Clock) DescribeTime(heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	ck.Estimator.DescribeTime(ck.term.Now, heartbeat.Clock, response)
	response.ClusterTime = ck.EncodeCommittedReading()
}

// EncodeCommittedReading returns the cluster's time for a node, or nil while a step or its settling is not committed.
func (ck *Clock) EncodeCommittedReading() *wire.ClusterTime {
	reading, committed := ck.Estimator.EncodeReading(ck.term.Now), ck.term.State.Time.Reading
	if committed != nil &&
		(reading.GetRevision() != committed.Revision || reading.GetSettleTime() != committed.SettleTime ||
			!isPresentTimeCommitted(reading, committed)) {
		return nil
	}
	return reading
}

// isPresentTimeCommitted reports whether a leader that resumes from committed knows the step that handlers see in
// reading.
func isPresentTimeCommitted(reading, committed *wire.ClusterTime) bool {
	step := reading.GetPresentTime() - reading.GetTime()
	if committed.HasGap && !committed.IsStepBeforeGap {
		step -= max(committed.PendingStep, 0)
	}
	return id.Time(step) <= clustertime.ConvertDuration(clustertime.StepThreshold)
}
