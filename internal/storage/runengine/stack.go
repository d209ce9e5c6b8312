package runengine

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// A copy takes the blocks of the oldest runs as they are stored: for each run a whole extent if it can, and otherwise a slice.
// The receiver keeps these layers apart, so it has the runs of its source. journal/slices-in-copies.md has the measurements.

const (
	// Rows below 1/minBaseDivisor of a chunk are encoded again, and a smaller extent is sliced together with its neighbours.
	minBaseDivisor = 32
	// The newest runs join the overlay while each has fewer than minLayerBlocks in the chunk. A slice encodes two anyway.
	minLayerBlocks = 8
	// sliceWindowBytes is the size of the reads for a slice, which stay in the processor's cache.
	sliceWindowBytes = 240 << 10
	// A read of a whole extent has at most extentReadBytes, because the reads and syncs of requests can queue behind it.
	extentReadBytes = 512 << 10
	// blocksPerStep is engine.RowsPerStep for a slice.
	blocksPerStep = 8
)

// chunkBase implements engine.Base.
type chunkBase struct {
	engine   *Engine
	keyRange keys.Range
	horizon  partition.Horizon
	// runs is newest first, and has only the segments that overlap keyRange.
	runs      []sortedRun
	sizeBytes int64
}

// PlanBase implements engine.BaseCursor.
func (c *runCursor) PlanBase(cursors []engine.Cursor, limits engine.BaseLimits) engine.Base {
	b := &chunkBase{engine: c.engine, runs: make([]sortedRun, len(cursors))}
	for index, cursor := range cursors {
		source := cursor.(*runCursor)
		b.keyRange, b.horizon, b.runs[index].segments = source.keyRange, source.horizon, source.segments
	}
	queryEnd := b.keyRange.End
	if !b.selectEnd(limits) || b.sizeBytes < limits.UsualBytes/minBaseDivisor && bytes.Equal(b.keyRange.End, queryEnd) {
		return nil
	}
	b.runs = b.runs[max(len(b.runs)-limits.MaxLayerCount, 0):]
	for len(b.runs) > 1 && b.runs[0].countBlocks(b.keyRange) < minLayerBlocks {
		b.runs = b.runs[1:]
	}
	if slices.ContainsFunc(b.runs, func(stored sortedRun) bool { return stored.hasUnreadable }) {
		return nil
	}
	return b
}

// selectEnd ends the chunk with the first extent of the oldest run if that fits. Otherwise it ends the chunk where the next
// one can begin with a whole extent, or at its size. It returns false if single blocks are too large.
func (b *chunkBase) selectEnd(limits engine.BaseLimits) bool {
	const maxAttemptCount = 4
	end := b.keyRange.End
	for index := range b.runs {
		end = b.runs[index].findEnd(keys.Range{Start: b.keyRange.Start, End: end}, limits.MaxBytes)
	}
	oldest := &b.runs[len(b.runs)-1]
	for index, member := range oldest.findSegments(keys.Range{Start: b.keyRange.Start, End: end}) {
		if !member.isWholeIn(b.keyRange) || member.sizeBytes < limits.UsualBytes/minBaseDivisor {
			continue
		}
		if index > 0 {
			end = member.Start
		} else if len(oldest.segments) > 1 && bytes.Compare(member.End, end) < 0 {
			end = member.End
		}
		break
	}
	for range maxAttemptCount {
		largest := b.clipRuns(end)
		if b.sizeBytes <= limits.MaxBytes {
			return true
		}
		end = largest.findEnd(b.keyRange, largest.measureRange(b.keyRange)*limits.UsualBytes/b.sizeBytes)
	}
	return false
}

// clipRuns returns the run with the most bytes before end.
func (b *chunkBase) clipRuns(end []byte) (largest *sortedRun) {
	b.keyRange.End, b.sizeBytes = end, 0
	var largestBytes int64
	for index := range b.runs {
		b.runs[index] = makeRun(0, b.runs[index].findSegments(b.keyRange))
		sizeBytes := b.runs[index].measureRange(b.keyRange)
		if b.sizeBytes += sizeBytes; sizeBytes >= largestBytes {
			largest, largestBytes = &b.runs[index], sizeBytes
		}
	}
	return largest
}

// findEnd returns the end of the part of keyRange in which r has about maxBytes, and at least one block.
func (r *sortedRun) findEnd(keyRange keys.Range, maxBytes int64) []byte {
	for _, member := range r.findSegments(keyRange) {
		clipped, _ := member.clipTo(keyRange)
		if clipped.sizeBytes <= maxBytes {
			maxBytes -= clipped.sizeBytes
			continue
		}
		index := clipped.extent.index
		first, end := index.FindBlocks(clipped.Range)
		blockBytes := (index.GetBlockOffset(end) - index.GetBlockOffset(first)) * maxBytes / clipped.sizeBytes
		count := sort.Search(end-first, func(count int) bool {
			return index.GetBlockOffset(first+count+1)-index.GetBlockOffset(first) > blockBytes
		})
		return clipped.Intersect(index.GetBlockRange(first + max(count-1, 0))).End
	}
	return keyRange.End
}

func (r *sortedRun) countBlocks(keyRange keys.Range) (count int) {
	for _, member := range r.segments {
		first, end := member.extent.index.FindBlocks(member.Intersect(keyRange))
		count += end - first
	}
	return count
}

// isWholeIn is false if the extent has a row outside keyRange, or one that a range deletion has removed.
func (s segment) isWholeIn(keyRange keys.Range) bool {
	visible, stored := s.Intersect(keyRange), s.extent.index.Range
	return bytes.Equal(visible.Start, stored.Start) && bytes.Equal(visible.End, stored.End)
}

