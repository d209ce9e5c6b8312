package store

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// layer is an immutable change of a partition that waits for the engine: a frozen memtable, or the chunk of a copy. It
// is safe for concurrent use.
type layer struct {
	deleted keys.RangeSet
	// table is nil for a chunk.
	table *memtable
	// A chunk has its rows in chunk, or in extent, which is decoded only for a read.
	chunk  partition.Batch
	extent []byte
	// A clone is a chunk whose rows are those of source in cloned. No read sees them.
	source *rowPin
	cloned keys.RangeSet

	sortOnce sync.Once
	isSorted atomic.Bool
	// A sorted memtable has addresses, and a sorted chunk has rows.
	addresses []rowAddress
	rows      []partition.Mutation
}

// sortRows prepares getRow, and returns the number of puts and deletes. The first call takes time.
func (l *layer) sortRows() (rowCount int) {
	l.sortOnce.Do(func() {
		switch {
		case l.table != nil:
			l.addresses = l.table.sortRows()
		case l.extent != nil:
			l.rows = slices.Collect(run.DecodePortable(l.extent).IterateMutations())
		default:
			l.rows = slices.Collect(l.chunk.IterateMutations())
		}
		l.isSorted.Store(true)
	})
	return len(l.addresses) + len(l.rows)
}

// getRow takes an index in key order.
func (l *layer) getRow(index int) partition.Mutation {
	if l.table != nil {
		l.table.prefetchRecord(l.addresses, index+prefetchDistance)
		return l.table.getRecord(l.addresses[index]).getMutation()
	}
	return l.rows[index]
}

// getKey is getRow without the verification of the row's checksum.
func (l *layer) getKey(index int) []byte {
	if l.table != nil {
		return l.table.getRecord(l.addresses[index]).getKey()
	}
	return l.rows[index].Key
}

// findRows returns the indexes of keyRange. A nil End means the single key Start.
func (l *layer) findRows(keyRange keys.Range) (start, end int) {
	rowCount := l.sortRows()
	start = sort.Search(rowCount, func(index int) bool { return bytes.Compare(l.getKey(index), keyRange.Start) >= 0 })
	return start, start + sort.Search(rowCount-start, func(offset int) bool {
		if keyRange.End == nil {
			return !bytes.Equal(l.getKey(start+offset), keyRange.Start)
		}
		return bytes.Compare(l.getKey(start+offset), keyRange.End) >= 0
	})
}

// layerCursor is an engine.Cursor. It presents the sorting of its layer as a partition.DiskRead, to keep that out of the
// driver's loop.
type layerCursor struct {
	layer     *layer
	query     *partition.Query
	isStarted bool
	// The rows from start to end are unread.
	start, end int
	rows       []partition.Mutation
}

func (c *layerCursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	const maxRowCount = 32
	if !c.layer.isSorted.Load() {
		return nil, c, nil
	}
	if !c.isStarted {
		c.isStarted = true
		c.start, c.end = c.layer.findRows(c.query.Range)
	}
	for c.rows = c.rows[:0]; c.start < c.end && len(c.rows) < maxRowCount; {
		if c.query.Reverse {
			c.end--
			c.rows = append(c.rows, c.layer.getRow(c.end))
		} else {
			c.rows = append(c.rows, c.layer.getRow(c.start))
			c.start++
		}
	}
	return c.rows, nil, nil
}

func (c *layerCursor) Close()                                    {}
func (c *layerCursor) Execute()                                  { c.layer.sortRows() }
func (c *layerCursor) GetBufferBytes() int                       { return 0 }
func (c *layerCursor) BeginTransfer() (partition.Transfer, bool) { return partition.Transfer{}, false }
func (c *layerCursor) FinishTransfer(int)                        {}
