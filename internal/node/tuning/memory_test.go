package tuning

import (
	"runtime/debug"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestHeapGetsWhatArenaLeaves(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	arena := offheap.NewArena()
	defer func() { testutil.RequireNoError(t, arena.Close()) }()
	checkMemory := NewMemoryMonitor(MemoryBudget{TotalBytes: 1024 << 20, GarbageBytes: 32 << 20}, arena, func() int64 { return 32 << 20 })
	requireHeapLimit := func(expectedMiB int64) {
		t.Helper()
		checkMemory()
		testutil.RequireValue(t, "the heap's limit in MiB", debug.SetMemoryLimit(-1)>>20, expectedMiB)
	}
	cache := arena.Allocate(32 << 20)
	requireHeapLimit(992)
	burst := arena.Allocate(960 << 20)
	requireHeapLimit(256)
	arena.Free(burst)
	requireHeapLimit(992)
	arena.Free(cache)
}

func TestHeapBorrowsFromAnEmptyArenaOnlyForLiveObjects(t *testing.T) {
	budget := MemoryBudget{TotalBytes: 640 << 20, ArenaBytes: 320 << 20}
	for _, test := range []struct{ residentMiB, liveMiB, expectedMiB int64 }{{0, 10, 320}, {0, 200, 400}, {300, 200, 340}, {400, 10, 240}} {
		if limitMiB := budget.selectHeapLimit(test.residentMiB<<20, test.liveMiB<<20) >> 20; limitMiB != test.expectedMiB {
			t.Errorf("the heap's limit for %+v is %d MiB", test, limitMiB)
		}
	}
}

func TestHeapGetsTheMemoryOfTheIndexesItHolds(t *testing.T) {
	budget := MemoryBudget{TotalBytes: 640 << 20, ArenaBytes: 320 << 20}.withArenaLimit(160 << 20)
	testutil.RequireValue(t, "the heap's limit in MiB", budget.selectHeapLimit(0, 10<<20)>>20, 460)
}

func TestTightHeapGetsSpareBytesUnlessItCanOvershoot(t *testing.T) {
	budget := MemoryBudget{SpareBytes: 14 << 20}
	for _, test := range []struct{ liveMiB, allocatedMiB, expectedMiB int64 }{{20, 5, 70}, {40, 5, 84}, {40, 500, 70}} {
		if limitMiB := budget.addSpareBytes(70<<20, test.liveMiB<<20, test.allocatedMiB<<20) >> 20; limitMiB != test.expectedMiB {
			t.Errorf("the heap's limit for %+v is %d MiB", test, limitMiB)
		}
	}
}
