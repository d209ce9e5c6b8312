package store

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A scan of Pebble opens a block in every level, which costs as much as a hundred cached gets. The cache therefore keeps
// the items that the last scan of a partition key visited, in one range record under their common prefix. Writes
// update the record.

// maxRangeBytes limits a range record, and so the bytes that one write moves. A record that outgrows it is removed.
const maxRangeBytes = 32 << 10

// cachedRange is the value of a range record: the deletion of a key range, followed by a put of each key that exists
// in it, in key order.
type cachedRange = partition.Batch

// findItemPrefix returns the prefix of the items of one partition key if it covers keyRange, and otherwise nil.
func findItemPrefix(keyRange keys.Range) []byte {
	prefix := keys.FindItemPrefix(keyRange.Start)
	if prefix == nil || bytes.HasPrefix(keyRange.End, prefix) {
		return prefix
	}
	if last := len(prefix) - 1; len(keyRange.End) == len(prefix) && bytes.HasPrefix(keyRange.End, prefix[:last]) && keyRange.End[last] == prefix[last]+1 {
		return prefix
	}
	return nil
}

// scanItems is Scan for a keyRange under the prefix of a partition key's items.
func (p *partitionStore) scanItems(prefix []byte, keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) {
	at, cached := p.findRecord(prefix, true)
	if cached == nil {
		p.scanAndCache(prefix, keyRange, reverse, visit)
		return
	}
	s := p.shard
	s.mutations = slices.AppendSeq(s.mutations[:0], cachedRange(cached.getValue()).IterateMutations())
	defer clear(s.mutations)
	covered, items := keys.Range{Start: s.mutations[0].Key, End: s.mutations[0].Value}, s.mutations[1:]
	coversStart, coversEnd := bytes.Compare(covered.Start, keyRange.Start) <= 0, bytes.Compare(keyRange.End, covered.End) <= 0
	if !haveOverlap(covered, keyRange) || reverse && !coversEnd || !reverse && !coversStart {
		s.cache.removeRecord(at)
		p.scanAndCache(prefix, keyRange, reverse, visit)
		return
	}
	cached.setFlag(flagReferenced, true)
	if reverse {
		slices.Reverse(items)
	}
	for _, item := range items {
		if containsKey(keyRange, item.Key) && !visit(item.Key, item.Value) {
			return
		}
	}
	if coversStart && coversEnd {
		return
	}
	// The record is too short for this kind of scan. The next one replaces it.
	s.cache.removeRecord(at)
	if reverse {
		keyRange.End = covered.Start
	} else {
		keyRange.Start = covered.End
	}
	p.scanUncached(keyRange, reverse, visit)
}

func (p *partitionStore) scanAndCache(prefix []byte, keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) {
	s := p.shard
	s.enforceBudget()
	visited, isComplete, isTooLarge := s.visitedItems[:0], true, false
	p.scanUncached(keyRange, reverse, func(key, value []byte) bool {
		if isTooLarge = isTooLarge || len(visited)+len(key)+len(value) > s.getMaxRangeBytes(); !isTooLarge {
			visited.Put(key, value)
		}
		isComplete = visit(key, value)
		return isComplete
	})
	if s.visitedItems = visited; isTooLarge {
		return
	}
	s.mutations = slices.AppendSeq(s.mutations[:0], visited.IterateMutations())
	if reverse {
		slices.Reverse(s.mutations)
	}
	if !isComplete && reverse {
		keyRange.Start = s.mutations[0].Key
	} else if !isComplete {
		keyRange.End = append(slices.Clip(s.mutations[len(s.mutations)-1].Key), 0)
	}
	encoded := s.encodedRange[:0]
	encoded.DeleteRange(keyRange.Start, keyRange.End)
	for _, item := range s.mutations {
		encoded.Put(item.Key, item.Value)
	}
	_, cached := s.cache.appendRecord(prefix, len(encoded), p.epoch, flagRange)
	cached.setValue(encoded)
	s.encodedRange, p.hasRanges = encoded, true
}

func (s *Shard) getMaxRangeBytes() int { return min(maxRangeBytes, s.cache.segmentSize) }

// updateRange applies a write to the range record that covers key, if there is one.
func (p *partitionStore) updateRange(key, value []byte, absent bool) {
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
	if !containsKey(keys.Range{Start: bounds.Key, End: bounds.Value}, key) {
		return
	}
	s := p.shard
	replacedBytes, suffix := findItem(items, key)
	start := len(previous) - len(suffix) - replacedBytes
	if start+len(key)+len(value)+len(suffix) > s.getMaxRangeBytes() {
		s.cache.removeRecord(at)
		return
	}
	if s.encodedRange = s.encodedRange[:0]; !absent {
		s.encodedRange.Put(key, value)
	}
	length := start + len(s.encodedRange) + len(suffix)
	if length > cached.getValueCapacity() {
		s.cache.removeRecord(at)
		_, cached = s.cache.appendRecord(prefix, length+length/2, p.epoch, flagRange)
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
