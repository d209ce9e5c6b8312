package activation

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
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
	state := f.service.primaries[f.primary.GetID()]
	var batch partition.Batch
	for index := range testOutboxCount {
		key := outboxKey{instanceKey{testType, "a"}, poolKey{poolOfTransfers, testType}, fmt.Sprint(index)}
		stored := &wire.OutboxControl{Tail: 1, FailureCount: 1, WakeTime: int64(f.primary.GetAge() + convertDuration(time.Hour))}
		batch.Put(f.service.makeOutboxKey(state, key, kindOutbox), f.service.encodeRecord(stored))
		batch.Put(f.service.makeEffectKey(state, key, 0), f.service.encodeRecord(&wire.StoredMessage{Method: "method"}))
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
	knownbug.ExpectFailure(t, meter.checkRowCount())
}
