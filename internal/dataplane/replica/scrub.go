package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ScrubBytes is the size of the range that one scrub entry compares. It is part of the wire format, since all
// replicas must end the range at the same key.
const ScrubBytes = 256 << 10

const scrubVoteTimeout = time.Second

// scrubVote collects the digests for one scrub entry.
type scrubVote struct {
	index id.Index
	// Until deadline, the next scrub entry waits for all ballots. It would otherwise leave this range uncompared.
	deadline time.Duration
	ballots  []scrubBallot
}

type scrubBallot struct {
	voter  address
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
		payload := mustMarshal(&wire.ScrubRange{StartKey: next.progress.ScrubCursor})
		next.primary.scrubVote = &scrubVote{index: next.primary.appendEntry(wire.EntryKind_ENTRY_KIND_SCRUB, payload), deadline: h.now + scrubVoteTimeout}
	}
	return true
}

// scrubRange executes a scrub entry. Every consistent replica has the same data when it applies that entry.
func (r *replica) scrubRange(index id.Index, scrubRange *wire.ScrubRange) {
	if r.copy != nil || r.primary == nil && r.primaryAddress.replica == 0 {
		return
	}
	if len(scrubRange.StartKey) == 0 {
		scrubRange.StartKey = r.keyRange.Start
	}
	number := r.promised
	replicaID := r.id
	var digest uint64
	computeDigest := func(rows *partition.Rows) { digest = hashRows(rows.Puts) }
	query := &partition.Query{Range: keys.Range{Start: scrubRange.StartKey, End: r.keyRange.End}, ByteLimit: ScrubBytes}
	r.scrubLoads.count++
	r.loadSnapshot(query, computeDigest, func(rows *partition.Rows, isIntact bool) {
		deletedRanges := r.scrubLoads.deletedRanges
		if r.scrubLoads.count--; r.scrubLoads.count == 0 {
			r.scrubLoads.deletedRanges = nil
		}
		if !r.canAnswerAs(replicaID) || r.promised != number {
			return
		}
		// The next applied entry saves the cursor.
		r.progress.ScrubCursor = rows.Covered.End
		if bytes.Equal(rows.Covered.End, r.keyRange.End) {
			r.progress.ScrubCursor = nil
		}
		for _, deleted := range deletedRanges {
			r.rewindScrubCursor(deleted)
		}
		if isIntact {
			r.reportDigest(index, rows.Covered, digest)
		}
	})
}

// scrubLoads describes the snapshots of scrubRange that are being read.
type scrubLoads struct {
	count int
	// deletedRanges have been applied since the first of them.
	deletedRanges keys.RangeSet
}

// applyToScrubCursor keeps a purged sort key out of the progress record.
func (r *replica) applyToScrubCursor(batch partition.Batch) {
	if len(r.progress.ScrubCursor) == 0 && r.scrubLoads.count == 0 {
		return
	}
	for mutation := range batch.IterateMutations() {
		if mutation.Operation != partition.OperationDeleteRange {
			continue
		}
		if r.rewindScrubCursor(mutation.GetRange()); r.scrubLoads.count > 0 {
			r.scrubLoads.deletedRanges = r.scrubLoads.deletedRanges.Add(mutation.GetRange())
		}
	}
}

func (r *replica) rewindScrubCursor(deleted keys.Range) {
	if deleted.Contains(r.progress.ScrubCursor) {
		r.progress.ScrubCursor = bytes.Clone(deleted.Start)
	}
}

func hashRows(rows partition.Batch) uint64 {
	var hashes []byte
	for row := range rows.IterateMutations() {
		hashes = binary.LittleEndian.AppendUint64(hashes, xxh3.HashSeed(row.Value, xxh3.Hash(row.Key)))
	}
	return xxh3.Hash(hashes)
}

// reportDigest votes with the digest of the scrub entry at index.
func (r *replica) reportDigest(index id.Index, scrubbed keys.Range, digest uint64) {
	r.damage.scrubIndex = index
	r.damage.scrubRange = scrubbed
	r.host.statistics.ScrubbedEntries++
	if r.primary != nil {
		r.primary.countDigest(address{replica: r.id}, index, digest)
	} else if r.primaryAddress.replica != 0 {
		message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIGEST, r.primaryAddress, r.promised)
		message.Index = uint64(index)
		message.Digest = digest
		r.sendMessage(r.primaryAddress, message)
	}
}

// countDigest notifies each replica whose digest differs from one that a quorum of voters has computed.
func (p *Primary) countDigest(voter address, index id.Index, digest uint64) {
	r := p.replica
	vote := p.scrubVote
	if vote == nil || vote.index != index || slices.ContainsFunc(vote.ballots, func(ballot scrubBallot) bool { return ballot.voter == voter }) {
		return
	}
	vote.ballots = append(vote.ballots, scrubBallot{voter, digest})
	majority := slices.IndexFunc(vote.ballots, func(candidate scrubBallot) bool {
		var supporters quorum.Set
		for _, ballot := range vote.ballots {
			member := slices.IndexFunc(p.followers, func(f *follower) bool { return f.address == ballot.voter }) + 1
			if ballot.digest == candidate.digest && (member != 0 || ballot.voter.replica == r.id) {
				supporters = supporters.With(member)
			}
		}
		return p.quorum.IsMetBy(supporters)
	})
	for _, ballot := range vote.ballots {
		switch {
		case majority < 0 || ballot.digest == vote.ballots[majority].digest:
		case ballot.voter.replica == r.id:
			r.handleDivergence(index)
		default:
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_DIVERGED, ballot.voter, r.promised)
			message.Index = uint64(index)
			r.sendMessage(ballot.voter, message)
		}
	}
}
