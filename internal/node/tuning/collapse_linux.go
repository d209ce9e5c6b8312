package tuning

import (
	"bytes"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/offheap"
)

const (
	hugePageBytes, smallPageBytes = 2 << 20, 4 << 10
	// A huge page replaces small ones if at most one in maxAbsentDivisor of them is not resident.
	maxAbsentDivisor = 8
	// One step examines up to maxExaminedCount huge pages, and ends after maxCollapseDuration.
	maxExaminedCount, maxCollapseDuration = 64, 2 * time.Millisecond
	// After a failure the kernel has no free huge page, or lacks the operation. collapseRetryCount steps are then skipped.
	collapseRetryCount = 60
)

// canCollapse respects the host's setting, which MADV_COLLAPSE ignores.
var canCollapse = sync.OnceValue(func() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize() == smallPageBytes
})

// pageCollapser moves the heap and the arena of a busy node to huge pages. Advice alone leaves the memory that was touched
// earlier to khugepaged, which by default examines 16 MiB of the whole machine in 10 s (journal/second-sync-and-one-core.md).
type pageCollapser struct {
	// nextIndex counts the huge pages of all ranges.
	nextIndex, skippedCount int
	pages                   []uintptr
}

// collapsePages performs one step.
func (c *pageCollapser) collapsePages(arena *offheap.Arena) {
	if c.skippedCount = max(c.skippedCount-1, 0); c.skippedCount > 0 || !canCollapse() {
		return
	}
	c.pages = c.pages[:0]
	for _, piece := range hugePagePieces {
		c.addRange(piece, heapPieceBytes)
	}
	c.addRange(arena.GetDenseMemory())
	deadline := time.Now().Add(maxCollapseDuration)
	for count := 0; count < min(len(c.pages), maxExaminedCount) && time.Now().Before(deadline); count++ {
		page := c.pages[c.nextIndex%len(c.pages)]
		c.nextIndex++
		if !isMostlyResident(page) {
			continue
		}
		// The call does nothing for a huge page. EINVAL is also the result for MADV_NOHUGEPAGE, and EAGAIN for a page under I/O.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE); errno == unix.ENOMEM || errno == unix.EBUSY {
			c.skippedCount = collapseRetryCount
			return
		}
	}
}

func (c *pageCollapser) addRange(start uintptr, size int) {
	for page := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); page+hugePageBytes <= start+uintptr(size); page += hugePageBytes {
		c.pages = append(c.pages, page)
	}
}

func isMostlyResident(page uintptr) bool {
	var states [hugePageBytes / smallPageBytes]byte
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, page, hugePageBytes, uintptr(unsafe.Pointer(&states)))
	return errno == 0 && bytes.Count(states[:], []byte{0}) <= len(states)/maxAbsentDivisor
}
