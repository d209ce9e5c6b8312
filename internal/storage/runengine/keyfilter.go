package runengine

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// GetKeyFilter implements engine.Engine.
func (e *Engine) GetKeyFilter(partitionID id.Partition) engine.KeyFilter {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.common.Damage.GetSequence() > e.damage.releasedSequence {
		return nil
	}
	return e.getVersionLocked(partitionID)
}

// MayContain implements engine.KeyFilter.
func (v *version) MayContain(key []byte) bool {
	keyRange := keys.Range{Start: key}
	lookup := run.MakeLookup(keyRange)
	// A miss is followed by a read, which asks every filter.
	v.prefetchFilters(&lookup)
	// The oldest run has most keys.
	for index := len(v.runs) - 1; index >= 0; index-- {
		if v.needsRead(v.runs[index].findCandidates(keyRange, &lookup), &lookup) {
			return true
		}
	}
	return false
}

func (v *version) prefetchFilters(lookup *run.Lookup) {
	for index := range v.runs {
		v.runs[index].filter.PrefetchLine(lookup)
	}
}

// needsRead reports whether a query must read segments, which belong to v.
func (v *version) needsRead(segments []segment, lookup *run.Lookup) bool {
	match := matchSegments(segments, lookup)
	if match == run.MatchNoItem {
		v.absentItemCount.Add(1)
	}
	return match == run.MatchPossible
}
