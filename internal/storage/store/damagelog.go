package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The suffixes of the files next to Pebble's directory.
const (
	// lostRangesSuffix names the file with the lost ranges that the replicas have not acknowledged.
	lostRangesSuffix = ".lost-ranges"
	quarantineSuffix = ".quarantine"
	checksumBytes    = 8
)

// damageLog implements partition.DamageLog for all shards. Only Open and runDamageHandler change it and its files, apart
// from the acknowledgements.
type damageLog struct {
	// sequence is len(events). Readers check it without the mutex.
	sequence atomic.Uint64
	// fileCount is the number of damaged files that this process has found.
	fileCount                          atomic.Uint64
	quarantineBytes                    atomic.Uint64
	hasQuarantine, isDeletionRequested atomic.Bool
	// released is the number of events that the file no longer holds.
	released uint64

	// mutex is never held during I/O.
	mutex sync.Mutex
	// events[i] holds the ranges of sequence number i+1.
	events           []keys.RangeSet
	acknowledgements map[*Shard]damageAcknowledgement
}

type damageAcknowledgement struct {
	sequence   uint64
	isRepaired bool
}

// CountDamagedFiles returns the number of damaged or missing files that this process has found.
func (db *DB) CountDamagedFiles() uint64 { return db.damage.fileCount.Load() }

// MeasureQuarantine returns the size of the quarantined files. It does no I/O.
func (db *DB) MeasureQuarantine() (sizeBytes uint64, exists bool) {
	return db.damage.quarantineBytes.Load(), db.damage.hasQuarantine.Load()
}

// DeleteQuarantine starts the deletion of the quarantined files, whether or not the damage is repaired.
func (db *DB) DeleteQuarantine() {
	db.damage.isDeletionRequested.Store(true)
	db.access.signal.Notify()
}

// updateQuarantineSize counts a file that cannot be examined as empty.
func (db *DB) updateQuarantineSize() {
	var measureTree func(path string) uint64
	measureTree = func(path string) (sizeBytes uint64) {
		info, err := db.options.FS.Stat(path)
		if err != nil {
			return 0
		}
		if !info.IsDir() {
			return uint64(info.Size())
		}
		names, _ := db.options.FS.List(path)
		for _, name := range names {
			sizeBytes += measureTree(db.options.FS.PathJoin(path, name))
		}
		return sizeBytes
	}
	db.damage.quarantineBytes.Store(measureTree(db.directory + quarantineSuffix))
}

// GetDamage implements partition.DamageLog.
func (s *Shard) GetDamage(after uint64) (keys.RangeSet, uint64) { return s.db.damage.getRanges(after) }

func (l *damageLog) getRanges(after uint64) (ranges keys.RangeSet, sequence uint64) {
	if l.sequence.Load() == after {
		return nil, after
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events[after:] {
		for _, lost := range event {
			ranges = ranges.Add(lost)
		}
	}
	return ranges, uint64(len(l.events))
}

// SaveProgress implements partition.DamageLog.
func (s *Shard) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	s.Apply(partitionID, nil, progress)
}

// AcknowledgeDamage implements partition.DamageLog.
func (s *Shard) AcknowledgeDamage(sequence uint64, isRepaired bool) {
	log := &s.db.damage
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.acknowledgements[s] = damageAcknowledgement{sequence, isRepaired}
	s.db.access.signal.Notify()
}

func (l *damageLog) addEvent(ranges keys.RangeSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, ranges)
	l.sequence.Add(1)
}

// loadDamage restores what an earlier process has left.
func (db *DB) loadDamage() error {
	db.damage.acknowledgements = map[*Shard]damageAcknowledgement{}
	_, err := db.options.FS.Stat(db.directory + quarantineSuffix)
	db.damage.hasQuarantine.Store(err == nil)
	data, err := db.readCheckedFile(db.directory + lostRangesSuffix)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, medium.ErrUnreadable):
		return db.recordDamage(db.directory+lostRangesSuffix, err, keys.RangeSet{keys.MakeFullRange()})
	case err != nil:
		return err
	}
	var ranges keys.RangeSet
	for mutation := range partition.Batch(data).IterateMutations() {
		ranges = ranges.Add(keys.Range{Start: mutation.Key, End: mutation.Value})
	}
	db.damage.addEvent(ranges)
	return nil
}

