package runengine

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	// The reads of a cursor double in size between these limits. Each has at least one block.
	minWindowBytes, maxWindowBytes = 16 << 10, 128 << 10
	// chunkWindowBytes replaces both for the overlay of a chunk, which waits for the reads of all runs in turn.
	chunkWindowBytes = 512 << 10
	// maxTransferBytes bounds the bytes that a driver's loop decodes for one read.
	maxTransferBytes = 64 << 10
)

// readPurpose tells whose read a cursor serves.
type readPurpose int

const (
	readForQuery readPurpose = iota
	readForSnapshot
	readForMerge
)

// runCursor reads one run. It implements engine.Cursor, and is its own partition.DiskRead.
type runCursor struct {
	engine      *Engine
	partitionID id.Partition
	// pinned is nil if the caller has pinned the version.
	pinned    *version
	horizon   partition.Horizon
	purpose   readPurpose
	keyRange  keys.Range
	isReverse bool
	// absentItemCount is that of the partition if the query is of one item, and otherwise nil.
	absentItemCount *atomic.Int64
	// isExtra is true until the first read if the query also has a cursor of a newer run.
	isExtra bool
	// output is the builder of a merge if this is its oldest input, and otherwise nil.
	output *run.Builder
	// segments have not been opened.
	segments []segment

	// The blocks [firstBlock, endBlock) of extent are unread, and hold the keys of clipped.
	extent               *extent
	file                 *dataFile
	clipped              keys.Range
	firstBlock, endBlock int

	// buffer is for the pages from windowOffset of the file. Its bytes [dataStart, dataEnd) hold the blocks [windowFirst, windowEnd).
	buffer                 []byte
	windowOffset           int64
	dataStart, dataEnd     int
	windowFirst, windowEnd int
	windowBytes            int
	isWindowRead           bool
	// decoder is nil before the first block. Most queries close it in the same step, so the next one finds its memory in the
	// processor's cache.
	decoder *run.BlockDecoder
	// isInBlock is true while the decoder has a further slice of the next block.
	isInBlock bool
	// decodedBytes is the size of the largest block that admitBlock has announced.
	decodedBytes int
	// transferStart is the position in buffer at which the running transfer begins.
	transferStart int
	// needsExecute is set after a transfer has failed.
	needsExecute bool
	// isSuspect is set after a failed read or a bad checksum. The window then has one block.
	isSuspect bool
	err       error

	// deletedRange spans the deleteCount deletes that a query's cursor has returned.
	deleteCount  int
	deletedRange keys.Range
}

var cursorPool, decoderPool sync.Pool

// AppendCursors implements engine.Engine.
func (e *Engine) AppendCursors(cursors []engine.Cursor, partitionID id.Partition, query *partition.Query) []engine.Cursor {
	return e.appendPinnedCursors(cursors, partitionID, query, readForQuery)
}

// OpenSnapshot implements engine.Engine. It does not block.
func (e *Engine) OpenSnapshot(partitionID id.Partition, query *partition.Query) []engine.Cursor {
	cursors := e.appendPinnedCursors(nil, partitionID, query, readForSnapshot)
	if query.Base != nil && e.EstimateSize(partitionID, query.Range) <= 2*uint64(query.ByteLimit) {
		for _, cursor := range cursors {
			cursor.(*runCursor).windowBytes = chunkWindowBytes
		}
	}
	if query.VerifyFiles {
		cursors = append(cursors, &fileVerifier{engine: e, partitionID: partitionID})
	}
	return cursors
}

func (e *Engine) appendPinnedCursors(cursors []engine.Cursor, partitionID id.Partition, query *partition.Query, purpose readPurpose) []engine.Cursor {
	e.mutex.Lock()
	p := e.partitions[partitionID]
	if p == nil || query.End != nil && query.IsEmpty() {
		e.mutex.Unlock()
		return cursors
	}
	pinned := p.current
	pinned.referenceCount.Add(1)
	if purpose == readForQuery {
		if p.policy.queryCount++; p.policy.queryCount%reviewQueryCount == 0 {
			e.merges.requestReviewLocked(p)
		}
		e.statistics.selectQueryCounters(query.Range).queryCount.Add(1)
	}
	e.mutex.Unlock()
	defer e.releaseVersion(pinned)
	lookup, firstCursor := run.MakeLookup(query.Range), len(cursors)
	pinned.prefetchFilters(&lookup)
	for index := range pinned.runs {
		segments := pinned.runs[index].findCandidates(query.Range, &lookup)
		if !pinned.needsRead(segments, &lookup) {
			continue
		}
		cursor := e.newCursor(partitionID, segments, query.Range, purpose)
		cursor.isReverse, cursor.isExtra = query.Reverse, len(cursors) > firstCursor
		if lookup.IsOneItem() {
			cursor.absentItemCount = pinned.absentItemCount
		}
		cursor.horizon = pinned.horizon
		cursor.pinned = pinned
		pinned.referenceCount.Add(1)
		cursors = append(cursors, cursor)
	}
	return cursors
}

