package scale

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// A call is affected by a fault if its partition's primary is a victim, and if it is in flight at the fault or
	// starts at most affectedWindow later. A longer window would dilute the calls that wait for the failover.
	affectedWindow = time.Second
	// affectedDeadline is the time within which 99.9% of the affected calls must succeed.
	affectedDeadline = 2 * time.Second
)

// AffectedCalls describes the calls that one fault affected. Their latency runs from the actual send time.
type AffectedCalls struct {
	ErrorCount int64             `json:"error_count"`
	Latency    loadgen.Histogram `json:"latency"`
}

func (c *AffectedCalls) getCount() int64 { return c.Latency.GetCount() + c.ErrorCount }

func (c *AffectedCalls) addCall(latency time.Duration, hasFailed bool) {
	if hasFailed {
		c.ErrorCount++
	} else {
		c.Latency.RecordLatency(latency)
	}
}

func (c *AffectedCalls) mergeCalls(other AffectedCalls) {
	c.ErrorCount += other.ErrorCount
	c.Latency.MergeHistogram(other.Latency)
}

func (c *AffectedCalls) formatSummary() string {
	timelyCount := c.Latency.GetCount() - c.Latency.CountAbove(affectedDeadline)
	return fmt.Sprintf("%d affected calls: %.3f%% succeeded within %v; %d errors; p50 %v, p90 %v, p99.9 %v, max %v",
		c.getCount(), 100*float64(timelyCount)/float64(c.getCount()), affectedDeadline, c.ErrorCount,
		c.Latency.GetQuantile(0.5, c.ErrorCount), c.Latency.GetQuantile(0.9, c.ErrorCount),
		c.Latency.GetQuantile(0.999, c.ErrorCount), c.Latency.GetQuantile(1, c.ErrorCount))
}

// affectedRecorder selects and records the affected calls of one generator.
type affectedRecorder struct {
	layout     client.Layout
	victims    [][]string
	faultTimes []time.Time

	mutex sync.Mutex
	calls []AffectedCalls
}

func (r *affectedRecorder) recordCall(partitionKey string, start time.Time, err error) {
	end := time.Now()
	for index, faultTime := range r.faultTimes {
		if end.Before(faultTime) || start.Sub(faultTime) > affectedWindow || !r.needsFailover(partitionKey, index) {
			continue
		}
		r.mutex.Lock()
		r.calls[index].addCall(end.Sub(start), err != nil)
		r.mutex.Unlock()
	}
}

// needsFailover reports whether the fault with the given index stops the partition's primary. It excludes a partition
// that loses its quorum to this and earlier faults, because that one must stay unavailable.
func (r *affectedRecorder) needsFailover(partitionKey string, faultIndex int) bool {
	route := r.layout.FindRoute(partitionKey)
	if !slices.Contains(r.victims[faultIndex], route.Primary) {
		return false
	}
	stopped := slices.Concat(r.victims[:faultIndex+1]...)
	survivors := slices.DeleteFunc(slices.Clone(route.Voters), func(voter string) bool { return slices.Contains(stopped, voter) })
	return 2*len(survivors) > len(route.Voters)
}

// observedTarget passes the item operations of a Target to recordCall as they end.
type observedTarget struct {
	loadgen.Target
	recordCall func(partitionKey string, start time.Time, err error)
}

func (t observedTarget) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	start := time.Now()
	response, err := t.Target.Get(ctx, request)
	t.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}

func (t observedTarget) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	start := time.Now()
	response, err := t.Target.Scan(ctx, request)
	t.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}

func (t observedTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	start := time.Now()
	response, err := t.Target.Write(ctx, request)
	t.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}
