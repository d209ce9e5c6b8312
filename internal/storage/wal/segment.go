package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	// maxSpareSegments limits the released files that are kept for reuse.
	maxSpareSegments = 16
	// A file grows by a quarter of its size, within these limits.
	minAllocationStep = 256 << 10
	maxAllocationStep = 8 << 20
	// A batch below fillThreshold that reaches blocks which were never written also fills the next fillSize bytes, so that
	// the following commits overwrite. They need no journal commit of the file system.
	// Larger batches amortize both, and filling would double their bandwidth.
	fillThreshold = 64 << 10
	fillSize      = 256 << 10
	// readAheadSize is the size of the first read of a record. Most records need no second one.
	readAheadSize = 1024
)

var getZeroes = sync.OnceValue(func() []byte { return AllocateAligned(fillSize) })

// segment is one file. Its name holds the position of its first byte, and it ends where the next one starts.
type segment struct {
	start  id.Position
	name   string
	format segmentFormat
	file   File
	// The writer owns these sizes. Blocks below initializedSize have been written before.
	allocatedSize, initializedSize int64
	// ballastSize is 0 unless the file was ballast. It is then used up to that size, and is not recycled.
	ballastSize int64
	// isNameUnsynced belongs to the writer. isUnlinked and isRecycled describe a release that lacks its directory sync.
	isNameUnsynced, isUnlinked, isRecycled bool
}

// locatePage returns the file offset of a position at a page boundary.
func (s *segment) locatePage(position id.Position) int64 {
	return s.format.getFileSize(int(position - s.start))
}

// segmentSet owns the files of a log.
type segmentSet struct {
	fs        FS
	directory string
	identity  identity
	sizeLimit int64
	reads     *wait.StallDetector
	ballast   Ballast
	first     atomic.Uint64
	// retiredEnd is the latest result of RetireSegments.
	retiredEnd atomic.Uint64
	// writtenBytes counts batches, with their padding, and filler.
	writtenBytes atomic.Uint64
	// active is the newest segment, or nil. The writer owns it.
	active *segment
	// hasUnopenedBallast is true while a ballast file has the name of the next segment. The writer owns it.
	hasUnopenedBallast bool
	bounds             boundsFile

	// releaseMutex serializes release.
	releaseMutex sync.Mutex
	// readMutex is held for reading during a read, so that release does not close a file that is in use.
	readMutex sync.RWMutex
	// mutex guards the fields below. It is never held during I/O.
	mutex  sync.Mutex
	live   []*segment
	spares []string
}

func (s *segmentSet) getPath(name string) string { return filepath.Join(s.directory, name) }

// classifyAllocationError marks the errors after which the same operation can be retried.
func classifyAllocationError(err error) error {
	if medium.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return classifyOpenError(err)
}

