package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A vote needs only the log from the stable index on, so a replica's data may be far behind its log:
//
//   - A voter that the quorum needs skips the entries that it has missed, if its disk is too slow or too full for them.
//     It keeps its rows. The entries between its applied index and its new base are its gap.
//   - A copy returns to the applied index of an older source (transfer.Data.rewindCopy).
//
// The replica then counts as copying, so the invariant of replica.stable holds as after any RESET. It applies the entries
// of its gap from the log of another voter, and then its own from the WAL. journal/vote-before-catch-up.md has the reasoning.

const (
	gapRequestTimeout = 3 * time.Second
	// maxBackfillEntries bounds one read of a log. The reads must outpace the writes of a busy partition.
	maxBackfillEntries = 1024
	// maxBackfillDistance is the number of entries from which a backfill lets committed entries leave the cache. Below it
	// they stay, or the backfill would never reach the cache under load.
	maxBackfillDistance = 4 * maxBackfillEntries
	// maxSuffixBytes bounds one file of an abandoned log, which is in memory as a whole when it is written or read.
	maxSuffixBytes = 4 << 20
)

// backfill applies the committed entries that precede the cache.
type backfill struct {
	replica *replica
	// isLoading is true while entries are read from the WAL.
	isLoading bool
	// deadline is the timeout of the outstanding GAP_REQUEST, or the time of the next one.
	deadline time.Duration
	// failureCount selects the source.
	failureCount int
	// startIndex is the applied index to which a crash can return while replica.hasGap is true. It is 0 once a copy has
	// replaced the backfill.
	startIndex id.Index
}

// skipTo restarts the log at base, which continues the applied entries.
func (b *backfill) skipTo(base *wire.LogBase) {
	r := b.replica
	if b.getRetainedIndex() == 0 {
		b.startIndex = r.getApplied()
	}
	if r.commit > r.log.GetBaseIndex() {
		r.writeState(false) // The record has the commit index, which recoverSkippedEntries needs.
	}
	r.restartLog(base, true)
	r.data.BeginGap()
	b.deadline, b.failureCount = 0, 0
}

// isNeeded reports whether the next entry to apply is not in memory.
func (b *backfill) isNeeded() bool {
	return b.replica.getApplied()+1 < b.replica.log.GetFirstCachedIndex()
}

// getGapIndex returns the applied index if that precedes the log's base, and otherwise 0.
func (b *backfill) getGapIndex() id.Index {
	if r := b.replica; r.getApplied() < r.log.GetBaseIndex() {
		return r.getApplied()
	}
	return 0
}

// getRetainedIndex returns the index after which the other voters should keep their logs, or 0. The entries of a gap are in
// no local WAL, so they are needed until their rows are flushed.
func (b *backfill) getRetainedIndex() id.Index {
	if !b.replica.hasGap {
		return 0
	}
	return b.startIndex
}

// getIntactIndex is getGapIndex if the rows are complete at that index, and otherwise 0.
func (b *backfill) getIntactIndex() id.Index {
	if !b.replica.data.IsCompleteAtAppliedIndex() {
		return 0
	}
	return b.getGapIndex()
}

// abandonLog makes the rows before a gap consistent, for a forced recovery that has no other survivor. The log may be the
// last copy of acknowledged writes, so it is saved in suffix files first. The manager seals again until that has succeeded.
func (b *backfill) abandonLog() {
	if r := b.replica; b.getIntactIndex() != 0 && !b.isLoading && r.durableIndex == r.log.GetLastIndex() {
		b.saveLog(r.log.GetBaseIndex() + 1)
	}
}

// saveLog saves the entries from first on, in files of maxSuffixBytes, and then drops the log.
func (b *backfill) saveLog(first id.Index) {
	r, log, environment := b.replica, &b.replica.log, b.replica.host.environment
	replicaID, base, last := r.id, log.GetBase(), log.GetLastIndex()
	if first > last {
		// The number of the applied entry is unknown. That of the base is not lower, so no log of another history has the
		// resulting entry.
		older := log.MakeBase(log.GetBaseIndex())
		older.Index = uint64(r.getApplied())
		r.leaveTerm()
		b.skipTo(older)
		return
	}
	read := log.PrepareRead(environment, r.partition, first, maxSuffixBytes/entrylog.OverheadBytes, maxSuffixBytes)
	isSaved := false
	b.isLoading = true
	environment.StartLoad(partition.FunctionLoad{
		Class: partition.LoadBackground,
		OnRead: func() {
			read.Execute()
			suffix := &wire.Suffix{Partition: uint64(r.partition), Entries: read.Entries}
			isSaved = len(read.Entries) > 0 &&
				(!slices.ContainsFunc(read.Entries, entrylog.ChangesRows) || environment.SaveSuffix(suffix))
		},
		OnFinish: func() {
			b.isLoading = false
			if isSaved && r.canAnswerAs(replicaID) && log.GetBase() == base && log.GetLastIndex() == last &&
				b.getIntactIndex() != 0 {
				b.saveLog(first + id.Index(len(read.Entries)))
			}
			b.requestEntries()
		},
	})
}

