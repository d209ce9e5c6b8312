package admin

import (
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
	step, succeeded := ch.clock.Estimator.AcceptStep(ch.term.Now, ch.clock.ListClockSources())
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

// awaitNodeClocks answers call with body once every reachable node has reported the latest step and its settling.
func (ch *ClockHandler) awaitNodeClocks(call *Call, body []byte) {
	deadline := ch.term.Now + clockWaitTimeout
	call.poll = func() {
		index := slices.IndexFunc(ch.nodes.All, func(n *view.Node) bool {
			// Releases before 0.3.0 report no SettleTime, so a lower one is no reason to wait.
			return n.Condition.IsReachable && n.ClockReading != nil &&
				(n.ClockReading.Revision < ch.clock.Proposed.GetRevision() ||
					n.ClockReading.SettleTime > ch.clock.Proposed.GetSettleTime())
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
	reading := ch.clock.Estimator.EncodeReading(ch.term.Now)
	status.ClusterTime = reading.GetTime()
	status.UnsettledClockStepSeconds = nodes.ConvertTime(id.Time(reading.GetUnsettledStep())).Seconds()
	if ch.clock.Estimator.HasUnmeasuredGap(ch.term.Now) && len(ch.tables.All) > 0 {
		problems.Addf(problem.Clock,
			"The length of the last outage is unknown, so writes with a time to live are refused, and "+
				"workflows may wait. A majority of the registered nodes must run with correct clocks. Correct the "+
				"clocks, and start "+
				"or remove the nodes that are down.")
	}
	if step := nodes.ConvertTime(ch.clock.Estimator.GetPendingStep()); step != 0 {
		status.PendingClockStepSeconds = step.Seconds()
		direction := "ahead of"
		if step < 0 {
			direction = "behind"
		}
		users := "handlers and timers"
		if reading.GetPresentTime() > reading.GetTime() {
			users = "expiry and the timers from before the outage"
		}
		problems.Addf(problem.Clock,
			"Most nodes' clocks are %v %s the cluster's time, which %s use. It steps to them in %v. "+
				"If they are wrong, correct them first. If they are right, `keelson cluster accept-time` ends the "+
				"wait, "+
				"and with --settle also that of expiry.",
			step.Abs().Round(time.Second), direction, users, ch.clock.Estimator.GetRemainingDelay().Round(time.Second))
		return
	}
	var names []string
	for _, source := range ch.clock.ListClockSources() {
		if ch.clock.Estimator.HasWrongClock(source) {
			names = append(names, ch.nodes.GetNode(source).GetName())
		}
	}
	if len(names) > 0 {
		problems.Addf(problem.Clock, "Nodes with a clock that differs from the cluster's time by more than %v: %s.",
			clustertime.StepThreshold, formatSample(names))
	}
}
