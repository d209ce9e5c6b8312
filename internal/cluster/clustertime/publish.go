package clustertime

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// TakeProposal returns the time that the leader must commit now, or nil: each change of the steps at once, and
// otherwise the time at an interval. A leader without the time repeats the stored one with its candidate.
func (e *Estimator) TakeProposal(now time.Duration) *wire.ClusterTime {
	isCandidateDue := e.hasLastingCandidate() && now >= e.proposalTime+candidateCommitInterval
	switch stored := cmp.Or(e.proposed, e.inherited); {
	case e.hasTime && (isCandidateDue || !e.hasProposedTime || !e.matchesSteps(e.proposed) || now >= e.proposalTime+commitInterval):
		e.proposed, e.hasProposedTime = encodeTime(now, e.bounds.lower, e.steps, true), true
		e.suspends.addAnchor(e.proposed, now)
	case isCandidateDue && stored != nil:
		e.proposed, e.hasProposedTime = proto.CloneOf(stored), false
	default:
		return nil
	}
	e.proposalTime = now
	e.addCandidate(now, e.proposed)
	return e.proposed
}

// matchesSteps reports whether encoded, which may be nil, has the latest step and its settling.
func (e *Estimator) matchesSteps(encoded *wire.ClusterTime) bool {
	return encoded != nil && Revision(encoded.Revision) == e.steps.revision && id.Time(encoded.SettleTime) == e.steps.settleTime
}

// EncodeTime returns the time for a node, or nil unless the leader has it and committed has its steps.
func (e *Estimator) EncodeTime(now time.Duration, committed *wire.ClusterTime) *wire.ClusterTime {
	if e.checkSuspend(now); !e.hasTime || !e.matchesSteps(committed) {
		return nil
	}
	return encodeTime(now, e.bounds.lower, e.steps, true)
}

// DescribeTime adds the time to the response to the heartbeat that carried report, and has arrived at receiveTime.
func (e *Estimator) DescribeTime(now, receiveTime time.Duration, committed *wire.ClusterTime, report *wire.ClockSample,
	response *wire.HeartbeatResponse,
) {
	response.HeartbeatTime, response.ClusterTime = report.GetMonotonicTime(), e.EncodeTime(now, committed)
	response.LeaderClock = &wire.LeaderClock{
		LeaderId: e.leaderID, MonotonicTime: int64(ConvertDuration(now)), Revision: committed.GetRevision(),
		HoldDuration: int64(now - receiveTime),
	}
	if response.ClusterTime != nil {
		response.LeaderClock.TimeUncertainty = int64(e.bounds.upper - e.bounds.lower)
	}
}

// HasFollowed reports whether node has reported a running clock with the latest step and its settling.
func (e *Estimator) HasFollowed(node id.Node) bool {
	latest := e.samples[node].report.GetClusterTime()
	return e.matchesSteps(latest) && !latest.HasGap
}

// Status describes the time for an operator.
type Status struct {
	// Time is the date, or the stored one if the leader has no time, or 0.
	Time, PendingStep, UnsettledStep id.Time
	// IsWaiting is true if nodes report, and the leader has had no time for longer than a leader change explains.
	IsWaiting bool
	// SilentNodes have no recent sample. The wall clocks of UnsettledNodes do not vote yet after a reboot.
	SilentNodes, UnsettledNodes []id.Node
	// SlowNodes lack the leader's time, because their heartbeats take longer than MaxRoundTrip.
	SlowNodes []id.Node
	// HasMedian is true if the clocks of a majority agree, counting those of UnsettledNodes. Outage is then their lead
	// over the stored time, if the leader has no time.
	HasMedian bool
	Outage    id.Time
	// RemainingDelay is the time for which that median or PendingStep has yet to persist.
	RemainingDelay time.Duration
	// WrongNodes have a wall clock that differs from Time by more than StepThreshold. If the leader has no time, no
	// clock is known to be right, so it lists every node that reports.
	WrongNodes []id.Node
}

// GetStatus takes the argument of UpdateTime.
func (e *Estimator) GetStatus(now time.Duration, nodes []id.Node) Status {
	votes := e.collectVotes(now, nodes)
	median, found := votes.findUntrustedMedian(len(nodes))
	status := Status{
		UnsettledStep: e.steps.unsettled, IsWaiting: !e.hasTime && len(e.samples) > 0 && now > e.startTime+sampleLifetime,
		SilentNodes: votes.silentNodes, UnsettledNodes: votes.unsettledNodes, HasMedian: found,
		RemainingDelay: max(e.config.StepDelay-e.candidate.duration, 0),
	}
	if e.hasStoredTime {
		status.Time = e.getDate(now)
	}
	if e.hasTime {
		status.PendingStep = e.steps.pending
	} else if found && e.hasStoredTime {
		status.Outage = ConvertDuration(now) + median.lower + e.steps.total - status.Time
	}
	for _, node := range nodes {
		latest, exists := e.samples[node]
		if e.hasTime && exists && !latest.getWallVote(e.steps.total).isNear(e.bounds.lower) || !e.hasTime && e.isRecent(now, node) {
			status.WrongNodes = append(status.WrongNodes, node)
		}
		isSlow := ConvertDuration(MaxRoundTrip) < latest.maxDelay && latest.maxDelay < unbounded
		if e.hasTime && isSlow && e.isRecent(now, node) && !e.HasFollowed(node) {
			status.SlowNodes = append(status.SlowNodes, node)
		}
	}
	return status
}
