package workflowcore

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// discardOwnRecords proposes the deletion of the workflow records of the partition that belong to no workflow.
func (f *fixture) discardOwnRecords() {
	discarded := f.primary.GetOwnArea().GetRange()
	discarded.Start = keys.AppendPartitionPrefix(nil, f.primary.GetOwnArea(), 'a')
	f.discardRanges(discarded)
}

// listIndexRows returns the keys and values of the schedule and the listing.
func (f *fixture) listIndexRows() (rows []string) {
	f.primary.SetCold(false)
	defer f.primary.SetCold(true)
	prefix := keys.AppendPartitionPrefix(nil, f.primary.GetOwnArea(), record.KindSchedule)
	indexes := keys.Range{Start: prefix, End: keys.AppendPartitionPrefix(nil, f.primary.GetOwnArea(), record.KindListing+1)}
	partition.AssertLoaded(f.primary.GetCommitted().TryScan(partition.Query{Range: indexes}, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return true
	}))
	return rows
}

func TestDiscardedScheduleAndListingAreRebuilt(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		f := newFixture(t)
		f.addWorker(1)
		const workflowCount = 100
		for index := range workflowCount {
			result := makeState("state")
			if index%2 == 0 {
				result.Timers = []*keelsonv1.TimerChange{f.makeTimer("timer", time.Minute)}
				result.Effects = []*keelsonv1.Effect{{Sink: "sink", Payload: bytes.Repeat([]byte{1}, 20<<10)}}
			}
			f.runCall(strconv.Itoa(index), result)
		}
		f.service.RemoveWorker(1)
		f.expectCode(f.submitRequest(makeSend("waiting", "message")), wire.Code_CODE_OK)
		f.advanceTime(time.Second)
		expected := f.listIndexRows()
		f.discardOwnRecords()
		if failsOver {
			f.failOver(true)
		}
		f.advanceTime(time.Second)
		if actual := f.listIndexRows(); !slices.Equal(actual, expected) {
			t.Fatalf("the indexes have %d rows after the discard, expected the %d earlier ones", len(actual), len(expected))
		}
		f.deliveries = nil
		f.addWorker(2)
		f.advanceTime(15 * time.Second)
		testutil.RequireValue(t, "the number of deliveries", len(f.deliveries), workflowCount/2)
		f.advanceTime(45 * time.Second)
		timerCount := len(slices.DeleteFunc(f.tasks, func(sent sentTask) bool { return string(sent.Input) != "timer" }))
		testutil.RequireValue(t, "the number of timers that ran", timerCount, workflowCount/2)
	}
}

func TestActivationNumbersRiseAcrossDiscards(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	var highest uint64
	for round := range 6 {
		for index := range 5 * activation.IndexedBlockSize {
			f.submitRequest(makeCall(strconv.Itoa(index), ""))
			sent := f.takeTask()
			if sent.ActivationNumber <= highest {
				t.Fatalf("activation number %d follows %d after %d discards", sent.ActivationNumber, highest, round)
			}
			highest = sent.ActivationNumber
			f.finishTask(sent, &keelsonv1.TaskResult{})
		}
		f.failOver(true)
		f.runCall("0", &keelsonv1.TaskResult{})
		if round%3 != 0 {
			// This primary has not read the counters.
			f.failOver(true)
		}
		f.discardOwnRecords()
		f.failOver(true)
	}
}
