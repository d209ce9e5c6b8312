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
}

// Reset takes the salt of Builder.Reset, and the approximate limit of the size of the rows.
func (e *PortableEncoder) Reset(salt uint64, maxBytes int) {
	e.maxBytes = maxBytes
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

// Finish returns the portable extent, which is valid until Reset, or nil if it has no row.
func (e *PortableEncoder) Finish() []byte {
	if e.builder.IsEmpty() {
		return nil
	}
	b := &e.builder
	_, descriptor := b.Finish(DefaultFilterBits)
	b.Output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b.Output, descriptor.IndexBytes), descriptor.IndexChecksum)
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

// DecodePortable returns the puts of an extent that has passed VerifyPortable, and panics for any other.
func DecodePortable(portable []byte) (puts partition.Batch) {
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
	index, _, err := OpenPortable(portable)
	if err != nil {
		return err
	}
	if bytes.Compare(index.Range.Start, keyRange.Start) < 0 || bytes.Compare(index.Range.End, keyRange.End) > 0 {
		return fmt.Errorf("%w: its keys %v exceed the range %v", ErrInvalid, index.Range, keyRange)
	}
	var decoder BlockDecoder
	var lastKey []byte
	for blockNumber := range index.CountBlocks() {
		block := portable[index.GetBlockOffset(blockNumber):index.GetBlockOffset(blockNumber+1)]
		rows, err := decoder.DecodeBlock(index, blockNumber, block, Bounds{})
		for ; err == nil; rows, err = decoder.DecodeSlice() {
			if len(rows) == 0 || !index.Range.Contains(rows[0].Key) || !index.Range.Contains(rows[len(rows)-1].Key) || !areAscendingPuts(lastKey, rows) {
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

func areAscendingPuts(previousKey []byte, rows []partition.Mutation) bool {
	for index := range rows {
		row := &rows[index]
		if row.Operation != partition.OperationPut || len(row.Key) < MinKeyBytes || bytes.Compare(previousKey, row.Key) >= 0 {
			return false
		}
		previousKey = row.Key
	}
	return true
}
