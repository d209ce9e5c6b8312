package runengine

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// fileFault damages the file at path, at about offset.
type fileFault func(f *fixture, path string, offset int)

func flipBit(f *fixture, path string, offset int) {
	f.disk.GetContent(path)[offset] ^= 1 << f.random.IntN(8)
}

func truncateFile(f *fixture, path string, offset int) {
	if f.random.IntN(2) == 0 {
		offset &^= wal.PageSize - 1
	}
	file, _, err := f.disk.Disk.OpenFile(path)
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, file.Truncate(int64(offset)))
	testutil.RequireNoError(f.t, file.Sync())
}

func removeFile(f *fixture, path string, _ int) {
	testutil.RequireNoError(f.t, f.disk.Disk.Remove(path))
	testutil.RequireNoError(f.t, f.disk.Disk.SyncDirectory(testDirectory))
}

// makeSectorUnreadable lasts until the file is replaced.
func makeSectorUnreadable(f *fixture, path string, offset int) {
	f.disk.intercept = func(operation diskOperation) error {
		if operation.kind == operationRename && operation.path == path+temporarySuffix {
			f.disk.intercept = nil
		}
		if distance := int64(offset) - operation.offset; operation.kind == operationRead && operation.path == path &&
			distance >= 0 && distance < operation.length {
			return syscall.EIO
		}
		return nil
	}
}

var fileFaults = map[string]fileFault{
	"flipped bit": flipBit, "truncation": truncateFile, "missing file": removeFile, "unreadable sector": makeSectorUnreadable,
}

// makeLayeredStore returns a closed, synced store in which small runs hide older values.
func makeLayeredStore(t testing.TB, seed uint64) *fixture {
	f := newFixture(t, seed, 4)
	f.openEngine()
	f.runRandomOperations(30)
	for range 3 {
		f.commitRandomChanges()
		f.syncEngine()
	}
	f.restartEngine(false)
	f.closeEngine()
	return f
}

// listRangesInFile returns the keys that the durable segments of a file cover.
func (f *fixture) listRangesInFile(path string) (ranges keys.RangeSet) {
	for _, p := range f.engine.partitions {
		for member := range p.durable.iterateSegments {
			if f.engine.files.getPath(member.extent.file.number) == path {
				ranges = ranges.Add(member.Range)
			}
		}
	}
	return ranges
}

// checkRepair crashes at a random point after the damage is found, and requires that a repair restores all rows.
func (f *fixture) checkRepair() {
	f.t.Helper()
	for range f.random.IntN(3) {
		f.runMaintenance()
	}
	if f.random.IntN(2) == 0 {
		f.recordDamage()
	}
	f.restartEngine(true)
	f.checkAllRows()
	f.finishMaintenance()
	f.repairDamage()
	f.finishMaintenance()
	f.restartEngine(true)
	f.checkAllRows()
	for _, model := range f.models {
		if damaged := f.getDamage(model); len(damaged) > 0 {
			f.t.Fatalf("the ranges %.200v are damaged after the repair", damaged)
		}
	}
	f.checkNoLeak()
}

// TestDamageInEveryFile damages a store before its start and while it runs. A manifest copy costs no key, and a data
// file at most its own.
func TestDamageInEveryFile(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		original := makeLayeredStore(t, seed)
		lossCount := 0
		for name, fault := range fileFaults {
			for _, path := range original.disk.ListPaths() {
				size := len(original.disk.GetContent(path))
				for variant := range uint64(min(size, 6)) {
					f := original.cloneFixture(variant)
					f.openEngine()
					allowed, isRunning := f.listRangesInFile(path), variant%2 == 0
					offset := f.random.IntN(size) >> (variant / 2 * 2)
					f.t, f.allowsDamage = prefixedTest{t, fmt.Sprintf("%s at offset %d of %s, variant %d: ", name, offset, path, variant)}, true
					if fault(f, path, offset); !isRunning {
						f.restartEngine(false)
					}
					f.checkAllRows()
					lost, _ := f.damage.GetRanges(0)
					if slices.ContainsFunc(lost, func(keyRange keys.Range) bool { return !allowed.Covers(keyRange) }) {
						f.t.Fatalf("the ranges %.200v are lost, expected a part of %.200v", lost, allowed)
					}
					lossCount += len(lost)
					f.checkRepair()
				}
			}
		}
		if lossCount == 0 {
			t.Fatal("no fault has cost a range")
		}
	})
}

// prefixedTest names the case in a failure, at less cost than a subtest.
type prefixedTest struct {
	testing.TB
	prefix string
}

