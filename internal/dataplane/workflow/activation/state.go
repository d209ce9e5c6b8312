package activation

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// MaxCachedStateBytes bounds the state that an instance keeps in memory. It is below record.MinDeltaStateBytes.
const MaxCachedStateBytes = 256

// stateCache spares a hot workflow the read of its own last write.
type stateCache struct {
	// cached is the stored state if isValid is true.
	cached  record.State
	isValid bool
	// buffer holds a small cached state, which spares a step one cache miss.
	buffer [32]byte
}

// tryRead names the rows of getState and repeatState.
func (c *stateCache) tryRead(w *record.Workflow) (isLoaded bool) {
	return c.isValid || !w.Control.HasState || w.TryReadState()
}

// getState returns the zero value if the workflow has no state. Its data is valid as that of record.Workflow.GetState.
func (c *stateCache) getState(w *record.Workflow) (record.State, record.StateLayout) {
	switch {
	case c.isValid:
		return c.cached, record.StateLayout{}
	case w.Control.HasState:
		return w.GetState()
	default:
		return record.State{}, record.StateLayout{}
	}
}

// putState takes the layout of the state that it replaces.
func (c *stateCache) putState(w *record.Workflow, batch *partition.Batch, state record.State, previous record.StateLayout) {
	w.PutState(batch, state, previous)
	if c.isValid = len(state.Data) <= MaxCachedStateBytes; c.isValid {
		state.Data = append(c.cached.Data[:0], state.Data...)
		c.cached = state
	}
}

// repeatState is putState for a step that leaves the data unchanged.
func (c *stateCache) repeatState(w *record.Workflow, batch *partition.Batch, version record.StateVersion) {
	state, layout := c.getState(w)
	if len(state.Data) < record.MinDeltaStateBytes {
		c.putState(w, batch, record.State{StateVersion: version, Data: state.Data}, layout)
	} else {
		w.RepeatState(batch, version)
	}
}

func (c *stateCache) deleteState(w *record.Workflow, batch *partition.Batch) {
	w.DeleteState(batch)
	c.isValid = false
}
