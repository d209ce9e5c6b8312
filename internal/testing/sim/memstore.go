package sim

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storedRow is immutable. A nil value means absent.
type storedRow struct{ key, value []byte }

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
	previousRows []storedRow
}

// memoryStore is a partition.Store that loses a suffix of each partition's unflushed calls in a crash. It overwrites
// the keys and values that it has returned as soon as the contract allows.
type memoryStore struct {
	rows         []storedRow
	partitions   map[id.Partition]storedPartition
	unflushed    []unflushedCall
	lastSequence int
	damage       storedDamage
	readBuffer   []byte
	// onWrite runs after each call that saves progress. batch is nil unless isEntry is set.
	onWrite func(partition id.Partition, stored storedPartition, batch partition.Batch, isEntry bool)
}

func newMemoryStore() *memoryStore {
	return &memoryStore{partitions: map[id.Partition]storedPartition{}}
}

func (s *memoryStore) cloneStore() *memoryStore {
	return &memoryStore{
		rows: slices.Clone(s.rows), partitions: maps.Clone(s.partitions), unflushed: slices.Clone(s.unflushed), lastSequence: s.lastSequence,
		damage: s.damage,
	}
}

func (s *memoryStore) findRow(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.rows, key, func(row storedRow, key []byte) int { return bytes.Compare(row.key, key) })
}

func (s *memoryStore) findRange(start, end []byte) []storedRow {
	first, _ := s.findRow(start)
	limit, _ := s.findRow(end)
	return s.rows[first:max(first, limit)]
}

// copyToReadBuffer invalidates the previous result.
func (s *memoryStore) copyToReadBuffer(row storedRow) (key, value []byte) {
	clear(s.readBuffer)
	s.readBuffer = append(append(s.readBuffer[:0], row.key...), row.value...)
	return s.readBuffer[:len(row.key):len(row.key)], slices.Clip(s.readBuffer[len(row.key):])
}

func (s *memoryStore) Get(key []byte) (value []byte, found bool) {
	index, found := s.findRow(key)
	if !found {
		return nil, false
	}
	_, value = s.copyToReadBuffer(s.rows[index])
	return value, true
}

func (s *memoryStore) Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	rows := s.findRange(start, end)
	for offset := range rows {
		if reverse {
			offset = len(rows) - 1 - offset
		}
		if !visit(s.copyToReadBuffer(rows[offset])) {
			break
		}
	}
	clear(s.readBuffer)
}

// setRow returns the previous state of the key.
func (s *memoryStore) setRow(row storedRow) storedRow {
	previous := storedRow{key: row.key}
	switch index, found := s.findRow(row.key); {
	case found && row.value == nil:
		previous = s.rows[index]
		s.rows = slices.Delete(s.rows, index, index+1)
	case found:
		previous, s.rows[index] = s.rows[index], row
	case row.value != nil:
		s.rows = slices.Insert(s.rows, index, row)
	}
	return previous
}

func (r storedRow) computeHash() uint64 {
	if r.value == nil {
		return 0
	}
	return xxh3.HashSeed(r.value, xxh3.Hash(r.key))
}

// writeBatches executes one atomic call.
func (s *memoryStore) writeBatches(partitionID id.Partition, progress *wire.Progress, batches ...partition.Batch) storedPartition {
	s.lastSequence++
	call := unflushedCall{sequence: s.lastSequence, partition: partitionID, previous: s.partitions[partitionID]}
	next := storedPartition{progress: cloneProgress(progress), digest: call.previous.digest, garbled: call.previous.garbled}
	writeRow := func(row storedRow) {
		previous := s.setRow(row)
		next.digest += row.computeHash() - previous.computeHash()
		call.previousRows = append(call.previousRows, previous)
	}
	for _, batch := range batches {
		for mutation := range batch.IterateMutations() {
			switch mutation.Operation {
			case partition.OperationPut:
				writeRow(storedRow{mutation.Key, mutation.Value})
			case partition.OperationDelete:
				writeRow(storedRow{key: mutation.Key})
			case partition.OperationDeleteRange:
				next.garbled = next.garbled.Remove(keys.Range{Start: mutation.Key, End: mutation.Value})
				for _, row := range slices.Clone(s.findRange(mutation.Key, mutation.Value)) {
					writeRow(storedRow{key: row.key})
				}
			}
		}
	}
	s.partitions[partitionID], s.unflushed = next, append(s.unflushed, call)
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

func (s *memoryStore) Drop(partitionID id.Partition, keyRange keys.Range) {
	s.writeBatches(partitionID, nil, makeRangeDeletion(keyRange))
}

func (s *memoryStore) LoadProgress(partitionID id.Partition) *wire.Progress {
	return cloneProgress(s.partitions[partitionID].progress)
}

func (s *memoryStore) EstimateSize(keyRange keys.Range) uint64 {
	const typicalRowBytes = 64
	return typicalRowBytes * uint64(len(s.findRange(keyRange.Start, keyRange.End)))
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
				s.setRow(row)
			}
		}
	}
	s.unflushed = nil
}
