package workerhub

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestNewDemandIsRequestedBesideManyUnmetOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unmetCount = 4 * maxRequestsPerInterval
		hub := newFakeCluster(t, 1).hubs["1"]
		requestedTypes := map[string]bool{}
		runInterval := func() []*wire.WorkerDiscoveryRequest {
			time.Sleep(discoveryInterval)
			for index := range unmetCount {
				hub.addDemand(workerDemand{workflowType: fmt.Sprint("unmet", index)})
			}
			requests := hub.takeDueDemands()
			testutil.RequireValue(t, "whether the requests are within their limit", len(requests) <= maxRequestsPerInterval, true)
			for _, request := range requests {
				requestedTypes[request.Type] = true
			}
			return requests
		}
		for range 100 {
			runInterval()
		}
		testutil.RequireValue(t, "the count of requested types", len(requestedTypes), unmetCount)
		hub.addDemand(workerDemand{workflowType: "new"})
		isNew := func(request *wire.WorkerDiscoveryRequest) bool { return request.Type == "new" }
		testutil.RequireValue(t, "whether the new type is requested", slices.ContainsFunc(runInterval(), isNew), true)
	})
}

func TestSmallClusterWaitsForAWorkerWithTheMethod(t *testing.T) {
	testutil.RequireValue(t, "isPending", newFakeCluster(t, 3).hubs["1"].DiscoverHandler("default", "type", "added"), true)
}
