package conversion

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func listNames(t *testing.T, directory string) string {
	t.Helper()
	names, err := vfs.Default.List(directory)
	testutil.RequireNoError(t, err)
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestNewStoreCreatesOnlyTheEngineOfItsVersion(t *testing.T) {
	t.Parallel()
	for expected, isRunsEnabled := range map[string]bool{"runs runs.created": true, "pebble pebble.manifest-size": false} {
		directory, m := t.TempDir(), newPartitionModel(0)
		e, err := Open(directory, makeEngineOptions(), Options{})
		testutil.RequireNoError(t, err)
		m.findState(t, e, m.states)
		if isRunsEnabled {
			e.EnableRuns()
		}
		err = e.Commit([]engine.Change{m.drawChange(rand.New(rand.NewPCG(1, 1)), false)})
		_, _, maintenanceErr := e.RunMaintenance()
		testutil.RequireNoError(t, errors.Join(err, maintenanceErr, e.Sync(), e.Close()))
		testutil.RequireValue(t, "the files", listNames(t, directory), expected)
	}
}

func TestCrashAtEveryWriteToPebbleLosesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.closeEngine()
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	f.engine = f.openEngine(errorfs.Wrap(f.pebbleDisk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 100} {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				config := vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))}
				crashes = append(crashes, f.pebbleDisk.CrashClone(config))
			}
		}
		return nil
	})), f.runsDisk)
	f.enableRuns()
	f.finishConversion()
	// Pebble changes only after runs has reached its final state.
	for _, crashed := range crashes {
		f.closeEngine()
		f.pebbleDisk, f.engine = crashed, f.openEngine(crashed, f.runsDisk)
		f.finishConversion()
	}
}

func TestDroppedPartitionDoesNotReturnFromPebble(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.enableRuns()
	for f.engine.GetProgress().RemainingCount == partitionCount {
		f.runMaintenance()
	}
	f.commitChanges(f.models[0].drawChange(f.random, false))
	f.syncEngine()
	f.commitChanges(f.models[0].drawChange(f.random, true))
	testutil.RequireNoError(t, f.engine.runs.Load().Sync())
	f.crashEngine()
	f.finishConversion()
}

func TestPartialCopyOfDroppedPartitionIsHiddenAndDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.enableRuns()
	f.runMaintenance()
	f.syncEngine()
	f.commitChanges(f.models[0].drawChange(f.random, true))
	testutil.RequireNoError(t, f.engine.pebble.Load().Sync())
	f.crashEngine()
	f.finishConversion()
}

func TestCrashAfterCreationOfRunsOnFullDiskLosesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.enableRuns()
	f.diskFullPercent = 100
	f.runMaintenance()
	f.diskFullPercent = 0
	_, err := f.engine.runStep()
	testutil.RequireNoError(t, err)
	f.checkCrash(f.cloneDisks())
}

func TestPartitionThatDoesNotFitWaitsAndLetsOthersPass(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.enableRuns()
	// The disk fills up in the middle of the first partition.
	f.engine.options.HasSpace = func(uint64) bool {
		return f.engine.copying.id != f.models[0].id || f.engine.GetProgress().CopiedBytes == 0
	}
	f.runUntilIdle()
	f.runUntilIdle()
	f.runUntilIdle()
	_, isPending := f.runMaintenance()
	testutil.RequireValue(t, "whether maintenance is pending", isPending, true)
	testutil.RequireValue(t, "the remaining partitions", f.engine.GetProgress().RemainingCount, 1)
	testutil.RequireValue(t, "the size of the partial copy", f.engine.runs.Load().EstimateSize(f.models[0].id, keys.Range{}), 0)
	f.engine.options.HasSpace = func(uint64) bool { return true }
	f.finishConversion()
}

func TestConversionWaitsForRangesAndSkipsPartitionWithoutReplica(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.fillPartitions()
	f.enableRuns()
	f.engine.options.FindRange = func(id.Partition) (keys.Range, bool) { return keys.Range{}, false }
	f.runUntilIdle()
	testutil.RequireValue(t, "the remaining partitions", f.engine.GetProgress().RemainingCount, partitionCount)

	// The first partition gets a replica and a change after the answer that it has none. The second never has one.
	isCreated := false
	f.engine.options.FindRange = func(partitionID id.Partition) (keys.Range, bool) {
		if !isCreated {
			isCreated = true
			f.commitChanges(f.models[0].drawChange(f.random, false))
		} else if partitionID != f.models[1].id {
			return findRange(partitionID)
		}
		return keys.Range{}, true
	}
	f.models[1].drawChange(f.random, true)
	f.runUntilIdle()
	f.finishConversion()
}