func (t prefixedTest) Fatalf(format string, arguments ...any) {
	t.Helper()
	t.TB.Fatalf(t.prefix+format, arguments...)
}

func TestLossOfBothManifestsQuarantinesAllFiles(t *testing.T) {
	original := makeLayeredStore(t, 0)
	for name, fault := range map[string]fileFault{"flipped bit": flipBit, "missing file": removeFile} {
		t.Run(name, func(t *testing.T) {
			for operationCount, isStopped := 0, true; isStopped; operationCount++ {
				f := original.cloneFixture(uint64(operationCount))
				f.t, f.allowsDamage = t, true
				for _, name := range manifestNames {
					path := filepath.Join(testDirectory, name)
					fault(f, path, len(f.disk.GetContent(path))-1)
				}
				f.stopAfter(operationCount)
				isStopped = f.runUntilStop(f.openEngine)
				f.disk.LosePower(f.random)
				f.disk.intercept = nil
				f.openEngine()
				if lost, _ := f.damage.GetRanges(0); !lost.Covers(keys.MakeFullRange()) {
					t.Fatalf("the ranges %v are lost, expected all keys", lost)
				}
				for _, path := range original.disk.listDataPaths() {
					if !bytes.Equal(f.disk.GetContent(path+quarantineSuffix), original.disk.GetContent(path)) {
						t.Fatalf("the quarantine has changed %s", path)
					}
				}
				f.checkRepair()
			}
		})
	}
}

const unlistedValue = "unlisted value"

// makeTruncatedStore returns a closed store whose manifests end at the boundary of a record, so that they look complete.
func makeTruncatedStore(t *testing.T) *fixture {
	f := newFixture(t, 0, 40)
	f.options.Tuning = Tuning{}
	f.openEngine()
	f.commitChanges(modelChange{model: f.models[0], puts: rowMap{string(f.models[0].prefixes[1]): unlistedValue}})
	f.syncEngine()
	f.closeEngine()
	for _, name := range manifestNames {
		file, _, err := f.disk.OpenFile(filepath.Join(testDirectory, name))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Truncate(wal.PageSize))
	}
	return f
}

func TestOnlyManifestThatIsTruncatedDeletesNoFile(t *testing.T) {
	f := makeTruncatedStore(t)
	removeFile(f, filepath.Join(testDirectory, manifestNames[0]), 0)
	testutil.RequireNoError(t, f.tryOpenEngine())
	testutil.RequireValue(t, "the number of files with the row", len(f.listFilesWith([]string{unlistedValue})), 1)
	testutil.RequireValue(t, "the damage sequence", f.damage.GetSequence(), 1)
}

func TestUnlistedFileStaysUntilStateIsConfirmed(t *testing.T) {
	f, isConfirmed := makeTruncatedStore(t), false
	f.options.IsConfirmed = func() bool { return isConfirmed }
	testutil.RequireNoError(t, f.tryOpenEngine())
	for _, expected := range []int{1, 0} {
		_, isPending := f.runMaintenance()
		testutil.RequireValue(t, "the number of files with the row", len(f.listFilesWith([]string{unlistedValue})), expected)
		testutil.RequireValue(t, "isPending", isPending, !isConfirmed)
		isConfirmed = true
	}
}

func TestMissingDirectoryLosesAllKeys(t *testing.T) {
	f := makeLayeredStore(t, 0)
	f.allowsDamage = true
	for _, path := range f.disk.ListPaths() {
		if filepath.Dir(path) == testDirectory {
			removeFile(f, path, 0)
		}
	}
	f.openEngine()
	f.checkAllRows()
	f.checkRepair()
}

// A damaged file may hold the last copy of a row, so no crash may cause its deletion before the repair.
func TestDamagedFileReachesQuarantineAcrossCrash(t *testing.T) {
	t.Parallel()
	for operationCount, isStopped := 0, true; isStopped; operationCount++ {
		f := newFixture(t, uint64(operationCount), 4)
		f.options.Tuning, f.allowsDamage = Tuning{}, true
		f.openEngine()
		change := modelChange{model: f.models[0], puts: rowMap{}}
		for _, prefix := range change.model.prefixes {
			change.puts[string(prefix)] = f.drawIncompressibleValue(20_000)
		}
		f.commitChanges(change)
		path := f.disk.listDataPaths()[0]
		flipBit(f, path, 100)
		f.checkAllRows()
		f.recordDamage()
		f.stopAfter(operationCount)
		isStopped = f.runUntilStop(f.finishMaintenance)
		f.disk.LosePower(f.random)
		f.disk.intercept = nil
		f.openEngine()
		f.finishMaintenance()
		if !slices.Contains(f.disk.listDataPaths(), path+quarantineSuffix) {
			t.Fatalf("after %d operations the files are %v, expected %s in quarantine", operationCount, f.disk.listDataPaths(), path)
		}
		f.checkRepair()
	}
}

