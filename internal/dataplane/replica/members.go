package replica

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// memberSet holds the replicas of a term, and decides which of them form a quorum.
type memberSet struct {
	// followers[i] is member i+1 of quorum's sets. Member 0 is the primary itself.
	followers []*follower
	quorum    quorum.Joint
}

// replaceMembers keeps the state of the followers that stay.
func (m *memberSet) replaceMembers(p *Primary, newVoters, oldVoters, learners []*wire.Member) {
	previous := memberSet{followers: m.followers}
	m.followers = nil
	addMembers := func(members []*wire.Member) (set quorum.Set) {
		for _, member := range members {
			target := partition.GetAddress(member)
			if target.Replica != p.replica.id && m.findFollower(target) == nil {
				added := &follower{Address: target, primary: p, next: p.replica.log.GetLastIndex() + 1}
				m.followers = append(m.followers, cmp.Or(previous.findFollower(target), added))
			}
			set = set.With(m.findMemberIndex(target))
		}
		return set
	}
	m.quorum = quorum.Joint{New: addMembers(newVoters)}
	m.quorum.Old = addMembers(oldVoters)
	addMembers(learners)
}

// findMemberIndex returns the index in quorum's sets, or 0 unless target is a follower.
func (m *memberSet) findMemberIndex(target partition.Address) int {
	return slices.IndexFunc(m.followers, func(f *follower) bool { return f.Address == target }) + 1
}

func (m *memberSet) findFollower(target partition.Address) *follower {
	if index := m.findMemberIndex(target); index != 0 {
		return m.followers[index-1]
	}
	return nil
}

func (m *memberSet) getVoters() quorum.Set { return m.quorum.Old | m.quorum.New }

// selectMembers returns the primary and the followers for which keep is true.
func (m *memberSet) selectMembers(keep func(*follower) bool) quorum.Set {
	members := quorum.Set(0).With(0)
	for index, f := range m.followers {
		if keep(f) {
			members = members.With(index + 1)
		}
	}
	return members
}

// hasQuorum reports whether the primary and the followers for which keep is true form a quorum.
func (m *memberSet) hasQuorum(keep func(*follower) bool) bool {
	return m.quorum.IsMetBy(m.selectMembers(keep))
}

// findAgreed returns the highest value that a quorum of joint has reached.
func findAgreed[T ~uint64 | ~int64](m *memberSet, joint quorum.Joint, own T, getValue func(*follower) T) T {
	var buffer [16]T
	values := append(buffer[:0], own)
	for _, f := range m.followers {
		values = append(values, getValue(f))
	}
	return quorum.FindAgreed(joint, values)
}

// findUnanimous returns the highest value that every voter has reached.
func findUnanimous[T ~uint64 | ~int64](m *memberSet, own T, getValue func(*follower) T) T {
	voters := m.getVoters()
	for index, f := range m.followers {
		if voters.Contains(index + 1) {
			own = min(own, getValue(f))
		}
	}
	return own
}

// selectLoadClass gives priority to the followers of a partition that cannot commit without one that is catching up.
func (m *memberSet) selectLoadClass(log *entrylog.Log) partition.LoadClass {
	firstCached := log.GetFirstCachedIndex()
	if m.hasQuorum(func(f *follower) bool { return f.isReplicating() && f.next >= firstCached }) {
		return partition.LoadBackground
	}
	return partition.LoadForeground
}

// probeFollowers asks each follower that owes no answer for one. A lost probe is not repeated, and starts no timeout.
func (m *memberSet) probeFollowers() {
	for _, f := range m.followers {
		if p := f.primary; f.waitStart == 0 && f.next > p.replica.log.GetBaseIndex() {
			message := f.makeAppend()
			message.Probe = true
			p.host.environment.Send(f.Node, f.selectTrafficClass(0), message)
		}
	}
}

func (m *memberSet) describeFollowers() []*wire.FollowerStatus {
	statuses := make([]*wire.FollowerStatus, len(m.followers))
	for index, f := range m.followers {
		h := f.primary.host
		statuses[index] = &wire.FollowerStatus{
			Member:  &wire.Member{NodeId: uint64(f.Node), StoreId: uint64(f.Store), ReplicaId: uint64(f.Replica)},
			Learner: f.isLearner(), MatchIndex: uint64(f.match), Consistent: f.isConsistent(), CaughtUp: f.isCaughtUp() && f.lacksFewBytes(),
			Damaged: f.isDamaged, Unresponsive: h.hasExceededStallTimeout(f.waitStart), Missing: f.isMissing(),
			CopyPaused: f.isVoterWithPausedCopy() && f.isLogCaughtUp(), Idle: h.now-f.acceptTime > followerIdleTimeout,
			AcknowledgementAge: int64(h.now - f.acceptTime),
		}
	}
	return statuses
}

// lacksFewBytes bounds the fetch of a planned move to f. caughtUpEntryCount entries can have gigabytes.
func (f *follower) lacksFewBytes() bool {
	const maxMissingBytes = 2 * maxInflightBytes
	r := f.primary.replica
	return r.log.EstimateBytes(f.match+1, r.commit) <= maxMissingBytes
}
