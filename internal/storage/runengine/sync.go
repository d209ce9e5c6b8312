package runengine

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// syncer makes the current versions durable, by records in the manifest.
type syncer struct {
	engine *Engine
	// mutex serializes Sync, and guards the following fields.
	mutex      sync.Mutex
	manifest   manifest
	unfinished *syncJob
	// failure ends every later Sync, because the kernel reports a failed write only once and may have dropped its pages.
	failure error
}

// syncJob is one manifest record. It pins its versions until both copies have it, because a crash can leave it in one.
type syncJob struct {
	versions []partitionVersion
	record   *wire.ManifestRecord
	// frame is nil until the files are durable.
	frame []byte
}

type partitionVersion struct {
	partition *partitionState
	// listed is the version whose segments the manifest already has.
	version, listed *version
}

// Sync implements engine.Engine.
func (e *Engine) Sync() error {
	e.syncer.mutex.Lock()
	defer e.syncer.mutex.Unlock()
	if e.syncer.failure != nil {
		return e.syncer.failure
	}
	err := e.syncer.runSync()
	if !errors.Is(err, engine.ErrDiskFull) {
		e.syncer.failure = err
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.syncTime = e.options.GetTime() + reclaimDelay/4
	return err
}

func (s *syncer) runSync() error {
	if m := &s.manifest; m.needsRewrite || m.isInherited {
		if err := s.rewriteManifest(); err != nil && (m.needsRewrite || !errors.Is(err, engine.ErrDiskFull)) {
			return err
		}
	}
	if err := s.finishSync(); err != nil {
		return err
	}
	needsErasure := s.manifest.needsErasure.Load()
	s.unfinished = s.beginSync()
	if err := s.finishSync(); err != nil {
		return err
	}
	if s.manifest.isOversized() || needsErasure {
		if err := s.rewriteManifest(); !errors.Is(err, engine.ErrDiskFull) {
			s.manifest.needsErasure.CompareAndSwap(needsErasure, false)
			return err
		}
	}
	return nil
}

// beginSync returns nil if nothing has changed.
func (s *syncer) beginSync() *syncJob {
	e := s.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.unsynced) == 0 && e.syncTime == 0 {
		return nil
	}
	job := &syncJob{record: s.makeRecordLocked(s.manifest.sequence + 1)}
	for _, p := range e.unsynced {
		p.isUnsynced = false
		p.current.referenceCount.Add(1)
		listed := p.durable
		if p.needsFullList {
			listed, p.needsFullList = emptyVersion, false
		}
		job.versions = append(job.versions, partitionVersion{p, p.current, listed})
	}
	e.unsynced = nil
	e.syncTime = 0
	return job
}

// makeRecordLocked returns a record without partitions.
func (s *syncer) makeRecordLocked(sequence uint64) *wire.ManifestRecord {
	e := s.engine
	lost, latest := e.common.Damage.GetLostRanges(e.damage.releasedSequence)
	return &wire.ManifestRecord{
		Sequence: sequence, HasDamage: latest > e.damage.releasedSequence, LostRanges: wire.EncodeKeyRanges(lost),
		DamagedFiles: slices.Clone(e.damage.damagedFiles), ErasedFiles: e.erasure.listFileNumbers(),
	}
}

func (s *syncer) finishSync() error {
	e := s.engine
	job := s.unfinished
	if job == nil {
		return nil
	}
	if job.frame == nil {
		if err := s.syncFiles(job.versions); err != nil {
			return err
		}
		job.frame = encodeVersions(job.record, job.versions)
	}
	if err := s.manifest.appendFrame(job.frame); err != nil {
		return err
	}
	s.unfinished = nil
	for _, synced := range job.versions {
		p := synced.partition
		e.mutex.Lock()
		previous := p.durable
		p.durable = synced.version
		if p.current.isEmpty() && !p.isUnsynced && len(p.merges) == 0 {
			delete(e.partitions, p.id)
		}
		e.mutex.Unlock()
		e.releaseVersion(previous)
	}
	return nil
}

func (s *syncer) syncFiles(versions []partitionVersion) error {
	e := s.engine
	hasFiles := false
	for _, synced := range versions {
		for member := range synced.version.iterateSegments {
			file := member.extent.file
			hasFiles = true
			if !file.isUnsynced.Swap(false) {
				continue
			}
			if err := e.files.useHandle(file, wal.File.Sync); isResourceError(err) {
				file.isUnsynced.Store(true)
				return classifyWriteError(err)
			} else if err != nil {
				return err
			}
		}
	}
	if !hasFiles {
		return nil
	}
	return syncDirectory(e.options.FS, e.files.directory)
}

// syncDirectory can be repeated if it has lacked a descriptor, but not after a failed sync.
func syncDirectory(fileSystem wal.FS, directory string) error {
	err := fileSystem.SyncDirectory(directory)
	if isResourceError(err) {
		return classifyWriteError(err)
	}
	return err
}

// rewriteManifest writes the durable versions.
func (s *syncer) rewriteManifest() error {
	e := s.engine
	e.mutex.Lock()
	record := s.makeRecordLocked(s.manifest.sequence)
	versions := make([]partitionVersion, 0, len(e.partitions))
	for _, p := range e.partitions {
		if !p.durable.isEmpty() {
			versions = append(versions, partitionVersion{p, p.durable, emptyVersion})
		}
	}
	e.mutex.Unlock()
	slices.SortFunc(versions, func(a, b partitionVersion) int { return cmp.Compare(a.partition.id, b.partition.id) })
	return s.manifest.rewriteCopies(encodeVersions(record, versions))
}

func encodeVersions(record *wire.ManifestRecord, versions []partitionVersion) (frame []byte) {
	for _, encoded := range versions {
		record.Partitions = append(record.Partitions, &wire.ManifestPartition{
			Partition: uint64(encoded.partition.id), Progress: encoded.version.progress,
			Segments: encodeSegments(encoded.version, encoded.listed),
		})
	}
	frame = encodeFrame(record)
	record.Partitions = nil
	return frame
}