func (e *Engine) newCursor(partitionID id.Partition, segments []segment, keyRange keys.Range, purpose readPurpose) *runCursor {
	c, _ := cursorPool.Get().(*runCursor)
	if c == nil {
		c = &runCursor{}
	}
	c.engine, c.partitionID, c.segments, c.keyRange, c.purpose = e, partitionID, segments, keyRange, purpose
	c.windowBytes = minWindowBytes
	if purpose == readForMerge {
		c.windowBytes = maxWindowBytes
	}
	return c
}

// Close implements engine.Cursor.
func (c *runCursor) Close() {
	if c.deleteCount > c.engine.options.Tuning.MaxScannedDeletes {
		c.engine.merges.requestRangeMerge(c.partitionID, c.deletedRange)
	}
	if c.pinned != nil {
		c.engine.releaseVersion(c.pinned)
	}
	c.engine.buffers.releaseBuffer(c.buffer)
	if c.decoder != nil {
		c.decoder.Reset()
		decoderPool.Put(c.decoder)
	}
	*c = runCursor{}
	cursorPool.Put(c)
}

// ReadRows implements engine.Cursor.
func (c *runCursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	for c.err == nil {
		if c.firstBlock == c.endBlock {
			if len(c.segments) == 0 {
				break
			}
			if c.openSegment().isUnreadable {
				c.firstBlock = c.endBlock
				continue
			}
		}
		blockNumber := c.firstBlock
		if c.isReverse {
			blockNumber = c.endBlock - 1
		}
		if blockNumber < c.windowFirst || blockNumber >= c.windowEnd {
			c.planWindow(blockNumber, c.windowBytes)
			c.windowBytes = max(min(2*c.windowBytes, maxWindowBytes), c.windowBytes)
		}
		if !c.isWindowRead || !c.admitBlock(blockNumber) {
			return nil, c, nil
		}
		rows, err := c.decodeBlock(blockNumber)
		if err != nil {
			c.suspectBlock()
			return nil, c, nil
		}
		switch {
		case c.isInBlock:
		case c.isReverse:
			c.endBlock--
		default:
			c.firstBlock++
		}
		if c.isReverse {
			slices.Reverse(rows)
		}
		if len(rows) > 0 {
			c.deleteExpiredRows(rows)
			c.countDeletes(rows)
			return rows, nil, nil
		}
		if c.absentItemCount != nil {
			c.absentItemCount.Add(1)
		}
	}
	return nil, nil, c.err
}

func (c *runCursor) openSegment() (opened *segment) {
	if last := len(c.segments) - 1; c.isReverse {
		opened, c.segments = &c.segments[last], c.segments[:last]
	} else {
		opened, c.segments = &c.segments[0], c.segments[1:]
	}
	// Range deletions leave many segments of one extent, and a read for each would take most of the time of a merge or scan.
	if opened.extent != c.extent {
		c.windowFirst, c.windowEnd = 0, 0
	}
	c.extent, c.file = opened.extent, opened.extent.file
	c.clipped = c.keyRange
	if c.keyRange.End != nil {
		c.clipped = c.keyRange.Intersect(opened.Range)
	}
	c.firstBlock, c.endBlock = c.extent.index.FindBlocks(c.clipped)
	return opened
}

// findWindowLimit returns the end of the unread blocks, with those of the following segments as far as they have no gap of a
// whole block and end within maxBytes of blockNumber.
func (c *runCursor) findWindowLimit(blockNumber, maxBytes int) (endBlock int) {
	index := c.extent.index
	endBlock = c.endBlock
	for _, next := range c.segments {
		if next.extent != c.extent || next.isUnreadable || index.GetBlockOffset(endBlock)-index.GetBlockOffset(blockNumber) >= int64(maxBytes) {
			break
		}
		first, end := index.FindBlocks(next.Intersect(c.keyRange))
		if first > endBlock {
			break
		}
		endBlock = end
	}
	return endBlock
}

