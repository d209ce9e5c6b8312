package runengine

import (
	"bytes"
	"iter"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// A copy takes the extents of the base run as they are stored, each with an overlay of the newer rows in its range.

// overlaySequence is the run that takes the overlays of all chunks, so that a copy adds no run for each. A chunk has
// removed its range from every run, and each later commit has a higher sequence.
const overlaySequence = baseSequence + 1

// baseExtent implements engine.BaseExtent.
type baseExtent struct {
	segment
	cursor *runCursor
}

// IterateExtents implements engine.BaseCursor.
func (c *runCursor) IterateExtents(maxBytes int64) iter.Seq[engine.BaseExtent] {
	return func(yield func(engine.BaseExtent) bool) {
		for index := 0; c.isBase && index < len(c.segments) && maxBytes > 0; index++ {
			if !yield(baseExtent{c.segments[index], c}) {
				return
			}
			clipped, _ := c.segments[index].clipTo(c.keyRange)
			maxBytes -= clipped.sizeBytes
		}
	}
}

func (b baseExtent) GetRange() keys.Range { return b.Range }
func (b baseExtent) GetSize() int64       { return b.extent.GetSize() }

func (b baseExtent) IsWhole(horizon partition.Horizon) bool {
	index, visible := b.extent.index, b.Intersect(b.cursor.keyRange)
	// The receiver knows only the horizon of the entries that it has applied itself.
	mayHaveExpired := index.Expiry != nil && len(horizon)+len(b.cursor.horizon) > 0
	return bytes.Equal(visible.Start, index.Range.Start) && bytes.Equal(visible.End, index.Range.End) && !mayHaveExpired
}

func (b baseExtent) MeasureNewerBytes(keyRange keys.Range) (byteCount int64) {
	runs := b.cursor.pinned.runs
	for index := range runs[:len(runs)-1] {
		for _, member := range runs[index].findSegments(keyRange) {
			clipped, _ := member.clipTo(keyRange)
			byteCount += clipped.sizeBytes
		}
	}
	return byteCount
}

func (b baseExtent) ReadPortable(allocate func(sizeBytes int) []byte) []byte {
	stored := b.extent
	start := int(stored.offset % wal.PageSize)
	end := start + int(stored.GetSize())
	// One further page is for the alignment, and one for the trailer.
	buffer := wal.AlignBuffer(allocate(wal.AlignUp(end) + 2*wal.PageSize))
	if b.cursor.engine.readPages(stored.file, buffer[:wal.AlignUp(end)], stored.offset-int64(start), end) != nil {
		return nil
	}
	portable := run.AppendTrailer(buffer[start:end], stored.Descriptor)
	if run.VerifyBase(portable, b.Range) != nil {
		return nil
	}
	return portable
}

func (b baseExtent) ReviewDelete(key []byte) (hiddenBytes int64, isNeeded bool) {
	return reviewRow(&partition.Mutation{Operation: partition.OperationDelete, Key: key}, []sortedRun{{segments: []segment{b.segment}}})
}

// writeChunkExtents stores a portable extent, or both parts of a stack.
func (w *extentWriter) writeChunkExtents(plan outputPlan, chunk []byte) (base, overlay []segment, err error) {
	baseBytes, overlayBytes := run.SplitStack(chunk)
	if baseBytes == nil {
		baseBytes = chunk
	}
	plan.expectedBytes = int64(len(baseBytes))
	if base, err = w.writePortable(plan, baseBytes); err == nil && len(overlayBytes) > 0 {
		plan.expectedBytes = int64(len(overlayBytes))
		overlay, err = w.writePortable(plan, overlayBytes)
	}
	return base, overlay, err
}

// insertOverlayLocked adds overlay, which may be empty, to the next runs of p.
func insertOverlayLocked(p *partitionState, runs []sortedRun, overlay []segment) []sortedRun {
	if len(overlay) > 0 {
		p.lastSequence = max(p.lastSequence, overlaySequence)
		addOwnerLocked(p, overlay)
	}
	return insertSegments(runs, overlaySequence, overlay)
}
