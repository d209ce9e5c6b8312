package replica

import (
	"bytes"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file installs the chunks of a copy, in key order from progress.CopyCursor on, while the replica applies the live
// log. A chunk may be newer than the applied index, because the entries in between are idempotent.

const (
	// A chunk is sized to take targetChunkDuration, so that a slow link causes no timeout. It grows by at most
	// maxChunkGrowth at a time. Rows are validated in the shard, so that is also all the growth that they get.
	targetChunkDuration = chunkTimeout / 6
	maxChunkGrowth      = 4
	// maxSourceDelay bounds the delay that a source can ask for.
	maxSourceDelay = 10 * time.Second
)

// copyState exists until the replica's data is complete and durable.
type copyState struct {
	replica *replica
	// totalBytes is a source's estimate of the data, or 0.
	totalBytes uint64
	// isComplete is true once the copy waits for its flush.
	isComplete bool
}

func (r *replica) startCopy() {
	r.copy = &copyState{replica: r}
	r.startFetcher()
}

// hasAllData reports whether the store holds the complete state at the applied index.
func (r *replica) hasAllData() bool {
	return len(r.progress.CopyCursor) == 0 && r.progress.AppliedIndex >= r.progress.CopyIndex
}

func (h *Host) acceptsExtents() bool { return h.environment.GetClusterVersion() >= id.ClusterVersion3 }

// resizeChunk takes the time that the last chunk took.
func (f *rangeFetcher) resizeChunk(duration time.Duration) {
	h := f.replica.host
	maxBytes := h.config.MaxChunkBytes
	if !h.acceptsExtents() {
		maxBytes = min(maxBytes, maxChunkGrowth*h.config.ChunkBytes)
	}
	factor := min(float64(targetChunkDuration)/float64(max(duration, 1)), maxChunkGrowth)
	f.chunkBytes = min(max(int(float64(f.chunkBytes)*factor), h.config.ChunkBytes), maxBytes)
}

// isFromOwnHistory reports whether the source's applied entry is in the log, or is one that the primary will send. A
// voter that has yet to learn of a fork has other entries at the same indexes. Release 0.1.0 names no number.
func (r *replica) isFromOwnHistory(response *wire.PeerMessage) bool {
	number := id.ConfigurationNumber(response.IndexNumber)
	return number == 0 || number == r.promised || r.log.ContainsEntry(number, id.Index(response.Index))
}

// continuesInstalledChunks reports whether the source's applied entry is in one history with those of the installed chunks,
// so that checkCopiedEntry covers them all.
func (r *replica) continuesInstalledChunks(response *wire.PeerMessage) bool {
	installed := r.progress.CopyNumber
	return installed == 0 || response.IndexNumber == installed ||
		r.log.ContainsEntry(id.ConfigurationNumber(installed), id.Index(r.progress.CopyIndex)) &&
			r.log.ContainsEntry(id.ConfigurationNumber(response.IndexNumber), id.Index(response.Index))
}

// checkCopiedEntry precedes the application of entry. A chunk can be ahead of the log, and a fork can discard the entries
// that it reflects. The copy then starts again and keeps the log, whose entries this replica has acknowledged.
func (r *replica) checkCopiedEntry(entry *wire.Entry) {
	copied := r.progress.CopyNumber
	// Numbers never fall in a log, so a higher one shows the fork before CopyIndex, which the new history may never reach.
	if copied == 0 || entry.Index != r.progress.CopyIndex && entry.Number <= copied {
		return
	}
	r.progress.CopyNumber, r.progress.CopyIndex = 0, entry.Index
	if entry.Number != copied {
		r.stopFetcher()
		r.progress.CopyCursor = r.keyRange.Start
		r.progress.CopiedBytes = 0
		r.host.statistics.CopiesStarted++
		r.startCopy()
	}
}

// installCopy takes a chunk that begins at the copy cursor, and is not older than the applied index.
func (r *replica) installCopy(keyRange keys.Range, response *wire.PeerMessage) {
	h := r.host
	chunk := response.Chunk
	// The copy ends only after the source's entry is applied, and the partition may have no primary that announces its commit.
	if index := id.Index(response.Index); r.log.ContainsEntry(id.ConfigurationNumber(response.IndexNumber), index) {
		r.commit = max(r.commit, index)
	}
	r.copy.totalBytes = chunk.TotalBytes
	r.advanceCopyCursor(keyRange.End)
	if response.Index > max(r.progress.CopyIndex, r.progress.AppliedIndex) {
		r.progress.CopyNumber = response.IndexNumber
	}
	r.progress.CopyIndex = max(r.progress.CopyIndex, response.Index)
	r.progress.CopiedBytes += uint64(measureChunk(chunk))
	h.statistics.CopiedBytes += uint64(measureChunk(chunk))
	if len(chunk.Extent) > 0 {
		h.config.Store.InstallExtent(r.partition, keyRange, chunk.Extent, r.getSavedProgress())
	} else {
		h.config.Store.ReplaceRange(r.partition, keyRange, chunk.Data, r.getSavedProgress())
	}
	r.applyCommitted()
}

func (r *replica) advanceCopyCursor(end []byte) {
	r.progress.CopyCursor = end
	if bytes.Equal(end, r.keyRange.End) {
		r.progress.CopyCursor = nil
	}
}

// inheritDamage lets a copy skip a range that no source has offered. The replica keeps the rows that it has there, and
// repairs the range afterwards.
func (r *replica) inheritDamage(skipped keys.Range) {
	r.advanceCopyCursor(skipped.End)
	r.addDamage(skipped)
}

// areAllVotersCopying reports whether this voter and every other have an incomplete copy. Only damage causes that, and no
// copy would ever end.
func (r *replica) areAllVotersCopying(attempt *fetchAttempt) bool {
	configuration := r.getConfiguration()
	return attempt.copyingCount == attempt.sourceCount && attempt.number == configuration.Number && listsReplica(configuration.NewVoters, r.id)
}

// NeedsCopyFlush reports whether a complete copy waits for BeginCopyFlush to become consistent.
func (h *Host) NeedsCopyFlush() bool { return len(h.completeCopies) > 0 }

// BeginCopyFlush writes the complete copies back. The driver then flushes the store, and calls finish in the shard. A
// checkpoint would cost time for every replica of the node, and cut all their write buffers short.
func (h *Host) BeginCopyFlush() (finish func()) {
	copies := h.completeCopies
	h.completeCopies = nil
	for _, flushed := range copies {
		if r := flushed.replica; r.copy == flushed {
			if r.damage.needsSave {
				h.config.DamageLog.SaveProgress(r.partition, r.getSavedProgress())
			}
			h.config.Store.WriteBackPartition(r.partition)
		}
	}
	return func() {
		for _, flushed := range copies {
			if flushed.replica.copy == flushed {
				flushed.replica.finishCopy()
			}
		}
	}
}

func (r *replica) finishCopy() {
	h := r.host
	r.copy = nil
	r.isProbed = true
	r.markDirty()
	r.stopFetcher()
	if len(r.damage.ranges) > 0 {
		r.startFetcher()
	}
	// Only a checkpoint reports a repair, and it reports none during a copy.
	h.needsCheckpoint = h.needsCheckpoint || h.damage.sequence > 0 || r.damage.isRebuilding
}
