package runengine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// markerSuffix names an empty file beside the engine's directory, which tells a missing directory from a new one.
const markerSuffix = ".created"

// recovery is the state of Open. Nothing else uses the engine yet, so it does not take the mutex.
type recovery struct {
	*Engine
	// names is sorted.
	names       []string
	listedFiles map[uint64]*dataFile
	// isUnopened is true for a listed file that an error of the medium has kept from being opened.
	isUnopened map[*dataFile]bool
	// A lost extent has no index.
	extents map[extentPosition]*extent
	// isUnconfirmed is true if the other copy cannot show that the loaded manifest has all its records.
	isUnconfirmed bool
}

type extentPosition struct{ fileNumber, offset uint64 }

// loadedCopy is what one copy of the manifest holds.
type loadedCopy struct {
	records            []*wire.ManifestRecord
	exists, isComplete bool
	// readErr is the error of the medium that has kept the copy from being read.
	readErr error
}

func (e *Engine) recoverState() (err error) {
	r := &recovery{Engine: e, listedFiles: map[uint64]*dataFile{}, isUnopened: map[*dataFile]bool{}, extents: map[extentPosition]*extent{}}
	if !e.common.IsReadOnly {
		if err := e.options.FS.CreateDirectory(e.files.directory); err != nil {
			return err
		}
	}
	// A read-only engine has not created a missing directory.
	if r.names, err = e.options.FS.ListDirectory(e.files.directory); ignoreAbsence(err) != nil {
		return err
	}
	slices.Sort(r.names)
	for _, name := range r.names {
		if number, isData := parseFileName(name); isData {
			e.lastFileNumber = max(e.lastFileNumber, number)
		}
	}
	siblings, err := e.options.FS.ListDirectory(filepath.Dir(e.files.directory))
	if err != nil {
		return err
	}
	hasMarker := slices.Contains(siblings, filepath.Base(e.files.directory)+markerSuffix)
	records, err := r.loadManifest(hasMarker || e.lastFileNumber > 0)
	if err != nil {
		return err
	}
	if err := r.loadPartitions(records); err != nil {
		return err
	}
	e.lastSalt.Store((e.lastFileNumber + e.syncer.manifest.sequence) << 44)
	if e.common.IsReadOnly {
		return nil
	}
	if e.syncer.manifest.needsRewrite {
		// A full disk must not prevent a start. Sync repeats the rewrite.
		if err := e.syncer.rewriteManifest(); errors.Is(err, engine.ErrDiskFull) {
			e.requestSyncLocked(0)
			e.lacksManifest = len(records) == 0
		} else if err != nil {
			return err
		}
	}
	if !hasMarker && !e.lacksManifest {
		r.createMarker()
	}
	return r.removeUnlistedFiles()
}

// createMarker ignores errors, because the next Open repeats it.
func (r *recovery) createMarker() {
	if file, _, err := r.options.FS.OpenFile(r.files.directory + markerSuffix); err == nil {
		_, _ = file.Close(), r.options.FS.SyncDirectory(filepath.Dir(r.files.directory))
	}
}

func (r *recovery) hasFile(name string) bool {
	_, found := slices.BinarySearch(r.names, name)
	return found
}

