package conversion

import (
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const (
	testTable      = id.Table(7)
	partitionCount = 5
	storeDirectory = "store"
	// maxStepCount is far above what a conversion of the test's data takes.
	maxStepCount = 10000
)

var seedCount = flag.Int("seeds", 16, "the number of seeds of the model test")

// fixture has one disk for each engine, so that a crash can leave any combination of their states.
type fixture struct {
	t          *testing.T
	random     *rand.Rand
	pebbleDisk *vfs.MemFS
	runsDisk   *memdisk.Disk
	engine     *Engine
	models     []*partitionModel
	reads      []*openRead
	options    Options
	// diskFullPercent is the chance that a call finds no space for runs.
	diskFullPercent int
}

func makeEngineOptions() engine.Options {
	return engine.Options{
		MemoryBytes: 16 << 20, Damage: &engine.DamageLog{}, OnDamage: func() {}, OnWork: func() {},
		OnFailure: func(err error) { panic(err) }, GetBackgroundCores: func() float64 { return 0 },
		Logger: slog.New(slog.DiscardHandler),
	}
}

func findRange(partitionID id.Partition) (keys.Range, bool) {
	return keys.MakePartitionRange(partitionID, partitionCount), true
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 1)), pebbleDisk: vfs.NewCrashableMem(), runsDisk: memdisk.New()}
	f.options = Options{
		FindRange: findRange, HasSpace: func(uint64) bool { return f.random.IntN(200) >= f.diskFullPercent },
		ChunkBytes: 800, Runs: runengine.Options{Tuning: runengine.Tuning{BlockBytes: 256}},
	}
	for index := range uint32(partitionCount) {
		f.models = append(f.models, newPartitionModel(index))
	}
	testutil.RequireNoError(t, f.pebbleDisk.MkdirAll(storeDirectory, 0o700))
	root, err := f.pebbleDisk.OpenDir("")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(root.Sync(), root.Close()))
	f.engine = f.openEngine(f.pebbleDisk, f.runsDisk)
	t.Cleanup(func() { f.closeEngine() })
	return f
}

func (f *fixture) openEngine(pebbleDisk vfs.FS, runsDisk *memdisk.Disk) *Engine {
	f.t.Helper()
	options := f.options
	options.FileSystem, options.Runs.FS = pebbleDisk, runsDisk
	e, err := Open(storeDirectory, makeEngineOptions(), options)
	testutil.RequireNoError(f.t, err)
	return e
}

func (f *fixture) closeEngine() {
	for _, read := range f.reads {
		read.merger.Close()
	}
	f.reads = nil
	testutil.RequireNoError(f.t, f.engine.Close())
}

func (f *fixture) enableRuns() {
	f.options.IsRunsEnabled = true
	f.engine.EnableRuns()
}

func ignoreDiskFull(err error) error {
	if errors.Is(err, engine.ErrDiskFull) {
		return nil
	}
	return err
}

// runCall may fill the disk for the duration of call.
func (f *fixture) runCall(call func() error) error {
	f.runsDisk.Full = f.random.IntN(100) < f.diskFullPercent
	defer func() { f.runsDisk.Full = false }()
	return call()
}

func (f *fixture) runMaintenance() (hasWorked, isPending bool) {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.runCall(func() (err error) {
		hasWorked, isPending, err = f.engine.RunMaintenance()
		return err
	}))
	return hasWorked, isPending
}

func (f *fixture) commitChanges(changes ...engine.Change) {
	f.t.Helper()
	for {
		if err := f.runCall(func() error { return f.engine.Commit(changes) }); !errors.Is(err, engine.ErrDiskFull) {
			testutil.RequireNoError(f.t, err)
			return
		}
		f.runMaintenance()
	}
}

func (f *fixture) syncEngine() {
	f.t.Helper()
	err := f.runCall(f.engine.Sync)
	testutil.RequireNoError(f.t, ignoreDiskFull(err))
	for _, m := range f.models {
		if err == nil {
			m.states = m.states[len(m.states)-1:]
		}
	}
}

// fillPartitions gives each partition several chunks of durable rows.
func (f *fixture) fillPartitions() {
	for _, m := range f.models {
		for range 10 {
			f.commitChanges(m.drawChange(f.random, false))
		}
	}
	f.syncEngine()
}

func (f *fixture) cloneDisks() (*vfs.MemFS, *memdisk.Disk) {
	return f.pebbleDisk.CrashClone(vfs.CrashCloneCfg{}), f.runsDisk.Clone()
}

// checkCrash requires that the disks hold a state of each partition since the last Sync, and no damage.
func (f *fixture) checkCrash(pebbleDisk *vfs.MemFS, runsDisk *memdisk.Disk) {
	f.t.Helper()
	recovered := f.openEngine(pebbleDisk, runsDisk)
	for _, m := range f.models {
		m.findState(f.t, recovered, m.states)
	}
	lost, _ := recovered.engineOptions.Damage.GetRanges(0)
	testutil.RequireValue(f.t, "the number of lost ranges", len(lost), 0)
	testutil.RequireNoError(f.t, recovered.Close())
}

// crashEngine cuts the power, and continues from the recovered state.
func (f *fixture) crashEngine() {
	f.t.Helper()
	f.pebbleDisk = f.pebbleDisk.CrashClone(vfs.CrashCloneCfg{})
	f.closeEngine()
	f.runsDisk.LosePower(f.random)
	f.engine = f.openEngine(f.pebbleDisk, f.runsDisk)
	for _, m := range f.models {
		m.states = []partitionState{m.states[m.findState(f.t, f.engine, m.states)]}
	}
	// A crash during a compaction leaves tables for the quarantine.
	f.engine.ReleaseDamage(f.engine.engineOptions.Damage.GetSequence(), true)
}

// runUntilIdle runs maintenance until it has to wait or is complete.
func (f *fixture) runUntilIdle() {
	f.t.Helper()
	for range maxStepCount {
		if hasWorked, _ := f.runMaintenance(); !hasWorked {
			return
		}
	}
	f.t.Fatalf("maintenance has not ended after %d steps", maxStepCount)
}

// finishConversion requires that Pebble disappears, and that every partition is intact.
func (f *fixture) finishConversion() {
	f.t.Helper()
	f.diskFullPercent = 0
	f.runUntilIdle()
	names, err := f.pebbleDisk.List(storeDirectory)
	if progress := f.engine.GetProgress(); err != nil || len(names) > 0 || progress.HasPebble || progress.RemainingCount > 0 {
		f.t.Fatalf("progress %+v and files %v with error %v, expected no trace of Pebble", progress, names, err)
	}
	for _, m := range f.models {
		m.findState(f.t, f.engine, m.states[len(m.states)-1:])
	}
	f.checkCrash(f.cloneDisks())
}
