package pebblestore

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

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

func countItems(rows map[string]string) (itemCount int) {
	for key := range rows {
		if keys.FindItemPrefix([]byte(key)) != nil {
			itemCount++
		}
	}
	return itemCount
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

// injectUnreadableSector fails the reads of one sector of the file at path.
func injectUnreadableSector(disk vfs.FS, path string, offset int64) vfs.FS {
	return &unreadableFS{FS: disk, path: path, offset: offset}
}

type unreadableFS struct {
	vfs.FS
	path   string
	offset int64
}

func (u *unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := u.FS.Open(path, options...)
	if err == nil && path == u.path {
		file = unreadableFile{file, u.offset}
	}
	return file, err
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

func TestIntactStoreHasAllRows(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	store, rows, err := readStore(t, fixture.disk)
	testutil.RequireNoError(t, err)
	if store.IsDamaged || len(store.Progress) != 1 || !maps.Equal(rows, fixture.rows) {
		t.Fatalf("the store is %+v with %d rows, expected no damage, 1 progress record and %d rows", store, len(rows), len(fixture.rows))
	}
}

func TestDamagedManifestOfUnknownSizeIsReported(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	testutil.RequireNoError(t, fixture.disk.Remove(damagedDirectory+manifestSizeSuffix))
	path := findManifest(t, fixture.disk)
	data := readWholeFile(t, fixture.disk, path)
	for size := range data {
		disk := fixture.cloneDisk()
		writeWholeFile(t, disk, path, data[:size])
		if store, _, err := readStore(t, disk); err != nil || !store.IsDamaged {
			t.Fatalf("with %d of %d bytes the store is %+v with error %v, expected damage", size, len(data), store, err)
		}
	}
}

func TestDamageThatNodeHasRecordedIsReported(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	lost := keys.MakePartitionRange(id.MakePartition(testTable, 1), layout.New(8))
	var encoded partition.Batch
	encoded.DeleteRange(lost.Start, lost.End)
	for name, test := range map[string]struct {
		apply    func(disk vfs.FS)
		expected keys.Range
	}{
		"lost ranges":         {func(disk vfs.FS) { writeCheckedFile(t, disk, damagedDirectory+lostRangesSuffix, encoded) }, lost},
		"damaged lost ranges": {func(disk vfs.FS) { writeWholeFile(t, disk, damagedDirectory+lostRangesSuffix, encoded) }, keys.MakeFullRange()},
		"corruption":          {func(disk vfs.FS) { writeWholeFile(t, disk, damagedDirectory+corruptSuffix, nil) }, keys.MakeFullRange()},
		"interrupted salvage": {func(disk vfs.FS) {
			writeCheckedFile(t, disk, damagedDirectory+lostRangesSuffix, encoded)
			writeWholeFile(t, disk, damagedDirectory+"/marker.format-version.999998.900", nil)
			path := findFirstTable(t, disk)
			testutil.RequireNoError(t, disk.Rename(path, path+salvagedSuffix))
		}, lost},
	} {
		disk := fixture.cloneDisk()
		test.apply(disk)
		store, _, err := readStore(t, disk)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the lost ranges after "+name, fmt.Sprint(store.LostRanges), fmt.Sprint(keys.RangeSet{test.expected}))
	}
}

func TestOneErrorInAnyOperationIsNoDamage(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	damaged, path := fixture.cloneDisk(), findFirstTable(t, fixture.disk)
	data := readWholeFile(t, damaged, path)
	data[len(data)/2] ^= 1
	writeWholeFile(t, damaged, path, data)
	for _, disk := range []vfs.FS{fixture.disk, damaged} {
		expected, expectedRows, err := readStore(t, disk)
		testutil.RequireNoError(t, err)
		for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EIO} {
			for failingIndex, isInjected := int64(1), true; isInjected; failingIndex++ {
				var operationCount atomic.Int64
				store, rows, err := readStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operationCount.Add(1) != failingIndex {
						return nil
					}
					return &os.PathError{Op: "injected", Path: operation.Path, Err: errno}
				})))
				isInjected = operationCount.Load() >= failingIndex
				if err == nil && (store.IsDamaged != expected.IsDamaged || !maps.Equal(rows, expectedRows) ||
					fmt.Sprint(store.LostRanges) != fmt.Sprint(expected.LostRanges)) {
					t.Fatalf("%q in operation %d gave %d rows and the lost ranges %v, expected an error, or %d rows and %v",
						errno, failingIndex, len(rows), store.LostRanges, len(expectedRows), expected.LostRanges)
				}
			}
		}
	}
}