// loadManifest returns the records of the best copy, or none if the store is new or has lost its manifest.
func (r *recovery) loadManifest(wasCreated bool) ([]*wire.ManifestRecord, error) {
	m := &r.syncer.manifest
	var loaded [len(manifestNames)]loadedCopy
	best := 0
	for index := range loaded {
		var err error
		if loaded[index], err = r.loadCopy(index); err != nil {
			return nil, err
		}
		// On a tie the first copy wins, because it is rewritten first.
		if sequence := m.copies[index].sequence; sequence > m.sequence || sequence == m.sequence && !loaded[best].isComplete {
			best, m.sequence = index, sequence
		}
	}
	m.needsRewrite = true
	other := 1 - best
	switch readErr := cmp.Or(loaded[0].readErr, loaded[1].readErr); {
	case !loaded[best].isComplete && readErr != nil:
		// A new manifest would replace one that may be intact, and without which no file can be used.
		return nil, fmt.Errorf("%w: no copy of the manifest can be loaded: %w; if that lasts, delete %s and %s there, "+
			"and the node copies its replicas again", medium.ErrUnreadable, readErr, manifestNames[0], manifestNames[1])
	case !loaded[best].isComplete:
		m.sequence++
		if wasCreated || loaded[0].exists || loaded[1].exists {
			r.logDamagedFile(filepath.Join(m.directory, manifestNames[best]), errors.New("both copies of the manifest are lost"))
			r.addLossLocked(keys.RangeSet{keys.MakeFullRange()})
		}
		return nil, nil
	case loaded[other].isComplete && m.copies[other].sequence == m.sequence:
		m.needsRewrite, m.isInherited = false, true
	case m.copies[other].sequence+1 < m.sequence:
		// A crash loses at most one record of a copy.
		r.logDamagedFile(filepath.Join(m.directory, manifestNames[other]), errors.New("the copy is incomplete"))
		r.isUnconfirmed = true
	default:
		// A new store writes the first copy first.
		r.isUnconfirmed = len(loaded[0].records) == 0
	}
	m.snapshotBytes.Store(int64(loaded[best].records[0].SizeVT()))
	if r.common.IsReadOnly {
		return loaded[best].records, nil
	}
	// The previous process may have stopped before a sync, and this one acts on the records.
	err := errors.Join(m.copies[best].file.Sync(), m.fileSystem.SyncDirectory(m.directory))
	if !m.needsRewrite {
		err = errors.Join(err, m.copies[other].file.Sync())
	}
	return loaded[best].records, err
}

func (r *recovery) loadCopy(index int) (loaded loadedCopy, err error) {
	if !r.hasFile(manifestNames[index]) {
		return loaded, nil
	}
	loaded.exists = true
	stored := &r.syncer.manifest.copies[index]
	var data []byte
	cause, err := r.confirmDamage(nil, func() (err error) {
		if stored.file == nil {
			stored.file, stored.sizeBytes, err = r.options.FS.OpenFile(filepath.Join(r.syncer.manifest.directory, manifestNames[index]))
			if err != nil {
				return err
			}
		}
		// The rest of a torn page is not needed.
		data = wal.AllocateAligned(int(stored.sizeBytes) &^ (wal.PageSize - 1))
		if _, err = stored.file.ReadAt(data, 0); errors.Is(err, io.EOF) && len(data) == 0 {
			return nil
		}
		return err
	})
	if err != nil || cause != nil {
		loaded.readErr = cause
		return loaded, err
	}
	if loaded.records, loaded.isComplete = decodeFrames(data); len(loaded.records) > 0 {
		stored.sequence = loaded.records[len(loaded.records)-1].Sequence
	}
	loaded.isComplete = loaded.isComplete && int64(len(data)) == stored.sizeBytes
	return loaded, nil
}

func (r *recovery) loadPartitions(records []*wire.ManifestRecord) error {
	latest := map[id.Partition]*wire.ManifestPartition{}
	for _, record := range records {
		for _, stored := range record.Partitions {
			latest[id.Partition(stored.Partition)] = stored
		}
	}
	if len(records) > 0 {
		last := records[len(records)-1]
		if last.HasDamage {
			r.common.Damage.AddRanges(wire.DecodeKeyRanges(last.LostRanges))
		}
		r.damage.damagedFiles = last.DamagedFiles
	}
	partitions := slices.SortedFunc(maps.Values(latest), func(a, b *wire.ManifestPartition) int { return cmp.Compare(a.Partition, b.Partition) })
	if err := r.loadExtents(partitions); err != nil {
		return err
	}
	var lost keys.RangeSet
	for _, stored := range partitions {
		if stored.Progress != nil || len(stored.Segments) > 0 {
			r.loadPartition(stored, &lost)
		}
	}
	if len(lost) > 0 {
		r.common.Logger.Error("lost key ranges", "lost_ranges", fmt.Sprint(lost))
		r.addLossLocked(lost)
	}
	for _, stored := range partitions {
		if unreadable := r.getVersionLocked(id.Partition(stored.Partition)).listRanges(selectUnreadable); len(unreadable) > 0 {
			r.common.Damage.AddUnreadableRanges(unreadable)
			r.requestSyncLocked(0)
		}
	}
	if len(records) > 0 {
		r.loadErasedFiles(records[len(records)-1].ErasedFiles)
	}
	for _, number := range slices.Sorted(maps.Keys(r.listedFiles)) {
		r.reviewFileLocked(r.listedFiles[number])
	}
	// Only the partitions that have lost a segment differ from the manifest.
	r.unsynced = slices.DeleteFunc(r.unsynced, func(p *partitionState) bool { return !p.isUnsynced })
	return nil
}

