package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const scrubVoteTimeout = time.Second

// scrubVote collects the digests for one scrub entry.
type scrubVote struct {
	primary *Primary
	index   id.Index
	// Until deadline, the next scrub entry waits for all ballots. It would otherwise leave this range uncompared.
	deadline time.Duration
	ballots  []scrubBallot
}

type scrubBallot struct {
	voter  partition.Address
	digest uint64
}

// StartScrub makes the replicas of the next primary, in rotation, read and compare their next range of data. It returns
// false if the Host has no primary.
func (h *Host) StartScrub() (hasPrimary bool) {
	var first, next *replica
	for _, r := range h.replicas {
		if r.role != rolePrimary || !r.primary.isFinalized() || !r.primary.isServing() {
			continue
		}
		if first == nil || r.partition < first.partition {
			first = r
		}
		if r.partition > h.lastScrubbed && (next == nil || r.partition < next.partition) {
			next = r
		}
	}
	if next == nil {
		next = first
	}
	if next == nil {
		return false
	}
	h.lastScrubbed = next.partition
	if vote := next.primary.scrubVote; vote != nil && len(vote.ballots) <= len(next.primary.members.followers) &&
		h.now < vote.deadline {
		return true
	}
	if code, _ := next.primary.CheckCapacity(); code == wire.Code_CODE_OK {
		payload := mustMarshal(&wire.ScrubRange{StartKey: next.data.Scrubber.GetCursor()})
		index := next.primary.appendEntry(wire.EntryKind_ENTRY_KIND_SCRUB, payload)
		next.primary.scrubVote = &scrubVote{primary: next.primary, index: index, deadline: h.now + scrubVoteTimeout}
	}
	return true
}

// scrubRange executes the scrub entry at index, and votes with its digest.
func (r *replica) scrubRange(index id.Index, request *wire.ScrubRange) {
	if r.data.IsCopying() || r.role != rolePrimary && r.secondary.primaryAddress.Replica == 0 {
		return
	}
	r.data.Scrubber.ComputeDigest(index, request, func(digest uint64) {
		if r.role == rolePrimary {
			r.primary.scrubVote.addBallot(partition.Address{Replica: r.id}, index, digest)
		} else if r.secondary.primaryAddress.Replica != 0 {
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIGEST, r.secondary.primaryAddress, r.promised)
			message.Index = uint64(index)
			message.Digest = digest
			r.sendMessage(r.secondary.primaryAddress, message)
		}
	})
}

// addBallot notifies each replica whose digest differs from one that a quorum of voters has computed. v may be nil.
func (v *scrubVote) addBallot(voter partition.Address, index id.Index, digest uint64) {
	hasVoted := func(ballot scrubBallot) bool { return ballot.voter == voter }
	if v == nil || v.index != index || slices.ContainsFunc(v.ballots, hasVoted) {
		return
	}
	r, members := v.primary.replica, &v.primary.members
	v.ballots = append(v.ballots, scrubBallot{voter, digest})
	majority := slices.IndexFunc(v.ballots, func(candidate scrubBallot) bool {
		var supporters quorum.Set
		for _, ballot := range v.ballots {
			member := members.findMemberIndex(ballot.voter)
			if ballot.digest == candidate.digest && (member != 0 || ballot.voter.Replica == r.id) {
				supporters = supporters.With(member)
			}
		}
		return members.quorum.IsMetBy(supporters)
	})
	for _, ballot := range v.ballots {
		switch {
		case majority < 0 || ballot.digest == v.ballots[majority].digest:
		case ballot.voter.Replica == r.id:
			r.data.Scrubber.HandleDivergence(index)
		default:
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIVERGED, ballot.voter, r.promised)
			message.Index = uint64(index)
			r.sendMessage(ballot.voter, message)
		}
	}
}
