package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestEndOfPrimaryReleasesTheBudgetOfItemReads(t *testing.T) {
	const readCount = 100
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeCall("a", ""))
	sent, batch := f.takeTask(), &keelsonv1.WorkerBatch{}
	for index := range readCount {
		get := &keelsonv1.GetRequest{SortKey: fmt.Sprint(index)}
		batch.Reads = append(batch.Reads, &keelsonv1.ItemRead{Id: uint64(index + 1), TaskId: sent.Id, Get: get})
	}
	f.service.HandleWorkerBatch(1, batch)
	f.failOver(true)
	testutil.RequireValue(t, "whether the budgets are empty", f.service.IsIdle(), true)
	testutil.RequireValue(t, "the count of answered reads", len(f.readResults), readCount)
}

func TestFeedWithOnlyGapsReleasesItsRecentChanges(t *testing.T) {
	f := newFeedFixture(t)
	f.settings.FeedRetention = durationpb.New(time.Minute)
	f.startTerm(true)
	for range 100 {
		f.putValues("key=value")
		f.advanceTime(time.Second) // It asserts the invariants.
	}
	testutil.RequireValue(t, "whether the subscription has a gap", f.reported["a"].Gap != "", true)
}

func TestArrivingMessagesKeepTheirWorkflowAtItsIndexInTheQueue(t *testing.T) {
	const workflowCount, inputBytes = 12, 1 << 20
	f := newFixture(t)
	f.addWorker(1)
	f.storeMessages(workflowCount, inputBytes)
	running := f.takeTasks()
	popularID := fmt.Sprint(len(running))
	var startedIDs []string
	for len(startedIDs) < 3 {
		f.expectCode(f.submitRequest(makeSend(popularID, strings.Repeat("x", inputBytes))), wire.Code_CODE_OK)
		f.finishTask(running[0], makeState("1"))
		running = running[1:]
		for _, sent := range f.takeTasks() {
			running, startedIDs = append(running, sent), append(startedIDs, sent.WorkflowId)
		}
	}
	testutil.RequireValue(t, "the index of the first waiter among the started tasks", slices.Index(startedIDs, popularID), 0)
}
