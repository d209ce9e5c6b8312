package fairshare

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestLightTableBecomesHeavyWithinTheWindow(t *testing.T) {
	const windowAmount = 1000
	var tracker Tracker
	testutil.RequireValue(t, "whether the first table is light", tracker.IsLight(1), false)
	for range 100 * windowAmount {
		tracker.AddUsage(1, 1, windowAmount)
	}
	testutil.RequireValue(t, "whether the only table is light", tracker.IsLight(1), false)
	amount := 0
	for ; tracker.IsLight(2); amount++ {
		tracker.AddUsage(2, 1, windowAmount)
	}
	if amount < windowAmount/8 || amount > windowAmount/2 {
		t.Fatalf("the second table was light for an amount of %d in a window of %d", amount, windowAmount)
	}
	for range 20 * windowAmount {
		tracker.AddUsage(2, 1, windowAmount)
	}
	testutil.RequireValue(t, "whether the idle table is light", tracker.IsLight(1), true)
	testutil.RequireValue(t, "the count of remembered tables", len(tracker.tables), 1)
}
