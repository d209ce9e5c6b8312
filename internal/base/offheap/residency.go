package offheap

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/invariants"
)

const (
	// minGapBytes is the smallest free span whose pages a fragmented arena releases.
	minGapBytes = 16 << 10
	// An arena is fragmented if the free memory that it cannot release as huge pages exceeds its limit by that over
	// fragmentationDivisor.
	fragmentationDivisor = 8
)

// The dense zone is the start of the first region, as large as the arena's limit. The overflow zone is the rest. It serves
// only the allocations that do not fit, so it empties after a peak, and the dense zone can keep its huge pages.
const (
	denseZone = iota
	overflowZone
	zoneCount
)

// residency describes the physical memory of an Arena.
type residency struct {
	// touchedPages holds the numbers of the huge pages that an allocation has overlapped since their last release.
	touchedPages map[uintptr]struct{}
	// dense is the memory of denseZone.
	dense span
	zones [zoneCount]zoneResidency
}

// zoneResidency describes one zone. A fragmented one asks for no huge pages, because the kernel would fill the gaps again.
type zoneResidency struct {
	// gapBytes is the part of touchedPages that it has released, and hasNewGap is true if a span has been freed since.
	isFragmented, hasNewGap bool
	gapBytes                int64
}

func (r *residency) findZone(memory span) int {
	if memory.getStart()-r.dense.getStart() < uintptr(len(r.dense)) {
		return denseZone
	}
	return overflowZone
}

// GetResidentBytes estimates the physical memory that a occupies.
func (a *Arena) GetResidentBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if invariants.Enabled {
		return a.usedBytes
	}
	return max(a.measureTouchedBytes()-a.zones[denseZone].gapBytes-a.zones[overflowZone].gapBytes, a.usedBytes)
}

func (r *residency) measureTouchedBytes() int64 { return int64(len(r.touchedPages)) * hugePageBytes }

// GetDenseMemory returns the addresses that should have huge pages. The caller must not access them.
func (a *Arena) GetDenseMemory() (start uintptr, size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.dense.getStart(), len(a.dense)
}

// ReleaseMemory returns free memory to the kernel, until the resident size is near limitBytes or the used size. Calls
// must not overlap.
func (a *Arena) ReleaseMemory(limitBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.regions) == 0 {
		return
	}
	a.resizeDenseZoneLocked(int(limitBytes))
	for _, zone := range [...]int{overflowZone, denseZone} {
		a.releaseHugePagesLocked(zone, max(limitBytes, int64(len(a.dense))))
	}
	excessBytes := a.measureTouchedBytes() - max(limitBytes, a.usedBytes) - limitBytes/fragmentationDivisor
	a.updateGapsLocked(overflowZone, excessBytes > 0)
	a.updateGapsLocked(denseZone, excessBytes > a.zones[overflowZone].gapBytes)
}

func (a *Arena) resizeDenseZoneLocked(limitBytes int) {
	region := span(a.regions[0]).alignStart(hugePageBytes)
	size := min(roundUp(limitBytes, hugePageBytes), len(region)&^(hugePageBytes-1))
	// The limit follows the size of the indexes, which can vary around a multiple of hugePageBytes.
	if size == len(a.dense) || size > 0 && size < len(a.dense) && len(a.dense)-limitBytes < hugePageBytes*5/4 {
		return
	}
	previous := a.dense
	a.dense = region[:size]
	changed, source, target := region[min(size, len(previous)):max(size, len(previous))], denseZone, overflowZone
	if size > len(previous) {
		source, target = target, source
	}
	a.spansByAddress.AscendGreaterOrEqual(changed, func(free span) bool {
		if free.getStart() >= changed.getEnd() {
			return false
		}
		a.spansBySize[source].Delete(sizedSpan{len(free), free})
		a.spansBySize[target].ReplaceOrInsert(sizedSpan{len(free), free})
		return true
	})
	a.recordNewGap()
	a.adviseRegionLocked(0)
}

