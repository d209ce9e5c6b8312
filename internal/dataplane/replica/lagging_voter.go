package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A voter can lag by more than its disk takes in time. A full one even gets no entries while a quorum has space. If the
// quorum needs it later, it takes the missed entries only if they are few and fit. Otherwise it votes from the stable index
// on, and catches up afterwards: by backfill.go, or at cluster version 4 by a copy, which only a full or very slow voter is worth.

// catchUpChunkCount makes the missed entries of a shard's replicas 2 MiB, which even a slow disk syncs in about a second.
const catchUpChunkCount = 8

// fullVoterCatchUpTimeout is the time without a commit for which a full voter takes missed entries that fit. It could not
// fill a gap, and their deletes may free its space.
const fullVoterCatchUpTimeout = 3 * time.Second

// maxCatchUpDuration is the expected time for the missed entries from which a voter copies instead, at cluster version 4.
const maxCatchUpDuration = 10 * time.Second

// getSpareBytes returns the value of PeerMessage.SpareBytes, which is 0 unless the disk is full.
func (h *Host) getSpareBytes() uint64 {
	if h.environment.GetDiskState() < partition.DiskFull {
		return 0
	}
	return max(h.environment.GetSpareBytes(), 1)
}

// getExcessLimit returns the size of the missed entries that a replica takes in one term beyond its spare bytes, so that
// the lag of a few messages costs no copy. A shard's replicas divide the allowance, because one failover needs them all at
// once. A primary takes its own shard's count for that of the voter.
func (h *Host) getExcessLimit() uint64 {
	return uint64(h.config.ChunkBytes / 4 / max(len(h.replicas), 1))
}

// needsSpaceReport reports whether the primary has sent entries because the last acknowledgement overstated the disk's space.
func (s *secondary) needsSpaceReport(entries []*wire.Entry) bool {
	spareBytes := s.replica.host.getSpareBytes()
	if spareBytes == 0 {
		return false
	}
	var byteCount uint64
	for _, entry := range entries {
		if !entrylog.IsConfiguration(entry) {
			byteCount += entrylog.MeasureEntry(entry)
		}
	}
	if s.reportedSpareBytes == 0 {
		return byteCount > 0
	}
	return spareBytes < byteCount && byteCount <= s.reportedSpareBytes
}

// exceedsSpace reports whether f cannot store the entries that it lacks through last. They have at least minBytes.
func (f *follower) exceedsSpace(last id.Index, minBytes uint64) bool {
	p := f.primary
	missedBytes := max(p.replica.log.EstimateBytes(f.next, last), minBytes)
	return f.spareBytes != 0 && missedBytes > f.spareBytes && missedBytes-f.spareBytes+f.excessBytes > p.host.getExcessLimit()
}

// isDispensable reports whether a quorum without f is responsive and can take the entries that it has missed. Beside a slow f,
// only a recent answer shows that: the first window of each partition could fill its WAL's backlog, and every seal would wait for that.
func (f *follower) isDispensable() bool {
	p := f.primary
	needsAnswer := f.syncDuration != 0 && !f.isDiskFull && p.host.canSkipEntries()
	return p.members.hasQuorum(func(other *follower) bool {
		hasAnswered := other.acceptTime != 0 && p.host.now-other.acceptTime <= stallTimeout
		return other != f && !p.host.hasExceededStallTimeout(other.waitStart) && (hasAnswered || !needsAnswer) &&
			!other.exceedsSpace(p.replica.stable, 0) && !other.exceedsLagLimit(0)
	})
}

// keepsLag reports whether f keeps both its data and its lag.
func (f *follower) keepsLag() bool {
	p := f.primary
	return f.isDiskFull && (hasQuorumWithSpace(p, false) || f.exceedsSpace(p.replica.stable, 0) && f.isDispensable())
}

