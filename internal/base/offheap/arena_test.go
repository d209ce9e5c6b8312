package offheap

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func newTestArena(t *testing.T) *Arena {
	arena := NewArena()
	t.Cleanup(func() { testutil.RequireNoError(t, arena.Close()) })
	return arena
}

func hasPanicked(action func()) (isPanic bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isPanic = recover() != nil }()
	action()
	return false
}

func TestAllocationsKeepTheirContentUntilFree(t *testing.T) {
	arena, random := newTestArena(t), rand.New(rand.NewPCG(1, 2))
	var live [][]byte
	for step := range 20_000 {
		if index := random.IntN(400); index < len(live) {
			freed := live[index]
			testutil.RequireValue(t, "the number of intact bytes", bytes.Count(freed, freed[:1]), len(freed))
			arena.Free(freed[:0])
			live = slices.Delete(live, index, index+1)
			continue
		}
		size, allocate := 1+random.IntN(1<<random.IntN(18)), arena.Allocate
		if step%3 == 0 {
			allocate = arena.AllocateAligned
		}
		allocated := allocate(size)
		if len(allocated) != size || cap(allocated) != size || step%3 == 0 && span(allocated).getStart()%DirectAlignment != 0 {
			t.Fatalf("step %d: %d of %d bytes at %p, expected %d", step, len(allocated), cap(allocated), allocated, size)
		}
		copy(allocated, bytes.Repeat([]byte{byte(step%255 + 1)}, size))
		live = append(live, allocated)
		if step%100 == 0 {
			arena.ReleaseMemory(int64(step % 200 << 20))
		}
	}
	for _, allocated := range live {
		arena.Free(allocated)
	}
	arena.ReleaseMemory(0)
	testutil.RequireValue(t, "the used bytes", arena.GetUsedBytes(), 0)
	testutil.RequireValue(t, "the resident bytes", arena.GetResidentBytes(), 0)
}

func TestAllocationCanExceedRegion(t *testing.T) {
	arena := newTestArena(t)
	allocated := arena.AllocateAligned(minRegionBytes + 1)
	allocated[minRegionBytes] = 1
	arena.Free(allocated)
	testutil.RequireValue(t, "the used bytes", arena.GetUsedBytes(), 0)
}

func TestReservedAddressesServeLaterAllocations(t *testing.T) {
	const expectedBytes = 4 * minRegionBytes
	arena := newTestArena(t)
	testutil.RequireNoError(t, arena.ReserveAddresses(expectedBytes))
	testutil.RequireValue(t, "the resident bytes", arena.GetResidentBytes(), 0)
	for arena.GetUsedBytes() < expectedBytes {
		arena.AllocateAligned(1 << 20)
	}
	testutil.RequireValue(t, "the number of mappings", len(arena.regions), 1)
}

func TestSecondFreePanics(t *testing.T) {
	arena := newTestArena(t)
	allocations := [][]byte{arena.Allocate(100), arena.Allocate(100), arena.Allocate(100)}
	arena.Free(allocations[0])
	arena.Free(allocations[1])
	for _, freed := range allocations[:2] {
		testutil.RequireValue(t, "whether the second Free has panicked", hasPanicked(func() { arena.Free(freed) }), true)
	}
}

func TestCheckingBuildDetectsUseAfterFree(t *testing.T) {
	if !invariants.Enabled {
		t.Skip(`it needs the tag "invariants"`)
	}
	arena := newTestArena(t)
	freed := arena.Allocate(100)
	arena.Free(freed)
	next := arena.Allocate(100)
	testutil.RequireValue(t, "whether a read has faulted", hasPanicked(func() { next[0] = freed[99] }), true)
	testutil.RequireValue(t, "whether a write has faulted", hasPanicked(func() { freed[0] = 1 }), true)
}
