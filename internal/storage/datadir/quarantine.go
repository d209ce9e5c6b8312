package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// GetWALPathOf is GetWALPath for any store in the directory.
func (d *Directory) GetWALPathOf(store id.Store) string {
	return filepath.Join(d.GetPathOfStore(store), "wal")
}

// HasRetainedData reports whether the directory may have a quarantined store, a saved suffix or unmigrated files.
func (d *Directory) HasRetainedData() bool {
	stores, storesErr := d.ListQuarantinedStores()
	suffixes, suffixesErr := d.ListSuffixes()
	_, unmigratedErr := os.Lstat(filepath.Join(d.GetStorePath(), UnmigratedName))
	return len(stores)+len(suffixes) > 0 || storesErr != nil || suffixesErr != nil || !errors.Is(unmigratedErr, fs.ErrNotExist)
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
