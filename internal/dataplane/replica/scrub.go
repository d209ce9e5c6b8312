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
	index id.Index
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
		if r.primary == nil || !r.primary.isFinalized() {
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
	if vote := next.primary.scrubVote; vote != nil && len(vote.ballots) <= len(next.primary.followers) && h.now < vote.deadline {
		return true
	}
	if code, _ := next.primary.CheckCapacity(); code == wire.Code_CODE_OK {
		payload := mustMarshal(&wire.ScrubRange{StartKey: next.data.Scrubber.GetCursor()})
		next.primary.scrubVote = &scrubVote{index: next.primary.appendEntry(wire.EntryKind_ENTRY_KIND_SCRUB, payload), deadline: h.now + scrubVoteTimeout}
	}
	return true
}

// scrubRange executes the scrub entry at index, and votes with its digest.
func (r *replica) scrubRange(index id.Index, request *wire.ScrubRange) {
	if r.data.IsCopying() || r.primary == nil && r.primaryAddress.Replica == 0 {
		return
	}
	r.data.Scrubber.ComputeDigest(index, request, func(digest uint64) {
		if r.primary != nil {
			r.primary.countDigest(partition.Address{Replica: r.id}, index, digest)
		} else if r.primaryAddress.Replica != 0 {
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIGEST, r.primaryAddress, r.promised)
			message.Index = uint64(index)
			message.Digest = digest
			r.sendMessage(r.primaryAddress, message)
		}
	})
}

// countDigest notifies each replica whose digest differs from one that a quorum of voters has computed.
func (p *Primary) countDigest(voter partition.Address, index id.Index, digest uint64) {
	r := p.replica
	vote := p.scrubVote
	if vote == nil || vote.index != index || slices.ContainsFunc(vote.ballots, func(ballot scrubBallot) bool { return ballot.voter == voter }) {
		return
	}
	vote.ballots = append(vote.ballots, scrubBallot{voter, digest})
	majority := slices.IndexFunc(vote.ballots, func(candidate scrubBallot) bool {
		var supporters quorum.Set
		for _, ballot := range vote.ballots {
			member := slices.IndexFunc(p.followers, func(f *follower) bool { return f.Address == ballot.voter }) + 1
			if ballot.digest == candidate.digest && (member != 0 || ballot.voter.Replica == r.id) {
				supporters = supporters.With(member)
			}
		}
		return p.quorum.IsMetBy(supporters)
	})
	for _, ballot := range vote.ballots {
		switch {
		case majority < 0 || ballot.digest == vote.ballots[majority].digest:
		case ballot.voter.Replica == r.id:
			r.data.Scrubber.HandleDivergence(index)
		default:
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIVERGED, ballot.voter, r.promised)
			message.Index = uint64(index)
			r.sendMessage(ballot.voter, message)
		}
	}
}
