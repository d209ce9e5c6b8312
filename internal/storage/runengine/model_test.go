package runengine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// TestEngineMatchesModel runs commits, syncs, reads and merges inside each other's I/O, with a new tuning after each crash.
func TestEngineMatchesModel(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 2<<(seed%4*3))
		f.arena = offheap.NewArena()
		defer func() { testutil.RequireNoError(t, f.arena.Close()) }()
		operationCount := 80
		if seed%8 == 5 {
			f.largeValuePercent, operationCount = 0.5, 25
		}
		f.openEngine()
		for range 4 {
			f.disk.intercept = f.interleaveOperations(f.runRandomOperation)
			f.runRandomOperations(operationCount)
			f.disk.intercept = nil
			f.checkAllRows()
			if f.options.Tuning = drawTuning(f.random); f.random.IntN(4) == 0 {
				f.options.Tuning = Tuning{}
			}
			f.restartEngine(f.random.IntN(2) == 0)
			f.checkAllRows()
		}
		f.disk.intercept = f.interleaveOperations(f.runRandomOperation)
		f.runRandomOperations(operationCount)
		f.disk.intercept = nil
		f.finishMaintenance()
		f.checkAllRows()
		f.checkNoLeak()
	})
}

// runShortWorkload creates a store, and restarts its process in between.
func (f *fixture) runShortWorkload() {
	f.openEngine()
	f.runRandomOperations(20)
	f.syncEngine()
	f.runRandomOperations(5)
	f.restartEngine(false)
	f.runRandomOperations(12)
	f.syncEngine()
}

// forEachOperation runs test with increasing operation numbers, until the workload has fewer selected operations.
// fault is called for that operation and for each later one.
func forEachOperation(t *testing.T, seed uint64, kinds []operationKind, fault func(f *fixture, laterCount int) error, test func(*fixture)) {
	const minOperationCount = 10
	number := 0
	for count := 0; number <= count; number++ {
		f := newFixture(t, seed, 4)
		f.options.Tuning.MinManifestRewriteBytes = 1
		count = 0
		f.disk.intercept = func(operation diskOperation) error {
			if !slices.Contains(kinds, operation.kind) {
				return nil
			}
			if count++; count <= number {
				return nil
			}
			return fault(f, count-number-1)
		}
		test(f)
	}
	if number < minOperationCount {
		t.Fatalf("the workload has %d operations, expected at least %d", number, minOperationCount)
	}
	t.Logf("%d operations", number)
}

var errStopped = errors.New("the process has stopped")

// runUntilStop reports whether action has panicked with errStopped.
func (f *fixture) runUntilStop(action func()) (isStopped bool) {
	defer func() {
		if cause := recover(); cause != nil {
			if isStopped = cause == any(errStopped); !isStopped {
				panic(cause)
			}
			f.disk.openCount = 0
		}
	}()
	action()
	f.closeEngine()
	return false
}

var changingKinds = []operationKind{
	operationOpen, operationWrite, operationTruncate, operationSync, operationSyncDirectory, operationRename, operationRemove,
}

// stopAfter stops the process at a later operation.
func (f *fixture) stopAfter(operationCount int) {
	f.disk.intercept = func(operation diskOperation) error {
		if operation.kind != operationRead {
			if operationCount--; operationCount < 0 {
				panic(errStopped)
			}
		}
		return nil
	}
}

// TestPowerLossAtEveryOperation also interrupts the recovery, which may have followed a crash of the process alone.
func TestPowerLossAtEveryOperation(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		forEachOperation(t, seed, changingKinds[1:], func(*fixture, int) error { panic(errStopped) }, func(f *fixture) {
			f.runUntilStop(f.runShortWorkload)
			if f.random.IntN(4) > 0 {
				f.disk.LosePower(f.random)
			}
			f.stopAfter(f.random.IntN(30))
			f.runUntilStop(func() {
				f.openEngine()
				f.getDamage(f.models[0])
				f.runRandomOperations(4)
			})
			f.disk.LosePower(f.random)
			f.disk.intercept = nil
			f.openEngine()
			f.checkAllRows()
			f.checkNoLeak()
		})
	})
}

// checkRecoveryFromShortage requires that the engine works again, and that it has kept what it has synced.
func (f *fixture) checkRecoveryFromShortage() {
	f.disk.intercept = nil
	if f.random.IntN(2) == 0 {
		f.restartEngine(true)
	}
	f.allowsDiskFull = false
	f.commitRandomChanges()
	f.syncEngine()
	f.restartEngine(true)
	f.checkAllRows()
	f.checkNoLeak()
}

func TestFullDiskAtEveryWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		failureCount := [...]int{1, 3, 10, 1 << 30}[seed%4]
		forEachOperation(t, seed, []operationKind{operationWrite, operationRename}, func(_ *fixture, laterCount int) error {
			if laterCount < failureCount {
				return syscall.ENOSPC
			}
			return nil
		}, func(f *fixture) {
			f.allowsDiskFull = true
			f.runShortWorkload()
			f.checkAllRows()
			f.checkRecoveryFromShortage()
		})
	})
}

func TestDescriptorLimitAtEveryOpen(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		forEachOperation(t, seed, []operationKind{operationOpen, operationSyncDirectory}, func(f *fixture, laterCount int) error {
			// Open may fail, which TestTransientErrorChangesNothing covers.
			if laterCount < 1+int(seed%2)*20 && f.allowsDiskFull {
				return syscall.EMFILE
			}
			return nil
		}, func(f *fixture) {
			f.options.MaxOpenFiles = 3
			f.openEngine()
			f.allowsDiskFull = true
			for range 40 {
				f.runRandomOperation()
				if count := f.disk.openCount; count > f.options.MaxOpenFiles+len(manifestNames) {
					t.Fatalf("the engine has %d descriptors with MaxOpenFiles %d", count, f.options.MaxOpenFiles)
				}
			}
			f.syncEngine()
			f.checkRecoveryFromShortage()
		})
	})
}

// TestConcurrentUse is for the race detector. Each reader checks its snapshots.
func TestConcurrentUse(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 20)
		f.openEngine()
		var group sync.WaitGroup
		var isStopped atomic.Bool
		runMaintenance := func() error {
			f.now.Add(int64(reclaimDelay / 16))
			_, _, err := f.engine.RunMaintenance()
			return err
		}
		steps := make(chan struct{}, 16)
		for _, step := range []func() error{runMaintenance, runMaintenance, f.engine.Sync} {
			group.Go(func() {
				for range steps {
					if err := step(); err != nil && !isStopped.Swap(true) {
						t.Error(err)
					}
				}
			})
		}
		var checks []func()
		for range 200 {
			f.commitRandomChanges()
			model := f.drawModel()
			query, expected := f.drawQuery(model), model.getRows()
			open := [...]func() []engine.Cursor{
				func() []engine.Cursor { return f.engine.OpenSnapshot(model.id, query) },
				func() []engine.Cursor { return f.engine.AppendCursors(nil, model.id, query) },
			}
			cursors := open[f.random.IntN(len(open))]()
			var actual [][2]string
			var err error
			group.Go(func() { actual, err = readCursors(cursors, query) })
			checks = append(checks, func() {
				testutil.RequireNoError(t, err)
				f.compareRows(query, actual, expected, nil)
			})
			for range 3 {
				steps <- struct{}{}
			}
		}
		close(steps)
		group.Wait()
		for _, check := range checks {
			check()
		}
		f.options.OpenConcurrency = 4
		f.syncEngine()
		f.restartEngine(true)
		f.checkAllRows()
		f.checkNoLeak()
	})
}

func TestDropDuringMergeLeavesNoPartition(t *testing.T) {
	f := newFixture(t, 0, 20)
	f.options.Tuning = Tuning{}
	f.openEngine()
	model := f.models[0]
	for range 2 {
		f.commitChanges(modelChange{model: model, puts: rowMap{string(model.prefixes[1]): f.drawIncompressibleValue(100)}})
	}
	f.checkQuery(model, &partition.Query{Range: model.keyRange})
	f.disk.intercept = func(diskOperation) error {
		f.disk.intercept = nil
		f.commitChanges(makeDrop(model))
		f.syncEngine()
		return nil
	}
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of partitions", len(f.engine.partitions), 0)
}

func TestDropOfPartitionWithoutRowsLeavesNoPartition(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.openEngine()
	f.commitChanges(modelChange{model: f.models[0]})
	f.commitChanges(makeDrop(f.models[0]))
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of partitions", len(f.engine.partitions), 0)
}

// The caller of a failed Sync stops the process, but another goroutine can call Sync before that.
func TestSyncFailsAgainAfterFailedSync(t *testing.T) {
	t.Parallel()
	for _, kind := range []operationKind{operationSync, operationSyncDirectory} {
		f := newFixture(t, 0, 100)
		f.openEngine()
		for len(f.disk.listDataPaths()) == 0 {
			f.commitRandomChanges()
		}
		f.disk.intercept = func(operation diskOperation) error {
			if operation.kind != kind {
				return nil
			}
			f.disk.intercept = nil
			return syscall.EIO
		}
		for attempt := 1; attempt <= 2; attempt++ {
			if err := f.engine.Sync(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("Sync %d after a failed %s returned %v, expected EIO", attempt, kind, err)
			}
		}
		f.restartEngine(true)
		f.checkAllRows()
	}
}
