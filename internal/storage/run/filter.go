package run

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// A filter is a Bloom filter whose bits for one hash share a cache line. It holds the filter key of each row: the key's
// prefix up to its kind, so that it answers for gets and for scans. The filter key of a request record is its whole key,
// because most request IDs are new while their partition key is not.
//
// An extent may have a second filter, of the whole keys of its items.
type filter []byte

const (
	filterLineBytes  = 64
	filterProbeCount = 7
	filterProbeBits  = 9

	// An item filter takes at most its extent's size over itemFilterDivisor. With fewer than minItemFilterBits for each
	// key it is omitted.
	itemFilterDivisor                    = 256
	minItemFilterBits, maxItemFilterBits = 3, 12
	itemFilterProbeCount                 = 4
)

// Lookup describes the rows that a read can return to Index.MatchLookup. The zero value matches every extent.
type Lookup struct {
	// hash is that of the filter key of all rows, if hasFilterKey.
	hash         uint64
	hasFilterKey bool
	// If hasOnlyItems, the truncated sort keys are from lowSortKey to highSortKey, inclusive. A nil highSortKey is open.
	hasOnlyItems            bool
	lowSortKey, highSortKey []byte
	// itemKey is nil unless the read is of one item.
	itemKey []byte
}

// getFilterKey returns the filter key of a row's key, and whether all keys that begin with it have the same one.
func getFilterKey(key []byte) (filterKey []byte, isPrefix bool) {
	length := keys.MeasurePrefix(key)
	if length == 0 || key[length-1] == byte(keys.KindRequest) {
		return key, false
	}
	return key[:length], true
}

// MakeLookup returns the Lookup of keyRange, to which it refers. A nil End means the single key Start.
func MakeLookup(keyRange keys.Range) Lookup {
	filterKey, isPrefix := getFilterKey(keyRange.Start)
	if keyRange.End != nil && (!isPrefix || !keys.IsWithinPrefix(keyRange.End, filterKey)) {
		return Lookup{}
	}
	lookup := Lookup{hash: xxh3.Hash(filterKey), hasFilterKey: true, hasOnlyItems: keys.FindItemPrefix(filterKey) != nil}
	if !lookup.hasOnlyItems {
		return lookup
	}
	lookup.lowSortKey = truncateSortKey(keyRange.Start[len(filterKey):])
	if keyRange.End == nil {
		lookup.highSortKey, lookup.itemKey = lookup.lowSortKey, keyRange.Start
	} else if bytes.HasPrefix(keyRange.End, filterKey) {
		lookup.highSortKey = truncateSortKey(keyRange.End[len(filterKey):])
	}
	return lookup
}

// IsOneItem reports whether an item filter can answer the lookup.
func (l *Lookup) IsOneItem() bool { return l.itemKey != nil }

// Match is what an Index knows about the rows of a Lookup.
type Match int

// The extent has none of the rows, unless the Match is MatchPossible.
const (
	MatchNone Match = iota
	// MatchNoItem would be MatchPossible without the item filter.
	MatchNoItem
	MatchPossible
)

// KeyFilter is the filter of an Index by itself, which a caller can keep beside its other data. The zero value rejects nothing.
type KeyFilter struct{ filter filter }

// GetKeyFilter returns a KeyFilter that refers to x's encoding.
func (x *Index) GetKeyFilter() KeyFilter { return KeyFilter{x.filter} }

// PrefetchLine prepares the processor's cache for RejectsLookup.
func (f KeyFilter) PrefetchLine(lookup *Lookup) {
	if lookup.hasFilterKey && len(f.filter) > 0 {
		line, _ := f.filter.locateHash(lookup.hash)
		cpucache.PrefetchValue(line)
	}
}

// RejectsLookup is true only if MatchLookup returns MatchNone. It reads one cache line.
func (f KeyFilter) RejectsLookup(lookup *Lookup) bool {
	return lookup.hasFilterKey && len(f.filter) > 0 && !f.filter.mayContain(lookup.hash, filterProbeCount)
}

// MatchLookup consults only memory.
func (x *Index) MatchLookup(lookup *Lookup) Match {
	switch {
	case x.GetKeyFilter().RejectsLookup(lookup),
		lookup.hasOnlyItems && !x.sortKeys.overlapsBounds(lookup.lowSortKey, lookup.highSortKey):
		return MatchNone
	case lookup.itemKey != nil && len(x.itemFilter) > 0 &&
		!x.itemFilter.mayContain(xxh3.Hash(lookup.itemKey), itemFilterProbeCount):
		return MatchNoItem
	default:
		return MatchPossible
	}
}

// A row with a large value is in the filter a second time, with its size class. A huge one is most of its block.
const largeValueBytes, hugeValueBytes = DefaultBlockBytes, maxKeyBlockFactor * DefaultBlockBytes

func hashLargeRow(key []byte, isHuge bool) uint64 {
	if isHuge {
		return xxh3.HashSeed(key, hugeValueBytes)
	}
	return xxh3.HashSeed(key, largeValueBytes)
}

func appendFilter(output []byte, hashes []uint64, bitsPerKey, probeCount int) []byte {
	start := len(output)
	output = append(output, make([]byte, (len(hashes)*bitsPerKey/(8*filterLineBytes)+1)*filterLineBytes)...)
	for _, hash := range hashes {
		line, probes := filter(output[start:]).locateHash(hash)
		for range probeCount {
			line[probes>>3%filterLineBytes] |= 1 << (probes & 7)
			probes >>= filterProbeBits
		}
	}
	return output
}

// appendItemFilter appends the item filter of an extent with blockBytes, which may be empty.
func appendItemFilter(output []byte, hashes []uint64, blockBytes int64) []byte {
	if len(hashes) == 0 {
		return output
	}
	bitsPerKey := min(int(8*blockBytes/itemFilterDivisor)/len(hashes), maxItemFilterBits)
	if bitsPerKey < minItemFilterBits {
		return output
	}
	return appendFilter(output, hashes, bitsPerKey, itemFilterProbeCount)
}

func (f filter) locateHash(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	lineIndex, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	// The line depends on the high bits of hash, so the probes must not consist of those alone.
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	return (*[filterLineBytes]byte)(f[lineIndex*filterLineBytes:]), high ^ low
}

func (f filter) mayContain(hash uint64, probeCount int) bool {
	line, probes := f.locateHash(hash)
	for range probeCount {
		if line[probes>>3%filterLineBytes]&(1<<(probes&7)) == 0 {
			return false
		}
		probes >>= filterProbeBits
	}
	return true
}
