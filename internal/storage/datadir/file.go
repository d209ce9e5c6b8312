package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// readFile returns no data for a file that is missing or stays unreadable, as if its checksum were wrong.
func readFile(path string) ([]byte, error) {
	data, err := readExistingFile(path)
	if errors.Is(err, medium.ErrUnreadable) {
		return nil, nil
	}
	return data, err
}

// readExistingFile returns no data for a missing file.
func readExistingFile(path string) (data []byte, err error) {
	err = medium.RetryFileRead(path, medium.DefaultRetryTime, func() (err error) {
		data, err = os.ReadFile(path)
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// WriteFileAtomically durably replaces the file at path. After a crash it has its old or its new content. Calls for
// one path must not overlap.
func WriteFileAtomically(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("replace %s: %w", path, err), os.Remove(temporaryPath))
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return medium.SyncDirectory(filepath.Dir(path))
}

// replaceSmallFile is WriteFileAtomically for a file of one block that has a checksum, and whose loss the directory
// survives. On a full disk it overwrites the file, which needs no space.
func replaceSmallFile(path string, data []byte) error {
	replaceErr := WriteFileAtomically(path, data)
	if !medium.IsFull(replaceErr) {
		return replaceErr
	}
	if stored, err := os.ReadFile(path); err == nil && bytes.Equal(stored, data) {
		data = nil // This may be the only intact copy.
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return replaceErr
	}
	if data != nil {
		if _, err = file.Write(data); err == nil {
			err = file.Truncate(int64(len(data)))
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// createDirectory durably creates path and its missing parents.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return medium.SyncDirectory(parent)
}
