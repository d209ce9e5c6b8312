package transfer

import (
	"bytes"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file installs the chunks of a copy, in key order from progress.CopyCursor on, while the replica applies the live
// log. A chunk may be newer than the applied index, because the entries in between are idempotent.

const (
	// A chunk is sized to take targetChunkDuration, so that a slow link causes no timeout. It grows by at most
	// maxChunkGrowth at a time, or to Host.provenChunkBytes.
	targetChunkDuration = ChunkTimeout / 6
	maxChunkGrowth      = 4
	// MaxSourceDelay bounds the delay that a source can ask for.
	MaxSourceDelay = 10 * time.Second
)

// copyState exists until the replica's data is complete and durable.
type copyState struct {
	data *Data
	// totalBytes is a source's estimate of the data, or 0.
	totalBytes uint64
	// sourceIndex is the applied index of the latest source. If isRewound is true, no later entry is applied before the
	// last chunk.
	sourceIndex id.Index
	isRewound   bool
	// isComplete is true once the copy waits for its flush.
	isComplete bool
	clone      cloneState
}

// StartCopy treats all rows as missing.
func (d *Data) StartCopy() {
	d.progress.CopyCursor = d.keyRange.Start
	d.progress.CopiedBytes = 0
	d.continueCopy()
	if !d.canClone() {
		d.host.statistics.CopiesStarted++
	}
}

func (d *Data) continueCopy() {
	d.copy = &copyState{data: d}
	d.startFetcher()
}

// BeginGap follows a skip of the log. The rows stay, and count as a copy that only lacks entries. They are flushed at once,
// because recovery has the entries of the latest skip only, and the other voters do not retain them.
func (d *Data) BeginGap() {
	d.stopFetcher()
	d.continueCopy()
	d.host.unflushedCopies = append(d.host.unflushedCopies, d.copy)
}

// rewindCopy lets a copy take chunks from a source that has applied only index, which the log contains. A voter that is
// too full to catch up can be the only one with the rows. The installed chunks stay, because they may be newer than the
// applied index.
func (d *Data) rewindCopy(index id.Index) {
	applied := min(d.GetApplied(), index)
	d.progress.CopyIndex = max(d.progress.CopyIndex, d.progress.AppliedIndex)
	d.progress.AppliedIndex = uint64(applied)
	d.checkpointedIndex = min(d.checkpointedIndex, applied)
	d.copy.sourceIndex, d.copy.isRewound = index, true
}

// IsCopying is true until the data is complete and durable.
func (d *Data) IsCopying() bool { return d.copy != nil }

// GetCopyCursor returns the first key that a copy lacks, or nil.
func (d *Data) GetCopyCursor() []byte { return d.progress.CopyCursor }

// GetCopyProgress requires IsCopying. totalBytes is 0 until a source has estimated it.
func (d *Data) GetCopyProgress() (copiedBytes, totalBytes uint64) {
	return d.progress.CopiedBytes, d.copy.totalBytes
}

// GetCopyFailureDuration returns the time since the latest chunk that a copy has spent on requests without a result.
func (d *Data) GetCopyFailureDuration() time.Duration {
	if d.fetcher == nil {
		return 0
	}
	return d.fetcher.failureDuration
}

// ImportChunk installs puts that come from a quarantined store. keyRange begins at GetCopyCursor.
func (d *Data) ImportChunk(keyRange keys.Range, puts partition.Batch) {
	d.advanceCopyCursor(keyRange.End)
	d.progress.CopiedBytes += uint64(len(puts))
	d.estimatedBytes = d.progress.CopiedBytes
	d.host.config.Store.ReplaceRange(d.partition, keyRange, puts, d.getSavedProgress())
}

// IsCompleteAtAppliedIndex reports whether the store holds the complete state at the applied index.
func (d *Data) IsCompleteAtAppliedIndex() bool {
	return len(d.progress.CopyCursor) == 0 && d.progress.AppliedIndex >= d.progress.CopyIndex
}

// HasAllRows also requires that the log continues that state.
func (d *Data) HasAllRows() bool {
	return d.IsCompleteAtAppliedIndex() && d.GetApplied() >= d.log.GetBaseIndex()
}

// resizeChunk takes the time that the last chunk took.
func (f *rangeFetcher) resizeChunk(duration time.Duration) {
	h := f.data.host
	factor := min(float64(targetChunkDuration)/float64(max(duration, 1)), maxChunkGrowth)
	byteCount := int(float64(f.chunkBytes) * factor)
	if f.isFast = factor == maxChunkGrowth; f.isFast {
		byteCount = max(byteCount, h.provenChunkBytes)
	}
	h.provenChunkBytes = min(byteCount, max(f.chunkBytes, h.provenChunkBytes))
	f.chunkBytes = min(max(byteCount, h.config.ChunkBytes), h.config.MaxChunkBytes)
}

// isFromOwnHistory reports whether the source's applied entry is in the log, or is one that the primary will send. A
// voter that has yet to learn of a fork has other entries at the same indexes.
func (d *Data) isFromOwnHistory(response *wire.PeerMessage) bool {
	number := id.ConfigurationNumber(response.IndexNumber)
	return number == d.replica.GetStatus().Promised || d.log.ContainsEntry(number, id.Index(response.Index))
}

// continuesInstalledChunks reports whether the source's applied entry is in one history with those of the installed chunks,
// so that CheckCopiedEntry covers them all.
func (d *Data) continuesInstalledChunks(response *wire.PeerMessage) bool {
	installed := d.progress.CopyNumber
	return installed == 0 || response.IndexNumber == installed ||
		d.log.ContainsEntry(id.ConfigurationNumber(installed), id.Index(d.progress.CopyIndex)) &&
			d.log.ContainsEntry(id.ConfigurationNumber(response.IndexNumber), id.Index(response.Index))
}

// CheckCopiedEntry precedes the application of entry. A chunk can be ahead of the log, and a fork can discard the entries
// that it reflects. The copy then starts again and keeps the log, whose entries this replica has acknowledged.
func (d *Data) CheckCopiedEntry(entry *wire.Entry) {
	copied := d.progress.CopyNumber
	// Numbers never fall in a log, so a higher one shows the fork before CopyIndex, which the new history may never reach.
	if copied == 0 || entry.Index != d.progress.CopyIndex && entry.Number <= copied {
		return
	}
	d.progress.CopyNumber, d.progress.CopyIndex = 0, entry.Index
	if entry.Number != copied {
		d.stopFetcher()
		d.StartCopy()
	}
}

// installCopy takes a chunk that begins at the copy cursor, and is not older than the applied index.
func (d *Data) installCopy(keyRange keys.Range, response *wire.PeerMessage) {
	h := d.host
	chunk := response.Chunk
	// The copy ends only after the source's entry is applied, and the partition may have no primary that announces its commit.
	if index := id.Index(response.Index); d.log.ContainsEntry(id.ConfigurationNumber(response.IndexNumber), index) {
		d.replica.RaiseCommit(index)
	}
	d.copy.totalBytes, d.copy.sourceIndex = chunk.TotalBytes, id.Index(response.Index)
	d.advanceCopyCursor(keyRange.End)
	if response.Index > max(d.progress.CopyIndex, d.progress.AppliedIndex) {
		d.progress.CopyNumber = response.IndexNumber
	}
	d.progress.CopyIndex = max(d.progress.CopyIndex, response.Index)
	d.progress.CopiedBytes += uint64(measureChunk(chunk))
	h.statistics.CopiedBytes += uint64(measureChunk(chunk))
	if len(chunk.Extent) > 0 {
		h.config.Store.InstallExtent(d.partition, keyRange, chunk.Extent, d.getSavedProgress())
	} else {
		h.config.Store.ReplaceRange(d.partition, keyRange, chunk.Data, d.getSavedProgress())
	}
	d.replica.ApplyCommitted()
}

func (d *Data) advanceCopyCursor(end []byte) {
	d.progress.CopyCursor = end
	if bytes.Equal(end, d.keyRange.End) {
		d.progress.CopyCursor = nil
	}
}

// inheritDamage lets a copy skip a range that no source has offered. The replica keeps the rows that it has there, and
// repairs the range afterwards.
func (d *Data) inheritDamage(skipped keys.Range) {
	d.advanceCopyCursor(skipped.End)
	d.Damage.AddRanges(skipped)
}

// areAllVotersCopying reports whether this voter and every other have an incomplete copy. Only damage causes that, and no
// copy would ever end.
func (d *Data) areAllVotersCopying(attempt *fetchAttempt) bool {
	configuration := d.log.GetConfiguration()
	return attempt.copyingCount == attempt.sourceCount && attempt.number == configuration.Number &&
		partition.ListsReplica(configuration.NewVoters, d.replica.GetStatus().ID)
}

func (d *Data) finishCopy() {
	h := d.host
	d.copy = nil
	d.replica.HandleCopyEnd()
	d.stopFetcher()
	if len(d.Damage.ranges) > 0 {
		d.startFetcher()
	}
	// Only a checkpoint reports a repair, and it reports none during a copy.
	h.needsCheckpoint = h.needsCheckpoint || h.damageSequence > 0 || d.Damage.isRebuilding
}
