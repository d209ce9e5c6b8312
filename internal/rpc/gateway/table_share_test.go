package gateway

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestEachTableLeavesRoomForAnother(t *testing.T) {
	const weight = wholeShare / maxConcurrentCalls
	var shares tableShares
	fillShare := func(table string) (count int) {
		for shares.acquireShare(table, weight) == nil {
			count++
		}
		return count
	}
	testutil.RequireValue(t, "the calls of the first table", fillShare("first"), 7168)
	testutil.RequireValue(t, "the calls of the second table", fillShare("second"), 896)
	for range 7168 {
		shares.releaseShare("first", weight)
	}
	testutil.RequireValue(t, "its further calls", fillShare("second"), 7168-896)
	testutil.RequireValue(t, "the count of remembered tables", len(shares.weights), 1)
}