// classifyOpenError marks a lack of descriptors, which ends an operation before it has had any effect.
func classifyOpenError(err error) error {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

func (s *segmentSet) syncDirectory() error { return classifyOpenError(s.fs.SyncDirectory(s.directory)) }

// writeBatch writes and syncs a sealed batch. After ErrDiskFull it must be called with the same batch: a file system that
// copies on write may have stored a part of it, which is a torn tail until all its pages have been written and synced again.
func (s *segmentSet) writeBatch(written batch) error {
	start, size := written.start, written.format.getFileSize(len(written.data))
	if err := s.reserveBatch(start, size, written.format); err != nil {
		return err
	}
	active := s.active
	// A segment's name is durable before it receives a record.
	if active.isNameUnsynced {
		if err := s.syncDirectory(); err != nil {
			return err
		}
		active.isNameUnsynced = false
	}
	if err := writePages(active.file, active, start, written.data); err != nil {
		return classifyAllocationError(err)
	}
	s.writtenBytes.Add(uint64(size))
	if end := active.locatePage(start) + size; end > active.initializedSize {
		active.initializedSize = end
		if fillerSize := min(fillSize, active.allocatedSize-end); size < fillThreshold && fillerSize > 0 {
			if _, err := active.file.WriteAt(getZeroes()[:fillerSize], end); err != nil && !medium.IsFull(err) {
				return err
			}
			active.initializedSize += fillerSize
			s.writtenBytes.Add(uint64(fillerSize))
		}
	}
	return classifyAllocationError(active.file.Sync())
}

// allocateBatch gives the active segment the blocks for size bytes at start. A repetition after its success does nothing.
func (s *segmentSet) allocateBatch(start id.Position, size int64, format segmentFormat) error {
	if s.needsNewSegment(start, size, format) {
		if err := s.addSegment(start, format); err != nil {
			return err
		}
	}
	active := s.active
	end := active.locatePage(start) + size
	if end <= active.allocatedSize {
		return nil
	}
	step := min(max(active.allocatedSize/4&^(PageSize-1), minAllocationStep), maxAllocationStep)
	newSize := max(end, min(end+step, s.sizeLimit))
	err := classifyAllocationError(active.file.Allocate(newSize))
	if errors.Is(err, ErrDiskFull) {
		// The rest of the disk must remain usable for failovers.
		err = classifyAllocationError(active.file.Allocate(end))
		newSize = end
	}
	if err == nil {
		active.allocatedSize = newSize
	}
	return err
}

func (s *segmentSet) needsNewSegment(start id.Position, size int64, format segmentFormat) bool {
	active := s.active
	return active == nil || active.format != format || s.isRetired(active.start) && !s.isRetired(start) ||
		start > active.start && active.locatePage(start)+size > max(s.sizeLimit, active.ballastSize)
}

// addSegment makes a spare or a new file the active segment.
func (s *segmentSet) addSegment(start id.Position, format segmentFormat) error {
	if s.active == nil {
		if err := s.recordFirst(start); err != nil {
			return err
		}
	}
	name := formatSegmentName(start, s.identity, format)
	spare, found := s.takeSpare()
	if found {
		if err := s.fs.Rename(s.getPath(spare), s.getPath(name)); err != nil {
			s.addSpare(spare)
			return classifyAllocationError(err)
		}
	}
	added, err := s.openSegment(start, name, format)
	if err != nil {
		return classifyAllocationError(err)
	}
	s.appendSegment(added)
	return nil
}

func (s *segmentSet) appendSegment(added *segment) {
	s.active, added.isNameUnsynced = added, true
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.live = append(s.live, added)
}

func (s *segmentSet) openSegment(start id.Position, name string, format segmentFormat) (*segment, error) {
	file, size, err := s.fs.OpenFile(s.getPath(name))
	if err != nil {
		return nil, err
	}
	size &^= PageSize - 1
	return &segment{start: start, name: name, format: format, file: file, allocatedSize: size, initializedSize: size}, nil
}

func (s *segmentSet) takeSpare() (spare string, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) == 0 {
		return spare, false
	}
	spare = s.spares[0]
	s.spares = s.spares[1:]
	return spare, true
}

func (s *segmentSet) addSpare(spare string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = append(s.spares, spare)
}

func (s *segmentSet) removeSpares(keptCount int) (err error) {
	s.mutex.Lock()
	keptCount = min(len(s.spares), keptCount)
	removed := slices.Clone(s.spares[keptCount:])
	s.spares = s.spares[:keptCount]
	s.mutex.Unlock()
	for _, spare := range removed {
		err = errors.Join(err, s.fs.Remove(s.getPath(spare)))
	}
	return err
}

func (s *segmentSet) releaseSegments(before id.Position) error {
	s.releaseMutex.Lock()
	defer s.releaseMutex.Unlock()
	kept := s.findSegment(before)
	if kept == nil || uint64(kept.start) == s.first.Load() {
		return nil
	}
	err := s.recordFirst(kept.start)
	for err == nil && s.first.Load() < uint64(kept.start) {
		s.mutex.Lock()
		oldest := s.live[0]
		recycle := len(s.spares) < maxSpareSegments && !s.isRetired(oldest.start) && oldest.ballastSize == 0
		s.mutex.Unlock()
		err = s.releaseOldest(oldest, recycle)
	}
	if err == nil || errors.Is(err, ErrDiskFull) {
		return nil
	}
	return fmt.Errorf("release the WAL segment at position %d in %s: %w", s.first.Load(), s.directory, err)
}

