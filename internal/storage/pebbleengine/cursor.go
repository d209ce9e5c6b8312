package pebbleengine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// maxBatchBytes bounds the rows that a cursor holds, apart from the last.
const maxBatchBytes = 256 << 10

// cursor is an engine.Cursor, and the partition.DiskRead of its next batch of rows.
type cursor struct {
	owner      *Engine
	query      *partition.Query
	isSnapshot bool
	// remaining is the part of the range after the batches so far.
	remaining keys.Range
	// rowLimit is that of the next batch, or 0. It doubles, because newer sources may hide any number of rows.
	rowLimit int
	isEnded  bool

	// rows refers to buffer.
	rows   []partition.Mutation
	buffer partition.Batch
	err    error
}

func (e *Engine) newCursor(query *partition.Query) *cursor {
	return &cursor{owner: e, query: query, remaining: query.Range, rowLimit: query.RowLimit}
}

// AppendCursors implements engine.Engine.
func (e *Engine) AppendCursors(cursors []engine.Cursor, _ id.Partition, query *partition.Query) []engine.Cursor {
	return append(cursors, e.newCursor(query))
}

// OpenSnapshot implements engine.Engine. The cursor keeps one iterator, and is stale after the salvage of any table.
func (e *Engine) OpenSnapshot(_ id.Partition, query *partition.Query) []engine.Cursor {
	c := e.newCursor(query)
	c.isSnapshot = true
	if query.End == nil {
		c.remaining = keys.MakeKeyRange(query.Start)
	}
	c.err = e.readPebble(func(instance *pebble.DB) error {
		iterator, err := instance.NewIter(nil)
		if err == nil {
			e.snapshots.addIterator(c, iterator)
		}
		return err
	})
	return []engine.Cursor{c}
}

func (c *cursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	rows := c.rows
	c.rows = nil
	if len(rows) > 0 || c.isEnded || c.err != nil {
		return rows, nil, c.err
	}
	return nil, c, nil
}

func (c *cursor) Close() {
	if c.isSnapshot {
		c.owner.snapshots.closeIterator(c)
	}
}

func (c *cursor) GetBufferBytes() int                       { return 0 }
func (c *cursor) BeginTransfer() (partition.Transfer, bool) { return partition.Transfer{}, false }
func (c *cursor) FinishTransfer(int)                        {}

func (c *cursor) Execute() {
	if len(c.rows) > 0 || c.isEnded || c.err != nil {
		return
	}
	if c.err = c.owner.readPebble(c.readBatch); c.err != nil {
		return
	}
	c.rows = slices.Collect(c.buffer.IterateMutations())
	if !c.isEnded {
		lastKey := bytes.Clone(c.rows[len(c.rows)-1].Key)
		if c.query.Reverse {
			c.remaining.End = lastKey
		} else {
			c.remaining.Start = keys.MakeSuccessor(lastKey)
		}
		c.rowLimit = min(2*c.rowLimit, maxBatchBytes)
	}
}

// readBatch sets buffer and isEnded.
func (c *cursor) readBatch(instance *pebble.DB) error {
	c.buffer, c.isEnded = c.buffer[:0], true
	switch {
	case c.remaining.End == nil:
		return c.readKey(instance)
	case c.remaining.IsEmpty():
		return nil
	}
	lowerBound, _ := splitKey(c.remaining.Start)
	if c.isSnapshot {
		iterator := c.owner.snapshots.getIterator(c)
		if iterator == nil {
			return engine.ErrStale
		}
		iterator.SetBounds(lowerBound, c.remaining.End)
		return c.readRange(iterator)
	}
	iterator, err := instance.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: c.remaining.End})
	if err != nil {
		return err
	}
	err = c.readRange(iterator)
	return cmp.Or(err, iterator.Close())
}

func (c *cursor) readKey(instance *pebble.DB) error {
	key := c.query.Start
	pebbleKey, _ := splitKey(key)
	value, closer, err := instance.Get(pebbleKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	if !isSessionKey(key) {
		c.buffer.Put(key, value)
	} else if records := unpackBucket(pebbleKey, value, keys.MakeKeyRange(key)); len(records) > 0 {
		c.buffer.Put(key, records[0].Value)
	}
	return closer.Close()
}

// readRange ends a batch only after a whole bucket.
func (c *cursor) readRange(iterator *pebble.Iterator) error {
	seekFirst, stepIterator := iterator.First, iterator.Next
	if c.query.Reverse {
		seekFirst, stepIterator = iterator.Last, iterator.Prev
	}
	byteLimit := min(cmp.Or(c.query.ByteLimit, maxBatchBytes), maxBatchBytes)
	var rowCount, byteCount int
	addRow := func(key, value []byte) {
		c.buffer.Put(key, value)
		rowCount++
		byteCount += len(key) + len(value)
	}
	for isValid := seekFirst(); isValid; isValid = stepIterator() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if key := iterator.Key(); isSessionKey(key) {
			records := unpackBucket(key, value, c.remaining)
			if c.query.Reverse {
				slices.Reverse(records)
			}
			for _, record := range records {
				addRow(record.Key, record.Value)
			}
		} else {
			addRow(key, value)
		}
		if byteCount >= byteLimit || c.rowLimit > 0 && rowCount >= c.rowLimit {
			c.isEnded = false
			return nil
		}
	}
	return iterator.Error()
}

// snapshotSet holds the iterators that outlive a call of readPebble, because they must be closed before Pebble is.
type snapshotSet struct {
	mutex     sync.Mutex
	iterators map[*cursor]*pebble.Iterator
}

func (s *snapshotSet) addIterator(c *cursor, iterator *pebble.Iterator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.iterators == nil {
		s.iterators = map[*cursor]*pebble.Iterator{}
	}
	s.iterators[c] = iterator
}

// getIterator returns nil after closeAll.
func (s *snapshotSet) getIterator(c *cursor) *pebble.Iterator {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.iterators[c]
}

func (s *snapshotSet) closeIterator(c *cursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if iterator := s.iterators[c]; iterator != nil {
		_ = iterator.Close() // It repeats the error of a read.
		delete(s.iterators, c)
	}
}

// closeAll must not run during a readPebble.
func (s *snapshotSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, iterator := range s.iterators {
		_ = iterator.Close() // It repeats the error of a read.
	}
	clear(s.iterators)
}
