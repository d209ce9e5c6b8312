package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const (
	damagedDirectory = "store/pebble"
	damageItemCount  = 1500
)

// damageFixture is a closed store with three overlapping tables, and its rows.
type damageFixture struct {
	disk *vfs.MemFS
	rows map[string]string
}

func openDamaged(t *testing.T, disk vfs.FS) *Engine {
	t.Helper()
	options := makeOptions(16 << 20)
	options.ReadRetryTime = 10 * time.Millisecond
	db, err := Open(damagedDirectory, options, disk)
	testutil.RequireNoError(t, err)
	return db
}

func newDamageFixture(t *testing.T) *damageFixture {
	t.Helper()
	fixture, random := &damageFixture{disk: vfs.NewCrashableMem()}, rand.New(rand.NewPCG(1, 1))
	db := openDamaged(t, fixture.disk)
	partitionID := id.MakePartition(testTable, 0)
	sessionPrefix := keys.AppendPartitionPrefix(nil, keys.MakePartitionRange(partitionID, 1), keys.KindSession)
	for layer := range 3 {
		var batch partition.Batch
		for index := range damageItemCount {
			key := keys.AppendKeyPrefix(nil, testTable, fmt.Sprint("item", index), keys.KindItem)
			switch choice := random.IntN(4); {
			case layer == 0 || choice == 0:
				batch.Put(key, fmt.Appendf(nil, "%0100x", random.Uint64()))
			case choice == 1:
				batch.Delete(key)
			default:
				batch.Put(append(bytes.Clone(sessionPrefix), 0, 0, 0, 0, 0, byte(index), byte(layer), byte(index>>8)), make([]byte, 30))
			}
		}
		if layer == 1 {
			deleted := keys.MakePartitionRange(id.MakePartition(testTable, 5), 8)
			batch.DeleteRange(deleted.Start, deleted.End)
		}
		commitDurably(t, db, makeChange(partitionID, batch, layer+2))
	}
	fixture.rows = readAllRows(t, db)
	testutil.RequireNoError(t, db.Close())
	return fixture
}

func readAllRows(t *testing.T, db *Engine) map[string]string {
	t.Helper()
	rows, err := readRows(db.AppendCursors(nil, 0, &partition.Query{Range: keys.MakeFullRange()}))
	if err != nil {
		t.Error(err)
	}
	return rows
}

