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
// The overlay, which may be empty, is a portable extent with the newer puts and deletes. The base has the source's stored
// blocks, as a portable extent of one run. From cluster version 6 on it can be a stack itself, with such an extent for each
// of several runs. All these extents are the stack's layers, and only the oldest has no delete. A stack is never stored as
// a whole.

// MaxBaseLayerCount bounds the layers of a base. Each becomes a run of the receiver.
const MaxBaseLayerCount = 15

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

// AddDelete requires SetBase. hiddenBytes is the sum of the base's Index.EstimateLargeRow of key.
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
	return AppendStackTrailer(b.Output, e.baseBytes)
}

// AppendStackTrailer turns a base of baseBytes and the overlay that follows it into a stack.
func AppendStackTrailer(layers []byte, baseBytes int) []byte {
	return AppendTrailer(layers, Descriptor{IndexBytes: stackMarker, IndexChecksum: uint64(baseBytes)})
}

// ListLayers returns the portable extents of a stack, oldest first, or the argument itself if that is none.
func ListLayers(stack []byte) (layers [][]byte) {
	for base, overlay := SplitStack(stack); base != nil; base, overlay = SplitStack(stack) {
		if stack = base; len(overlay) > 0 {
			layers = append(layers, overlay)
		}
	}
	layers = append(layers, stack)
	slices.Reverse(layers)
	return layers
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

// VerifyBase checks every checksum of the base of a stack, that its indexes name only keys inside keyRange, and that its
// oldest layer has no delete. It decodes no row. endStep, which may be nil, is called about every 50 µs.
func VerifyBase(base []byte, keyRange keys.Range, endStep func()) error {
	for layerIndex, layer := range ListLayers(base) {
		index, err := VerifyChecksums(layer, keyRange, endStep)
		if err != nil {
			return err
		}
		if layerIndex == 0 && index.DeleteCount != 0 {
			return fmt.Errorf("%w: the oldest layer has %d deletes", ErrInvalid, index.DeleteCount)
		}
	}
	return nil
}

// VerifyChecksums is VerifyBase for one portable extent, which may have deletes.
func VerifyChecksums(portable []byte, keyRange keys.Range, endStep func()) (*Index, error) {
	const blocksPerStep = 256
	index, err := openInRange(portable, keyRange)
	for blockNumber := 0; err == nil && blockNumber < index.CountBlocks(); blockNumber++ {
		if endStep != nil && blockNumber%blocksPerStep == 0 {
			endStep()
		}
		err = verifyBlock(index, blockNumber, portable[index.GetBlockOffset(blockNumber):index.GetBlockOffset(blockNumber+1)])
	}
	return index, err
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
