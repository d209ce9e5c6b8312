package replica

import (
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxRewriteBytes is the largest log that is rewritten to free old segments. A larger one pins them.
	maxRewriteBytes = 256 << 10
	// maxForcedRewriteBytes replaces maxRewriteBytes when the WAL has reached its retention limit.
	maxForcedRewriteBytes = 64 << 20
	// maxRewriteReadCount bounds the entries that one checkpoint reads from the WAL for rewrites that are not forced.
	// Each is a disk read that blocks the shard, and while a voter is down, every replica has entries to rewrite.
	maxRewriteReadCount = 32
)

// checkpointState is what a replica had handed to the store at BeginCheckpoint.
type checkpointState struct {
	applied    id.Index
	hasAllData bool
	// isUndamaged is true if no range has been damaged since then either.
	isUndamaged bool
	// replayedBase is the base of the latest state record. It is used only between Replay and Recover.
	replayedBase *wire.LogBase
	// replayedRewrite is the incomplete rewrite that the latest records belong to, or nil.
	replayedRewrite *entryLog
}

// NeedsCheckpoint reports whether a finished copy waits for a checkpoint to become consistent.
func (h *Host) NeedsCheckpoint() bool { return h.needsCheckpoint }

// BeginCheckpoint starts a checkpoint. The driver then makes every preceding call on the store durable, calls
// FinishCheckpoint, syncs the WAL, and releases the WAL before the lowest position that any Host returned. If the
// Hosts return a position beyond the WAL's end at BeginCheckpoint, it uses that end.
func (h *Host) BeginCheckpoint() {
	h.PollDamage()
	h.needsCheckpoint = false
	for _, r := range h.replicas {
		r.checkpoint = checkpointState{applied: r.getApplied(), hasAllData: r.hasAllData()}
	}
	h.saveDamage()
}

// FinishCheckpoint truncates logs and returns the lowest WAL position that the Host still needs.
//
// Before oldPosition it drops the entries that every member holds, and rewrites what idle replicas have left there.
// Before limitPosition it also drops the entries that a lagging member lacks, which costs that member a copy.
func (h *Host) FinishCheckpoint(oldPosition, limitPosition id.Position) id.Position {
	needed, readBudget := id.Position(math.MaxUint64), maxRewriteReadCount
	for _, r := range h.listReplicas() {
		if r.copy != nil && r.checkpoint.hasAllData {
			r.copy, r.isProbed = nil, true
			r.markDirty()
		}
		r.compactLog(oldPosition, limitPosition, &readBudget)
		needed = min(needed, r.statePosition)
		if len(r.log.positions) > 0 {
			needed = min(needed, r.log.positions[0])
		}
	}
	h.acknowledgeDamage()
	return needed
}

// findLastIndexBefore returns the last index whose entry starts before position, or the base.
func (l *entryLog) findLastIndexBefore(position id.Position) id.Index {
	count, _ := slices.BinarySearch(l.positions, position)
	return l.getBaseIndex() + id.Index(count)
}

func (r *replica) compactLog(oldPosition, limitPosition id.Position, readBudget *int) {
	l := &r.log
	if r.quarantine != nil {
		// No other replica reads this log.
		r.stable = r.commit
		r.retain = r.commit
	}
	index := min(r.checkpoint.applied, r.stable, max(min(r.retain, l.findLastIndexBefore(oldPosition)), l.findLastIndexBefore(limitPosition)))
	isTruncated := index > l.getBaseIndex()
	if isTruncated {
		r.host.cachedBytes -= l.evictThrough(index)
		l.advanceBase(l.makeBase(index))
	}
	var tail []*wire.Entry
	if len(l.positions) > 0 && l.positions[0] < oldPosition {
		r.requestCommit()
		tail = r.readTail(l.positions[0] < limitPosition, readBudget)
	}
	if isTruncated || tail != nil || r.statePosition < oldPosition {
		r.writeState(false)
	}
	for offset, entry := range tail {
		l.positions[offset] = r.writeRecord(entry, nil, false, l.getLastIndex())
	}
}

// readTail returns the whole log, or nil if it is too large to rewrite. It subtracts its disk reads from readBudget.
func (r *replica) readTail(isForced bool, readBudget *int) []*wire.Entry {
	maxBytes := maxRewriteBytes
	if isForced {
		maxBytes = maxForcedRewriteBytes
	}
	// A real entry is several times the overhead. The bound avoids reading a log that cannot fit.
	if len(r.log.positions) > maxBytes/(8*entryOverheadBytes) {
		return nil
	}
	readCount := int(r.log.getFirstCachedIndex() - r.log.getBaseIndex() - 1)
	if !isForced && readCount > max(*readBudget, 0) {
		return nil
	}
	*readBudget -= readCount
	entries, _ := r.readEntries(r.log.getBaseIndex()+1, r.log.getLastIndex(), maxBytes)
	if len(entries) < len(r.log.positions) {
		return nil
	}
	return entries
}

// requestCommit asks an idle primary for the indexes that a lost message or a restart has left this replica without.
func (r *replica) requestCommit() {
	if r.quarantine != nil {
		return
	}
	configuration := r.getConfiguration()
	for _, member := range configuration.NewVoters {
		if primary := getAddress(member); member.NodeId == configuration.PrimaryNodeId && primary.replica != r.id {
			r.sendMessage(primary, r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_COMMIT_REQUEST, primary, r.promised))
		}
	}
}
