package sim

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeModel is what a node's store must contain after the calls that it has received. No node reads from it.
type storeModel struct {
	// rows holds those of each partition, because the keys of a split's parent overlap its children's.
	rows       map[id.Partition]memstore.Rows
	partitions map[id.Partition]storedPartition
	// unflushed holds the calls that a crash may undo, oldest first.
	unflushed    []modelCall
	lastSequence int
	// recoveredSequence is lastSequence at the latest crash. Only damage to a manifest can undo an earlier call.
	recoveredSequence int
}

// storedPartition is what a storeModel holds for a partition besides its rows.
type storedPartition struct {
	progress *wire.Progress
	// digest is the sum of the hashes of the partition's rows.
	digest uint64
	// garbled holds the ranges that the store has reported as lost, and that no range deletion has covered since.
	garbled keys.RangeSet
	// uncovered holds the ranges that a rebuild has yet to replace. It starts without a horizon or with an earlier one, so they can show expired items.
	uncovered keys.RangeSet
}

// modelCall is what is needed to undo one call.
type modelCall struct {
	sequence     int
	partition    id.Partition
	previous     storedPartition
	previousRows []memstore.Row
	// isWrittenBack means that the next flush must make the call durable.
	isWrittenBack bool
}

func newStoreModel() storeModel {
	return storeModel{rows: map[id.Partition]memstore.Rows{}, partitions: map[id.Partition]storedPartition{}}
}

func (m storeModel) cloneModel() storeModel {
	m.rows, m.partitions, m.unflushed = maps.Clone(m.rows), maps.Clone(m.partitions), slices.Clone(m.unflushed)
	for partitionID, rows := range m.rows {
		m.rows[partitionID] = rows.Clone()
	}
	return m
}

func (m *storeModel) getRows(partitionID id.Partition) memstore.Rows {
	if _, exists := m.rows[partitionID]; !exists {
		m.rows[partitionID] = memstore.NewRows()
	}
	return m.rows[partitionID]
}

func computeRowHash(row memstore.Row) uint64 {
	if row.Value == nil {
		return 0
	}
	return xxh3.HashSeed(row.Value, xxh3.Hash(row.Key))
}

// writeBatches executes one atomic call.
func (m *storeModel) writeBatches(partitionID id.Partition, progress *wire.Progress, batches ...partition.Batch) modelCall {
	m.lastSequence++
	call := modelCall{sequence: m.lastSequence, partition: partitionID, previous: m.partitions[partitionID]}
	next := storedPartition{progress: cloneProgress(progress), digest: call.previous.digest, garbled: call.previous.garbled}
	next.uncovered = call.previous.uncovered
	for _, batch := range batches {
		m.getRows(partitionID).ApplyBatch(batch, func(previous, row memstore.Row) {
			next.digest += computeRowHash(row) - computeRowHash(previous)
			call.previousRows = append(call.previousRows, previous)
		})
		for mutation := range batch.IterateMutations() {
			if mutation.Operation == partition.OperationDeleteRange {
				next.garbled = next.garbled.Remove(mutation.GetRange())
				next.uncovered = next.uncovered.Remove(mutation.GetRange())
			}
		}
	}
	m.partitions[partitionID] = next
	m.unflushed = append(m.unflushed, call)
	return call
}

// undoLastCall returns false if the partition has no unflushed call.
func (m *storeModel) undoLastCall(partitionID id.Partition) bool {
	for index, call := range slices.Backward(m.unflushed) {
		if call.partition != partitionID {
			continue
		}
		m.partitions[partitionID] = call.previous
		for _, row := range slices.Backward(call.previousRows) {
			m.getRows(partitionID).Set(row)
		}
		m.unflushed = slices.Delete(m.unflushed, index, index+1)
		return true
	}
	return false
}

func (m *storeModel) markWrittenBack(isSelected func(call *modelCall) bool) {
	for index := range m.unflushed {
		call := &m.unflushed[index]
		call.isWrittenBack = call.isWrittenBack || isSelected(call)
	}
}

func (m *storeModel) markFlushed() {
	m.unflushed = slices.DeleteFunc(m.unflushed, func(call modelCall) bool { return call.isWrittenBack })
}

func (m *storeModel) markGarbled(partitionID id.Partition, ranges ...keys.Range) {
	stored := m.partitions[partitionID]
	stored.garbled = addRanges(stored.garbled, ranges)
	m.partitions[partitionID] = stored
}

func (m *storeModel) isGarbled(partitionID id.Partition, keyRange keys.Range) bool {
	return hasOverlap(m.partitions[partitionID].garbled, keyRange)
}

// listPossibleStates returns the states that a partition can have after a crash.
func (m *storeModel) listPossibleStates(partitionID id.Partition) []storedPartition {
	states := []storedPartition{m.partitions[partitionID]}
	for _, call := range m.unflushed {
		if call.partition == partitionID && call.sequence > m.recoveredSequence {
			states = append(states, call.previous)
		}
	}
	return states
}

// listPartitions returns the partitions that have a progress record.
func (m *storeModel) listPartitions() []id.Partition {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.partitions)), func(listed id.Partition) bool {
		return m.partitions[listed].progress == nil
	})
}

func hasOverlap(ranges keys.RangeSet, keyRange keys.Range) bool {
	_, found := ranges.FindOverlap(keyRange)
	return found
}

func addRanges(ranges keys.RangeSet, added []keys.Range) keys.RangeSet {
	for _, keyRange := range added {
		ranges = ranges.Add(keyRange)
	}
	return ranges
}

func removeRanges(ranges keys.RangeSet, removed []keys.Range) keys.RangeSet {
	for _, keyRange := range removed {
		ranges = ranges.Remove(keyRange)
	}
	return ranges
}

func cloneProgress(progress *wire.Progress) *wire.Progress {
	if progress == nil {
		return nil
	}
	return decodeProgress(mustMarshal(progress))
}

func decodeProgress(encoded []byte) *wire.Progress {
	progress := &wire.Progress{}
	mustSucceed(progress.UnmarshalVT(encoded))
	return progress
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	mustSucceed(err)
	return data
}

func makeRangeDeletion(keyRange keys.Range) (batch partition.Batch) {
	batch.DeleteRange(keyRange.Start, keyRange.End)
	return batch
}
