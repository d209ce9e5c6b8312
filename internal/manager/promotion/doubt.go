package promotion

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A high-water mark can be stale, so a replica of a restarted node may lack entries that it once acknowledged. It
// reports that it is in doubt. A read quorum with such a response does not prove that the source holds every committed
// entry, so the promotion waits for the other voters. journal/replicas-in-doubt.md has the reasoning.

// HolderTimeout is how long a promotion waits for a voter that may be the only holder of committed entries. It counts
// from the start of that voter's silence or from the start of the DoubtWait, whichever is earlier.
const HolderTimeout = 3 * time.Second

// extendDeadline returns the deadline of source, extended until returnDeadline once it has passed. All returns together
// extend it by at most HolderTimeout, so a holder in a crash loop cannot block the partition.
func extendDeadline(
	w *view.DoubtWait, now time.Duration, source id.Node, deadline, returnDeadline time.Duration,
) time.Duration {
	if now < deadline {
		delete(w.ExtensionDeadlines, source)
		return deadline
	}
	if now >= returnDeadline {
		return deadline
	}
	if w.ExtensionDeadlines == nil {
		w.ExtensionDeadlines = map[id.Node]time.Duration{}
	}
	if _, isExtended := w.ExtensionDeadlines[source]; !isExtended {
		w.ExtensionDeadlines[source] = now + HolderTimeout
	}
	return min(returnDeadline, w.ExtensionDeadlines[source])
}

// matchTrusted is MatchCovered without the replicas in doubt.
func matchTrusted(a *view.Attempt, source *view.Answer) func(state.Member) bool {
	isCovered := MatchCovered(a, source)
	return func(m state.Member) bool { return isCovered(m) && !view.FindAnswer(a.Answers, m).Response.InDoubt }
}

// isSourceVerified reports whether the log of source holds every entry that a quorum of voters has acknowledged, even
// if the replicas in doubt were rolled back.
func (se *Selector) isSourceVerified(a *view.Attempt, source *view.Answer, voters []state.Member) bool {
	return len(voters) == 0 || state.HasMajority(voters, matchTrusted(a, source)) ||
		len(se.ListPossibleHolders(a, source, voters)) == 0
}

// ListPossibleHolders returns those of voters that may hold entries beyond the log of source.
func (se *Selector) ListPossibleHolders(
	a *view.Attempt, source *view.Answer, voters []state.Member,
) (holders []state.Member) {
	isCovered := MatchCovered(a, source)
	for _, m := range voters {
		isAbsent := view.FindAnswer(a.Answers, m).GetResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_ABSENT
		if !isCovered(m) && !isAbsent && !se.nodes.GetNode(m.Node).Condition.IsRemoved {
			holders = append(holders, m)
		}
	}
	return holders
}

// isVerified is isSourceVerified for each voter set of which p needs a read quorum.
func (se *Selector) isVerified(p *view.Partition, a *view.Attempt, source *view.Answer) bool {
	return se.isSourceVerified(a, source, p.Voters) && se.isSourceVerified(a, source, p.GetJointVoters())
}

// MayLackEntries reports whether a promotion from source must record a fork. The removal of a node ends the wait for
// it, but its directory can still return as a quarantined store.
func (se *Selector) MayLackEntries(p *view.Partition, a *view.Attempt, source *view.Answer) bool {
	isCovered := MatchCovered(a, source)
	isSkipped := func(m state.Member) bool { return !isCovered(m) && se.nodes.GetNode(m.Node).Condition.IsRemoved }
	return !se.isVerified(p, a, source) ||
		!p.HasQuorum(matchTrusted(a, source)) && slices.ContainsFunc(p.ListMembers(), isSkipped)
}

// AwaitDiscoveryVoters sets a.AwaitedVoters to those for which a manager rebuild must wait before it adopts the
// configuration in the log of source, and reports whether it must wait. A silent voter may hold a later one.
func (se *Selector) AwaitDiscoveryVoters(p *view.Partition, a *view.Attempt, source *view.Answer) bool {
	a.AwaitedVoters = nil
	current, joint := state.GetRequiredVoters(source.Response.Configuration)
	if se.isSourceVerified(a, source, current) && se.isSourceVerified(a, source, joint) {
		return false
	}
	if deadline := se.updateDoubtDeadline(p, a, source, current, joint); se.term.Now < deadline {
		se.work.WakeAt(p, deadline)
		a.AwaitedVoters = se.ListPossibleHolders(a, source, slices.Concat(current, joint))
		se.RecordSealedWaits(p, a)
		return true
	}
	// The promotion that follows does not wait a second time.
	p.Task.DoubtWait.Number = id.ConfigurationNumber(source.Response.Configuration.Number)
	return false
}

