package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
	// manifestSizeSuffix names the file next to Pebble's directory that holds the synced size and the name of the MANIFEST.
	manifestSizeSuffix = ".manifest-size"
)

// monitoredFS sees the damage that Pebble would not report as such: unreadable, truncated and missing tables. It also
// records the synced size of the MANIFEST, without which a damaged one looks like the result of a crash.
type monitoredFS struct {
	vfs.FS
	db *DB
}

func (m monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	switch {
	case !strings.HasSuffix(path, tableSuffix):
		return file, err
	case err != nil:
		return nil, m.db.classifyTableError(path, err)
	default:
		return monitoredTable{File: file, db: m.db, path: path}, nil
	}
}

func (m monitoredFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if name := m.PathBase(path); err == nil && strings.HasPrefix(name, manifestPrefix) {
		return &monitoredManifest{File: file, db: m.db, name: name}, nil
	}
	return file, err
}

func isTableDamage(err error) bool {
	return errors.Is(err, medium.ErrUnreadable) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

func (db *DB) classifyTableError(path string, err error) error {
	if !isTableDamage(err) {
		return err
	}
	db.suspectTable(path, err)
	// The cause is not wrapped, because Pebble treats a missing table as fatal.
	return fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
}

type monitoredTable struct {
	vfs.File
	db   *DB
	path string
}

func (t monitoredTable) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(buffer, offset)
	if err != nil {
		err = t.db.classifyTableError(t.path, err)
	}
	return count, err
}

type monitoredManifest struct {
	vfs.File
	db   *DB
	name string
	size uint64
}

func (m *monitoredManifest) Write(data []byte) (int, error) {
	count, err := m.File.Write(data)
	m.size += uint64(count) //nolint:gosec // The count is not negative.
	return count, err
}

// Sync saves the size before Pebble acts on the synced edit, by deleting tables or by completing a flush.
func (m *monitoredManifest) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	data := append(binary.BigEndian.AppendUint64(nil, m.size), m.name...)
	if err := m.db.overwriteFile(m.db.directory+manifestSizeSuffix, appendChecksum(data)); err != nil {
		// The previous size remains a lower bound.
		m.db.options.Logger.Warn("cannot save the size of the MANIFEST", "error", err)
	}
	return nil
}

// overwriteFile needs no free space if the file exists, so that a full disk cannot block the edit that frees some. data
// fits in one sector, and is never shorter than before.
func (db *DB) overwriteFile(path string, data []byte) error {
	if _, err := db.options.FS.Stat(path); err != nil {
		return db.writeFileAtomically(path, data)
	}
	file, err := db.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// loadManifestSize returns what monitoredManifest has saved. The name is empty if that is unknown, as after release
// 0.1.0.
func (db *DB) loadManifestSize() (name string, size int64, err error) {
	path := db.directory + manifestSizeSuffix
	data, err := db.readCheckedFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", 0, nil
	case errors.Is(err, medium.ErrUnreadable):
		return "", 0, errors.Join(db.recordDamage(path, err, nil), db.quarantineFile(path))
	case err != nil:
		return "", 0, err
	}
	return string(data[8:]), int64(binary.BigEndian.Uint64(data)), nil //nolint:gosec // It is the size of a file.
}
