package memprimary

import (
	"maps"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// loadTracker makes a cold Primary miss every read that the running event has not loaded.
type loadTracker struct {
	// IsCold enables misses.
	IsCold bool
	// missed and loaded hold the names of reads.
	missed, loaded map[string]bool
	loads          []pendingLoad
}

type pendingLoad struct {
	names map[string]bool
	done  partition.LoadCompletion
}

func (t *loadTracker) requireRead(name string) (isLoaded bool) {
	if !t.IsCold || t.loaded[name] {
		return true
	}
	if t.missed == nil {
		t.missed = map[string]bool{}
	}
	t.missed[name] = true
	return false
}

func (t *loadTracker) assertNoMisses() {
	if t.missed != nil {
		panic("a miss was not passed to LoadMisses")
	}
}

// LoadMisses implements partition.Primary.
func (t *loadTracker) LoadMisses(done partition.LoadCompletion) {
	if t.missed == nil {
		panic("LoadMisses without a miss")
	}
	maps.Copy(t.missed, t.loaded)
	t.loads = append(t.loads, pendingLoad{t.missed, done})
	t.missed = nil
}

// ShedMisses implements partition.Primary.
func (t *loadTracker) ShedMisses() *partition.LoadError { return nil }

// CountLoads returns the number of pending loads.
func (t *loadTracker) CountLoads() int { return len(t.loads) }

// FinishLoad completes the pending load with the given index. err is nil for success.
func (t *loadTracker) FinishLoad(index int, err *partition.LoadError) {
	t.assertNoMisses()
	finished := t.loads[index]
	t.loads = append(t.loads[:index], t.loads[index+1:]...)
	if err == nil {
		t.loaded = finished.names
	}
	finished.done(err)
	t.loaded = nil
}

// FinishLoads completes the pending loads, and those that their completions start.
func (t *loadTracker) FinishLoads() {
	for len(t.loads) > 0 {
		t.FinishLoad(0, nil)
	}
}

// reader is a partition.Reader of rows that the Primary may replace.
type reader struct {
	rows    *rows
	tracker *loadTracker
}

func (r reader) Get(key []byte) ([]byte, bool) {
	value, found, isLoaded := r.TryGet(key, nil)
	partition.AssertLoaded(isLoaded)
	return value, found
}

func (r reader) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	if !r.tracker.requireRead("get " + string(key)) {
		return nil, false, false
	}
	value, found = r.rows.getRow(key)
	if found {
		value = r.summarizeValue(value, summarize)
	}
	return value, found, true
}

func (r reader) TryScan(query partition.Query, visit func(key, value []byte) bool) (isLoaded bool) {
	if !r.tracker.requireRead("scan " + string(query.Start)) {
		return false
	}
	r.rows.scanRows(query.Start, query.End, query.Reverse, func(key, value []byte) bool {
		return visit(key, r.summarizeValue(value, query.Summarize))
	})
	return true
}

func (r reader) summarizeValue(value []byte, summarize partition.Summarizer) []byte {
	if r.tracker.IsCold && summarize != nil {
		return summarize(value)
	}
	return value
}
