package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testRunDuration = 150 * time.Millisecond

// writePastHold applies a put to the key "a", as if every hold had ended.
func (f *fixture) writePastHold(put *keelsonv1.Mutation) {
	var batch partition.Batch
	_, err := f.items.EvaluateChanges(f.primary, f.primary.Time, &batch, "a", nil, []*keelsonv1.Mutation{put})
	testutil.RequireNoError(f, err)
	f.primary.Propose(batch, nil)
}

// putItem takes a sortKey below "m" for the range that readCounterItem scans.
func (f *fixture) putItem(sortKey string, valueBytes int) *reply {
	f.sequence++
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: make([]byte, valueBytes)}}}
	return f.submitWrite(&keelsonv1.WriteRequest{PartitionKey: "a", RequestId: fmt.Sprint(f.sequence), Mutations: []*keelsonv1.Mutation{put}})
}

// runBesideWrite runs one step that scans its items while a client writes one.
func (f *fixture) runBesideWrite(duration time.Duration) (write *reply) {
	sent := f.takeTask()
	f.readCounterItem(sent, true)
	write = f.putItem("item", 0)
	f.advanceTime(duration)
	f.finishTask(sent, makeState(string(sent.Input)))
	return write
}

// newHoldFixture returns a fixture with a running step that holds writes.
func newHoldFixture(t *testing.T) (*fixture, sentTask) {
	f := newFixture(t)
	f.addWorker(1, addResidentType, func(registration *keelsonv1.Registration) { registration.Types[1].Resident = false })
	f.submitRequest(makeSend("a", "message"))
	for range activation.MaxRunsWithoutWriteHold {
		f.runBesideWrite(testRunDuration)
	}
	sent := f.takeTask()
	f.readCounterItem(sent, true)
	return f, sent
}

func TestStepCommitsBesideSteadyWrites(t *testing.T) {
	for duration, runCount := range map[time.Duration]int{
		testRunDuration: activation.MaxRunsWithoutWriteHold + 1, activation.MaxShortRunDuration + time.Second: activation.MaxConflicts + 1,
	} {
		f := newFixture(t)
		f.addWorker(1)
		for _, input := range []string{"first", "second"} {
			f.submitRequest(makeSend("a", input))
			var write *reply
			for range runCount {
				write = f.runBesideWrite(duration)
			}
			testutil.RequireValue(t, "whether the last write has preceded the step", write.Response != nil, false)
			f.advanceTime(0)
			f.expectCode(write, wire.Code_CODE_OK)
			testutil.RequireValue(t, "the state", string(f.describeWorkflow("a").State), input)
		}
	}
}

func TestHoldDelaysOnlyConflictingWritesAndEnds(t *testing.T) {
	f, sent := newHoldFixture(t)
	held := f.putItem("item", 0)
	f.expectCode(f.putItem("unread", 0), wire.Code_CODE_OK)
	f.advanceTime(2*testRunDuration + activation.WriteHoldMargin - time.Millisecond)
	testutil.RequireValue(t, "whether the write is answered", held.Response != nil, false)
	f.advanceTime(time.Millisecond)
	f.expectCode(held, wire.Code_CODE_OK)
	f.finishTask(sent, makeState("stale"))
	testutil.RequireValue(t, "the step count", f.describeWorkflow("a").StepCount, 0)
}

func TestHeldWritesAreBoundedAndEndWithStepOrPrimary(t *testing.T) {
	for code, end := range map[wire.Code]func(*fixture){
		wire.Code_CODE_OK:          func(f *fixture) { f.service.RemoveWorker(1) },
		wire.Code_CODE_NOT_PRIMARY: func(f *fixture) { f.failOver(true) },
	} {
		f, _ := newHoldFixture(t)
		var writes []*reply
		for range kv.MaxHeldBytes / limits.MaxValueBytes {
			writes = append(writes, f.putItem("item", limits.MaxValueBytes))
		}
		f.expectCode(f.putItem("item", 0), wire.Code_CODE_OVERLOADED)
		end(f)
		f.advanceTime(0)
		for _, write := range writes {
			f.expectCode(write, code)
		}
	}
}

func TestStepOfOtherTypeWaitsForHold(t *testing.T) {
	f, sent := newHoldFixture(t)
	request := makeCall("a", "")
	request.Call.Type = residentType
	call := f.submitRequest(request)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Mutations: []*keelsonv1.Mutation{makeItemPut("value")}})
	f.advanceTime(testRunDuration)
	f.finishTask(sent, makeState("committed"))
	f.advanceTime(testRunDuration)
	f.expectCode(call, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the state", string(f.describeWorkflow("a").State), "committed")
}

func TestMessageThatIsStuckByConflictsCanBeSkipped(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeSend("a", "stuck"))
	f.submitRequest(makeSend("a", "next"))
	for range activation.MaxConflicts {
		f.expectCode(f.retryWorkflow(true), wire.Code_CODE_FAILED_PRECONDITION)
		sent := f.takeTask()
		f.readCounterItem(sent, true)
		f.writePastHold(makeItemPut("value"))
		f.finishTask(sent, makeState("stale"))
	}
	f.takeTask()
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_OK)
	f.expectCode(f.retryWorkflow(true), wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "the next input", string(f.takeTask().Input), "next")
	testutil.RequireValue(t, "the dead letter", string(f.describeWorkflow("a").DeadLetters[0].Input), "stuck")
}
