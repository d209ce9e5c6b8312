package migration_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// keptName is the directory in which keelson-migrate keeps the files of a store that it could not copy completely.
const keptName = "unmigrated"

// replicaCount is that of each node of a fixture: 4 of defaultTable, and one of each other table.
const replicaCount = 6

// damageLargestTable flips a bit among the rows of bulkTable.
func damageLargestTable(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "store-*/pebble/*.sst"))
	testutil.RequireNoError(t, err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if len(content) > len(largest) {
			largestPath, largest = path, content
		}
	}
	largest[len(largest)*2/3] ^= 1
	testutil.RequireNoError(t, os.WriteFile(largestPath, largest, 0o600))
}

// directoryContent is what a migration must produce, however often it was interrupted.
type directoryContent struct {
	identity datadir.Identity
	stores   []storeContent
	// fileHashes has the files of the stores, apart from those of runs.
	fileHashes map[string]uint64
}

func readDirectory(t *testing.T, path string) (content directoryContent) {
	t.Helper()
	directory, err := datadir.OpenForMigration(path)
	testutil.RequireNoError(t, err)
	defer directory.Close()
	content.identity, content.fileHashes = directory.GetIdentity(), hashFiles(t, path)
	maps.DeleteFunc(content.fileHashes, func(path string, _ uint64) bool {
		return !strings.HasPrefix(path, "store-") || strings.Contains(path, "/"+datadir.RunsName)
	})
	for _, storePath := range findStores(t, path) {
		content.stores = append(content.stores, readStore(t, storePath))
	}
	return content
}

// sweepFaults lets runFaulty run the tool with a fault at each modification of the disk in turn, and requires that a second
// run gives the result of an undisturbed one. runFaulty returns false once the fault comes too late.
func sweepFaults(t *testing.T, runFaulty func(t *testing.T, disk *faultfs.Disk, path string, index int) bool) {
	for name, prepare := range map[string]func(t *testing.T, path string){
		"format 1":    func(t *testing.T, path string) { format1Fixture.extractDirectory(t, "node-0", path) },
		"quarantined": func(t *testing.T, path string) { format2Fixture.extractDirectory(t, quarantinedNodeName, path) },
		"converting":  func(t *testing.T, path string) { convertingFixture.extractDirectory(t, "node-1", path) },
		"damaged": func(t *testing.T, path string) {
			format2Fixture.extractDirectory(t, "node-0", path)
			damageLargestTable(t, path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			backingPath, mountPath := filepath.Join(root, "backing"), filepath.Join(root, "mount")
			disk, err := faultfs.Mount(backingPath, mountPath)
			harness.RequireFeature(t, "FUSE", err)
			defer func() { testutil.RequireNoError(t, disk.Unmount()) }()
			disk.SetSyncDelay(0)
			reference := filepath.Join(root, "reference")
			prepare(t, reference)
			original := readDirectory(t, reference)
			migrateDirectories(t, reference)
			expected := readDirectory(t, reference)
			testutil.RequireValue(t, "the number of migrated partitions", expected.countPartitions(), replicaCount)
			for index, isInjected := 0, true; isInjected; index++ {
				path := filepath.Join(backingPath, "data")
				testutil.RequireNoError(t, errors.Join(disk.SyncAll(), os.RemoveAll(path)))
				prepare(t, path)
				isInjected = runFaulty(t, disk, filepath.Join(mountPath, "data"), index)
				readDirectory(t, path).requireSafeForServers(t, original, expected)
				migrateDirectories(t, filepath.Join(mountPath, "data"))
				// What the second run has reported as ready is durable.
				_, err := disk.LoseUnsyncedWrites(faultfs.LossTruncate, nil)
				testutil.RequireNoError(t, err)
				if actual := readDirectory(t, path); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("after fault %d the directory has %s, expected %s", index, actual.summarize(), expected.summarize())
				}
				if !isInjected {
					t.Logf("%d faults", index)
				}
			}
		})
	}
}

func (c directoryContent) countPartitions() (count int) {
	for _, store := range c.stores {
		count += len(store.progress)
	}
	return count
}

