package activation

import (
	"crypto/rand"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
)

// BenchmarkKeyOfCall measures the random cause and the key of a call that emits one effect of 100 bytes.
func BenchmarkKeyOfCall(b *testing.B) {
	s := NewService(Config{Entropy: rand.Reader})
	workflow := &instance{primary: &primaryState{Primary: memprimary.New(1e15)}, key: instanceKey{"shipment", "shipment-42"}}
	effects := makeEffects(string(make([]byte, 100))).Effects
	b.ReportAllocs()
	for b.Loop() {
		s.makeEffectRecords(workflow, s.drawRandomCause(), true, effects)
	}
}
