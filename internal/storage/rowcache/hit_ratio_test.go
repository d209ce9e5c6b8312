package rowcache

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// measureHitRatios runs the gets, scans and writes of the tracking workload with a Zipf exponent of 0.8. Its second half counts.
func measureHitRatios(keyCount, operationCount int, budget int64) (getRatio, scanRatio float64) {
	cache := MakeCache(nil)
	cache.SetBudget(budget)
	p := cache.MakePartition()
	random, values := rand.New(rand.NewPCG(1, 2)), make([]byte, 16<<10)
	drawValue := func() []byte { return values[:min(int(300*math.Exp(0.6*random.NormFloat64())), len(values))] }
	var getCount, getHitCount, scanCount, scanHitCount float64
	low, high := math.Pow(0.5, 0.2), math.Pow(float64(keyCount), 0.2)
	for operation := range operationCount {
		if operation == operationCount/2 {
			getCount, getHitCount, scanCount, scanHitCount = 0, 0, 0, 0
		}
		index := int(math.Pow(low+(high-low)*random.Float64(), 5)) - operation/400
		prefix := makeItemPrefix(index)
		statusKey := append(prefix[:len(prefix):len(prefix)], "status"...)
		makeEventKey := func(number int) []byte {
			return binary.BigEndian.AppendUint64(append(prefix[:len(prefix):len(prefix)], "event/00000000"...), uint64(number))
		}
		switch draw := random.Float64(); {
		case draw < 0.55:
			getCount++
			if _, _, isCached := p.Get(statusKey); isCached {
				getHitCount++
			} else {
				p.AddRow(statusKey, drawValue(), true)
			}
		case draw < 0.74:
			scanCount++
			events := keys.Range{Start: makeEventKey(0), End: makeEventKey(math.MaxInt)}
			if p.Scan(events, true, func(_, _ []byte) bool { return true }) {
				scanHitCount++
				continue
			}
			rows := make([]partition.Mutation, 17)
			for number := range rows {
				rows[number] = partition.Mutation{Key: makeEventKey(number), Value: drawValue()}
			}
			p.AddRange(events, rows)
		default:
			p.UpdateRow(makeEventKey(operation), drawValue(), false)
			p.UpdateRow(statusKey, drawValue(), false)
			cache.EnforceBudget()
		}
	}
	return getHitCount / getCount, scanHitCount / scanCount
}

// One queue with a reference bit had ratios of 0.41 and 0.17.
func TestKeysThatAreReadOnceDoNotDisplacePopularOnes(t *testing.T) {
	getRatio, scanRatio := measureHitRatios(60_000, 400_000, 4500<<10)
	if getRatio < 0.47 || scanRatio < 0.15 {
		t.Errorf("the hit ratios are %.3f for gets and %.3f for scans, expected at least 0.47 and 0.15", getRatio, scanRatio)
	}
	t.Log(getRatio, scanRatio)
}

// measureMissesOfSteps returns the number of rows that a step misses, among workflows with a state of 1 to 4 KiB and two small
// rows, and a Zipf exponent of 0.6. A step reads its state three times after the load, and once more after the next step's start.
func measureMissesOfSteps(workflowCount, stepCount int, budget int64) (missesPerStep float64) {
	cache := MakeCache(nil)
	cache.SetBudget(budget)
	p := cache.MakePartition()
	random, values := rand.New(rand.NewPCG(1, 2)), make([]byte, 4<<10)
	low, high := math.Pow(0.5, 0.4), math.Pow(float64(workflowCount), 0.4)
	var previousKey []byte
	for step := range stepCount {
		index := int(math.Pow(low+(high-low)*random.Float64(), 2.5))
		var key []byte
		for row, value := range [][]byte{values[:16], values[:32], values[:int(1024*math.Pow(4, float64(index%64)/64))]} {
			key = append(append(makeItemPrefix(index), "the name of the workflow's type"...), byte(row))
			if _, _, isCached := p.Get(key); !isCached {
				if p.AddRow(key, value, true); step >= stepCount/2 {
					missesPerStep += 2 / float64(stepCount)
				}
			}
			for range row * 3 / 2 {
				p.Get(key)
			}
		}
		p.Get(previousKey)
		previousKey = key
	}
	return missesPerStep
}

// Without regard to the size of a row, a step missed 2.6 rows.
func TestLargeRowsDoNotDisplaceSmallOnes(t *testing.T) {
	missCount := measureMissesOfSteps(17_000, 200_000, 3500<<10)
	if missCount > 1.8 {
		t.Errorf("a step misses %.2f rows, expected at most 1.8", missCount)
	}
	t.Log(missCount)
}
