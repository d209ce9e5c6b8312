// Package wal is a write-ahead log with group commit, checksums and recycled segment files.
//
// Each sync writes one batch of records, which starts on a page boundary and is padded to the next one, so no page
// that holds synced bytes is written again. A batch is written only after all earlier batches are durable. A valid
// batch header therefore proves that everything before it was synced, and recovery uses that to distinguish a torn
// tail from corruption. For the last batch, logBounds, which takes a second sync, is the proof.
// docs/internals/formats.md describes the format.
//
// The package starts no goroutine.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// MaxRecordSize is the size limit of one record.
	MaxRecordSize = 16 << 20
	// DefaultSegmentSize is the default of Options.SegmentSize.
	DefaultSegmentSize = 32 << 20
	// MaxBatchSize limits a batch, unless it consists of one larger record.
	MaxBatchSize = 8 << 20

	// maxFreeBuffers limits the batch buffers that are kept for reuse.
	maxFreeBuffers = 2
	// maxSpinCount attempts to lock take a few microseconds.
	maxSpinCount = 10_000
	// A buffer above minFreedBufferSize is freed when it is far larger than the last few thousand batches. A busy log
	// writes those in seconds, and a new buffer stalls every Append for its page faults (journal/restore-latency.md).
	minFreedBufferSize, recentBatchCount = 256 << 10, 4096
)

var (
	// ErrCorrupt means that synced data is damaged or missing.
	ErrCorrupt = errors.New("WAL is corrupt")
	// ErrDiskFull means that Sync lacked space or a file descriptor. The records stay buffered, and Sync can
	// be retried.
	ErrDiskFull = errors.New("disk is full")
	// ErrOutOfRange means that a position was released or has not been appended.
	ErrOutOfRange = errors.New("WAL position is out of range")
	// ErrUnsupportedFormat means that a segment has a format version that this release cannot read.
	ErrUnsupportedFormat = errors.New("unsupported WAL format")
)

// Record is a message that can be appended. Generated vtprotobuf messages implement it.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Options configures a Log. The zero value is valid.
type Options struct {
	// FS defaults to the operating system's file system.
	FS FS
	// SegmentSize is the size limit of a segment file. Only a segment with a single record can be larger.
	SegmentSize int64
	// Reads, which may be nil, observes the disk reads of records.
	Reads *wait.StallDetector
	// Ballast, which may be nil, supplies segments on a full disk.
	Ballast Ballast
	// KeepsBlocks makes Open keep the unused blocks of the newest segment, which a full disk would not give back.
	KeepsBlocks bool
	// RetryWhileFull, which may be nil, runs the writes of Open. They can be repeated after a lack of space.
	RetryWhileFull func(writeFiles func() error) error
}

// Log is an open write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	identity   identity
	segments   *segmentSet
	batchLimit int
	durable    atomic.Uint64

	// syncMutex serializes Sync and guards the next three fields.
	syncMutex sync.Mutex
	failure   error
	mark      *atomic.Uint64
	// writtenEnd exceeds durable while a synced batch waits for the write of the bounds.
	writtenEnd id.Position

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	end   id.Position
	// format is that of the next batch. Only a batch that fills an empty segment of release 0.5.0 has stamps.
	format      segmentFormat
	batches     []batch // not durable yet, oldest first; only the last one can be unsealed
	freeBuffers [][]byte
	// recentBatchSize is a maximum that decays with each sync.
	recentBatchSize int
}

// Append buffers record and returns its position and the position after it. The record is durable once Durable is
// at least end. Append panics if the record exceeds MaxRecordSize. The caller bounds End minus Durable.
func (l *Log) Append(record Record) (start, end id.Position) {
	size := record.SizeVT()
	if size > MaxRecordSize {
		panic(fmt.Sprintf("wal: record of %d bytes exceeds the limit of %d bytes", size, MaxRecordSize))
	}
	l.lockAfterSpinning()
	defer l.mutex.Unlock()
	open := l.getOpenBatchLocked(recordHeaderSize + size)
	start = open.getEnd()
	frame := open.extendBuffer(recordHeaderSize + size)
	if _, err := record.MarshalToSizedBufferVT(frame[recordHeaderSize:]); err != nil {
		panic(fmt.Sprintf("wal: marshal a record of %d bytes: %v", size, err))
	}
	l.identity.encodeRecordHeader(frame, start)
	l.end = open.getEnd()
	return start, l.end
}

// lockAfterSpinning avoids parking for a lock that is held for a fraction of a microsecond. sync.Mutex does not spin if
// another goroutine is runnable, and a parked caller keeps its shard locked until it is scheduled again.
func (l *Log) lockAfterSpinning() {
	for range maxSpinCount {
		if l.mutex.TryLock() {
			return
		}
	}
	l.mutex.Lock()
}

