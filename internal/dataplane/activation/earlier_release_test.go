package activation

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// deliverCorruptedOutbox stores the effects 0 to 5 as release 0.2.0 could: it has skipped 0 and 1, and delivered the
// others below head. It returns the payloads that the next primary delivers.
func (f *fixture) deliverCorruptedOutbox(head uint64) (payloads string) {
	const skippedCount, effectCount = 2, 6
	f.addWorker(1)
	for index := range effectCount {
		f.runCall("a", makeSinkResult(fmt.Sprint(index)))
	}
	state := f.service.primaries[f.primary.GetID()]
	stored := &wire.OutboxControl{Head: head, Tail: effectCount, WakeTime: int64(f.primary.GetAge())}
	var batch partition.Batch
	for sequence := uint64(skippedCount); sequence < head; sequence++ {
		batch.Delete(f.service.makeEffectKey(state, testOutboxKey, sequence))
	}
	if head < effectCount {
		batch.Put(f.service.makeOutboxKey(state, testOutboxKey, kindOutbox), f.service.encodeRecord(stored))
	} else {
		batch.Delete(f.service.makeOutboxKey(state, testOutboxKey, kindOutbox))
		batch.Delete(makeOutboxEntry(state, testOutboxKey, stored.WakeTime))
	}
	f.primary.Propose(batch, nil)
	f.deliveries = nil
	f.failOver(true)
	for f.advanceTime(time.Second); len(f.deliveries) > 0; f.advanceTime(time.Second) {
		sent := f.deliveries[0]
		f.deliveries = f.deliveries[1:]
		for _, effect := range sent.Effects {
			payloads += string(effect.Payload)
		}
		f.finishDelivery(sent, len(sent.Effects))
	}
	return payloads
}

func TestEffectsBelowCorruptedHeadAreDelivered(t *testing.T) {
	for head, expected := range map[uint64]string{2: "012345", 3: "01345", 5: "015"} {
		f := newFixture(t)
		testutil.RequireValue(t, "the delivered payloads", f.deliverCorruptedOutbox(head), expected)
		testutil.RequireValue(t, "the stored kinds", f.listKinds(), "alnw")
	}
}

func TestEffectsOfDeletedCorruptedOutboxAreDelivered(t *testing.T) {
	var violation error
	if payloads := newFixture(t).deliverCorruptedOutbox(6); payloads != "01" {
		violation = fmt.Errorf(`the delivered payloads are %q, expected "01"`, payloads)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestCancelKeepsDeadLettersAtVersion1(t *testing.T) {
	f := newFixture(t)
	f.primary.ClusterVersion = id.ClusterVersion1
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	var violation error
	if letterCount := f.describeWorkflow("a").DeadLetterCount; letterCount != 1 {
		violation = fmt.Errorf("the workflow has %d dead letters, expected 1", letterCount)
	}
	knownbug.ExpectFailure(t, violation)
}
