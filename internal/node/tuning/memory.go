package tuning

import (
	"runtime/debug"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/offheap"
)

const (
	memoryCheckInterval = time.Second
	// The heap keeps at least the budget over minHeapDivisor, and its limit changes in steps of the budget over limitStepCount,
	// because a change stops the world.
	minHeapDivisor, limitStepCount = 4, 64
	// The arena exceeds its limit by up to that over arenaMarginDivisor, for read buffers and gaps.
	arenaMarginDivisor = 8
	// Stacks, metadata and partly used spans take about two thirds as much as the live objects of a small heap. A limit below
	// tightHeapFactor halves of their size is therefore tight.
	tightHeapFactor = 5
	// A collection of a tight heap takes up to a tenth of memoryCheckInterval.
	maxAllocationFactor = 4
)

// MemoryBudget divides the memory of a process.
type MemoryBudget struct {
	// TotalBytes is for the Go heap and the arena together.
	TotalBytes int64
	// ArenaBytes is the part that the arena is expected to take at most.
	ArenaBytes int64
	// SpareBytes is a part of the reserve for the collector's overshoot, beyond TotalBytes.
	SpareBytes int64
	// GarbageBytes is the garbage at which a collection should start.
	GarbageBytes int64
}

// ConfigureHeap limits the Go heap to the budget less ArenaBytes, because the replay of the WAL fills the arena before any
// monitor runs. It must be called before the heap grows.
func ConfigureHeap(budget MemoryBudget) {
	adviseHugePages((budget.TotalBytes - budget.ArenaBytes) * 6 / 7)
	debug.SetMemoryLimit(budget.computeHeapLimit(budget.ArenaBytes))
	debug.SetGCPercent(maxGarbagePercent)
}

// computeHeapLimit returns the part of the budget that an arena with residentBytes leaves.
func (b MemoryBudget) computeHeapLimit(residentBytes int64) int64 {
	stepBytes := b.TotalBytes / limitStepCount
	return max(b.TotalBytes-(residentBytes+stepBytes-1)/stepBytes*stepBytes, b.TotalBytes/minHeapDivisor)
}

// withArenaLimit leaves to the heap the part of ArenaBytes that the store's indexes take there.
func (b MemoryBudget) withArenaLimit(limitBytes int64) MemoryBudget {
	b.ArenaBytes = min(b.ArenaBytes, limitBytes+limitBytes/arenaMarginDivisor)
	return b
}

// selectHeapLimit lends the heap only as much of the arena's unused part as liveBytes need, because the arena can fill up
// before the next check.
func (b MemoryBudget) selectHeapLimit(residentBytes, liveBytes int64) int64 {
	return b.computeHeapLimit(max(residentBytes, min(b.ArenaBytes, b.TotalBytes-2*liveBytes)))
}

// addSpareBytes raises the heap's limit if liveBytes leave little room for garbage. The backlog of a short overload would
// otherwise keep the collector running, and so prolong itself. allocatedBytes are those since the previous check: the reserve
// is spare only while they are too few to overshoot.
func (b MemoryBudget) addSpareBytes(limitBytes, liveBytes, allocatedBytes int64) int64 {
	if liveBytes*tightHeapFactor/2 <= limitBytes || allocatedBytes > maxAllocationFactor*b.SpareBytes {
		return limitBytes
	}
	return limitBytes + b.SpareBytes
}

// NewMemoryMonitor returns the function of a timer, which keeps the heap and arena within budget, and returns the free
// memory of an idle process. The arena of a busy one keeps free pages up to the result of getArenaLimit.
func NewMemoryMonitor(budget MemoryBudget, arena *offheap.Arena, getArenaLimit func() int64) (checkMemory func() (delay time.Duration)) {
	var memory idleMemoryReleaser
	var collapser pageCollapser
	garbage := garbageLimiter{limitBytes: budget.GarbageBytes, percent: maxGarbagePercent}
	heapLimit := budget.computeHeapLimit(budget.ArenaBytes)
	return func() time.Duration {
		arenaLimit, previousBytes := getArenaLimit(), memory.lastCheck
		if memory.releaseIfIdle(); memory.idleCheckCount >= longIdleCheckCount {
			arena.ReleaseMemory(0)
		} else {
			arena.ReleaseMemory(arenaLimit)
		}
		if memory.areHugePagesEnabled && memory.idleCheckCount == 0 {
			collapser.collapsePages(arena)
		}
		residentBytes, liveBytes := arena.GetResidentBytes(), readLiveBytes()
		limit := budget.withArenaLimit(arenaLimit).selectHeapLimit(residentBytes, liveBytes)
		if limit = budget.addSpareBytes(limit, liveBytes, int64(memory.lastCheck-previousBytes)); limit != heapLimit {
			heapLimit = limit
			debug.SetMemoryLimit(limit)
		}
		garbage.adjustPercent(residentBytes, liveBytes)
		return memoryCheckInterval
	}
}
