package scheduler

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Every automatic deletion of a partition's data rests on this file. The record alone is no evidence: a new Leader
// does not know which voters are copying, and a voter can be reachable for the manager but not for its primary.

// RedundancyTracker collects the evidence that a partition's voters have all its data.
type RedundancyTracker struct {
	term   *view.Term
	work   *view.WorkQueue
	nodes  *view.NodeSet
	tables *view.TableSet
}

func NewRedundancyTracker(term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet, tables *view.TableSet) *RedundancyTracker {
	return &RedundancyTracker{term: term, work: work, nodes: nodeSet, tables: tables}
}

// recordRedundancy evaluates the status of the finalized primary of the current configuration.
func (rd *RedundancyTracker) recordRedundancy(p *view.Partition, status *wire.ReplicaResponse) {
	intactCount := state.CountMembers(p.Voters, func(m state.Member) bool {
		return rd.isIntact(p, m) &&
			(m == p.GetPrimaryMember() || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
				return state.DecodeMember(f.Member) == m && f.CaughtUp && !f.Unresponsive
			}))
	})
	// The first status of a configuration precedes the timeout after which its primary reports a voter as unresponsive.
	isFirst := p.RedundancyExpiry == 0
	p.RedundancyExpiry = rd.term.Now + view.RedundancyLifetime
	p.Redundancy = view.Redundancy{
		IntactCount:    uint8(intactCount),
		HasDamage:      rd.hasRepairableDamage(status),
		IsDataVerified: !status.NeedsVerification,
	}
	p.SetForks(status.Configuration.GetForks())
	rd.tables.RestoreAncestorForks(p, status.Configuration.GetOrigin())
	stopTime := rd.findLatestStopTime(p)
	for _, f := range status.Followers {
		bit := getVoterBit(p, state.DecodeMember(f.Member))
		if f.Unresponsive || isFirst && f.MatchIndex == 0 {
			p.Redundancy.UnresponsiveMask |= bit
		}
		if f.Idle || rd.term.Now-time.Duration(f.AcknowledgementAge) < stopTime {
			p.Redundancy.IdleMask |= bit
		}
	}
}

// findLatestStopTime returns when the last voter of p that awaits connected voters began to stop, or view.Never. An earlier
// acknowledgement can precede a cut that was in place by then.
func (rd *RedundancyTracker) findLatestStopTime(p *view.Partition) time.Duration {
	latest := view.Never
	for _, m := range p.Voters {
		if n := rd.nodes.GetNode(m.Node); rd.nodes.AwaitsConnectedVoters(m) && !n.MayExit {
			latest = max(latest, n.StoppingSince)
		}
	}
	return latest
}

// getVoterBit returns the bit of m in the masks of redundancy, or 0 if m is no voter.
func getVoterBit(p *view.Partition, m state.Member) uint8 {
	if index := slices.Index(p.Voters, m); index >= 0 {
		return 1 << index
	}
	return 0
}

func isVoterIdle(p *view.Partition, m state.Member) bool {
	return p.Redundancy.IdleMask&getVoterBit(p, m) != 0
}

// isUnresponsive reports whether the latest status showed that the voter m does not answer the primary.
func isUnresponsive(p *view.Partition, m state.Member) bool {
	return p.Redundancy.UnresponsiveMask&getVoterBit(p, m) != 0
}

// hasRepairableDamage ignores a voter whose store is lost. The primary's last knowledge of it never changes, and it
// does not count as intact anyway.
func (rd *RedundancyTracker) hasRepairableDamage(status *wire.ReplicaResponse) bool {
	return status.Damaged || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
		return f.Damaged && !f.Learner && !rd.nodes.IsLost(state.DecodeMember(f.Member))
	})
}

// isIntact reports whether the voter m is reachable and has all its data.
func (rd *RedundancyTracker) isIntact(p *view.Partition, m state.Member) bool {
	return rd.nodes.IsComplete(p, m)
}

// MayHaveIntactVoters reports whether p is serving and at least count voters are intact, as far as the Leader knows.
func (rd *RedundancyTracker) MayHaveIntactVoters(p *view.Partition, count int) bool {
	return !rd.term.IsOutdated && p.PendingNumber == 0 && p.Sequence <= rd.term.Commands.AppliedSequence &&
		rd.nodes.HasPrimary(p) &&
		state.CountMembers(p.Voters, func(m state.Member) bool { return rd.isIntact(p, m) }) >= count
}

// HasIntactVoters is MayHaveIntactVoters, confirmed by a recent status of the primary. If it is false, call
// RequestIntactVoters and ask again later.
func (rd *RedundancyTracker) HasIntactVoters(p *view.Partition, count int) bool {
	return rd.MayHaveIntactVoters(p, count) && rd.term.Now < p.RedundancyExpiry &&
		int(p.Redundancy.IntactCount) >= count && !p.Redundancy.HasDamage
}

// CountFullRedundancy returns the number of intact voters with which p is fully redundant.
func CountFullRedundancy(p *view.Partition) int {
	return max(int(p.Table.Info.ReplicaCount), len(p.Voters))
}

// IsDataVerified reports whether all data of p has just been read without damage, by its primary or for the copy of a
// new voter. If it is false, call RequestVerification and ask again later.
func (rd *RedundancyTracker) IsDataVerified(p *view.Partition) bool {
	return p.Redundancy.IsDataVerified && rd.term.Now < p.RedundancyExpiry ||
		p.Task != nil && rd.term.Now < p.Task.CopyEvidenceExpiry
}

func (rd *RedundancyTracker) RequestVerification(p *view.Partition) {
	t := rd.work.GetTask(p)
	t.NeedsVerification = true
	t.NeedsStatus = true
	rd.work.MarkDirty(p)
}

// RequestIntactVoters asks the primary for a status if that could make or keep HasIntactVoters true. It asks before the
// status expires, because the deletion of a store needs those of all its partitions at one time.
func (rd *RedundancyTracker) RequestIntactVoters(p *view.Partition, count int) {
	if rd.MayHaveIntactVoters(p, count) &&
		(!rd.HasIntactVoters(p, count) || rd.term.Now > p.RedundancyExpiry-view.RedundancyLifetime/2) {
		rd.RequestStatus(p)
	}
}

// RequestStatus makes the Maintainer poll the primary of p.
func (rd *RedundancyTracker) RequestStatus(p *view.Partition) {
	rd.work.GetTask(p).NeedsStatus = true
	rd.work.MarkDirty(p)
}
