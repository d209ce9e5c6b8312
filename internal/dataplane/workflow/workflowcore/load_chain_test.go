package workflowcore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	chainLength   = 200
	chainRowBytes = 100 << 10
)

// expectFewPinnedRows completes the pending loads one at a time.
func (f *fixture) expectFewPinnedRows() {
	f.Helper()
	loadCount := 0
	for ; f.primary.CountLoads() > 0; loadCount++ {
		if f.primary.FinishLoad(0, nil); f.primary.GetLoadBytes() > 20*chainRowBytes {
			f.Fatalf("after %d loads, they hold %d bytes, expected those of a few rows", loadCount, f.primary.GetLoadBytes())
		}
	}
	testutil.RequireValue(f, "whether each row has had a load", loadCount >= chainLength, true)
}

func TestDroppedRequestsDoNotStayPinned(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeCall("b", ""))
	running := f.takeTask()
	for index := range chainLength {
		f.receiveTransfer(0, &wire.StoredMessage{
			Version: uint64(1 + index), Payload: make([]byte, chainRowBytes),
			RequestName: []byte(record.MakeRequestName(1, index)), RequestDeadline: int64(f.primary.Time) + requestTimeout.Microseconds(),
		})
	}
	testutil.RequireValue(t, "the inbox count", f.describeWorkflow("b").InboxCount, chainLength)
	f.advanceTime(requestTimeout)
	f.delaysLoads = true
	f.finishTask(running, makeState("1"))
	f.expectFewPinnedRows()
	testutil.RequireValue(t, "the inbox count", f.describeWorkflow("b").InboxCount, 0)
}

func TestResultsOfQueuedRepetitionsDoNotStayPinned(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	var repetitions []*reply
	for range 2 {
		for index := range chainLength {
			repetitions = append(repetitions, f.submitCall("a", func(call *keelsonv1.CallRequest) { call.RequestId = fmt.Sprint(index) }))
		}
	}
	for index := range chainLength {
		sent := f.takeTask()
		f.delaysLoads = index == chainLength-1
		f.finishTask(sent, &keelsonv1.TaskResult{Output: make([]byte, chainRowBytes)})
	}
	f.expectFewPinnedRows()
	f.primary.Commit()
	testutil.RequireValue(t, "whether a call is unanswered", slices.ContainsFunc(repetitions, func(r *reply) bool { return r.Response == nil }), false)
}
