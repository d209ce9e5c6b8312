package store

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// layer is an immutable change of a partition that waits for the engine: a frozen memtable, or the chunk of a copy. It
// is safe for concurrent use.
type layer struct {
	deleted keys.RangeSet
	// table is nil for a chunk.
	table *memtable
	chunk partition.Batch

	sortOnce sync.Once
	isSorted atomic.Bool
	rows     []partition.Mutation
}

// getRows returns the puts and deletes in key order. The first call takes time.
func (l *layer) getRows() []partition.Mutation {
	l.sortOnce.Do(func() {
		if l.table != nil {
			l.rows = l.table.sortRows()
		} else {
			l.rows = slices.Collect(l.chunk.IterateMutations())
		}
		l.isSorted.Store(true)
	})
	return l.rows
}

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
func (c *layerCursor) BeginTransfer() (partition.Transfer, bool) { return partition.Transfer{}, false }
func (c *layerCursor) FinishTransfer(int)                        {}
