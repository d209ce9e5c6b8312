package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	// boundsName is a file whose first page starts with a record at boundsPosition: the first and the end of logBounds.
	boundsName     = "synced-bounds"
	boundsPosition = math.MaxUint64
	boundsSize     = 16
	unknownFirst   = math.MaxUint64
	// A log with stamps has two more records. Both hold two positions: the stampedRange, and on the second page 0 and an end that
	// is not synced. That end outlasts the process, and makes every commit change the file.
	stampedOffset, stampedPosition     = 128, boundsPosition - 1
	cachedEndOffset, cachedEndPosition = PageSize, boundsPosition - 2
	pairRecordSize                     = recordHeaderSize + boundsSize
)

// logBounds is a range of positions that the segments must hold. They cannot show by themselves that their last batch had
// been synced, or that the oldest or newest of them is missing.
type logBounds struct {
	first, end id.Position
	stamped    stampedRange
	// isLost is true if Open has found no valid record.
	isLost bool
}

// stampedRange is a prefix of a segment whose sectors all have durable stamps. A batch inside it is acknowledged before
// logBounds.end is synced. The zero value is empty.
type stampedRange struct{ segmentStart, end id.Position }

func (r stampedRange) containsBatch(source *segment, end id.Position) bool {
	return source.format == formatStamped && source.start == r.segmentStart && end <= r.end
}

// boundsFile stores the logBounds. An end is written only once its batch is durable. A power loss during that write leaves
// the previous end or an invalid record, which require less.
type boundsFile struct {
	hasFirst atomic.Bool
	// mutex guards the fields below.
	mutex sync.Mutex
	logBounds
	// file is nil until it could be opened.
	file      File
	page      []byte
	cachedEnd [pairRecordSize]byte
	// fileIdentity is that of file, and origin selects what the page records about it.
	fileIdentity FileIdentity
	origin       fileOrigin
}

// EnableStartCheck makes a later Open detect the loss of the oldest segment.
func (l *Log) EnableStartCheck() { l.segments.bounds.hasFirst.Store(true) }

// readBoundsPage takes the names in the directory. The checksums in the page decide whether the read has succeeded.
func (s *segmentSet) readBoundsPage(names []string) []byte {
	page := make([]byte, cachedEndOffset+pairRecordSize)
	if slices.Contains(names, boundsName) {
		if file, _, err := s.fs.OpenFile(s.getPath(boundsName)); err == nil {
			_, _ = file.ReadAt(page[:cachedEndOffset], 0)
			_, _ = file.ReadAt(page[cachedEndOffset:], cachedEndOffset)
			_ = file.Close()
		}
	}
	return page
}

// decodeBounds returns bounds that require nothing of what an invalid record holds.
func (s *segmentSet) decodeBounds(page []byte) (bounds logBounds) {
	var isValid bool
	if bounds.first, bounds.end, isValid = s.identity.decodePair(page, boundsPosition); !isValid {
		bounds.first, bounds.isLost = unknownFirst, true
	}
	bounds.stamped.segmentStart, bounds.stamped.end, _ = s.identity.decodePair(page[stampedOffset:], stampedPosition)
	_, cachedEnd, _ := s.identity.decodePair(page[cachedEndOffset:], cachedEndPosition)
	bounds.end = max(bounds.end, cachedEnd)
	return bounds
}

// decodePair returns zeroes for an invalid record.
func (i identity) decodePair(data []byte, position id.Position) (first, second id.Position, isValid bool) {
	payload, isValid := i.decodeRecord(data, position)
	if !isValid || len(payload) != boundsSize {
		return 0, 0, false
	}
	return id.Position(binary.LittleEndian.Uint64(payload)), id.Position(binary.LittleEndian.Uint64(payload[8:])), true
}

func (i identity) encodePair(data []byte, position, first, second id.Position) {
	binary.LittleEndian.PutUint64(data[recordHeaderSize:], uint64(first))
	binary.LittleEndian.PutUint64(data[recordHeaderSize+8:], uint64(second))
	i.encodeRecordHeader(data[:pairRecordSize], position)
}

