package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrInconsistent means that the WAL and the store do not belong to one history. The disk must be quarantined.
var ErrInconsistent = errors.New("the WAL and the store are inconsistent")

// Replay takes the next record of the WAL. It keeps no reference to the entry's payload.
func (h *Host) Replay(position id.Position, record *wire.LogRecord) {
	partitionID := id.Partition(record.Partition)
	if err := entrylog.ValidateRecord(record); err != nil {
		err = fmt.Errorf("%w: position %d, partition %v: %w", ErrUnsupportedFormat, position, partitionID, err)
		h.replayError = cmp.Or(h.replayError, err)
		return
	}
	replayer := h.replayers[partitionID]
	if replayer == nil {
		replayer = entrylog.NewReplayer()
		h.replayers[partitionID] = replayer
	}
	if err := replayer.AddRecord(position, record); err != nil {
		err = fmt.Errorf("%w: position %d, partition %v: %w", ErrInconsistent, position, partitionID, err)
		h.replayError = cmp.Or(h.replayError, err)
	}
}

// restoreReplica adds the replica whose complete WAL records replayed has seen.
func (h *Host) restoreReplica(partitionID id.Partition, replayed *entrylog.Replayer) {
	r, state := h.newReplica(partitionID, replayed.Log), replayed.State
	r.id = id.Replica(state.ReplicaId)
	r.promised = id.ConfigurationNumber(state.Promised)
	r.copyEpoch, r.hasGap = state.CopyEpoch, state.HasGap
	r.isTableDropped = state.TableDropped
	switch {
	case state.Tombstone:
		r.setRole(roleTombstone)
	case state.Quarantine != nil:
		r.setRole(roleQuarantined)
		r.quarantine = state.Quarantine
	default:
		r.setRole(roleSecondary)
	}
	r.restart.savedDoubtLevel, r.restart.restsOnCleanStop = state.DoubtLevel, state.RestsOnCleanStop
	r.statePosition, r.commit, r.stable = replayed.StatePosition, replayed.Commit, replayed.Stable
	h.replicas[partitionID] = r
}

// Recover joins the replayed WAL, which ends at walEnd and is durable, with the store. It writes nothing to the WAL.
// It waits for the disk, so the driver calls it before it shares the Host. An error wraps ErrInconsistent or ErrUnsupportedFormat.
func (h *Host) Recover(walEnd id.Position) error {
	if h.replayError != nil {
		return h.replayError
	}
	h.durable = walEnd
	lost, _ := h.transfers.TakeDamage()
	for _, partitionID := range slices.Sorted(maps.Keys(h.replayers)) {
		if err := h.replayers[partitionID].CheckComplete(); err != nil {
			return fmt.Errorf("%w: partition %v: %w", ErrInconsistent, partitionID, err)
		}
		h.restoreReplica(partitionID, h.replayers[partitionID])
	}
	replayers := h.replayers
	h.replayers = nil
	for _, r := range h.listReplicas() {
		if err := r.recoverState(replayers[r.partition], lost); err != nil {
			return fmt.Errorf("%w: partition %v: %w", ErrInconsistent, r.partition, err)
		}
		r.compactTombstone()
	}
	return nil
}

// recoverState takes the ranges that the store has lost, and that the saved progress may not list.
func (r *replica) recoverState(replayed *entrylog.Replayer, lost transfer.StoreDamage) error {
	if r.role == roleTombstone {
		r.data.RecoverTombstone(lost)
		return nil
	}
	isRebuilt, err := r.data.Recover(r.copyEpoch, r.hasGap, lost)
	if err != nil {
		return err
	}
	if isRebuilt {
		// The stable index may have counted this replica's data, and a lagging voter that replaces it needs the log.
		r.stable = r.log.GetBaseIndex()
	}
	r.durableIndex = r.log.GetLastIndex()
	r.hasGap = r.hasGap && r.data.IsCopying()
	r.commit = min(max(r.commit, r.getApplied(), r.log.GetBaseIndex()), r.durableIndex)
	r.stable = max(min(r.stable, r.commit), r.log.GetBaseIndex())
	if r.backfill.getGapIndex() != 0 {
		r.recoverSkippedEntries(replayed.Skipped, replayed.SkippedCommit)
		r.backfill.startIndex = r.getApplied()
	}
	r.recoverEntries()
	if r.role == roleQuarantined {
		r.data.RecoverSizeEstimate()
	}
	return nil
}

// recoverSkippedEntries applies the entries through commit of the log that a skip has replaced, which may be nil. The other
// voters do not retain what this one had acknowledged, so a crash before the flush would otherwise cost a copy.
func (r *replica) recoverSkippedEntries(skipped *entrylog.Log, commit id.Index) {
	for skipped != nil && r.getApplied() >= skipped.GetBaseIndex() && r.getApplied() < commit {
		count := min(int(commit-r.getApplied()), maxLoadedEntries)
		read := skipped.PrepareRead(r.host.environment, r.partition, r.getApplied()+1, count, maxAppendBytes)
		read.Execute()
		skipped.AssertNotReleased(read)
		for _, entry := range read.Entries {
			r.applyEntry(entry)
			r.host.config.Store.WaitForCapacity()
		}
	}
}

// recoverEntries applies the committed entries that the store lacks, and caches the others. A child that has lost its clone
// applies none, so that it can be cloned again.
func (r *replica) recoverEntries() {
	h := r.host
	next := r.getApplied() + 1
	if r.backfill.getGapIndex() != 0 {
		next = r.commit + 1
	}
	for next <= r.log.GetLastIndex() {
		read := r.log.PrepareRead(h.environment, r.partition, next, maxLoadedEntries, maxAppendBytes)
		read.Execute()
		r.log.AssertNotReleased(read)
		for _, entry := range read.Entries {
			if next <= min(r.commit, r.data.GetApplyLimit()) {
				r.applyEntry(entry)
				h.config.Store.WaitForCapacity()
			} else {
				r.log.CacheEntry(&h.entryCache, entry)
			}
			next++
		}
	}
	r.applyCommitted()
}
