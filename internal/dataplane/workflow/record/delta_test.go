package record

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// makeList returns JSON whose elements repeat their field names.
func makeList(random *rand.Rand, elementCount int) (elements [][]byte) {
	for range elementCount {
		elements = append(elements, fmt.Appendf(nil, `{"Location":"depot-%05d","Carrier":"carrier-%02d","Reference":"%016x","Cents":%d},`,
			random.IntN(100_000), random.IntN(100), random.Uint64(), random.IntN(100_000)))
	}
	return elements
}

func requireRoundTrip(t *testing.T, base, target []byte) (delta []byte) {
	t.Helper()
	delta, isComplete := appendDelta(nil, base, target, math.MaxInt32)
	if actual := appendDeltaTarget(nil, base, delta); !isComplete || !bytes.Equal(actual, target) {
		t.Fatalf("the delta %x from %q gives %q, expected %q", delta, base, actual, target)
	}
	return delta
}

func TestDeltaOfCommonChangesIsSmall(t *testing.T) {
	for _, elementCount := range []int{30, 3000} {
		random := rand.New(rand.NewPCG(1, 2))
		elements, added, middle := makeList(random, elementCount), makeList(random, 1), elementCount/2
		scattered := slices.Clone(elements)
		for _, index := range []int{0, middle, elementCount - 1} {
			scattered[index] = bytes.Replace(elements[index], []byte(`"Cents":`), []byte(`"Cents":1`), 1)
		}
		for name, changed := range map[string][][]byte{
			"nothing": elements, "three numbers": scattered, "append": slices.Concat(elements, added),
			"insertion": slices.Concat(elements[:middle], added, elements[middle:]), "queue": slices.Concat(elements[1:], added),
			"removal": slices.Concat(elements[:middle], elements[middle+10:]),
		} {
			if delta := requireRoundTrip(t, slices.Concat(elements...), slices.Concat(changed...)); len(delta) > 2*len(added[0]) {
				t.Errorf("%s in %d elements: the delta has %d bytes, expected at most %d", name, elementCount, len(delta), 2*len(added[0]))
			}
		}
	}
}

func TestDeltaOfRandomEditsGivesItsTarget(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawBytes := func(maxLength int) []byte {
		data, alphabetSize := make([]byte, random.IntN(maxLength+1)), 1+random.IntN(4)
		for index := range data {
			data[index] = byte(random.IntN(alphabetSize))
		}
		return data
	}
	for range 3000 {
		base := drawBytes(1500)
		target := slices.Clone(base)
		for range random.IntN(6) {
			start := random.IntN(len(target) + 1)
			target = slices.Replace(target, start, min(start+random.IntN(200), len(target)), drawBytes(100)...)
		}
		requireRoundTrip(t, base, target)
		maxBytes := random.IntN(400)
		if delta, isComplete := appendDelta(nil, base, target, maxBytes); isComplete &&
			(len(delta) > maxBytes || !bytes.Equal(appendDeltaTarget(nil, base, delta), target)) {
			t.Fatalf("the delta %x from %x to %x is wrong, or exceeds %d bytes", delta, base, target, maxBytes)
		}
	}
}

func BenchmarkDelta(b *testing.B) {
	for _, elementCount := range []int{24, 3000} {
		random := rand.New(rand.NewPCG(1, 2))
		list := slices.Concat(makeList(random, elementCount)...)
		base := slices.Concat([]byte(`{"Count":9,"Other":1,"Legs":[`), list)
		for name, target := range map[string][]byte{
			"counter":   slices.Concat([]byte(`{"Count":10,"Other":1,"Legs":[`), list),
			"unrelated": slices.Concat(makeList(random, elementCount)...),
		} {
			b.Run(fmt.Sprintf("%s/%d", name, len(base)), func(b *testing.B) {
				var delta []byte
				for b.Loop() {
					delta, _ = appendDelta(delta[:0], base, target, len(target)/maxDeltaDivisor)
				}
			})
		}
	}
}
