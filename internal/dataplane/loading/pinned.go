package loading

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// pinState tells how much of a pinned row or range is known. It only rises.
type pinState int

const (
	pinPending pinState = iota
	pinSummarized
	pinComplete
)

func getPinState(result *partition.Rows) pinState {
	if result.HasSummaries {
		return pinSummarized
	}
	return pinComplete
}

func (s pinState) canServe(summarize partition.Summarizer) bool {
	return s == pinComplete || s == pinSummarized && summarize != nil
}

// pinnedRow is the state of one key, shared by the loads that name it.
type pinnedRow struct {
	pinState
	key, value     []byte
	found          bool
	referenceCount int
	// keyStorage holds a key of the usual size.
	keyStorage [80]byte
}

func (l *Loader) pinRow(key []byte) *pinnedRow {
	row := l.rows[string(key)]
	if row == nil {
		if l.rows == nil {
			l.rows = map[string]*pinnedRow{}
		}
		row = l.host.GetRangePool().rows.TakeObject()
		// The key does not change until unpinRow has deleted it from the map.
		row.key = append(row.keyStorage[:0], key...)
		l.rows[unsafe.String(unsafe.SliceData(row.key), len(row.key))] = row
	}
	row.referenceCount++
	return row
}

func (l *Loader) unpinRow(row *pinnedRow) {
	row.referenceCount--
	if row.referenceCount == 0 {
		delete(l.rows, string(row.key))
		l.host.GetRangePool().rows.ReleaseObject(row, maxConcurrentParts*maxFreeCount)
	}
}

func (l *Loader) updateRows(mutation partition.Mutation) {
	if mutation.Operation != partition.OperationDeleteRange {
		if row := l.rows[string(mutation.Key)]; row != nil {
			row.setValue(pinComplete, bytes.Clone(mutation.Value), mutation.Operation == partition.OperationPut)
		}
		return
	}
	for _, row := range l.rows {
		if mutation.GetRange().Contains(row.key) {
			row.setValue(pinComplete, nil, false)
		}
	}
}

func (r *pinnedRow) setValue(state pinState, value []byte, found bool) {
	r.pinState = state
	r.found = found
	r.value = nil
	if found {
		r.value = value
	}
}

// installResult ignores the result if a mutation has been applied since the row was pinned.
func (r *pinnedRow) installResult(result *partition.Rows) {
	if state := getPinState(result); state > r.pinState {
		var put partition.Mutation
		if result.RowCount > 0 {
			put, _ = result.Puts.SplitFirst()
		}
		r.setValue(state, put.Value, result.RowCount > 0)
	}
}

// pinnedRange holds all rows of a key range for one load.
type pinnedRange struct {
	pinState
	// covered is the range of the query until the result or a mutation narrows it.
	covered keys.Range
	// rows is in key order. The load's Read owns it while the range is pending.
	rows []partition.Mutation
	// puts is the memory of the load's result.
	puts partition.Batch
	// mutations have been applied to the partition but not yet to rows.
	mutations []partition.Mutation
	// index is the position in Loader.ranges.
	index int
	// owner is charged for the mutations.
	owner     *load
	isReverse bool
	// isClipped is true while rows may have keys that covered has lost.
	isClipped bool
}

func (l *Loader) pinRange(owner *load, query *partition.Query) *pinnedRange {
	pinned := l.host.GetRangePool().takeRange()
	pinned.covered, pinned.owner, pinned.isReverse = query.Range, owner, query.Reverse
	pinned.index = len(l.ranges)
	l.ranges = append(l.ranges, pinned)
	return pinned
}

func (l *Loader) unpinRange(pinned *pinnedRange) {
	last := len(l.ranges) - 1
	l.ranges[pinned.index] = l.ranges[last]
	l.ranges[pinned.index].index = pinned.index
	l.ranges[last] = nil
	l.ranges = l.ranges[:last]
	l.host.GetRangePool().releaseRange(pinned)
}

