package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A state is its KindState record, the base, unless a KindStateDelta record refers to that base. A step that changes a small
// part of a large state replaces only the delta, which always leads from the base to the current state. So a state is read
// from at most two rows.

const (
	// MinDeltaStateBytes is the size that both a base and its delta's target have at least. Below it, writing the whole state
	// costs less than the cold read of a second row. It is part of the format.
	MinDeltaStateBytes = 768
	// A delta has at most the size of its target over maxDeltaDivisor. A step with a larger one writes a new base.
	maxDeltaDivisor = 4
)

// StateVersion identifies a state among all that its workflow ever has.
type StateVersion struct{ StepCount, ActivationNumber uint64 }

func (v StateVersion) appendTo(output []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(output, v.StepCount), v.ActivationNumber)
}

func splitStateVersion(data []byte) (version StateVersion, rest []byte) {
	version.StepCount, rest = splitVarint(data)
	version.ActivationNumber, rest = splitVarint(rest)
	return version, rest
}

// StateLayout describes the records of a state. The zero value is that of a small state, or of none.
type StateLayout struct{ hasLargeBase, hasDelta bool }

// State is the state of a workflow after a step.
type State struct {
	StateVersion
	Data []byte
}

// MayHaveDelta takes a KindState record or the result of SummarizeState.
func MayHaveDelta(base []byte) bool { return len(base) == 0 || len(base) >= MinDeltaStateBytes }

// TryReadState names the rows of GetState and RepeatState.
func (w *Workflow) TryReadState() (isLoaded bool) {
	base, _, isLoaded := w.Partition.TryGet(w.MakeKey(KindState), nil)
	if isLoaded && len(base) < MinDeltaStateBytes {
		return true
	}
	return w.Partition.TryReadRow(w.MakeKey(KindStateDelta), nil) && isLoaded
}

// storedState holds the records of a state. baseData aliases the Reader's buffer, and delta that of the Codec.
type storedState struct {
	StateLayout
	version, baseVersion StateVersion
	baseData, delta      []byte
}

func (w *Workflow) getBase() (version StateVersion, data []byte) {
	base, _ := w.Partition.Get(w.MakeKey(KindState))
	return splitStateVersion(base)
}

func (w *Workflow) getStoredState() (stored storedState) {
	p := w.Partition
	stored.baseVersion, stored.baseData = w.getBase()
	stored.version, stored.hasLargeBase = stored.baseVersion, len(stored.baseData) >= MinDeltaStateBytes
	if !stored.hasLargeBase {
		return stored
	}
	if value, found := p.Get(w.MakeKey(KindStateDelta)); found {
		version, rest := splitStateVersion(value)
		if baseVersion, delta := splitStateVersion(rest); baseVersion == stored.baseVersion {
			p.deltaBuffer = append(p.deltaBuffer[:0], delta...)
			stored.version, stored.delta, stored.hasDelta = version, p.deltaBuffer, true
		}
	}
	_, stored.baseData = w.getBase() // The read of the delta has ended the lifetime of the first result.
	return stored
}

// GetState returns the state, which must exist. Its data is valid until the next call on the Reader or on a state.
func (w *Workflow) GetState() (State, StateLayout) {
	p, stored := w.Partition, w.getStoredState()
	if !stored.hasDelta {
		return State{stored.version, stored.baseData}, stored.StateLayout
	}
	p.stateBuffer = appendDeltaTarget(p.stateBuffer[:0], stored.baseData, stored.delta)
	return State{stored.version, p.stateBuffer}, stored.StateLayout
}

// PutState replaces a state whose layout is previous. It needs no row, and no miss may be pending. state.Data may alias
// the Reader's buffer only below MinDeltaStateBytes.
func (w *Workflow) PutState(batch *partition.Batch, state State, previous StateLayout) {
	if previous.hasLargeBase && len(state.Data) >= MinDeltaStateBytes && w.canPutDelta() && w.tryPutDelta(batch, state) {
		return
	}
	if previous.hasDelta {
		batch.Delete(w.MakeKey(KindStateDelta))
	}
	w.putStateRow(batch, KindState, state.Data, state.StateVersion)
}

func (w *Workflow) canPutDelta() bool { return w.Partition.GetClusterVersion() >= id.ClusterVersion6 }

// tryPutDelta fails if the base has left the memory during the step. Writing a new one is no dearer than a load then, and
// keeps it in memory for the next step.
func (w *Workflow) tryPutDelta(batch *partition.Batch, state State) (isWritten bool) {
	p := w.Partition
	base, found, isLoaded := p.TryGet(w.MakeKey(KindState), nil)
	if !isLoaded {
		p.DiscardMisses()
	}
	if !found {
		return false
	}
	baseVersion, baseData := splitStateVersion(base)
	if p.deltaBuffer, isWritten = appendDelta(p.deltaBuffer[:0], baseData, state.Data, len(state.Data)/maxDeltaDivisor); isWritten {
		w.putStateRow(batch, KindStateDelta, p.deltaBuffer, state.StateVersion, baseVersion)
	}
	return isWritten
}

// RepeatState gives the state, which must exist, a new version.
func (w *Workflow) RepeatState(batch *partition.Batch, version StateVersion) {
	p, stored := w.Partition, w.getStoredState()
	switch {
	case stored.hasDelta:
		w.putStateRow(batch, KindStateDelta, stored.delta, version, stored.baseVersion)
	case stored.hasLargeBase && w.canPutDelta():
		p.deltaBuffer, _ = appendDelta(p.deltaBuffer[:0], stored.baseData, stored.baseData, MinDeltaStateBytes)
		w.putStateRow(batch, KindStateDelta, p.deltaBuffer, version, stored.baseVersion)
	default:
		w.putStateRow(batch, KindState, stored.baseData, version)
	}
}

func (w *Workflow) putStateRow(batch *partition.Batch, kind keys.Kind, data []byte, versions ...StateVersion) {
	var buffer [4 * binary.MaxVarintLen64]byte
	header := buffer[:0]
	for _, version := range versions {
		header = version.appendTo(header)
	}
	batch.Put(w.MakeKey(kind), header, data)
}

// DeleteState needs no row.
func (w *Workflow) DeleteState(batch *partition.Batch) {
	batch.Delete(w.MakeKey(KindStateDelta))
	batch.Delete(w.MakeKey(KindState))
}