func (f *damageFixture) cloneDisk() *vfs.MemFS {
	return f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func listFiles(t *testing.T, disk vfs.FS, directory string) (paths []string) {
	t.Helper()
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := disk.PathJoin(directory, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFiles(t, disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func readWholeFile(t *testing.T, disk vfs.FS, path string) []byte {
	t.Helper()
	file, err := disk.Open(path)
	testutil.RequireNoError(t, err)
	data, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	return data
}

func writeWholeFile(t *testing.T, disk vfs.FS, path string, data []byte) {
	t.Helper()
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Sync())
	testutil.RequireNoError(t, file.Close())
}

// requireIntactRows opens the store twice, and requires each time that every key outside the reported damage has its
// expected row. It returns the number of items inside the damage.
func (f *damageFixture) requireIntactRows(t *testing.T, disk vfs.FS, fault string) (lostCount int) {
	t.Helper()
	for range 2 {
		db := openDamaged(t, disk)
		rows := readAllRows(t, db)
		damage, _ := db.options.Damage.GetRanges(0)
		testutil.RequireNoError(t, db.Close())
		expected := maps.Clone(f.rows)
		isLost := func(key, _ string) bool { return damage.Contains([]byte(key)) }
		maps.DeleteFunc(rows, isLost)
		maps.DeleteFunc(expected, isLost)
		if !maps.Equal(rows, expected) {
			t.Fatalf("%s: the %d rows outside the damage %v differ from the %d expected ones", fault, len(rows), damage, len(expected))
		}
		lostCount = countItems(f.rows) - countItems(expected)
	}
	return lostCount
}

func countItems(rows map[string]string) (itemCount int) {
	for key := range rows {
		if keys.FindItemPrefix([]byte(key)) != nil {
			itemCount++
		}
	}
	return itemCount
}

// requireContainedDamage is requireIntactRows that also requires that no table is deleted.
func (f *damageFixture) requireContainedDamage(t *testing.T, disk vfs.FS, fault string) (lostCount int) {
	t.Helper()
	tables := slices.DeleteFunc(listFiles(t, disk, "store"), func(path string) bool { return !isTableName(path) })
	lostCount = f.requireIntactRows(t, disk, fault)
	remaining := listFiles(t, disk, "store")
	for _, table := range tables {
		if !slices.ContainsFunc(remaining, func(path string) bool { return strings.HasSuffix(path, disk.PathBase(table)) }) {
			t.Fatalf("%s: %s was deleted", fault, table)
		}
	}
	return lostCount
}

func TestBitFlipInAnyFileLosesOnlyReportedKeys(t *testing.T) {
	t.Parallel()
	fixture, random := newDamageFixture(t), rand.New(rand.NewPCG(2, 2))
	for _, path := range listFiles(t, fixture.disk, "store") {
		data := readWholeFile(t, fixture.disk, path)
		// The steps are small at the end of a table, which holds its index, filter, range deletions, properties and footer.
		for distance := 1; distance <= len(data); distance += 5 + distance/12 {
			offset, disk := len(data)-distance, fixture.cloneDisk()
			damaged := bytes.Clone(data)
			damaged[offset] ^= 1 << random.IntN(8)
			writeWholeFile(t, disk, path, damaged)
			fault := fmt.Sprintf("bit flip at offset %d of %s", offset, path)
			lostCount := fixture.requireContainedDamage(t, disk, fault)
			switch {
			case isTableName(path) && offset < len(data)*3/4 && lostCount > damageItemCount/4:
				t.Errorf("%s: a data block cost %d of %d items", fault, lostCount, damageItemCount)
			case !isTableName(path) && !strings.Contains(path, manifestPrefix) && lostCount != 0:
				t.Errorf("%s cost %d items, expected 0", fault, lostCount)
			}
		}
	}
}

func TestTruncatedOrMissingFileLosesOnlyReportedKeys(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	for _, path := range listFiles(t, fixture.disk, "store") {
		disk := fixture.cloneDisk()
		testutil.RequireNoError(t, disk.Remove(path))
		lostCount := fixture.requireContainedDamage(t, disk, "removal of "+path)
		if holdsData := isTableName(path) || strings.Contains(path, "/"+manifestPrefix); !holdsData && lostCount != 0 {
			t.Errorf("the removal of %s cost %d items, expected 0", path, lostCount)
		}
		data := readWholeFile(t, fixture.disk, path)
		step := len(data)/5 + 1
		if strings.Contains(path, "/"+manifestPrefix) {
			step = 1 // A MANIFEST that ends at a record boundary is well formed.
		}
		for size := 0; size < len(data); size += step {
			disk = fixture.cloneDisk()
			writeWholeFile(t, disk, path, data[:size])
			fixture.requireContainedDamage(t, disk, fmt.Sprintf("truncation of %s to %d bytes", path, size))
		}
	}
	disk := fixture.cloneDisk()
	testutil.RequireNoError(t, disk.RemoveAll(damagedDirectory))
	fixture.requireContainedDamage(t, disk, "removal of the directory")
}

func TestIntactBlocksBetweenDamagedOnesSurvive(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	disk, path := fixture.cloneDisk(), findFirstTable(t, fixture.disk)
	data := readWholeFile(t, disk, path)
	for _, offset := range []int{len(data) / 8, len(data) / 2, len(data)/2 + blockSize, len(data) * 7 / 8} {
		data[offset] ^= 1
	}
	writeWholeFile(t, disk, path, data)
	if lostCount := fixture.requireContainedDamage(t, disk, "four bit flips"); lostCount == 0 || lostCount > damageItemCount/4 {
		t.Errorf("four blocks cost %d of %d items", lostCount, damageItemCount)
	}
}

func findFirstTable(t *testing.T, disk vfs.FS) string {
	t.Helper()
	paths := listFiles(t, disk, damagedDirectory)
	return paths[slices.IndexFunc(paths, isTableName)]
}

// injectUnreadableSector fails the reads of one sector until the file at path is renamed.
func injectUnreadableSector(disk vfs.FS, path string, offset int64) vfs.FS {
	return &unreadableFS{FS: disk, path: path, offset: offset}
}

type unreadableFS struct {
	vfs.FS
	mutex  sync.Mutex
	path   string
	offset int64
}

func (u *unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	file, err := u.FS.Open(path, options...)
	if err == nil && path == u.path {
		file = unreadableFile{file, u.offset}
	}
	return file, err
}

func (u *unreadableFS) Rename(oldPath, newPath string) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if strings.HasPrefix(u.path, oldPath) {
		u.path = ""
	}
	return u.FS.Rename(oldPath, newPath)
}

type unreadableFile struct {
	vfs.File
	offset int64
}

func (unreadableFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.offset+512 && offset+int64(len(buffer)) > f.offset {
		return 0, &os.PathError{Op: "read", Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadableSectorInAnyFileLosesOnlyReportedKeys(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	for _, path := range listFiles(t, fixture.disk, "store") {
		size := int64(len(readWholeFile(t, fixture.disk, path)))
		for _, offset := range []int64{0, size / 2, size - 1} {
			disk := injectUnreadableSector(fixture.cloneDisk(), path, offset)
			fault := fmt.Sprintf("unreadable sector at offset %d of %s", offset, path)
			if lostCount := fixture.requireContainedDamage(t, disk, fault); isTableName(path) && offset == size/2 && lostCount > damageItemCount/4 {
				t.Errorf("%s cost %d of %d items", fault, lostCount, damageItemCount)
			}
		}
	}
}

// cloneWithDamagedTable flips a bit in the middle of the first table, and also returns that table's content.
func (f *damageFixture) cloneWithDamagedTable(t *testing.T) (*vfs.MemFS, []byte) {
	disk := f.cloneDisk()
	path := findFirstTable(t, f.disk)
	data := readWholeFile(t, disk, path)
	data[len(data)/2] ^= 1
	writeWholeFile(t, disk, path, data)
	return disk, data
}

func TestCrashDuringSalvageLosesOnlyReportedKeys(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	disk, _ := fixture.cloneWithDamagedTable(t)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(3, 3))
	db := openDamaged(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			// A clone with a part of the unsynced entries could undo half of a rename, which no file system does.
			for _, percent := range []int{0, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	readAllRows(t, db)
	testutil.RequireNoError(t, db.Close())
	for index, crashed := range crashes {
		if lostCount := fixture.requireContainedDamage(t, crashed, fmt.Sprint("crash ", index)); lostCount > damageItemCount/4 {
			t.Errorf("crash %d cost %d of %d items", index, lostCount, damageItemCount)
		}
	}
}

func TestCompactionFindsDamageAndWritesContinue(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	disk, data := fixture.cloneWithDamagedTable(t)
	db := openDamaged(t, disk)
	key := keys.AppendKeyPrefix(nil, testTable, "new", keys.KindItem)
	// Each flush adds a sublevel, so that writes would stop without compactions.
	deadline := time.Now().Add(time.Minute)
	for index := 0; index < 2*maxSublevels || getQuarantineBytes(db) == 0 && time.Now().Before(deadline); index++ {
		var batch partition.Batch
		batch.Put(append(key, byte(index)), []byte("value"))
		commitDurably(t, db, makeChange(id.MakePartition(testTable, 0), batch, 4))
		fixture.rows[string(append(key, byte(index)))] = "value"
	}
	damage, sequence := db.options.Damage.GetRanges(0)
	if len(damage) != 1 || getQuarantineBytes(db) != uint64(len(data)) {
		t.Fatalf("damage %v and %d quarantined bytes, expected one range and %d bytes", damage, getQuarantineBytes(db), len(data))
	}
	fixture.requireIntactRows(t, disk.CrashClone(vfs.CrashCloneCfg{}), "bit flip in the input of a compaction")

	// Release 0.1.0 opens Pebble like this.
	if _, err := pebble.Open(damagedDirectory, &pebble.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}); !strings.Contains(fmt.Sprint(err), "unknown format major version") {
		t.Errorf("Pebble alone opened a store with unacknowledged damage: %v", err)
	}
	db.ReleaseDamage(sequence, true)
	for deadline = time.Now().Add(time.Minute); getQuarantineBytes(db) != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the quarantined file was not deleted after the repair")
		}
	}
	testutil.RequireNoError(t, db.Close())
	instance, err := pebble.Open(damagedDirectory, &pebble.Options{FS: disk, ReadOnly: true})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, instance.Close())
	db = openDamaged(t, disk)
	if damage, _ = db.options.Damage.GetRanges(0); len(damage) != 0 {
		t.Errorf("the acknowledged damage %v is reported again", damage)
	}
	testutil.RequireNoError(t, db.Close())
}

func TestDamagedManifestOfUnknownSizeDeletesNoTable(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	paths := listFiles(t, fixture.disk, damagedDirectory)
	path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, "/"+manifestPrefix) })]
	disk := fixture.cloneDisk()
	testutil.RequireNoError(t, disk.Remove(damagedDirectory+manifestSizeSuffix))
	data := readWholeFile(t, disk, path)
	data[len(data)/2] ^= 1
	writeWholeFile(t, disk, path, data)
	db := openDamaged(t, disk)
	testutil.RequireNoError(t, db.Close())
	tables := slices.DeleteFunc(listFiles(t, disk, "store"), func(path string) bool { return !isTableName(path) })
	if len(tables) != 3 || db.options.Damage.CountFiles() != 1 {
		t.Errorf("tables %v and %d damaged files, expected 3 tables and 1 damaged file", tables, db.options.Damage.CountFiles())
	}
}

