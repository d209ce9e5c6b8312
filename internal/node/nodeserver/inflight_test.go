package nodeserver

import (
	"strconv"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRecentUnansweredRequestsOfOneTableAreBounded(t *testing.T) {
	s := newLoadSimulation()
	s.node.config.MemoryBytes = minInFlightLimit * memoryPerRequest
	submitGets := func(table id.Table) (admitted []*clientRequest) {
		s.shares.loadShare(table)
		for index := range 2 * minInFlightLimit {
			request := &clientRequest{
				runner: s.node.shards[0], arrivalTime: s.now, byteCount: requestOverheadBytes,
				request: &wire.Request{Partition: uint64(id.MakePartition(table, 0)), Get: &keelsonv1.GetRequest{PartitionKey: strconv.Itoa(index)}},
			}
			if len(s.submitRequests([]*clientRequest{request})) == 0 {
				admitted = append(admitted, request)
				s.takeRequests(request.runner, &timeSlice{}, s.now)
			}
		}
		return admitted
	}
	admitted := submitGets(1)
	testutil.RequireValue(t, "the admitted count", len(admitted), minInFlightLimit)
	testutil.RequireValue(t, "the admitted count of another table", len(submitGets(2)), minInFlightLimit)
	admitted[0].chargeResponse(&wire.Response{})
	testutil.RequireValue(t, "the admitted count after a response", len(submitGets(1)), 1)
	s.now += 2 * inFlightPeriod
	testutil.RequireValue(t, "the admitted count beside stalled requests", len(submitGets(1)), minInFlightLimit)
}
