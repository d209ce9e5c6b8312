package scale

import (
	"context"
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
		if err == nil {
			r.calls[index].Latency.RecordLatency(end.Sub(start))
		} else {
			r.calls[index].ErrorCount++
		}
		r.mutex.Unlock()
	}
}

// needsFailover reports whether the fault with the given index stops the partition's primary. It excludes a partition
// that loses its quorum to this and earlier faults, because that one must stay unavailable.
func (r *affectedRecorder) needsFailover(partitionKey string, faultIndex int) bool {
	route := r.layout.Routes[r.layout.FindPartitionIndex(partitionKey)]
	if !slices.Contains(r.victims[faultIndex], route.Primary) {
		return false
	}
	stopped := slices.Concat(r.victims[:faultIndex+1]...)
	survivors := slices.DeleteFunc(slices.Clone(route.Voters), func(voter string) bool { return slices.Contains(stopped, voter) })
	return 2*len(survivors) > len(route.Voters)
}

// observedTarget passes the item operations of a Target to an affectedRecorder.
type observedTarget struct {
	loadgen.Target
	recorder *affectedRecorder
}

func (t observedTarget) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	start := time.Now()
	response, err := t.Target.Get(ctx, request)
	t.recorder.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}

func (t observedTarget) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	start := time.Now()
	response, err := t.Target.Scan(ctx, request)
	t.recorder.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}

func (t observedTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	start := time.Now()
	response, err := t.Target.Write(ctx, request)
	t.recorder.recordCall(request.GetPartitionKey(), start, err)
	return response, err
}