func (r *recovery) loadPartition(stored *wire.ManifestPartition, lost *keys.RangeSet) {
	p := r.getPartitionLocked(id.Partition(stored.Partition))
	var runs []sortedRun
	isIntact, loadedCount := true, 0
	for _, listed := range stored.Segments {
		keyRange := keys.Range{Start: listed.StartKey, End: listed.EndKey}
		source := r.extents[extentPosition{listed.FileNumber, listed.Offset}]
		if source.index == nil {
			isIntact = false
			*lost = lost.Add(keyRange)
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].sequence != listed.RunSequence {
			runs = append(runs, sortedRun{sequence: listed.RunSequence})
		}
		last := &runs[len(runs)-1]
		if member, exists := makeSegment(source, source.index.Range).clipTo(keyRange); exists {
			member.isUnreadable = source.isIndexUnreadable
			last.segments = append(last.segments, member)
			loadedCount++
			addOwnerLocked(p, last.segments[len(last.segments)-1:])
		}
		p.lastSequence = max(p.lastSequence, listed.RunSequence)
	}
	for index, loaded := range runs {
		runs[index] = makeRun(loaded.sequence, loaded.segments)
	}
	if err := new(wire.Progress).UnmarshalVT(stored.Progress); err != nil {
		r.logDamagedFile(r.files.directory, fmt.Errorf("the progress of partition %v: %w", p.id, err))
		*lost = lost.Add(keys.MakeKeyRange(keys.MakeProgressKey(p.id)))
		stored.Progress, isIntact = []byte{}, false
	}
	r.installLocked(p, runs, stored.Progress)
	p.durable = p.current
	p.durable.referenceCount.Add(1)
	p.isUnsynced, p.needsFullList = !isIntact, loadedCount < len(stored.Segments)
}

// removeUnlistedFiles deletes what a crash has left. After damage such a file may hold lost rows, so it is quarantined.
func (r *recovery) removeUnlistedFiles() error {
	hasDamage := r.common.Damage.GetSequence() > 0
	// On a full disk, the replay of the WAL may need their space.
	defersRemoval := r.options.IsConfirmed != nil && r.options.GetAvailableBytes() > 4*r.options.Tuning.MaxFileBytes
	r.damage.damagedFiles = slices.DeleteFunc(r.damage.damagedFiles, func(number uint64) bool { return !r.hasFile(formatFileName(number)) })
	for _, name := range r.names {
		number, isData := parseFileName(name)
		path := filepath.Join(r.files.directory, name)
		isQuarantined := strings.HasSuffix(name, quarantineSuffix)
		file := r.listedFiles[number]
		switch {
		case !isData:
		case !isQuarantined && file != nil && file.referenceCount > 0:
			r.diskBytes += file.sizeBytes
			r.erasure.existingFiles[number] = file
			r.statistics.fileCount.Add(1)
		case !isQuarantined && !hasDamage && !r.isUnconfirmed && !slices.Contains(r.damage.damagedFiles, number):
			if defersRemoval {
				r.unlistedFiles = append(r.unlistedFiles, &dataFile{number: number})
				r.statistics.fileCount.Add(1)
			} else if err := r.options.FS.Remove(path); err != nil {
				return err
			}
		default:
			if file != nil {
				_ = r.files.closeHandle(file) // Nothing has been written to it.
			}
			r.recoverQuarantinedFile(name)
		}
	}
	if len(r.damage.quarantinedNames)+len(r.damage.damagedFiles) > 0 && !hasDamage {
		// The replicas acknowledge this event once they are repaired, which ends the quarantine.
		r.common.Damage.AddRanges(nil)
	}
	return nil
}

// recoverQuarantinedFile counts a file that cannot be examined as empty.
func (r *recovery) recoverQuarantinedFile(name string) {
	handle, size, err := r.options.FS.OpenFile(filepath.Join(r.files.directory, name))
	if err == nil {
		_ = handle.Close()
	}
	if !strings.HasSuffix(name, quarantineSuffix) {
		r.quarantineFile(name, size)
		return
	}
	r.damage.quarantinedNames = append(r.damage.quarantinedNames, name)
	r.damage.quarantineBytes += size
}
