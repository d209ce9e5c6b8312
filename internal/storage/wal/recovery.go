package wal

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	// replayReadSize is the size of sequential reads during recovery.
	replayReadSize = 256 << 10
	// maxUnreadableTailPages keeps a disk that fails as a whole from looking like a torn tail, which is truncated.
	maxUnreadableTailPages = 16
	// maxBatchBytes is the size of a batch with the largest record, without its padding.
	maxBatchBytes = batchHeaderSize + recordHeaderSize + MaxRecordSize
)

// Open creates or recovers the log in directory and calls visit for each record, in order. A record is valid only
// during its call. Open discards a torn tail, and returns ErrCorrupt if synced data is damaged, with
// medium.ErrUnreadable if that may be the cause. If it cannot tell which, it discards the batch and calls MarkAsCopy.
// Every visited record is durable when Open returns.
func Open(directory string, options Options, visit func(start id.Position, record []byte) error) (*Log, error) {
	segments := &segmentSet{
		fs:        cmp.Or[FS](options.FS, systemFS{}),
		directory: directory,
		ballast:   options.Ballast,
		reads:     cmp.Or(options.Reads, &wait.StallDetector{}),
		// The identity affects only checksums and file names, so it does not disturb the replay of a simulation.
		identity:  identity(rand.Uint64()),
		sizeLimit: int64(AlignUp(int(cmp.Or(options.SegmentSize, DefaultSegmentSize)))),
	}
	end, err := segments.recoverLog(visit, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open WAL %s: %w", directory, err), segments.closeSegments())
	}
	log := &Log{identity: segments.identity, segments: segments, batchLimit: int(min(MaxBatchSize, segments.sizeLimit)), end: end, format: formatPlain}
	if active := segments.active; active != nil && active.start == end {
		log.format = active.format // Two segments must not have one start.
	}
	log.durable.Store(uint64(end))
	return log, nil
}

func (s *segmentSet) openFiles() error {
	if err := s.fs.CreateDirectory(s.directory); err != nil {
		return err
	}
	if _, isSystem := s.fs.(systemFS); isSystem {
		disableCopyOnWrite(s.directory)
	}
	names, err := s.fs.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			s.spares = append(s.spares, name)
		}
		if name == segmentCopyName {
			if err := s.fs.Remove(s.getPath(name)); err != nil {
				return err
			}
		}
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		start, identity, format, err := parseSegmentName(name)
		if err != nil {
			return err
		}
		if len(s.live) > 0 && identity != s.identity {
			return fmt.Errorf("%w: segments %s and %s belong to different logs", ErrCorrupt, s.live[0].name, name)
		}
		opened, err := s.openSegment(start, name, format)
		if err != nil {
			return err
		}
		s.identity = identity
		s.live = append(s.live, opened)
	}
	page, err := s.readBoundsPage(names)
	if err != nil {
		return err
	}
	if len(s.live) > 0 {
		s.bounds.logBounds = s.decodeBounds(page)
		_, _, s.bounds.hasSecondPage = s.identity.findPair(page[PageSize:], boundsPosition)
	}
	if s.bounds.origin, err = s.findOrigin(page); err != nil {
		return err
	}
	// An earlier process may have renamed a file without syncing the directory.
	return s.fs.SyncDirectory(s.directory)
}

func (s *segmentSet) recoverLog(visit func(id.Position, []byte) error, options Options) (end id.Position, err error) {
	if err := s.openFiles(); err != nil || len(s.live) == 0 {
		return 0, err
	}
	end = s.live[0].start
	s.first.Store(uint64(end))
	reader := segmentReader{identity: s.identity}
	defer func() {
		if errors.Is(err, ErrCorrupt) && reader.unreadableCount > 0 {
			err = fmt.Errorf("%w: %w", err, medium.ErrUnreadable)
		}
	}()
	for _, current := range s.live {
		// A segment is created only after its predecessor is durable.
		if current.start != end {
			return 0, fmt.Errorf("%w: valid data ends at position %d, but segment %s starts at %d",
				ErrCorrupt, end, current.name, current.start)
		}
		reader.segment = current
		reader.window = nil
		reader.unreadableCount = 0
		if end, err = reader.replayBatches(visit); err != nil {
			return 0, err
		}
		current.initializedSize = current.locatePage(end)
	}
	if err := reader.checkTail(end); err != nil {
		return 0, err
	}
	if err := s.bounds.checkRange(s.live[0].start, end); err != nil {
		return 0, err
	}
	isInDoubt, err := reader.judgeLastBatch(end, s.bounds.logBounds)
	if err != nil {
		return 0, err
	}
	if s.bounds.isLost {
		s.bounds.origin = originReplaced
	} else if isInDoubt {
		s.bounds.origin = max(s.bounds.origin, originCopy)
	}
	s.active = reader.segment
	s.bounds.hasFirst.Store(s.bounds.first != unknownFirst)
	s.bounds.first = s.live[0].start
	// Only after a plain crash is it known that at most one batch follows end.
	keepsBlocks := options.KeepsBlocks && s.bounds.origin < originCopy && reader.unreadableCount == 0 && s.active.format == formatPlain
	if options.RetryWhileFull == nil {
		return end, s.prepareTail(&reader, end, keepsBlocks)
	}
	return end, options.RetryWhileFull(func() error { return s.prepareTail(&reader, end, keepsBlocks) })
}

