package nodeserver

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestQuarantinedStoreIsEmptyOnlyWithoutPebble(t *testing.T) {
	directory, err := datadir.Open(t.TempDir(), datadir.RoleNode, "node-1")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	storeID, path := directory.GetIdentity().StoreID, directory.GetStorePath()
	testutil.RequireNoError(t, directory.QuarantineStore())
	source := &nodeDirectory{Directory: directory, node: &node{logger: slog.Default()}}

	// Before its first checkpoint, a store of format 1 or 2 can have all its data in the WAL.
	data, err := source.OpenQuarantinedData(storeID)
	testutil.RequireNoError(t, err)
	progress, err := data.LoadProgress(id.MakePartition(1, 0))
	testutil.RequireNoError(t, errors.Join(err, data.Close()))
	testutil.RequireValue(t, "the progress", progress, nil)

	testutil.RequireNoError(t, os.Mkdir(filepath.Join(path, datadir.PebbleName), 0o700))
	if _, err := source.OpenQuarantinedData(storeID); !errors.Is(err, datadir.ErrNeedsMigration) {
		t.Fatalf("error %v, expected ErrNeedsMigration", err)
	}
}