// updateDoubtDeadline starts the partition's wait, if necessary, and returns the time from which a promotion may rest
// on source although it is not verified for one of voterSets.
func (se *Selector) updateDoubtDeadline(
	p *view.Partition, a *view.Attempt, source *view.Answer, voterSets ...[]state.Member,
) time.Duration {
	wait := &p.Task.DoubtWait
	if wait.StartTime == 0 || wait.Number != p.Number {
		*wait = view.DoubtWait{Number: p.Number, StartTime: se.term.Now}
	}
	deadline, returnTime := view.Never, view.Never
	for _, voters := range voterSets {
		if se.isSourceVerified(a, source, voters) {
			continue
		}
		deadline = max(deadline, se.getQuorumRestartDeadline(p, a, source, voters))
		for _, m := range se.ListPossibleHolders(a, source, voters) {
			deadline = max(deadline, min(se.getSilenceStart(m), wait.StartTime)+HolderTimeout)
			returnTime = max(returnTime, se.getReturnTime(m))
		}
	}
	return extendDeadline(wait, se.term.Now, source.Node, deadline, returnTime+HolderTimeout)
}

// getReturnTime returns the time from which the holder m could answer a SEAL. A node that sends heartbeats but executes
// no commands, such as a starting one, returns with each heartbeat.
func (se *Selector) getReturnTime(m state.Member) time.Duration {
	if se.nodes.IsReachable(m) {
		return se.nodes.GetNode(m.Node).ReachableSince
	}
	return se.restarts.GetLastHeartbeatTime(m)
}

// getQuorumRestartDeadline returns the time at which a quorum of voters that source covers has no restart wait left.
// The other replicas in doubt do not count.
func (se *Selector) getQuorumRestartDeadline(
	p *view.Partition, a *view.Attempt, source *view.Answer, voters []state.Member,
) time.Duration {
	isCovered := MatchCovered(a, source)
	var deadlines []time.Duration
	for _, m := range voters {
		switch {
		case !isCovered(m):
		case view.FindAnswer(a.Answers, m).Response.InDoubt:
			deadlines = append(deadlines, se.getRestartDeadline(p, m))
		default:
			deadlines = append(deadlines, view.Never)
		}
	}
	slices.Sort(deadlines)
	return deadlines[quorum.CountMajority(len(voters))-1]
}

// getSilenceStart returns the time from which the holder m counts as silent. It can acknowledge entries after its last
// heartbeat, so that is not before its node became unreachable, for the manager and for the peers that watch it.
func (se *Selector) getSilenceStart(m state.Member) time.Duration {
	if n := se.nodes.GetNode(m.Node); n.HoldsStore(m.Store) {
		// A new Leader requests the watchers' reports in one heartbeat, and gets them in the next.
		firstReportTime := se.term.LoadTime + 2*liveness.HeartbeatInterval
		start := max(se.restarts.GetLastHeartbeatTime(m), se.restarts.GetLastReachableTime(n),
			firstReportTime-HolderTimeout)
		if n.PeerContactEnd != 0 {
			start = max(start, n.PeerContactEnd)
		}
		return start
	}
	return se.restarts.GetLastHeartbeatTime(m)
}

// ExplainDoubt is ExplainHealth for a partition whose attempt has AwaitedVoters.
func (se *Selector) ExplainDoubt(p *view.Partition) (problem, remedy string) {
	names := se.nodes.ListNames(p.Task.Attempt.AwaitedVoters)
	slices.Sort(names)
	problem = fmt.Sprintf("A voter has restarted without a clean stop, so its disk may lack writes that only these "+
		"nodes hold: %s.",
		strings.Join(slices.Compact(names), ", "))
	return problem, fmt.Sprintf("Start those nodes. The partition continues without them within %s, or at once "+
		"after `keelson node remove`.",
		nodes.UnobservedRestartTimeout)
}

func IsAwaitingHolders(p *view.Partition) bool {
	return p.Task != nil && p.Task.Attempt != nil && !p.Task.Attempt.HasFailed && len(p.Task.Attempt.AwaitedVoters) > 0
}

// getRestartDeadline returns the earliest end of the wait for the replica m of p. It advances only while the Leader
// handles the heartbeats of that node.
func (se *Selector) getRestartDeadline(p *view.Partition, m state.Member) time.Duration {
	n := se.nodes.GetNode(m.Node)
	wait := n.Record.RestartWait
	if wait.GetRequiredDuration() == 0 {
		return view.Never
	}
	remaining := time.Duration(getRemainingWait(p, n, m))
	deadline := n.HeartbeatTime + remaining
	if remaining == 0 {
		deadline = view.Never
	} else if remaining > liveness.MaxContactGap || !n.HasHeartbeat {
		deadline = max(deadline, se.term.Now+view.TickInterval)
	}
	// A holder needs time to reach a new leader.
	return max(deadline, se.term.LoadTime+HolderTimeout)
}
