package pebbleengine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// The suffixes of the files next to Pebble's directory.
const (
	// lostRangesSuffix names the file with the lost ranges that the replicas have not acknowledged.
	lostRangesSuffix = ".lost-ranges"
	quarantineSuffix = ".quarantine"
	checksumBytes    = 8
)

// damageState is what the files next to Pebble's directory hold. Only Open and runDamageHandler change it and them.
type damageState struct {
	quarantineBytes                    atomic.Uint64
	hasQuarantine, isDeletionRequested atomic.Bool
	// unreleased holds the ranges in the file of lost ranges, which exists while isSaved.
	unreleased keys.RangeSet
	isSaved    bool
	// sequence is the number in the DamageLog of this engine's latest loss.
	sequence uint64
	// release holds the arguments of the latest ReleaseDamage.
	release atomic.Pointer[damageRelease]
}

type damageRelease struct {
	sequence   uint64
	isRepaired bool
}

// ReleaseDamage implements engine.Engine.
func (e *Engine) ReleaseDamage(sequence uint64, isRepaired bool) {
	e.damage.release.Store(&damageRelease{sequence, isRepaired})
	e.access.signal.Notify()
}

// MeasureQuarantine implements engine.Engine.
func (e *Engine) MeasureQuarantine() (sizeBytes uint64, exists bool) {
	return e.damage.quarantineBytes.Load(), e.damage.hasQuarantine.Load()
}

// DeleteQuarantine implements engine.Engine.
func (e *Engine) DeleteQuarantine() {
	e.damage.isDeletionRequested.Store(true)
	e.access.signal.Notify()
}

// updateQuarantineSize counts a file that cannot be examined as empty.
func (e *Engine) updateQuarantineSize() {
	var measureTree func(path string) uint64
	measureTree = func(path string) (sizeBytes uint64) {
		info, err := e.fileSystem.Stat(path)
		if err != nil {
			return 0
		}
		if !info.IsDir() {
			return uint64(info.Size())
		}
		names, _ := e.fileSystem.List(path)
		for _, name := range names {
			sizeBytes += measureTree(e.fileSystem.PathJoin(path, name))
		}
		return sizeBytes
	}
	e.damage.quarantineBytes.Store(measureTree(e.directory + quarantineSuffix))
}

func (e *Engine) addDamage(lost keys.RangeSet) {
	for _, keyRange := range lost {
		e.damage.unreleased = e.damage.unreleased.Add(keyRange)
	}
	e.damage.isSaved = true
	e.damage.sequence = e.options.Damage.AddRanges(lost)
}

// loadDamage restores what an earlier process has left.
func (e *Engine) loadDamage() error {
	_, err := e.fileSystem.Stat(e.directory + quarantineSuffix)
	e.damage.hasQuarantine.Store(err == nil)
	data, err := e.readCheckedFile(e.directory + lostRangesSuffix)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, medium.ErrUnreadable):
		return e.recordDamage(e.directory+lostRangesSuffix, err, keys.RangeSet{keys.MakeFullRange()})
	case err != nil:
		return err
	}
	var ranges keys.RangeSet
	for mutation := range partition.Batch(data).IterateMutations() {
		ranges = ranges.Add(keys.Range{Start: mutation.Key, End: mutation.Value})
	}
	e.addDamage(ranges)
	return nil
}

// recordDamage logs a damaged file and durably adds its lost ranges, which may be none. It precedes every change that
// hides the damage from a reader.
func (e *Engine) recordDamage(path string, cause error, lost keys.RangeSet) error {
	e.options.Logger.Error("found a damaged file", "path", path, "cause", cause.Error(), "lost_ranges", fmt.Sprint(lost))
	e.options.Damage.AddFile()
	return e.saveDamage(lost)
}

func (e *Engine) saveDamage(lost keys.RangeSet) error {
	e.addDamage(lost)
	var data partition.Batch
	for _, keyRange := range e.damage.unreleased {
		data.DeleteRange(keyRange.Start, keyRange.End)
	}
	if err := e.writeFileAtomically(e.directory+lostRangesSuffix, appendChecksum(data)); err != nil || len(lost) == 0 {
		return err
	}
	return e.createDowngradeBarrier()
}

// releaseDamage deletes the lost ranges once they are released, and the quarantined files once they are repaired too.
func (e *Engine) releaseDamage() error {
	state, fileSystem := &e.damage, e.fileSystem
	release := state.release.Load()
	isReleased := release != nil && release.sequence >= state.sequence
	if isReleased && state.isSaved {
		if err := e.removeDowngradeBarrier(); err != nil {
			return err
		}
		if err := errors.Join(fileSystem.RemoveAll(e.directory+lostRangesSuffix), e.syncDirectory(fileSystem.PathDir(e.directory))); err != nil {
			return err
		}
		state.unreleased, state.isSaved = nil, false
	}
	isRequested := state.isDeletionRequested.Swap(false)
	if (isRequested || isReleased && release.isRepaired) && state.hasQuarantine.Load() {
		if err := fileSystem.RemoveAll(e.directory + quarantineSuffix); err != nil {
			return err
		}
		state.hasQuarantine.Store(false)
		state.quarantineBytes.Store(0)
		e.options.Logger.Info("deleted the quarantined files", "path", e.directory+quarantineSuffix, "by_operator", isRequested)
	}
	return nil
}

// quarantineFile moves a file or a directory, if it exists, to the quarantine directory.
func (e *Engine) quarantineFile(path string) error {
	fileSystem := e.waitingFS
	directory := e.directory + quarantineSuffix
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	e.damage.hasQuarantine.Store(true)
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	// The prefixes keep the names distinct when one file is damaged repeatedly.
	name := fmt.Sprintf("%d-%d-%s", time.Now().Unix(), len(names), fileSystem.PathBase(path))
	if err := fileSystem.Rename(path, fileSystem.PathJoin(directory, name)); err != nil {
		return err
	}
	return errors.Join(e.syncDirectory(directory), e.syncDirectory(fileSystem.PathDir(directory)), e.syncDirectory(fileSystem.PathDir(path)))
}

func appendChecksum(data []byte) []byte { return binary.BigEndian.AppendUint64(data, xxh3.Hash(data)) }

func (e *Engine) readFile(path string) ([]byte, error) {
	file, err := e.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// readCheckedFile returns the content of a file before its checksum.
func (e *Engine) readCheckedFile(path string) ([]byte, error) {
	data, err := e.readFile(path)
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
func (e *Engine) writeFileAtomically(path string, data []byte) error {
	temporaryPath := path + ".new"
	file, err := e.waitingFS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return e.renameFile(temporaryPath, path)
}

func (e *Engine) renameFile(oldPath, newPath string) error {
	if err := e.waitingFS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return e.syncDirectory(e.waitingFS.PathDir(newPath))
}

func (e *Engine) syncDirectory(path string) error {
	directory, err := e.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