// prepareTail makes the log durable up to end, and removes what follows. reader has replayed the newest segment.
func (s *segmentSet) prepareTail(reader *segmentReader, end id.Position, keepsBlocks bool) error {
	if err := s.limitStampedRange(end); err != nil {
		return err
	}
	if err := s.discardTail(s.active.locatePage(end), keepsBlocks); err != nil {
		return err
	}
	if end > max(s.bounds.end, s.active.start) {
		if err := s.rewriteLastBatch(reader, end); err != nil {
			return err
		}
	}
	return ignoreDiskFull(s.recordEnd(end))
}

// discardTail removes the pages from offset on, which could otherwise complete a later torn batch at the same position.
func (s *segmentSet) discardTail(offset int64, keepsBlocks bool) error {
	active := s.active
	if keepsBlocks {
		// A file system that copies on write can refuse the zeroes.
		if err := s.clearBatch(offset); !medium.IsFull(err) {
			return err
		}
	}
	active.allocatedSize, active.initializedSize, active.ballastSize = offset, offset, 0
	if err := active.file.Truncate(offset); err != nil {
		return err
	}
	return active.file.Sync()
}

// clearBatch writes zeroes over every page of the active segment that a batch at offset can have. It skips none that reads as
// zeroes, because the sync of an earlier attempt may have failed.
func (s *segmentSet) clearBatch(offset int64) error {
	active := s.active
	end := min(active.allocatedSize, offset+int64(AlignUp(maxBatchBytes)))
	for ; offset < end; offset += fillSize {
		if _, err := active.file.WriteAt(getZeroes()[:min(fillSize, end-offset)], offset); err != nil {
			return err
		}
	}
	active.initializedSize = end
	if active.allocatedSize > s.sizeLimit {
		active.ballastSize = active.allocatedSize
	}
	return active.file.Sync()
}

// segmentReader reads a segment sequentially through a window.
type segmentReader struct {
	identity    identity
	segment     *segment
	buffer      []byte
	window      []byte
	windowStart id.Position
	// unreadableCount is the number of reads of an unreadable page of the segment.
	unreadableCount int
	// lastBatchStart is the position of the last batch that replayBatches has visited.
	lastBatchStart id.Position
}

// readRange returns size bytes at position, or fewer at the end of the file.
func (r *segmentReader) readRange(position id.Position, size int) (data []byte, err error) {
	if position < r.windowStart || int(position-r.windowStart)+size > len(r.window) {
		readSize := max(size, int(min(replayReadSize, r.segment.allocatedSize)))
		if readSize > len(r.buffer) {
			r.buffer = make([]byte, readSize)
		}
		var unreadableCount int
		r.window, unreadableCount, err = r.segment.readAt(r.buffer[:readSize], position)
		if err != nil {
			return nil, err
		}
		r.windowStart = position
		r.unreadableCount += unreadableCount
	}
	data = r.window[position-r.windowStart:]
	return data[:min(size, len(data))], nil
}

// replayBatches visits the records of the segment's complete batches and returns the position after the last one.
func (r *segmentReader) replayBatches(visit func(id.Position, []byte) error) (id.Position, error) {
	start := r.segment.start
	for {
		data, err := r.readBatch(start)
		if data == nil {
			return start, err
		}
		for offset := batchHeaderSize; offset < len(data); {
			end := offset + recordHeaderSize + decodeLength(data[offset:])
			if err := visit(start+id.Position(offset), data[offset+recordHeaderSize:end:end]); err != nil {
				return 0, err
			}
			offset = end
		}
		r.lastBatchStart = start
		start += id.Position(r.segment.format.alignUp(len(data)))
	}
}

// readBatch returns the batch at start without its padding, or nil if any part of it is invalid.
func (r *segmentReader) readBatch(start id.Position) ([]byte, error) {
	header, err := r.readRange(start, batchHeaderSize)
	size, valid := r.identity.decodeBatchHeader(header, start)
	if !valid || size < batchHeaderSize || size > maxBatchBytes {
		return nil, err
	}
	data, err := r.readRange(start, size)
	if len(data) < size {
		return nil, err
	}
	for offset := batchHeaderSize; offset < size; {
		payload, valid := r.identity.decodeRecord(data[offset:], start+id.Position(offset))
		if !valid {
			return nil, nil
		}
		offset += recordHeaderSize + len(payload)
	}
	return data, nil
}

// checkTail returns ErrCorrupt if a batch header after end proves that the invalid batch at end had been synced.
func (r *segmentReader) checkTail(end id.Position) error {
	pageSize := id.Position(r.segment.format.getPageSize())
	for position := end + pageSize; ; position += pageSize {
		header, err := r.readRange(position, batchHeaderSize)
		if r.unreadableCount > maxUnreadableTailPages {
			return fmt.Errorf("%w: more than %d pages of segment %s are unreadable", ErrCorrupt, maxUnreadableTailPages, r.segment.name)
		}
		if len(header) < batchHeaderSize {
			return err
		}
		if _, valid := r.identity.decodeBatchHeader(header, position); valid {
			return fmt.Errorf("%w: invalid batch at position %d in segment %s, which was synced up to position %d",
				ErrCorrupt, end, r.segment.name, position)
		}
	}
}