// planWindow selects blockNumber and the unread blocks after it that fit in maxBytes.
func (c *runCursor) planWindow(blockNumber, maxBytes int) {
	index := c.extent.index
	first, end := blockNumber, blockNumber+1
	for c.isReverse && first > c.firstBlock && index.GetBlockOffset(end)-index.GetBlockOffset(first-1) <= int64(maxBytes) {
		first--
	}
	if !c.isReverse {
		limit := c.findWindowLimit(blockNumber, maxBytes)
		for end < limit && index.GetBlockOffset(end+1)-index.GetBlockOffset(first) <= int64(maxBytes) {
			end++
		}
	}
	c.windowFirst, c.windowEnd, c.isWindowRead = first, end, false
	c.windowOffset = (c.extent.offset + index.GetBlockOffset(first)) &^ (wal.PageSize - 1)
	c.dataStart, c.dataEnd = c.locateBlock(first), c.locateBlock(end)
	c.buffer = c.engine.buffers.resizeBuffer(c.buffer, wal.AlignUp(c.dataEnd))
}

// locateBlock returns the position of a block in the buffer.
func (c *runCursor) locateBlock(blockNumber int) int {
	return int(c.extent.offset + c.extent.index.GetBlockOffset(blockNumber) - c.windowOffset)
}

// getBlock reads no index entry for a window of one block, because the wait for the disk has evicted it from the processor's cache.
func (c *runCursor) getBlock(blockNumber int) []byte {
	if c.windowEnd == c.windowFirst+1 {
		return c.buffer[c.dataStart:c.dataEnd]
	}
	return c.buffer[c.locateBlock(blockNumber):c.locateBlock(blockNumber+1)]
}

// admitBlock returns false once before a query decompresses a large block. The cursor then names an empty read, so that
// the query can compare GetBufferBytes with its limit.
func (c *runCursor) admitBlock(blockNumber int) bool {
	if c.purpose != readForQuery {
		return true
	}
	byteCount := run.MeasureDecodedBytes(c.getBlock(blockNumber))
	if byteCount <= max(c.decodedBytes, engine.LargeBufferBytes) {
		return true
	}
	c.decodedBytes = byteCount
	return false
}

// decodeBlock returns the next slice of a block.
func (c *runCursor) decodeBlock(blockNumber int) (rows []partition.Mutation, err error) {
	if c.decoder == nil {
		if c.decoder, _ = decoderPool.Get().(*run.BlockDecoder); c.decoder == nil {
			c.decoder = &run.BlockDecoder{}
		}
	}
	if c.isInBlock {
		rows, err = c.decoder.DecodeSlice()
	} else {
		block := c.getBlock(blockNumber)
		bounds := run.Bounds{Start: c.clipped.Start, End: c.clipped.End, IsOneKey: c.clipped.End == nil, IsReverse: c.isReverse}
		if rows, err = c.decoder.DecodeBlock(c.extent.index, blockNumber, block, bounds); c.output != nil && err == nil {
			c.output.OfferBlock(c.decoder, block)
		}
	}
	if err == nil {
		c.isInBlock = c.decoder.HasSlice()
	}
	return rows, err
}

// suspectBlock makes the next read a careful one of the next block alone.
func (c *runCursor) suspectBlock() {
	blockNumber := c.firstBlock
	if c.isReverse {
		blockNumber = c.endBlock - 1
	}
	c.planWindow(blockNumber, 0)
	c.isSuspect = true
}

func (c *runCursor) countDeletes(rows []partition.Mutation) {
	if c.purpose != readForQuery || c.extent.index.DeleteCount == 0 || c.keyRange.End == nil {
		return
	}
	count := 0
	for index := range rows {
		if rows[index].Operation == partition.OperationDelete {
			count++
		}
	}
	// Scattered deletes cost a scan little, and a merge of their range would cost much.
	if count <= len(rows)/2 {
		return
	}
	low, high := rows[0].Key, rows[len(rows)-1].Key
	if c.isReverse {
		low, high = high, low
	}
	if c.deleteCount == 0 || c.isReverse {
		c.deletedRange.Start = append(c.deletedRange.Start[:0], low...)
	}
	if c.deleteCount == 0 || !c.isReverse {
		c.deletedRange.End = append(append(c.deletedRange.End[:0], high...), 0)
	}
	c.deleteCount += count
}

// GetBufferBytes implements partition.DiskRead.
func (c *runCursor) GetBufferBytes() int {
	if c.buffer == nil {
		return 0
	}
	return len(c.buffer) + c.decodedBytes
}

