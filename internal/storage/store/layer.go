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
	// A chunk has its rows in chunk, or in extent, which is decoded only for a read or for Pebble.
	chunk  partition.Batch
	extent []byte

	sortOnce sync.Once
	isSorted atomic.Bool
	rows     []partition.Mutation
}

// getRows returns the puts and deletes in key order. The first call takes time.
func (l *layer) getRows() []partition.Mutation {
	l.sortOnce.Do(func() {
		switch {
		case l.table != nil:
			l.rows = l.table.sortRows()
		case l.extent != nil:
			l.rows = slices.Collect(run.DecodePortable(l.extent).IterateMutations())
		default:
			l.rows = slices.Collect(l.chunk.IterateMutations())
		}
		l.isSorted.Store(true)
	})
	return l.rows
}

func (l *layer) iterateRows(yield func(partition.Mutation) bool) { slices.Values(l.getRows())(yield) }

// layerCursor is an engine.Cursor. It presents the sorting of its layer as a partition.DiskRead, to keep that out of the
// driver's loop.
type layerCursor struct {
	layer     *layer
	query     *partition.Query
	isStarted bool
	// unread is in key order.
	unread, reversed []partition.Mutation
}

func (c *layerCursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	const reversedRowCount = 32
	if !c.layer.isSorted.Load() {
		return nil, c, nil
	}
	if !c.isStarted {
		c.isStarted = true
		c.unread = selectRows(c.layer.rows, c.query.Range)
	}
	if !c.query.Reverse {
		rows := c.unread
		c.unread = nil
		return rows, nil, nil
	}
	start := max(len(c.unread)-reversedRowCount, 0)
	c.reversed = append(c.reversed[:0], c.unread[start:]...)
	c.unread = c.unread[:start]
	slices.Reverse(c.reversed)
	return c.reversed, nil, nil
}

// selectRows takes rows in key order. A nil End means the single key Start.
func selectRows(rows []partition.Mutation, keyRange keys.Range) []partition.Mutation {
	rows = rows[sort.Search(len(rows), func(index int) bool { return bytes.Compare(rows[index].Key, keyRange.Start) >= 0 }):]
	return rows[:sort.Search(len(rows), func(index int) bool {
		if keyRange.End == nil {
			return !bytes.Equal(rows[index].Key, keyRange.Start)
		}
		return bytes.Compare(rows[index].Key, keyRange.End) >= 0
	})]
}

func (c *layerCursor) Close()                                    {}
func (c *layerCursor) Execute()                                  { c.layer.getRows() }
func (c *layerCursor) GetBufferBytes() int                       { return 0 }
func (c *layerCursor) BeginTransfer() (partition.Transfer, bool) { return partition.Transfer{}, false }
func (c *layerCursor) FinishTransfer(int)                        {}
