package engine

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// Merger yields the newest put or delete of each key that its sources have. It never blocks. The zero value has no
// sources.
type Merger struct {
	sources []mergeSource
	// openCount is the number of leading sources that have not ended.
	openCount            int
	isReverse, isOneKey  bool
	isCurrentOutstanding bool
	// current is the index of the source of the last row.
	current int
	// nextOtherKey is nil, or the next key of the other sources. It spares the rows before it their comparisons with each.
	nextOtherKey []byte
}

type mergeSource struct {
	cursor Cursor
	rows   []partition.Mutation
	// hidden holds the ranges that newer sources have deleted.
	hidden keys.RangeSet
}

// Reset closes the sources, and prepares m for those of query.
func (m *Merger) Reset(query *partition.Query) {
	m.Close()
	m.isReverse = query.Reverse
	m.isOneKey = query.End == nil
}

// AddSource adds a source that is older than all earlier ones. Its rows in hidden are ignored.
func (m *Merger) AddSource(cursor Cursor, hidden keys.RangeSet) {
	m.sources = append(m.sources, mergeSource{cursor: cursor, hidden: hidden})
	m.openCount++
}

// Close closes the sources.
func (m *Merger) Close() {
	for _, source := range m.sources[:m.openCount] {
		source.cursor.Close()
	}
	clear(m.sources)
	*m = Merger{sources: m.sources[:0]}
}

// ReadRow returns the next row, which is valid until the next call. If there is none, it has either appended the reads
// that must precede the next call to pending, or reached the end. For a single key it asks one source at a time.
func (m *Merger) ReadRow(pending *[]partition.DiskRead) (*partition.Mutation, error) {
	if m.isCurrentOutstanding {
		if m.isOneKey {
			return nil, nil
		}
		m.isCurrentOutstanding = false
		source := &m.sources[m.current]
		source.rows = source.rows[1:]
		if m.nextOtherKey != nil && len(source.rows) > 0 && m.isBefore(source.rows[0].Key, m.nextOtherKey) {
			m.isCurrentOutstanding = true
			return &source.rows[0], nil
		}
	}
	m.nextOtherKey = nil
	for {
		isReady, err := m.fillSources(pending)
		if !isReady || m.openCount == 0 {
			return nil, err
		}
		previous := m.current
		source := m.selectSource()
		if row := &source.rows[0]; len(source.hidden) == 0 || !source.hidden.Contains(row.Key) {
			m.isCurrentOutstanding = true
			// Sources that alternate do not pay for the search.
			if m.current == previous && len(source.hidden) == 0 && !m.isOneKey {
				m.nextOtherKey = m.findNextOtherKey()
			}
			return row, nil
		}
		source.rows = source.rows[1:]
	}
}

func (m *Merger) isBefore(key, other []byte) bool {
	order := bytes.Compare(key, other)
	return order != 0 && order > 0 == m.isReverse
}

// findNextOtherKey returns nil if there is no other source, or if one has no row.
func (m *Merger) findNextOtherKey() (key []byte) {
	for index := range m.openCount {
		switch rows := m.sources[index].rows; {
		case index == m.current:
		case len(rows) == 0:
			return nil
		case key == nil || m.isBefore(rows[0].Key, key):
			key = rows[0].Key
		}
	}
	return key
}

// LargeBufferBytes is the size above which the memory of a cursor counts towards the limit of its query.
const LargeBufferBytes = 64 << 10

// MeasureLargeBuffers returns the memory of the cursors that have more than LargeBufferBytes, with their pending reads.
func (m *Merger) MeasureLargeBuffers() (byteCount int) {
	for _, source := range m.sources[:m.openCount] {
		if read, isRead := source.cursor.(partition.DiskRead); isRead && read.GetBufferBytes() > LargeBufferBytes {
			byteCount += read.GetBufferBytes()
		}
	}
	return byteCount
}

// fillSources gives every open source a row, and removes those that have ended.
func (m *Merger) fillSources(pending *[]partition.DiskRead) (isReady bool, err error) {
	isReady = true
	for index := 0; index < m.openCount && (index == 0 || !m.isOneKey); {
		source := &m.sources[index]
		var read partition.DiskRead
		if len(source.rows) == 0 {
			if source.rows, read, err = source.cursor.ReadRows(); err != nil {
				return false, err
			}
		}
		if read != nil {
			*pending = append(*pending, read)
			isReady = false
		} else if len(source.rows) == 0 {
			source.cursor.Close()
			copy(m.sources[index:], m.sources[index+1:m.openCount])
			m.openCount--
			continue
		}
		index++
	}
	return isReady, nil
}

// selectSource returns the newest source of the next key, and drops the rows of that key in the older ones.
func (m *Merger) selectSource() *mergeSource {
	m.current = 0
	best := &m.sources[0]
	for index := 1; index < m.openCount && !m.isOneKey; index++ {
		source := &m.sources[index]
		// A source with the same key as a newer one is behind that one or behind a third, so it cannot be selected.
		if order := bytes.Compare(source.rows[0].Key, best.rows[0].Key); order == 0 {
			source.rows = source.rows[1:]
		} else if order > 0 == m.isReverse {
			best = source
			m.current = index
		}
	}
	return best
}

// ExecuteRow is ReadRow for a caller that may block.
func (m *Merger) ExecuteRow() (*partition.Mutation, error) {
	for {
		var pending []partition.DiskRead
		if row, err := m.ReadRow(&pending); len(pending) == 0 || err != nil {
			return row, err
		}
		for _, read := range pending {
			read.Execute()
		}
	}
}

// SliceCursor is a Cursor of rows that are in memory.
type SliceCursor struct{ Rows []partition.Mutation }

// ReadRows implements Cursor.
func (c *SliceCursor) ReadRows() ([]partition.Mutation, partition.DiskRead, error) {
	rows := c.Rows
	c.Rows = nil
	return rows, nil, nil
}

// Close implements Cursor.
func (c *SliceCursor) Close() {}