// BeginTransfer implements partition.DiskRead.
func (c *runCursor) BeginTransfer() (partition.Transfer, bool) {
	if c.isWindowRead || c.isSuspect || c.needsExecute || len(c.buffer) > maxTransferBytes {
		return partition.Transfer{}, false
	}
	handle := c.engine.files.tryAcquireHandle(c.file)
	direct, isDirect := handle.(wal.DirectFile)
	if !isDirect {
		if handle != nil {
			c.engine.files.releaseHandle(c.file)
		}
		return partition.Transfer{}, false
	}
	c.engine.reads.BeginOperation()
	// Whole pages would nearly double the bytes of a typical read.
	mask := direct.ReadAlignment - 1
	c.transferStart = c.dataStart &^ mask
	buffer := c.buffer[c.transferStart : (c.dataEnd+mask)&^mask]
	return partition.Transfer{Descriptor: direct.Descriptor, Offset: c.windowOffset + int64(c.transferStart), Buffer: buffer}, true
}

// FinishTransfer implements partition.DiskRead.
func (c *runCursor) FinishTransfer(byteCount int) {
	c.engine.reads.EndOperation()
	c.engine.files.releaseHandle(c.file)
	// Most failures only mean that the submission would have had to wait.
	if c.needsExecute = c.transferStart+byteCount < c.dataEnd; !c.needsExecute {
		c.finishRead(true)
	}
}

func (c *runCursor) finishRead(isComplete bool) {
	if c.purpose == readForQuery {
		c.engine.statistics.selectQueryCounters(c.keyRange).readCount.Add(1)
		if c.isExtra {
			c.isExtra = false
			c.extent.extraReadCount.Add(1)
		}
	}
	c.isWindowRead = isComplete
	if !isComplete {
		c.suspectBlock()
	}
}

// Execute implements partition.DiskRead.
func (c *runCursor) Execute() {
	if c.isWindowRead {
		return // The read is that of admitBlock.
	}
	if !c.isSuspect {
		c.finishRead(c.readWindow() == nil)
		return
	}
	c.isSuspect = false
	wasInBlock := c.isInBlock
	cause, err := c.verifyBlock(c.windowFirst)
	c.isWindowRead = true
	if err == nil && cause != nil {
		err = c.reportBadBlocks(cause)
	} else if err == nil && wasInBlock {
		err = engine.ErrStale // The cursor would repeat the earlier slices.
	}
	c.err = err
}

func (c *runCursor) readWindow() error {
	return c.engine.readPages(c.file, c.buffer, c.windowOffset, c.dataEnd)
}

// verifyBlock reads one block into the window. It returns the cause if the block is damaged.
func (c *runCursor) verifyBlock(blockNumber int) (cause, err error) {
	c.planWindow(blockNumber, 0)
	return c.engine.confirmDamage(c.file, func() error {
		if err := c.readWindow(); err != nil {
			return err
		}
		for c.isInBlock = false; ; {
			if _, err := c.decodeBlock(blockNumber); err != nil || !c.isInBlock {
				return err
			}
		}
	})
}

// reportBadBlocks reports the damaged block of the window together with the neighbours that have the same kind of damage,
// so that a truncated or unreadable file is not discovered one block at a time.
func (c *runCursor) reportBadBlocks(cause error) error {
	index := c.extent.index
	c.engine.markDamaged(c.file, cause)
	isUnreadable := medium.IsMediumError(cause)
	isDamaged := func(blockNumber int) bool {
		cause, _ := c.verifyBlock(blockNumber)
		return cause != nil && medium.IsMediumError(cause) == isUnreadable
	}
	first, last := c.windowFirst, c.windowFirst
	for first > 0 && isDamaged(first-1) {
		first--
	}
	for last+1 < index.CountBlocks() && isDamaged(last+1) {
		last++
	}
	damaged := keys.Range{Start: index.GetBlockRange(first).Start, End: index.GetBlockRange(last).End}
	if isUnreadable {
		c.engine.retrier.markUnreadable(c.partitionID, c.extent, damaged)
	} else {
		c.engine.removeDamage(c.partitionID, c.extent, keys.RangeSet{damaged})
	}
	return engine.ErrStale
}

// readPages fills at least minBytes of buffer.
func (e *Engine) readPages(file *dataFile, buffer []byte, offset int64, minBytes int) error {
	return e.files.useHandle(file, func(handle wal.File) error { return e.readHandle(handle, buffer, offset, minBytes) })
}

func (e *Engine) readHandle(handle wal.File, buffer []byte, offset int64, minBytes int) error {
	e.reads.BeginOperation()
	defer e.reads.EndOperation()
	count, err := handle.ReadAt(buffer, offset)
	switch {
	case count >= minBytes:
		return nil
	// After a short direct read, the attempt to read the rest is not aligned.
	case errors.Is(err, io.EOF) || count%wal.PageSize != 0 && !medium.IsMediumError(err):
		return fmt.Errorf("%w: the file ends at offset %d", run.ErrInvalid, offset+int64(count))
	default:
		return err
	}
}
