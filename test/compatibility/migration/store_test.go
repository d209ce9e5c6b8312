package migration_test

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func findStores(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "store-*"))
	testutil.RequireNoError(t, err)
	return paths
}

// storeContent is what a node would find in the runs of a store.
type storeContent struct {
	progress map[id.Partition]string
	// rowHashes has the hash of each row's value.
	rowHashes  map[string]uint64
	lostRanges keys.RangeSet
	hasPebble  bool
}

func openRuns(t *testing.T, storePath string, damage *engine.DamageLog, isReadOnly bool) *runengine.Engine {
	t.Helper()
	runs, err := runengine.Open(filepath.Join(storePath, datadir.RunsName), engine.Options{
		IsReadOnly: isReadOnly, Damage: damage, Logger: slog.New(slog.DiscardHandler), OnWork: func() {}, OnDamage: func() {},
	}, runengine.Options{})
	testutil.RequireNoError(t, err)
	return runs
}

func readStore(t *testing.T, storePath string) storeContent {
	t.Helper()
	damage := &engine.DamageLog{}
	runs := openRuns(t, storePath, damage, true)
	defer runs.Close()
	content := storeContent{progress: map[id.Partition]string{}, rowHashes: map[string]uint64{}}
	for _, partitionID := range runs.ListPartitions() {
		progress, err := runs.LoadProgress(partitionID)
		testutil.RequireNoError(t, err)
		if progress != nil {
			content.progress[partitionID] = string(progress)
		}
		var merger engine.Merger
		for _, cursor := range runs.AppendCursors(nil, partitionID, &partition.Query{Range: keys.MakeFullRange()}) {
			merger.AddSource(cursor, nil)
		}
		row, err := merger.ExecuteRow()
		for ; row != nil; row, err = merger.ExecuteRow() {
			if row.Operation == partition.OperationPut {
				content.rowHashes[string(row.Key)] = xxh3.Hash(row.Value)
			}
		}
		merger.Close()
		testutil.RequireNoError(t, err)
	}
	content.lostRanges, _ = damage.GetRanges(0)
	pebblePaths, err := filepath.Glob(filepath.Join(storePath, datadir.PebbleName+"*"))
	testutil.RequireNoError(t, err)
	content.hasPebble = len(pebblePaths) > 0
	return content
}

// hashFiles returns the hash of each file below directory, and 0 for each directory, by relative path.
func hashFiles(t *testing.T, directory string) map[string]uint64 {
	t.Helper()
	hashes := map[string]uint64{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if hashes[path] = 0; err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		hashes[path] = xxh3.Hash(content)
		return err
	}))
	return hashes
}

func requireSameEntries[Value any](t *testing.T, actual, expected map[string]Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the entries are %v, expected %v", actual, expected)
	}
}
