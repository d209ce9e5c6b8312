package workflowcore

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testOutboxCount = 3000

// scanMeter records the row count of the longest scan.
type scanMeter struct {
	partition.Primary
	maxRowCount int
}

func (m *scanMeter) TryScan(query partition.Query, visit func(key, value []byte) bool) (isLoaded bool) {
	rowCount := 0
	return m.Primary.TryScan(query, func(key, value []byte) bool {
		rowCount++
		m.maxRowCount = max(m.maxRowCount, rowCount)
		return visit(key, value)
	})
}

func (m *scanMeter) checkRowCount() error {
	if m.maxRowCount > testOutboxCount/2 {
		return fmt.Errorf("one scan read %d rows, expected at most %d", m.maxRowCount, testOutboxCount/2)
	}
	return nil
}

// storeFailedOutboxes gives workflow "a" testOutboxCount outboxes whose backoffs end in an hour.
func (f *fixture) storeFailedOutboxes() *scanMeter {
	state := f.getRecords()
	var batch partition.Batch
	for index := range testOutboxCount {
		key := record.OutboxKey{
			Sender:      record.Key{Type: testType, ID: "a"},
			Destination: record.PoolKey{Kind: record.PoolOfTransfers, Name: testType}, DestinationID: fmt.Sprint(index),
		}
		stored := &wire.OutboxControl{Tail: 1, FailureCount: 1, WakeTime: int64(f.primary.GetAge() + clustertime.ConvertDuration(time.Hour))}
		batch.Put(state.MakeOutboxKey(key, record.KindOutbox), f.getRecords().EncodeRecord(stored))
		batch.Put(state.MakeEffectKey(key, 0), f.getRecords().EncodeRecord(&wire.StoredMessage{Method: "method"}))
	}
	f.primary.Propose(batch, nil)
	f.primary.Commit()
	meter := &scanMeter{Primary: f.primary}
	state.Primary = meter
	return meter
}

func TestCommandsReadOutboxesInPages(t *testing.T) {
	f := newFixture(t)
	meter := f.storeFailedOutboxes()
	testutil.RequireValue(t, "the effect count", f.describeWorkflow("a").UndeliveredEffectCount, testOutboxCount)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	f.expectCode(f.retryWorkflow(false), wire.Code_CODE_OK)
	f.advanceTime(0)
	for ; len(f.transfers) > 0; f.transfers = f.transfers[1:] {
		f.service.FinishTransfer(f.transfers[0].id, &wire.TransferResponse{AcceptedCount: 1})
		f.advanceTime(0)
	}
	testutil.RequireValue(t, "the delivered effects", f.service.GetStats().DeliveredEffects, testOutboxCount)
	testutil.RequireNoError(t, meter.checkRowCount())
}

func TestPurgeReadsOutboxesInPages(t *testing.T) {
	f := newFixture(t)
	meter := f.storeFailedOutboxes()
	response := f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: "a"})
	f.advanceTime(0)
	f.expectCode(response, wire.Code_CODE_OK)
	testutil.RequireNoError(t, meter.checkRowCount())
}

// sendToManyReceivers has workflow "a" send a message to each of testOutboxCount workflows.
func (f *fixture) sendToManyReceivers() {
	f.addWorker(1)
	for first := 0; first < testOutboxCount; first += record.MaxStepChanges {
		result := &keelsonv1.TaskResult{}
		for index := range record.MaxStepChanges {
			result.Effects = append(result.Effects, &keelsonv1.Effect{WorkflowType: testType, WorkflowId: fmt.Sprint(first + index), Method: "method"})
		}
		f.runCall("a", result)
	}
}

func TestPurgeInPagesCountsConcurrentChanges(t *testing.T) {
	f := newFixture(t)
	f.sendToManyReceivers()
	f.submitRequest(makeCall("a", ""))
	step := f.takeTask()
	responses := []*reply{f.startPurge("a"), f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: "a"})}
	// Both purges have read their first page, which has the outboxes for "0" and "1".
	message := &keelsonv1.Effect{WorkflowType: testType, WorkflowId: "1", Method: "method"}
	f.finishTask(step, &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{message, message, message}})
	testutil.RequireValue(t, "the first transfer's receiver", f.transfers[0].request.Id, "0")
	f.service.FinishTransfer(f.transfers[0].id, &wire.TransferResponse{AcceptedCount: 1})
	f.finishLoads()
	f.advanceTime(0)
	var effectCount uint64
	for _, response := range responses {
		f.expectCode(response, wire.Code_CODE_OK)
		result := &keelsonv1.PurgeResponse{}
		testutil.RequireNoError(t, result.UnmarshalVT(response.Body))
		effectCount += result.UndeliveredEffectCount
	}
	testutil.RequireValue(t, "the purged effects", effectCount, testOutboxCount+2)
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 0)

	f.transfers = nil
	f.failOver(true)
	f.advanceTime(5 * time.Minute)
	testutil.RequireValue(t, "the count of transfers after the purge", len(f.transfers), 0)
	testutil.RequireValue(t, "the kinds of records", f.listKinds(), "an")
}

func TestFailoverDuringPagesOfPurgeChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.sendToManyReceivers()
	response := f.startPurge("a")
	f.failOver(true)
	f.expectCode(response, wire.Code_CODE_NOT_PRIMARY)
	testutil.RequireValue(t, "the effect count", f.describeWorkflow("a").UndeliveredEffectCount, testOutboxCount)
}

// The child of a split adds up its outboxes in slices. A step and a purge follow each number of them.
func TestEffectCountOfParentIsCorrectedInChildWithManyOutboxes(t *testing.T) {
	const outboxesPerWorkflow = record.SliceRows + 1
	for tickCount := range 12 {
		f := newFixture(t)
		f.addWorker(1)
		result := &keelsonv1.TaskResult{}
		for index := range outboxesPerWorkflow {
			result.Effects = append(result.Effects, &keelsonv1.Effect{WorkflowType: testType, WorkflowId: fmt.Sprint(index), Method: "method"})
		}
		for _, workflowID := range []string{"a", "b", "c"} {
			f.runCall(workflowID, proto.CloneOf(result))
		}
		f.rewriteRecords(record.KindEffectCount, func([]byte) []byte { return record.MakeChildEffectCount(binary.AppendUvarint(nil, 1000)) })
		f.transfers = nil
		f.submitRequest(makeCall("a", ""))
		for range tickCount {
			f.primary.Commit()
			f.service.Tick()
			f.finishLoads()
		}
		f.primary.SetCold(false)
		f.primary.Commit()
		f.finishTask(f.tasks[0], &keelsonv1.TaskResult{Effects: result.Effects[:3]})
		f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: "b"})
		f.advanceTime(0)
		testutil.RequireValue(t, fmt.Sprintf("the undelivered effects with changes after %d ticks", tickCount),
			f.service.GetStats().UndeliveredEffects, 2*outboxesPerWorkflow+3)
	}
}
