package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestTurnLimitFollowsRequestDuration(t *testing.T) {
	var queue requestQueue
	var slice timeSlice
	source := new(tableShare).getQueue(flowOrdinary, 0)
	for _, phase := range []struct {
		requestDuration time.Duration
		sliceCount      int
		expectedCount   int
	}{
		{2 * time.Microsecond, 7, maxRequestsPerSlice},
		{100 * time.Microsecond, 2, 10},
		{5 * time.Millisecond, 2, 1},
		{2 * time.Microsecond, 7, maxRequestsPerSlice},
	} {
		var requestCount int
		for range phase.sliceCount {
			for len(source.requests) < 2*maxRequestsPerSlice {
				queue.addRequest(&clientRequest{dispatchState: dispatchState{queue: source}})
			}
			queue.takeSlice(&slice, 0, cycleLimit{})
			requestCount = len(slice.requests)
			slice.duration = time.Duration(requestCount) * phase.requestDuration
			source.chargeSlice(&slice, cycleLimit{})
		}
		testutil.RequireValue(t, "the size of a time slice with requests of "+phase.requestDuration.String(), requestCount, phase.expectedCount)
	}
}