func getQuarantineBytes(db *Engine) uint64 {
	sizeBytes, _ := db.MeasureQuarantine()
	return sizeBytes
}

// limitedFS reports availableBytes of free space.
type limitedFS struct {
	vfs.FS
	availableBytes, queryCount *atomic.Uint64
}

func (l limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	l.queryCount.Add(1)
	return vfs.DiskUsage{AvailBytes: l.availableBytes.Load()}, nil
}

func TestSalvageWaitsForSpaceWhileIntactKeysAreRead(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	disk, path := limitedFS{fixture.cloneDisk(), &atomic.Uint64{}, &atomic.Uint64{}}, findFirstTable(t, fixture.disk)
	data := readWholeFile(t, disk, path)
	data[len(data)/8] ^= 1
	writeWholeFile(t, disk, path, data)
	db := openDamaged(t, disk)
	done := make(chan struct{})
	go func() {
		readAllRows(t, db)
		close(done)
	}()
	for !db.hasSuspects() {
		time.Sleep(time.Millisecond)
	}
	for queryCount := disk.queryCount.Load(); disk.queryCount.Load() == queryCount; {
		time.Sleep(time.Millisecond)
	}
	if progress, _ := db.LoadProgress(id.MakePartition(testTable, 0)); progress == nil || db.options.Damage.CountFiles() != 0 {
		t.Errorf("on a full disk: progress %v and %d salvaged tables, expected a record and none", progress, db.options.Damage.CountFiles())
	}
	disk.availableBytes.Store(1 << 30)
	<-done
	testutil.RequireNoError(t, db.Close())
}