func TestDamageDuringCopyDelaysSwitchUntilItIsSaved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for range 10 {
		f.fillPartitions()
	}
	f.closeEngine()
	flipBitsInTables(t, f.pebbleDisk, storeDirectory+"/"+pebbleName)
	f.options.IsRunsEnabled = true
	f.engine = f.openEngine(f.pebbleDisk, f.runsDisk)
	f.runUntilIdle()
	lost, sequence := f.engine.engineOptions.Damage.GetRanges(0)
	for _, m := range f.models {
		if _, isDamaged := lost.FindOverlap(m.keyRange); isDamaged && f.engine.findPebble(m.id) == nil {
			t.Fatalf("partition %v has switched before the release of its damage", m.id)
		}
	}
	if len(lost) == 0 || f.engine.GetProgress().CopiedBytes == 0 {
		t.Fatalf("damage %v at progress %+v, expected damage during the copy", lost, f.engine.GetProgress())
	}
	// The replicas repair their partitions.
	for _, m := range f.models {
		drop := m.drawChange(f.random, true)
		change := m.drawChange(f.random, false)
		change.Deleted = drop.Deleted
		f.commitChanges(change)
	}
	f.syncEngine()
	for deadline := time.Now().Add(time.Minute); f.engine.GetProgress().HasPebble && time.Now().Before(deadline); {
		_, sequence = f.engine.engineOptions.Damage.GetRanges(sequence)
		f.engine.ReleaseDamage(sequence, true)
		f.runUntilIdle()
		time.Sleep(time.Millisecond)
	}
	f.finishConversion()
}

// flipBitsInTables damages the second block of each table that has one. The first holds the progress records.
func flipBitsInTables(t *testing.T, disk vfs.FS, directory string) {
	t.Helper()
	const offset = 10 << 10
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		data, err := io.ReadAll(file)
		if strings.HasSuffix(name, ".sst") && len(data) > offset {
			_, err = file.WriteAt([]byte{data[offset] ^ 1}, offset)
		}
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestReadOnlyStoreHasBothFormatsAndChangesNothing(t *testing.T) {
	t.Parallel()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	e, models := openFilledStore(t, directory, random)
	for e.GetProgress().RemainingCount > 2 || e.copying == nil {
		_, _, err := e.RunMaintenance()
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, e.Commit([]engine.Change{models[0].drawChange(random, false), models[3].drawChange(random, false)}))
	testutil.RequireNoError(t, errors.Join(e.Sync(), e.Close()))
	listFiles := func() string { return listNames(t, directory+"/pebble") + listNames(t, directory+"/runs") }
	expected, options := listFiles(), makeEngineOptions()
	options.IsReadOnly = true
	e, err := Open(directory, options, Options{})
	testutil.RequireNoError(t, err)
	for _, m := range models {
		m.findState(t, e, m.states[len(m.states)-1:])
	}
	_, _, err = e.RunMaintenance()
	testutil.RequireNoError(t, errors.Join(err, e.Close()))
	testutil.RequireValue(t, "the files", listFiles(), expected)
}

// openFilledStore returns a store on the real file system whose conversion is about to start.
func openFilledStore(t *testing.T, directory string, random *rand.Rand) (e *Engine, models []*partitionModel) {
	t.Helper()
	e, err := Open(directory, makeEngineOptions(), Options{FindRange: findRange, HasSpace: func(uint64) bool { return true }, ChunkBytes: 200})
	testutil.RequireNoError(t, err)
	for index := range uint32(partitionCount) {
		models = append(models, newPartitionModel(index))
		for range 10 {
			testutil.RequireNoError(t, e.Commit([]engine.Change{models[index].drawChange(random, false)}))
		}
	}
	e.EnableRuns()
	return e, models
}

func TestConcurrentCallsDuringConversion(t *testing.T) {
	t.Parallel()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	e, models := openFilledStore(t, directory, random)
	memoryBefore := e.MeasureUsage().MemoryBytes
	var isDone atomic.Bool
	var group sync.WaitGroup
	runMaintenance := func() error { _, _, err := e.RunMaintenance(); return err }
	measureUsage := func() error { e.MeasureUsage(); return nil }
	for _, call := range []func() error{runMaintenance, runMaintenance, e.Sync, measureUsage} {
		group.Go(func() {
			for ; !isDone.Load(); time.Sleep(100 * time.Microsecond) {
				if err := call(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for deadline := time.Now().Add(time.Minute); !t.Failed() && time.Now().Before(deadline); {
		if _, err := os.Stat(directory + "/" + pebbleName); err != nil {
			break
		}
		m := models[random.IntN(len(models))]
		testutil.RequireNoError(t, e.Commit([]engine.Change{m.drawChange(random, random.IntN(40) == 0)}))
		read := beginRead(e, m, random.IntN(2) == 0)
		if _, err := read.readRows(2 * len(m.keys)); !errors.Is(err, engine.ErrStale) {
			testutil.RequireNoError(t, err)
			read.checkRows(t)
		}
	}
	isDone.Store(true)
	group.Wait()
	for _, m := range models {
		m.findState(t, e, m.states[len(m.states)-1:])
	}
	if memoryBytes := e.MeasureUsage().MemoryBytes; memoryBytes >= memoryBefore/2 {
		t.Errorf("the engine keeps %d of %d bytes of memory", memoryBytes, memoryBefore)
	}
	testutil.RequireNoError(t, e.Close())
	testutil.RequireValue(t, "the files", listNames(t, directory), "runs runs.created")
}
