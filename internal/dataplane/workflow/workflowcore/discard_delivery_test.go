package workflowcore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var testOutboxKey = record.OutboxKey{Sender: record.Key{Type: testType, ID: "a"}, Destination: record.PoolKey{Kind: record.PoolOfSink, Name: "sink"}}

func makeSinkResult(payload string) *keelsonv1.TaskResult {
	result := makeState("state")
	result.Effects = []*keelsonv1.Effect{{Sink: "sink", Payload: []byte(payload)}}
	return result
}

// discardDuringDelivery discards the outbox of workflow "a", and returns its delivery, which is still in flight.
func (f *fixture) discardDuringDelivery() sentDelivery {
	f.addWorker(1)
	f.runCall("a", makeSinkResult("old"))
	sent := f.deliveries[0]
	f.deliveries = nil
	state := f.getRecords()
	var discarded keys.RangeSet
	for _, kind := range []keys.Kind{min(record.KindEffect, record.KindOutbox), max(record.KindEffect, record.KindOutbox)} {
		prefix := append([]byte(nil), state.MakeOutboxKey(testOutboxKey, kind)...)
		discarded = append(discarded, keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)})
	}
	f.discardRanges(discarded...)
	return sent
}

func (f *fixture) expectDeliveredPayload(expected string) {
	f.Helper()
	f.advanceTime(time.Minute / 4)
	if len(f.deliveries) == 0 || string(f.deliveries[0].Effects[0].Payload) != expected {
		f.Fatalf("the deliveries are %v, expected the payload %q", f.deliveries, expected)
	}
}

func TestEffectAfterDiscardedDeliveryIsDelivered(t *testing.T) {
	f := newFixture(t)
	f.finishDelivery(f.discardDuringDelivery(), 1)
	f.advanceTime(0)
	f.runCall("a", makeSinkResult("new"))
	f.expectDeliveredPayload("new")
}

func TestDiscardedDeliveryDoesNotRemoveNewEffect(t *testing.T) {
	f := newFixture(t)
	sent := f.discardDuringDelivery()
	f.runCall("a", makeSinkResult("new"))
	f.finishDelivery(sent, 1)
	f.expectDeliveredPayload("new")
}

// Release 0.2.0 applied the result of such a delivery to the missing record, and stored a head at or above the tail.
func TestOutboxWithHeadAboveTailIsRepaired(t *testing.T) {
	for _, test := range []struct{ head, effectCount uint64 }{{1, 0}, {1, 1}, {2, 2}, {3, 1}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := newFixture(t)
			f.addWorker(1)
			f.runCall("a", makeState("state"))
			var expected, delivered []string
			addEffect := func() {
				expected = append(expected, fmt.Sprint("effect-", len(expected)))
				f.runCall("a", makeSinkResult(expected[len(expected)-1]))
			}
			for range test.effectCount {
				addEffect()
			}
			state := f.getRecords()
			f.primary.SetCold(false)
			corrupted := state.GetOutbox(testOutboxKey).Control
			f.primary.SetCold(true)
			corrupted.Head = test.head
			var batch partition.Batch
			batch.Put(state.MakeOutboxKey(testOutboxKey, record.KindOutbox), f.getRecords().EncodeRecord(corrupted))
			f.primary.Propose(batch, nil)
			f.deliveries = nil
			f.failOver(true)
			testutil.RequireValue(t, "the undelivered effects", f.describeWorkflow("a").UndeliveredEffectCount, test.effectCount)
			addEffect()
			for len(f.deliveries) > 0 {
				sent := f.deliveries[0]
				f.deliveries = f.deliveries[1:]
				for _, effect := range sent.Effects {
					delivered = append(delivered, string(effect.Payload))
				}
				f.finishDelivery(sent, len(sent.Effects))
				f.advanceTime(0)
			}
			testutil.RequireValue(t, "the delivered payloads", fmt.Sprint(delivered), fmt.Sprint(expected))
			testutil.RequireValue(t, "whether an outbox is stored", strings.ContainsAny(f.listKinds(), "deo"), false)
		})
	}
}

func TestPrimaryContinuesAfterDiscardOfAnyRange(t *testing.T) {
	_, rowKeys := newBusyFixture(t)
	for first := range rowKeys {
		for last := first; last < len(rowKeys); last++ {
			t.Run(fmt.Sprintf("rows_%d_to_%d", first, last), func(t *testing.T) {
				f, rowKeys := newBusyFixture(t)
				discarded := keys.Range{Start: rowKeys[first], End: keys.MakeSuccessor(rowKeys[last])}
				f.discardRanges(discarded)
				f.finishAllWork()
				f.expectCode(f.runCall("a", makeSinkResult("new")), wire.Code_CODE_OK)
				f.expectDeliveredPayload("new")
				f.finishAllWork()
				f.expectCode(f.submitRequest(makeSend("a", "last")), wire.Code_CODE_OK)
				f.failOver(true)
				f.tasks = nil
				testutil.RequireEqual(t, string(f.takeTask().Input), "last")
			})
		}
	}
}
