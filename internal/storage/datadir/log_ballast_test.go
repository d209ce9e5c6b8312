package datadir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestLogBallastFollowsDataAndOutlastsFullDisk(t *testing.T) {
	disk := &fixedDisk{}
	monitor := newSpaceMonitor(t.TempDir(), disk.measureUsage)
	// The reserve is 16 MiB.
	for _, step := range []struct{ availableMiB, usedMiB, heldMiB uint64 }{
		{50, 0, 0}, {50, 7, 0}, {25, 8, 0}, {50, 8, 4}, {50, 0, 0}, {50, 40, 4}, {0, 40, 4}, {0, 0, 4},
	} {
		disk.availableBytes = step.availableMiB << 20
		_, err := monitor.Check(step.usedMiB<<20, false)
		testutil.RequireNoError(t, err)
		if heldMiB := monitor.measureFile(logBallastName) >> 20; heldMiB != step.heldMiB {
			t.Fatalf("the file has %d MiB, expected %+v", heldMiB, step)
		}
	}
	var takenNames string
	takeFile := func(path string) error {
		takenNames += filepath.Base(path) + " "
		return os.Remove(path)
	}
	for _, minMiB := range []int64{5, 1, 3, 2, 2, 2, 2} {
		monitor.TakeFile(minMiB<<20, takeFile)
	}
	testutil.RequireValue(t, "the taken files", takenNames, "BALLAST-wal BALLAST-3 BALLAST-2 BALLAST-1 ")
}

func TestBallastFileFreesBlocksForItsRename(t *testing.T) {
	disk := &fixedDisk{availableBytes: 50 << 20}
	monitor := newSpaceMonitor(t.TempDir(), disk.measureUsage)
	_, err := monitor.Check(0, false)
	testutil.RequireNoError(t, err)
	isTaken := monitor.TakeFile(1, func(path string) error {
		if monitor.measureFile(filepath.Base(path)) == ballastFileSize {
			return syscall.ENOSPC
		}
		return os.Remove(path)
	})
	testutil.RequireValue(t, "whether a rename that needs blocks has succeeded", isTaken, true)
	testutil.RequireNoError(t, allocateFile(filepath.Join(monitor.directory, logBallastName), 4<<20))
	for range 10 {
		monitor.TakeFile(1, func(string) error { return syscall.ENOSPC })
	}
	testutil.RequireValue(t, "the size after renames that keep failing", monitor.measureFile(logBallastName), 4<<20-maxRenameRetryCount*renameBytes)
}
