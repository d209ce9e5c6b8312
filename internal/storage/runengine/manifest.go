package runengine

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// manifestNames are the two copies. A record is synced in the first before it is written to the second, and the engine
// acts on it only afterwards. A crash therefore tears at most one copy, and either copy alone is enough.
var manifestNames = [...]string{"MANIFEST-A", "MANIFEST-B"}

const (
	temporarySuffix = ".new"
	// A frame is the XXH3 of the rest (8 bytes), the length of a wire.ManifestRecord (8), that record, and zeroes up to
	// a multiple of wal.PageSize, so that no page is written twice. Integers are little-endian.
	frameHeaderBytes = 16
	// maxListedNumber is above every sequence number, file number and offset, and cannot overflow.
	maxListedNumber = 1 << 56
)

// manifest writes the two copies.
type manifest struct {
	fileSystem      wal.FS
	directory       string
	minRewriteBytes int64

	copies [len(manifestNames)]manifestCopy
	// sequence is that of the latest record in both copies.
	sequence uint64
	// needsRewrite is true while a copy is missing, damaged or behind. Nothing can be appended then.
	needsRewrite bool
	// verifiedUntil is the time up to which verifyManifest reuses its last success.
	verifiedUntil time.Duration
	// isInherited is true while the copies are those of an earlier process. Its last sync may have failed, whose pages stay
	// readable although no later sync writes them. A record is appended to such a copy only on a full disk.
	isInherited bool
	// needsErasure asks the next Sync to end with a rewrite. It may be used without syncer.mutex.
	needsErasure atomic.Bool
	// snapshotBytes is the size of the first record, which has all partitions. It may be read without syncer.mutex.
	snapshotBytes atomic.Int64
}

type manifestCopy struct {
	file      wal.File
	sizeBytes int64
	sequence  uint64
}

func encodeFrame(record *wire.ManifestRecord) []byte {
	size := record.SizeVT()
	frame := wal.AllocateAligned(wal.AlignUp(frameHeaderBytes + size))
	binary.LittleEndian.PutUint64(frame[8:], uint64(size))
	if _, err := record.MarshalToSizedBufferVT(frame[frameHeaderBytes : frameHeaderBytes+size]); err != nil {
		panic(err)
	}
	binary.LittleEndian.PutUint64(frame, xxh3.Hash(frame[8:]))
	return frame
}

// decodeFrames returns the leading records that are valid and consecutive, and whether they are all of data. Only the
// last state of each partition has segments, and all of those are spelled out.
func decodeFrames(data []byte) (records []*wire.ManifestRecord, isComplete bool) {
	states := manifestStates{}
	for len(data) >= frameHeaderBytes {
		size := binary.LittleEndian.Uint64(data[8:])
		if size > uint64(len(data)-frameHeaderBytes) {
			break
		}
		frameBytes := wal.AlignUp(frameHeaderBytes + int(size))
		if frameBytes > len(data) || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:frameBytes]) {
			break
		}
		record := &wire.ManifestRecord{}
		if record.UnmarshalVT(data[frameHeaderBytes:frameHeaderBytes+size]) != nil || record.Sequence > maxListedNumber {
			break
		}
		if len(records) > 0 && record.Sequence != records[len(records)-1].Sequence+1 || !states.applyRecord(record) {
			break
		}
		records = append(records, record)
		data = data[frameBytes:]
	}
	return records, len(data) == 0 && len(records) > 0
}

// appendFrame makes the record with the next sequence durable. After an error it must be called with the same frame.
func (m *manifest) appendFrame(frame []byte) error {
	for index := range m.copies {
		target := &m.copies[index]
		if target.sequence > m.sequence {
			continue
		}
		if _, err := target.file.WriteAt(frame, target.sizeBytes); err != nil {
			return classifyWriteError(err)
		}
		if err := target.file.Sync(); err != nil {
			return err
		}
		target.sizeBytes += int64(len(frame))
		target.sequence++
	}
	m.sequence++
	return nil
}

func (m *manifest) isOversized() bool {
	return max(m.copies[0].sizeBytes, m.copies[1].sizeBytes) > 3*m.snapshotBytes.Load()+m.minRewriteBytes
}

// rewriteCopies replaces each copy with one frame that has the present sequence. After engine.ErrDiskFull each copy is
// either the old or the new one.
func (m *manifest) rewriteCopies(frame []byte) error {
	for index, name := range manifestNames {
		path := filepath.Join(m.directory, name)
		file, _, err := m.fileSystem.OpenFile(path + temporarySuffix)
		if err != nil {
			return classifyWriteError(err)
		}
		if err = file.Truncate(0); err == nil {
			_, err = file.WriteAt(frame, 0)
		}
		if err == nil {
			err = file.Sync()
		}
		if err == nil {
			err = m.fileSystem.Rename(path+temporarySuffix, path)
		}
		if err != nil {
			return errors.Join(classifyWriteError(err), file.Close(), m.fileSystem.Remove(path+temporarySuffix))
		}
		replaced := m.copies[index].file
		m.copies[index] = manifestCopy{file: file, sizeBytes: int64(len(frame)), sequence: m.sequence}
		if replaced != nil {
			_ = replaced.Close() // Its content is no longer needed.
		}
		if err := syncDirectory(m.fileSystem, m.directory); err != nil {
			// A record must not be appended to a file whose name is not durable.
			m.needsRewrite = true
			return err
		}
	}
	m.needsRewrite, m.isInherited = false, false
	m.snapshotBytes.Store(int64(len(frame)))
	return nil
}

func (m *manifest) closeFiles() (err error) {
	for _, stored := range m.copies {
		if stored.file != nil {
			err = errors.Join(err, stored.file.Close())
		}
	}
	return err
}