// getOpenBatchLocked returns an unsealed batch that can take frameSize more bytes.
func (l *Log) getOpenBatchLocked(frameSize int) *batch {
	if count := len(l.batches); count > 0 {
		last := &l.batches[count-1]
		if !last.sealed && len(last.data)+frameSize <= l.batchLimit/PageSize*last.format.getPageSize() {
			return last
		}
		l.sealLocked(last)
	}
	next := batch{start: l.end, format: l.format}
	l.format = formatPlain
	if count := len(l.freeBuffers); count > 0 {
		next.data = l.freeBuffers[count-1]
		l.freeBuffers = l.freeBuffers[:count-1]
	}
	next.extendBuffer(batchHeaderSize)
	l.batches = append(l.batches, next)
	return &l.batches[len(l.batches)-1]
}

func (l *Log) sealLocked(target *batch) {
	if !target.sealed {
		target.writeHeader(l.identity)
		l.end = target.getEnd()
	}
}

// Sync makes every record appended before the call durable, and returns the durable position. Every error except
// ErrDiskFull is permanent: after a failed write or sync the content of the file is unknown.
func (l *Log) Sync() (id.Position, error) { return l.syncThrough(l.GetEnd()) }

// SyncBatch is Sync for the oldest batch only, so that a caller with a backlog can report progress after each one.
func (l *Log) SyncBatch() (id.Position, error) {
	return l.syncThrough(min(l.GetEnd(), l.GetDurable()+1))
}

func (l *Log) syncThrough(target id.Position) (id.Position, error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	for l.failure == nil && l.GetDurable() < target {
		l.mutex.Lock()
		l.sealLocked(&l.batches[0])
		oldest := l.batches[0]
		l.mutex.Unlock()

		var err error
		if l.writtenEnd < oldest.getEnd() {
			err = l.segments.writeBatch(oldest)
		}
		if err == nil {
			l.writtenEnd = oldest.getEnd()
			err = l.segments.recordEnd(l.writtenEnd)
		}
		if errors.Is(err, ErrDiskFull) {
			return l.GetDurable(), err
		}
		if err != nil {
			l.failure = fmt.Errorf("sync WAL at position %d: %w", oldest.start, err)
			break
		}
		if l.mark != nil {
			l.mark.Store(uint64(oldest.getEnd()))
		}

		l.mutex.Lock()
		l.durable.Store(uint64(oldest.getEnd()))
		l.batches = slices.Delete(l.batches, 0, 1)
		l.recentBatchSize = max(len(oldest.data), l.recentBatchSize-l.recentBatchSize/recentBatchCount)
		if len(l.freeBuffers) < maxFreeBuffers && cap(oldest.data) <= min(4*l.recentBatchSize+minFreedBufferSize, 2*MaxBatchSize) {
			l.freeBuffers = append(l.freeBuffers, oldest.data[:0])
		}
		l.mutex.Unlock()
	}
	return l.GetDurable(), l.failure
}

// AttachMark stores the durable position in mark, now and after each sync, before GetDurable returns that position.
func (l *Log) AttachMark(mark *atomic.Uint64) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mark = mark
	mark.Store(uint64(l.GetDurable()))
}

// Read returns a copy of the record at start, which is a position from Append or Open. The record need not be durable.
func (l *Log) Read(start id.Position) ([]byte, error) {
	if start >= l.GetDurable() {
		if record, buffered, err := l.readBuffered(start); buffered {
			return record, err
		}
	}
	return l.segments.readRecord(start)
}

func (l *Log) readBuffered(start id.Position) (record []byte, buffered bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start < l.GetDurable() {
		return nil, false, nil
	}
	for _, candidate := range l.batches {
		if start < candidate.getEnd() {
			payload, valid := l.identity.decodeRecord(candidate.data[start-candidate.start:], start)
			if !valid {
				return nil, true, fmt.Errorf("%w: invalid buffered record at position %d", ErrCorrupt, start)
			}
			return slices.Clone(payload), true, nil
		}
	}
	return nil, true, fmt.Errorf("%w: position %d, end %d", ErrOutOfRange, start, l.end)
}

// GetFirst returns the position from which Open would replay.
func (l *Log) GetFirst() id.Position { return id.Position(l.segments.first.Load()) }

// GetEnd returns a position after every appended record. Sync can advance it by padding.
func (l *Log) GetEnd() id.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// GetDurable returns the position before which every record is durable.
func (l *Log) GetDurable() id.Position { return id.Position(l.durable.Load()) }

// CountWrittenBytes returns the bytes that the log has written to its segments since Open.
func (l *Log) CountWrittenBytes() uint64 { return l.segments.writtenBytes.Load() }

// Release recycles the segments that end at or below before, except the newest one. It waits for I/O. It does not block
// Append, and blocks Sync for one write of the bounds. After ErrDiskFull it leaves segments to the next call, without an error.
func (l *Log) Release(before id.Position) error { return l.segments.releaseSegments(before) }

// RemoveSpares frees the released segments that wait for their reuse, except for one.
func (l *Log) RemoveSpares() error { return l.segments.removeSpares(1) }

// Close closes the files and discards buffered records.
func (l *Log) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.failure = errors.New("WAL is closed")
	return l.segments.closeSegments()
}
