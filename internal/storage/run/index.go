package run

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/keys"
)

const (
	// Every key begins with its table and the hash of its partition key.
	tableBytes, MinKeyBytes = 8, 16

	blockEntryBytes, separatorEntryBytes = 12, 8
)

// Descriptor is what a reader must know of an extent besides its position.
type Descriptor struct {
	BlockBytes, IndexBytes uint32
	IndexChecksum          uint64
}

// GetSize returns the length of the extent.
func (d Descriptor) GetSize() int64 { return int64(d.BlockBytes) + int64(d.IndexBytes) }

// Index is the resident part of an extent. It is immutable, and refers to its encoding:
//
//	salt, row count, delete count (varints), then these fields, each after its length as a varint:
//	first key, last key, blocks, separators, separator suffixes, filter, item filter, sort key ranges
//	DeletedBytes (varint), unless it is 0 and nothing follows
//	Expiry after its length, unless it is nil
//
// A block's lower bound is the table, its first hash and, if the previous block has that hash too, a separator suffix.
type Index struct {
	salt                  uint64
	RowCount, DeleteCount int64
	// DeletedBytes is the EstimateLargeRow of older extents, summed over the deletes.
	DeletedBytes int64
	// Expiry is nil if no item has an expiry time.
	Expiry *ExpirySummary
	// Range contains all keys of the extent.
	Range keys.Range
	// blocks holds the first hash (8 bytes) and the end offset (4) of each block.
	blocks []byte
	// firstHash and lastHash are those of the first and the last block.
	firstHash, lastHash uint64
	// separators holds the number (4 bytes) of each block that has a suffix, and the end (4) of that in suffixes.
	separators, suffixes []byte
	// itemFilter may be empty, and then rejects no key.
	filter, itemFilter filter
	sortKeys           sortKeyRanges
}

// DecodeIndex verifies and retains encoded.
func DecodeIndex(encoded []byte, descriptor Descriptor) (*Index, error) {
	if xxh3.Hash(encoded) != descriptor.IndexChecksum {
		return nil, fmt.Errorf("%w: the index fails its checksum", ErrInvalid)
	}
	input := fieldReader{data: encoded}
	x := &Index{salt: input.readVarint(), RowCount: int64(input.readVarint()), DeleteCount: int64(input.readVarint())}
	firstKey, lastKey := input.readField(), input.readField()
	x.Range = keys.Range{Start: firstKey, End: keys.MakeSuccessor(lastKey)}
	x.blocks, x.separators, x.suffixes, x.filter = input.readField(), input.readField(), input.readField(), input.readField()
	x.itemFilter, x.sortKeys = input.readField(), input.readField()
	if len(input.data) > 0 {
		x.DeletedBytes = int64(input.readVarint())
	}
	if len(input.data) > 0 {
		x.Expiry = decodeExpirySummary(input.readField())
	}
	isValid := !input.hasFailed && len(input.data) == 0 && len(firstKey) >= MinKeyBytes && len(lastKey) >= MinKeyBytes &&
		bytes.Equal(firstKey[:tableBytes], lastKey[:tableBytes]) && bytes.Compare(firstKey, lastKey) <= 0 &&
		x.RowCount > 0 && len(x.itemFilter)%filterLineBytes == 0 && x.sortKeys.isValid() &&
		len(x.filter) > 0 && len(x.filter)%filterLineBytes == 0 && len(x.blocks) > 0 &&
		areEndsAscending(x.blocks, blockEntryBytes, descriptor.BlockBytes) &&
		areEndsAscending(x.separators, separatorEntryBytes, uint32(len(x.suffixes)))
	if !isValid {
		return nil, fmt.Errorf("%w: the index is malformed", ErrInvalid)
	}
	x.firstHash, x.lastHash = x.getFirstHash(0), x.getFirstHash(x.CountBlocks()-1)
	return x, nil
}

// MakePlaceholderIndex stands for an index that cannot be read. It has one block for all keys, which must not be decoded, and
// matches every lookup.
func MakePlaceholderIndex(descriptor Descriptor) *Index {
	return &Index{
		RowCount: 1, Range: keys.MakeFullRange(),
		blocks:   binary.LittleEndian.AppendUint32(make([]byte, 8), descriptor.BlockBytes),
		filter:   bytes.Repeat([]byte{0xff}, filterLineBytes),
		sortKeys: appendField(appendField(nil, nil), bytes.Repeat([]byte{0xff}, maxSortKeyBoundBytes)),
	}
}

// areEndsAscending checks the last four bytes of each entry.
func areEndsAscending(entries []byte, entryBytes int, lastEnd uint32) bool {
	var previous uint32
	for ; len(entries) >= entryBytes; entries = entries[entryBytes:] {
		end := binary.LittleEndian.Uint32(entries[entryBytes-4:])
		if end <= previous {
			return false
		}
		previous = end
	}
	return len(entries) == 0 && previous == lastEnd
}

