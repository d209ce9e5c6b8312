package loadgen

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// recordingTarget keeps the writes of one goroutine.
type recordingTarget struct {
	*memoryTarget
	writes []*keelsonv1.WriteRequest
}

func (r *recordingTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	r.writes = append(r.writes, proto.CloneOf(request))
	return r.memoryTarget.Write(ctx, request)
}

func TestPreloadInRoundsSpreadsEveryEvent(t *testing.T) {
	for _, eventsPerWrite := range []int{1, 4, 39} {
		workload := newTrackingWorkload(Parameters{Name: "tracking", KeyCount: 39 * 39, ItemCount: 20, ValueSize: 30}, 0)
		target := &recordingTarget{memoryTarget: newMemoryTarget()}
		var roundSizes []int
		err := PreloadInRounds(t.Context(), workload, []Target{target}, KeyPassOptions{Concurrency: 1}, eventsPerWrite, func(int, int) {
			isWritten := map[string]bool{}
			for _, write := range target.writes {
				if isWritten[write.PartitionKey] || len(write.Mutations) > eventsPerWrite+1 {
					t.Fatalf("%d events in a write: one round writes too many items of %q", eventsPerWrite, write.PartitionKey)
				}
				isWritten[write.PartitionKey] = true
			}
			roundSizes, target.writes = append(roundSizes, len(target.writes)), nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if slices.Max(roundSizes) > slices.Min(roundSizes)*11/10 {
			t.Errorf("%d events in a write: the rounds have %v writes, expected equal counts", eventsPerWrite, roundSizes)
		}
		for index := range workload.KeyCount {
			items := target.items[workload.formatKey(index)]
			if expected := workload.getPreloadedEventCount(index) + 1; len(items) != expected || items[statusSortKey] == nil {
				t.Fatalf("%d events in a write: shipment %d has %d items, expected %d with the status", eventsPerWrite, index, len(items), expected)
			}
		}
	}
}

func TestConditionalOwnerWritesOnlyItsShipments(t *testing.T) {
	workload := newTrackingWorkload(Parameters{
		Name: "tracking", KeyCount: 30, ItemCount: 2, ValueSize: 30, Conditional: true, OwnerIndex: 1, OwnerCount: 3, Epoch: time.Now().Add(time.Hour),
	}, 0.8)
	target := &recordingTarget{memoryTarget: newMemoryTarget()}
	if err := Preload(t.Context(), workload, []Target{target.memoryTarget}, KeyPassOptions{Concurrency: 1}); err != nil {
		t.Fatal(err)
	}
	if err := executeAndVerify(t.Context(), workload, target, 500); err != nil {
		t.Fatal(err)
	}
	requestIDs, writtenKeys := map[string]bool{}, map[string]bool{}
	for _, write := range target.writes {
		if write.RequestId == "" || requestIDs[write.RequestId] || len(write.Conditions) != 1 {
			t.Fatalf("write %v lacks a new request ID or a condition", write)
		}
		requestIDs[write.RequestId], writtenKeys[write.PartitionKey] = true, true
	}
	for index := range workload.KeyCount {
		if isWritten := writtenKeys[workload.formatKey(index)]; isWritten != (index%3 == 1) {
			t.Errorf("owner 1 of 3: shipment %d has written = %v", index, isWritten)
		}
	}
	target.failConditions = true
	if err := executeAndVerify(t.Context(), workload, target, 500); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("with failing conditions: got error %v, expected a wrong answer", err)
	}
}

func TestStopEndsOpenLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newMemoryTarget()
		workload := preloadWorkload(t, "tracking", target)
		var stop atomic.Bool
		time.AfterFunc(3*time.Second, func() { stop.Store(true) })
		result, err := Run(t.Context(), workload, []Target{target}, Options{Rate: 100, Duration: time.Hour, Stop: &stop})
		if err != nil {
			t.Fatal(err)
		}
		if count := result.Summarize().SuccessCount; count < 150 || count > 450 {
			t.Errorf("%d operations ran, expected about 300", count)
		}
	})
}
