package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// These addresses stand for the bounds of a scan.
const startBound, endBound rowAddress = math.MaxUint32 - 1, math.MaxUint32

// A scan of one partition key builds no tree while the memtable has at most maxFilteredRows rows, and the key at most
// maxSelectedRows. Passing over a row costs about a thousandth of its insertion.
const maxFilteredRows, maxSelectedRows = 2048, 32

// unorderedRow holds the getHashTag of a row's key above its rowAddress.
type unorderedRow uint64

// getHashTag returns the low half of the hash of key's partition key. The high half selects the partition.
func getHashTag(key []byte) uint32 { return binary.BigEndian.Uint32(key[run.MinKeyBytes-4:]) }

// orderedRow orders a row of a memtable. The first bytes of its key decide most comparisons: the table and the hash,
// and for the records of the partition itself their kind and time.
type orderedRow struct {
	words [4]uint64
	at    rowAddress
}

func makeOrderedRow(key []byte, at rowAddress) (row orderedRow) {
	var padded [32]byte
	copy(padded[:], key)
	for index := range row.words {
		row.words[index] = binary.BigEndian.Uint64(padded[8*index:])
	}
	row.at = at
	return row
}

func (m *memtable) getOrderedKey(at rowAddress) []byte {
	switch at {
	case startBound:
		return m.bounds.Start
	case endBound:
		return m.bounds.End
	default:
		return m.getRecord(at).getKey()
	}
}

func (m *memtable) compareRows(a, b orderedRow) int {
	for index := range a.words {
		if a.words[index] != b.words[index] {
			return cmp.Compare(a.words[index], b.words[index])
		}
	}
	return bytes.Compare(m.getOrderedKey(a.at), m.getOrderedKey(b.at))
}

var freeTreeNodes = btree.NewFreeListG[orderedRow](256)

// releaseOrder follows the last visitRange.
func (m *memtable) releaseOrder() {
	if m.tree != nil {
		m.tree.Clear(true)
	}
	offheap.FreeWords(m.arena, m.unordered)
	m.tree, m.unordered, m.bounds = nil, nil, keys.Range{}
}

// visitRange visits the puts and deletes of a range without session records, until visit returns false.
func (m *memtable) visitRange(keyRange keys.Range, reverse bool, visit func(partition.Mutation) bool) {
	if m.recordCount == len(m.sessions) || m.tryVisitPartitionKey(keyRange, reverse, visit) {
		return
	}
	if m.tree == nil {
		m.tree = btree.NewWithFreeListG(treeDegree, func(a, b orderedRow) bool { return m.compareRows(a, b) < 0 }, freeTreeNodes)
	}
	for _, row := range m.unordered {
		m.tree.ReplaceOrInsert(makeOrderedRow(m.getRecord(rowAddress(row)).getKey(), rowAddress(row)))
	}
	m.unordered = m.unordered[:0]
	m.bounds = keyRange
	start, end := makeOrderedRow(keyRange.Start, startBound), makeOrderedRow(keyRange.End, endBound)
	visitRow := func(row orderedRow) bool {
		record := m.getRecord(row.at)
		return record.getState() == rowRemoved || visit(record.getMutation())
	}
	if !reverse {
		m.tree.AscendRange(start, end, visitRow)
		return
	}
	m.tree.DescendLessOrEqual(end, func(row orderedRow) bool {
		return m.compareRows(row, start) >= 0 && (m.compareRows(row, end) == 0 || visitRow(row))
	})
}

// tryVisitPartitionKey is visitRange without the tree. It returns false, and has visited nothing, if the scan needs that.
func (m *memtable) tryVisitPartitionKey(keyRange keys.Range, reverse bool, visit func(partition.Mutation) bool) (isDone bool) {
	start := keyRange.Start
	if m.tree != nil || len(m.unordered) > maxFilteredRows || len(start) < run.MinKeyBytes ||
		!bytes.HasPrefix(keyRange.End, start[:run.MinKeyBytes]) {
		return false
	}
	hashTag, selected := getHashTag(start), make([]rowAddress, 0, maxSelectedRows)
	for _, row := range m.unordered {
		if uint32(row>>32) != hashTag {
			continue
		}
		if record := m.getRecord(rowAddress(row)); record.getState() != rowRemoved && keyRange.Contains(record.getKey()) {
			if len(selected) == maxSelectedRows {
				return false
			}
			selected = append(selected, rowAddress(row))
		}
	}
	slices.SortFunc(selected, func(a, b rowAddress) int { return bytes.Compare(m.getRecord(a).getKey(), m.getRecord(b).getKey()) })
	if reverse {
		slices.Reverse(selected)
	}
	for _, at := range selected {
		if !visit(m.getRecord(at).getMutation()) {
			break
		}
	}
	return true
}
