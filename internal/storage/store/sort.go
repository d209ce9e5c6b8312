package store

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
)

// A frozen memtable is sorted by the radix of orderedRow.words, which hold hashes and times. Only rows with equal words are
// then compared by their keys. journal/step-cost.md has the figures.

const (
	// maxRadixBits keeps the counters and the write positions of one pass in the processor's cache.
	maxRadixBits = 10
	// Up to maxInsertionRows rows are sorted by insertion.
	maxInsertionRows = 16
	// prefetchDistance is the number of rows by which the load of a record precedes its use.
	prefetchDistance = 12
)

// sortScratch is the memory of sortRows.
type sortScratch struct{ rows, buffer []orderedRow }

var sortScratchPool = sync.Pool{New: func() any { return &sortScratch{} }}

// sortRows returns the puts and deletes of a memtable that no longer changes, in key order. The result is valid until the
// next call, or the release of the memtable.
func (m *memtable) sortRows() []rowAddress {
	scratch := sortScratchPool.Get().(*sortScratch)
	defer sortScratchPool.Put(scratch)
	scratch.rows, scratch.buffer = slices.Grow(scratch.rows[:0], m.recordCount), slices.Grow(scratch.buffer[:0], m.recordCount)
	rows := scratch.rows
	for at, record := range m.iterateRecords {
		if key := record.getKey(); !isSessionKey(key) {
			rows = append(rows, makeOrderedRow(key, at))
		}
	}
	// The sort is stable, so the records of one session key stay in the order of their writes.
	for index, at := range m.sessions {
		m.prefetchRecord(m.sessions, index+prefetchDistance)
		if record := m.getRecord(at); record.getState() != rowRemoved {
			rows = append(rows, makeOrderedRow(record.getKey(), at))
		}
	}
	sortByWords(rows, scratch.buffer[:len(rows)], 0)
	offheap.FreeWords(m.arena, m.sorted)
	m.sorted = offheap.AllocateWords[rowAddress](m.arena, max(len(rows), 1))
	addresses := m.sorted[:len(rows)]
	for index := range rows {
		addresses[index] = rows[index].at
	}
	return m.sortTies(rows, addresses)
}

// prefetchRecord loads the start of the record addresses[index], if that exists.
func (m *memtable) prefetchRecord(addresses []rowAddress, index int) {
	if index < len(addresses) {
		cpucache.PrefetchBytes(m.getChunkFrom(addresses[index]), prefetchedRowBytes)
	}
}

// sortTies takes the result of sortByWords and its addresses. It orders those whose rows have equal words, and keeps only the
// last record of each key.
func (m *memtable) sortTies(rows []orderedRow, addresses []rowAddress) []rowAddress {
	compareKeys := func(a, b rowAddress) int { return bytes.Compare(m.getRecord(a).getKey(), m.getRecord(b).getKey()) }
	sorted := addresses[:0]
	for start, end := 0, 0; start < len(rows); start = end {
		for end++; end < len(rows) && rows[end].words == rows[start].words; end++ {
			m.prefetchRecord(addresses, end+prefetchDistance-1)
			m.prefetchRecord(addresses, end+prefetchDistance)
		}
		ties := addresses[start:end]
		slices.SortStableFunc(ties, compareKeys)
		for index, at := range ties {
			if index+1 == len(ties) || compareKeys(at, ties[index+1]) != 0 {
				sorted = append(sorted, at)
			}
		}
	}
	return sorted
}

// sortByWords is a stable sort of rows whose words before wordIndex are equal. buffer has the same length.
func sortByWords(rows, buffer []orderedRow, wordIndex int) {
	if len(rows) <= maxInsertionRows {
		insertRows(rows, wordIndex)
		return
	}
	var lowest, highest uint64
	for ; ; wordIndex++ {
		if wordIndex == len(rows[0].words) {
			return
		}
		if lowest, highest = findWordBounds(rows, wordIndex); lowest != highest {
			break
		}
	}
	radixBits := min(bits.Len(uint(len(rows)))-1, maxRadixBits)
	shift := max(bits.Len64(highest-lowest)-radixBits, 0)
	var counters [1 << maxRadixBits]int32
	ends := counters[:1<<radixBits]
	for index := range rows {
		ends[(rows[index].words[wordIndex]-lowest)>>shift]++
	}
	var start int32
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for index := range rows {
		end := &ends[(rows[index].words[wordIndex]-lowest)>>shift]
		buffer[*end] = rows[index]
		*end++
	}
	copy(rows, buffer)
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			sortByWords(rows[start:end], buffer[:end-start], wordIndex)
		}
		start = end
	}
}

func findWordBounds(rows []orderedRow, wordIndex int) (lowest, highest uint64) {
	lowest = rows[0].words[wordIndex]
	for index := range rows {
		lowest, highest = min(lowest, rows[index].words[wordIndex]), max(highest, rows[index].words[wordIndex])
	}
	return lowest, highest
}

// insertRows is sortByWords for a few rows.
func insertRows(rows []orderedRow, wordIndex int) {
	for count := 1; count < len(rows); count++ {
		inserted, index := rows[count], count
		for ; index > 0 && slices.Compare(rows[index-1].words[wordIndex:], inserted.words[wordIndex:]) > 0; index-- {
			rows[index] = rows[index-1]
		}
		rows[index] = inserted
	}
}
