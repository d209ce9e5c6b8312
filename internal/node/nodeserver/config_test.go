package nodeserver

import (
	"fmt"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestDefaultMemoryFollowsTheCgroupLimit(t *testing.T) {
	getNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, test := range map[string]struct {
		getCgroupLimit memlimit.Provider
		systemBytes    uint64
		expectedBytes  int64
	}{
		"no limit":               {getNoLimit, 64 << 30, 2 << 30},
		"a small machine":        {getNoLimit, 1 << 30, 768 << 20},
		"a small limit":          {memlimit.Limit(320 << 20), 64 << 30, 240 << 20},
		"a large limit":          {memlimit.Limit(32 << 30), 64 << 30, 24 << 30},
		"a limit above the RAM":  {memlimit.Limit(32 << 30), 4 << 30, 3 << 30},
		"a limit below the need": {memlimit.Limit(32 << 20), 64 << 30, minMemoryBytes},
	} {
		actualBytes := deriveMemoryBytes(test.getCgroupLimit, memlimit.Limit(test.systemBytes))
		testutil.RequireValue(t, "the budget with "+name, actualBytes, test.expectedBytes)
	}
}

// checkResidentBytes adds the measured size of the executable's pages and of the collector's overshoot to the budget.
func checkResidentBytes(memoryBytes int64) error {
	const executableBytes, overshootBytes = 34 << 20, 4 << 20
	config := Config{MemoryBytes: memoryBytes}
	if residentBytes := config.getMemoryBudget().TotalBytes + executableBytes + overshootBytes; residentBytes > memoryBytes {
		return fmt.Errorf("a node with a budget of %d bytes can have %d resident bytes", memoryBytes, residentBytes)
	}
	return nil
}

func TestMemoryBudgetCoversTheExecutable(t *testing.T) {
	for memoryBytes := int64(96 << 20); memoryBytes <= 1<<30; memoryBytes += 8 << 20 {
		testutil.RequireNoError(t, checkResidentBytes(memoryBytes))
	}
}

func TestSmallestMemoryBudgetCoversTheExecutable(t *testing.T) {
	knownbug.ExpectFailure(t, checkResidentBytes(minMemoryBytes))
}

// checkHeapBytes takes a measured size of the live heap. The buffers of connections, the WAL and the flushes make up most of it.
func checkHeapBytes(memoryBytes, liveBytes int64) error {
	config := Config{MemoryBytes: memoryBytes}
	if budget := config.getMemoryBudget(); liveBytes > budget.TotalBytes-budget.ArenaBytes {
		return fmt.Errorf("a budget of %d bytes leaves %d bytes to a live heap of %d", memoryBytes, budget.TotalBytes-budget.ArenaBytes, liveBytes)
	}
	return nil
}

func TestSmallBudgetCoversHeapOfLargeValues(t *testing.T) {
	const liveBytesOfWrites, liveBytesOfSteps = 78 << 20, 57 << 20
	knownbug.ExpectFailure(t, checkHeapBytes(160<<20, liveBytesOfWrites))
	knownbug.ExpectFailure(t, checkHeapBytes(128<<20, liveBytesOfSteps))
}

func TestSmallBudgetLeavesRoomForGarbage(t *testing.T) {
	config := Config{MemoryBytes: 128 << 20}
	if garbageBytes := config.getMemoryBudget().GarbageBytes; garbageBytes < 4<<20 {
		t.Errorf("a budget of 128 MiB allows %d bytes of garbage, expected at least 4 MiB", garbageBytes)
	}
}
