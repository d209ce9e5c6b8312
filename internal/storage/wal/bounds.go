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
)

const (
	// boundsName is a file of one page. It starts with a record at boundsPosition: the fields of logBounds.
	boundsName     = "synced-bounds"
	boundsPosition = math.MaxUint64
	boundsSize     = 16
	unknownFirst   = math.MaxUint64
)

// logBounds is a range of positions that the segments must hold. They cannot show by themselves that their last batch had
// been synced, or that the oldest or newest of them is missing.
type logBounds struct{ first, end id.Position }

// boundsFile stores the logBounds. An end is written only once its batch is durable. A power loss during that write leaves
// the previous end or an invalid record, which require less.
type boundsFile struct {
	hasFirst atomic.Bool
	// mutex guards the fields below.
	mutex sync.Mutex
	logBounds
	// file is nil until it could be opened.
	file File
	page []byte
	// fileIdentity is that of file, and origin selects what the page records about it.
	fileIdentity FileIdentity
	origin       fileOrigin
}

// EnableStartCheck makes a later Open detect the loss of the oldest segment.
func (l *Log) EnableStartCheck() { l.segments.bounds.hasFirst.Store(true) }

// readBoundsPage takes the names in the directory. The checksums in the page decide whether the read has succeeded.
func (s *segmentSet) readBoundsPage(names []string) []byte {
	page := make([]byte, PageSize)
	if slices.Contains(names, boundsName) {
		if file, _, err := s.fs.OpenFile(s.getPath(boundsName)); err == nil {
			_, _ = file.ReadAt(page, 0)
			_ = file.Close()
		}
	}
	return page
}

// decodeBounds returns bounds that require nothing if the record is invalid.
func (s *segmentSet) decodeBounds(page []byte) logBounds {
	payload, isValid := s.identity.decodeRecord(page, boundsPosition)
	if !isValid || len(payload) != boundsSize {
		return logBounds{first: unknownFirst}
	}
	return logBounds{id.Position(binary.LittleEndian.Uint64(payload)), id.Position(binary.LittleEndian.Uint64(payload[8:]))}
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
	first := uint64(unknownFirst)
	if b.hasFirst.Load() {
		first = uint64(b.first)
	}
	frame := binary.LittleEndian.AppendUint64(b.page[:recordHeaderSize], first)
	s.identity.encodeRecordHeader(binary.LittleEndian.AppendUint64(frame, uint64(b.end)), boundsPosition)
	b.encodeOriginLocked()
	if _, err := b.file.WriteAt(b.page, 0); err != nil {
		return err
	}
	return b.file.Sync()
}

// recordEnd follows the sync of a batch, and precedes its acknowledgement.
func (s *segmentSet) recordEnd(end id.Position) error {
	s.bounds.mutex.Lock()
	defer s.bounds.mutex.Unlock()
	s.bounds.end = end
	// An older end stays true, and a disk that has no space for the file must not stop the log.
	if err := classifyAllocationError(s.saveBoundsLocked()); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return nil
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
