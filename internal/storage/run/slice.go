package run

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// Slicer builds a slice: a portable extent with the rows that stored extents have in a key range. Its index and filter are
// new, but it compresses only the blocks that lose or change a row. The zero value needs Reset.
type Slicer struct {
	builder Builder
	decoder BlockDecoder
	// isOldest is true if no older row exists, so that deletes are omitted.
	isOldest bool
	horizons []partition.Horizon
}

// Reset begins a slice at the end of output. An item that any of horizons covers counts as a delete.
func (s *Slicer) Reset(output []byte, salt uint64, isOldest bool, horizons []partition.Horizon) {
	// A block ends only where the stored one does.
	s.builder.Reset(salt, math.MaxInt32)
	s.builder.Output, s.builder.hashLimit, s.isOldest, s.horizons = output, math.MaxInt, isOldest, horizons
}

// AddBlock appends the rows that a block of index has in keyRange, which follows the earlier rows. isInRange promises that
// these are all its rows. After an error the slice is invalid.
func (s *Slicer) AddBlock(index *Index, blockNumber int, block []byte, keyRange keys.Range, isInRange bool) (err error) {
	b := &s.builder
	isUnchanged := isInRange
	if isUnchanged && (s.isOldest && index.DeleteCount > 0 || index.Expiry != nil && len(s.horizons) > 0) {
		err = s.visitRows(index, blockNumber, block, Bounds{}, func(row *partition.Mutation) {
			isUnchanged = isUnchanged && !s.isExpired(row) && (!s.isOldest || row.Operation == partition.OperationPut)
		})
	}
	deleteCount := b.deleteCount
	if err == nil && isUnchanged {
		err = s.copyBlock(index, blockNumber, block)
	} else if err == nil {
		err = s.encodeBlock(index, blockNumber, block, keyRange)
	}
	b.DeletedBytes += index.DeletedBytes * min(b.deleteCount-deleteCount, index.DeleteCount) / max(index.DeleteCount, 1)
	return err
}

func (s *Slicer) isExpired(row *partition.Mutation) bool {
	for _, horizon := range s.horizons {
		if horizon.CoversRow(row.Key, row.Value) {
			return true
		}
	}
	return false
}

func (s *Slicer) visitRows(index *Index, blockNumber int, block []byte, bounds Bounds, visit func(*partition.Mutation)) error {
	rows, err := s.decoder.DecodeBlock(index, blockNumber, block, bounds)
	for ; err == nil; rows, err = s.decoder.DecodeSlice() {
		for rowIndex := range rows {
			visit(&rows[rowIndex])
		}
		if !s.decoder.HasSlice() {
			break
		}
	}
	return err
}

func (s *Slicer) copyBlock(index *Index, blockNumber int, block []byte) error {
	b := &s.builder
	isFirst := true
	err := s.visitRows(index, blockNumber, block, Bounds{}, func(row *partition.Mutation) {
		shared := b.indexRow(row)
		if isFirst {
			b.beginBlock(row.Key, shared)
			isFirst, shared = false, 0
		}
		if partition.HasExpiry(row.Value) {
			b.expiry.addRow(row, len(row.Key)-shared+len(row.Value))
		}
		b.payloadBytes += int64(len(row.Key) - shared + len(row.Value))
	})
	if err != nil {
		return err
	}
	copied := b.appendBlock(block[checksumBytes], block[blockHeaderBytes:])
	// The stored checksum vouches for the bytes from which the new one has been computed.
	if isFirst || hashBlock(index.salt, blockNumber, copied) != binary.LittleEndian.Uint64(block) {
		return fmt.Errorf("%w: the copy of block %d fails its checksum", ErrInvalid, blockNumber)
	}
	return nil
}

// encodeBlock decodes its result again, because the receiver of a slice verifies only checksums.
func (s *Slicer) encodeBlock(index *Index, blockNumber int, block []byte, keyRange keys.Range) error {
	b := &s.builder
	var expected, actual uint64
	err := s.visitRows(index, blockNumber, block, Bounds{Start: keyRange.Start, End: keyRange.End}, func(row *partition.Mutation) {
		if s.isExpired(row) {
			row.Operation, row.Value = partition.OperationDelete, nil
		}
		if !s.isOldest || row.Operation == partition.OperationPut {
			expected = hashRow(row, expected)
			b.AddRow(row)
		}
	})
	if err != nil || len(b.payload) == 0 {
		return err
	}
	encoded := b.finishBlock()
	err = s.visitRows(&Index{salt: b.salt}, b.countBlocks()-1, encoded, Bounds{}, func(row *partition.Mutation) { actual = hashRow(row, actual) })
	if err == nil && actual != expected {
		err = fmt.Errorf("%w: the rows of block %d have changed in their encoding", ErrInvalid, blockNumber)
	}
	return err
}

func hashRow(row *partition.Mutation, seed uint64) uint64 {
	return xxh3.HashSeed(row.Value, xxh3.HashSeed(row.Key, seed+uint64(row.Operation)))
}

// Finish returns the output with the slice, which is omitted if it has no row.
func (s *Slicer) Finish() (output []byte) {
	b := &s.builder
	if !b.IsEmpty() {
		filterBits := SmallRunFilterBits
		if s.isOldest {
			filterBits = DefaultFilterBits
		}
		_, descriptor := b.Finish(filterBits)
		b.Output = AppendTrailer(b.Output, descriptor)
	}
	output, b.Output, s.horizons = b.Output, nil, nil
	s.decoder.Reset()
	return output
}
