package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestTurnLimitFollowsRequestDuration(t *testing.T) {
	var d eventLoop
	runner := &shardRunner{}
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
			for len(runner.queue.requests) < 2*maxRequestsPerSlice {
				runner.queue.requests = append(runner.queue.requests, &clientRequest{})
			}
			requestCount = len(d.takeRequests(runner, nil))
			runner.queue.recordSlice(requestCount, time.Duration(requestCount)*phase.requestDuration)
		}
		testutil.RequireValue(t, "the size of a time slice with requests of "+phase.requestDuration.String(), requestCount, phase.expectedCount)
	}
}
