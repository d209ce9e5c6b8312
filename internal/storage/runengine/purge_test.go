package runengine

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// listAlternateItems returns a range for every second item of [first, end).
func (f itemFixture) listAlternateItems(first, end int) (ranges keys.RangeSet) {
	for index := first; index < end; index += 2 {
		ranges = append(ranges, keys.MakeKeyRange([]byte(f.makeKey(index))))
	}
	return ranges
}

func (f itemFixture) purgeAlternateItems(first, end int) {
	f.commitChanges(modelChange{model: f.model, Change: engine.Change{Deleted: f.listAlternateItems(first, end)}})
}

func TestRewriteAfterManyPurgesNeedsFewReads(t *testing.T) {
	const itemCount, maxReadCount = 8 * maxHoleCount, 20
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return 100 })
	f.purgeAlternateItems(0, itemCount)
	readCount := 0
	f.disk.intercept = func(operation diskOperation) error {
		if isRead(operation) {
			readCount++
		}
		return nil
	}
	f.finishMaintenance()
	if readCount == 0 || readCount > maxReadCount {
		t.Errorf("the rewrite has taken %d reads, expected 1 to %d", readCount, maxReadCount)
	}
	f.checkAllRows()
}

// The purged rows are too small a part of the file for a rewrite that frees space.
func TestPurgesDuringMergeLeaveFewSegments(t *testing.T) {
	const itemCount = 8 * maxHoleCount
	f := newItemFixture(t, Tuning{MinDeadBytes: 1 << 30}, itemCount, func(int) int { return 10 })
	f.disk.intercept = func(operation diskOperation) error {
		if isRead(operation) {
			f.disk.intercept = nil
			f.purgeAlternateItems(0, itemCount)
		}
		return nil
	}
	f.engine.merges.requestRangeMerge(f.model.id, f.model.keyRange)
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of segments", len(f.engine.getVersion(f.model.id).runs[0].segments), 1)
	f.checkAllRows()
}

func TestRemovalVisitsOnlyOverlappingSegments(t *testing.T) {
	const itemCount = 2000
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return 10 })
	f.purgeAlternateItems(0, itemCount)
	removed := append(f.listAlternateItems(1, 2), f.listAlternateItems(itemCount-1, itemCount)...)
	visitCount := 0
	removeRanges(f.engine.getVersion(f.model.id).runs, removed, func(uint64, *segment) bool {
		visitCount++
		return true
	})
	testutil.RequireValue(t, "the number of visited segments", visitCount, len(removed))
}
