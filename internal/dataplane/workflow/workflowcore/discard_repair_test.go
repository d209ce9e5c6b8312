package workflowcore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (f *fixture) discardRanges(discarded ...keys.Range) {
	var batch partition.Batch
	for _, keyRange := range discarded {
		batch.DeleteRange(keyRange.Start, keyRange.End)
	}
	var proposeDiscard partition.LoadCompletion
	proposeDiscard = func(*partition.LoadError) {
		if done, isLoaded := f.service.PrepareDiscard(f.primary, discarded, discarded, &batch); isLoaded {
			f.primary.Propose(batch, done)
		} else {
			f.primary.LoadMisses(proposeDiscard)
		}
	}
	proposeDiscard(nil)
	f.primary.Commit()
}

// makeKindRange returns the records of workflowID from firstKind to lastKind.
func (f *fixture) makeKindRange(workflowID string, firstKind, lastKind keys.Kind) keys.Range {
	table := f.primary.GetID().GetTable()
	return keys.Range{Start: keys.AppendKeyPrefix(nil, table, workflowID, firstKind), End: keys.AppendKeyPrefix(nil, table, workflowID, lastKind+1)}
}

func (f *fixture) sendDelayedMessage(workflowID, input string) {
	request := makeSend(workflowID, input)
	request.Send.Delay = durationpb.New(time.Minute)
	f.expectCode(f.submitRequest(request), wire.Code_CODE_OK)
}

// runTasks finishes the tasks of the next duration, and returns their inputs.
func (f *fixture) runTasks(duration time.Duration) string {
	var inputs []string
	for end := f.now + duration; f.now < end; f.advanceTime(time.Second) {
		for _, sent := range f.takeTasks() {
			inputs = append(inputs, string(sent.Input))
			f.finishTask(sent, &keelsonv1.TaskResult{})
		}
	}
	return strings.Join(inputs, " ")
}

func TestDiscardedWorkflowIsNotListed(t *testing.T) {
	for _, failover := range []string{"none", "before", "after"} {
		t.Run(failover, func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			var discarded keys.RangeSet
			for index := range 2*record.SliceRows + 1 {
				result := makeState(strings.Repeat("x", activation.MaxCachedStateBytes+1))
				result.Timers = []*keelsonv1.TimerChange{f.makeTimer("timer", time.Second)}
				f.runCall(fmt.Sprint(index), result)
				discarded = discarded.Add(f.makeKindRange(fmt.Sprint(index), record.KindControl, record.KindDeadLetter))
			}
			f.runCall("intact", makeState("state"))
			f.service.RemoveWorker(1)
			f.expectCode(f.submitRequest(makeSend("0", "message")), wire.Code_CODE_OK)
			if failover == "before" {
				f.failOver(true)
			}
			if f.discardRanges(discarded...); failover == "after" {
				f.failOver(true)
			}
			f.advanceTime(5 * time.Second)
			testutil.RequireValue(t, "the list", f.formatList(&keelsonv1.ListRequest{}), "intact RUNNING")
			testutil.RequireValue(t, "the stuck workflows", f.formatList(&keelsonv1.ListRequest{Stuck: true}), "")
			f.expectCode(f.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: "0"}), wire.Code_CODE_NOT_FOUND)
			testutil.RequireValue(t, "whether the schedule has an entry", strings.ContainsRune(f.listKinds(), rune(record.KindSchedule)), false)
			f.advanceTime(time.Minute)
			f.expectIdle()
		})
	}
}

func TestMessagesWithoutControlRecordRunOrBecomeDeadLetters(t *testing.T) {
	for _, test := range []struct {
		isInMemory                         bool
		expectedSteps, expectedDeadLetters string
	}{{true, "first second later timer delayed", "[]"}, {false, "later timer", "[first second delayed]"}} {
		t.Run(fmt.Sprint(test.isInMemory), func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("timer", time.Minute/2)}})
			f.service.RemoveWorker(1)
			f.submitRequest(makeSend("a", "first"))
			f.submitRequest(makeSend("a", "second"))
			if f.sendDelayedMessage("a", "delayed"); !test.isInMemory {
				f.failOver(true)
			}
			f.discardRanges(f.makeKindRange("a", record.KindControl, record.KindControl))
			f.failOver(true)
			f.expectCode(f.submitRequest(makeSend("a", "later")), wire.Code_CODE_OK)
			f.addWorker(2)
			testutil.RequireValue(t, "the steps", f.runTasks(2*time.Minute), test.expectedSteps)
			description := f.describeWorkflow("a")
			var inputs []string
			for _, letter := range description.DeadLetters {
				inputs = append(inputs, string(letter.Input))
			}
			testutil.RequireValue(t, "the dead letters", fmt.Sprint(inputs), test.expectedDeadLetters)
			testutil.RequireValue(t, "the dead letter count", int(description.DeadLetterCount), len(inputs))
		})
	}
}

