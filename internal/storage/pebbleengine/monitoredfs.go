package pebbleengine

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
	owner *Engine
}

func (m monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	switch {
	case !strings.HasSuffix(path, tableSuffix):
		return file, err
	case err != nil:
		return nil, m.owner.classifyTableError(path, err)
	default:
		return monitoredTable{File: file, owner: m.owner, path: path}, nil
	}
}

func (m monitoredFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if name := m.PathBase(path); err == nil && strings.HasPrefix(name, manifestPrefix) {
		return &monitoredManifest{File: file, owner: m.owner, name: name}, nil
	}
	return file, err
}

func isTableDamage(err error) bool {
	return errors.Is(err, medium.ErrUnreadable) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

func (e *Engine) classifyTableError(path string, err error) error {
	if !isTableDamage(err) {
		return err
	}
	e.suspectTable(path, err)
	// The cause is not wrapped, because Pebble treats a missing table as fatal.
	return fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
}

type monitoredTable struct {
	vfs.File
	owner *Engine
	path  string
}

func (t monitoredTable) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(buffer, offset)
	if err != nil {
		err = t.owner.classifyTableError(t.path, err)
	}
	return count, err
}

type monitoredManifest struct {
	vfs.File
	owner *Engine
	name  string
	size  uint64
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
	if err := m.owner.overwriteFile(m.owner.directory+manifestSizeSuffix, appendChecksum(data)); err != nil {
		// The previous size remains a lower bound.
		m.owner.options.Logger.Warn("cannot save the size of the MANIFEST", "error", err)
	}
	return nil
}

// overwriteFile needs no free space if the file exists, so that a full disk cannot block the edit that frees some. data
// fits in one sector, and is never shorter than before.
func (e *Engine) overwriteFile(path string, data []byte) error {
	if _, err := e.fileSystem.Stat(path); err != nil {
		return e.writeFileAtomically(path, data)
	}
	file, err := e.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// loadManifestSize returns what monitoredManifest has saved. The name is empty if that is unknown, as after release
// 0.1.0.
func (e *Engine) loadManifestSize() (name string, size int64, err error) {
	path := e.directory + manifestSizeSuffix
	data, err := e.readCheckedFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", 0, nil
	case errors.Is(err, medium.ErrUnreadable):
		return "", 0, errors.Join(e.recordDamage(path, err, nil), e.quarantineFile(path))
	case err != nil:
		return "", 0, err
	}
	return string(data[8:]), int64(binary.BigEndian.Uint64(data)), nil //nolint:gosec // It is the size of a file.
}