func (r *residency) recordNewGap() {
	r.zones[denseZone].hasNewGap, r.zones[overflowZone].hasNewGap = true, true
}

// releaseHugePagesLocked releases free huge pages of zone while the touched ones exceed limitBytes.
func (a *Arena) releaseHugePagesLocked(zone int, limitBytes int64) {
	a.visitFreeMemoryLocked(zone, hugePageBytes, func(free span) (isDone bool) {
		for pages := free.alignStart(hugePageBytes); len(pages) >= hugePageBytes; pages = pages[hugePageBytes:] {
			page := pages.getStart() / hugePageBytes
			if _, isTouched := a.touchedPages[page]; isTouched && a.measureTouchedBytes() > limitBytes {
				releasePages(pages[:hugePageBytes])
				delete(a.touchedPages, page)
			}
		}
		return a.measureTouchedBytes() <= limitBytes
	})
}

// updateGapsLocked releases the gaps of zone if isFragmented.
func (a *Arena) updateGapsLocked(zone int, isFragmented bool) {
	state := &a.zones[zone]
	if isFragmented != state.isFragmented {
		*state = zoneResidency{isFragmented: isFragmented, hasNewGap: true}
		for index := range a.regions {
			a.adviseRegionLocked(index)
		}
	}
	if isFragmented && state.hasNewGap {
		state.hasNewGap = false
		state.gapBytes = a.releaseGapsLocked(zone)
	}
}

// releaseGapsLocked releases the free pages of the touched huge pages of zone, and returns their size.
func (a *Arena) releaseGapsLocked(zone int) (gapBytes int64) {
	pageBytes := os.Getpagesize()
	a.visitFreeMemoryLocked(zone, minGapBytes, func(free span) (isDone bool) {
		pages := free.alignStart(pageBytes)
		for pages = pages[:len(pages)&^(pageBytes-1)]; len(pages) > 0; {
			size := min(hugePageBytes-int(pages.getStart()%hugePageBytes), len(pages))
			if _, isTouched := a.touchedPages[pages.getStart()/hugePageBytes]; isTouched {
				releasePages(pages[:size])
				gapBytes += int64(size)
			}
			pages = pages[size:]
		}
		return false
	})
	return gapBytes
}

// visitFreeMemoryLocked visits the parts in zone of the free spans of at least minBytes. It releases the mutex between them,
// so that an allocation waits for few system calls.
func (a *Arena) visitFreeMemoryLocked(zone, minBytes int, visit func(free span) (isDone bool)) {
	if zone == overflowZone && len(a.dense) > 0 {
		// One span can start in the dense zone and end beyond it.
		var last span
		a.spansByAddress.DescendLessOrEqual(a.dense[len(a.dense)-1:], func(found span) bool {
			last = found
			return false
		})
		if last.getEnd() > a.dense.getEnd() && visit(last[a.dense.getEnd()-last.getStart():]) {
			return
		}
	}
	for bound := (sizedSpan{size: minBytes}); ; {
		free := a.findSpanLocked(zone, bound)
		if free == nil {
			return
		}
		bound = sizedSpan{len(free), free[1:]}
		if zone == denseZone {
			free = free[:min(len(free), int(a.dense.getEnd()-free.getStart()))]
		}
		if visit(free) {
			return
		}
		a.mutex.Unlock()
		a.mutex.Lock()
	}
}

func releasePages(pages span) {
	_ = unix.Madvise(pages, unix.MADV_DONTNEED) // It fails only for locked memory, which must stay resident.
}

func (a *Arena) adviseRegionLocked(index int) {
	pages := span(a.regions[index]).alignStart(hugePageBytes)
	if index == 0 {
		// The first page has no advice, so that a node with little data stays small.
		denseEnd := max(len(a.dense), hugePageBytes)
		adviseHugePages(pages[hugePageBytes:denseEnd], !a.zones[denseZone].isFragmented && !invariants.Enabled)
		pages = pages[denseEnd:]
	}
	adviseHugePages(pages, !a.zones[overflowZone].isFragmented && !invariants.Enabled)
}
