package datadir

import (
	"io/fs"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// GetWALPathOf is GetWALPath for any store in the directory.
func (d *Directory) GetWALPathOf(store id.Store) string {
	return filepath.Join(d.GetPathOfStore(store), "wal")
}

// MeasureStore returns the size of the files of a store that can be examined.
func (d *Directory) MeasureStore(store id.Store) (sizeBytes uint64) {
	// The callback skips what it cannot read and returns no error.
	_ = filepath.Walk(d.GetPathOfStore(store), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sizeBytes += uint64(info.Size())
		}
		return nil
	})
	return sizeBytes
}