func TestTableStatisticsFindDamagedIndex(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	db := openDamaged(t, disk)
	// The table has no progress record, so the start does not read it.
	for index := range damageItemCount {
		key := keys.AppendKeyPrefix(nil, testTable, fmt.Sprint("item", index), keys.KindItem)
		testutil.RequireNoError(t, db.writePebble(func(instance *pebble.DB) error { return instance.Set(key, key, pebble.NoSync) }))
	}
	testutil.RequireNoError(t, db.pebble.Compact(t.Context(), keys.MakeFullRange().Start, keys.MakeFullRange().End, false))
	testutil.RequireNoError(t, db.Close())
	db = openDamaged(t, disk)
	path := findFirstTable(t, disk)
	data := readWholeFile(t, disk, path)
	reader, err := db.openTable(path, &exactReadable{size: int64(len(data))}, db.makeOfflineOptions())
	testutil.RequireNoError(t, err)
	layout, err := reader.Layout()
	testutil.RequireNoError(t, errors.Join(err, reader.Close(), db.Close()))
	data[layout.Index[0].Offset] ^= 1
	writeWholeFile(t, disk, path, data)

	// Pebble estimates from the index how much a new range deletion covers.
	db = openDamaged(t, disk)
	partitionID := id.MakePartition(testTable, 1)
	change := makeChange(partitionID, nil, 0)
	change.Deleted, change.IsDropped = keys.RangeSet{keys.MakePartitionRange(partitionID, 4)}, true
	commitDurably(t, db, change)
	for deadline := time.Now().Add(time.Minute); db.options.Damage.CountFiles() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no damage is reported")
		}
	}
	testutil.RequireNoError(t, db.Close())
}

