package partition

import (
	"encoding/binary"
	"iter"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// Operation is the type of a Mutation.
type Operation byte

// The operations of a Batch. The values are part of the disk and wire formats.
const (
	OperationPut         Operation = 1
	OperationDelete      Operation = 2
	OperationDeleteRange Operation = 3
)

// Mutation is one evaluated change to storage. For OperationDeleteRange, Key is the inclusive start and Value the
// exclusive end.
type Mutation struct {
	Operation  Operation
	Key, Value []byte
}

// GetRange returns the range of an OperationDeleteRange.
func (m Mutation) GetRange() keys.Range { return keys.Range{Start: m.Key, End: m.Value} }

// Batch is an encoded sequence of mutations: an operation byte, then the key and the value, each preceded by its
// length as a varint. Applying a batch twice has the same result as applying it once.
type Batch []byte

// MaxBatchBytes bounds a proposed batch, so that its log entry fits one record of the WAL.
const MaxBatchBytes = 16<<20 - 1<<10

// Put appends a mutation that stores the concatenation of valueParts under key.
func (b *Batch) Put(key []byte, valueParts ...[]byte) {
	b.appendMutation(OperationPut, key, valueParts...)
}

// Delete appends a mutation that removes key.
func (b *Batch) Delete(key []byte) { b.appendMutation(OperationDelete, key) }

// DeleteRange appends a mutation that removes the keys in [start, end).
func (b *Batch) DeleteRange(start, end []byte) { b.appendMutation(OperationDeleteRange, start, end) }

// Add appends mutation.
func (b *Batch) Add(mutation Mutation) {
	b.appendMutation(mutation.Operation, mutation.Key, mutation.Value)
}

func (b *Batch) appendMutation(operation Operation, key []byte, valueParts ...[]byte) {
	valueLength := 0
	for _, part := range valueParts {
		valueLength += len(part)
	}
	data := append(binary.AppendUvarint(append(*b, byte(operation)), uint64(len(key))), key...)
	data = binary.AppendUvarint(data, uint64(valueLength))
	for _, part := range valueParts {
		data = append(data, part...)
	}
	*b = data
}

// IterateMutations iterates over the mutations in order. Keys and values alias the batch, which must be well formed.
func (b Batch) IterateMutations() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		for rest := b; len(rest) > 0; {
			var mutation Mutation
			mutation, rest = rest.SplitFirst()
			if !yield(mutation) {
				return
			}
		}
	}
}

// SplitFirst returns the first mutation of a batch that is not empty, and the others.
func (b Batch) SplitFirst() (first Mutation, rest Batch) {
	first.Operation = Operation(b[0])
	first.Key, rest = splitField(b[1:])
	first.Value, rest = splitField(rest)
	return first, rest
}

func splitField(data []byte) (field, rest []byte) {
	length, start := binary.Uvarint(data)
	end := start + int(length)
	return data[start:end:end], data[end:]
}