// checkRange returns ErrCorrupt unless the recovered range [first, end) covers b.
func (b logBounds) checkRange(first, end id.Position) error {
	switch {
	case first > b.first:
		return fmt.Errorf("%w: the segments start at position %d, but were released only up to %d", ErrCorrupt, first, b.first)
	case end < b.end:
		return fmt.Errorf("%w: valid data ends at position %d, but was synced up to %d", ErrCorrupt, end, b.end)
	default:
		return nil
	}
}

// saveBoundsLocked writes and syncs the record.
func (s *segmentSet) saveBoundsLocked() error {
	b := &s.bounds
	if b.file == nil {
		file, _, err := s.fs.OpenFile(s.getPath(boundsName))
		if err != nil {
			return err
		}
		b.fileIdentity, err = s.fs.IdentifyFile(s.getPath(boundsName))
		if err == nil {
			err = s.fs.SyncDirectory(s.directory)
		}
		if err != nil {
			return errors.Join(err, file.Close())
		}
		b.file, b.page = file, AllocateAligned(PageSize)
	}
	first := id.Position(unknownFirst)
	if b.hasFirst.Load() {
		first = b.first
	}
	clear(b.page)
	s.identity.encodePair(b.page, boundsPosition, first, b.end)
	if b.stamped.end != 0 {
		s.identity.encodePair(b.page[stampedOffset:], stampedPosition, b.stamped.segmentStart, b.stamped.end)
	}
	b.encodeOriginLocked()
	if _, err := b.file.WriteAt(b.page, 0); err != nil {
		return err
	}
	return b.file.Sync()
}

// trySaveBoundsLocked is saveBoundsLocked, except that a disk that has no space for the file does not stop the log. An older
// record stays true.
func (s *segmentSet) trySaveBoundsLocked() error {
	err := classifyAllocationError(s.saveBoundsLocked())
	if errors.Is(err, ErrDiskFull) {
		s.bounds.stamped = stampedRange{}
		return nil
	}
	return err
}

// recordEnd follows the sync of a batch, and precedes its acknowledgement.
func (s *segmentSet) recordEnd(end id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.end = end
	if b.stamped.containsBatch(s.active, end) {
		s.identity.encodePair(b.cachedEnd[:], cachedEndPosition, 0, end)
		if _, err := b.file.WriteCached(b.cachedEnd[:], cachedEndOffset); !medium.IsFull(err) {
			return err
		}
	}
	return s.syncEndLocked()
}

// syncEnd is recordEnd with a sync in any case.
func (s *segmentSet) syncEnd(end id.Position) error {
	s.bounds.mutex.Lock()
	defer s.bounds.mutex.Unlock()
	s.bounds.end = end
	return s.syncEndLocked()
}

func (s *segmentSet) syncEndLocked() error {
	if active := s.active; active.format == formatStamped {
		size := active.getStampedSize() / PageSize * int64(active.format.getPageSize())
		s.bounds.stamped = stampedRange{active.start, active.start + id.Position(size)}
	}
	return s.trySaveBoundsLocked()
}

// limitStampedRange precedes the truncation of the active segment at end, whose missing sectors the next Open would take for
// destroyed ones. It also saves a doubt about the discarded batch, whose evidence the truncation removes.
func (s *segmentSet) limitStampedRange(end id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isLost && b.origin == originCopy {
		b.stamped = stampedRange{}
		return s.trySaveBoundsLocked()
	}
	if !b.stamped.containsBatch(s.active, end+1) {
		return nil
	}
	b.stamped.end = end
	return s.trySaveBoundsLocked()
}

// recordFirst precedes the release of the segments before first. It removes the file if it lacks the space or a
// descriptor to write it.
func (s *segmentSet) recordFirst(first id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.first = max(b.first, first)
	if err := classifyAllocationError(s.saveBoundsLocked()); !errors.Is(err, ErrDiskFull) {
		return err
	}
	b.stamped = stampedRange{}
	_ = b.closeFileLocked() // Its content is not needed.
	if err := s.fs.Remove(s.getPath(boundsName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.syncDirectory()
}

func (b *boundsFile) closeFileLocked() (err error) {
	if b.file != nil {
		err, b.file = b.file.Close(), nil
	}
	return err
}