// releaseOldest syncs the directory for each segment. Otherwise a crash could restore an older segment without a
// newer one, or restore a segment whose content was overwritten.
func (s *segmentSet) releaseOldest(oldest *segment, recycle bool) error {
	spare := formatSpareName(oldest.name)
	if !oldest.isUnlinked {
		// A rename can fail on a full disk, where a removal succeeds.
		if oldest.isRecycled = recycle && s.fs.Rename(s.getPath(oldest.name), s.getPath(spare)) == nil; !oldest.isRecycled {
			if err := s.fs.Remove(s.getPath(oldest.name)); err != nil {
				return err
			}
		}
		oldest.isUnlinked = true
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.readMutex.Lock()
	s.mutex.Lock()
	s.live = slices.Delete(s.live, 0, 1)
	s.first.Store(uint64(s.live[0].start))
	s.mutex.Unlock()
	s.readMutex.Unlock()
	if oldest.isRecycled && s.isRetired(oldest.start) {
		return errors.Join(s.fs.Remove(s.getPath(spare)), oldest.file.Close())
	}
	if oldest.isRecycled {
		s.addSpare(spare)
	}
	return oldest.file.Close()
}

func (s *segmentSet) findSegment(position id.Position) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.live), func(index int) bool { return s.live[index].start > position })
	if index == 0 {
		return nil
	}
	return s.live[index-1]
}

func (s *segmentSet) readRecord(start id.Position) ([]byte, error) {
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	source := s.findSegment(start)
	if source == nil {
		return nil, fmt.Errorf("%w: position %d, first %d", ErrOutOfRange, start, s.first.Load())
	}
	s.reads.BeginOperation()
	defer s.reads.EndOperation()
	frame, _, err := source.readAt(make([]byte, readAheadSize), start)
	if err == nil && len(frame) >= recordHeaderSize {
		if length := decodeLength(frame); length <= MaxRecordSize && recordHeaderSize+length > len(frame) {
			frame, _, err = source.readAt(make([]byte, recordHeaderSize+length), start)
		}
	}
	if err != nil {
		return nil, err
	}
	payload, valid := s.identity.decodeRecord(frame, start)
	if !valid {
		return nil, fmt.Errorf("%w: invalid record at position %d in %s", ErrCorrupt, start, s.getPath(source.name))
	}
	return payload, nil
}

// readAt is readFile for a position.
func (s *segment) readAt(buffer []byte, position id.Position) (data []byte, unreadableCount int, err error) {
	if s.format == formatStamped {
		return s.readPayload(buffer, int64(position-s.start))
	}
	return s.readFile(buffer, int64(position-s.start))
}

// readFile returns the prefix of buffer that the file filled. An unreadable page reads as zeroes, so the rules for a wrong
// checksum decide whether it is corruption, a torn tail or unused space.
func (s *segment) readFile(buffer []byte, offset int64) (data []byte, unreadableCount int, err error) {
	count, err := s.file.ReadAt(buffer, offset)
	if errors.Is(err, medium.ErrUnreadable) {
		for count, err = 0, nil; count < len(buffer) && err == nil; {
			pageOffset := offset + int64(count)
			page := buffer[count:min(len(buffer), count+PageSize-int(pageOffset%PageSize))]
			var pageBytes int
			if pageBytes, err = s.file.ReadAt(page, pageOffset); errors.Is(err, medium.ErrUnreadable) {
				clear(page)
				pageBytes, err = len(page), nil
				unreadableCount++
			}
			count += pageBytes
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, fmt.Errorf("read the WAL file %s at offset %d: %w", s.name, offset, err)
	}
	return buffer[:count], unreadableCount, nil
}

func (s *segmentSet) closeSegments() error {
	s.releaseMutex.Lock()
	defer s.releaseMutex.Unlock()
	s.mutex.Lock()
	live := s.live
	s.live = nil
	s.mutex.Unlock()
	s.bounds.mutex.Lock()
	err := s.bounds.closeFileLocked()
	s.bounds.mutex.Unlock()
	for _, open := range live {
		err = errors.Join(err, open.file.Close())
	}
	return err
}
