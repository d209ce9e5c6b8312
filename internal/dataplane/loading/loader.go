// Package loading lets the services of a primary read applied data without waiting for a disk. It is pure logic.
//
// A read that the store's cache cannot answer is recorded as a miss. The service abandons its event, and LoadMisses
// reads the missed rows outside the shard. The event then runs again with those rows pinned.
//
// The invariants:
//  1. From the start of a load, every applied mutation of its rows is recorded and overrides what the disk returns. A
//     pinned row is therefore current, however long the load took. A range that has no room for a mutation ends before it.
//  2. A load that starts in the completion of another keeps that one's rows pinned. Each round of an event pins at least
//     one more row or raises the allowance of the next, and a shortened range raises the room for mutations. So
//     the event finishes however small the cache is, and whatever is written. A round with RecordProgress keeps nothing
//     pinned, so a loop over many rows holds only those of one iteration.
//  3. A load pins and reads nothing until the shard's Budget has admitted it.
package loading

import (
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// rowLimitGrowth is the factor by which a scan that has passed its expected number of rows grows in each round.
const rowLimitGrowth = 4

// Host is the environment of a Loader.
type Host interface {
	StartLoad(load partition.Load)
	GetRangePool() *RangePool
	// CheckIntact returns an error if the applied data of [start, end) must not be read. A nil end means the key start.
	CheckIntact(start, end []byte) *partition.LoadError
	// FindIntactBeginning takes a range that CheckIntact refuses, and returns the part that a scan passes before the damage.
	FindIntactBeginning(keyRange keys.Range, isReverse bool) keys.Range
}

// Loader is the partition.Reader of one primary's applied data.
type Loader struct {
	table   id.Table
	cache   partition.Cache
	host    Host
	budget  *Budget
	horizon partition.Horizon
	// hiddenTime keeps a scan from pinning the items that an outage has made due, which can be any number.
	hiddenTime id.Time

	// misses and missError come from the reads since the last LoadMisses or DiscardMisses.
	misses    []partition.Query
	missError *partition.LoadError
	// keyBuffer holds the keys of misses, and passes to their load.
	keyBuffer []byte

	// running holds the loads whose completion has not run, and current is the one whose completion is running.
	running []*load
	current *load
	// rows and ranges hold what any load has pinned.
	rows   map[string]*pinnedRow
	ranges []*pinnedRange
	// clipCount counts the ranges that a mutation has shortened.
	clipCount int
	isStopped bool
}

var _ partition.Reader = (*Loader)(nil)

// New returns a Loader without loads.
func New(cache partition.Cache, host Host, budget *Budget) *Loader {
	return &Loader{cache: cache, host: host, budget: budget}
}

// Get implements partition.Reader.
func (l *Loader) Get(key []byte) (value []byte, found bool) {
	value, found, isLoaded := l.TryGet(key, nil)
	partition.AssertLoaded(isLoaded)
	return value, found
}

// TryGet implements partition.Reader.
func (l *Loader) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	if err := l.host.CheckIntact(key, nil); err != nil {
		l.missError = err
		return nil, false, false
	}
	value, found, isLoaded = l.getRow(key, summarize)
	if found && l.horizon.CoversRow(key, value) {
		return nil, false, isLoaded
	}
	return value, found, isLoaded
}

func (l *Loader) getRow(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	if l.current != nil {
		if row := l.rows[string(key)]; row != nil && row.canServe(summarize) {
			return row.value, row.found, true
		}
	}
	value, found, isLoaded = l.cache.Get(key)
	if !isLoaded {
		query := partition.Query{Summarize: summarize}
		query.Start = l.copyKey(key)
		l.misses = append(l.misses, query)
	}
	return value, found, isLoaded
}

func (l *Loader) copyKey(key []byte) []byte {
	start := len(l.keyBuffer)
	l.keyBuffer = append(l.keyBuffer, key...)
	return slices.Clip(l.keyBuffer[start:])
}

