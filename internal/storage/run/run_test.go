package run

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

type testExtent struct {
	rows       []partition.Mutation
	data       []byte
	index      *Index
	descriptor Descriptor
}

func buildExtent(seed uint64, rowCount int) (extent testExtent) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range rowCount {
		kind := [...]keys.Kind{keys.KindItem, keys.KindRequest}[random.IntN(2)]
		row := partition.Mutation{Operation: partition.OperationDelete}
		row.Key = fmt.Append(keys.AppendKeyPrefix(nil, 7, fmt.Sprint(random.IntN(1+random.IntN(40))), kind), random.IntN(1000))
		if random.IntN(8) > 0 {
			row.Operation, row.Value = partition.OperationPut, bytes.Repeat(fmt.Append(nil, random.Uint32()), random.IntN(12))
		}
		extent.rows = append(extent.rows, row)
	}
	slices.SortFunc(extent.rows, func(a, b partition.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	extent.rows = slices.CompactFunc(extent.rows, func(a, b partition.Mutation) bool { return bytes.Equal(a.Key, b.Key) })
	var builder Builder
	builder.Reset(seed<<20, 16<<(seed%9))
	builder.HasItemFilter = seed%2 == 1
	for index := range extent.rows {
		builder.AddRow(&extent.rows[index])
	}
	extent.index, extent.descriptor = builder.Finish(10)
	extent.data = builder.Output
	return extent
}

func (e *testExtent) getBlock(blockNumber int) []byte {
	return e.data[e.index.GetBlockOffset(blockNumber):e.index.GetBlockOffset(blockNumber+1)]
}

func mayContain(index *Index, keyRange keys.Range) bool {
	lookup := MakeLookup(keyRange)
	return index.MatchLookup(&lookup) == MatchPossible
}

func TestFlippedBitInOpenBlockIsDetected(t *testing.T) {
	row := partition.Mutation{Operation: partition.OperationPut, Key: keys.AppendKeyPrefix(nil, 7, "key", keys.KindItem), Value: []byte("value")}
	var builder Builder
	builder.Reset(0, DefaultBlockBytes)
	builder.AddRow(&row)
	builder.payload[len(builder.payload)-1] ^= 1
	index, descriptor := builder.Finish(DefaultFilterBits)
	var violation error
	rows, err := new(BlockDecoder).DecodeBlock(index, 0, builder.Output[:descriptor.BlockBytes], Bounds{})
	if err == nil && !bytes.Equal(rows[0].Value, row.Value) {
		violation = fmt.Errorf("a valid block has the value %q, expected %q", rows[0].Value, row.Value)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestEveryRowIsFoundInItsBlock(t *testing.T) {
	var decoder BlockDecoder
	for seed := range uint64(18) {
		extent := buildExtent(seed, 1+int(seed*seed))
		for _, expected := range extent.rows {
			keyRange := keys.Range{Start: expected.Key}
			first, _ := extent.index.FindBlocks(keyRange)
			rows, err := decoder.DecodeBlock(extent.index, first, extent.getBlock(first), Bounds{Start: expected.Key, IsOneKey: true})
			testutil.RequireNoError(t, err)
			if len(rows) != 1 || rows[0].Operation != expected.Operation || !bytes.Equal(rows[0].Value, expected.Value) ||
				!extent.index.GetBlockRange(first).Contains(expected.Key) || !mayContain(extent.index, keyRange) {
				t.Fatalf("seed %d: block %d with the range %v has %v, expected %v", seed, first, extent.index.GetBlockRange(first), rows, expected)
			}
		}
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	extent := buildExtent(3, 40)
	var decoder BlockDecoder
	for bit := range 8 * len(extent.data) {
		extent.data[bit/8] ^= 1 << (bit % 8)
		_, err := DecodeIndex(extent.data[extent.descriptor.BlockBytes:], extent.descriptor)
		for blockNumber := 0; blockNumber < extent.index.CountBlocks() && err == nil; blockNumber++ {
			_, err = decoder.DecodeBlock(extent.index, blockNumber, extent.getBlock(blockNumber), Bounds{})
		}
		if !errors.Is(err, ErrInvalid) {
			t.Fatalf("the error for bit %d is %v, expected ErrInvalid", bit, err)
		}
		extent.data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestMisplacedBlockIsInvalid(t *testing.T) {
	extent, other := buildExtent(3, 40), buildExtent(4, 40)
	for name, block := range map[string][]byte{"another position": extent.getBlock(1), "another extent": other.getBlock(0)} {
		if _, err := new(BlockDecoder).DecodeBlock(extent.index, 0, block, Bounds{}); !errors.Is(err, ErrInvalid) {
			t.Errorf("the error for the block of %s is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestFilterRejectsMostAbsentKeys(t *testing.T) {
	const keyCount = 10000
	makeKey := func(index int) []byte { return keys.AppendKeyPrefix(nil, 7, fmt.Sprint(index), keys.KindItem) }
	var hashes []uint64
	for index := range keyCount {
		hashes = append(hashes, MakeLookup(keys.Range{Start: makeKey(index)}).hash)
	}
	index, passedCount := &Index{filter: appendFilter(nil, hashes, 10, filterProbeCount), sortKeys: sortKeyRanges{0, 0}}, 0
	for absent := range keyCount {
		if mayContain(index, keys.Range{Start: makeKey(keyCount + absent)}) {
			passedCount++
		}
	}
	if passedCount > keyCount*15/1000 {
		t.Errorf("%d of %d absent keys pass the filter, expected at most 1.5%%", passedCount, keyCount)
	}
}

// The fuzz targets add valid checksums, as faulty memory would, so that the parsers get the input.

func FuzzDecodeBlock(f *testing.F) {
	for seed := range uint64(6) {
		extent := buildExtent(seed, 20)
		f.Add(extent.getBlock(0)[checksumBytes:])
	}
	f.Add(append(bytes.Repeat([]byte{0, 1, 0, 'a'}, 2), 0))
	f.Add([]byte{codecRaw, 0, 1, 0, 'b', 0, 1, 0, 'a'})
	f.Fuzz(func(t *testing.T, content []byte) {
		block := append(make([]byte, checksumBytes), content...)
		binary.LittleEndian.PutUint64(block, hashBlock(0, 0, block))
		rows, err := new(BlockDecoder).DecodeBlock(&Index{}, 0, block, Bounds{})
		if err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("the error is %v, expected ErrInvalid", err)
		}
		// A merge passes the rows to Builder.AddRow, which would panic at every start.
		for index, row := range rows {
			if len(row.Key) < MinKeyBytes || index > 0 && bytes.Compare(rows[index-1].Key, row.Key) >= 0 {
				t.Fatalf("row %d of a valid block has the key %x, which is short or out of order", index, row.Key)
			}
		}
	})
}

func FuzzDecodeIndex(f *testing.F) {
	for seed := range uint64(6) {
		extent := buildExtent(seed, 20)
		f.Add(extent.data[extent.descriptor.BlockBytes:], extent.descriptor.BlockBytes, extent.rows[len(extent.rows)/2].Key)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, blockBytes uint32, key []byte) {
		index, err := DecodeIndex(encoded, Descriptor{blockBytes, uint32(len(encoded)), xxh3.Hash(encoded)})
		if err != nil {
			return
		}
		for blockNumber := range index.CountBlocks() {
			index.GetBlockRange(blockNumber)
		}
		keyRange := index.Range.Intersect(keys.Range{Start: key, End: index.Range.End})
		mayContain(index, keys.Range{Start: keyRange.Start})
		if index.Range.IsEmpty() {
			t.Fatalf("a valid index has the empty range %v", index.Range)
		}
		if first, end := index.FindBlocks(keyRange); first < 0 || first >= end || index.GetBlockOffset(end) > int64(blockBytes) {
			t.Fatalf("FindBlocks returned [%d, %d) of %d blocks", first, end, index.CountBlocks())
		}
	})
}
