package tuning

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// A node that allocates less than idleAllocationBytes between two checks is idle.
	idleAllocationBytes = 256 << 10
	// minReleaseBytes of allocations separate two releases.
	minReleaseBytes = 8 << 20
	// maxReleasedHeapBytes keeps a pause in the load from causing the collection of a large heap. That waits for
	// longIdleCheckCount idle checks.
	maxReleasedHeapBytes, longIdleCheckCount = 96 << 20, 15
)

// idleMemoryReleaser returns the garbage of a burst to the operating system. The runtime would keep up to twice the live
// heap, which is half of an idle node's private memory (journal/idle-cost.md).
type idleMemoryReleaser struct {
	// These are totals of allocated bytes.
	lastCheck, lastRelease, lastLongIdle uint64
	idleCheckCount                       int
	areHugePagesEnabled                  bool
}

// releaseIfIdle is called about once a second.
func (r *idleMemoryReleaser) releaseIfIdle() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	runtimemetrics.Read(samples)
	allocated := samples[0].Value.Uint64()
	heapBytes := samples[1].Value.Uint64()
	if r.idleCheckCount++; allocated-r.lastCheck >= idleAllocationBytes {
		r.idleCheckCount = 0
	}
	isDue := r.idleCheckCount > 0 && heapBytes <= maxReleasedHeapBytes && allocated-r.lastRelease >= minReleaseBytes
	// An earlier release may have fallen into a pause of the burst, when its memory was still in use.
	if r.idleCheckCount == longIdleCheckCount && allocated-r.lastLongIdle >= minReleaseBytes {
		isDue, r.lastLongIdle = true, allocated
	}
	if isDue {
		r.lastRelease = allocated
		// A huge page fault or khugepaged makes released pages resident again, and the runtime never releases a page twice.
		r.areHugePagesEnabled = false
		setHugePages(false)
		// The content of a sync.Pool survives one collection.
		runtime.GC()
		debug.FreeOSMemory()
	} else if !r.areHugePagesEnabled && r.idleCheckCount == 0 && allocated-r.lastRelease >= minReleaseBytes {
		r.areHugePagesEnabled = true
		setHugePages(true)
	}
	r.lastCheck = allocated
}
