package workflowcore

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeCorruptedOutbox stores the effects 0 to 5 as release 0.2.0 could: it has skipped 0 and 1, and delivered the
// others below head.
func (f *fixture) storeCorruptedOutbox(head uint64) {
	const skippedCount, effectCount = 2, 6
	f.addWorker(1)
	for index := range effectCount {
		f.runCall("a", makeSinkResult(fmt.Sprint(index)))
	}
	state := f.getRecords()
	stored := &wire.OutboxControl{Head: head, Tail: effectCount, WakeTime: int64(f.primary.GetAge())}
	var batch partition.Batch
	for sequence := uint64(skippedCount); sequence < head; sequence++ {
		batch.Delete(state.MakeEffectKey(testOutboxKey, sequence))
	}
	if head < effectCount {
		batch.Put(state.MakeOutboxKey(testOutboxKey, record.KindOutbox), f.getRecords().EncodeRecord(stored))
	} else {
		batch.Delete(state.MakeOutboxKey(testOutboxKey, record.KindOutbox))
		batch.Delete(state.MakeOutboxEntry(record.Outbox{Key: testOutboxKey, Control: stored}))
	}
	state.WriteCounter(&batch, record.KindEffectCount, effectCount+skippedCount-head)
	f.primary.Propose(batch, nil)
	f.deliveries = nil
}

// deliverCorruptedOutbox returns the payloads that the next primary delivers after storeCorruptedOutbox.
func (f *fixture) deliverCorruptedOutbox(head uint64) string {
	f.storeCorruptedOutbox(head)
	f.failOver(true)
	return f.deliverAllEffects()
}

func (f *fixture) deliverAllEffects() (payloads string) {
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
	f := newFixture(t)
	testutil.RequireValue(t, "the delivered payloads", f.deliverCorruptedOutbox(6), "01")
	testutil.RequireValue(t, "the stored kinds", f.listKinds(), "alnw")
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 0)
}

func TestNewEffectOverwritesNoEffectOfDeletedOutbox(t *testing.T) {
	f := newFixture(t)
	f.storeCorruptedOutbox(6)
	f.failOver(true)
	// Without a Tick, the search reads nothing.
	f.submitRequest(makeCall("a", ""))
	f.primary.Commit()
	f.finishTask(f.tasks[0], makeSinkResult("new"))
	testutil.RequireValue(t, "the delivered payloads", f.deliverAllEffects(), "01new")
}

func TestEffectCountIsCorrectedAfterDiscard(t *testing.T) {
	f := newFixture(t)
	f.discardDuringDelivery()
	f.runCall("b", makeSinkResult("pending"))
	f.failOver(true)
	f.advanceTime(0)
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 1)
}

// Both children of a split get the parent's count, which includes the sibling's effects.
func TestEffectCountOfParentIsCorrectedInChild(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeSinkResult("pending"))
	f.rewriteRecords(record.KindEffectCount, func([]byte) []byte { return record.MakeChildEffectCount([]byte{5}) })
	f.advanceTime(0)
	testutil.RequireValue(t, "the undelivered effects", f.service.GetStats().UndeliveredEffects, 1)
	f.rewriteRecords(record.KindEffectCount, func(stored []byte) []byte {
		testutil.RequireValue(t, "the stored count, without an explanation", string(stored), "\x01")
		return stored
	})
}

// rewriteRecords replaces each record of kind by the result of rewrite, and starts a new primary.
func (f *fixture) rewriteRecords(kind keys.Kind, rewrite func(value []byte) []byte) {
	f.primary.Commit()
	f.primary.SetCold(false)
	var batch partition.Batch
	f.primary.TryScan(partition.Query{Range: f.primary.GetRange()}, func(key, value []byte) bool {
		if keys.Kind(key[keys.MeasurePrefix(key)-1]) == kind {
			batch.Put(key, rewrite(bytes.Clone(value)))
		}
		return true
	})
	f.primary.SetCold(true)
	f.primary.Propose(batch, nil)
	f.failOver(true)
	f.tasks, f.deliveries = nil, nil
}

// convertMessagesToFormat1 removes the fields that release 0.1.0 did not store.
func (f *fixture) convertMessagesToFormat1(kinds ...keys.Kind) {
	for _, kind := range kinds {
		f.rewriteRecords(kind, func(value []byte) []byte {
			stored := &wire.StoredMessage{}
			record.DecodeRecord(value, stored)
			return record.MakeBodyResponse(&wire.StoredMessage{
				Method: stored.Method, Payload: stored.Payload, Time: stored.Time, Version: stored.Version, EffectIndex: stored.EffectIndex,
			}).Body
		})
	}
}

// convertListingToFormat2 keeps only the status of the control record.
func (f *fixture) convertListingToFormat2() {
	f.rewriteRecords(record.KindListing, func(value []byte) []byte {
		if keelsonv1.WorkflowStatus(value[0]) == record.StatusDeleted {
			return []byte{byte(record.StatusRunning)}
		}
		return value[:1]
	})
}

func TestEffectOfFormat1KeepsItsKey(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeCall("a", ""))
	sent := f.takeTask()
	expected := fmt.Sprintf("%016x-%x-0", uint64(f.primary.GetID()), f.primary.GetNextVersion())
	f.finishTask(sent, makeSinkResult("x"))
	f.convertMessagesToFormat1(record.KindEffect)
	f.advanceTime(0)
	testutil.RequireValue(t, "the idempotency key", f.deliveries[0].Effects[0].IdempotencyKey, expected)
}

func TestTimerOfFormat1KeepsDelayWhenStoredTimeIsCorrected(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Hour, false)
	f.convertMessagesToFormat1(record.KindTimer)
	f.stepTime(-year)
	f.expectTaskAfter(time.Hour)
}
