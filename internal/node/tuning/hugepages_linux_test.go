package tuning

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func readPrivateBytes(t *testing.T) int {
	t.Helper()
	process, err := procfs.Self()
	testutil.RequireNoError(t, err)
	status, err := process.NewStatus()
	testutil.RequireNoError(t, err)
	return int(status.RssAnon)
}

// collapseHugePages does at once what khugepaged does over minutes. Where the kernel refuses, khugepaged does nothing either.
func collapseHugePages() {
	const hugePageBytes = 2 << 20
	for _, piece := range hugePagePieces {
		for start := piece &^ (hugePageBytes - 1); start < piece+heapPieceBytes; start += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}

func TestReleasedMemoryDoesNotReturnAsHugePages(t *testing.T) {
	const bufferCount, bufferBytes, survivorInterval, maxGrowthBytes = 2048, 64 << 10, 32, 16 << 20
	hugePagePieces = nil
	adviseHugePages(4 * heapPieceBytes)
	buffers := make([][]byte, bufferCount)
	for index := range buffers {
		buffers[index] = make([]byte, bufferBytes)
		buffers[index][0] = 1
	}
	for index := range buffers {
		if index%survivorInterval != 0 {
			buffers[index] = nil
		}
	}
	runtime.GC()
	var releaser idleMemoryReleaser
	for range longIdleCheckCount + 1 {
		releaser.releaseIfIdle()
	}
	releasedBytes := readPrivateBytes(t)
	collapseHugePages()
	debug.FreeOSMemory()
	if growthBytes := readPrivateBytes(t) - releasedBytes; growthBytes > maxGrowthBytes {
		t.Errorf("the idle process has grown by %d MiB, expected at most %d", growthBytes>>20, maxGrowthBytes>>20)
	}
	for index := range minReleaseBytes/bufferBytes + 1 {
		buffers[index] = make([]byte, bufferBytes)
	}
	releaser.releaseIfIdle()
	runtime.KeepAlive(buffers)
	testutil.RequireValue(t, "areHugePagesEnabled after new allocations", releaser.areHugePagesEnabled, true)
}
