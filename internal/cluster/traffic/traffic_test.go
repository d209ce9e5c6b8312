package traffic

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s is %g, expected %g within %g", name, actual, expected, tolerance)
	}
}

func TestSummaryFindsHotKeyAmongManyAndAddsNodes(t *testing.T) {
	const sampleCount = 30_000
	hotKey := "x" + strings.Repeat("é", 500)
	var samplers [2]Sampler
	for index := range 2 * sampleCount {
		request := &wire.Request{Partition: uint64(id.MakePartition(1, uint32(index%50))), Get: &keelsonv1.GetRequest{PartitionKey: fmt.Sprint(index)}}
		latency := time.Millisecond
		if index%40 == 1 {
			request.Partition, request.Get.PartitionKey, latency = uint64(id.MakePartition(2, 7)), hotKey, time.Second
		}
		samplers[index%2].AddSample(request, latency)
	}
	reports := []NodeReport{{samplers[0].GetReport(4 * time.Second), "a"}, {samplers[1].GetReport(4 * time.Second), "b"}, {nil, "old"}}
	summary := Summarize(reports, map[id.Table]string{1: "cold", 2: "hot"}, 10)

	const totalRate = 2 * sampleCount * SampleInterval / 4
	requireNear(t, "the rate", summary.Operations[0].RequestsPerSecond, totalRate, 0.001)
	requireNear(t, "the p50", summary.Operations[0].P50Seconds, 0.001, 0.2)
	requireNear(t, "the p99", summary.Operations[0].P99Seconds, 1, 0.2)
	requireNear(t, "the rate of the first table", summary.Tables[0].RequestsPerSecond, totalRate*39/40, 0.02)
	testutil.RequireEqual(t, len(summary.Keys), 1)
	key := summary.Keys[0]
	requireNear(t, "the rate of the key", key.RequestsPerSecond, totalRate/40, 0.4)
	testutil.RequireEqual(t, fmt.Sprint(key.Table, key.Partition, key.Node, key.PartitionKey), "hot7b"+hotKey[:maxKeyBytes-1])
	testutil.RequireEqual(t, [2]uint32{summary.ReportingNodeCount, summary.RunningNodeCount}, [2]uint32{2, 3})
	testutil.RequireEqual(t, samplers[0].GetReport(8*time.Second).SizeVT(), 0)
}
