package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// boundsName is a file of one or two pages of equal sectors, so that a power loss which destroys one costs no record. Each
	// starts with a record at boundsPosition: the first and the end of logBounds. Release 0.4.0 uses only the first sector.
	boundsName     = "synced-bounds"
	boundsPosition = math.MaxUint64
	boundsSize     = 16
	unknownFirst   = math.MaxUint64
	// Two more records hold two positions each: the stampedRange, even if it is empty, and from release 0.5.0, on the second page,
	// 0 and an end that was not synced.
	stampedOffset, stampedPosition     = 128, boundsPosition - 1
	cachedEndOffset, cachedEndPosition = PageSize, boundsPosition - 2
	pairRecordSize                     = recordHeaderSize + boundsSize
)

// logBounds is a range of positions that the segments must hold. They cannot show by themselves that their last batch had
// been synced, or that the oldest or newest of them is missing.
type logBounds struct {
	first, end id.Position
	stamped    stampedRange
	// isLost is true if Open has found no valid record. One is durable before the first segment exists, so that is damage.
	isLost bool
	// hasStampedRecord is false if release 0.4.0 has written the file, or after damage.
	hasStampedRecord bool
}

// isDamaged reports whether a record is missing that was durable before newest was created.
func (b logBounds) isDamaged(newest *segment) bool {
	return b.isLost || newest.format == formatStamped && !b.hasStampedRecord
}

// stampedRange is a prefix of a segment whose sectors all have durable stamps. Release 0.5.0 acknowledged a batch inside
// it without a sync of logBounds.end. Open empties it. The zero value is empty.
type stampedRange struct{ segmentStart, end id.Position }

func (r stampedRange) containsBatch(source *segment, end id.Position) bool {
	return source.format == formatStamped && source.start == r.segmentStart && end <= r.end
}

// boundsFile stores the logBounds. An end is written only once its batch is durable. A power loss during that write leaves
// that end or the previous one in each sector.
type boundsFile struct {
	hasFirst atomic.Bool
	// mutex guards the fields below.
	mutex sync.Mutex
	logBounds
	// file is nil until it could be opened, and page until its name is durable.
	file File
	page []byte
	// hasSecondPage doubles what each write covers.
	hasSecondPage bool
	// fileIdentity is that of file, and origin selects what the page records about it.
	fileIdentity FileIdentity
	origin       fileOrigin
	// lacksOriginRecord is true if Open has found no valid record at originOffset. It never changes afterwards.
	lacksOriginRecord bool
}

// EnableStartCheck makes a later Open detect the loss of the oldest segment.
func (l *Log) EnableStartCheck() { l.segments.bounds.hasFirst.Store(true) }

// EnableSecondBoundsPage makes the bounds outlast the destruction of a sector of 4 KiB, from now on and after each Open. It
// returns false on a full disk. Releases before 0.6.0 must not write the log afterwards: they would leave that page stale.
func (l *Log) EnableSecondBoundsPage() (isEnabled bool, err error) {
	b := &l.segments.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasSecondPage {
		b.hasSecondPage = true
		err = l.segments.saveBoundsLocked()
		b.hasSecondPage = err == nil
	}
	return b.hasSecondPage, ignoreDiskFull(err)
}

// CreateBounds prepares a log of release 0.3.0 or earlier for Open, which would take its lack of bounds for damage.
func CreateBounds(directory string) error {
	s := &segmentSet{fs: systemFS{}, directory: directory}
	names, err := s.fs.ListDirectory(directory)
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })
	if err != nil || index < 0 {
		return err
	}
	if _, s.identity, _, err = parseSegmentName(names[index]); err != nil {
		return err
	}
	page, err := s.readBoundsPage(names)
	if err != nil {
		return err
	}
	// A valid record is written again, because an interrupted call may not have synced it.
	s.bounds.logBounds = s.decodeBounds(page)
	s.bounds.hasFirst.Store(s.bounds.first != unknownFirst)
	return errors.Join(s.saveBoundsLocked(), s.closeSegments())
}