// recordDamage logs a damaged file and durably adds its lost ranges, which may be none. It precedes every change that
// hides the damage from a reader.
func (db *DB) recordDamage(path string, cause error, lost keys.RangeSet) error {
	db.options.Logger.Error("found a damaged file", "path", path, "cause", cause.Error(), "lost_ranges", fmt.Sprint(lost))
	db.damage.fileCount.Add(1)
	return db.saveDamage(lost)
}

func (db *DB) saveDamage(lost keys.RangeSet) error {
	db.damage.addEvent(lost)
	unacknowledged, _ := db.damage.getRanges(db.damage.released)
	var data partition.Batch
	for _, keyRange := range unacknowledged {
		data.DeleteRange(keyRange.Start, keyRange.End)
	}
	if err := db.writeFileAtomically(db.directory+lostRangesSuffix, appendChecksum(data)); err != nil || len(lost) == 0 {
		return err
	}
	return db.createDowngradeBarrier()
}

// releaseDamage deletes the lost ranges once every shard has acknowledged them, and the quarantined files once every
// shard is repaired too.
func (db *DB) releaseDamage() error {
	log := &db.damage
	fileSystem := db.options.FS
	db.mutex.Lock()
	shards := db.shards
	db.mutex.Unlock()
	sequence := log.sequence.Load()
	isAcknowledged := len(shards) > 0
	isRepaired := true
	log.mutex.Lock()
	for _, shard := range shards {
		isAcknowledged = isAcknowledged && log.acknowledgements[shard].sequence == sequence
		isRepaired = isRepaired && log.acknowledgements[shard].isRepaired
	}
	log.mutex.Unlock()
	if isAcknowledged && log.released < sequence {
		if err := db.removeDowngradeBarrier(); err != nil {
			return err
		}
		if err := errors.Join(fileSystem.RemoveAll(db.directory+lostRangesSuffix), db.syncDirectory(fileSystem.PathDir(db.directory))); err != nil {
			return err
		}
		log.released = sequence
	}
	isRequested := log.isDeletionRequested.Swap(false)
	if (isRequested || isAcknowledged && isRepaired) && log.hasQuarantine.Load() {
		if err := fileSystem.RemoveAll(db.directory + quarantineSuffix); err != nil {
			return err
		}
		log.hasQuarantine.Store(false)
		log.quarantineBytes.Store(0)
		db.options.Logger.Info("deleted the quarantined files", "path", db.directory+quarantineSuffix, "by_operator", isRequested)
	}
	return nil
}

// quarantineFile moves a file or a directory, if it exists, to the quarantine directory.
func (db *DB) quarantineFile(path string) error {
	fileSystem := db.waitingFS
	directory := db.directory + quarantineSuffix
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	db.damage.hasQuarantine.Store(true)
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	// The prefixes keep the names distinct when one file is damaged repeatedly.
	name := fmt.Sprintf("%d-%d-%s", time.Now().Unix(), len(names), fileSystem.PathBase(path))
	if err := fileSystem.Rename(path, fileSystem.PathJoin(directory, name)); err != nil {
		return err
	}
	return errors.Join(db.syncDirectory(directory), db.syncDirectory(fileSystem.PathDir(directory)), db.syncDirectory(fileSystem.PathDir(path)))
}

func appendChecksum(data []byte) []byte { return binary.BigEndian.AppendUint64(data, xxh3.Hash(data)) }

func (db *DB) readFile(path string) ([]byte, error) {
	file, err := db.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// readCheckedFile returns the content of a file before its checksum.
func (db *DB) readCheckedFile(path string) ([]byte, error) {
	data, err := db.readFile(path)
	if err != nil {
		return nil, err
	}
	length := len(data) - checksumBytes
	if length < 0 || binary.BigEndian.Uint64(data[length:]) != xxh3.Hash(data[:length]) {
		return nil, fmt.Errorf("%w: checksum mismatch", medium.ErrUnreadable)
	}
	return data[:length], nil
}

// writeFileAtomically waits while the disk is full.
func (db *DB) writeFileAtomically(path string, data []byte) error {
	temporaryPath := path + ".new"
	file, err := db.waitingFS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return db.renameFile(temporaryPath, path)
}

func (db *DB) renameFile(oldPath, newPath string) error {
	if err := db.waitingFS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return db.syncDirectory(db.waitingFS.PathDir(newPath))
}

func (db *DB) syncDirectory(path string) error {
	directory, err := db.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
