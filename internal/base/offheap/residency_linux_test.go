package offheap

import (
	"math/rand/v2"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/invariants"
)

// measurePhysicalBytes asks the kernel.
func measurePhysicalBytes(t *testing.T, arena *Arena) (byteCount int64) {
	for _, region := range arena.regions {
		states := make([]byte, len(region)/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, span(region).getStart(), uintptr(len(region)), uintptr(unsafe.Pointer(&states[0])))
		if errno != 0 {
			t.Fatal(errno)
		}
		for _, state := range states {
			byteCount += int64(state&1) * int64(os.Getpagesize())
		}
	}
	return byteCount
}

// The sizes change from those of small rows to those of the largest values and back. Some allocations outlast all that.
func TestResidentSizeStaysNearUsedSize(t *testing.T) {
	if invariants.Enabled {
		t.Skip("the checking build reuses no memory")
	}
	const budgetBytes, maxBytes = 96 << 20, 120 << 20
	arena, random := newTestArena(t), rand.New(rand.NewPCG(3, 4))
	var queue [][]byte
	for _, maxSize := range []int{16 << 10, 300 << 10, 4 << 20, 64 << 10} {
		for allocatedBytes := 0; allocatedBytes < 3*budgetBytes; allocatedBytes += len(queue[len(queue)-1]) {
			queue = append(queue, arena.Allocate(1+random.IntN(maxSize)))
			clear(queue[len(queue)-1])
			for ; arena.GetUsedBytes() > budgetBytes; queue = queue[1:] {
				index := random.IntN(1 + len(queue)/4)
				arena.Free(queue[index])
				queue[index] = queue[0]
			}
		}
		arena.ReleaseMemory(budgetBytes)
		estimatedBytes, physicalBytes := arena.GetResidentBytes(), measurePhysicalBytes(t, arena)
		if estimatedBytes > maxBytes || physicalBytes > maxBytes {
			t.Errorf("with sizes up to %d, the estimate is %d bytes and the resident size %d, expected at most %d",
				maxSize, estimatedBytes, physicalBytes, maxBytes)
		}
	}
}

// A peak, such as the replay of the WAL, leaves long-lived allocations everywhere.
func TestDenseZoneKeepsHugePagesAfterPeak(t *testing.T) {
	if invariants.Enabled {
		t.Skip("the checking build reuses no memory")
	}
	const limitBytes = 32 << 20
	arena, random := newTestArena(t), rand.New(rand.NewPCG(5, 6))
	var live [][]byte
	replaceAllocations := func(usedBytes int64) {
		for range 8192 {
			live = append(live, arena.Allocate(4<<10<<random.IntN(5)))
			for ; arena.GetUsedBytes() > usedBytes; live = live[1:] {
				index := random.IntN(1 + len(live)/2)
				arena.Free(live[index])
				live[index] = live[0]
			}
		}
		arena.ReleaseMemory(limitBytes)
	}
	replaceAllocations(7 * limitBytes / 4)
	for range 3 {
		replaceAllocations(limitBytes * 15 / 16)
	}
	if residentBytes := arena.GetResidentBytes(); arena.zones[denseZone].isFragmented || residentBytes > limitBytes*9/8 {
		t.Errorf("%d bytes are resident with a limit of %d, and the dense zone is %+v", residentBytes, limitBytes, arena.zones[denseZone])
	}
}
