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

// A stack is what a copy sends in place of a portable extent, so that neither side decodes most of the rows:
//
//	base | overlay | stackMarker (4 bytes) | length of the base (8, little-endian)
//
// The base is a portable extent as the source has stored it. The overlay, which may be empty, is one with the newer puts
// and deletes. A stack is never stored as a whole.

// stackMarker exceeds the IndexBytes of any trailer.
const stackMarker = math.MaxUint32

// AppendTrailer turns the bytes of an extent into a portable extent.
func AppendTrailer(extent []byte, descriptor Descriptor) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(extent, descriptor.IndexBytes), descriptor.IndexChecksum)
}

// AllocateBase returns sizeBytes of arbitrary memory for the argument of SetBase. It precedes the first row.
func (e *PortableEncoder) AllocateBase(sizeBytes int) []byte {
	e.builder.Output = slices.Grow(e.builder.Output, max(sizeBytes, e.maxBytes+e.maxBytes/4))
	return e.builder.Output[:sizeBytes]
}

// SetBase makes the result of Finish a stack, whose overlay has the following rows. base is in the memory of AllocateBase.
func (e *PortableEncoder) SetBase(base []byte) {
	e.memory, e.builder.Output, e.baseBytes = e.builder.Output, base, len(base)
}

// AddDelete requires SetBase. hiddenBytes is the base's Index.EstimateLargeRow of key.
func (e *PortableEncoder) AddDelete(key []byte, hiddenBytes int64) {
	e.builder.AddRow(&partition.Mutation{Operation: partition.OperationDelete, Key: key})
	e.builder.DeletedBytes += hiddenBytes
}

func (e *PortableEncoder) finishStack() []byte {
	b := &e.builder
	if !b.IsEmpty() {
		_, descriptor := b.Finish(SmallRunFilterBits)
		b.Output = AppendTrailer(b.Output, descriptor)
	}
	return AppendTrailer(b.Output, Descriptor{IndexBytes: stackMarker, IndexChecksum: uint64(e.baseBytes)})
}

// SplitStack returns the parts of a stack. For any other bytes, base is nil.
func SplitStack(stack []byte) (base, overlay []byte) {
	size := len(stack) - trailerBytes
	if size < 0 || binary.LittleEndian.Uint32(stack[size:]) != stackMarker {
		return nil, nil
	}
	if baseBytes := binary.LittleEndian.Uint64(stack[size+4:]); baseBytes >= trailerBytes && baseBytes <= uint64(size) {
		return stack[:baseBytes], stack[baseBytes:size]
	}
	return nil, nil
}

// GetTrailer returns the bytes of a portable extent whose checksum covers its index, and through that the salt of its blocks.
func GetTrailer(portable []byte) []byte { return portable[len(portable)-trailerBytes:] }

// VerifyBase checks every checksum of a portable extent, and that its index names only puts inside keyRange. It decodes no row.
func VerifyBase(base []byte, keyRange keys.Range) error {
	index, err := openInRange(base, keyRange)
	if err != nil {
		return err
	}
	if index.DeleteCount != 0 {
		return fmt.Errorf("%w: a base has %d deletes", ErrInvalid, index.DeleteCount)
	}
	for blockNumber := range index.CountBlocks() {
		if err := verifyBlock(index, blockNumber, base[index.GetBlockOffset(blockNumber):index.GetBlockOffset(blockNumber+1)]); err != nil {
			return err
		}
	}
	return nil
}

// VisitOverlay is VisitPortable for an overlay.
func VisitOverlay(overlay []byte, keyRange keys.Range, visitRows func([]partition.Mutation)) error {
	if len(overlay) == 0 {
		return nil
	}
	return visitExtent(overlay, keyRange, true, visitRows)
}

// decodeStack is DecodePortable for a stack.
func decodeStack(base, overlay []byte) partition.Batch {
	var newer partition.Batch
	err := VisitOverlay(overlay, keys.MakeFullRange(), func(rows []partition.Mutation) {
		for _, row := range rows {
			if row.Operation == partition.OperationPut {
				newer.Put(row.Key, row.Value)
			} else {
				newer.Delete(row.Key)
			}
		}
	})
	if err != nil {
		panic(err)
	}
	return ApplyOverlay(DecodePortable(base), newer)
}

// ApplyOverlay returns the puts that result from overlay. Both arguments are in key order.
func ApplyOverlay(base, overlay partition.Batch) (puts partition.Batch) {
	rows := slices.AppendSeq(slices.Collect(overlay.IterateMutations()), base.IterateMutations())
	slices.SortStableFunc(rows, func(a, b partition.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	for _, row := range slices.CompactFunc(rows, func(a, b partition.Mutation) bool { return bytes.Equal(a.Key, b.Key) }) {
		if row.Operation == partition.OperationPut {
			puts.Put(row.Key, row.Value)
		}
	}
	return puts
}
