package run

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// DefaultBlockBytes is the usual argument of Builder.Reset, and DefaultFilterBits that of Builder.Finish for a base run.
const DefaultBlockBytes, DefaultFilterBits = 4 << 10, 10

// SmallRunFilterBits is the argument of Builder.Finish for any other run. A false positive there costs a disk read for a
// key that exists, and a partition has several small runs.
const SmallRunFilterBits = 16

const (
	// The rows of one partition key stay in one block up to maxKeyBlockFactor times the block size.
	maxKeyBlockFactor = 4
	// A block that begins inside a partition key is larger if its separator is long, so that the index stays below this
	// fraction of the rows at the default block size.
	separatorDivisor = 400
	// minSavedDivisor is the fraction of a block that compression must save.
	minSavedDivisor = 16
)

// Builder encodes one extent at a time. Its zero value needs Reset.
type Builder struct {
	// Output holds the finished part of the extent. The caller may consume and truncate it at any time.
	Output []byte
	// DeletedBytes becomes that of the Index.
	DeletedBytes int64
	// HasItemFilter, if it is set before the first row, adds a filter of the whole keys of items.
	HasItemFilter bool

	salt                  uint64
	blockBytes            int
	rowCount, deleteCount int64
	firstKey, lastKey     []byte
	// These three fields describe lastKey.
	filterKeyLength           int
	isFilterKeyPrefix, isItem bool

	filterHashes, itemHashes []uint64
	sortKeys                 sortKeyCollector
	// payloadBytes is the size of the rows of the finished blocks before compression.
	payloadBytes int64
	expiry       expirySampler

	// payload holds the rows of the open block. Those of the hash of lastKey may extend to hashLimit.
	payload    []byte
	hashLimit  int
	compressed []byte
	offered    [2]offeredBlock
	// size is the length of the finished blocks.
	size                         int64
	blocks, separators, suffixes []byte
}

// Reset begins an extent whose blocks end at the first partition key after blockBytes. salt should differ between extents.
func (b *Builder) Reset(salt uint64, blockBytes int) {
	*b = Builder{
		salt: salt, blockBytes: blockBytes, Output: b.Output[:0], firstKey: b.firstKey[:0], lastKey: b.lastKey[:0],
		filterHashes: b.filterHashes[:0], payload: b.payload[:0], compressed: b.compressed,
		blocks: b.blocks[:0], separators: b.separators[:0], suffixes: b.suffixes[:0],
		itemHashes: b.itemHashes[:0], sortKeys: sortKeyCollector{ranges: b.sortKeys.ranges[:0]},
		expiry: expirySampler{samples: b.expiry.samples[:0]}, offered: b.offered,
	}
}

// IsEmpty reports whether the extent has no row.
func (b *Builder) IsEmpty() bool { return b.rowCount == 0 }

// MeasureWeight returns the size of the extent so far plus that of the builder's own memory, which the caller bounds.
func (b *Builder) MeasureWeight() int64 {
	const weightPerFilterKey = 64
	return b.size + int64(len(b.filterHashes)+len(b.itemHashes))*weightPerFilterKey
}

// IsNewHash reports whether key belongs to another partition key than the last row.
func (b *Builder) IsNewHash(key []byte) bool {
	return b.rowCount == 0 || !bytes.Equal(key[:MinKeyBytes], b.lastKey[:MinKeyBytes])
}

// AddRow appends a put or a delete. It panics unless the key is in the table of the last one, and above it.
func (b *Builder) AddRow(row *partition.Mutation) {
	key := row.Key
	shared := b.indexRow(row)
	if b.selectBlock(key, shared) {
		shared = 0
	}
	tag := uint64(len(row.Value))<<kindBits | kindPut
	value := row.Value
	if row.Operation == partition.OperationDelete {
		tag, value = kindDelete, nil
	}
	payload := binary.AppendUvarint(binary.AppendUvarint(b.payload, uint64(shared)), uint64(len(key)-shared))
	payload = append(append(binary.AppendUvarint(payload, tag), key[shared:]...), value...)
	if partition.HasExpiry(value) {
		b.expiry.addRow(row, len(payload)-len(b.payload))
	}
	b.payload = payload
}

// indexRow adds a row to the counts and filters. It returns the length of the common prefix with the previous key.
func (b *Builder) indexRow(row *partition.Mutation) (shared int) {
	key := row.Key
	shared = measureCommonPrefix(b.lastKey, key)
	isAbove := shared < len(key) && (shared == len(b.lastKey) || key[shared] > b.lastKey[shared])
	if len(key) < MinKeyBytes || !isAbove || b.rowCount > 0 && shared < tableBytes {
		panic(fmt.Sprintf("the key %x cannot follow the key %x in an extent", key, b.lastKey))
	}
	if b.rowCount == 0 {
		b.firstKey = append(b.firstKey, key...)
	}
	b.addToFilters(key, shared)
	b.lastKey = append(b.lastKey[:shared], key[shared:]...)
	if row.Operation == partition.OperationDelete {
		b.deleteCount++
	} else if len(row.Value) >= largeValueBytes {
		b.filterHashes = append(b.filterHashes, hashLargeRow(key, len(row.Value) >= hugeValueBytes))
	}
	b.rowCount++
	return shared
}

