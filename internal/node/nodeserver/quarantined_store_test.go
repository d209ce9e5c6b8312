package nodeserver

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/conversion"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// createTables creates a store with one table for each of rowCount rows.
func createTables(t *testing.T, path string, rowCount int) {
	t.Helper()
	instance, err := pebble.Open(path, &pebble.Options{
		DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatTableFormatV6,
	})
	testutil.RequireNoError(t, err)
	for index := range rowCount {
		key := keys.AppendKeyPrefix(nil, 1, fmt.Sprint("item", index), keys.KindItem)
		testutil.RequireNoError(t, instance.Set(key, []byte("value"), pebble.NoSync))
		testutil.RequireNoError(t, instance.Compact(t.Context(), key, keys.MakeSuccessor(key), false))
	}
	testutil.RequireNoError(t, instance.Close())
	db, _, err := openStore(filepath.Dir(path), engine.Options{MemoryBytes: quarantinedMemoryBytes}, conversion.Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, db.Close())
}

func TestQuarantinedStoreIsReadableAfterFailedImport(t *testing.T) {
	const expectedCount = 50
	directory, err := datadir.Open(t.TempDir(), datadir.RoleNode, "node-1")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	storeID, path, partitionID := directory.GetIdentity().StoreID, filepath.Join(directory.GetStorePath(), "pebble"), id.MakePartition(1, 0)
	createTables(t, path, expectedCount)
	testutil.RequireNoError(t, directory.QuarantineStore())
	source := &nodeDirectory{Directory: directory, node: &node{logger: slog.Default()}}
	countRows := func(afterOpen func()) (rowCount int, err error) {
		data, err := source.OpenQuarantinedData(storeID)
		testutil.RequireNoError(t, err)
		defer data.Close()
		afterOpen()
		err = data.ScanRows(partitionID, keys.MakePartitionRange(partitionID, 1), func(_, _ []byte) bool {
			rowCount++
			return true
		})
		return rowCount, err
	}
	listFiles := func() string {
		entries, err := os.ReadDir(path)
		testutil.RequireNoError(t, err)
		siblings, err := filepath.Glob(path + "*")
		testutil.RequireNoError(t, err)
		return fmt.Sprint(entries, siblings)
	}
	expectedFiles := listFiles()

	var limit syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	_, err = countRows(func() {
		testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: limit.Max}))
	})
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if err == nil {
		t.Fatal("the scan succeeded without a free descriptor")
	}

	rowCount, err := countRows(func() {})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the row count", rowCount, expectedCount)
	testutil.RequireValue(t, "the files", listFiles(), expectedFiles)
}
