package sim

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storedPartition is what a memoryStore holds for a partition besides its rows.
type storedPartition struct {
	progress *wire.Progress
	// digest is the sum of the hashes of the partition's rows.
	digest uint64
	// garbled holds the ranges that a fault has changed and no range deletion has covered since.
	garbled keys.RangeSet
}

// unflushedCall is what is needed to undo one call.
type unflushedCall struct {
	sequence     int
	partition    id.Partition
	previous     storedPartition
	previousRows []memstore.Row
}

// memoryStore is a partition.Store that loses a suffix of each partition's unflushed calls in a crash. It overwrites
// the keys and values that it has returned as soon as the contract allows.
type memoryStore struct {
	rows         memstore.Rows
	partitions   map[id.Partition]storedPartition
	unflushed    []unflushedCall
	lastSequence int
	damage       storedDamage
	readBuffer   []byte
	// onWrite runs after each call that saves progress. batch is nil unless isEntry is set.
	onWrite func(partition id.Partition, stored storedPartition, batch partition.Batch, isEntry bool)
}

func newMemoryStore() *memoryStore {
	return &memoryStore{rows: memstore.NewRows(), partitions: map[id.Partition]storedPartition{}}
}

func (s *memoryStore) cloneStore() *memoryStore {
	return &memoryStore{
		rows: s.rows.Clone(), partitions: maps.Clone(s.partitions), unflushed: slices.Clone(s.unflushed), lastSequence: s.lastSequence,
		damage: s.damage,
	}
}

// copyToReadBuffer invalidates the previous result.
func (s *memoryStore) copyToReadBuffer(key, value []byte) (keyCopy, valueCopy []byte) {
	clear(s.readBuffer)
	s.readBuffer = append(append(s.readBuffer[:0], key...), value...)
	return s.readBuffer[:len(key):len(key)], slices.Clip(s.readBuffer[len(key):])
}

func (s *memoryStore) Get(key []byte) (value []byte, found bool) {
	value, found = s.rows.Get(key)
	if found {
		_, value = s.copyToReadBuffer(key, value)
	}
	return value, found
}

func (s *memoryStore) Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	s.rows.Scan(keys.Range{Start: start, End: end}, reverse, func(key, value []byte) bool { return visit(s.copyToReadBuffer(key, value)) })
	clear(s.readBuffer)
}

func computeRowHash(row memstore.Row) uint64 {
	if row.Value == nil {
		return 0
	}
	return xxh3.HashSeed(row.Value, xxh3.Hash(row.Key))
}

// writeBatches executes one atomic call.
func (s *memoryStore) writeBatches(partitionID id.Partition, progress *wire.Progress, batches ...partition.Batch) storedPartition {
	s.lastSequence++
	call := unflushedCall{sequence: s.lastSequence, partition: partitionID, previous: s.partitions[partitionID]}
	next := storedPartition{progress: cloneProgress(progress), digest: call.previous.digest, garbled: call.previous.garbled}
	for _, batch := range batches {
		s.rows.ApplyBatch(batch, func(previous, row memstore.Row) {
			next.digest += computeRowHash(row) - computeRowHash(previous)
			call.previousRows = append(call.previousRows, previous)
		})
		for mutation := range batch.IterateMutations() {
			if mutation.Operation == partition.OperationDeleteRange {
				next.garbled = next.garbled.Remove(keys.Range{Start: mutation.Key, End: mutation.Value})
			}
		}
	}
	s.partitions[partitionID] = next
	s.unflushed = append(s.unflushed, call)
	return next
}

func cloneProgress(progress *wire.Progress) *wire.Progress {
	if progress == nil {
		return nil
	}
	clone := &wire.Progress{}
	mustSucceed(clone.UnmarshalVT(mustMarshal(progress)))
	return clone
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

func (s *memoryStore) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	s.onWrite(partitionID, s.writeBatches(partitionID, progress, batch), batch, true)
}

func (s *memoryStore) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	s.onWrite(partitionID, s.writeBatches(partitionID, progress, makeRangeDeletion(keyRange), batch), nil, false)
}

func (s *memoryStore) InstallExtent(partitionID id.Partition, keyRange keys.Range, extent []byte, progress *wire.Progress) {
	s.ReplaceRange(partitionID, keyRange, run.DecodePortable(extent), progress)
}

func (s *memoryStore) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.writeBatches(partitionID, nil, makeRangeDeletion(keyRange))
}

func (s *memoryStore) LoadProgress(partitionID id.Partition) *wire.Progress {
	return cloneProgress(s.partitions[partitionID].progress)
}

func (s *memoryStore) EstimateSize(_ id.Partition, keyRange keys.Range) uint64 {
	const typicalRowBytes = 64
	return typicalRowBytes * uint64(len(s.rows.List(keyRange)))
}

// loseUnflushedCalls undoes a random suffix of each partition's unflushed calls.
func (s *memoryStore) loseUnflushedCalls(random *rand.Rand) {
	firstLost := map[id.Partition]int{}
	for index, call := range slices.Backward(s.unflushed) {
		if _, found := firstLost[call.partition]; !found {
			firstLost[call.partition] = chooseValue(random, 0, random.IntN(index+2))
		}
		if index >= firstLost[call.partition] {
			s.partitions[call.partition] = call.previous
			for _, row := range slices.Backward(call.previousRows) {
				s.rows.Set(row)
			}
		}
	}
	s.unflushed = nil
}
