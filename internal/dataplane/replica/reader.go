package replica

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// primaryReader reads the rows of a term: those of its unapplied entries, and below them the applied data.
type primaryReader struct {
	replica *replica
	loader  *loading.Loader
	overlay overlay
}

func (p *primaryReader) updateOverlay() {
	o := &p.overlay
	r := p.replica
	for o.lastIndex = max(o.lastIndex, r.getApplied()); o.lastIndex < r.log.GetLastIndex(); {
		o.lastIndex++
		for mutation := range entrylog.GetBatch(r.log.GetCachedEntry(o.lastIndex)).IterateMutations() {
			o.addMutation(mutation)
		}
	}
}

// Get implements partition.Reader over applied and unapplied entries.
func (p *primaryReader) Get(key []byte) (value []byte, found bool) {
	value, found, isLoaded := p.TryGet(key, nil)
	partition.AssertLoaded(isLoaded)
	return value, found
}

// TryGet implements partition.Reader over applied and unapplied entries.
func (p *primaryReader) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	p.updateOverlay()
	if row := p.overlay.findRow(key); row != nil {
		return row.Value, row.Operation == partition.OperationPut, true
	}
	value, found, isLoaded = p.loader.TryGet(key, summarize)
	if found && p.overlay.hidesAppliedRow(key) {
		return nil, false, isLoaded
	}
	return value, found, isLoaded
}

// TryScan implements partition.Reader over applied and unapplied entries. Its cost grows with the unapplied keys.
func (p *primaryReader) TryScan(query partition.Query, visit func(key, value []byte) bool) (isLoaded bool) {
	p.updateOverlay()
	compare := bytes.Compare
	if query.Reverse {
		compare = func(a, b []byte) int { return bytes.Compare(b, a) }
	}
	var rows []partition.Mutation
	for row := range p.overlay.iterateRows {
		if query.Contains(row.Key) {
			rows = append(rows, row.Mutation)
		}
	}
	slices.SortFunc(rows, func(a, b partition.Mutation) int { return compare(a.Key, b.Key) })
	isActive := true
	visitNextRow := func() {
		if row := rows[0]; row.Operation == partition.OperationPut {
			isActive = visit(row.Key, row.Value)
		}
		rows = rows[1:]
	}
	isLoaded = p.loader.TryScan(query, func(key, value []byte) bool {
		for isActive && len(rows) > 0 && compare(rows[0].Key, key) < 0 {
			visitNextRow()
		}
		if isActive && len(rows) > 0 && bytes.Equal(rows[0].Key, key) {
			visitNextRow()
		} else if isActive && !p.overlay.hidesAppliedRow(key) {
			isActive = visit(key, value)
		}
		return isActive
	})
	for isLoaded && isActive && len(rows) > 0 {
		visitNextRow()
	}
	return isLoaded
}

// GetCommitted implements partition.Primary.
func (p *primaryReader) GetCommitted() partition.Reader { return p.loader }

// LoadMisses implements partition.Primary.
func (p *primaryReader) LoadMisses(done partition.LoadCompletion) { p.loader.LoadMisses(done) }

// DiscardMisses implements partition.Primary.
func (p *primaryReader) DiscardMisses() { p.loader.DiscardMisses() }

// ShedMisses implements partition.Primary. It does not waste the earlier loads of a request, unless they were small
// and the next is large.
func (p *primaryReader) ShedMisses() *partition.LoadError {
	h := p.replica.host
	loadCount := h.serviceLoadCount + h.loadBudget.CountWaitingSmallLoads()
	hasRoom := loadCount < minShedLoads || loadCount < maxServiceLoads && h.serviceLoadDelay <= maxLoadDelay
	if (hasRoom || p.loader.IsRetrying() || p.loader.IsLight()) && !p.loader.IsQueueFull() {
		return nil
	}
	p.loader.DiscardMisses()
	return errTooManyLoads
}

// GetLoadBytes returns the memory of the loads of all primaries.
func (h *Host) GetLoadBytes() int { return h.loadBudget.GetUsedBytes() }
