package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestLongestHoldIsKeptForOneToTwoWindows(t *testing.T) {
	var holds holdStatistics
	holds.recordHold(59*time.Second, 4*time.Millisecond)
	holds.recordHold(119*time.Second, time.Millisecond)
	testutil.RequireValue(t, "the longest hold after 60 s", max(holds.longest, holds.previousLongest), 4*time.Millisecond)
	holds.advanceWindow(120 * time.Second)
	testutil.RequireValue(t, "the longest hold after 61 s", max(holds.longest, holds.previousLongest), time.Millisecond)
	holds.recordHold(121*time.Second, 2*time.Second)
	holds.advanceWindow(time.Hour)
	testutil.RequireValue(t, "the longest hold after an idle hour", max(holds.longest, holds.previousLongest), 0)
	testutil.RequireValue(t, "the bucket counts", holds.counts, [len(holdBounds) + 1]uint64{5: 1, 8: 1, len(holdBounds): 1})
}
