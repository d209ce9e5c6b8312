package workflowcore

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestLargestBatchFitsWALRecord(t *testing.T) {
	entry := &wire.Entry{Number: math.MaxUint64, Index: math.MaxUint64, Time: -1, Kind: -1, Payload: make([]byte, partition.MaxBatchBytes)}
	// The other fields of a wire.LogRecord with an entry are a few numbers.
	const recordHeaderBytes = 256
	if size := entry.SizeVT() + recordHeaderBytes; size > wal.MaxRecordSize {
		t.Fatalf("the record has %d bytes, expected at most %d", size, wal.MaxRecordSize)
	}
}

// makeFullStep returns a step with the largest write, and with effectCount effects of almost 1 MiB.
func makeFullStep(effectCount int) *keelsonv1.TaskResult {
	result := &keelsonv1.TaskResult{}
	for index := range limits.MaxMutations {
		put := &keelsonv1.Put{SortKey: fmt.Sprint(index), Value: make([]byte, limits.MaxWriteBytes/limits.MaxMutations-4)}
		result.Mutations = append(result.Mutations, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}})
	}
	for range effectCount {
		result.Effects = append(result.Effects, &keelsonv1.Effect{Sink: "sink", Payload: make([]byte, limits.MaxValueBytes-4<<10)})
	}
	return result
}

func TestOversizedEntryParksOnlyItsWorkflow(t *testing.T) {
	f := newFeedFixture(t)
	f.addWorker(1)
	workflowID := strings.Repeat("a", limits.MaxKeyBytes)
	setUp := makeState("before")
	for index := range record.MaxTimers {
		setUp.Timers = append(setUp.Timers, f.makeTimer(fmt.Sprintf("%0128d", index), time.Hour))
	}
	f.expectCode(f.runCall(workflowID, setUp), wire.Code_CODE_OK)
	oversized := makeFullStep(4)
	oversized.State, oversized.Disposition = make([]byte, limits.MaxValueBytes), keelsonv1.Disposition_DISPOSITION_COMPLETE
	f.submitRequest(makeSend(workflowID, ""))
	for range 3 {
		f.finishTask(f.waitForTask(), oversized)
	}
	description := f.describeWorkflow(workflowID)
	testutil.RequireValue(t, "the status, the state and the timer count",
		fmt.Sprintf("%v %s %d", description.Status, description.State, description.TimerCount), "WORKFLOW_STATUS_PARKED before 1000")
	testutil.RequireValue(t, "whether the error names the entry", strings.Contains(description.LastError, "the step's log entry"), true)

	// A call with a small state would leave that in the cache.
	oversized.State, oversized.Output = []byte("after"), make([]byte, limits.MaxValueBytes)
	f.expectCode(f.runCall(workflowID, oversized), wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "the state", string(f.describeWorkflow(workflowID).State), "before")
	f.expectCode(f.runCall(workflowID, makeFullStep(4)), wire.Code_CODE_OK)
}

func TestDiscardOfManyLiveWorkflowsFitsOneEntry(t *testing.T) {
	const workflowCount = 8000
	f := newFixture(t)
	f.changeConfig(func(config *Config) { config.MaxIdleActivations = workflowCount })
	f.primary.SetCold(false)
	f.addWorker(1, addRunFunction)
	for index := range workflowCount {
		f.submitRequest(makeCall(fmt.Sprintf("%01024d", index), ""))
		f.finishTask(f.takeTask(), makeState(strings.Repeat("x", 256)))
		f.takeTask()
	}
	own := f.primary.GetOwnArea().GetRange()
	f.discardRanges(keys.Range{Start: own.End, End: f.primary.GetRange().End})
	f.advanceTime(time.Second)
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
}
