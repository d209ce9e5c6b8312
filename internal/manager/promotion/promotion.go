// Package promotion chooses the primary of a sealed partition, and the log that it continues.
package promotion

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/forks"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// stragglerTimeout is how long a promotion waits for further responses after it has a quorum.
	stragglerTimeout = 2 * time.Millisecond
	// PreferredTimeout replaces stragglerTimeout for a response that can change the outcome. It doubles with each
	// failure, up to creationTimeout.
	PreferredTimeout = 100 * time.Millisecond
	// creationTimeout replaces PreferredTimeout for a new partition, which no client waits for yet.
	creationTimeout = 3 * time.Second
)

// MatchCovered returns a predicate for the replicas that are sealed and not ahead of source. If they include a read
// quorum, the log of source holds every committed entry.
func MatchCovered(a *view.Attempt, source *view.Answer) func(state.Member) bool {
	return func(m state.Member) bool {
		s := view.FindAnswer(a.Answers, m)
		return s.IsSealed() && view.CompareLogs(s.Response, source.Response) <= 0 && !lacksCommittedFork(source.Response, s.Response)
	}
}

// lacksCommittedFork reports whether the log of response lacks a fork that the log of other has committed. A more advanced log
// then belongs to another history, and its higher numbers prove nothing.
func lacksCommittedFork(response, other *wire.ReplicaResponse) bool {
	return forks.LacksAny(response.Configuration.GetForks(), other.Configuration.GetForks(), other.ServedNumber)
}

// HasUnpromotableVoter reports whether a possible primary had promised the pending number before its process got SEAL.
// No wait changes that.
func (se *Selector) HasUnpromotableVoter(p *view.Partition, a *view.Attempt) bool {
	return slices.ContainsFunc(p.GetNewVoters(), func(m state.Member) bool {
		s := view.FindAnswer(a.Answers, m)
		return s.IsSealed() && se.nodes.IsReachable(m) && s.Response.Consistent && !s.Response.Promotable
	})
}

// OwnsNumber reports whether the running processes of a quorum were the first to promise the pending number. Otherwise a manager
// that has since been rolled back may have promoted a replica under it. A process that has promised it to such a manager has
// high-water marks that stop the restored members.
func OwnsNumber(p *view.Partition, a *view.Attempt) bool {
	return p.HasQuorum(func(m state.Member) bool {
		s := view.FindAnswer(a.Answers, m)
		return s.IsSealed() && s.IsFirstPromise
	})
}

func (se *Selector) GetSealDeadline(p *view.Partition, a *view.Attempt, isEssential bool) time.Duration {
	if a.QuorumTime == 0 {
		a.QuorumTime = se.term.Now
	}
	switch {
	case !isEssential:
		return a.QuorumTime + stragglerTimeout
	case p.Number == id.InitialNumber:
		return a.QuorumTime + creationTimeout
	default:
		return a.QuorumTime + retry.DoubleDelay(PreferredTimeout, p.Task.FailureCount, creationTimeout)
	}
}

// FindUnconfirmedVoter returns a replica that the attempt adds to the voters and that has not proved, under this
// number, that it has the data. A primary's response that it is caught up may be older than the loss of its disk.
func (se *Selector) FindUnconfirmedVoter(p *view.Partition, a *view.Attempt) *view.Answer {
	if p.IsJoint {
		return nil
	}
	for _, m := range p.PendingVoters {
		if s := view.FindAnswer(a.Answers, m); !slices.Contains(p.Voters, m) &&
			(!s.IsSealed() || !s.Response.Consistent || se.nodes.IsLost(m)) {
			return s
		}
	}
	return nil
}

// PrefetchLogs lets each sealed voter fetch the most advanced log that continues its own.
func (se *Selector) PrefetchLogs(p *view.Partition, a *view.Attempt) {
	for targetIndex := range a.Answers {
		target := &a.Answers[targetIndex]
		if !se.isUsableLog(p, target) || !target.Response.Consistent {
			continue
		}
		var best *view.Answer
		for index := range a.Answers {
			s := &a.Answers[index]
			if se.isUsableLog(p, s) && canFetchFrom(target, s) &&
				(best == nil || view.CompareLogs(s.Response, best.Response) > 0) {
				best = s
			}
		}
		if best == nil {
			continue
		}
		se.sender.SendWithBackoff(p, target.Member, &target.Prefetch, func() *wire.ReplicaCommand {
			return &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(p.PendingNumber),
				RecoveryCount: p.RecoveryCount,
				Source:        best.EncodeMember(), LastNumber: best.Response.LastNumber,
				LastIndex: best.Response.LastIndex,
			}
		})
	}
}
