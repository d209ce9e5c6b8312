package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// FS is the file system that a Log uses. A change to a directory is durable after SyncDirectory.
type FS interface {
	// CreateDirectory durably creates a directory if it does not exist.
	CreateDirectory(path string) error
	ListDirectory(path string) (names []string, err error)
	SyncDirectory(path string) error
	// OpenFile opens a file for reading and writing, and creates it if it does not exist.
	OpenFile(path string) (file File, size int64, err error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	IdentifyFile(path string) (FileIdentity, error)
}

// File is a segment file. Its content and size are durable after Sync. The offset, the length and the memory address
// of each write are multiples of PageSize. A read wraps medium.ErrUnreadable only after it has failed repeatedly.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Allocate extends the file to size with zeroes and reserves its blocks. A write can then lack space only on a
	// file system that copies on write.
	Allocate(size int64) error
	Truncate(size int64) error
	Sync() error
}

// systemFS is the operating system's file system.
type systemFS struct{}

func (fs systemFS) CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, os.ErrNotExist) {
		if err := fs.CreateDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (systemFS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (systemFS) SyncDirectory(path string) error { return medium.SyncDirectory(path) }

func (systemFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (systemFS) Remove(path string) error { return os.Remove(path) }

func (systemFS) OpenFile(path string) (File, int64, error) {
	buffered, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, 0, err
	}
	info, err := buffered.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, buffered.Close())
	}
	return &systemFile{File: buffered}, info.Size(), nil
}

// systemFile reads through the page cache and, where the file system allows it, writes around it.
type systemFile struct {
	*os.File
	// writer is opened by the first write. It is File if direct I/O is not supported.
	writer *os.File
	// isDamaged is true once a read has failed for the retry time. The search for the unreadable pages does not wait again.
	isDamaged atomic.Bool
}

func (f *systemFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	retryTime := medium.DefaultRetryTime
	if f.isDamaged.Load() {
		retryTime = 0
	}
	err = medium.RetryFileRead(f.Name(), retryTime, func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	if errors.Is(err, medium.ErrUnreadable) {
		f.isDamaged.Store(true)
	}
	return count, err
}

func (f *systemFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.writer == nil {
		writer, err := openDirectWriter(f.File)
		if err != nil {
			return 0, err
		}
		f.writer = writer
	}
	return f.writer.WriteAt(data, offset)
}

func (f *systemFile) Close() error {
	if f.writer != nil && f.writer != f.File {
		return errors.Join(f.writer.Close(), f.File.Close())
	}
	return f.File.Close()
}

// appendZeroes extends the file to size on a file system that cannot reserve blocks.
func (f *systemFile) appendZeroes(size int64) error {
	offset, err := f.Seek(0, io.SeekEnd)
	for ; err == nil && offset < size; offset += fillSize {
		_, err = f.File.WriteAt(getZeroes()[:min(fillSize, size-offset)], offset)
	}
	return err
}
