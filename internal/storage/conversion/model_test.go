package conversion

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// partitionState has no rows if its progress is empty.
type partitionState struct {
	rows     map[string]string
	progress string
}

// partitionModel holds the states to which a crash may return. The last one is current.
type partitionModel struct {
	id       id.Partition
	keyRange keys.Range
	keys     []string
	states   []partitionState
}

func newPartitionModel(index uint32) *partitionModel {
	m := &partitionModel{id: id.MakePartition(testTable, index), states: []partitionState{{rows: map[string]string{}}}}
	m.keyRange = keys.MakePartitionRange(m.id, partitionCount)
	for suffix := range byte(20) {
		prefix := keys.AppendPartitionPrefix(nil, m.keyRange, keys.KindSession)
		m.keys = append(m.keys, string(append(prefix, 0, 0, 0, 0, 0, suffix/4, suffix)))
	}
	for suffix := 0; len(m.keys) < 80; suffix++ {
		if key := fmt.Sprint("key", suffix/4); keys.FindPartitionIndex(key, partitionCount) == index {
			m.keys = append(m.keys, string(append(keys.AppendKeyPrefix(nil, testTable, key, keys.KindItem), byte(suffix))))
		}
	}
	slices.Sort(m.keys)
	return m
}

func (m *partitionModel) getState() partitionState { return m.states[len(m.states)-1] }

// drawChange also appends the state after the change.
func (m *partitionModel) drawChange(random *rand.Rand, isDropped bool) engine.Change {
	if isDropped {
		m.states = append(m.states, partitionState{rows: map[string]string{}})
		return makeChange(m.id, keys.RangeSet{m.keyRange}, nil)
	}
	rows := maps.Clone(m.getState().rows)
	change := engine.Change{Partition: m.id}
	change.Progress, _ = (&wire.Progress{AppliedIndex: 1 + random.Uint64()>>1}).MarshalVT()
	if start, end := random.IntN(len(m.keys)), random.IntN(6*len(m.keys)); start < end && end < len(m.keys) {
		change.Deleted = keys.RangeSet{{Start: []byte(m.keys[start]), End: []byte(m.keys[end])}}
		maps.DeleteFunc(rows, func(key, _ string) bool { return change.Deleted.Contains([]byte(key)) })
	}
	var batch partition.Batch
	for _, key := range m.keys {
		switch choice := random.IntN(20); {
		case choice < 4:
			rows[key] = fmt.Sprintf("%040x", random.Uint64())
			batch.Put([]byte(key), []byte(rows[key]))
		case choice == 4:
			delete(rows, key)
			batch.Delete([]byte(key))
		}
	}
	change.Rows, change.ByteCount = batch.IterateMutations(), len(batch)
	m.states = append(m.states, partitionState{rows, string(change.Progress)})
	return change
}

// openRead is a read that continues across other operations.
type openRead struct {
	model      *partitionModel
	merger     engine.Merger
	isSnapshot bool
	// states are those since the read began.
	states []partitionState
	rows   map[string]string
}

func beginRead(e *Engine, m *partitionModel, isSnapshot bool) *openRead {
	read := &openRead{model: m, isSnapshot: isSnapshot, states: []partitionState{m.getState()}, rows: map[string]string{}}
	query := &partition.Query{Range: m.keyRange, RowLimit: 1}
	var cursors []engine.Cursor
	if isSnapshot {
		cursors = e.OpenSnapshot(m.id, query)
	} else {
		cursors = e.AppendCursors(nil, m.id, query)
	}
	read.merger.Reset(query)
	for _, cursor := range cursors {
		read.merger.AddSource(cursor, nil)
	}
	return read
}

// readRows closes the read if it ends or fails within rowLimit rows.
func (r *openRead) readRows(rowLimit int) (isEnded bool, err error) {
	for range rowLimit {
		row, err := r.merger.ExecuteRow()
		if row == nil {
			r.merger.Close()
			return true, err
		}
		if row.Operation == partition.OperationPut {
			r.rows[string(row.Key)] = string(row.Value)
		}
	}
	return false, nil
}

func (r *openRead) checkRows(t *testing.T) {
	t.Helper()
	for _, key := range r.model.keys {
		if !slices.ContainsFunc(r.states, func(state partitionState) bool { return state.rows[key] == r.rows[key] }) {
			t.Fatalf("partition %v: key %x has the value %q, which it had at no time of the read", r.model.id, key, r.rows[key])
		}
	}
}

// findState returns the index of the state that e has, and fails if there is none.
func (m *partitionModel) findState(t *testing.T, e *Engine, states []partitionState) int {
	t.Helper()
	read := beginRead(e, m, false)
	_, readErr := read.readRows(len(m.keys) * 2)
	progress, err := e.LoadProgress(m.id)
	testutil.RequireNoError(t, errors.Join(err, readErr))
	index := slices.IndexFunc(states, func(state partitionState) bool {
		return bytes.Equal(progress, []byte(state.progress)) && maps.Equal(state.rows, read.rows)
	})
	if index < 0 {
		t.Fatalf("partition %v has %d rows and the progress %x, which is none of %d expected states",
			m.id, len(read.rows), progress, len(states))
	}
	return index
}

func (f *fixture) advanceReads() {
	f.reads = slices.DeleteFunc(f.reads, func(read *openRead) bool {
		isEnded, err := read.readRows(f.random.IntN(20))
		if errors.Is(err, engine.ErrStale) {
			return true
		}
		testutil.RequireNoError(f.t, err)
		if isEnded {
			read.checkRows(f.t)
		}
		return isEnded
	})
}

func (f *fixture) commitRandomChanges() {
	var changes []engine.Change
	for _, index := range f.random.Perm(len(f.models))[:1+f.random.IntN(3)] {
		changes = append(changes, f.models[index].drawChange(f.random, f.random.IntN(12) == 0))
	}
	f.commitChanges(changes...)
	for _, read := range f.reads {
		if !read.isSnapshot {
			read.states = append(read.states, read.model.getState())
		}
	}
}

func (f *fixture) runRandomOperation() {
	model := f.models[f.random.IntN(len(f.models))]
	switch choice := f.random.IntN(100); {
	case choice < 30:
		f.commitRandomChanges()
	case choice < 65:
		f.runMaintenance()
	case choice < 73:
		f.reads = append(f.reads, beginRead(f.engine, model, f.random.IntN(2) == 0))
	case choice < 85:
		f.advanceReads()
	case choice < 89:
		f.syncEngine()
	case choice < 98:
		// Either engine may make its commits durable by itself.
		f.engine.visitEngines(func(part engine.Engine) {
			if f.random.IntN(2) == 0 {
				testutil.RequireNoError(f.t, ignoreDiskFull(part.Sync()))
			}
		})
	default:
		f.crashEngine()
	}
	model.findState(f.t, f.engine, model.states[len(model.states)-1:])
}

func TestConversionMatchesModelWithCrashAfterEveryStep(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed)
			for range 25 {
				f.runRandomOperation()
			}
			testutil.RequireValue(t, "the number of files of format 3", len(f.runsDisk.ListPaths()), 0)
			f.diskFullPercent = int(seed%2) * 15
			f.enableRuns()
			for remainingCount := 10; remainingCount > 0; {
				f.runRandomOperation()
				f.checkCrash(f.cloneDisks())
				if !f.engine.GetProgress().HasPebble {
					remainingCount--
				}
			}
			f.finishConversion()
		})
	}
}
