package runengine

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// failReads makes the operations on data files fail with EIO if isSelected accepts them.
func (f *fixture) failReads(isSelected func(operation diskOperation) bool) {
	f.allowsDamage = true
	f.disk.intercept = func(operation diskOperation) error {
		if strings.HasSuffix(operation.path, dataSuffix) && isSelected(operation) {
			return syscall.EIO
		}
		return nil
	}
}

func isRead(operation diskOperation) bool { return operation.kind == operationRead }

// retryUnreadable returns the ranges that stay unreadable.
func (f *fixture) retryUnreadable(model *partitionModel) keys.RangeSet {
	f.now.Add(int64(readRetryInterval << 10))
	f.engine.RetryUnreadable(model.id)
	f.finishMaintenance()
	return f.engine.RetryUnreadable(model.id)
}

// requireRowsAfterRetry ends the read errors, and requires every row without any repair.
func (f *fixture) requireRowsAfterRetry() {
	f.t.Helper()
	f.disk.intercept = nil
	for _, model := range f.models {
		testutil.RequireValue(f.t, "the number of unreadable ranges", len(f.retryUnreadable(model)), 0)
		model.damaged = nil
	}
	var lost keys.RangeSet
	lost, f.knownSequence = f.damage.GetLostRanges(0)
	testutil.RequireValue(f.t, "the number of lost ranges", len(lost), 0)
	f.checkAllRows()
}

// TestReadErrorsLoseNoRow fails all reads or those of some pages, during commits, merges and restarts.
func TestReadErrorsLoseNoRow(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		f := makeLayeredStore(t, seed)
		f.openEngine()
		for range 4 {
			pageInterval := 1 + f.random.Int64N(3)
			f.failReads(func(operation diskOperation) bool {
				return isRead(operation) && operation.offset/wal.PageSize%pageInterval == 0
			})
			f.checkAllRows()
			f.runRandomOperations(20)
			if f.random.IntN(2) == 0 {
				f.recordDamage()
				f.restartEngine(true)
			}
			f.checkAllRows()
			f.finishMaintenance()
			f.requireRowsAfterRetry()
		}
		if f.damage.GetSequence() == 0 {
			t.Fatal("no read has failed")
		}
		f.checkNoLeak()
	})
}

func TestFilesThatCannotBeOpenedLoseNoRow(t *testing.T) {
	f := makeLayeredStore(t, 0)
	f.failReads(func(operation diskOperation) bool { return operation.kind == operationOpen })
	f.openEngine()
	f.checkAllRows()
	f.finishMaintenance()
	f.requireRowsAfterRetry()
	f.checkNoLeak()
}

func TestRetryJudgesEachBlock(t *testing.T) {
	const itemCount, valueBytes = 5, 20_000
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return valueBytes })
	f.failReads(isRead)
	f.checkAllRows()
	const failingOffset = valueBytes * 3 / 2
	flipBit(f.fixture, f.disk.listDataPaths()[0], valueBytes*7/2)
	f.failReads(func(operation diskOperation) bool {
		return isRead(operation) && operation.offset <= failingOffset && failingOffset < operation.offset+operation.length
	})
	unreadable := f.retryUnreadable(f.model)
	lost, _ := f.damage.GetLostRanges(0)
	for index := range itemCount {
		key := []byte(f.makeKey(index))
		if unreadable.Contains(key) != (index == 1) || lost.Contains(key) != (index == 3) {
			t.Errorf("item %d: unreadable %v, lost %v; expected that only 1 is unreadable and only 3 lost", index, unreadable.Contains(key), lost.Contains(key))
		}
	}
}

func TestNewerRunsMergeAboveUnreadableSegment(t *testing.T) {
	f := newItemFixture(t, Tuning{}, 200, func(int) int { return 100 })
	f.failReads(func(operation diskOperation) bool { return isRead(operation) && operation.offset == 0 })
	f.checkAllRows()
	f.disk.intercept = nil
	for index := range congestedRunCount {
		f.deleteItems(index, index+1, 1)
		f.finishMaintenance()
	}
	if runCount := f.engine.GetStatistics().RunCount; runCount >= behindRunCount {
		t.Fatalf("the partition has %d runs, expected fewer than %d", runCount, behindRunCount)
	}
	f.requireRowsAfterRetry()
}

func TestUnreadableManifestsFailTheStartAndStay(t *testing.T) {
	f := makeLayeredStore(t, 0)
	f.disk.intercept = func(operation diskOperation) error {
		if isRead(operation) && slices.Contains(manifestNames[:], filepath.Base(operation.path)) {
			return syscall.EIO
		}
		return nil
	}
	if err := f.tryOpenEngine(); !errors.Is(err, medium.ErrUnreadable) {
		t.Fatalf("Open returned %v, expected %v", err, medium.ErrUnreadable)
	}
	f.disk.intercept = nil
	f.openEngine()
	f.checkAllRows()
}