// TestDamageDuringOperations flips bits inside the I/O of commits, syncs, reads and merges.
func TestDamageDuringOperations(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 2<<(seed%3*2))
		f.allowsDamage = true
		f.openEngine()
		for range 8 {
			f.disk.intercept = f.interleaveOperations(func() {
				if paths := f.disk.listDataPaths(); len(paths) > 0 && f.random.IntN(3) == 0 {
					path := paths[f.random.IntN(len(paths))]
					if size := len(f.disk.GetContent(path)); size > 0 {
						flipBit(f, path, f.random.IntN(size)>>f.random.IntN(3))
					}
				}
				f.runRandomOperation()
			})
			f.runRandomOperations(30)
			f.disk.intercept = nil
			if f.random.IntN(2) == 0 {
				f.restartEngine(true)
			}
			f.checkAllRows()
			f.repairDamage()
		}
		f.checkNoLeak()
	})
}

func TestFlippedBitInLargeValueCostsOnlyItsBlock(t *testing.T) {
	f := newFixture(t, 0, 20)
	f.options.Tuning, f.allowsDamage = Tuning{}, true
	f.openEngine()
	model := f.models[0]
	change := modelChange{model: model, puts: rowMap{}}
	for _, prefix := range model.prefixes[:5] {
		change.puts[string(prefix)] = f.drawIncompressibleValue(1 << 20)
	}
	f.commitChanges(change)
	path := f.disk.listDataPaths()[0]
	flipBit(f, path, 5<<19)
	f.checkAllRows()
	lostKeys := slices.DeleteFunc(change.puts.listKeys(model.keyRange), func(key string) bool { return !f.getDamage(model).Contains([]byte(key)) })
	testutil.RequireValue(t, "the number of lost rows", len(lostKeys), 1)
	// The rest of a damaged file cannot be trusted, so its intact rows move to another one.
	f.finishMaintenance()
	if !slices.Contains(f.disk.listDataPaths(), path+quarantineSuffix) {
		t.Fatalf("the files are %v, expected %s in quarantine", f.disk.listDataPaths(), path)
	}
	f.checkRepair()
}

// TestTransientErrorChangesNothing fails each operation of a start and of a scan, for less than the retry time.
func TestTransientErrorChangesNothing(t *testing.T) {
	t.Parallel()
	original := makeLayeredStore(t, 0)
	for _, cause := range []error{syscall.EIO, syscall.EMFILE, syscall.EACCES} {
		for number, count := 0, 0; number <= count; number++ {
			f := original.cloneFixture(0)
			count = 0
			f.disk.intercept = func(diskOperation) error {
				if count++; count > number && count <= number+readRetryCount/2 {
					return cause
				}
				return nil
			}
			if f.tryOpenEngine() == nil {
				for _, model := range f.models {
					f.checkQuery(model, &partition.Query{Range: model.keyRange})
				}
				f.closeEngine()
			}
			f.getDamage(f.models[0])
			testutil.RequireValue(t, "the files", strings.Join(f.disk.ListPaths(), " "), strings.Join(original.disk.ListPaths(), " "))
			for _, path := range original.disk.ListPaths() {
				if !bytes.Equal(f.disk.GetContent(path), original.disk.GetContent(path)) {
					t.Fatalf("%v in operation %d has changed %s", cause, number, path)
				}
			}
		}
	}
}

func TestKeyFilterWaitsForReleaseOfDamage(t *testing.T) {
	f := newItemFixture(t, Tuning{}, 1, func(int) int { return 100 })
	key := []byte(f.makeKey(0))
	testutil.RequireValue(t, "MayContain of an intact row", f.engine.GetKeyFilter(f.model.id).MayContain(key), true)
	f.closeEngine()
	removeFile(f.fixture, f.disk.listDataPaths()[0], 0)
	f.allowsDamage = true
	f.openEngine()
	testutil.RequireValue(t, "the filter before the release", f.engine.GetKeyFilter(f.model.id), nil)
	f.recordDamage()
	testutil.RequireValue(t, "MayContain of a lost row", f.engine.GetKeyFilter(f.model.id).MayContain(key), false)
}
