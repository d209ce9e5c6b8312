// Package memdisk is an in-memory wal.FS with fault injection, for tests and the simulator. It is deterministic and
// not safe for concurrent use.
package memdisk

import (
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const sectorSize = 512

// Disk is a file system that loses or tears unsynced writes when it loses power.
type Disk struct {
	// Full makes every allocation fail with ENOSPC.
	Full bool
	// CopiesOnWrite makes a Full disk refuse an overwrite too, after it has stored the first half of its pages.
	CopiesOnWrite bool
	// CopyCount is part of the identity of each file. Clone keeps it, so a caller raises it to simulate a copy of the files.
	CopyCount uint64

	files        map[string]*file
	durableFiles map[string]*file
	// unsyncedChanges are the directory changes since the last SyncDirectory.
	unsyncedChanges []directoryChange
	// failureCountdown is the number of operations up to and including the one that fails, or 0.
	failureCountdown int
	// failingReadCount is the number of the next reads that fail.
	failingReadCount int
}

// directoryChange is a creation (no oldPath), a removal (no newPath) or a rename.
type directoryChange struct {
	oldPath, newPath string
	file             *file
}

func (c directoryChange) applyTo(files map[string]*file) {
	for path, existing := range files {
		if existing == c.file {
			delete(files, path)
		}
	}
	if c.newPath != "" {
		files[c.newPath] = c.file
	}
}

// New returns an empty disk.
func New() *Disk { return &Disk{files: map[string]*file{}, durableFiles: map[string]*file{}} }

// FailOperation makes the count-th next write, sync or directory change fail with EIO and without effect. Later
// operations succeed. A count of 0 cancels the failure.
func (d *Disk) FailOperation(count int) { d.failureCountdown = count }

// FailReads makes the next count reads fail with EIO.
func (d *Disk) FailReads(count int) { d.failingReadCount = count }

// MarkUnreadable makes every read of the sector that holds offset fail with EIO, also in clones.
func (d *Disk) MarkUnreadable(path string, offset int) {
	marked := d.files[path]
	marked.unreadableSectors = append(slices.Clip(marked.unreadableSectors), offset/sectorSize)
}

// RestoreSectors ends the effect of MarkUnreadable, except in earlier clones.
func (d *Disk) RestoreSectors() {
	for _, files := range []map[string]*file{d.files, d.durableFiles} {
		for _, restored := range files {
			restored.unreadableSectors = nil
		}
	}
}

func (d *Disk) beginOperation() error {
	if d.failureCountdown > 0 {
		d.failureCountdown--
		if d.failureCountdown == 0 {
			return syscall.EIO
		}
	}
	return nil
}

// LosePower keeps a random subset of the unsynced directory changes and sectors, and may fill a sector that was being
// written with random bytes. It reports whether any file had unsynced writes.
func (d *Disk) LosePower(random *rand.Rand) (hadUnsyncedWrites bool) {
	for _, change := range d.unsyncedChanges {
		if random.IntN(2) == 0 {
			change.applyTo(d.durableFiles)
		}
	}
	d.files = maps.Clone(d.durableFiles)
	d.unsyncedChanges = nil
	d.failureCountdown = 0
	for _, path := range d.ListPaths() {
		hadUnsyncedWrites = hadUnsyncedWrites || len(d.files[path].unsyncedWrites) > 0
		d.files[path].losePower(random)
	}
	return hadUnsyncedWrites
}

// Clone returns a copy of the disk in which everything is durable.
func (d *Disk) Clone() *Disk {
	clone := New()
	clone.CopyCount = d.CopyCount
	for path, source := range d.files {
		clone.files[path] = &file{
			disk: clone, data: slices.Clone(source.data), durableSize: len(source.data), unreadableSectors: source.unreadableSectors,
		}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// ListPaths returns the paths of all files in order.
func (d *Disk) ListPaths() []string { return slices.Sorted(maps.Keys(d.files)) }

// GetContent returns the bytes of a file. Modifying them corrupts the file.
func (d *Disk) GetContent(path string) []byte { return d.files[path].data }

// CreateDirectory implements wal.FS. Directories are implicit.
func (d *Disk) CreateDirectory(string) error { return nil }

// ListDirectory implements wal.FS.
func (d *Disk) ListDirectory(directory string) ([]string, error) {
	var names []string
	for _, path := range d.ListPaths() {
		if filepath.Dir(path) == filepath.Clean(directory) {
			names = append(names, filepath.Base(path))
		}
	}
	return names, nil
}

// SyncDirectory implements wal.FS.
func (d *Disk) SyncDirectory(string) error {
	if err := d.beginOperation(); err != nil {
		return err
	}
	d.durableFiles = maps.Clone(d.files)
	d.unsyncedChanges = nil
	return nil
}

// OpenFile implements wal.FS.
func (d *Disk) OpenFile(path string) (wal.File, int64, error) {
	if d.files[path] == nil {
		if d.Full {
			return nil, 0, syscall.ENOSPC
		}
		if err := d.changeDirectory(directoryChange{newPath: path, file: &file{disk: d}}); err != nil {
			return nil, 0, err
		}
	}
	return d.files[path], int64(len(d.files[path].data)), nil
}

// IdentifyFile implements wal.FS.
func (d *Disk) IdentifyFile(string) (wal.FileIdentity, error) {
	return wal.FileIdentity{BirthTime: 1<<63 | d.CopyCount}, nil
}

// Rename implements wal.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.changeDirectory(directoryChange{oldPath: oldPath, newPath: newPath, file: d.files[oldPath]})
}

// Remove implements wal.FS.
func (d *Disk) Remove(path string) error {
	return d.changeDirectory(directoryChange{oldPath: path, file: d.files[path]})
}

func (d *Disk) changeDirectory(change directoryChange) error {
	if change.file == nil {
		return &os.PathError{Op: "change", Path: change.oldPath, Err: os.ErrNotExist}
	}
	if err := d.beginOperation(); err != nil {
		return err
	}
	change.applyTo(d.files)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
	return nil
}

type file struct {
	disk        *Disk
	data        []byte
	durableSize int
	// unsyncedWrites is an undo log. undoData holds the bytes that its writes replaced, in the same order.
	unsyncedWrites    []unsyncedWrite
	undoData          []byte
	unreadableSectors []int
}

// unsyncedWrite has replaced savedLength bytes. The rest of it has extended the file.
type unsyncedWrite struct{ offset, length, savedLength int }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.failingReadCount > 0 {
		f.disk.failingReadCount--
		return 0, syscall.EIO
	}
	for _, sector := range f.unreadableSectors {
		if int(offset) < (sector+1)*sectorSize && sector*sectorSize < int(offset)+len(buffer) {
			return 0, syscall.EIO
		}
	}
	count := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.beginOperation(); err != nil {
		return 0, err
	}
	if f.disk.Full && int(offset)+len(data) > len(f.data) {
		return 0, syscall.ENOSPC
	}
	var err error
	if f.disk.Full && f.disk.CopiesOnWrite {
		data, err = data[:len(data)/2&^(wal.PageSize-1)], syscall.ENOSPC
	}
	f.growTo(int(offset))
	f.saveUndo(int(offset), len(data))
	f.growTo(int(offset) + len(data))
	return copy(f.data[offset:], data), err
}

func (f *file) saveUndo(offset, length int) {
	saved := f.data[offset:min(offset+length, len(f.data))]
	f.unsyncedWrites = append(f.unsyncedWrites, unsyncedWrite{offset, length, len(saved)})
	f.undoData = append(f.undoData, saved...)
}

func (f *file) Allocate(size int64) error {
	if int(size) > len(f.data) {
		if f.disk.Full {
			return syscall.ENOSPC
		}
		f.growTo(int(size))
	}
	return nil
}

func (f *file) growTo(size int) { f.data = append(f.data, make([]byte, max(0, size-len(f.data)))...) }

func (f *file) Truncate(size int64) error {
	if err := f.disk.beginOperation(); err != nil {
		return err
	}
	f.growTo(int(size))
	f.saveUndo(int(size), len(f.data)-int(size))
	f.data = f.data[:size]
	return nil
}

func (f *file) Sync() error {
	if err := f.disk.beginOperation(); err != nil {
		return err
	}
	f.markDurable()
	return nil
}

func (f *file) markDurable() {
	f.durableSize = len(f.data)
	f.unsyncedWrites = f.unsyncedWrites[:0]
	f.undoData = f.undoData[:0]
}

func (f *file) Close() error { return nil }

func (f *file) losePower(random *rand.Rand) {
	size := [...]int{len(f.data), f.durableSize}[random.IntN(2)]
	lossPercent := [...]int{0, 10, 50, 100}[random.IntN(4)]
	undoData := f.undoData
	for _, write := range slices.Backward(f.unsyncedWrites) {
		previous := undoData[len(undoData)-write.savedLength:]
		undoData = undoData[:len(undoData)-write.savedLength]
		f.growTo(write.offset + write.length)
		for offset := 0; offset < write.length; offset += sectorSize {
			if random.IntN(100) >= lossPercent {
				continue
			}
			sector := f.data[write.offset+offset : write.offset+min(offset+sectorSize, write.length)]
			clear(sector[copy(sector, previous[min(offset, len(previous)):]):])
			if random.IntN(16) == 0 {
				for index := range sector {
					sector[index] = byte(random.Uint32())
				}
			}
		}
	}
	f.growTo(size)
	f.data = f.data[:size]
	f.markDurable()
}