// readBoundsPage takes the names in the directory. What is missing or unreadable reads as zeroes.
func (s *segmentSet) readBoundsPage(names []string) ([]byte, error) {
	page := make([]byte, 2*PageSize)
	if !slices.Contains(names, boundsName) {
		return page, nil
	}
	source, err := s.openSegment(0, boundsName, formatPlain)
	if err != nil {
		return nil, err
	}
	_, _, err = source.readFile(page, 0)
	return page, errors.Join(err, source.file.Close())
}

// decodeBounds returns bounds that require nothing of what an invalid record holds.
func (s *segmentSet) decodeBounds(page []byte) (bounds logBounds) {
	var isValid bool
	if bounds.first, bounds.end, isValid = s.identity.findPair(page, boundsPosition); !isValid {
		bounds.first, bounds.isLost = unknownFirst, true
	}
	bounds.stamped.segmentStart, bounds.stamped.end, bounds.hasStampedRecord = s.identity.findPair(page[stampedOffset:], stampedPosition)
	_, cachedEnd, _ := s.identity.findPair(page[cachedEndOffset:], cachedEndPosition)
	bounds.end = max(bounds.end, cachedEnd)
	return bounds
}

// findPair decodes the first valid record at a multiple of sectorSize in data. Without one it returns zeroes.
func (i identity) findPair(data []byte, position id.Position) (first, second id.Position, isValid bool) {
	for sector := range slices.Chunk(data, sectorSize) {
		if payload, isValid := i.decodeRecord(sector, position); isValid && len(payload) == boundsSize {
			return id.Position(binary.LittleEndian.Uint64(payload)), id.Position(binary.LittleEndian.Uint64(payload[8:])), true
		}
	}
	return 0, 0, false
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

// saveBoundsLocked writes and syncs the records. After ErrDiskFull the file has those or the previous ones.
func (s *segmentSet) saveBoundsLocked() error {
	return classifyAllocationError(s.writeBoundsLocked())
}

func (s *segmentSet) writeBoundsLocked() (err error) {
	b := &s.bounds
	if b.file == nil {
		if b.file, _, err = s.fs.OpenFile(s.getPath(boundsName)); err != nil {
			return err
		}
	}
	if b.page == nil {
		if b.fileIdentity, err = s.fs.IdentifyFile(s.getPath(boundsName)); err != nil {
			return err
		}
		if err := s.fs.SyncDirectory(s.directory); err != nil {
			return err
		}
		b.page = AllocateAligned(2 * PageSize)
	}
	first := id.Position(unknownFirst)
	if b.hasFirst.Load() {
		first = b.first
	}
	clear(b.page[:sectorSize])
	s.identity.encodePair(b.page, boundsPosition, first, b.end)
	s.identity.encodePair(b.page[stampedOffset:], stampedPosition, b.stamped.segmentStart, b.stamped.end)
	b.encodeOriginLocked()
	pages := b.page[:PageSize]
	if b.hasSecondPage {
		pages = b.page
	}
	for sector := range slices.Chunk(pages[sectorSize:], sectorSize) {
		copy(sector, pages)
	}
	if _, err := b.file.WriteAt(pages, 0); err != nil {
		return err
	}
	return b.file.Sync()
}

// ignoreDiskFull is for a write of the bounds that neither an acknowledgement nor a release depends on.
func ignoreDiskFull(err error) error {
	if errors.Is(err, ErrDiskFull) {
		return nil
	}
	return err
}

// recordEnd follows the sync of a batch, and precedes its acknowledgement.
func (s *segmentSet) recordEnd(end id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.end, b.stamped = end, stampedRange{}
	return s.saveBoundsLocked()
}

// limitStampedRange precedes the truncation of the active segment at end, whose missing sectors the next Open would take for
// destroyed ones. It also saves a doubt about the discarded batch, whose evidence the truncation removes.
func (s *segmentSet) limitStampedRange(end id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if s.active.format != formatStamped {
		return nil
	}
	// A range that is short enough is saved too, because the process that wrote it may have ended before its sync.
	b.stamped.end = min(b.stamped.end, end)
	return ignoreDiskFull(s.saveBoundsLocked())
}

// recordFirst precedes the release of the segments before first, and the creation of the first segment.
func (s *segmentSet) recordFirst(first id.Position) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.first = max(b.first, first)
	return s.saveBoundsLocked()
}

func (b *boundsFile) closeFileLocked() (err error) {
	if b.file != nil {
		err, b.file = b.file.Close(), nil
	}
	return err
}
