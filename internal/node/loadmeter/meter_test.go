package loadmeter

import (
	"math"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func requireNear(t *testing.T, description string, actual float32, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > 0.01*expected {
		t.Errorf("%s is %v, expected %v", description, actual, expected)
	}
}

func TestLongCyclesRaiseQueueDelayButNotBusyShare(t *testing.T) {
	for _, cycle := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		meter := Meter{ThreadCount: 2}
		for range time.Second / cycle {
			meter.RecordBusyTime(cycle)
		}
		report := meter.GetReport(time.Second, nil)
		requireNear(t, "the busy share", report.BusyShare, 0.5)
		testutil.RequireValue(t, "the queue delay", time.Duration(report.QueueDelay), cycle/4)
		requireNear(t, "the busy share after an idle second", meter.GetReport(2*time.Second, nil).BusyShare, 0.5*decay/(1+decay))
	}
}

func TestRetransmissionShareIsThatOfMedianLink(t *testing.T) {
	for lossyCount, expected := range []float64{0, 0, 0.05} {
		meter := Meter{ThreadCount: 1}
		var share float32
		for second := range uint32(5) {
			// The counters wrap around. The third link is nearly idle.
			segments := map[id.Node]Segments{3: {SentCount: second}}
			for index := range 2 {
				counters := Segments{SentCount: math.MaxUint32 - 1500 + 1000*second}
				if index < lossyCount {
					counters.LostCount = 50 * second
				}
				segments[id.Node(index+1)] = counters
			}
			share = meter.GetReport(time.Duration(second+1)*time.Second, segments).RetransmissionShare
		}
		requireNear(t, "the retransmission share", share, expected)
	}
}

func TestReportListsCostliestPartitions(t *testing.T) {
	meter := Meter{ThreadCount: 1}
	for second := range 3 {
		for partition := range id.Partition(21) {
			meter.AddCost(partition, time.Duration(partition)*time.Millisecond)
		}
		meter.ForgetPartition(20)
		report := meter.GetReport(time.Duration(second+1)*time.Second, nil)
		requireNear(t, "the cost", report.Cost, 0.19)
		testutil.RequireValue(t, "the partition count", len(report.CostliestPartitions), maxReportedPartitionCount)
		for index, reported := range report.CostliestPartitions {
			testutil.RequireValue(t, "the partition", reported.Partition, uint64(19-index))
			requireNear(t, "the partition's cost", reported.Cost, float64(19-index)/1000)
		}
	}
}
