package workflowcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// newBusyFixture returns a workflow with state, timers, undelivered effects and waiting messages, and the keys of all rows.
func newBusyFixture(t *testing.T) (f *fixture, rowKeys [][]byte) {
	f = newFixture(t)
	f.addWorker(1)
	result := makeState("state")
	result.Timers = []*keelsonv1.TimerChange{f.makeTimer("first", time.Second), f.makeTimer("second", 2*time.Second)}
	result.Effects = []*keelsonv1.Effect{{Sink: "sink"}, {Sink: "sink"}, {Sink: "sink"}}
	f.runCall("a", result)
	for range 3 {
		f.expectCode(f.submitRequest(makeSend("a", "message")), wire.Code_CODE_OK)
	}
	f.primary.SetCold(false)
	defer f.primary.SetCold(true)
	f.primary.GetCommitted().TryScan(partition.Query{Range: f.primary.GetRange()}, func(key, _ []byte) bool {
		rowKeys = append(rowKeys, bytes.Clone(key))
		return true
	})
	return f, rowKeys
}

// finishAllWork plays a worker whose steps set a timer once and whose sink accepts everything.
func (f *fixture) finishAllWork() {
	timers := []*keelsonv1.TimerChange{f.makeTimer("third", time.Second)}
	for range 30 {
		f.advanceTime(200 * time.Millisecond)
		tasks, deliveries := f.tasks, f.deliveries
		f.tasks = nil
		f.deliveries = nil
		for _, sent := range tasks {
			f.finishTask(sent, &keelsonv1.TaskResult{Timers: timers})
			timers = nil
		}
		for _, sent := range deliveries {
			f.finishDelivery(sent, len(sent.Effects))
		}
	}
}

func TestWorkflowContinuesAfterDiscardOfAnyRange(t *testing.T) {
	_, rowKeys := newBusyFixture(t)
	for first := range rowKeys {
		for last := first; last < len(rowKeys); last++ {
			f, rowKeys := newBusyFixture(t)
			var batch partition.Batch
			batch.DeleteRange(rowKeys[first], keys.MakeSuccessor(rowKeys[last]))
			f.primary.Propose(batch, nil)
			f.primary.Commit()
			f.failOver(true)
			f.tasks = nil
			f.deliveries = nil
			f.invokeMethod("Describe", &keelsonv1.DescribeRequest{Type: testType, Id: "a"})
			response := f.submitRequest(makeCall("a", ""))
			f.finishAllWork()
			f.expectCode(response, wire.Code_CODE_OK)
			f.runCall("a", makeState("new state"))
			state := f.getRecords()
			if description := f.describeWorkflow("a"); len(description.InboxMessages) > 0 || f.getState().Outboxes.CountOutboxes() > 0 || state.Counters.EffectCount > 3 {
				t.Fatalf("after the loss of rows %d to %d: {%v}, %d loaded outboxes and %d undelivered effects", first, last, description, f.getState().Outboxes.CountOutboxes(), state.Counters.EffectCount)
			}
		}
	}
}