// Flips hit a store that flushes, compacts and collects statistics, in tables of every level.
func TestRepeatedBitFlipsInRunningStoreLoseOnlyReportedKeys(t *testing.T) {
	t.Parallel()
	directory, random := filepath.Join(t.TempDir(), "pebble"), rand.New(rand.NewPCG(4, 4))
	db, err := Open(directory, makeOptions(8<<20), nil)
	testutil.RequireNoError(t, err)
	partitionID := id.MakePartition(testTable, 0)
	expected := map[string]string{}
	var sequence uint64
	for round := range 40 {
		var batch partition.Batch
		deleted := keys.MakePartitionRange(id.MakePartition(testTable, random.Uint32N(32)), 32)
		batch.DeleteRange(deleted.Start, deleted.End)
		maps.DeleteFunc(expected, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
		for range 300 {
			key, value := keys.AppendKeyPrefix(nil, testTable, fmt.Sprint(random.IntN(5000)), keys.KindItem), fmt.Sprintf("%0300x", random.Uint64())
			batch.Put(key, []byte(value))
			expected[string(key)] = value
		}
		commitDurably(t, db, makeChange(partitionID, batch, 2))
		flipBitInRandomTable(t, directory, random)
		rows := readAllRows(t, db)
		var damage keys.RangeSet
		damage, sequence = db.options.Damage.GetRanges(sequence)
		// The lost ranges are emptied below, in place of a repair.
		isIgnored := func(key, _ string) bool {
			return damage.Contains([]byte(key)) || keys.FindItemPrefix([]byte(key)) == nil
		}
		maps.DeleteFunc(rows, isIgnored)
		maps.DeleteFunc(expected, isIgnored)
		if !maps.Equal(rows, expected) {
			t.Fatalf("round %d: the %d rows outside the damage %v differ from the %d expected ones", round, len(rows), damage, len(expected))
		}
		for _, lost := range damage {
			if items := lost.Intersect(keys.MakePartitionRange(partitionID, 1)); !items.IsEmpty() {
				var deletion partition.Batch
				deletion.DeleteRange(items.Start, items.End)
				testutil.RequireNoError(t, db.Commit([]engine.Change{makeChange(partitionID, deletion, 2)}))
			}
		}
	}
	testutil.RequireNoError(t, db.Close())
}

func flipBitInRandomTable(t *testing.T, directory string, random *rand.Rand) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	testutil.RequireNoError(t, err)
	if len(paths) == 0 {
		return
	}
	// A compaction may have deleted the file, or not have written it yet.
	file, err := os.OpenFile(paths[random.IntN(len(paths))], os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if content, err := io.ReadAll(file); err == nil && len(content) > 0 {
		offset := len(content) - 1 - random.IntN(min(len(content), 1<<(8+random.IntN(12))))
		_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
		testutil.RequireNoError(t, err)
	}
}
