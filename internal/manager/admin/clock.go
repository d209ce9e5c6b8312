package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// clockWaitTimeout ends one attempt of an AcceptTime call, whose client may be gone. The next attempt continues the
// wait.
const clockWaitTimeout = 5 * time.Second

// ClockHandler answers the calls about the cluster's time.
type ClockHandler struct {
	term   *view.Term
	nodes  *view.NodeSet
	tables *view.TableSet
	clock  *nodes.Clock
}

func NewClockHandler(term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, clock *nodes.Clock) *ClockHandler {
	return &ClockHandler{term: term, nodes: nodeSet, tables: tables, clock: clock}
}

func (ch *ClockHandler) handleAcceptTime(call *Call, request *keelsonv1.AcceptTimeRequest) {
	ch.clock.UpdateClock()
	step, succeeded := ch.clock.Estimator.AcceptTime(ch.term.Now, ch.clock.ListClockSources())
	if !succeeded {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE,
			"no majority of the registered nodes has reported clocks that agree within %v; "+
				"start or remove the nodes that are down, and correct the wrong clocks", clustertime.StepThreshold)
		return
	}
	if request.Settle {
		ch.clock.Estimator.SettleSteps()
	}
	ch.clock.CommitTime()
	ch.awaitNodeClocks(call,
		call.recordResult(&keelsonv1.AcceptTimeResponse{StepSeconds: nodes.ConvertTime(step).Seconds()}))
}

// awaitNodeClocks answers call with body once every node that may serve has reported the latest step and its settling.
// An unreachable node may serve for as long as it is the primary of a partition.
func (ch *ClockHandler) awaitNodeClocks(call *Call, body []byte) {
	deadline := ch.term.Now + clockWaitTimeout
	call.poll = func() {
		index := slices.IndexFunc(ch.nodes.All, func(n *view.Node) bool {
			isPrimary := func(p *view.Partition) bool { return p.Primary == n.ID }
			return !ch.clock.Estimator.HasFollowed(n.ID) &&
				(n.Condition.IsReachable || n.IsRegistered() && slices.ContainsFunc(n.Partitions, isPrimary))
		})
		if index < 0 {
			call.finishCall(&wire.Response{Body: body})
		} else if ch.term.Now >= deadline {
			call.respondWithError(wire.Code_CODE_INTERRUPTED,
				"the time is accepted, but node %q has not reported it yet", ch.nodes.All[index].GetName())
		}
	}
}

// describeClocks adds the cluster's time to status, and the problems of wall clocks.
func (ch *ClockHandler) describeClocks(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	clock := ch.clock.Estimator.GetStatus(ch.term.Now, ch.clock.ListClockSources())
	status.ClusterTime = int64(clock.Time)
	status.PendingClockStepSeconds = nodes.ConvertTime(clock.PendingStep).Seconds()
	status.UnsettledClockStepSeconds = nodes.ConvertTime(clock.UnsettledStep).Seconds()
	const advice = "If they are wrong, correct them first. If they are right, `keelson cluster accept-time` ends the wait."
	const waiting = "Workflows and expiring items wait for the cluster's time on nodes that have rebooted."
	switch remaining := clock.RemainingDelay.Round(time.Second); {
	case clock.IsWaiting && len(ch.tables.All) == 0:
	case clock.IsWaiting && clock.HasMedian:
		problems.Addf(problem.Clock, "%s Most nodes' clocks are %s the last stored time, and it follows them within %v.%s %s",
			waiting, formatLead(clock.Outage), remaining, ch.describeMissingVotes(clock), advice)
	case clock.IsWaiting:
		problems.Addf(problem.Clock, "%s The clocks of a majority of all nodes must agree within %v.%s "+
			"Correct the clocks, and start or remove the nodes that are down.",
			waiting, clustertime.StepThreshold, ch.describeMissingVotes(clock)+ch.listNodes("Nodes that disagree", clock.WrongNodes))
	case clock.PendingStep != 0:
		problems.Addf(problem.Clock, "Most nodes' clocks are %s the cluster's time. It steps to them in %v. %s",
			formatLead(clock.PendingStep), remaining, advice)
	case len(clock.SlowNodes) > 0:
		problems.Addf(problem.Clock, "Nodes that do not get the cluster's time, because their heartbeats take over %v: %s. "+
			"Their workflows and expiring items may wait.", clustertime.MaxRoundTrip, ch.formatNodes(clock.SlowNodes))
	case len(clock.WrongNodes) > 0:
		problems.Addf(problem.Clock, "Nodes with a clock that differs from the cluster's time by more than %v: %s.",
			clustertime.StepThreshold, ch.formatNodes(clock.WrongNodes))
	}
}

func (ch *ClockHandler) describeMissingVotes(clock clustertime.Status) string {
	return ch.listNodes("Nodes whose clock is not synchronized since their boot", clock.UnsettledNodes) +
		ch.listNodes("Nodes that do not report", clock.SilentNodes)
}

// listNodes returns a sentence with a leading space, or "" if there are no nodes.
func (ch *ClockHandler) listNodes(subject string, nodeIDs []id.Node) string {
	if len(nodeIDs) == 0 {
		return ""
	}
	return fmt.Sprintf(" %s: %s.", subject, ch.formatNodes(nodeIDs))
}

func (ch *ClockHandler) formatNodes(nodeIDs []id.Node) string {
	names := make([]string, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		names[index] = ch.nodes.GetNode(nodeID).GetName()
	}
	return formatSample(names)
}

func formatLead(lead id.Time) string {
	if lead < 0 {
		return nodes.ConvertTime(-lead).Round(time.Second).String() + " behind"
	}
	return nodes.ConvertTime(lead).Round(time.Second).String() + " ahead of"
}
