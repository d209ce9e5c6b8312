package run

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// A filter is a Bloom filter whose bits for one hash share a cache line. It holds the filter key of each row: the key's
// prefix up to its kind, so that it answers for gets and for scans. The filter key of a request record is its whole key,
// because most request IDs are new while their partition key is not.
type filter []byte

const (
	filterLineBytes  = 64
	filterProbeCount = 7
	filterProbeBits  = 9
)

// FilterHash identifies the filter key of all rows that a read can return. The zero value passes every filter.
type FilterHash struct {
	hash    uint64
	isKnown bool
}

// getFilterKey returns the filter key of a row's key, and whether all keys that begin with it have the same one.
func getFilterKey(key []byte) (filterKey []byte, isPrefix bool) {
	length := keys.MeasurePrefix(key)
	if length == 0 || key[length-1] == byte(keys.KindRequest) {
		return key, false
	}
	return key[:length], true
}

// HashFilterKey returns the FilterHash of keyRange. A nil End means the single key Start.
func HashFilterKey(keyRange keys.Range) FilterHash {
	filterKey, isPrefix := getFilterKey(keyRange.Start)
	if keyRange.End != nil && (!isPrefix || !keys.IsWithinPrefix(keyRange.End, filterKey)) {
		return FilterHash{}
	}
	return FilterHash{xxh3.Hash(filterKey), true}
}

// A row with a large value is in the filter a second time, with its size class. A huge one is most of its block.
const largeValueBytes, hugeValueBytes = DefaultBlockBytes, maxKeyBlockFactor * DefaultBlockBytes

func hashLargeRow(key []byte, isHuge bool) uint64 {
	if isHuge {
		return xxh3.HashSeed(key, hugeValueBytes)
	}
	return xxh3.HashSeed(key, largeValueBytes)
}

// hasSameFilterKey reports whether key has the filter key that getFilterKey has returned for another key.
func hasSameFilterKey(key, filterKey []byte, isPrefix bool) bool {
	return isPrefix && bytes.HasPrefix(key, filterKey)
}

func appendFilter(output []byte, hashes []uint64, bitsPerKey int) []byte {
	start := len(output)
	output = append(output, make([]byte, (len(hashes)*bitsPerKey/(8*filterLineBytes)+1)*filterLineBytes)...)
	for _, hash := range hashes {
		line, probes := filter(output[start:]).locateHash(hash)
		for range filterProbeCount {
			line[probes>>3%filterLineBytes] |= 1 << (probes & 7)
			probes >>= filterProbeBits
		}
	}
	return output
}

func (f filter) locateHash(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	lineIndex, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	// The line depends on the high bits of hash, so the probes must not consist of those alone.
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	return (*[filterLineBytes]byte)(f[lineIndex*filterLineBytes:]), high ^ low
}

func (f filter) mayContain(hash uint64) bool {
	line, probes := f.locateHash(hash)
	for range filterProbeCount {
		if line[probes>>3%filterLineBytes]&(1<<(probes&7)) == 0 {
			return false
		}
		probes >>= filterProbeBits
	}
	return true
}
