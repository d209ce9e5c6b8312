package entrylog

import (
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestSizeIndexBoundsSizeOfEntries(t *testing.T) {
	const maxPayloadBytes, entryCount = 20 << 10, 200
	random := rand.New(rand.NewPCG(1, 2))
	var sizes sizeIndex
	// totals[index] is the size of the entries through index.
	totals := []uint64{0}
	appendEntries := func() {
		for len(totals) <= entryCount {
			entry := &wire.Entry{Index: uint64(len(totals)), Payload: make([]byte, random.IntN(maxPayloadBytes))}
			sizes.addEntry(entry)
			totals = append(totals, totals[len(totals)-1]+MeasureEntry(entry))
		}
	}
	appendEntries()
	sizes.removeFrom(120)
	totals = totals[:120]
	appendEntries()
	sizes.removeBefore(30)
	// Each end of the range and the truncation lose less than one sample.
	const maxErrorBytes = 3 * (sizeSampleBytes + maxPayloadBytes)
	for first := id.Index(31); first <= entryCount; first++ {
		for last := first; last <= entryCount; last++ {
			expected := totals[last] - totals[first-1]
			if actual := sizes.estimateBytes(first, last); actual > expected || actual+maxErrorBytes < expected {
				t.Fatalf("estimateBytes(%d, %d) = %d, and the entries have %d bytes", first, last, actual, expected)
			}
		}
	}
}
