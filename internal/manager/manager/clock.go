package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// timeCommitInterval adds to the gap of a cold start in an idle cluster.
const timeCommitInterval = 10 * time.Second

// clockWaitTimeout ends one attempt of an AcceptTime call, whose client may be gone. The next attempt continues the wait.
const clockWaitTimeout = 5 * time.Second

// committedTime is the latest cluster time in State.
type committedTime struct {
	reading *wire.ClusterTime
	// clock continues reading from the moment at which this member applied it. It is not replicated.
	clock *clustertime.Clock
}

func (t *committedTime) applyReading(reading *wire.ClusterTime) {
	if reading != nil {
		*t = committedTime{reading: reading}
	}
}

// AnchorClusterTime notes the monotonic time at which Apply has run, so that a new Leader loses no time to the election.
func (s *State) AnchorClusterTime(now time.Duration) {
	if s.time.clock == nil {
		s.time.clock = clustertime.ResumeClock(now, s.time.reading)
	}
}

func (l *Leader) loadClock() {
	l.state.AnchorClusterTime(l.now)
	l.estimator = clustertime.NewEstimator(l.now, l.commands.leaderID, l.state.time.clock, l.findClockOrigin(), l.options.ClockStepDelay)
}

// findClockOrigin can change during a term, when a rebuilt manager learns the cluster version from a node.
func (l *Leader) findClockOrigin() clustertime.Origin {
	switch {
	case !l.state.identity.Rebuilt:
		return clustertime.OriginWallClocks
	case l.proposedClusterVersion < id.ClusterVersion2:
		return clustertime.OriginNodesOrWallClocks
	default:
		return clustertime.OriginNodes
	}
}

// addPendingReading takes the stored time of a node of this cluster whose admission has to wait.
func (l *Leader) addPendingReading(heartbeat *wire.Heartbeat, admission wire.Admission) {
	if admission == wire.Admission_ADMISSION_PENDING && heartbeat.ClusterId == l.state.identity.ClusterID {
		l.estimator.AddReading(l.now, heartbeat.Clock.GetClusterTime())
	}
}

// listClockSources returns the nodes over which the median is taken, including those that are down. A rebuilt manager
// knows them only when its wait has ended, and knows a silent node only as a holder of replicas.
func (l *Leader) listClockSources() []id.Node {
	if l.isRebuildWaiting() {
		return nil
	}
	sources := make([]id.Node, 0, len(l.nodes))
	for _, n := range l.nodes {
		if n.isRegistered() || !n.record.Removed && len(n.partitions) > 0 {
			sources = append(sources, n.ID)
		}
	}
	return sources
}

// addClockSample takes the clocks in an admitted heartbeat.
func (l *Leader) addClockSample(n *node, heartbeat *wire.Heartbeat) {
	n.clockReading = heartbeat.Clock.GetClusterTime()
	if l.estimator.AddSample(l.now, n.ID, heartbeat.Clock) {
		l.updateClock()
	}
}

func (l *Leader) updateClock() {
	l.estimator.SetOrigin(l.findClockOrigin())
	l.estimator.SetLegacyNodes(slices.ContainsFunc(l.nodes, func(n *node) bool {
		return n.isRegistered() && n.hasHeartbeat && max(n.maxClusterVersion, l.proposedClusterVersion) < id.ClusterVersion4
	}))
	l.estimator.UpdateClock(l.now, l.listClockSources(), len(l.tables) > 0)
	l.commitTime()
}

// commitTime commits each pending, accepted or settled step at once, and otherwise the time at an interval.
func (l *Leader) commitTime() {
	reading := l.estimator.EncodeReading(l.now)
	previous := l.proposed
	if reading == nil {
		return
	}
	isChanged := previous == nil || reading.Revision != previous.Revision || reading.HasGap != previous.HasGap ||
		(reading.PendingStep == 0) != (previous.PendingStep == 0) || reading.SettleTime != previous.SettleTime ||
		reading.IsStepBeforeGap != previous.IsStepBeforeGap ||
		convertTime(id.Time(reading.PendingStep-previous.PendingStep)).Abs() > clustertime.StepThreshold
	if !isChanged && l.now < l.proposalTime+timeCommitInterval {
		return
	}
	if previous != nil && reading.Revision != previous.Revision {
		step := convertTime(id.Time(reading.Time-previous.Time)) - (l.now - l.proposalTime)
		l.options.Logger.Warn("the cluster's time has stepped", "step", step.Round(time.Millisecond).String())
	}
	l.proposed = reading
	l.proposalTime = l.now
	l.commands.getOpen().message.ClusterTime = reading
}

