package activation

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// MaxCachedStateBytes bounds the state that an instance keeps in memory.
const MaxCachedStateBytes = 256

// stateCache spares a hot workflow the read of its own last write.
type stateCache struct {
	// cached is the stored state if isValid is true.
	cached  record.State
	isValid bool
	// buffer holds a small cached state, which spares a step one cache miss.
	buffer [32]byte
}

// tryRead names the row of getState.
func (c *stateCache) tryRead(w *record.Workflow) (isLoaded bool) {
	return c.isValid || !w.Control.HasState || w.Partition.TryReadRow(w.MakeKey(record.KindState), nil)
}

// getState returns the zero value if the workflow has no state. Its data aliases the Reader's buffer or the cache.
func (c *stateCache) getState(w *record.Workflow) record.State {
	switch {
	case c.isValid:
		return c.cached
	case w.Control.HasState:
		return w.GetState()
	default:
		return record.State{}
	}
}

func (c *stateCache) putState(w *record.Workflow, batch *partition.Batch, state record.State) {
	w.PutState(batch, state)
	if c.isValid = len(state.Data) <= MaxCachedStateBytes; c.isValid {
		state.Data = append(c.cached.Data[:0], state.Data...)
		c.cached = state
	}
}

func (c *stateCache) deleteState(w *record.Workflow, batch *partition.Batch) {
	batch.Delete(w.MakeKey(record.KindState))
	c.isValid = false
}