// exceedsLagLimit reports whether f is a voter that would take too long for the entries through the stable index. They
// have at least minBytes. A shard's replicas divide the limit, like getExcessLimit.
func (f *follower) exceedsLagLimit(minBytes uint64) bool {
	r := f.primary.replica
	isWaiting := f.isDiskFull && r.host.now < f.primary.writeWaitStart+fullVoterCatchUpTimeout
	if f.next > r.stable || f.isLearner() || isWaiting {
		return false
	}
	missedBytes := max(r.log.EstimateBytes(f.next, r.stable), minBytes)
	return missedBytes > r.host.getCatchUpLimit() &&
		(r.host.canSkipEntries() || f.catchUpRate != 0 && float64(missedBytes) > f.catchUpRate*maxCatchUpDuration.Seconds())
}

func (h *Host) getCatchUpLimit() uint64 {
	return uint64(cmp.Or(h.config.MaxCatchUpBytes, catchUpChunkCount*h.config.ChunkBytes) / max(len(h.replicas), 1))
}

func (h *Host) canSkipEntries() bool { return h.environment.GetClusterVersion() >= id.ClusterVersion5 }

// skipMissedEntries precedes an APPEND of byteCount bytes to f. It reports whether it has sent a RESET instead.
func (f *follower) skipMissedEntries(byteCount uint64) bool {
	r := f.primary.replica
	limit := r.stable
	if f.next <= limit && !r.host.canSkipEntries() {
		limit = r.getTruncationLimit() // A damaged primary may need the rows of f.
	}
	if f.next <= limit && (f.exceedsSpace(limit, byteCount) || f.exceedsLagLimit(byteCount)) && !f.isDispensable() {
		f.sendReset(limit, r.host.canSkipEntries())
		return true
	}
	if f.spareBytes == 0 || f.next > limit {
		f.excessBytes = 0
	} else {
		f.excessBytes += byteCount - min(byteCount, f.spareBytes)
	}
	return false
}

// isVoterWithPausedCopy reports whether f is a voter whose copy waits for space.
func (f *follower) isVoterWithPausedCopy() bool {
	return f.isDiskFull && f.match != 0 && !f.isConsistent() && !f.isLearner()
}

// exceedsSpace takes the entries of a FETCHED message, and reports whether the promoted replica must leave the term to
// another one. Entries beyond commit are not counted, since every voter of the quorum has to take them.
func (f *fetch) exceedsSpace(entries []*wire.Entry, commit id.Index) bool {
	r := f.replica
	spareBytes := r.host.getSpareBytes()
	if spareBytes == 0 {
		return false
	}
	var byteCount uint64
	for _, entry := range entries {
		if id.Index(entry.Index) > r.log.GetLastIndex() && id.Index(entry.Index) <= commit {
			byteCount += entrylog.MeasureEntry(entry)
		}
	}
	f.excessBytes += byteCount - min(byteCount, spareBytes)
	return f.excessBytes > r.host.getExcessLimit()
}

// hasQuorumWithSpace reports whether a quorum exists without the members that are full, copying or unresponsive. Writes that
// only a copying voter had taken beside the primary would leave no successor until that copy has ended.
func hasQuorumWithSpace(p *Primary, isDeleteOnly bool) bool {
	members := p.members.selectMembers(func(f *follower) bool {
		hasSpace := !f.isDiskFull && (f.match == 0 || f.isConsistent()) || isDeleteOnly && f.acceptsDeletes
		return hasSpace && !p.host.hasExceededStallTimeout(f.waitStart)
	})
	if !isDeleteOnly && p.host.environment.GetDiskState() >= partition.DiskFull {
		members &^= quorum.Set(0).With(0)
	}
	return p.members.quorum.IsMetBy(members)
}

// isWaitingForSpace reports whether the writes of a serving primary have stalled because every quorum has a full disk. A seal
// would end the term, and with it the reads, and its record would wait behind those writes.
func isWaitingForSpace(p *Primary) bool {
	return p.isServing() && p.areWritesStalled() && !hasQuorumWithSpace(p, false) &&
		(p.host.environment.GetDiskState() >= partition.DiskFull ||
			slices.ContainsFunc(p.members.followers, func(f *follower) bool { return f.isDiskFull && !f.isLearner() }))
}