// requireSafeForServers requires that a server of any release either refuses a store, or finds all its data.
func (c directoryContent) requireSafeForServers(t *testing.T, original, migrated directoryContent) {
	t.Helper()
	// A release that writes no bounds for its WAL reads none either.
	maps.DeleteFunc(c.fileHashes, func(path string, _ uint64) bool {
		_, isOriginal := original.fileHashes[path]
		return !isOriginal && filepath.Base(path) == "synced-bounds"
	})
	if c.identity.FormatVersion < id.ClusterVersion4 && !maps.Equal(c.fileHashes, original.fileHashes) {
		t.Fatalf("an earlier release would open %s, expected %s", c.summarize(), original.summarize())
	}
	for index, store := range c.stores {
		if !store.hasPebble && !reflect.DeepEqual(store, migrated.stores[index]) {
			t.Fatalf("this release would open store %d of %s, expected %s", index, c.summarize(), migrated.summarize())
		}
	}
}

func (c directoryContent) summarize() string {
	summary := fmt.Sprint(c.identity, slices.Sorted(maps.Keys(c.fileHashes)))
	for _, store := range c.stores {
		summary += fmt.Sprintf(", %d partitions with %d rows and the lost ranges %v", len(store.progress), len(store.rowHashes), store.lostRanges)
	}
	return summary
}

func TestMigrationResumesAfterCrashAtEachStep(t *testing.T) {
	t.Parallel()
	for name, losses := range map[string][]faultfs.Loss{
		"process": nil, "power": {faultfs.LossTruncate}, "power with some writes": {faultfs.LossRandom},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweepFaults(t, func(t *testing.T, disk *faultfs.Disk, path string, index int) bool {
				disk.DetachAfter(index)
				_, _ = runTool(t, path) // It fails at the first modification after the fault.
				for _, loss := range losses {
					_, err := disk.LoseUnsyncedWrites(loss, rand.New(rand.NewPCG(uint64(index), 0)))
					testutil.RequireNoError(t, err)
				}
				disk.SetDetached(false)
				return !disk.CancelScheduledFault()
			})
		})
	}
}

func TestMigrationResumesAfterFullDiskAtEachStep(t *testing.T) {
	t.Parallel()
	sweepFaults(t, func(t *testing.T, disk *faultfs.Disk, path string, index int) bool {
		disk.FillAfter(index)
		if output, err := runTool(t, path); err != nil && !strings.Contains(output, "free space") {
			t.Fatalf("with a disk that is full from modification %d on, the output is %q, expected a request for free space", index, output)
		}
		disk.SetFull(false)
		return !disk.CancelScheduledFault()
	})
}

func TestFullDiskIsRefusedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	backingPath, mountPath := filepath.Join(t.TempDir(), "backing"), t.TempDir()
	format1Fixture.extractDirectory(t, "node-0", backingPath)
	disk, err := faultfs.Mount(backingPath, mountPath)
	harness.RequireFeature(t, "FUSE", err)
	defer func() { testutil.RequireNoError(t, disk.Unmount()) }()
	managerPath := t.TempDir()
	format1Fixture.extractDirectory(t, "manager-0", managerPath)
	expected, expectedOfManager := hashFiles(t, backingPath), hashFiles(t, managerPath)
	disk.SetFull(true)
	if output, err := runTool(t, managerPath, mountPath); err == nil || !strings.Contains(output, "needs about") {
		t.Fatalf("the output is %q with error %v, expected a failure that names the required space", output, err)
	}
	requireSameEntries(t, hashFiles(t, backingPath), expected)
	requireSameEntries(t, hashFiles(t, managerPath), expectedOfManager)
}

