package workflow

import (
	"testing"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestReplacedSubscriptionIsRefusedUntilOneFollowsAGap(t *testing.T) {
	var served servedSubscriptions
	for index, test := range []struct {
		table, gap     string
		subscriptionID uint64
		isAccepted     bool
	}{
		{"a", "", 1, true},
		{"a", "", 0, true},
		{"b", "", 2, true},
		{"a", "", 3, false},
		{"a", "", 3, false},
		{"a", "", 4, true},
		{"a", "", 3, false},
		{"a", "", 5, false},
		{"b", "lost", 2, true},
		{"b", "", 6, true},
	} {
		err := served.checkDelivery(&keelsonv1.Delivery{Table: test.table, SubscriptionId: test.subscriptionID, Gap: test.gap})
		if (err == nil) != test.isAccepted {
			t.Errorf("delivery %d, %+v, has the error %v", index, test, err)
		}
	}
}
