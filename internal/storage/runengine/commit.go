package runengine

import (
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// writtenChange is a Change whose rows are in extents.
type writtenChange struct {
	segments []segment
	// overlays holds the further layers of a chunk, oldest first.
	overlays  [][]segment
	isBase    bool
	chunkFile *dataFile
}

// Commit implements engine.Engine. After an error none of the changes has taken effect.
func (e *Engine) Commit(changes []engine.Change) error {
	if e.lacksManifest {
		// The next process would take a data file without a manifest for the loss of all keys.
		if err := e.Sync(); err != nil {
			return err
		}
		e.lacksManifest = false
	}
	writer := e.commitWriter
	written := make([]writtenChange, len(changes))
	var err error
	for index := 0; index < len(changes) && err == nil; index++ {
		written[index], err = e.writeChange(&changes[index])
	}
	if err == nil {
		err = writer.flushBatch()
	}
	// The mutex is released between partitions, because a batch can have thousands.
	for index := 0; index < len(changes) && err == nil; index++ {
		e.installChange(&changes[index], written[index])
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.statistics.flushedBytes.Add(writer.releaseBatchLocked())
	return err
}

func (e *Engine) writeChange(change *engine.Change) (written writtenChange, err error) {
	older := emptyVersion
	isMerging, hasItemFilter := false, false
	e.mutex.Lock()
	if p := e.partitions[change.Partition]; p != nil {
		older, isMerging, written.chunkFile = p.current, len(p.merges) > 0, p.chunkFile
		hasItemFilter = p.policy.needsItemFilter()
	}
	e.mutex.Unlock()
	// Merges only move rows, so what older lacks stays absent until this change is installed.
	written.isBase = change.IsChunk || len(older.runs) == 0 && !isMerging && !change.IsCopying
	// Most data compresses to about half.
	plan := outputPlan{expectedBytes: int64(change.ByteCount) / 2, isBase: written.isBase, hasItemFilter: hasItemFilter}
	if change.IsChunk && (change.IsCopying || written.chunkFile != nil) {
		plan.appendTo = &written.chunkFile
	}
	writer := e.commitWriter
	if change.Extent != nil {
		e.merges.recordCopy()
		written.segments, written.overlays, err = writer.writeChunkExtents(plan, change.Extent)
		return written, err
	}
	hasOutput := false
	if change.Rows == nil {
		return written, nil
	}
	var horizon partition.Horizon
	if !change.IsChunk { // The base run holds no delete.
		horizon, _ = decodeProgress(change.Progress)
	}
	for row := range change.Rows {
		deleteIfExpired(&row, horizon)
		deletedBytes, isNeeded := reviewRow(&row, older.runs)
		if !isNeeded {
			continue
		}
		if !hasOutput {
			hasOutput = true
			if err := writer.beginOutput(plan); err != nil {
				return written, err
			}
		}
		if err := writer.addRow(&row, deletedBytes); err != nil {
			return written, err
		}
	}
	if hasOutput {
		written.segments, err = writer.finishOutput()
	}
	return written, err
}

func (e *Engine) installChange(change *engine.Change, written writtenChange) {
	var progress []byte
	if !change.IsDropped {
		progress = append([]byte{}, change.Progress...)
	}
	// The segments retain the bounds, and the caller's memory can be much larger.
	var deleted keys.RangeSet
	for _, keyRange := range change.Deleted {
		deleted = deleted.AddInPlace(keyRange)
	}
	// A chunk joins the base run, so it must not raise the rate of merges.
	if !change.IsChunk {
		e.statistics.committedBytes.Add(int64(change.ByteCount))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p := e.getPartitionLocked(change.Partition)
	p.chunkFile = nil
	if change.IsCopying {
		p.chunkFile = written.chunkFile
	}
	if change.IsDropped {
		// Only a sync frees the partition's memory.
		e.requestSyncLocked(reclaimDelay)
	}
	p.policy.recordCommit(change)
	if change.IsDropped && p.current.isRetired {
		e.erasure.deletionCount++ // The clones have listed the files that outlive it.
	} else {
		e.recordErasureLocked(p, deleted)
	}
	for _, running := range p.merges {
		running.recordDeletion(deleted)
	}
	if change.Clone != nil {
		e.installLocked(p, e.cloneRunsLocked(p, change.Clone), progress)
		return
	}
	sequence := uint64(baseSequence)
	if !written.isBase {
		if change.IsCopying {
			// The chunks then only append to their runs.
			p.lastSequence = max(p.lastSequence, run.MaxBaseLayerCount)
		}
		p.lastSequence++
		sequence = p.lastSequence
	}
	addOwnerLocked(p, written.segments)
	runs := insertSegments(removeRanges(p.current.runs, deleted, selectAll), sequence, written.segments)
	e.installLocked(p, insertOverlaysLocked(p, runs, written.overlays), progress)
}
