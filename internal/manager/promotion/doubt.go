package promotion

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file collects the observations for DecideWait, and applies its result.

// decideSourceWait starts the partition's wait if source is the first that needs one.
func (se *Selector) decideSourceWait(
	p *view.Partition, a *view.Attempt, source *view.Answer, voters, jointVoters []state.Member,
) Wait {
	isInDoubt := func(answer view.Answer) bool { return answer.Response.GetInDoubt() }
	if !slices.ContainsFunc(a.Answers, isInDoubt) && !se.IsFirstOfGeneration(p) {
		return Wait{Deadline: view.Never}
	}
	started := p.Task.DoubtWait
	if started.StartTime == 0 || started.Number != p.Number {
		started = view.DoubtWait{Number: p.Number, StartTime: se.term.Now}
	}
	wait := DecideWait(started.StartTime, se.observeVoters(p, a, source, voters), se.observeVoters(p, a, source, jointVoters))
	if len(wait.Holders) > 0 {
		p.Task.DoubtWait = started
	}
	return wait
}

func (se *Selector) observeVoters(
	p *view.Partition, a *view.Attempt, source *view.Answer, members []state.Member,
) []Voter {
	isCovered := MatchCovered(a, source)
	voters := make([]Voter, len(members))
	for index, m := range members {
		n, response := se.nodes.GetNode(m.Node), view.FindAnswer(a.Answers, m).GetResponse()
		voter := Voter{Member: m, ReturnTime: view.Never}
		switch {
		case isCovered(m):
			voter.Log, voter.Doubt, voter.RestartWaitEnd = LogCovered, getDoubtLevel(response), se.getRestartWaitEnd(p, n, m)
			voter.IsUnconfirmed = se.IsFirstOfGeneration(p)
			voter.IsCopyOfCleanStop = response.Suspected && response.RestsOnCleanStop
		case n.Condition.IsRemoved:
			voter.Log = LogRemoved
		case response.GetType() == wire.ResponseType_RESPONSE_TYPE_ABSENT:
			voter.Log = LogAbsent
		case se.nodes.IsReachable(m):
			voter.ReturnTime = n.ReachableSince
		case n.HoldsStore(m.Store):
			// A node that sends heartbeats but executes no commands, such as a starting one, returns with each heartbeat.
			voter.ReturnTime = n.HeartbeatTime
		}
		if voter.Log == LogUnknown {
			voter.LongerLog = se.findLongerLog(p, m, source)
		}
		voters[index] = voter
	}
	return voters
}

func getDoubtLevel(response *wire.ReplicaResponse) wire.DoubtLevel {
	switch {
	case response.Suspected:
		return wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	case response.InDoubt:
		return wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN
	default:
		return wire.DoubtLevel_DOUBT_LEVEL_NONE
	}
}

// getRestartWaitEnd returns the earliest end of the wait for the replica m of p. The wait advances only while the Leader
// handles the heartbeats of n.
func (se *Selector) getRestartWaitEnd(p *view.Partition, n *view.Node, m state.Member) time.Duration {
	if !n.HoldsStore(m.Store) {
		// The answer is older than the node's new store, whose wait says nothing about m.
		return NoDeadline
	}
	remaining := getRequiredDuration(p, n, m) - n.ContactDuration
	if remaining > liveness.MaxContactGap || remaining > 0 && !n.HasHeartbeat {
		return max(n.HeartbeatTime+remaining, se.term.Now+view.TickInterval)
	}
	return n.HeartbeatTime + remaining
}

// AwaitHolders makes a wait until the deadline of wait, or until a response or a node changes.
func (se *Selector) AwaitHolders(p *view.Partition, a *view.Attempt, wait Wait) {
	se.recordAwaitedLogs(p, wait.LongerLogs)
	a.AwaitedVoters, a.IsWaitUnbounded = wait.Holders, wait.Deadline == NoDeadline
	if !a.IsWaitUnbounded {
		se.work.WakeAt(p, wait.Deadline)
	}
	se.recordSealedWaits(p, a)
}

// AwaitDiscoveryVoters reports whether a manager rebuild must wait before it adopts the configuration in the log of
// source. A silent voter may hold a later one.
func (se *Selector) AwaitDiscoveryVoters(p *view.Partition, a *view.Attempt, source *view.Answer) bool {
	a.AwaitedVoters = nil
	current, joint := state.GetRequiredVoters(source.Response.Configuration)
	wait := se.decideSourceWait(p, a, source, current, joint)
	if se.term.Now < wait.Deadline {
		se.AwaitHolders(p, a, wait)
		return true
	}
	if len(wait.Holders) > 0 {
		// The promotion that follows does not wait a second time.
		p.Task.DoubtWait.Number = id.ConfigurationNumber(source.Response.Configuration.Number)
	}
	return false
}

// IsAwaitingHolders reports whether ExplainDoubt applies to p.
func IsAwaitingHolders(p *view.Partition) bool {
	return p.Task != nil && p.Task.Attempt != nil && !p.Task.Attempt.HasFailed && len(p.Task.Attempt.AwaitedVoters) > 0
}

// ExplainDoubt says what the failover of p waits for, and what the operator can do.
func (se *Selector) ExplainDoubt(p *view.Partition) (problem, remedy string) {
	a := p.Task.Attempt
	var doubted []state.Member
	for _, answer := range a.Answers {
		isReplaced := !se.nodes.GetNode(answer.Node).HoldsStore(answer.Store)
		if answer.Response.GetSuspected() || answer.Response.GetInDoubt() && (!a.IsWaitUnbounded || isReplaced) {
			doubted = append(doubted, answer.Member)
		}
	}
	doubtedNames, holderNames := se.formatNodeNames(doubted), se.formatNodeNames(a.AwaitedVoters)
	if a.IsWaitUnbounded && len(doubted) == 0 {
		return fmt.Sprintf("%s reported entries to the manager rebuild that the other voters lack, so the partition waits for them.",
				holderNames),
			fmt.Sprintf("Start %s; there is no timeout. If it is gone for good, run `keelson node remove --force`, which may "+
				"lose acknowledged writes.", holderNames)
	}
	if a.IsWaitUnbounded {
		return fmt.Sprintf("The data directory of %s may be an outdated copy, so the failover waits for %s.",
				doubtedNames, holderNames),
			fmt.Sprintf("Start %s on its own data directory; there is no timeout. If that is gone for good, stop the node "+
				"and run `keelson node remove --force`, which may lose the writes since the copy was made.", holderNames)
	}
	return fmt.Sprintf("After a reboot, %s cannot prove that its disk has every write, so the failover waits for %s.",
			doubtedNames, holderNames),
		fmt.Sprintf("Start %s. Otherwise the partition continues %v after that restart, or at once after "+
			"`keelson node remove`.", holderNames, nodes.UnprovenRestartTimeout)
}

func (se *Selector) formatNodeNames(members []state.Member) string {
	names := se.nodes.ListNames(members)
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}
