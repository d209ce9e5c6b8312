package runengine

import (
	"fmt"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
)

type operationKind string

const (
	operationOpen          operationKind = "open"
	operationRead          operationKind = "read"
	operationWrite         operationKind = "write"
	operationTruncate      operationKind = "truncate"
	operationSync          operationKind = "sync"
	operationSyncDirectory operationKind = "sync directory"
	operationRename        operationKind = "rename"
	operationRemove        operationKind = "remove"
)

type diskOperation struct {
	kind           operationKind
	path           string
	offset, length int64
}

// faultDisk is a memdisk.Disk that is safe for concurrent use, intercepts operations and enforces the rules of direct I/O.
type faultDisk struct {
	// intercept, unless it is nil, precedes each operation and can fail it. A write that fails stores half of its pages.
	intercept func(diskOperation) error
	// capacityBytes is unlimited if it is 0.
	capacityBytes int64

	mutex sync.Mutex
	*memdisk.Disk
	openCount int
}

func (d *faultDisk) runOperation(operation diskOperation, action func() error) error {
	if d.intercept != nil {
		if err := d.intercept(operation); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return action()
}

func (d *faultDisk) measureUsedBytes() (usedBytes int64) {
	for _, path := range d.ListPaths() {
		usedBytes += int64(len(d.GetContent(path)))
	}
	return usedBytes
}

func (d *faultDisk) listDataPaths() (paths []string) {
	for _, path := range d.ListPaths() {
		if _, isData := parseFileName(filepath.Base(path)); isData {
			paths = append(paths, path)
		}
	}
	return paths
}

func (d *faultDisk) SyncDirectory(path string) error {
	return d.runOperation(diskOperation{kind: operationSyncDirectory, path: path}, func() error { return d.Disk.SyncDirectory(path) })
}

func (d *faultDisk) Rename(oldPath, newPath string) error {
	return d.runOperation(diskOperation{kind: operationRename, path: oldPath}, func() error { return d.Disk.Rename(oldPath, newPath) })
}

func (d *faultDisk) Remove(path string) error {
	return d.runOperation(diskOperation{kind: operationRemove, path: path}, func() error { return d.Disk.Remove(path) })
}

func (d *faultDisk) OpenFile(path string) (file wal.File, size int64, err error) {
	err = d.runOperation(diskOperation{kind: operationOpen, path: path}, func() (err error) {
		if file, size, err = d.Disk.OpenFile(path); err == nil {
			file = &faultFile{File: file, disk: d, path: path}
			d.openCount++
		}
		return err
	})
	return file, size, err
}

type faultFile struct {
	wal.File
	disk     *faultDisk
	path     string
	isClosed bool
}

func (f *faultFile) runOperation(kind operationKind, offset int64, length int, action func() error) error {
	return f.disk.runOperation(diskOperation{kind, f.path, offset, int64(length)}, func() error {
		if f.isClosed || offset%wal.PageSize != 0 || length%wal.PageSize != 0 {
			panic(fmt.Sprintf("%s of %d bytes at offset %d of %s, closed: %v", kind, length, offset, f.path, f.isClosed))
		}
		return action()
	})
}

func (f *faultFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(operationRead, offset, len(buffer), func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *faultFile) WriteAt(data []byte, offset int64) (count int, err error) {
	isIntercepted := true
	err = f.runOperation(operationWrite, offset, len(data), func() (err error) {
		isIntercepted = false
		if f.disk.capacityBytes > 0 && f.disk.measureUsedBytes()+int64(len(data)) > f.disk.capacityBytes {
			return syscall.ENOSPC
		}
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	if half := len(data) / 2 &^ (wal.PageSize - 1); isIntercepted && half > 0 {
		count, _ = f.File.WriteAt(data[:half], offset)
	}
	return count, err
}

func (f *faultFile) Truncate(size int64) error {
	return f.runOperation(operationTruncate, size, 0, func() error { return f.File.Truncate(size) })
}

func (f *faultFile) Sync() error { return f.runOperation(operationSync, 0, 0, f.File.Sync) }

func (f *faultFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.isClosed {
		panic(f.path + " is closed twice")
	}
	f.isClosed = true
	f.disk.openCount--
	return nil
}
