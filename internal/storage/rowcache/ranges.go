package rowcache

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A scan of the engine reads a block of several runs, which costs as much as a hundred cached gets. The cache therefore keeps
// the items that the last scan of a partition key visited, in one range record under their common prefix. Writes
// update the record.

// maxRangeBytes limits a range record, and so the bytes that one write moves. A record that outgrows it is removed.
const maxRangeBytes = 32 << 10

// bytesPerRecentMiss is the budget for each range whose miss the cache remembers.
const bytesPerRecentMiss = 128 << 10

// cachedRange is the value of a range record: the deletion of a key range, followed by a put of each key that exists
// in it, in key order.
type cachedRange = partition.Batch

// findItemPrefix returns the prefix of the items of one partition key if it covers keyRange, and otherwise nil.
func findItemPrefix(keyRange keys.Range) []byte {
	prefix := keys.FindItemPrefix(keyRange.Start)
	if prefix == nil || !keys.IsWithinPrefix(keyRange.End, prefix) {
		return nil
	}
	return prefix
}

// Scan is the method of partition.Cache.
func (p *Partition) Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) (isCached bool) {
	prefix := findItemPrefix(keyRange)
	if prefix == nil || !p.hasRanges {
		return false
	}
	_, cached := p.findRecord(prefix, true)
	if cached == nil {
		return false
	}
	// Each item's position depends on the previous one, so their cache misses would not overlap.
	cpucache.PrefetchBytes(cached.getValue(), maxRangeBytes)
	bounds, encodedItems := cachedRange(cached.getValue()).SplitFirst()
	covered := bounds.GetRange()
	if !covered.ContainsBeginning(keyRange, reverse) {
		return false
	}
	cached.countRead()
	s := p.cache
	s.mutations = slices.AppendSeq(s.mutations[:0], encodedItems.IterateMutations())
	defer clear(s.mutations)
	if reverse {
		slices.Reverse(s.mutations)
	}
	for _, item := range s.mutations {
		if keyRange.Contains(item.Key) && !visit(item.Key, item.Value) {
			return true
		}
	}
	return covered.ContainsBeginning(keyRange, !reverse)
}

// AddRange is the method of partition.Cache. It replaces the record of the partition key's items, and ignores other ranges.
func (p *Partition) AddRange(keyRange keys.Range, rows []partition.Mutation) {
	s := p.cache
	prefix := findItemPrefix(keyRange)
	size := 0
	for _, row := range rows {
		size += len(row.Key) + len(row.Value)
	}
	if prefix == nil || size > s.getMaxRangeBytes() || !s.admitRange(prefix) {
		return
	}
	s.EnforceBudget()
	if at, previous := p.findRecord(prefix, true); previous != nil {
		s.records.removeRecord(at)
	}
	s.encodedRange = s.encodedRange[:0]
	s.encodedRange.DeleteRange(keyRange.Start, keyRange.End)
	for _, row := range rows {
		s.encodedRange.Put(row.Key, row.Value)
	}
	_, cached := s.records.appendRecord(prefix, len(s.encodedRange), p.epoch, flagRange|flagProtected)
	cached.setValue(s.encodedRange)
	p.hasRanges = true
}

// admitRange lets a range into a full cache only if its partition key has also missed a short time ago. A range displaces
// tens of rows, so it must be that much more popular to save as many disk reads (journal/row-cache.md).
func (c *Cache) admitRange(prefix []byte) bool {
	return c.records.size < c.budget/8*7 || c.rangeMisses.recordMiss(prefix, c.budget/bytesPerRecentMiss)
}

func (c *Cache) getMaxRangeBytes() int { return min(maxRangeBytes, c.records.segmentSize) }

// updateRange applies a write to the range record that covers key, if there is one.
func (p *Partition) updateRange(key, value []byte, absent bool) {
	prefix := keys.FindItemPrefix(key)
	if prefix == nil {
		return
	}
	at, cached := p.findRecord(prefix, true)
	if cached == nil {
		return
	}
	previous := cachedRange(cached.getValue())
	bounds, items := previous.SplitFirst()
	if !bounds.GetRange().Contains(key) {
		return
	}
	cpucache.PrefetchBytes(items, maxRangeBytes)
	s := p.cache
	replacedBytes, suffix := findItem(items, key)
	start := len(previous) - len(suffix) - replacedBytes
	if start+len(key)+len(value)+len(suffix) > s.getMaxRangeBytes() {
		s.records.removeRecord(at)
		return
	}
	s.encodedRange = s.encodedRange[:0]
	if !absent {
		s.encodedRange.Put(key, value)
	}
	length := start + len(s.encodedRange) + len(suffix)
	if length > cached.getValueCapacity() {
		s.records.removeRecord(at)
		_, cached = s.records.appendRecord(prefix, length+length/2, p.epoch, cached.getFlags())
		cached.setValue(previous[:start])
	}
	updated := cached.resizeValue(length)
	copy(updated[length-len(suffix):], suffix)
	copy(updated[start:], s.encodedRange)
}

// findItem returns the encoded size of the put of key in items, or 0, and the puts of higher keys.
func findItem(items partition.Batch, key []byte) (size int, suffix partition.Batch) {
	for len(items) > 0 {
		item, rest := items.SplitFirst()
		switch order := bytes.Compare(item.Key, key); {
		case order == 0:
			return len(items) - len(rest), rest
		case order > 0:
			return 0, items
		}
		items = rest
	}
	return 0, nil
}
