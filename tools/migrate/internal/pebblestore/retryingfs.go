package pebblestore

import (
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// retryingFS lies below every read of the store. It hides transient errors of the medium, and wraps those that repeat
// in medium.ErrUnreadable. No other error of the file system is damage, except for a missing or truncated file.
type retryingFS struct {
	vfs.FS
	retryTime time.Duration
	// unreadablePaths holds the files in which a read has failed for retryTime. Their other reads do not wait again,
	// because a salvage meets every unreadable block.
	unreadablePaths sync.Map
}

func (r *retryingFS) retryRead(path string, read func() error) error {
	retryTime := r.retryTime
	if _, isUnreadable := r.unreadablePaths.Load(path); isUnreadable {
		retryTime = 0
	}
	err := medium.RetryRead(retryTime, read)
	if errors.Is(err, medium.ErrUnreadable) {
		r.unreadablePaths.Store(path, nil)
	}
	return err
}

func (r *retryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	var file vfs.File
	err := r.retryRead(path, func() (err error) {
		file, err = r.FS.Open(path, options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return retryingFile{File: file, fs: r, path: path}, nil
}

func (r *retryingFS) Stat(path string) (info vfs.FileInfo, err error) {
	err = r.retryRead(path, func() (err error) {
		info, err = r.FS.Stat(path)
		return err
	})
	return info, err
}

type retryingFile struct {
	vfs.File
	fs   *retryingFS
	path string
}

func (f retryingFile) Read(buffer []byte) (count int, err error) {
	err = f.fs.retryRead(f.path, func() (err error) {
		if count, err = f.File.Read(buffer); count > 0 {
			return nil // The offset has advanced, and the next call meets the error again.
		}
		return err
	})
	return count, err
}

func (f retryingFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.fs.retryRead(f.path, func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}