// addToFilters takes the next key, which has shared bytes in common with lastKey.
func (b *Builder) addToFilters(key []byte, shared int) {
	if !b.isFilterKeyPrefix || shared < b.filterKeyLength {
		var filterKey []byte
		filterKey, b.isFilterKeyPrefix = getFilterKey(key)
		b.filterKeyLength, b.isItem = len(filterKey), keys.FindItemPrefix(key) != nil
		b.filterHashes = append(b.filterHashes, xxh3.Hash(filterKey))
	}
	if !b.isItem {
		return
	}
	b.sortKeys.addSortKey(key[b.filterKeyLength:])
	if b.HasItemFilter {
		b.itemHashes = append(b.itemHashes, xxh3.Hash(key))
	}
}

func measureCommonPrefix(first, second []byte) (length int) {
	limit := min(len(first), len(second))
	for length+8 <= limit && binary.LittleEndian.Uint64(first[length:]) == binary.LittleEndian.Uint64(second[length:]) {
		length += 8
	}
	for length < limit && first[length] == second[length] {
		length++
	}
	return length
}

// selectBlock ends the open block if key must not join it, and reports whether key is the first of a block. key has
// shared bytes in common with the previous key.
func (b *Builder) selectBlock(key []byte, shared int) (isFirst bool) {
	isNewHash := shared < MinKeyBytes
	if isNewHash && len(b.payload) >= b.blockBytes || !isNewHash && len(b.payload) >= b.hashLimit {
		b.finishBlock()
	}
	if isNewHash {
		b.hashLimit = len(b.payload) + maxKeyBlockFactor*b.blockBytes
	}
	if isFirst = len(b.payload) == 0; isFirst {
		b.beginBlock(key, shared)
	}
	return isFirst
}

// beginBlock takes the first key of a block, which has shared bytes in common with the previous key.
func (b *Builder) beginBlock(key []byte, shared int) {
	if shared >= MinKeyBytes {
		suffix := key[MinKeyBytes : shared+1]
		b.suffixes = append(b.suffixes, suffix...)
		b.separators = binary.LittleEndian.AppendUint32(b.separators, uint32(b.countBlocks()))
		b.separators = binary.LittleEndian.AppendUint32(b.separators, uint32(len(b.suffixes)))
		entryBytes := blockEntryBytes + separatorEntryBytes + len(suffix)
		b.hashLimit = max(maxKeyBlockFactor*b.blockBytes, entryBytes*separatorDivisor*b.blockBytes/DefaultBlockBytes)
	}
	b.blocks = binary.LittleEndian.AppendUint64(b.blocks, binary.BigEndian.Uint64(key[tableBytes:]))
}

// countBlocks counts the finished blocks.
func (b *Builder) countBlocks() int { return len(b.blocks) / blockEntryBytes }

func (b *Builder) compressBlock() (codec byte, content []byte) {
	if compressed := b.findOfferedBlock(); compressed != nil {
		return codecMinLZ, compressed
	}
	codec, content = codecRaw, b.payload
	if compressed := minlz.TryEncode(b.compressed, b.payload, minlz.LevelFastest); compressed != nil {
		b.compressed = compressed
		if len(compressed) <= len(content)-len(content)/minSavedDivisor {
			codec, content = codecMinLZ, compressed
		}
	} else {
		// TryEncode would otherwise allocate for every incompressible block.
		b.compressed = slices.Grow(b.compressed[:0], max(minlz.MaxEncodedLen(len(content)), 0))
	}
	return codec, content
}

func (b *Builder) finishBlock() (block []byte) {
	b.payloadBytes += int64(len(b.payload))
	block = b.appendBlock(b.compressBlock())
	b.payload = b.payload[:0]
	return block
}

// appendBlock ends the open block, and returns its bytes in Output.
func (b *Builder) appendBlock(codec byte, content []byte) (block []byte) {
	start := len(b.Output)
	b.Output = append(append(binary.LittleEndian.AppendUint64(b.Output, 0), codec), content...)
	block = b.Output[start:]
	binary.LittleEndian.PutUint64(block, hashBlock(b.salt, b.countBlocks(), block))
	b.size += int64(len(block))
	b.blocks = binary.LittleEndian.AppendUint32(b.blocks, uint32(b.size))
	return block
}

// Finish appends the rest of an extent that is not empty to Output.
func (b *Builder) Finish(filterBitsPerKey int) (*Index, Descriptor) {
	if len(b.payload) > 0 {
		b.finishBlock()
	}
	start := len(b.Output)
	for _, number := range [...]uint64{b.salt, uint64(b.rowCount), uint64(b.deleteCount)} {
		b.Output = binary.AppendUvarint(b.Output, number)
	}
	b.payload = appendFilter(b.payload, b.filterHashes, filterBitsPerKey, filterProbeCount)
	for _, field := range [...][]byte{b.firstKey, b.lastKey, b.blocks, b.separators, b.suffixes, b.payload} {
		b.Output = appendField(b.Output, field)
	}
	b.payload = appendItemFilter(b.payload[:0], b.itemHashes, b.size)
	b.Output = appendField(b.Output, b.payload)
	b.payload = b.sortKeys.appendRanges(b.payload[:0], b.size)
	b.Output = appendField(b.Output, b.payload)
	expiry := b.expiry.encodeSummary(b.payloadBytes)
	if b.DeletedBytes > 0 || expiry != nil {
		b.Output = binary.AppendUvarint(b.Output, uint64(b.DeletedBytes))
	}
	if expiry != nil {
		b.Output = appendField(b.Output, expiry)
	}
	encoded := bytes.Clone(b.Output[start:])
	descriptor := Descriptor{BlockBytes: uint32(b.size), IndexBytes: uint32(len(encoded)), IndexChecksum: xxh3.Hash(encoded)}
	index, err := DecodeIndex(encoded, descriptor)
	if err != nil {
		panic(err)
	}
	return index, descriptor
}
