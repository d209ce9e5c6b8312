package replica

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// checkpointState is what a replica had handed to the store at BeginCheckpoint.
type checkpointState struct {
	// isDropped is true for a tombstone whose data was deleted before BeginCheckpoint, and isDropDurable once such a
	// checkpoint has finished.
	isDropped, isDropDurable bool
}

// NeedsCheckpoint reports whether damage, its repair or the replacement of a tombstone waits for a checkpoint.
func (h *Host) NeedsCheckpoint() bool { return h.needsCheckpoint || h.transfers.NeedsCheckpoint() }

// BeginCheckpoint starts a checkpoint. The driver then makes every preceding call on the store durable, calls
// FinishCheckpoint, runs its LogRewriter, calls FindNeededPosition, syncs the WAL, and releases the WAL before the lowest
// position that any Host returned. If that is beyond the WAL's end at BeginCheckpoint, it uses that end.
func (h *Host) BeginCheckpoint() {
	h.PollDamage()
	h.needsCheckpoint = false
	for _, r := range h.replicas {
		r.checkpoint = checkpointState{
			isDropped: r.role == roleTombstone && !r.needsDrop, isDropDurable: r.checkpoint.isDropDurable,
		}
	}
	h.transfers.BeginCheckpoint(h.listData())
}

// FinishCheckpoint truncates logs, and returns the rewriter of those that still have entries in old segments.
//
// Before oldPosition it drops the entries that every member holds.
// Before limitPosition it also drops the entries that a lagging member lacks, which costs that member a copy.
func (h *Host) FinishCheckpoint(oldPosition, limitPosition id.Position) *LogRewriter {
	rewriter := &LogRewriter{host: h, limitPosition: limitPosition, readBudget: maxRewriteReadCount, forcedBytes: maxForcedRewriteBytes}
	h.restoreTombstonesBefore(oldPosition)
	for _, r := range h.listReplicas() {
		r.compactLog(oldPosition, limitPosition)
		r.checkpoint.isDropDurable = r.checkpoint.isDropped
		r.compactTombstone()
		if r.log.StartsBefore(oldPosition) {
			r.requestCommit()
			rewriter.pending = append(rewriter.pending, r)
		}
	}
	h.transfers.FinishCheckpoint(h.listData())
	return rewriter
}

func (r *replica) compactLog(oldPosition, limitPosition id.Position) {
	l := &r.log
	if r.role == roleQuarantined {
		// No other replica reads this log.
		r.stable = r.commit
		r.retain = r.commit
	}
	flushed := r.data.GetCheckpointedIndex()
	if r.backfill.getGapIndex() != 0 {
		flushed = r.commit // A truncation only widens the gap.
	}
	unneeded := min(r.getUnneededIndex(), l.FindLastIndexBefore(oldPosition))
	index := min(flushed, r.getTruncationLimit(), max(unneeded, l.FindLastIndexBefore(limitPosition)))
	isTruncated := index > l.GetBaseIndex()
	if isTruncated {
		r.log.EvictThrough(&r.host.entryCache, index)
		l.AdvanceBase(l.MakeBase(index))
	}
	if isTruncated || r.statePosition < oldPosition {
		r.writeState(false)
	}
}

// requestCommit asks an idle primary for the indexes that a lost message or a restart has left this replica without.
func (r *replica) requestCommit() {
	if r.role == roleQuarantined {
		return
	}
	configuration := r.getConfiguration()
	for _, member := range slices.Concat(configuration.NewVoters, configuration.OldVoters) {
		if primary := partition.GetAddress(member); member.NodeId == configuration.PrimaryNodeId && primary.Replica != r.id {
			r.sendMessage(primary, r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_COMMIT_REQUEST, primary, r.promised))
			return
		}
	}
}

// getTruncationLimit returns the highest index that a checkpoint may drop.
//
// A voter that falls behind the retained log is rebuilt in place, which overwrites its data. That data can be the last
// intact copy of a range that this replica has lost, so a damaged replica keeps its log whatever the WAL's retention
// limit. The exception is damage that every voter has: no log brings it back, and it lasts until the operator acts.
// journal/deletion-oracle.md has the counterexample.
func (r *replica) getTruncationLimit() id.Index {
	if r.role != roleQuarantined && r.data.Damage.IsRepairable() {
		return r.log.GetBaseIndex()
	}
	return r.stable
}

// getUnneededIndex returns the highest index that no other member and no backup needs.
func (r *replica) getUnneededIndex() id.Index {
	switch {
	case r.backfill.getGapIndex() == 0:
		return r.getUnheldIndex(r.retain)
	case r.host.environment.GetDiskState() >= partition.DiskFull:
		return r.commit // The gap cannot shrink without space, and the log would fill the disk.
	default:
		return r.log.GetBaseIndex() // The entries are not applied, and may have holds.
	}
}