// updateRanges copies mutation at most once. A range whose load has no room for it ends before it instead, so a scan keeps
// the rows that it needs first.
func (l *Loader) updateRanges(mutation partition.Mutation) {
	isRange, isCopied := mutation.Operation == partition.OperationDeleteRange, false
	byteCount := len(mutation.Key) + len(mutation.Value) + rowOverheadBytes
	for _, r := range l.ranges {
		if isRange && (r.covered.IsEmpty() || !r.covered.Overlaps(mutation.GetRange())) || !isRange && !r.covered.Contains(mutation.Key) {
			continue
		}
		if r.owner.mutationBytes+byteCount > r.owner.maxMutationBytes {
			r.clipBefore(mutation)
			l.clipCount++
			continue
		}
		if !isCopied {
			mutation.Key, mutation.Value, isCopied = bytes.Clone(mutation.Key), bytes.Clone(mutation.Value), true
		}
		r.mutations = append(r.mutations, mutation)
		r.owner.mutationBytes += byteCount
		r.owner.queue.usedBytes += byteCount
	}
}

// clipBefore may leave covered empty.
func (r *pinnedRange) clipBefore(mutation partition.Mutation) {
	kept := partition.ClipBefore(r.covered, mutation.Key, r.isReverse)
	if r.isReverse && mutation.Operation == partition.OperationDeleteRange {
		kept.Start = bytes.Clone(mutation.Value)
	}
	r.covered, r.isClipped = r.covered.Intersect(kept), true
}

func (r *pinnedRange) decodeRows(result *partition.Rows, reverse bool) {
	r.puts = result.Puts
	r.rows = slices.AppendSeq(slices.Grow(r.rows, result.RowCount), result.Puts.IterateMutations())
	if reverse {
		slices.Reverse(r.rows)
	}
}

func (r *pinnedRange) installResult(result *partition.Rows) {
	r.pinState = getPinState(result)
	r.covered = r.covered.Intersect(result.Covered)
	r.applyMutations()
}

// findRow returns the index of the first row at or above key.
func (r *pinnedRange) findRow(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(r.rows, key, func(row partition.Mutation, key []byte) int { return bytes.Compare(row.Key, key) })
}

func (r *pinnedRange) applyMutations() {
	for _, mutation := range r.mutations {
		index, found := r.findRow(mutation.Key)
		switch {
		case mutation.Operation == partition.OperationDeleteRange:
			end, _ := r.findRow(mutation.Value)
			r.rows = slices.Delete(r.rows, index, max(index, end))
		case found && mutation.Operation == partition.OperationDelete:
			r.rows = slices.Delete(r.rows, index, index+1)
		case found:
			r.rows[index] = mutation
		case mutation.Operation == partition.OperationPut && r.covered.Contains(mutation.Key):
			r.rows = slices.Insert(r.rows, index, mutation)
		}
	}
	r.mutations = nil
	if r.isClipped {
		r.rows, r.isClipped = slices.DeleteFunc(r.rows, func(row partition.Mutation) bool { return !r.covered.Contains(row.Key) }), false
	}
}

// canServe reports whether the range holds the beginning of query.
func (r *pinnedRange) canServe(query *partition.Query) bool {
	return r.pinState.canServe(query.Summarize) && r.covered.ContainsBeginning(query.Range, query.Reverse)
}

func (r *pinnedRange) visitRows(query *partition.Query, visit func(key, value []byte) bool) (rowCount int, isStopped bool) {
	r.applyMutations()
	first, _ := r.findRow(query.Start)
	end, _ := r.findRow(query.End)
	for offset := range end - first {
		row := r.rows[first+offset]
		if query.Reverse {
			row = r.rows[end-1-offset]
		}
		if !visit(row.Key, row.Value) {
			return offset + 1, true
		}
	}
	return end - first, false
}

// subtractFrom returns the part of query that follows the range.
func (r *pinnedRange) subtractFrom(query *partition.Query) keys.Range {
	if query.Reverse {
		return keys.Range{Start: query.Start, End: r.covered.Start}
	}
	return keys.Range{Start: r.covered.End, End: query.End}
}
