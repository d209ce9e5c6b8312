package scheduler

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestRateControllerFollowsDurationOfReconfigurations(t *testing.T) {
	const nodeCount, minRate, fastDuration = 1600, 1600 / nodesPerMinRate, 20 * time.Millisecond
	var rateController changeRateController
	now := time.Second
	// runSecond starts up to demand changes in each 10 ms, and returns their number.
	runSecond := func(demand int, duration time.Duration) (count int) {
		for range 100 {
			now += 10 * time.Millisecond
			rateController.refillCredit(now, nodeCount)
			for index := 0; index < demand && rateController.hasCredit(); index++ {
				rateController.spendCredit(now, 1)
				rateController.recordDuration(duration)
				count++
			}
		}
		return count
	}
	runSecond(1, fastDuration)
	testutil.RequireValue(t, "the rate while credit is left", rateController.rate, 2*minRate)
	if first, second := runSecond(1000, fastDuration), runSecond(1000, 3*fastDuration); first > 3*minRate || second < first*6/5 {
		t.Errorf("%d and then %d fast changes started in a second, expected at most %d and then a fifth more", first, second, 3*minRate)
	}
	runSecond(1000, 10*fastDuration)
	runSecond(1000, 10*fastDuration)
	if count := runSecond(1000, 10*fastDuration); count < minRate-1 || count > minRate+1 {
		t.Errorf("%d slow changes started in a second, expected %d", count, minRate)
	}
	rateController.refillCredit(now+rateResetDelay, nodeCount)
	testutil.RequireValue(t, "the rate after a pause", rateController.rate, 2*minRate)
}
