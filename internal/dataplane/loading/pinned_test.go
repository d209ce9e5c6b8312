package loading

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestWritesBeyondThePagesOfScansAreNotCopiedForEach(t *testing.T) {
	const scanCount, batchCount, valueBytes = 50, 10, 1 << 20
	d := newColdDisk(10, 100)
	for range scanCount {
		d.runEvent(func() bool {
			query := partition.Query{Range: keys.Range{Start: []byte("large"), End: []byte("m")}, RowLimit: 1}
			return d.loader.TryScan(query, func(_, _ []byte) bool { return false })
		})
	}
	var batch partition.Batch
	batch.Put([]byte("later"), make([]byte, valueBytes))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range batchCount {
		d.loader.ApplyBatch(batch)
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > testBudgetBytes {
		t.Errorf("the writes have allocated %d bytes; the budget is %d bytes", allocatedBytes, testBudgetBytes)
	}
	d.finishRound()
	testutil.RequireValue(t, "the scans that have finished in one round", d.finishedCount, scanCount)
}

// changingDisk is a coldDisk whose reads see rows as of their start.
type changingDisk struct {
	*coldDisk
	rows map[string][]byte
}

type snapshotRead struct {
	query *partition.Query
	rows  map[string][]byte
}

func (d *changingDisk) BeginRead(query *partition.Query) partition.Read {
	return snapshotRead{query, maps.Clone(d.rows)}
}

func listKeys(rows map[string][]byte, isReverse bool) []string {
	sorted := slices.Sorted(maps.Keys(rows))
	if isReverse {
		slices.Reverse(sorted)
	}
	return sorted
}

func (r snapshotRead) Execute(rows *partition.Rows) bool {
	rows.ResetFor(r.query)
	for _, key := range listKeys(r.rows, r.query.Reverse) {
		if r.query.Contains([]byte(key)) && !rows.AddRow(r.query, []byte(key), r.rows[key]) {
			break
		}
	}
	return true
}

func (d *changingDisk) applyRandomWrite(random *rand.Rand) {
	var batch partition.Batch
	index := random.IntN(40)
	key, end := fmt.Sprintf("key%02d", index), fmt.Sprintf("key%02d", index+1+random.IntN(3))
	switch random.IntN(8) {
	case 0:
		batch.Delete([]byte(key))
		delete(d.rows, key)
	case 1:
		batch.DeleteRange([]byte(key), []byte(end))
		maps.DeleteFunc(d.rows, func(candidate string, _ []byte) bool { return key <= candidate && candidate < end })
	default:
		// Some values leave less room than a deletion needs.
		size := []int{1, 10_000, smallLoadBytes - 100, 200_000}[random.IntN(4)]
		d.rows[key] = bytes.Repeat([]byte{byte(random.Int())}, size)
		batch.Put([]byte(key), d.rows[key])
	}
	d.loader.ApplyBatch(batch)
}

func TestScansBesideLargeWritesFinishWithCurrentRows(t *testing.T) {
	const scanCount, maxRoundCount = 4, 60
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := &changingDisk{newColdDisk(0, 0), map[string][]byte{}}
		d.loader = New(d, d, d.budget)
		for range random.IntN(20) {
			d.applyRandomWrite(random)
		}
		for index := range scanCount {
			query := partition.Query{Range: keys.Range{Start: []byte("key"), End: []byte("l")}, Reverse: index%2 == 1}
			d.runEvent(func() bool {
				var visited []string
				isCurrent := true
				isLoaded := d.loader.TryScan(query, func(key, value []byte) bool {
					visited, isCurrent = append(visited, string(key)), isCurrent && bytes.Equal(value, d.rows[string(key)])
					return true
				})
				if expected := listKeys(d.rows, query.Reverse); isLoaded && (!isCurrent || !slices.Equal(visited, expected)) {
					t.Fatalf("seed %d: the scan has the keys %v, expected %v; isCurrent is %v", seed, visited, expected, isCurrent)
				}
				return isLoaded
			})
		}
		for roundCount := 0; len(d.loads) > 0 && roundCount < maxRoundCount; roundCount++ {
			for range 1 + random.IntN(10) {
				d.applyRandomWrite(random)
			}
			d.budget.AssertInvariants()
			d.finishRound()
		}
		testutil.RequireValue(t, fmt.Sprint("the finished scans with seed ", seed), d.finishedCount, scanCount)
		testutil.RequireValue(t, "the used bytes", d.budget.GetUsedBytes(), 0)
	}
}
