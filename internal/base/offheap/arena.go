// Package offheap allocates byte slices outside the Go heap, for memory that a node replaces many times a minute. Such
// memory causes no garbage collection, is reused at once, and lies on huge pages. journal/off-heap-memory.md has the gains.
//
// A slice must hold no pointer, and must not be used after Free. In a binary with the tag "invariants", such a use is a
// segmentation fault.
package offheap

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"github.com/google/btree"
	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/invariants"
)

const (
	// DirectAlignment is the alignment of the results of AllocateAligned, which direct I/O accepts.
	DirectAlignment = 4096

	cacheLineBytes = 64
	hugePageBytes  = 2 << 20
	// minRegionBytes is the size of one mapping, unless an allocation needs more.
	minRegionBytes = 64 << 20
	// maxReservedBytes bounds the huge pages of one free span, which ReleaseMemory visits with the mutex.
	maxReservedBytes = 64 << 30
	treeDegree       = 16
)

// span is a range of mapped memory.
type span []byte

func (s span) getStart() uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(s))) }
func (s span) getEnd() uintptr   { return s.getStart() + uintptr(len(s)) }

// alignStart removes the bytes before the first multiple of alignment, which is a power of two.
func (s span) alignStart(alignment int) span {
	return s[min(int(-s.getStart()&uintptr(alignment-1)), len(s)):]
}

func roundUp(size, alignment int) int { return (size + alignment - 1) &^ (alignment - 1) }

// sizedSpan orders free spans by their size, and then by their address.
type sizedSpan struct {
	size int
	span span
}

// Arena serves each allocation from the smallest free span that fits, in its dense zone if possible, and joins adjacent free
// spans. Its methods are safe for concurrent use. A nil Arena allocates on the Go heap, which suits short-lived stores.
type Arena struct {
	// granuleBytes divides the address and the size of every span.
	granuleBytes int

	mutex   sync.Mutex
	regions [][]byte
	// Every free span is in spansByAddress, and in spansBySize under the zone of its start.
	spansByAddress *btree.BTreeG[span]
	spansBySize    [zoneCount]*btree.BTreeG[sizedSpan]
	usedBytes      int64
	residency
}

// NewArena returns an Arena that has mapped nothing yet.
func NewArena() *Arena {
	a := &Arena{
		granuleBytes:   cacheLineBytes,
		spansByAddress: btree.NewG(treeDegree, func(a, b span) bool { return a.getStart() < b.getStart() }),
		residency:      residency{touchedPages: map[uintptr]struct{}{}},
	}
	for zone := range a.spansBySize {
		a.spansBySize[zone] = btree.NewG(treeDegree, func(a, b sizedSpan) bool {
			return a.size < b.size || a.size == b.size && a.span.getStart() < b.span.getStart()
		})
	}
	if invariants.Enabled {
		a.granuleBytes = os.Getpagesize()
	}
	return a
}

// Allocate returns a slice with arbitrary content, whose length and capacity are size, which is positive. Like the Go
// runtime, it ends the process if the kernel has no memory.
func (a *Arena) Allocate(size int) []byte {
	if a == nil {
		return make([]byte, size)
	}
	return a.allocateSpan(size, a.granuleBytes)
}

// AllocateAligned is Allocate for an address that is a multiple of DirectAlignment.
func (a *Arena) AllocateAligned(size int) []byte {
	if a == nil {
		return span(make([]byte, size+DirectAlignment)).alignStart(DirectAlignment)[:size:size]
	}
	return a.allocateSpan(size, max(DirectAlignment, a.granuleBytes))
}

func (a *Arena) allocateSpan(size, alignment int) []byte {
	spanBytes := roundUp(size, a.granuleBytes)
	neededBytes := spanBytes + alignment - a.granuleBytes
	a.mutex.Lock()
	defer a.mutex.Unlock()
	source := a.findSpanLocked(denseZone, sizedSpan{size: neededBytes})
	if source == nil {
		source = a.findSpanLocked(overflowZone, sizedSpan{size: neededBytes})
	}
	if source == nil {
		var err error
		if source, err = a.mapRegionLocked(neededBytes); err != nil {
			panic(err)
		}
	} else {
		a.removeSpanLocked(source)
	}
	aligned := source.alignStart(alignment)
	a.insertSpanLocked(source[:len(source)-len(aligned)])
	a.insertSpanLocked(aligned[spanBytes:])
	allocated := aligned[:size:size]
	for page := allocated.getStart() / hugePageBytes; page*hugePageBytes < allocated.getEnd(); page++ {
		a.touchedPages[page] = struct{}{}
	}
	a.usedBytes += int64(spanBytes)
	return allocated
}