func TestDiscardKeepsCancelledWorkflowAndCountsItsDeadLetters(t *testing.T) {
	for _, test := range []struct {
		firstKind, lastKind keys.Kind
		expectedCount       uint64
	}{{record.KindControl, record.KindControl, 2}, {record.KindControl, record.KindInbox, 1}, {record.KindInbox, record.KindInbox, 1}, {record.KindInbox, record.KindDeadLetter, 0}} {
		t.Run(fmt.Sprintf("%c_to_%c", test.firstKind, test.lastKind), func(t *testing.T) {
			f := newFixture(t)
			f.submitRequest(makeSend("a", "message"))
			f.sendDelayedMessage("a", "delayed")
			f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
			f.discardRanges(f.makeKindRange("a", test.firstKind, test.lastKind))
			f.expectCode(f.submitRequest(makeSend("a", "later")), wire.Code_CODE_FAILED_PRECONDITION)
			f.addWorker(1, addRunFunction)
			testutil.RequireValue(t, "the steps", f.runTasks(2*time.Minute), "")
			testutil.RequireValue(t, "the list", f.formatList(&keelsonv1.ListRequest{}), "a CANCELLED")
			testutil.RequireValue(t, "the dead letter count", f.describeWorkflow("a").DeadLetterCount, test.expectedCount)
		})
	}
}

func TestResidentRunsAfterDiscardOfItsControlRecord(t *testing.T) {
	for _, isInMemory := range []bool{false, true} {
		t.Run(fmt.Sprint(isInMemory), func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1, addRunFunction)
			f.runCall("a", makeState("state"))
			f.takeTask()
			if f.service.RemoveWorker(1); !isInMemory {
				f.failOver(true)
			}
			f.discardRanges(f.makeKindRange("a", record.KindControl, record.KindControl))
			f.advanceTime(time.Minute)
			f.failOver(true)
			f.sendDelayedMessage("a", "delayed")
			f.addWorker(2, addRunFunction)
			testutil.RequireValue(t, "the kind of the task", f.takeTask().Kind, keelsonv1.TaskKind_TASK_KIND_RUN)
		})
	}
}

func TestDiscardMakesNoOtherWorkflowResident(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeState("state"))
	f.failOver(true)
	f.discardRanges(f.makeKindRange("a", record.KindControl, record.KindControl))
	f.advanceTime(time.Minute)
	f.expectIdle()
	testutil.RequireValue(t, "whether a control record or a schedule entry is stored", strings.ContainsAny(f.listKinds(), "cd"), false)
}

func TestListedResidentIsCreatedAfterDiscardOfPartition(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addRunFunction, func(registration *keelsonv1.Registration) {
		registration.Types[0].ResidentIds, registration.Types[0].ResidentTable = []string{"a"}, f.primary.GetTable().GetName()
	})
	f.addWorker(2, addRunFunction, func(registration *keelsonv1.Registration) {
		registration.Types[0].ResidentIds, registration.Types[0].ResidentTable = []string{"b"}, "other"
	})
	f.discardRanges(f.primary.GetRange())
	sent := f.takeTask()
	testutil.RequireValue(t, "the task", fmt.Sprint(sent.Kind, " ", sent.WorkflowId), "TASK_KIND_RUN a")
}

func TestEffectsWithoutOutboxAreDeliveredAfterDiscard(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Sinks = nil })
	f.runCall("a", makeSinkResult("old"))
	f.discardRanges(f.makeKindRange("a", record.KindOutbox, record.KindOutbox))
	f.runCall("a", makeSinkResult("new"))
	f.addWorker(2)
	f.expectDeliveredPayload("old")
}

// newFixtureWithDamagedItem returns a fixture in which the resident "a" runs, and its item "damaged" cannot be loaded.
func newFixtureWithDamagedItem(t *testing.T) *fixture {
	f := newFixture(t)
	f.addWorker(1, addRunFunction)
	f.runCall("a", makeState("state"))
	f.takeTask()
	f.getRecords().Primary = &damagedPrimary{Primary: f.primary}
	return f
}

func (f *fixture) expectRefusalWithoutFence(response *reply) {
	f.Helper()
	f.advanceTime(time.Minute)
	f.expectCode(response, wire.Code_CODE_UNAVAILABLE)
	testutil.RequireValue(f, "the count of cancelled tasks", len(f.cancelledIDs), 0)
	f.submitRequest(makeCall("a", ""))
	testutil.RequireValue(f, "whether the state is unchanged", bytes.Equal(f.takeTask().State, makeState("state").State), true)
}

func TestCallThatReadsDamagedItemFailsWithoutFence(t *testing.T) {
	f := newFixtureWithDamagedItem(t)
	response := f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	read := &keelsonv1.ItemRead{Id: 1, TaskId: sent.Id, Get: &keelsonv1.GetRequest{SortKey: "damaged"}}
	f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{read}})
	if f.advanceTime(time.Second); len(f.readResults) > 0 {
		testutil.RequireValue(t, "the error of the read", f.readResults[0].Error, "the key range is damaged")
		f.finishTask(sent, makeState("the handler has ignored the error"))
	}
	f.expectRefusalWithoutFence(response)
}

func TestCallWithConditionOnDamagedItemFailsWithoutFence(t *testing.T) {
	f := newFixtureWithDamagedItem(t)
	response := f.submitRequest(makeCall("a", ""))
	result := makeState("new state")
	result.Conditions = []*keelsonv1.Condition{{SortKey: "damaged"}}
	f.finishTask(f.takeTask(), result)
	f.expectRefusalWithoutFence(response)
}
