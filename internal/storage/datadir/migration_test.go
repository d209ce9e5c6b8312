package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestEarlierFormatsNeedMigration(t *testing.T) {
	for name, test := range map[string]struct {
		version        id.ClusterVersion
		clusterID      uint64
		storeEntry     string
		needsMigration bool
	}{
		"format 1":                {1, 7, "wal", true},
		"format 3":                {3, 7, RunsName, true},
		"format 4":                {4, 7, RunsName, false},
		"unfinished conversion":   {4, 7, PebbleName, true},
		"unfinished deletion":     {4, 7, PebbleName + ".converted", true},
		"new directory":           {1, 0, "wal", false},
		"new directory of Pebble": {1, 0, PebbleName, true},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			directory := openNodeDirectory(t, path)
			expected := directory.GetIdentity()
			expected.FormatVersion, expected.ClusterID = test.version, test.clusterID
			testutil.RequireNoError(t, errors.Join(directory.saveIdentity(expected), directory.Close(),
				os.MkdirAll(filepath.Join(directory.GetStorePath(), test.storeEntry), 0o700)))
			if test.needsMigration {
				_, err := Open(path, RoleNode, "node-0")
				if !errors.Is(err, ErrNeedsMigration) || !strings.Contains(err.Error(), "keelson-migrate "+path) {
					t.Fatalf("error %v, expected ErrNeedsMigration with the command", err)
				}
				directory, err = OpenForMigration(path)
				testutil.RequireNoError(t, err)
				defer directory.Close()
			} else {
				directory, expected.FormatVersion = openNodeDirectory(t, path), id.OldestClusterVersion
			}
			testutil.RequireEqual(t, directory.GetIdentity(), expected)
			requireQuarantinedStores(t, directory)
		})
	}
}
