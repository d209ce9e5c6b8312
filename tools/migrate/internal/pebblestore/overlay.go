package pebblestore

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// overlayFS is what Pebble sees of its directory: the tables and the MANIFEST files on disk, with the files in memory
// above them. It hides the OPTIONS files, which Pebble does not need, and the markers, which Open has replaced.
type overlayFS struct {
	vfs.FS
	// memory has the files under their base names.
	memory *vfs.MemFS
	names  map[string]bool
}

func newOverlayFS(disk vfs.FS) *overlayFS {
	return &overlayFS{FS: disk, memory: vfs.NewMem(), names: map[string]bool{}}
}

// addFile must not be called while Pebble is open.
func (o *overlayFS) addFile(name string, content []byte) error {
	file, err := o.memory.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o.names[name] = true
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func (o *overlayFS) List(directory string) ([]string, error) {
	names, err := o.FS.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		return o.names[name] || !isTableName(name) && !strings.HasPrefix(name, manifestPrefix)
	})
	return slices.AppendSeq(names, maps.Keys(o.names)), err
}

func (o *overlayFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if name := o.PathBase(path); o.names[name] {
		return o.memory.Open(name)
	}
	return o.FS.Open(path, options...)
}

func (o *overlayFS) Stat(path string) (vfs.FileInfo, error) {
	if name := o.PathBase(path); o.names[name] {
		return o.memory.Stat(name)
	}
	return o.FS.Stat(path)
}

// Lock creates no file. The caller holds the lock of the data directory.
func (o *overlayFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