func TestDamageLosesOnlyReportedRows(t *testing.T) {
	t.Parallel()
	intactPath, damagedPath := t.TempDir(), t.TempDir()
	format2Fixture.extractDirectory(t, "node-0", intactPath)
	format2Fixture.extractDirectory(t, "node-0", damagedPath)
	damageLargestTable(t, damagedPath)
	if output := migrateDirectories(t, intactPath, damagedPath); strings.Count(output, keptName) != 1 {
		t.Fatalf("the output is %q, expected one directory %q", output, keptName)
	}
	expected, actual := readDirectory(t, intactPath).stores[0], readDirectory(t, damagedPath).stores[0]
	rowCount := len(expected.rowHashes)
	isLost := func(key string, _ uint64) bool { return actual.lostRanges.Contains([]byte(key)) }
	maps.DeleteFunc(expected.rowHashes, isLost)
	maps.DeleteFunc(actual.rowHashes, isLost)
	if lostCount := rowCount - len(expected.rowHashes); lostCount == 0 || lostCount > rowCount/4 || !maps.Equal(actual.rowHashes, expected.rowHashes) {
		t.Fatalf("%d of %d rows are reported as lost, and %d remain; expected up to a quarter, and the other rows unchanged",
			lostCount, rowCount, len(actual.rowHashes))
	}
}

func TestRowsWithoutConfigurationAreKept(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	format2Fixture.extractDirectory(t, "node-0", path)
	storePath := findStores(t, path)[0]
	expected := hashFiles(t, filepath.Join(storePath, datadir.PebbleName))
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(storePath, "wal")))
	if output := migrateDirectories(t, path); !strings.Contains(output, "rows belong to no replica") {
		t.Fatalf("the output is %q, expected the number of the unassigned rows", output)
	}
	requireSameEntries(t, hashFiles(t, filepath.Join(storePath, keptName, datadir.PebbleName+".converted")), expected)
}

// A converting node writes a converted partition only to runs, and can have dropped one whose copy it had begun.
func TestOnlyCompletePartitionsOfRunsTakePrecedence(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	convertingFixture.extractDirectory(t, "node-1", path)
	storePath := findStores(t, path)[0]
	convertedID, droppedID := slices.Min(slices.Collect(maps.Keys(readStore(t, storePath).progress))), id.MakePartition(1, 0)
	const laterProgress = "\x10\x7f"
	var changes []engine.Change
	for _, partitionID := range []id.Partition{convertedID, droppedID} {
		var rows partition.Batch
		rows.Put(keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(partitionID, layout.New(4)), keys.KindSessionBounds), []byte("later"))
		changes = append(changes, engine.Change{
			Partition: partitionID, Rows: rows.IterateMutations(), Progress: []byte(laterProgress), IsDropped: partitionID == droppedID,
		})
	}
	runs := openRuns(t, storePath, &engine.DamageLog{}, false)
	testutil.RequireNoError(t, errors.Join(runs.Commit(changes), runs.Sync(), runs.Close()))
	migrateDirectories(t, path)

	content := readStore(t, storePath)
	testutil.RequireValue(t, "the number of partitions", len(content.progress), replicaCount)
	testutil.RequireValue(t, "the progress of the converted partition", content.progress[convertedID], laterProgress)
	for _, change := range changes {
		for row := range change.Rows {
			isKept := content.rowHashes[string(row.Key)] == xxh3.Hash(row.Value)
			testutil.RequireValue(t, fmt.Sprint("whether the later row is in partition ", change.Partition), isKept, !change.IsDropped)
		}
	}
}

func TestCurrentDirectoryIsUnchanged(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	format1Fixture.extractDirectory(t, quarantinedNodeName, path)
	migrateDirectories(t, path)
	expected := hashFiles(t, path)
	migrateDirectories(t, path)
	requireSameEntries(t, hashFiles(t, path), expected)
}

func TestBadArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	emptyPath, lockedPath, validPath := t.TempDir(), t.TempDir(), t.TempDir()
	directory, err := datadir.Open(lockedPath, datadir.RoleNode, "node-0")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	format1Fixture.extractDirectory(t, "manager-0", validPath)
	for expectedText, arguments := range map[string][]string{
		"requires at least 1 arg":   nil,
		"no such file":              {filepath.Join(emptyPath, "missing")},
		"is not the data directory": {emptyPath},
		"stop the server":           {lockedPath},
		validPath + ": unchanged":   {validPath, lockedPath},
	} {
		if output, err := runTool(t, arguments...); err == nil || !strings.Contains(output, expectedText) {
			t.Errorf("the arguments %q gave %q and error %v, expected a failure with %q", arguments, output, err, expectedText)
		}
	}
	testutil.RequireValue(t, "the entries of the empty directory", len(hashFiles(t, emptyPath)), 1)
}
