package store

import (
	"bytes"
	"encoding/binary"

	"github.com/google/btree"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/keys"
)

const (
	treeDegree = 16
	// pinnedRowBytes is the memory of a row in the slice and in a half-full tree.
	pinnedRowBytes = 64
)

// These addresses stand for the bounds of a range query.
const startBound, endBound address = 1, 2

// pinnedRows holds the rows of a partition whose state may not be in Pebble. A scan needs no other row, and only a scan
// puts them in order, so a secondary normally does not pay for that.
type pinnedRows struct {
	cache *recordCache
	// addresses is in the order of appending. Jobs in flight include the first inFlightCount, and byOrder the first
	// orderedCount.
	addresses                   []address
	inFlightCount, orderedCount int
	// sessionCount is the number of session records among the rows.
	sessionCount int
	byOrder      *btree.BTreeG[treeItem]
	bounds       keys.Range
}

// treeItem orders a row. Its first 16 key bytes, the table and the hash, decide most comparisons.
type treeItem struct {
	high, low uint64
	at        address
}

func makeTreeItem(key []byte, at address) treeItem {
	var prefix [16]byte
	copy(prefix[:], key)
	return treeItem{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), at}
}

func (p *pinnedRows) getKey(at address) []byte {
	switch at {
	case startBound:
		return p.bounds.Start
	case endBound:
		return p.bounds.End
	default:
		return p.cache.getRecord(at).getKey()
	}
}

func (p *pinnedRows) isLess(a, b treeItem) bool {
	if a.high != b.high {
		return a.high < b.high
	}
	if a.low != b.low {
		return a.low < b.low
	}
	return a.at != b.at && bytes.Compare(p.getKey(a.at), p.getKey(b.at)) < 0
}

func (p *pinnedRows) pinRow(at address, isSession bool) {
	if isSession {
		p.sessionCount++
	}
	p.cache.getSegment(at).pinCount++
	p.cache.size += pinnedRowBytes
	p.addresses = append(p.addresses, at)
}

// unpinRows releases the rows of the partition's oldest job.
// Its session records leave the cache, so that their expiry needs no new epoch.
func (p *pinnedRows) unpinRows(count int, sessionRows []address) {
	for _, at := range sessionRows {
		p.cache.removeRecord(at)
	}
	p.sessionCount -= len(sessionRows)
	p.cache.size -= int64(count) * pinnedRowBytes
	for _, at := range p.addresses[:count] {
		p.cache.getSegment(at).pinCount--
	}
	p.addresses = fifo.DropPrefix(p.addresses, count)
	if count > 0 {
		p.inFlightCount -= count
		p.orderedCount = 0
		p.byOrder = nil
	}
}

func (p *pinnedRows) updateOrder() {
	if p.byOrder == nil {
		p.byOrder = btree.NewG(treeDegree, p.isLess)
	}
	for _, at := range p.addresses[p.orderedCount:] {
		if row := p.cache.getRecord(at); !row.hasFlag(flagRemoved) {
			p.byOrder.ReplaceOrInsert(makeTreeItem(row.getKey(), at))
		}
	}
	p.orderedCount = len(p.addresses)
}

// visitRange visits the rows in keyRange until visit returns false.
func (p *pinnedRows) visitRange(keyRange keys.Range, reverse bool, visit func(cacheRecord) bool) {
	if len(p.addresses) == 0 {
		return
	}
	p.updateOrder()
	p.bounds = keyRange
	start := makeTreeItem(keyRange.Start, startBound)
	end := makeTreeItem(keyRange.End, endBound)
	visitItem := func(item treeItem) bool {
		row := p.cache.getRecord(item.at)
		return row.hasFlag(flagRemoved) || visit(row)
	}
	if !reverse {
		p.byOrder.AscendRange(start, end, visitItem)
		return
	}
	p.byOrder.DescendLessOrEqual(end, func(item treeItem) bool {
		return !p.isLess(item, end) || !p.isLess(item, start) && visitItem(item)
	})
}
