package runengine

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// The manifest covers all partitions, so a read for each partition would have a quadratic cost. A successful read serves
// later verifications for manifestReuseFactor times its duration, and at most for maxManifestReuse.
const (
	manifestReuseFactor = 100
	maxManifestReuse    = 2 * time.Second
)

// fileVerifier is the cursor for partition.Query.VerifyFiles. It has no rows. Its one read checks what otherwise only Open
// uses: the manifest, and the names and indexes of a partition's files. It ends with engine.ErrStale until maintenance has
// durably rewritten what is damaged, from the resident indexes and the open descriptors.
type fileVerifier struct {
	engine      *Engine
	partitionID id.Partition
	isDone      bool
	err         error
}

// ReadRows implements engine.Cursor.
func (v *fileVerifier) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	if !v.isDone {
		return nil, v, nil
	}
	return nil, nil, v.err
}

// Close implements engine.Cursor.
func (*fileVerifier) Close() {}

// GetBufferBytes implements partition.DiskRead.
func (*fileVerifier) GetBufferBytes() int { return 0 }

// BeginTransfer implements partition.DiskRead.
func (*fileVerifier) BeginTransfer() (partition.Transfer, bool) { return partition.Transfer{}, false }

// FinishTransfer implements partition.DiskRead.
func (*fileVerifier) FinishTransfer(int) {}

// Execute implements partition.DiskRead.
func (v *fileVerifier) Execute() {
	v.isDone = true
	if v.err = v.engine.syncer.verifyManifest(); v.err == nil {
		v.err = v.engine.verifyExtents(v.partitionID)
	}
}

// verifyManifest requests a rewrite and returns engine.ErrStale unless one copy is intact.
func (s *syncer) verifyManifest() error {
	e := s.engine
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := &s.manifest
	start := e.options.GetTime()
	if start < m.verifiedUntil && !m.needsRewrite {
		return nil
	}
	for _, name := range manifestNames {
		cause, err := e.verifyPath(filepath.Join(m.directory, name), func(handle wal.File, sizeBytes int64) error {
			data := wal.AllocateAligned(wal.AlignUp(max(int(sizeBytes), 1)))
			if err := e.readHandle(handle, data, 0, len(data)); err != nil {
				return err
			}
			if records, isComplete := decodeFrames(data); !isComplete || records[len(records)-1].Sequence < m.sequence {
				return run.ErrInvalid
			}
			return nil
		})
		if cause == nil {
			if now := e.options.GetTime(); err == nil {
				m.verifiedUntil = now + min(manifestReuseFactor*(now-start), maxManifestReuse)
			}
			return err
		}
	}
	if !m.needsRewrite {
		e.logDamagedFile(filepath.Join(m.directory, manifestNames[0]), errors.New("no copy of the manifest is intact"))
	}
	m.needsRewrite = true
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.requestSyncLocked(0)
	return engine.ErrStale
}

// verifyExtents covers the current version, and the durable one to which a crash would return.
func (e *Engine) verifyExtents(partitionID id.Partition) (result error) {
	var versions []*version
	e.mutex.Lock()
	if p := e.partitions[partitionID]; p != nil {
		versions = []*version{p.current, p.durable}
	}
	for _, pinned := range versions {
		pinned.referenceCount.Add(1)
		defer e.releaseVersion(pinned)
	}
	e.mutex.Unlock()
	isVisited := map[*extent]bool{}
	for _, pinned := range versions {
		for member := range pinned.iterateSegments {
			source := member.extent
			if !isVisited[source] && !source.file.isDamaged.Load() {
				isVisited[source] = true
				if err := e.verifyIndex(source); err != nil {
					return err
				}
			}
			if source.file.isDamaged.Load() {
				result = engine.ErrStale
			}
		}
	}
	return result
}

// verifyIndex marks the file of source as damaged, which starts its rewrite, if Open could not load the index.
func (e *Engine) verifyIndex(source *extent) error {
	pageOffset, start, end := source.locateIndex()
	buffer := e.buffers.resizeBuffer(nil, wal.AlignUp(end))
	defer e.buffers.releaseBuffer(buffer)
	cause, err := e.verifyPath(e.files.getPath(source.file.number), func(handle wal.File, _ int64) error {
		if err := e.readHandle(handle, buffer, pageOffset, end); err != nil {
			return err
		}
		_, err := run.DecodeIndex(buffer[start:end], source.Descriptor)
		return err
	})
	if cause != nil {
		e.markDamaged(source.file, cause)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.reviewFileLocked(source.file)
	}
	return err
}

// verifyPath is confirmDamage through a new descriptor, because an open one outlives its name. A missing file is empty.
func (e *Engine) verifyPath(path string, verify func(handle wal.File, sizeBytes int64) error) (cause, err error) {
	return e.confirmDamage(nil, func() error {
		handle, sizeBytes, err := e.options.FS.OpenFile(path)
		if err != nil {
			return err
		}
		return errors.Join(verify(handle, sizeBytes), handle.Close())
	})
}
