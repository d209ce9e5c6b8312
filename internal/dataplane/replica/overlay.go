package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// minOverlayBuckets is a power of two.
const minOverlayBuckets = 8

// overlay indexes the latest put or delete of each key in a primary's unapplied entries. It is filled when a service
// reads, so that blind writes do not pay for it.
//
// Rows leave in the order of their arrival, so the hash table needs no deletion: a chain ends at a row that has left.
type overlay struct {
	// rows is in the order of the entries, whose memory it aliases. The first removedCount rows have left.
	rows         []overlayRow
	removedCount int
	// buckets has the first link of each chain. Its length is 0 or a power of two.
	buckets []overlayLink
	// ranges holds the range deletions, which hide applied rows, in the order of their entries.
	ranges []overlayRow
	// lastIndex is the last entry that has been added.
	lastIndex id.Index
}

// overlayLink is an index in overlay.rows, plus 1. A link up to overlay.removedCount ends its chain.
type overlayLink uint32

type overlayRow struct {
	partition.Mutation
	index id.Index
	hash  uint64
	// next is an earlier row of the same bucket.
	next overlayLink
	// isReplaced is true if a later row has the same key. The row is then in no chain.
	isReplaced bool
}

// findLink returns the link to the latest row of key, or nil.
func (o *overlay) findLink(key []byte, hash uint64) *overlayLink {
	for link := &o.buckets[hash&uint64(len(o.buckets)-1)]; int(*link) > o.removedCount; link = &o.rows[*link-1].next {
		if row := &o.rows[*link-1]; row.hash == hash && bytes.Equal(row.Key, key) {
			return link
		}
	}
	return nil
}

// findRow returns nil if no unapplied entry has a put or a delete of key.
func (o *overlay) findRow(key []byte) *overlayRow {
	if o.removedCount == len(o.rows) {
		return nil
	}
	if link := o.findLink(key, xxh3.Hash(key)); link != nil {
		return &o.rows[*link-1]
	}
	return nil
}

// iterateRows yields the latest row of each key.
func (o *overlay) iterateRows(yield func(*overlayRow) bool) {
	for index := o.removedCount; index < len(o.rows); index++ {
		if row := &o.rows[index]; !row.isReplaced && !yield(row) {
			return
		}
	}
}

// addMutation takes a mutation of the entry lastIndex.
func (o *overlay) addMutation(mutation partition.Mutation) {
	if mutation.Operation == partition.OperationDeleteRange {
		o.addRange(mutation)
		return
	}
	if len(o.rows) == len(o.buckets) {
		o.rebuildTable()
	}
	hash := xxh3.Hash(mutation.Key)
	if link := o.findLink(mutation.Key, hash); link != nil {
		replaced := &o.rows[*link-1]
		*link, replaced.isReplaced = replaced.next, true
	}
	o.appendRow(overlayRow{Mutation: mutation, index: o.lastIndex, hash: hash})
}

func (o *overlay) appendRow(row overlayRow) {
	bucket := &o.buckets[row.hash&uint64(len(o.buckets)-1)]
	row.next, *bucket = *bucket, overlayLink(len(o.rows)+1)
	o.rows = append(o.rows, row)
}

// rebuildTable drops the rows that have left or are replaced, and sizes the table for at least twice the others.
func (o *overlay) rebuildTable() {
	remaining := slices.DeleteFunc(slices.Delete(o.rows, 0, o.removedCount), func(row overlayRow) bool { return row.isReplaced })
	o.rows, o.removedCount = remaining[:0], 0
	bucketCount := max(2<<bits.Len(uint(len(remaining))), minOverlayBuckets)
	o.buckets = slices.Grow(o.buckets[:0], bucketCount)[:bucketCount]
	clear(o.buckets)
	for _, row := range remaining {
		o.appendRow(row)
	}
}

func (o *overlay) addRange(deletion partition.Mutation) {
	o.ranges = append(o.ranges, overlayRow{Mutation: deletion, index: o.lastIndex})
	for row := range o.iterateRows {
		if deletion.GetRange().Contains(row.Key) {
			row.Operation, row.Value = partition.OperationDelete, nil
		}
	}
}

func (o *overlay) hidesAppliedRow(key []byte) bool {
	return slices.ContainsFunc(o.ranges, func(deletion overlayRow) bool { return deletion.GetRange().Contains(key) })
}

// removeEntry forgets the rows of the entries up to index, which have been applied.
func (o *overlay) removeEntry(index id.Index) {
	if len(o.ranges) > 0 {
		o.ranges = slices.DeleteFunc(o.ranges, func(deletion overlayRow) bool { return deletion.index <= index })
	}
	for ; o.removedCount < len(o.rows) && o.rows[o.removedCount].index <= index; o.removedCount++ {
		o.rows[o.removedCount] = overlayRow{}
	}
}