// findSpanLocked returns the first free span of zone from bound on, or nil.
func (a *Arena) findSpanLocked(zone int, bound sizedSpan) (free span) {
	a.spansBySize[zone].AscendGreaterOrEqual(bound, func(found sizedSpan) bool {
		free = found.span
		return false
	})
	return free
}

// ReserveAddresses maps address space for expectedBytes and a margin, so that allocations of that much make no system call.
// It takes no physical memory.
func (a *Arena) ReserveAddresses(expectedBytes int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	region, err := a.mapRegionLocked(int(min(expectedBytes, maxReservedBytes)) + minRegionBytes)
	a.insertSpanLocked(region)
	return err
}

func (a *Arena) mapRegionLocked(minBytes int) (span, error) {
	size := roundUp(max(minBytes, minRegionBytes), hugePageBytes)
	region, err := unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of memory: %w", size, err)
	}
	a.regions = append(a.regions, region)
	a.adviseRegionLocked(len(a.regions) - 1)
	return span(region).alignStart(hugePageBytes)[:size], nil
}

func (a *Arena) insertSpanLocked(free span) {
	if len(free) > 0 {
		a.spansByAddress.ReplaceOrInsert(free)
		a.spansBySize[a.findZone(free)].ReplaceOrInsert(sizedSpan{len(free), free})
	}
}

func (a *Arena) removeSpanLocked(free span) {
	a.spansByAddress.Delete(free)
	a.spansBySize[a.findZone(free)].Delete(sizedSpan{len(free), free})
}

// Free takes a slice with the address and the capacity of an allocation, or without capacity. A nil Arena clears it, so
// that a later use does not find the old content.
func (a *Arena) Free(allocated []byte) {
	if a == nil || cap(allocated) == 0 {
		clear(allocated[:cap(allocated)])
		return
	}
	freed := span(unsafe.Slice(unsafe.SliceData(allocated), roundUp(cap(allocated), a.granuleBytes)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes -= int64(len(freed))
	a.recordNewGap()
	if invariants.Enabled {
		retireSpan(freed)
		return
	}
	// previous is the last free span that starts before the end of freed.
	var previous, next span
	a.spansByAddress.DescendLessOrEqual(unsafe.Slice(&freed[len(freed)-1], 1), func(found span) bool {
		previous = found
		return false
	})
	if previous.getEnd() > freed.getStart() {
		panic(fmt.Sprintf("offheap: the %d bytes at %#x are already free", len(freed), freed.getStart()))
	}
	a.spansByAddress.AscendGreaterOrEqual(freed, func(found span) bool {
		next = found
		return false
	})
	if next.getStart() == freed.getEnd() {
		a.removeSpanLocked(next)
		freed = unsafe.Slice(&freed[0], len(freed)+len(next))
	}
	if previous.getEnd() == freed.getStart() {
		a.removeSpanLocked(previous)
		freed = unsafe.Slice(&previous[0], len(previous)+len(freed))
	}
	a.insertSpanLocked(freed)
}

// retireSpan makes every later access to freed a fault, including that of a second Free. Its addresses are never reused.
func retireSpan(freed span) {
	freed[0] = 0
	releasePages(freed)
	if err := unix.Mprotect(freed, unix.PROT_NONE); err != nil {
		panic(fmt.Sprintf("offheap: protect %d bytes: %v", len(freed), err))
	}
}

// GetUsedBytes returns the size of the allocations that have not been freed.
func (a *Arena) GetUsedBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usedBytes
}

// Close frees every allocation. No other call may be in progress or follow.
func (a *Arena) Close() (err error) {
	for _, region := range a.regions {
		err = cmp.Or(err, unix.Munmap(region))
	}
	a.regions = nil
	return err
}
