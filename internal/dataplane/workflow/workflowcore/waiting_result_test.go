package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makeLargeResult returns a result of 1 MiB whose effect needs the load of an outbox.
func makeLargeResult() *keelsonv1.TaskResult {
	return &keelsonv1.TaskResult{State: make([]byte, 1<<20), Effects: []*keelsonv1.Effect{{Sink: "sink"}}}
}

// finishWithPendingLoads answers every task with a large result, and finishes no load.
func (f *fixture) finishWithPendingLoads() {
	tasks := f.takeTasks()
	f.delaysLoads = true
	for _, sent := range tasks {
		f.finishTask(sent, makeLargeResult())
	}
	f.delaysLoads = false
}

func TestResultsOfCallsThatWaitForLoadsAreBounded(t *testing.T) {
	const callCount, expectedWaitingCount = 20, 8
	f := newFixture(t)
	f.addWorker(1)
	var replies []*reply
	for index := range callCount {
		replies = append(replies, f.submitRequest(makeCall(fmt.Sprint(index), "")))
	}
	f.finishWithPendingLoads()
	testutil.RequireValue(t, "the count of waiting results", f.primary.CountLoads(), expectedWaitingCount)
	f.finishLoads()
	f.advanceTime(0)
	counts := map[wire.Code]int{}
	for _, answered := range replies {
		counts[answered.Code]++
	}
	testutil.RequireValue(t, "the count of committed calls", counts[wire.Code_CODE_OK], expectedWaitingCount)
	testutil.RequireValue(t, "the count of shed calls", counts[wire.Code_CODE_OVERLOADED], callCount-expectedWaitingCount)
	f.expectCode(f.runCall("later", makeLargeResult()), wire.Code_CODE_OK)
}

func TestMessageWhoseResultWasDiscardedRunsAgain(t *testing.T) {
	const messageCount = 20
	f := newFixture(t)
	f.addWorker(1)
	for index := range messageCount {
		f.expectCode(f.submitRequest(makeSend(fmt.Sprint(index), "")), wire.Code_CODE_OK)
	}
	f.finishWithPendingLoads()
	testutil.RequireValue(t, "the count of waiting results", f.primary.CountLoads(), 8)
	for f.primary.CountLoads() > 0 {
		f.primary.FinishLoad(0, &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE, Message: "the key range is damaged"})
	}
	f.expectCode(f.runCall("intact", makeLargeResult()), wire.Code_CODE_OK)
	for range 3 {
		f.advanceTime(dispatch.SweepInterval)
		f.finishWithPendingLoads()
		f.finishLoads()
	}
	f.advanceTime(dispatch.SweepInterval)
	testutil.RequireValue(t, "the count of further tasks", len(f.tasks), 0)
	testutil.RequireValue(t, "the count of steps", f.service.GetStats().Steps, messageCount+1)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)
}

// maxUnappliedResults is the number of results of 1 MB with which a partition exceeds its memory limit.
const maxUnappliedResults = 17

func TestResultsThatWaitForReplicationAreBounded(t *testing.T) {
	const messageCount = 100
	f := newFixture(t)
	f.primary.SetCold(false)
	f.addWorker(1)
	f.storeMessages(messageCount, 0)
	for _, sent := range f.takeTasks() {
		f.finishTask(sent, &keelsonv1.TaskResult{State: make([]byte, 1_000_000)})
	}
	testutil.RequireValue(t, "the count of uncommitted steps", f.service.GetStats().Steps, maxUnappliedResults)
	f.advanceTime(dispatch.SweepInterval)
	tasks := f.takeTasks()
	testutil.RequireValue(t, "the count of concurrent repetitions", len(tasks), dispatch.MaxBudgetBytes/1_000_000+1)
	for ; len(tasks) > 0; tasks = append(tasks[1:], f.takeTasks()...) {
		f.finishTask(tasks[0], &keelsonv1.TaskResult{State: make([]byte, 1_000_000)})
	}
	testutil.RequireValue(t, "the count of steps", f.service.GetStats().Steps, messageCount)
	testutil.RequireValue(t, "the count of failed steps", f.service.GetStats().FailedSteps, 0)
}

func TestOutputsOfSinksAreBounded(t *testing.T) {
	const requestCount = 40
	for _, isCold := range []bool{false, true} {
		f := newRequestFixture(t, slices.Repeat([]string{"sink"}, requestCount)...)
		f.primary.SetCold(isCold)
		f.advanceTime(0)
		finishAttempts := func() {
			deliveries := f.deliveries
			f.deliveries, f.delaysLoads = nil, true
			for _, sent := range deliveries {
				f.finishAttempt(sent, makeOutput(strings.Repeat("x", 1_000_000)))
			}
			f.delaysLoads = false
		}
		finishAttempts()
		if count := f.primary.CountLoads() + int(f.service.GetStats().DeliveredEffects); count > maxUnappliedResults+1 {
			t.Fatalf("isCold is %v, and %d outputs are in memory, expected at most %d", isCold, count, maxUnappliedResults+1)
		}
		for range requestCount / 2 {
			f.advanceTime(dispatch.SweepInterval)
			finishAttempts()
		}
		testutil.RequireValue(t, "the count of stored outputs", f.service.GetStats().DeliveredEffects, requestCount)
		testutil.RequireValue(t, "the count of failures", f.service.GetStats().FailedDeliveries, 0)
	}
}

func TestWaitingResultDoesNotAliasItsFrame(t *testing.T) {
	for _, resultCount := range []int{1, 2} {
		f := newFixture(t)
		f.addWorker(1)
		f.submitRequest(makeCall("a", ""))
		sent := f.takeTask()
		f.delaysLoads = true
		for range resultCount {
			increment := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: "counter", Delta: 1}}}
			frame, err := (&keelsonv1.TaskResult{State: []byte("state"), Mutations: []*keelsonv1.Mutation{increment}}).MarshalVT()
			testutil.RequireNoError(t, err)
			result := &keelsonv1.TaskResult{}
			testutil.RequireNoError(t, result.UnmarshalVTUnsafe(frame))
			f.finishTask(sent, result)
			clear(frame)
		}
		f.primary.FinishLoad(resultCount-1, nil)
		f.delaysLoads = false
		f.expectState("a", "state", 1)
		f.primary.SetCold(false)
		_, found := f.primary.Get(append(f.getRecords().MakeIDPrefix("a", keys.KindItem), "counter"...))
		testutil.RequireValue(t, "the existence of the item", found, true)
	}
}
