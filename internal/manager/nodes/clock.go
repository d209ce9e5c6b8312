package nodes

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Clock derives the cluster's time from the nodes' clocks, and commits it.
type Clock struct {
	term   *view.Term
	lists  *view.StoreLists
	nodes  *view.NodeSet
	tables *view.TableSet

	Estimator *clustertime.Estimator
	// stepTotal is that of the latest proposal.
	stepTotal int64
}

func NewClock(term *view.Term, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet) *Clock {
	return &Clock{term: term, lists: lists, nodes: nodeSet, tables: tables}
}

func (ck *Clock) LoadClock() {
	options, committed := &ck.term.Options, ck.term.State
	config := clustertime.Config{
		StepDelay: options.ClockStepDelay, MaxOutage: options.MaxOutage, Boot: options.Boot,
		GetClusterVersion: func() id.ClusterVersion { return ck.term.State.GetClusterVersion() },
	}
	ck.Estimator = clustertime.NewEstimator(ck.term.Now, config, ck.term.Commands.LeaderID, committed.Time, committed.Identity.Rebuilt)
	ck.stepTotal = committed.Time.GetStepTotal()
}

// AddPendingReading takes the stored time of a node of this cluster whose admission has to wait.
func (ck *Clock) AddPendingReading(heartbeat *wire.Heartbeat, admission wire.Admission) {
	if admission == wire.Admission_ADMISSION_PENDING && heartbeat.ClusterId == ck.term.State.Identity.ClusterID {
		ck.Estimator.AddStoredTime(ck.term.Now, heartbeat.Clock.GetClusterTime())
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
	ck.Estimator.AddSample(ck.term.Now, n.ID, heartbeat.Clock)
}

// UpdateClock runs at each tick.
func (ck *Clock) UpdateClock() {
	// A rebuilt manager learns of its tables late.
	hasTables := len(ck.tables.All) > 0 || ck.term.State.Identity.Rebuilt
	ck.Estimator.UpdateTime(ck.term.Now, ck.ListClockSources(), hasTables)
	ck.CommitTime()
}

// CommitTime adds the time to the open command if that is due.
func (ck *Clock) CommitTime() {
	proposal := ck.Estimator.TakeProposal(ck.term.Now)
	if proposal == nil {
		return
	}
	if step := ConvertTime(id.Time(proposal.StepTotal - ck.stepTotal)); step != 0 {
		ck.term.Options.Logger.Warn("the cluster's time has stepped", "step", step.Round(time.Millisecond).String())
	}
	ck.stepTotal, ck.term.Commands.GetOpen().Message.ClusterTime = proposal.StepTotal, proposal
}

// ConvertTime is the inverse of clustertime.ConvertDuration.
func ConvertTime(difference id.Time) time.Duration {
	return time.Duration(difference) * time.Microsecond
}

// DescribeTime adds the cluster's time to the response to an admitted heartbeat that has arrived at receiveTime.
func (ck *Clock) DescribeTime(receiveTime time.Duration, heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	ck.Estimator.DescribeTime(ck.term.Now, receiveTime, ck.term.State.Time, heartbeat.Clock, response)
}

// EncodeCommittedReading returns the cluster's time for a node, or nil.
func (ck *Clock) EncodeCommittedReading() *wire.ClusterTime {
	return ck.Estimator.EncodeTime(ck.term.Now, ck.term.State.Time)
}
