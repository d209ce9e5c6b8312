package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStoreWithoutItsWALIsQuarantined(t *testing.T) {
	for name, test := range map[string]struct {
		hasRecord bool
		// pattern selects the files to delete in the store's directory.
		pattern       string
		isQuarantined bool
	}{
		"never written":         {false, "none", false},
		"intact":                {true, "none", false},
		"without the bounds":    {true, "wal/synced-bounds", false},
		"without segments":      {true, "wal/*.wal", true},
		"empty WAL directory":   {true, "wal/*", true},
		"without WAL directory": {true, "wal", true},
		"empty store":           {true, "*", true},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			directory := openNodeDirectory(t, path)
			testutil.RequireNoError(t, errors.Join(directory.JoinCluster(7, 9), directory.RaiseFormatVersion(id.NewestClusterVersion)))
			if test.hasRecord {
				log, err := wal.Open(directory.GetWALPath(), wal.Options{SegmentSize: 16 * wal.PageSize}, nil)
				testutil.RequireNoError(t, err)
				log.Append(&wire.LogRecord{Partition: 1})
				_, err = log.Sync()
				testutil.RequireNoError(t, errors.Join(err, log.Close()))
			}
			deletedPaths, err := filepath.Glob(filepath.Join(directory.GetStorePath(), test.pattern))
			testutil.RequireNoError(t, errors.Join(err, directory.Close()))
			for _, deletedPath := range deletedPaths {
				testutil.RequireNoError(t, os.RemoveAll(deletedPath))
			}
			var expected []id.Store
			if test.isQuarantined {
				expected = append(expected, directory.GetIdentity().StoreID)
			}
			// The second start finds the new store intact.
			for range 2 {
				reopened := openNodeDirectory(t, path)
				requireQuarantinedStores(t, reopened, expected...)
				testutil.RequireNoError(t, reopened.Close())
			}
		})
	}
}