func convertTime(difference id.Time) time.Duration {
	return time.Duration(difference) * time.Microsecond
}

// describeTime adds the cluster's time to the response to an admitted heartbeat.
func (l *Leader) describeTime(heartbeat *wire.Heartbeat, response *wire.HeartbeatResponse) {
	l.estimator.DescribeTime(l.now, heartbeat.Clock, response)
	response.ClusterTime = l.encodeCommittedReading()
}

// encodeCommittedReading returns the cluster's time for a node, or nil while a step or its settling is not committed.
func (l *Leader) encodeCommittedReading() *wire.ClusterTime {
	reading, committed := l.estimator.EncodeReading(l.now), l.state.time.reading
	if committed != nil && (reading.GetRevision() != committed.Revision || reading.GetSettleTime() != committed.SettleTime ||
		!isPresentTimeCommitted(reading, committed)) {
		return nil
	}
	return reading
}

// isPresentTimeCommitted reports whether a leader that resumes from committed knows the step that handlers see in reading.
func isPresentTimeCommitted(reading, committed *wire.ClusterTime) bool {
	step := reading.GetPresentTime() - reading.GetTime()
	if committed.HasGap && !committed.IsStepBeforeGap {
		step -= max(committed.PendingStep, 0)
	}
	return id.Time(step) <= clustertime.ConvertDuration(clustertime.StepThreshold)
}

func (l *Leader) handleAcceptTime(call *adminCall, request *keelsonv1.AcceptTimeRequest) {
	l.updateClock()
	step, succeeded := l.estimator.AcceptStep(l.now, l.listClockSources())
	if !succeeded {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "no majority of the registered nodes has reported clocks that agree within %v; "+
			"start or remove the nodes that are down, and correct the wrong clocks", clustertime.StepThreshold)
		return
	}
	if request.Settle {
		l.estimator.SettleSteps()
	}
	l.commitTime()
	l.awaitNodeClocks(call, call.recordResult(&keelsonv1.AcceptTimeResponse{StepSeconds: convertTime(step).Seconds()}))
}

// awaitNodeClocks answers call with body once every reachable node has reported the latest step and its settling.
func (l *Leader) awaitNodeClocks(call *adminCall, body []byte) {
	deadline := l.now + clockWaitTimeout
	call.poll = func() {
		index := slices.IndexFunc(l.nodes, func(n *node) bool {
			// Releases before 0.3.0 report no SettleTime, so a lower one is no reason to wait.
			return n.condition.isReachable && n.clockReading != nil &&
				(n.clockReading.Revision < l.proposed.GetRevision() || n.clockReading.SettleTime > l.proposed.GetSettleTime())
		})
		if index < 0 {
			call.finishCall(&wire.Response{Body: body})
		} else if l.now >= deadline {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the time is accepted, but node %q has not reported it yet", l.nodes[index].getName())
		}
	}
}

// describeClocks adds the cluster's time to status, and the problems of wall clocks.
func (l *Leader) describeClocks(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	reading := l.estimator.EncodeReading(l.now)
	status.ClusterTime = reading.GetTime()
	status.UnsettledClockStepSeconds = convertTime(id.Time(reading.GetUnsettledStep())).Seconds()
	if l.estimator.HasUnmeasuredGap(l.now) && len(l.tables) > 0 {
		problems.Addf(problem.Clock, "The length of the last outage is unknown, so writes with a time to live are refused, and "+
			"workflows may wait. A majority of the registered nodes must run with correct clocks. Correct the clocks, and start "+
			"or remove the nodes that are down.")
	}
	if step := convertTime(l.estimator.GetPendingStep()); step != 0 {
		status.PendingClockStepSeconds = step.Seconds()
		direction := "ahead of"
		if step < 0 {
			direction = "behind"
		}
		users := "handlers and timers"
		if reading.GetPresentTime() > reading.GetTime() {
			users = "expiry and the timers from before the outage"
		}
		problems.Addf(problem.Clock, "Most nodes' clocks are %v %s the cluster's time, which %s use. It steps to them in %v. "+
			"If they are wrong, correct them first. If they are right, `keelson cluster accept-time` ends the wait, "+
			"and with --settle also that of expiry.",
			step.Abs().Round(time.Second), direction, users, l.estimator.GetRemainingDelay().Round(time.Second))
		return
	}
	var names []string
	for _, source := range l.listClockSources() {
		if l.estimator.HasWrongClock(source) {
			names = append(names, l.getNode(source).getName())
		}
	}
	if len(names) > 0 {
		problems.Addf(problem.Clock, "Nodes with a clock that differs from the cluster's time by more than %v: %s.",
			clustertime.StepThreshold, formatSample(names))
	}
}
