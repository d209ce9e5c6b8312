package nodeserver

import (
	"slices"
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

func TestOneReadIsDividedAmongShardsAndShedRequests(t *testing.T) {
	s := newLoadSimulation()
	s.shares.loadShare(1)
	makeGet := func(shardIndex int) *clientRequest {
		return &clientRequest{
			runner: s.node.shards[shardIndex], arrivalTime: s.now, byteCount: requestOverheadBytes,
			request: &wire.Request{Partition: uint64(id.MakePartition(1, 0)), Get: &keelsonv1.GetRequest{}},
		}
	}
	s.submitRequests([]*clientRequest{makeGet(1), makeGet(3)})
	s.now += 2 * maxQueueDelay
	var requests []*clientRequest
	var byShard [minShardCount][]*clientRequest
	for _, shardIndex := range []int{2, 1, 0, 3, 1, 2, 3, 0, 1} {
		requests = append(requests, makeGet(shardIndex))
		byShard[shardIndex] = append(byShard[shardIndex], requests[len(requests)-1])
	}
	testutil.RequireValue(t, "whether the delayed shards have shed theirs",
		slices.Equal(s.submitRequests(requests), slices.Concat(byShard[1], byShard[3])), true)
	for _, shardIndex := range []int{0, 2} {
		testutil.RequireValue(t, "whether another shard has queued its own in order",
			slices.Equal(s.node.shards[shardIndex].queue.occupied[0].requests, byShard[shardIndex]), true)
	}
}