func (b *chunkBase) GetEnd() []byte    { return b.keyRange.End }
func (b *chunkBase) CountCursors() int { return len(b.runs) }
func (b *chunkBase) GetSize() int64    { return b.sizeBytes }

func (b *chunkBase) ReviewDelete(key []byte) (hiddenBytes int64, isNeeded bool) {
	return reviewRow(&partition.Mutation{Operation: partition.OperationDelete, Key: key}, b.runs)
}

func (b *chunkBase) ReadLayers(horizon partition.Horizon, allocate func(sizeBytes int) []byte) []byte {
	// The receiver knows only the horizon of the entries that it has applied itself.
	horizons := slices.DeleteFunc([]partition.Horizon{horizon, b.horizon}, func(bounds partition.Horizon) bool { return len(bounds) == 0 })
	b.engine.merges.recordCopy()
	base := allocate(int(b.sizeBytes) + readMarginBytes)[:0]
	for _, stored := range slices.Backward(b.runs) {
		if len(stored.segments) == 0 {
			continue
		}
		olderBytes, first := len(base), stored.segments[0]
		var err error
		if index := first.extent.index; len(stored.segments) == 1 && first.isWholeIn(b.keyRange) &&
			(olderBytes > 0 || index.DeleteCount == 0) && (index.Expiry == nil || len(horizons) == 0) {
			base, err = b.appendExtent(base, first.extent)
		} else {
			base, err = b.appendSlice(base, stored.segments, horizons)
		}
		if err != nil {
			return nil
		}
		if olderBytes > 0 && len(base) > olderBytes {
			base = run.AppendStackTrailer(base, olderBytes)
		}
	}
	return base
}

// readMarginBytes has a page for the alignment of the memory, one for each end of an extent, and one for the trailers.
const readMarginBytes = 4 * wal.PageSize

func (b *chunkBase) appendExtent(base []byte, stored *extent) ([]byte, error) {
	start := int(stored.offset % wal.PageSize)
	end := start + int(stored.GetSize())
	base = slices.Grow(base, int(stored.GetSize())+readMarginBytes)
	buffer := wal.AlignBuffer(base[len(base):cap(base)])
	for offset := 0; offset < end; offset += extentReadBytes {
		b.engine.common.AwaitCopyStep()
		count := min(end-offset, extentReadBytes)
		if err := b.engine.readPages(stored.file, buffer[offset:][:wal.AlignUp(count)], stored.offset-int64(start-offset), count); err != nil {
			return nil, err
		}
	}
	portable, olderBytes := run.AppendTrailer(buffer[start:end], stored.Descriptor), len(base)
	if olderBytes == 0 {
		base = portable
	} else {
		base = append(base, portable...)
	}
	_, err := run.VerifyChecksums(base[olderBytes:], b.keyRange, b.engine.common.AwaitCopyStep)
	return base, err
}

var slicerPool = sync.Pool{New: func() any { return &run.Slicer{} }}

func (b *chunkBase) appendSlice(base []byte, segments []segment, horizons []partition.Horizon) ([]byte, error) {
	e := b.engine
	slicer := slicerPool.Get().(*run.Slicer)
	slicer.Reset(base, e.lastSalt.Add(1<<20), len(base) == 0, horizons)
	// The cursor only plans and holds the reads.
	c := e.newCursor(0, segments, b.keyRange, readForSnapshot)
	defer c.Close()
	for len(c.segments) > 0 {
		c.openSegment()
		index := c.extent.index
		startsInRange, endsInRange := bytes.Equal(c.clipped.Start, index.Range.Start), bytes.Equal(c.clipped.End, index.Range.End)
		for blockNumber := c.firstBlock; blockNumber < c.endBlock; blockNumber++ {
			if blockNumber%blocksPerStep == 0 {
				e.common.AwaitCopyStep()
			}
			if blockNumber < c.windowFirst || blockNumber >= c.windowEnd {
				c.planWindow(blockNumber, sliceWindowBytes)
				if err := c.readWindow(); err != nil {
					return nil, err
				}
			}
			isInRange := (startsInRange || blockNumber > c.firstBlock) && (endsInRange || blockNumber < c.endBlock-1)
			if err := slicer.AddBlock(index, blockNumber, c.getBlock(blockNumber), c.clipped, isInRange); err != nil {
				return nil, err
			}
		}
	}
	defer slicerPool.Put(slicer)
	return slicer.Finish(), nil
}

// writeChunkExtents stores a portable extent, or the layers of a stack.
func (w *extentWriter) writeChunkExtents(plan outputPlan, chunk []byte) (base []segment, overlays [][]segment, err error) {
	w.onWrite = func(int) { w.engine.common.AwaitCopyStep() }
	defer func() { w.onWrite = nil }()
	var written [][]segment
	for _, layer := range run.ListLayers(chunk) {
		plan.expectedBytes = int64(len(layer))
		segments, err := w.writePortable(plan, layer)
		if err != nil {
			return nil, nil, err
		}
		written = append(written, segments)
	}
	return written[0], written[1:], nil
}

// insertOverlaysLocked adds the further layers of a chunk to the next runs of p. All chunks share the runs that follow the
// base run, so that a copy adds none for each. A chunk has removed its range from every run, and each later commit has a
// higher sequence.
func insertOverlaysLocked(p *partitionState, runs []sortedRun, overlays [][]segment) []sortedRun {
	sequence := uint64(baseSequence)
	for _, overlay := range overlays {
		sequence++
		addOwnerLocked(p, overlay)
		runs = insertSegments(runs, sequence, overlay)
	}
	p.lastSequence = max(p.lastSequence, sequence)
	if p.policy.isCopying {
		p.policy.overlaySequence = max(p.policy.overlaySequence, sequence)
	}
	return runs
}
