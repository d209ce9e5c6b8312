package promotion

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica in doubt may lack entries that it once acknowledged. A read quorum with such a replica does not prove that
// the source has every committed entry, so the promotion waits for the other voters. journal/restart-evidence.md has
// the reasoning.

const (
	// HolderTimeout is the least time that a possible holder gets to answer a SEAL, in each leader's term.
	HolderTimeout = 3 * time.Second
	// NoDeadline is the Wait.Deadline of a promotion that only an answer or the operator permits.
	NoDeadline time.Duration = math.MaxInt64
)

// LogState relates a voter's log to that of the source.
type LogState int

// The states.
const (
	// LogUnknown means that the voter has not answered, or has a longer log. It may hold committed entries.
	LogUnknown LogState = iota
	// LogCovered means that the voter is sealed and not ahead of the source.
	LogCovered
	// LogAbsent means that the voter's store has answered that it has no such replica.
	LogAbsent
	// LogRemoved is LogUnknown on a node that the operator has removed.
	LogRemoved
)

// Voter is what the Leader has observed of one voter.
type Voter struct {
	Member state.Member
	Log    LogState
	// With LogCovered: the replica's doubt, and the end of the wait after its node's unproven restart.
	Doubt          wire.DoubtLevel
	RestartWaitEnd time.Duration
	// With LogCovered: only the records of a rebuilt manager vouch for the log. That causes no wait.
	IsUnconfirmed bool
	// With LogCovered: the replica is suspected, and the manager's records end with its clean stop.
	IsCopyOfCleanStop bool
	// With LogUnknown: what the voter has reported to a manager rebuild if the source lacks that, and otherwise nil.
	LongerLog *state.ReportedLog
	// With LogUnknown: the latest time at which the voter's store has come back, or was starting.
	ReturnTime time.Duration
}

// Wait tells whether a promotion may rest on one source.
type Wait struct {
	// Deadline is the time from which it may. It is view.Never without a wait.
	Deadline time.Duration
	// Holders lists the voters that the promotion waits for. If it is empty, the source is verified.
	Holders []state.Member
	// LongerLogs has the Voter.LongerLog of those that have one.
	LongerLogs []state.ReportedLog
	// NeedsFork is true if a voter can return with committed entries that the source lacks.
	NeedsFork bool
}

// DecideWait takes the voter sets of which the promotion needs a read quorum. In each, a majority has LogCovered.
// startTime is the time at which this Leader first had a sealed quorum in doubt.
func DecideWait(startTime time.Duration, voterSets ...[]Voter) Wait {
	wait := Wait{Deadline: view.Never}
	returnTime := view.Never
	for _, voters := range voterSets {
		deadline, isInDoubt := findQuorumDeadline(voters)
		isConfirmed := hasConfirmedQuorum(voters)
		for _, voter := range voters {
			// The directory of a removed node can still return as a quarantined store.
			wait.NeedsFork = wait.NeedsFork || !isConfirmed && (voter.Log == LogUnknown || voter.Log == LogRemoved)
			if voter.Log != LogUnknown || !isInDoubt && voter.LongerLog == nil {
				continue
			}
			if voter.LongerLog != nil {
				wait.Deadline, wait.LongerLogs = NoDeadline, append(wait.LongerLogs, *voter.LongerLog)
			}
			if !slices.Contains(wait.Holders, voter.Member) {
				wait.Holders = append(wait.Holders, voter.Member)
			}
			wait.Deadline = max(wait.Deadline, deadline, startTime+HolderTimeout)
			returnTime = max(returnTime, voter.ReturnTime)
		}
	}
	if returnTime+HolderTimeout > wait.Deadline && len(wait.Holders) > 0 {
		// All returns together add at most HolderTimeout, so a holder in a crash loop cannot block the partition.
		wait.Deadline = min(returnTime, wait.Deadline) + HolderTimeout
	}
	return wait
}

// hasConfirmedQuorum reports whether a majority of voters has a covered log that needs no fork.
func hasConfirmedQuorum(voters []Voter) bool {
	confirmedCount := 0
	for _, voter := range voters {
		if voter.Log == LogCovered && voter.Doubt == wire.DoubtLevel_DOUBT_LEVEL_NONE && !voter.IsUnconfirmed {
			confirmedCount++
		}
	}
	return confirmedCount >= quorum.CountMajority(len(voters))
}

// findQuorumDeadline returns the deadline of the majority of voters whose wait ends first. The others do not count.
func findQuorumDeadline(voters []Voter) (deadline time.Duration, isInDoubt bool) {
	trustedCount, copyCount, neededCount := 0, 0, quorum.CountMajority(len(voters))
	var restartWaitEnds []time.Duration
	for _, voter := range voters {
		switch {
		case voter.Log != LogCovered:
		case voter.IsCopyOfCleanStop:
			copyCount++
		case voter.Doubt == wire.DoubtLevel_DOUBT_LEVEL_NONE:
			trustedCount++
		case voter.Doubt == wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN:
			restartWaitEnds = append(restartWaitEnds, voter.RestartWaitEnd)
		}
	}
	switch {
	// A whole quorum of such copies is a cluster that the operator has moved, or has returned to that stop.
	case len(voters) == 0 || max(trustedCount, copyCount) >= neededCount:
		return view.Never, false
	case trustedCount+len(restartWaitEnds) >= neededCount:
		slices.Sort(restartWaitEnds)
		return restartWaitEnds[neededCount-trustedCount-1], true
	default:
		return NoDeadline, true
	}
}
