// Package memstore is the in-memory store of the simulator, the test doubles and the unit tests. It is pure logic.
package memstore

import (
	"bytes"

	"github.com/google/btree"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// Row is immutable. A nil Value means absent.
type Row struct{ Key, Value []byte }

// Rows is an ordered map. It retains the keys and values that it is given.
type Rows struct{ tree *btree.BTreeG[Row] }

// NewRows returns an empty map.
func NewRows() Rows {
	const degree = 8
	return Rows{btree.NewG(degree, func(a, b Row) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

// Clone returns an independent copy in constant time.
func (r Rows) Clone() Rows { return Rows{r.tree.Clone()} }

// Get returns the value of key.
func (r Rows) Get(key []byte) (value []byte, found bool) {
	row, found := r.tree.Get(Row{Key: key})
	return row.Value, found
}

// Set stores or deletes a row, and returns its previous state.
func (r Rows) Set(row Row) Row {
	var previous Row
	if row.Value == nil {
		previous, _ = r.tree.Delete(row)
	} else {
		previous, _ = r.tree.ReplaceOrInsert(row)
	}
	return Row{row.Key, previous.Value}
}

// Scan visits the rows of keyRange until visit returns false.
func (r Rows) Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) {
	if !reverse {
		r.tree.AscendRange(Row{Key: keyRange.Start}, Row{Key: keyRange.End}, func(row Row) bool { return visit(row.Key, row.Value) })
		return
	}
	r.tree.DescendLessOrEqual(Row{Key: keyRange.End}, func(row Row) bool {
		return bytes.Equal(row.Key, keyRange.End) || bytes.Compare(row.Key, keyRange.Start) >= 0 && visit(row.Key, row.Value)
	})
}

// List returns the rows of keyRange in key order.
func (r Rows) List(keyRange keys.Range) (rows []Row) {
	r.Scan(keyRange, false, func(key, value []byte) bool {
		rows = append(rows, Row{key, value})
		return true
	})
	return rows
}

// ListPuts returns the rows of ranges as puts in key order.
func (r Rows) ListPuts(ranges keys.RangeSet) (puts partition.Batch) {
	for _, keyRange := range ranges {
		for _, row := range r.List(keyRange) {
			puts.Put(row.Key, row.Value)
		}
	}
	return puts
}

// ApplyBatch executes batch. It passes each change to onChange unless that is nil.
func (r Rows) ApplyBatch(batch partition.Batch, onChange func(previous, next Row)) {
	setRow := func(next Row) {
		previous := r.Set(next)
		if onChange != nil {
			onChange(previous, next)
		}
	}
	for mutation := range batch.IterateMutations() {
		switch mutation.Operation {
		case partition.OperationPut:
			setRow(Row{mutation.Key, mutation.Value})
		case partition.OperationDelete:
			setRow(Row{Key: mutation.Key})
		case partition.OperationDeleteRange:
			for _, row := range r.List(keys.Range{Start: mutation.Key, End: mutation.Value}) {
				setRow(Row{Key: row.Key})
			}
		}
	}
}

// ReadQuery returns a copy of the present result of query.
func (r Rows) ReadQuery(query *partition.Query) *CompletedRead {
	read := &CompletedRead{}
	read.rows.ResetFor(query)
	keyRange := query.Range
	if keyRange.End == nil {
		keyRange.End = keys.MakeSuccessor(keyRange.Start)
	}
	r.Scan(keyRange, query.Reverse, func(key, value []byte) bool { return read.rows.AddRow(query, key, value) })
	return read
}

// CompletedRead is a partition.Read whose rows are already in memory.
type CompletedRead struct{ rows partition.Rows }

// Execute implements partition.Read.
func (r *CompletedRead) Execute(rows *partition.Rows) bool {
	// The caller's memory is reused, as by the real store.
	puts := append(rows.Puts[:0], r.rows.Puts...)
	*rows = r.rows
	rows.Puts = puts
	return true
}
