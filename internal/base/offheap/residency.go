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

// residency describes the physical memory of an Arena.
type residency struct {
	// touchedPages holds the numbers of the huge pages that an allocation has overlapped since their last release.
	touchedPages map[uintptr]struct{}
	// A fragmented arena asks for no huge pages, because the kernel would fill the gaps again. gapBytes is the part of
	// touchedPages that it has released, and hasNewGap is true if a span has been freed since.
	isFragmented, hasNewGap bool
	gapBytes                int64
}

// GetResidentBytes estimates the physical memory that a occupies.
func (a *Arena) GetResidentBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if invariants.Enabled {
		return a.usedBytes
	}
	return max(a.measureTouchedBytes()-a.gapBytes, a.usedBytes)
}

func (r *residency) measureTouchedBytes() int64 { return int64(len(r.touchedPages)) * hugePageBytes }

// ReleaseMemory returns free memory to the kernel, until the resident size is near limitBytes or the used size. Calls
// must not overlap.
func (a *Arena) ReleaseMemory(limitBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.visitFreeSpansLocked(hugePageBytes, func(free span) (isDone bool) {
		for pages := free.alignStart(hugePageBytes); len(pages) >= hugePageBytes; pages = pages[hugePageBytes:] {
			page := pages.getStart() / hugePageBytes
			if _, isTouched := a.touchedPages[page]; isTouched && a.measureTouchedBytes() > limitBytes {
				releasePages(pages[:hugePageBytes])
				delete(a.touchedPages, page)
			}
		}
		return a.measureTouchedBytes() <= limitBytes
	})
	isFragmented := a.measureTouchedBytes() > max(limitBytes, a.usedBytes)+limitBytes/fragmentationDivisor
	if isFragmented != a.isFragmented {
		a.isFragmented, a.hasNewGap, a.gapBytes = isFragmented, true, 0
		for index := range a.regions {
			a.adviseRegionLocked(index)
		}
	}
	if isFragmented && a.hasNewGap {
		a.hasNewGap = false
		a.gapBytes = a.releaseGapsLocked()
	}
}

// releaseGapsLocked releases the free pages of the touched huge pages, and returns their size.
func (a *Arena) releaseGapsLocked() (gapBytes int64) {
	pageBytes := os.Getpagesize()
	a.visitFreeSpansLocked(minGapBytes, func(free span) (isDone bool) {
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

// visitFreeSpansLocked visits the free spans of at least minBytes. It releases the mutex between them, so that an
// allocation waits for few system calls.
func (a *Arena) visitFreeSpansLocked(minBytes int, visit func(free span) (isDone bool)) {
	for bound := (sizedSpan{size: minBytes}); ; {
		var free span
		a.spansBySize.AscendGreaterOrEqual(bound, func(found sizedSpan) bool {
			free = found.span
			return false
		})
		if free == nil || visit(free) {
			return
		}
		bound = sizedSpan{len(free), free[1:]}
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
		pages = pages[hugePageBytes:] // A node with little data stays small.
	}
	adviseHugePages(pages, !a.isFragmented && !invariants.Enabled)
}