// EstimateLargeRow returns the approximate stored size of the row of key if that is large, and otherwise usually 0. key
// must be in Range.
func (x *Index) EstimateLargeRow(key []byte) int64 {
	isHuge := x.filter.mayContain(hashLargeRow(key, true), filterProbeCount)
	if !isHuge && !x.filter.mayContain(hashLargeRow(key, false), filterProbeCount) {
		return 0
	}
	first, end := x.FindBlocks(keys.Range{Start: key})
	blockBytes := x.GetBlockOffset(end) - x.GetBlockOffset(first)
	if isHuge {
		return blockBytes
	}
	return min(blockBytes, 2*largeValueBytes)
}

// CountBlocks returns the number of blocks, which is positive.
func (x *Index) CountBlocks() int { return len(x.blocks) / blockEntryBytes }

// GetBlockOffset returns the start of a block in the extent. For CountBlocks it returns the end of the last one.
func (x *Index) GetBlockOffset(blockNumber int) int64 {
	if blockNumber == 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(x.blocks[blockNumber*blockEntryBytes-4:]))
}

func (x *Index) getFirstHash(blockNumber int) uint64 {
	return binary.LittleEndian.Uint64(x.blocks[blockNumber*blockEntryBytes:])
}

func (x *Index) getSuffix(blockNumber int) []byte {
	position, found := sort.Find(len(x.separators)/separatorEntryBytes, func(position int) int {
		return blockNumber - int(binary.LittleEndian.Uint32(x.separators[position*separatorEntryBytes:]))
	})
	if !found {
		return nil
	}
	var start uint32
	if position > 0 {
		start = binary.LittleEndian.Uint32(x.separators[position*separatorEntryBytes-4:])
	}
	return x.suffixes[start:binary.LittleEndian.Uint32(x.separators[position*separatorEntryBytes+4:])]
}

// GetBlockRange returns the keys for which a block is responsible.
func (x *Index) GetBlockRange(blockNumber int) keys.Range {
	keyRange := x.Range
	if blockNumber > 0 {
		keyRange.Start = x.makeLowerBound(blockNumber)
	}
	if blockNumber+1 < x.CountBlocks() {
		keyRange.End = x.makeLowerBound(blockNumber + 1)
	}
	return keyRange
}

func (x *Index) makeLowerBound(blockNumber int) []byte {
	bound := binary.BigEndian.AppendUint64(slices.Clone(x.Range.Start[:tableBytes]), x.getFirstHash(blockNumber))
	return append(bound, x.getSuffix(blockNumber)...)
}

// FindBlocks returns the blocks [first, end) that can hold keys of keyRange, which must be inside Range and not empty.
// A nil End means the single key Start.
func (x *Index) FindBlocks(keyRange keys.Range) (first, end int) {
	first = x.countBlocksBelow(keyRange.Start, 1, true) - 1
	if keyRange.End == nil {
		return first, first + 1
	}
	return first, x.countBlocksBelow(keyRange.End, first+1, false)
}

// countBlocksBelow returns the number of blocks whose lower bound is below key, or equal to it if isInclusive. The
// first minCount blocks are known to be.
func (x *Index) countBlocksBelow(key []byte, minCount int, isInclusive bool) int {
	var padded [MinKeyBytes]byte
	copy(padded[:], key)
	hash := binary.BigEndian.Uint64(padded[tableBytes:])
	isAbove := func(blockNumber int) bool {
		order := cmp.Compare(x.getFirstHash(blockNumber), hash)
		if order == 0 && len(key) < MinKeyBytes {
			return true
		}
		if order == 0 {
			order = bytes.Compare(x.getSuffix(blockNumber), key[MinKeyBytes:])
		}
		return order > 0 || order == 0 && !isInclusive
	}
	// The end of a scan of one partition key is usually in the block of its start.
	if minCount == x.CountBlocks() || !isInclusive && isAbove(minCount) {
		return minCount
	}
	// Hashes are uniform, so the result is near its interpolation. A search there touches few cache lines.
	low, high := minCount, x.CountBlocks()
	for position, step := max(x.interpolateBlock(hash), low), 4; low <= position && position < high; step *= 2 {
		if isAbove(position) {
			high, position = position, position-step
		} else {
			low, position = position+1, position+step
		}
	}
	return low + sort.Search(high-low, func(offset int) bool { return isAbove(low + offset) })
}

// interpolateBlock estimates the number of the block of hash.
func (x *Index) interpolateBlock(hash uint64) int {
	// The error of the first step is usually below prefetchedCount blocks.
	const prefetchedCount = 16
	lastBlock := x.CountBlocks() - 1
	blocksPerHash := float64(lastBlock) / (float64(x.lastHash-x.firstHash) + 1)
	moveEstimate := func(estimate int, estimateHash uint64) int {
		return int(min(max(float64(estimate)+(float64(hash)-float64(estimateHash))*blocksPerHash, 0), float64(lastBlock)))
	}
	estimate := moveEstimate(0, x.firstHash)
	cpucache.PrefetchBytes(x.blocks[max(estimate-prefetchedCount, 0)*blockEntryBytes:], 2*prefetchedCount*blockEntryBytes)
	return moveEstimate(estimate, x.getFirstHash(estimate))
}
