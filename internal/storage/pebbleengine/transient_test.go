package pebbleengine

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// readUntilFailure opens the store, reads all rows and closes it. It returns at the first failure, as a process exits.
func readUntilFailure(disk vfs.FS) {
	done := make(chan struct{}, 8)
	go func() {
		defer func() { _ = recover(); done <- struct{}{} }() // Pebble panics for some errors.
		options := makeOptions(16 << 20)
		options.OnFailure = func(error) { done <- struct{}{}; select {} }
		if db, err := Open(damagedDirectory, options, disk); err == nil {
			if _, err := readRows(db.AppendCursors(nil, 0, &partition.Query{Range: keys.MakeFullRange()})); err != nil {
				return
			}
			_ = db.Close()
		}
	}()
	<-done
}

func (f *damageFixture) requireNoDamage(t *testing.T, disk vfs.FS, fault string) {
	t.Helper()
	if lostCount := f.requireIntactRows(t, disk, fault); lostCount > 0 {
		t.Errorf("%s cost %d items, expected 0", fault, lostCount)
	}
	paths := listFiles(t, disk, "store")
	if slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, quarantineSuffix) }) {
		t.Errorf("%s quarantined a file: %v", fault, paths)
	}
}

// failEachOperation runs readUntilFailure once for each selected operation, fails it, and checks the remaining disk.
func failEachOperation(original *vfs.MemFS, errno syscall.Errno, isSelected func(errorfs.Op) bool,
	check func(disk vfs.FS, fault string),
) {
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
	for failingIndex := int64(1); ; failingIndex++ {
		var operationCount atomic.Int64
		var failed atomic.Pointer[errorfs.Op]
		disk := original.CrashClone(crash)
		readUntilFailure(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isSelected(operation) || operationCount.Add(1) != failingIndex {
				return nil
			}
			failed.Store(&operation)
			return &fs.PathError{Op: "injected", Path: operation.Path, Err: errno}
		})))
		operation := failed.Load()
		if operation == nil {
			return
		}
		check(disk.CrashClone(crash), fmt.Sprintf("%q in operation %d on %s", errno, failingIndex, operation.Path))
	}
}

func TestOneErrorInAnyOperationIsNoDamage(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	// Pebble panics in a goroutine of its own if a sync fails.
	isSelected := func(operation errorfs.Op) bool { return operation.Kind < errorfs.OpFileSync }
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EIO} {
		failEachOperation(fixture.disk, errno, isSelected, func(disk vfs.FS, fault string) {
			fixture.requireNoDamage(t, disk, fault)
		})
	}
}

func TestErrorDuringSalvageLosesNoFurtherKey(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	damaged, data := fixture.cloneWithDamagedTable(t)
	data[len(data)/4] ^= 1
	path := findFirstTable(t, damaged)
	writeWholeFile(t, damaged, path, data)
	// The index follows the data blocks.
	isIndexRead := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset > int64(len(data)-blockSize/2)
	}
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}
	expectedCount := fixture.requireIntactRows(t, damaged.CrashClone(crash), "two bit flips")
	failEachOperation(damaged, syscall.ENOMEM, isIndexRead, func(disk vfs.FS, fault string) {
		if lostCount := fixture.requireIntactRows(t, disk, fault); lostCount != expectedCount {
			t.Errorf("%s cost %d items, expected %d", fault, lostCount, expectedCount)
		}
	})
}

func TestReadErrorsThatEndWithinRetryTimeAreNoDamage(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	for _, pattern := range []string{"/" + manifestPrefix, tableSuffix} {
		disk, end := fixture.cloneDisk(), time.Now().Add(300*time.Millisecond)
		readUntilFailure(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.Contains(operation.Path, pattern) && time.Now().Before(end) {
				return syscall.EIO
			}
			return nil
		})))
		fixture.requireNoDamage(t, disk, "EIO for 300 ms on "+pattern)
	}
}

func TestOpenOfLockedStoreChangesNothing(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	db := openDamaged(t, fixture.disk)
	if _, err := Open(damagedDirectory, makeOptions(16<<20), fixture.disk); err == nil {
		t.Error("the store was opened twice")
	}
	testutil.RequireNoError(t, db.Close())
	fixture.requireNoDamage(t, fixture.disk, "a second Open")
}
