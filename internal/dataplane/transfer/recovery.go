package transfer

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The methods of this file wait for the disk. damage is what the store has found, and what the saved progress
// may not list.

// RecoverTombstone deletes the rows that a crash has left.
func (d *Data) RecoverTombstone(damage StoreDamage) {
	if d.host.config.Store.LoadProgress(d.partition) != nil {
		d.Drop()
	}
	d.Damage.HandleStoreDamage(damage)
}

// Recover joins the saved progress with the replayed log of copyEpoch. With hasGap the applied index may precede
// the log. isRebuilt is true if the store has lost the data.
func (d *Data) Recover(copyEpoch uint64, hasGap bool, damage StoreDamage) (isRebuilt bool, err error) {
	saved := d.host.config.Store.LoadProgress(d.partition)
	base, last := d.log.GetBaseIndex(), d.log.GetLastIndex()
	isProgressLost := damage.ranges.Contains(keys.MakeProgressKey(d.partition))
	switch {
	case isProgressLost:
		d.startRebuild(copyEpoch)
	case saved != nil && saved.CopyEpoch == copyEpoch:
		d.restoreProgress(saved)
	case saved.GetCopyEpoch() > copyEpoch:
		return false, fmt.Errorf("the store has copy epoch %d and the WAL %d", saved.CopyEpoch, copyEpoch)
	case copyEpoch == 0:
		d.progress = wire.Progress{AppliedIndex: 1}
	default:
		d.progress = wire.Progress{CopyEpoch: copyEpoch, AppliedIndex: uint64(base), CopyCursor: d.keyRange.Start}
	}
	// Without damage, only a defect explains that the store has lost its latest flushes.
	areFlushesLost := d.host.damageSequence > 0 && d.GetApplied() < base && !hasGap
	if areFlushesLost {
		d.startRebuild(copyEpoch)
	}
	if !isProgressLost {
		d.Damage.HandleStoreDamage(damage)
	}
	if applied := d.GetApplied(); applied < base && !hasGap || applied > last {
		return false, fmt.Errorf("the applied index %d is outside the log [%d, %d]", applied, base, last)
	}
	if !d.HasAllRows() {
		d.continueCopy()
	}
	return isProgressLost || areFlushesLost, nil
}

// RecoverSizeEstimate is LoadSizeEstimate for recovery.
func (d *Data) RecoverSizeEstimate() {
	d.estimatedBytes = d.host.config.Store.EstimateSize(d.partition, d.keyRange)
}

// restoreProgress reverses getSavedProgress.
func (d *Data) restoreProgress(saved *wire.Progress) {
	d.progress = wire.Progress{
		CopyEpoch: saved.CopyEpoch, AppliedIndex: saved.AppliedIndex, CopyCursor: saved.CopyCursor,
		CopyIndex:   saved.CopyIndex,
		CopiedBytes: saved.CopiedBytes, ScrubCursor: saved.ScrubCursor, ExpiryHorizon: saved.ExpiryHorizon,
		LogHolds: saved.LogHolds, CopyNumber: saved.CopyNumber, IsRetired: saved.IsRetired,
	}
	if len(saved.DamagedRanges) > 0 {
		d.progress.CopyCursor = saved.ActualCopyCursor
		ranges := wire.DecodeKeyRanges(saved.DamagedRanges)
		d.Damage.addDamage(StoreDamage{ranges: ranges, lost: ranges.Subtract(wire.DecodeKeyRanges(saved.UnreadableRanges))})
	}
}

// startRebuild continues without the store's data, whose applied index is unknown or precedes the log. The replica keeps
// its log, so it keeps its vote.
func (d *Data) startRebuild(copyEpoch uint64) {
	d.progress = wire.Progress{CopyEpoch: copyEpoch, AppliedIndex: d.log.GetBase().Index}
	d.Damage = Damage{data: d, needsSave: true}
	d.stopFetcher()
	if d.log.GetBaseIndex() == 1 {
		// The log holds the whole history.
		d.host.config.Store.ReplaceRange(d.partition, d.keyRange, nil, &d.progress)
		return
	}
	d.progress.CopyCursor = d.keyRange.Start
	d.Damage.isRebuilding = true
	d.host.statistics.CopiesStarted++
	d.Damage.reportRanges()
}
