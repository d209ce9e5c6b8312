package store

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// testDisk holds the files of one engine.
type testDisk interface {
	openStore(t *testing.T, memoryBytes int64) *DB
	// crashStore closes db and loses what it has not synced.
	crashStore(t *testing.T, db *DB)
}

// runOnEngines is the conformance suite's entry: it runs test on each kind of disk with each memory budget.
func runOnEngines(t *testing.T, budgets []int64, test func(t *testing.T, disk testDisk, memoryBytes int64, random *rand.Rand)) {
	for _, name := range []string{"runs", "tuned-runs", "concurrent-runs", "runs-on-disk"} {
		for index, memoryBytes := range budgets {
			// A small budget writes thousands of files, and concurrent-runs has the same interleavings.
			if name == "runs-on-disk" && index < len(budgets)-1 {
				continue
			}
			if testing.Short() && (name != "concurrent-runs" || index != 0 && index != len(budgets)-1) {
				continue
			}
			t.Run(name+"/"+humanize.IBytes(uint64(memoryBytes)), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(index), *testSeed))
				disks := map[string]testDisk{
					"runs":            &runDisk{Disk: memdisk.New(), random: random},
					"tuned-runs":      &runDisk{Disk: memdisk.New(), random: random, isTuned: true},
					"concurrent-runs": &concurrentDisk{Disk: memdisk.New(), random: random},
					"runs-on-disk":    systemDisk{t.TempDir()},
				}
				test(t, disks[name], memoryBytes, random)
			})
		}
	}
}

var testSeed = flag.Uint64("seed", 0, "seed of the model tests")

func newTestArena(t *testing.T) *offheap.Arena {
	arena := offheap.NewArena()
	t.Cleanup(func() { testutil.RequireNoError(t, arena.Close()) })
	return arena
}

func makeTestOptions(memoryBytes int64) Options {
	return Options{Options: engine.Options{MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}}
}

// runDisk opens a store without goroutines, whose background work runs in runBackgroundWork.
type runDisk struct {
	*memdisk.Disk
	random  *rand.Rand
	isTuned bool
}

// drawTuning returns sizes at which a few kilobytes exercise every path of the engine.
func drawTuning(random *rand.Rand) runengine.Tuning {
	return runengine.Tuning{
		BlockBytes: 16 << random.IntN(8), MaxExtentBytes: 256 << random.IntN(8), MaxFileBytes: 4096 << random.IntN(6),
		MinOwnFileBytes: 64 << random.IntN(10), MaxSharedFileBytes: 4096 << random.IntN(6), MinDeadBytes: 16 << random.IntN(10),
		MinManifestRewriteBytes: 4096 << random.IntN(5), MaxScannedDeletes: 1 + random.IntN(8), JitterSeed: random.Uint64(),
	}
}

func (d *runDisk) openStore(t *testing.T, memoryBytes int64) *DB {
	var now time.Duration
	options := makeTestOptions(memoryBytes)
	options.OnWork = func() {}
	options.GetTime = func() time.Duration { now += 10 * time.Millisecond; return now }
	options.Sleep = func(delay time.Duration) { now += delay }
	runOptions := runengine.Options{FS: d.Disk, GetTime: options.GetTime, Sleep: options.Sleep}
	if d.isTuned {
		options.Arena = newTestArena(t)
		runOptions.Tuning, runOptions.MaxOpenFiles = drawTuning(d.random), 1+d.random.IntN(8)
	}
	db, err := Open(options, func(common engine.Options) (engine.Engine, error) { return runengine.Open("store", common, runOptions) })
	testutil.RequireNoError(t, err)
	return db
}

func (d *runDisk) crashStore(t *testing.T, db *DB) {
	testutil.RequireNoError(t, db.Close())
	d.LosePower(d.random)
}

// concurrentDisk serializes the calls of a store that has its own goroutines.
type concurrentDisk struct {
	*memdisk.Disk
	random *rand.Rand
	mutex  sync.Mutex
}

func (d *concurrentDisk) openStore(t *testing.T, memoryBytes int64) *DB {
	options := makeTestOptions(memoryBytes)
	options.Arena = newTestArena(t)
	db, err := Open(options, func(common engine.Options) (engine.Engine, error) {
		return runengine.Open("store", common, runengine.Options{FS: d, Tuning: drawTuning(d.random)})
	})
	testutil.RequireNoError(t, err)
	return db
}

func (d *concurrentDisk) crashStore(t *testing.T, db *DB) {
	testutil.RequireNoError(t, db.Close())
	d.LosePower(d.random)
}

func (d *concurrentDisk) lockDisk() (unlock func()) {
	d.mutex.Lock()
	return d.mutex.Unlock
}

func (d *concurrentDisk) SyncDirectory(path string) error {
	defer d.lockDisk()()
	return d.Disk.SyncDirectory(path)
}

func (d *concurrentDisk) Rename(oldPath, newPath string) error {
	defer d.lockDisk()()
	return d.Disk.Rename(oldPath, newPath)
}

func (d *concurrentDisk) Remove(path string) error {
	defer d.lockDisk()()
	return d.Disk.Remove(path)
}

func (d *concurrentDisk) OpenFile(path string) (wal.File, int64, error) {
	defer d.lockDisk()()
	file, size, err := d.Disk.OpenFile(path)
	return concurrentFile{file, d}, size, err
}

type concurrentFile struct {
	wal.File
	disk *concurrentDisk
}

func (f concurrentFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.disk.lockDisk()()
	return f.File.ReadAt(buffer, offset)
}

func (f concurrentFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.disk.lockDisk()()
	return f.File.WriteAt(data, offset)
}

func (f concurrentFile) Sync() error {
	defer f.disk.lockDisk()()
	return f.File.Sync()
}

// systemDisk runs the background work concurrently, with direct I/O. Its crash is that of a process.
type systemDisk struct{ directory string }

func (d systemDisk) openStore(t *testing.T, memoryBytes int64) *DB {
	options := makeTestOptions(memoryBytes)
	options.Arena = newTestArena(t)
	db, err := Open(options, func(common engine.Options) (engine.Engine, error) {
		return runengine.Open(d.directory, common, runengine.Options{Tuning: drawTuning(rand.New(rand.NewPCG(uint64(memoryBytes), *testSeed)))})
	})
	testutil.RequireNoError(t, err)
	return db
}

func (d systemDisk) crashStore(t *testing.T, db *DB) { testutil.RequireNoError(t, db.Close()) }

func runBackgroundWork(db *DB, random *rand.Rand) {
	if random.IntN(8) == 0 {
		db.RunBackgroundStep()
	}
}
