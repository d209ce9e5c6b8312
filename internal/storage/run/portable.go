package run

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A portable extent is an extent of puts that one node encodes and another stores. It is followed by its Descriptor:
// IndexBytes (4 bytes) and IndexChecksum (8), both little-endian.
const trailerBytes = 12

// PortableEncoder encodes one portable extent at a time. Its zero value needs Reset.
type PortableEncoder struct {
	builder  Builder
	maxBytes int
	// baseBytes is 0 unless the result is a stack. The builder's output then begins inside memory.
	baseBytes int
	memory    []byte
}

// Reset takes the salt of Builder.Reset, and the approximate limit of the size of the rows.
func (e *PortableEncoder) Reset(salt uint64, maxBytes int) {
	if e.baseBytes > 0 {
		e.builder.Output = e.memory
	}
	e.maxBytes, e.baseBytes, e.memory = maxBytes, 0, nil
	e.builder.Reset(salt, DefaultBlockBytes)
}

// AddPut is Builder.AddRow.
func (e *PortableEncoder) AddPut(key, value []byte) {
	const smallOutputBytes = 16 << 10
	// Gradual growth would allocate five times the result.
	if output := e.builder.Output; len(output) > smallOutputBytes && cap(output) < e.maxBytes {
		e.builder.Output = slices.Grow(output, e.maxBytes+e.maxBytes/32)
	}
	e.builder.AddRow(&partition.Mutation{Operation: partition.OperationPut, Key: key, Value: value})
}

// Finish returns the portable extent or the stack, which is valid until Reset, or nil if it has no row.
func (e *PortableEncoder) Finish() []byte {
	if e.baseBytes > 0 {
		return e.finishStack()
	}
	if e.builder.IsEmpty() {
		return nil
	}
	b := &e.builder
	_, descriptor := b.Finish(DefaultFilterBits)
	b.Output = AppendTrailer(b.Output, descriptor)
	return b.Output
}

// OpenPortable verifies only the index, which does not refer to portable. The extent is the first Descriptor.GetSize bytes.
func OpenPortable(portable []byte) (*Index, Descriptor, error) {
	size := int64(len(portable) - trailerBytes)
	if size < 0 || size > math.MaxUint32 || int64(binary.LittleEndian.Uint32(portable[size:])) > size {
		return nil, Descriptor{}, fmt.Errorf("%w: the trailer does not match the size of %d bytes", ErrInvalid, len(portable))
	}
	descriptor := Descriptor{IndexBytes: binary.LittleEndian.Uint32(portable[size:]), IndexChecksum: binary.LittleEndian.Uint64(portable[size+4:])}
	descriptor.BlockBytes = uint32(size) - descriptor.IndexBytes
	index, err := DecodeIndex(bytes.Clone(portable[descriptor.BlockBytes:size]), descriptor)
	return index, descriptor, err
}

// VerifyPortable checks every checksum, and that the rows are ascending puts inside keyRange.
func VerifyPortable(portable []byte, keyRange keys.Range) error {
	return VisitPortable(portable, keyRange, func([]partition.Mutation) {})
}

// DecodePortable returns the puts of an extent or a stack that has been verified, and panics for any other.
func DecodePortable(portable []byte) (puts partition.Batch) {
	if base, overlay := SplitStack(portable); base != nil {
		return decodeStack(base, overlay)
	}
	err := VisitPortable(portable, keys.MakeFullRange(), func(rows []partition.Mutation) {
		for _, row := range rows {
			puts.Put(row.Key, row.Value)
		}
	})
	if err != nil {
		panic(err)
	}
	return puts
}

// VisitPortable is VerifyPortable that also passes the rows to visitRows, a few at a time.
func VisitPortable(portable []byte, keyRange keys.Range, visitRows func([]partition.Mutation)) error {
	return visitExtent(portable, keyRange, false, visitRows)
}

func openInRange(portable []byte, keyRange keys.Range) (*Index, error) {
	index, _, err := OpenPortable(portable)
	if err == nil && (bytes.Compare(index.Range.Start, keyRange.Start) < 0 || bytes.Compare(index.Range.End, keyRange.End) > 0) {
		err = fmt.Errorf("%w: its keys %v exceed the range %v", ErrInvalid, index.Range, keyRange)
	}
	return index, err
}

func visitExtent(portable []byte, keyRange keys.Range, allowsDeletes bool, visitRows func([]partition.Mutation)) error {
	index, err := openInRange(portable, keyRange)
	if err != nil {
		return err
	}
	var decoder BlockDecoder
	var lastKey []byte
	for blockNumber := range index.CountBlocks() {
		block := portable[index.GetBlockOffset(blockNumber):index.GetBlockOffset(blockNumber+1)]
		rows, err := decoder.DecodeBlock(index, blockNumber, block, Bounds{})
		for ; err == nil; rows, err = decoder.DecodeSlice() {
			if len(rows) == 0 || !index.Range.Contains(rows[0].Key) || !index.Range.Contains(rows[len(rows)-1].Key) ||
				!areRowsValid(lastKey, rows, allowsDeletes) {
				return fmt.Errorf("%w: the rows of block %d are not ascending puts in the range %v", ErrInvalid, blockNumber, index.Range)
			}
			lastKey = append(lastKey[:0], rows[len(rows)-1].Key...)
			if visitRows(rows); !decoder.HasSlice() {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// areRowsValid reports whether rows are ascending puts, or also deletes if allowsDeletes is set.
func areRowsValid(previousKey []byte, rows []partition.Mutation, allowsDeletes bool) bool {
	for index := range rows {
		row := &rows[index]
		if row.Operation != partition.OperationPut && !allowsDeletes || len(row.Key) < MinKeyBytes || bytes.Compare(previousKey, row.Key) >= 0 {
			return false
		}
		previousKey = row.Key
	}
	return true
}
