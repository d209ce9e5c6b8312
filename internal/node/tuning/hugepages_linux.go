package tuning

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapPieceBytes is the size of one allocation. The runtime clears an allocation that overlaps memory used before, which
// only the first can.
const heapPieceBytes = 48 << 20

// hugePagePieces holds the start addresses of ranges of heapPieceBytes.
var hugePagePieces []uintptr

// adviseHugePages makes the kernel back the heap, up to heapBytes, with transparent huge pages where the host allows it.
// The kernel frees a killed process's memory before it closes its sockets, and with small pages that delays the
// failover by about 0.3 ms per MiB (journal/failure-detection.md). They also save a busy node a twentieth of its
// time in user space (journal/one-core-request-path.md).
//
// The runtime has no such setting, but it keeps its address ranges: allocations that touch no page map the range that
// the heap later reuses.
func adviseHugePages(heapBytes int64) {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range heapBytes/heapPieceBytes + 1 {
		hugePagePieces = append(hugePagePieces, uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, heapPieceBytes)))))
	}
	// The first piece keeps small pages until the node is busy, so that an idle node's resident size does not grow.
	advisePieces(hugePagePieces[1:], unix.MADV_HUGEPAGE)
}

// setHugePages changes the advice for all ranges of adviseHugePages. Existing huge pages remain.
func setHugePages(isEnabled bool) {
	if isEnabled {
		advisePieces(hugePagePieces, unix.MADV_HUGEPAGE)
	} else {
		advisePieces(hugePagePieces, unix.MADV_NOHUGEPAGE)
	}
}

func advisePieces(pieces []uintptr, advice uintptr) {
	for _, piece := range pieces {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, piece, heapPieceBytes, advice) // It fails if the kernel has no huge pages.
	}
}
