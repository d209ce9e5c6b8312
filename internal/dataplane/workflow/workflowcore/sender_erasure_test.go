package workflowcore

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// receiveFromSenders gives workflow "a" a message of each of the workflows 0 to senderCount-1.
func (f *fixture) receiveFromSenders(senderCount int) {
	for index := range senderCount {
		f.expectCode(f.invokeMethod(MethodTransfer, &wire.TransferRequest{
			Type: testType, Id: "a", SenderType: "sender", SenderId: fmt.Sprint(index), TableId: 1,
			Messages: []*wire.StoredMessage{{Method: "method", Version: 7}},
		}), wire.Code_CODE_OK)
	}
}

// answerErasures fails the requests for failingID, and returns the set of the other workflows that were asked.
func (f *fixture) answerErasures(failingID string) map[string]bool {
	erasedIDs := map[string]bool{}
	for f.advanceTime(0); len(f.transfers) > 0; f.advanceTime(0) {
		sent, response := f.transfers[0], &wire.TransferResponse{}
		f.transfers = f.transfers[1:]
		testutil.RequireEqual(f.T, fmt.Sprint(sent.request.IsErasure, sent.request.Type, "/", sent.request.SenderType, "/", sent.request.SenderId), "truesender/test/a")
		if sent.request.Id == failingID {
			response.Error = "unavailable"
		} else {
			erasedIDs[sent.request.Id] = true
		}
		f.service.FinishTransfer(sent.id, response)
	}
	return erasedIDs
}

func TestPurgeAsksEverySenderUntilItHasErased(t *testing.T) {
	for _, senderCount := range []int{1, maintenance.MaxListedSenders, 2*maintenance.MaxListedSenders + 1} {
		f := newFixture(t)
		f.receiveFromSenders(senderCount)
		f.startPurge("a")
		f.primary.Commit()
		f.failOver(false)
		testutil.RequireValue(t, "the count of erased senders", len(f.answerErasures("0")), senderCount-1)
		f.advanceTime(maintenance.ErasureRetryDelay)
		testutil.RequireValue(t, "the count of repeated requests", len(f.transfers), 1)
		f.transfers = nil
		f.advanceTime(outbox.TransferTimeout + 2*maintenance.ErasureRetryDelay)
		testutil.RequireValue(t, "whether the request was repeated after its timeout", f.answerErasures("")["0"], true)
		f.failOver(false)
		testutil.RequireValue(t, "the count of requests of the next primary", len(f.answerErasures("")), 0)
	}
}

// rangeDeletionRecorder collects the range deletions of proposed batches.
type rangeDeletionRecorder struct {
	partition.Primary
	deleted keys.RangeSet
}

func (r *rangeDeletionRecorder) Propose(batch partition.Batch, done partition.Completion) {
	for rest := batch; len(rest) > 0; {
		var mutation partition.Mutation
		if mutation, rest = rest.SplitFirst(); mutation.Operation == partition.OperationDeleteRange {
			r.deleted = r.deleted.Add(keys.Range{Start: mutation.Key, End: mutation.Value})
		}
	}
	r.Primary.Propose(batch, done)
}

func TestSenderErasesPendingMessagesAtTheirDelivery(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	state := f.getRecords()
	recorder := &rangeDeletionRecorder{Primary: f.primary}
	state.Primary = recorder
	message := &keelsonv1.Effect{WorkflowType: testType, WorkflowId: "a", Method: "method"}
	f.runCall("b", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{message, message, message}})
	acceptMessage := func() {
		f.service.FinishTransfer(f.transfers[len(f.transfers)-1].id, &wire.TransferResponse{AcceptedCount: 1})
		f.advanceTime(0)
	}
	listErased := func() (sequences []uint64) {
		key := record.OutboxKey{
			Sender:      record.Key{Type: testType, ID: "b"},
			Destination: record.PoolKey{Kind: record.PoolOfTransfers, Name: testType}, DestinationID: "a",
		}
		for sequence := range uint64(5) {
			if recorder.deleted.Contains(state.MakeEffectKey(key, sequence)) {
				sequences = append(sequences, sequence)
			}
		}
		return sequences
	}
	acceptMessage()
	erasure := &wire.TransferRequest{Type: testType, Id: "b", SenderType: testType, SenderId: "a", TableId: 1, IsErasure: true}
	f.expectCode(f.invokeMethod(MethodTransfer, erasure), wire.Code_CODE_OK)
	testutil.RequireEqual(t, fmt.Sprint(listErased()), "[0 3 4]")
	acceptMessage()
	testutil.RequireValue(t, "the count of messages in the last transfer", len(f.transfers[len(f.transfers)-1].request.Messages), 1)
	acceptMessage()
	testutil.RequireEqual(t, fmt.Sprint(listErased()), "[0 1 2 3 4]")
}
