package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testTable = id.Table(7)

func makeOptions(memoryBytes int64) engine.Options {
	return engine.Options{
		MemoryBytes: memoryBytes, Damage: &engine.DamageLog{}, OnDamage: func() {}, OnWork: func() {},
		OnFailure: func(err error) { panic(err) }, GetBackgroundCores: func() float64 { return 0 },
		Logger: slog.New(slog.DiscardHandler),
	}
}

// makeChange returns the net effect of batch.
func makeChange(partitionID id.Partition, batch partition.Batch, appliedIndex int) engine.Change {
	change := engine.Change{Partition: partitionID, ByteCount: len(batch)}
	change.Progress, _ = (&wire.Progress{AppliedIndex: uint64(appliedIndex)}).MarshalVT()
	rows := map[string]partition.Mutation{}
	for mutation := range batch.IterateMutations() {
		if mutation.Operation != partition.OperationDeleteRange {
			rows[string(mutation.Key)] = mutation
			continue
		}
		change.Deleted = change.Deleted.Add(mutation.GetRange())
		maps.DeleteFunc(rows, func(key string, _ partition.Mutation) bool { return mutation.GetRange().Contains([]byte(key)) })
	}
	change.Rows = slices.Values(slices.SortedFunc(maps.Values(rows), func(a, b partition.Mutation) int {
		return bytes.Compare(a.Key, b.Key)
	}))
	return change
}

func commitDurably(t *testing.T, db *Engine, change engine.Change) {
	t.Helper()
	testutil.RequireNoError(t, errors.Join(db.Commit([]engine.Change{change}), db.Sync()))
}

func visitRows(cursors []engine.Cursor, visit func(row *partition.Mutation)) error {
	var merger engine.Merger
	defer merger.Close()
	merger.AddSource(cursors[0], nil)
	for {
		row, err := merger.ExecuteRow()
		if row == nil {
			return err
		}
		visit(row)
	}
}

func readRows(cursors []engine.Cursor) (map[string]string, error) {
	rows := map[string]string{}
	return rows, visitRows(cursors, func(row *partition.Mutation) { rows[string(row.Key)] = string(row.Value) })
}

func makePut(key string, appliedIndex int) engine.Change {
	var batch partition.Batch
	batch.Put(keys.AppendKeyPrefix(nil, testTable, key, keys.KindItem), []byte("value"))
	return makeChange(id.MakePartition(testTable, 0), batch, appliedIndex)
}

func TestCursorContinuesBeyondLimitsOfQuery(t *testing.T) {
	t.Parallel()
	fixture, random := newDamageFixture(t), rand.New(rand.NewPCG(5, 5))
	db := openDamaged(t, fixture.disk)
	allKeys := slices.Sorted(maps.Keys(fixture.rows))
	for range 200 {
		start := random.IntN(len(allKeys))
		end := start + random.IntN(len(allKeys)-start)
		expected := slices.Clone(allKeys[start:end])
		query := &partition.Query{
			Range:   keys.Range{Start: []byte(allKeys[start]), End: []byte(allKeys[end])},
			Reverse: random.IntN(2) == 0, RowLimit: random.IntN(4), ByteLimit: random.IntN(2) * 1000,
		}
		if query.Reverse {
			slices.Reverse(expected)
		}
		if random.IntN(4) == 0 {
			query.End, expected = nil, allKeys[start:start+1]
		}
		for _, cursors := range [][]engine.Cursor{db.AppendCursors(nil, 0, query), db.OpenSnapshot(0, query)} {
			var actual []string
			testutil.RequireNoError(t, visitRows(cursors, func(row *partition.Mutation) { actual = append(actual, string(row.Key)) }))
			if !slices.Equal(actual, expected) {
				t.Fatalf("query %+v returned %d keys that differ from the %d expected ones", query, len(actual), len(expected))
			}
		}
	}
	testutil.RequireNoError(t, db.Close())
}

func TestSnapshotIgnoresLaterCommitsAndIsStaleAfterSalvage(t *testing.T) {
	t.Parallel()
	fixture, query := newDamageFixture(t), &partition.Query{Range: keys.MakeFullRange()}
	disk, _ := fixture.cloneWithDamagedTable(t)
	db := openDamaged(t, fixture.disk)
	snapshot := db.OpenSnapshot(0, query)
	commitDurably(t, db, makePut("new", 9))
	rows, err := readRows(snapshot)
	testutil.RequireNoError(t, errors.Join(err, db.Close()))
	testutil.RequireValue(t, "whether the snapshot has the earlier rows", maps.Equal(rows, fixture.rows), true)

	db = openDamaged(t, disk)
	for _, snapshot := range [][]engine.Cursor{db.OpenSnapshot(0, query), db.OpenSnapshot(0, query)} {
		if _, err := readRows(snapshot); !errors.Is(err, engine.ErrStale) || db.options.Damage.GetSequence() == 0 {
			t.Errorf("error %v at damage sequence %d, expected ErrStale and 1", err, db.options.Damage.GetSequence())
		}
	}
	testutil.RequireNoError(t, db.Close())
}

func TestNewerPebbleFormatIsRefusedButIsNoCorruption(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "pebble")
	db, err := Open(directory, makeOptions(16<<20), nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, db.Close())
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "marker.format-version.999999.999"), nil, 0o600))
	_, err = Open(directory, makeOptions(16<<20), nil)
	if errors.Is(err, engine.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "version 999") {
		t.Fatalf("error %v, expected one that names version 999 and is not ErrCorrupt", err)
	}
}

func TestSyncResumesAfterFullDisk(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	var failureCount atomic.Int64
	db := openDamaged(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && isTableName(operation.Path) {
			failureCount.Add(1)
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
		return nil
	})))
	isFull.Store(true)
	time.AfterFunc(2*diskFullRetryDelay, func() { isFull.Store(false) })
	commitDurably(t, db, makePut("item", 1))
	if count := failureCount.Load(); count > 10 {
		t.Errorf("%d failed writes, expected a delay between attempts", count)
	}
	testutil.RequireNoError(t, db.Close())
}

// blockingFS blocks the creation of the first output of a compaction until released is closed.
type blockingFS struct {
	vfs.FS
	isBlocked *atomic.Bool
	released  chan struct{}
}

func (b blockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" && b.isBlocked.CompareAndSwap(false, true) {
		<-b.released
	}
	return b.FS.Create(path, category)
}

func TestWritesContinueWhileOneCompactionIsBlocked(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	disk := blockingFS{vfs.NewMem(), &atomic.Bool{}, make(chan struct{})}
	db := openDamaged(t, disk)
	done := make(chan error, 1)
	go func() {
		var err error
		// Each flush adds a sublevel.
		for index := 0; index < 4*maxSublevels && err == nil; index++ {
			err = errors.Join(db.Commit([]engine.Change{makePut("item", index)}), db.Sync())
		}
		done <- err
	}()
	select {
	case err := <-done:
		testutil.RequireNoError(t, err)
	case <-time.After(timeout):
		t.Fatalf("writes stall for %v at %d sublevels", timeout, db.getMetrics().Levels[0].Sublevels)
	}
	testutil.RequireValue(t, "whether a compaction is blocked", disk.isBlocked.Load(), true)
	close(disk.released)
	testutil.RequireNoError(t, db.Close())
}