// TryScan implements partition.Reader.
func (l *Loader) TryScan(query partition.Query, visit func(key, value []byte) bool) (isLoaded bool) {
	if query.IsEmpty() {
		return true
	}
	if err := l.host.CheckIntact(query.Start, query.End); err != nil {
		return l.scanUntilDamage(query, visit, err)
	}
	if len(l.horizon) > 0 {
		visit = skipCoveredRows(l.horizon, visit)
	}
	pinned := l.findRange(&query)
	if pinned == nil && l.cache.Scan(query.Range, query.Reverse, visit) {
		return true
	}
	visitedCount := 0
	for ; pinned != nil; pinned = l.findRange(&query) {
		rowCount, isStopped := pinned.visitRows(&query, visit)
		visitedCount += rowCount
		query.Range = pinned.subtractFrom(&query)
		if isStopped || query.IsEmpty() {
			return true
		}
	}
	if visitedCount < query.RowLimit {
		query.RowLimit -= visitedCount
	} else if query.RowLimit != 0 {
		query.RowLimit = rowLimitGrowth * visitedCount
	}
	query.Start, query.End, query.HiddenTime = l.copyKey(query.Start), l.copyKey(query.End), l.hiddenTime
	l.misses = append(l.misses, query)
	return false
}

// scanUntilDamage fails with err unless visit stops before the first damaged key.
func (l *Loader) scanUntilDamage(query partition.Query, visit func(key, value []byte) bool, err *partition.LoadError) (isLoaded bool) {
	query.Range = l.host.FindIntactBeginning(query.Range, query.Reverse)
	isStopped := false
	isLoaded = l.TryScan(query, func(key, value []byte) bool {
		isStopped = !visit(key, value)
		return !isStopped
	})
	if isLoaded && !isStopped {
		l.missError = err
	}
	return isLoaded && isStopped
}

// findRange returns a range of the running event that holds the beginning of query, or nil.
func (l *Loader) findRange(query *partition.Query) *pinnedRange {
	for owner := l.current; owner != nil; owner = owner.parent {
		for index := range owner.parts {
			if pinned := owner.parts[index].keyRange; pinned != nil && pinned.canServe(query) {
				return pinned
			}
		}
	}
	return nil
}

// HasMisses reports whether a read has failed since the last LoadMisses or DiscardMisses.
func (l *Loader) HasMisses() bool { return len(l.misses) > 0 || l.missError != nil }

// IsRetrying reports whether the running event has already waited for a load.
func (l *Loader) IsRetrying() bool { return l.current != nil }

// RecordProgress tells that the running event has finished a part of its work that it will not repeat.
func (l *Loader) RecordProgress() {
	if l.current != nil {
		l.current.hasProgress = true
	}
}

// DiscardMisses forgets the misses of an event that will not run again.
func (l *Loader) DiscardMisses() {
	clear(l.misses)
	l.misses, l.keyBuffer = l.misses[:0], l.keyBuffer[:0]
	l.missError = nil
}

// LoadMisses implements the method of partition.Primary.
func (l *Loader) LoadMisses(done partition.LoadCompletion) {
	if l.isStopped || !l.HasMisses() {
		panic("LoadMisses on a stopped primary or without a miss")
	}
	started := l.host.GetRangePool().loads.TakeObject()
	*started = load{
		loader: l, done: done, err: l.missError, referenceCount: 1, runningIndex: len(l.running),
		parts: started.parts, keyBuffer: started.keyBuffer,
	}
	started.keyBuffer, l.keyBuffer = l.keyBuffer, started.keyBuffer
	started.clipCount = l.clipCount
	if l.current != nil && !l.current.hasProgress {
		started.parent = l.current
	}
	if parent := started.parent; parent != nil {
		started.maxMutationBytes = parent.maxMutationBytes
		if parent.clipCount != l.clipCount {
			started.maxMutationBytes = min(allowanceGrowth*parent.maxMutationBytes, math.MaxInt/allowanceGrowth)
		}
		started.parent.referenceCount++
	}
	if started.err == nil {
		started.addParts(l.misses)
	}
	l.DiscardMisses()
	l.running = append(l.running, started)
	l.budget.submitLoad(started)
}

// ApplyBatch must receive every change of the partition's applied data.
func (l *Loader) ApplyBatch(batch partition.Batch) {
	if len(l.rows) == 0 && len(l.ranges) == 0 {
		return
	}
	for mutation := range batch.IterateMutations() {
		l.updateRows(mutation)
		l.updateRanges(mutation)
	}
}

// Stop ends every load with partition.ErrPrimaryStopped.
func (l *Loader) Stop() {
	l.isStopped = true
	for _, abandoned := range l.running {
		abandoned.done(partition.ErrPrimaryStopped)
	}
	l.running = nil
}
