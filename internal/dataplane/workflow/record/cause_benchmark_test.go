package record

import (
	"crypto/rand"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// BenchmarkKeyOfCall measures the random cause and the key of a call that emits one effect of 100 bytes.
func BenchmarkKeyOfCall(b *testing.B) {
	records := &Partition{Primary: memprimary.New(1e15), Codec: NewCodec(rand.Reader)}
	workflow := &Workflow{Partition: records, Key: Key{"shipment", "shipment-42"}}
	effects := []*keelsonv1.Effect{{Sink: "sink", Payload: make([]byte, 100)}}
	b.ReportAllocs()
	for b.Loop() {
		workflow.MakeEffectRecords(records.DrawCause(), true, effects)
	}
}
