package loading

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const testBudgetBytes = 8 << 20

// coldDisk caches nothing. It has rowCount rows of one value under the prefix "large", and the row "small".
type coldDisk struct {
	partition.Cache
	loader   *Loader
	budget   *Budget
	rowCount int
	value    []byte
	loads    []partition.Load
	// peakBytes is the highest use of the budget.
	peakBytes, finishedCount int
}

type coldRead struct {
	disk  *coldDisk
	query *partition.Query
}

func newColdDisk(rowCount, valueBytes int) *coldDisk {
	d := &coldDisk{budget: NewBudget(testBudgetBytes), rowCount: rowCount, value: make([]byte, valueBytes)}
	d.loader = New(d, d, d.budget)
	return d
}

func (d *coldDisk) Get([]byte) (value []byte, found, isCached bool)          { return nil, false, false }
func (d *coldDisk) Scan(keys.Range, bool, func(key, value []byte) bool) bool { return false }
func (d *coldDisk) AddRow(_, _ []byte, _ bool)                               {}
func (d *coldDisk) AddRange(keys.Range, []partition.Mutation)                {}
func (d *coldDisk) BeginRead(query *partition.Query) partition.Read          { return coldRead{d, query} }
func (d *coldDisk) CheckIntact(_, _ []byte) *partition.LoadError             { return nil }
func (d *coldDisk) GetRangePool() *RangePool                                 { return &RangePool{} }
func (d *coldDisk) StartLoad(load partition.Load)                            { d.loads = append(d.loads, load) }

func (r coldRead) Execute(rows *partition.Rows) bool {
	rows.ResetFor(r.query)
	if r.query.End == nil {
		value := r.disk.value
		if bytes.Equal(r.query.Start, []byte("small")) {
			value = value[:1]
		}
		rows.AddRow(r.query, r.query.Start, value)
		return true
	}
	for index := range r.disk.rowCount {
		if key := fmt.Appendf(nil, "large%04d", index); r.query.Contains(key) && !rows.AddRow(r.query, key, r.disk.value) {
			break
		}
	}
	return true
}

func (d *coldDisk) runEvent(event func() (isLoaded bool)) {
	if event() {
		d.finishedCount++
		return
	}
	d.loader.LoadMisses(func(err *partition.LoadError) {
		if err == nil {
			d.runEvent(event)
		}
	})
}

func (d *coldDisk) scanRows() bool {
	query := partition.Query{Range: keys.Range{Start: []byte("large"), End: []byte("m")}}
	return d.loader.TryScan(query, func(_, _ []byte) bool { return true })
}

func (d *coldDisk) getRow(key string) bool {
	_, _, isLoaded := d.loader.TryGet([]byte(key), nil)
	return isLoaded
}

// finishRound reads all started loads before it finishes any, as a fast disk under a slow shard does.
func (d *coldDisk) finishRound() {
	loads := d.loads
	d.loads = nil
	readBytes := 0
	for _, started := range loads {
		started.Read()
		readBytes += started.(*load).byteCount
	}
	for _, started := range loads {
		d.peakBytes = max(d.peakBytes, d.budget.GetUsedBytes(), readBytes)
		started.Finish()
	}
}

func TestLargeEventsFinishWithinTheBudget(t *testing.T) {
	const eventCount = 100
	for name, test := range map[string]struct{ rowCount, valueBytes int }{"pages": {850, 5000}, "values": {1, 1 << 20}} {
		d := newColdDisk(test.rowCount, test.valueBytes)
		for index := range eventCount {
			d.runEvent(func() bool { return d.getRow(fmt.Sprint("large", index)) && d.scanRows() })
		}
		for len(d.loads) > 0 {
			d.finishRound()
		}
		testutil.RequireValue(t, "the finished events with "+name, d.finishedCount, eventCount)
		testutil.RequireValue(t, "the used bytes with "+name, d.budget.GetUsedBytes(), 0)
		if limitBytes := testBudgetBytes + 2*maxLoadBytes; d.peakBytes > limitBytes {
			t.Errorf("loads of %s used %d bytes; the limit is %d bytes", name, d.peakBytes, limitBytes)
		}
	}
}

func TestSmallLoadDoesNotWaitForLargeOnes(t *testing.T) {
	d := newColdDisk(850, 5000)
	for range 100 {
		d.runEvent(d.scanRows)
	}
	for d.finishedCount == 0 {
		d.finishRound()
	}
	isLoaded := false
	d.runEvent(func() bool {
		isLoaded = d.getRow("small")
		return isLoaded
	})
	d.finishRound()
	testutil.RequireValue(t, "the small row is loaded after one round", isLoaded, true)
}

func TestStoppedLoaderReturnsItsBudget(t *testing.T) {
	d := newColdDisk(850, 5000)
	for range 100 {
		d.runEvent(d.scanRows)
	}
	for d.finishedCount == 0 {
		d.finishRound()
	}
	d.loader.Stop()
	d.finishRound()
	testutil.RequireValue(t, "the started loads", len(d.loads), 0)
	testutil.RequireValue(t, "the used bytes", d.budget.GetUsedBytes(), 0)
}

func TestLargeLoadOfAnotherTablePassesAFullQueue(t *testing.T) {
	d := newColdDisk(1, 1<<20)
	for index := range 8 * maxWaitingLargeLoads {
		d.runEvent(func() bool { return d.getRow(fmt.Sprint("large", index)) })
	}
	for len(d.budget.large.waiting) < maxWaitingLargeLoads {
		d.finishRound()
	}
	other := &coldDisk{loader: New(d, d, d.budget)}
	other.loader.SetTable(2)
	other.runEvent(func() bool {
		testutil.RequireValue(t, "whether the other table's load is shed", other.loader.IsQueueFull(), false)
		return other.getRow("large")
	})
	for range 3 {
		d.finishRound()
	}
	testutil.RequireValue(t, "the other table's finished events", other.finishedCount, 1)
}

func (d *coldDisk) FindIntactBeginning(keyRange keys.Range, _ bool) keys.Range { return keyRange }
