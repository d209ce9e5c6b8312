package layout

import (
	"math"
	"slices"
	"testing"
)

func TestLeavesCoverEachHashOnce(t *testing.T) {
	for _, rootCount := range []uint32{1, 2, 3, 7, 64, 40000} {
		table := NewLeaves(New(rootCount))
		leaves := slices.Collect(table.Iterate())
		if len(leaves) != table.Count() || len(leaves) != int(rootCount) {
			t.Fatalf("the layout yields %d leaves and counts %d, expected %d", len(leaves), table.Count(), rootCount)
		}
		var nextHash uint64
		for position, index := range leaves {
			hashes, isLast := table.GetLayout().GetRange(index), position == len(leaves)-1
			if hashes.First != nextHash || isLast != (hashes.Last == math.MaxUint64) {
				t.Fatalf("leaf %d of %d has the range %x, expected one from %x", index, rootCount, hashes, nextHash)
			}
			if first, last := table.FindHash(hashes.First), table.FindHash(hashes.Last); first != index || last != index {
				t.Fatalf("the ends of the range of leaf %d of %d belong to leaves %d and %d", index, rootCount, first, last)
			}
			if next, exists := table.FindNext(index); exists == isLast || exists && next != leaves[position+1] {
				t.Fatalf("FindNext(%d) of %d leaves returned %d and %t", index, rootCount, next, exists)
			}
			if !table.Has(index) {
				t.Fatalf("Has excludes leaf %d of %d", index, rootCount)
			}
			nextHash = hashes.Last + 1
		}
		if table.Has(rootCount) {
			t.Errorf("a table of %d partitions has the leaf %[1]d", rootCount)
		}
	}
}

func TestFractionIsRelativeToRange(t *testing.T) {
	for _, test := range []struct {
		rootCount, index uint32
		hash             uint64
		expected         float64
	}{{1, 0, 0, 0}, {1, 0, 1 << 63, 0.5}, {4, 1, 1 << 62, 0}, {4, 3, 3<<62 + 1<<60, 0.25}} {
		if fraction := New(test.rootCount).GetRange(test.index).MeasureFraction(test.hash); fraction != test.expected {
			t.Errorf("the fraction is %v in the case %+v", fraction, test)
		}
	}
}