// handleCommit replaces the application of cached entries while isNeeded is true.
func (b *backfill) handleCommit() {
	r, h := b.replica, b.replica.host
	isDistant := b.getGapIndex() != 0 || r.log.GetFirstCachedIndex()-r.getApplied() > maxBackfillDistance
	if isDistant || h.entryCache.GetCachedBytes() > maxCachedBytes {
		r.log.EvictThrough(&h.entryCache, min(r.commit, r.durableIndex))
	}
	if !b.isLoading && r.getApplied() < r.data.GetApplyLimit() {
		r.scheduleTick(max(b.deadline, h.now))
	}
}

// canApply reports whether the next entry is due, and the store has room for it.
func (b *backfill) canApply() bool {
	r := b.replica
	return b.isNeeded() && r.role == roleSecondary && !r.host.isStopped && r.resetEnd <= r.host.durable &&
		r.getApplied() < r.data.GetApplyLimit() && r.host.transfers.CanStoreChunk()
}

// requestEntries starts the next read, unless one is outstanding.
func (b *backfill) requestEntries() {
	r, now := b.replica, b.replica.host.now
	switch {
	case !b.isNeeded() || b.isLoading || r.host.isStopped:
	case !b.canApply():
		b.deadline = now + maintenanceInterval
		r.scheduleMaintenance()
	case b.getGapIndex() == 0:
		b.isLoading = true
		applyLoaded := func(entries []*wire.Entry, _ int) {
			b.isLoading = false
			b.applyEntries(entries, r.log.GetFirstCachedIndex()-1)
		}
		r.logSource.loadEntries(r.getApplied()+1, maxBackfillEntries, maxAppendBytes, partition.LoadBackground, applyLoaded)
	case now < b.deadline:
		r.scheduleTick(b.deadline)
	default:
		b.sendRequest()
	}
}

// sendRequest asks the primary first. Without a primary, a voter that has lost its rows may still have the entries.
func (b *backfill) sendRequest() {
	r := b.replica
	var sources []partition.Address
	configuration := r.getConfiguration()
	if primary := r.secondary.primaryAddress; primary.Replica != 0 {
		sources = append(sources, primary)
	}
	for _, voter := range slices.Concat(configuration.NewVoters, configuration.OldVoters) {
		if source := partition.GetAddress(voter); source.Replica != r.id && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	if len(sources) > 0 {
		source := sources[b.failureCount%len(sources)]
		request := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST, source, 0)
		request.Index = uint64(r.getApplied())
		request.HintIndex, request.IndexNumber = r.log.GetBase().Index, r.log.GetBase().Number
		r.sendMessage(source, request)
	}
	b.failureCount++ // A response with entries takes that back.
	b.deadline = r.host.now + gapRequestTimeout
	r.scheduleTick(b.deadline)
}

// handleResponse takes GAP_ENTRIES.
func (b *backfill) handleResponse(from partition.Address, response *wire.PeerMessage) {
	r := b.replica
	base := r.log.GetBase()
	switch {
	case b.getGapIndex() == 0 || response.Index != uint64(r.getApplied()):
	case response.HintIndex != base.Index || response.IndexNumber != base.Number:
		// The entries may belong to another history than the present base.
	case len(response.Entries) > 0:
		b.deadline, b.failureCount = 0, max(b.failureCount-1, 0)
		b.applyEntries(response.Entries, r.log.GetBaseIndex())
	case from == r.secondary.primaryAddress && r.resetEnd <= r.host.durable:
		// The primary has truncated the gap, so only a copy remains.
		b.startIndex = 0
		r.data.Reset(r.copyEpoch)
		r.data.StartCopy()
		r.applyCommitted()
	default:
		b.deadline = r.host.now + maintenanceInterval
		r.scheduleTick(b.deadline)
	}
}

// applyEntries applies those of entries that continue the data, up to lastIndex.
func (b *backfill) applyEntries(entries []*wire.Entry, lastIndex id.Index) {
	r := b.replica
	if b.canApply() {
		for _, entry := range entries {
			if index := id.Index(entry.Index); index == r.getApplied()+1 && index <= min(lastIndex, r.data.GetApplyLimit()) {
				r.applyEntry(entry)
			}
		}
	}
	b.requestEntries()
	r.applyCommitted()
}
