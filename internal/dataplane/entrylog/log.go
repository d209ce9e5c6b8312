// Package entrylog is the log of one replica: its index into the node's shared WAL, the entries that it keeps in
// memory, the meaning of each entry kind, the replay of the WAL, and the holds of the log's readers. It is pure.
package entrylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// IndexBytesPerEntry is the memory of a Log for an entry that is not cached.
const IndexBytesPerEntry = 8

// Log indexes the entries (base.Index, getLastIndex()] of one replica in the shared WAL. It holds the payloads of a suffix only.
type Log struct {
	base *wire.LogBase
	// baseIndex and lastRun repeat base.Index and the last of runs, which would each be a cache miss for most messages.
	baseIndex id.Index
	lastRun   numberRun
	// positions[i] is the WAL position of entry base.Index+1+i. Positions rise with the index.
	positions []id.Position
	// runs holds the first index of each configuration number. The first run may start at or before the base.
	runs           []numberRun
	configurations []configurationEntry
	sizes          sizeIndex
	// cached holds the last len(cached) entries.
	cached []*wire.Entry
	// age is that of the last entry. appendTime is the monotonic time at which this process appended it, or 0.
	age        id.Time
	appendTime time.Duration
}

type numberRun struct {
	first  id.Index
	number id.ConfigurationNumber
}

type configurationEntry struct {
	index         id.Index
	configuration *wire.Configuration
}

// MakeLog returns a log without entries.
func MakeLog(base *wire.LogBase) Log {
	run := numberRun{id.Index(base.Index), id.ConfigurationNumber(base.Number)}
	return Log{base: base, baseIndex: run.first, lastRun: run, age: id.Time(base.Time), runs: []numberRun{run}}
}

// GetBase describes the last entry that the log no longer holds.
func (l *Log) GetBase() *wire.LogBase { return l.base }

// GetBaseIndex returns the index of GetBase.
func (l *Log) GetBaseIndex() id.Index { return l.baseIndex }

// GetFirstIndex returns the base with which the partition's logs have started: 1, or the index of its parent's SPLIT entry.
func (l *Log) GetFirstIndex() id.Index {
	return id.Index(max(l.base.Configuration.GetOrigin().GetIndex(), 1))
}

// CountEntries returns the number of entries after the base.
func (l *Log) CountEntries() int { return len(l.positions) }

// GetLastNumber returns the configuration number of the entry at GetLastIndex.
func (l *Log) GetLastNumber() id.ConfigurationNumber { return l.lastRun.number }

// GetLastIndex returns the index of the last entry, or of the base.
func (l *Log) GetLastIndex() id.Index { return l.GetBaseIndex() + id.Index(len(l.positions)) }

// GetAge returns the age of the last entry.
func (l *Log) GetAge() id.Time { return l.age }

// GetAppendTime returns the monotonic time at which this process appended the last entry, or 0.
func (l *Log) GetAppendTime() time.Duration { return l.appendTime }

// GetFirstCachedIndex returns the index from which all entries are in memory.
func (l *Log) GetFirstCachedIndex() id.Index {
	return l.GetLastIndex() + 1 - id.Index(len(l.cached))
}

// GetCachedEntry returns an entry that is in memory.
func (l *Log) GetCachedEntry(index id.Index) *wire.Entry {
	return l.cached[index-l.GetFirstCachedIndex()]
}

// GetCachedEntries returns the entries from first to the last, or to the one that reaches maxBytes. The slice is valid
// until the log changes.
func (l *Log) GetCachedEntries(first id.Index, maxBytes int) (entries []*wire.Entry, byteCount int) {
	entries = l.ListCachedEntries(first)
	count := 0
	for ; count < len(entries) && byteCount < maxBytes; count++ {
		byteCount += len(entries[count].Payload) + OverheadBytes
	}
	return entries[:count], byteCount
}

// ListCachedEntries returns the entries from first on. The slice is valid until the log changes.
func (l *Log) ListCachedEntries(first id.Index) []*wire.Entry {
	return l.cached[first-l.GetFirstCachedIndex():]
}

// StartsBefore reports whether the log has an entry that starts before position.
func (l *Log) StartsBefore(position id.Position) bool {
	return len(l.positions) > 0 && l.positions[0] < position
}

// MoveEntry records that the entry at index has been written again. The caller moves all entries, in order.
func (l *Log) MoveEntry(index id.Index, position id.Position) {
	l.positions[index-l.GetBaseIndex()-1] = position
}

// EstimateBytes returns a lower bound of the size of the entries in [first, last].
func (l *Log) EstimateBytes(first, last id.Index) uint64 { return l.sizes.estimateBytes(first, last) }

// GetPosition returns the start of the WAL record of an entry after the base.
func (l *Log) GetPosition(index id.Index) id.Position {
	return l.positions[index-l.GetBaseIndex()-1]
}

// FindLastIndexBefore returns the last index whose entry starts before position, or the base.
func (l *Log) FindLastIndexBefore(position id.Position) id.Index {
	count, _ := slices.BinarySearch(l.positions, position)
	return l.GetBaseIndex() + id.Index(count)
}

// FindNumber returns the configuration number of the entry at index, which must be in [base, last].
func (l *Log) FindNumber(index id.Index) id.ConfigurationNumber { return l.findRun(index).number }

// FindFirstIndexOfNumber returns the index at which the number of the entry at index begins, which may precede the base.
func (l *Log) FindFirstIndexOfNumber(index id.Index) id.Index { return l.findRun(index).first }

// findRun returns the run of index, which must be in [base, last].
func (l *Log) findRun(index id.Index) numberRun {
	if index >= l.lastRun.first {
		return l.lastRun
	}
	run := len(l.runs) - 1
	for l.runs[run].first > index {
		run--
	}
	return l.runs[run]
}

// ContainsEntry reports whether the log holds, or has as its base, the entry (number, index).
func (l *Log) ContainsEntry(number id.ConfigurationNumber, index id.Index) bool {
	return index >= l.GetBaseIndex() && index <= l.GetLastIndex() && l.findRun(index).number == number
}

// ContainsEntries reports whether entries is not empty and is a part of the log after its base.
func (l *Log) ContainsEntries(entries []*wire.Entry) bool {
	if len(entries) == 0 {
		return false
	}
	last := entries[len(entries)-1]
	return id.Index(entries[0].Index) > l.GetBaseIndex() &&
		l.ContainsEntry(id.ConfigurationNumber(last.Number), id.Index(last.Index))
}

// GetConfiguration returns the latest configuration entry.
func (l *Log) GetConfiguration() *wire.Configuration { return l.FindConfiguration(l.GetLastIndex()) }

// FindConfiguration returns the latest configuration entry at or before index.
func (l *Log) FindConfiguration(index id.Index) *wire.Configuration {
	for _, entry := range slices.Backward(l.configurations) {
		if entry.index <= index {
			return entry.configuration
		}
	}
	return l.base.Configuration
}

// MakeBase describes the entry at index as the base of a log.
func (l *Log) MakeBase(index id.Index) *wire.LogBase {
	return &wire.LogBase{
		Index: uint64(index), Number: uint64(l.findRun(index).number), Time: int64(l.age),
		Configuration: l.FindConfiguration(index),
	}
}

// AppendEntry adds and caches a result of cache.CopyEntry, whose WAL record starts at position.
func (l *Log) AppendEntry(cache *Cache, entry *wire.Entry, position id.Position, now time.Duration) {
	if err := l.addEntry(entry, position); err != nil {
		panic(err)
	}
	l.CacheEntry(cache, entry)
	l.appendTime = now
}

// CacheEntry takes ownership of an entry of the log. The caller passes all later entries too, in order.
func (l *Log) CacheEntry(cache *Cache, entry *wire.Entry) {
	l.cached = append(l.cached, entry)
	cache.cachedBytes += len(entry.Payload)
}

// addEntry indexes the entry that follows the last one. It does not cache it.
func (l *Log) addEntry(entry *wire.Entry, position id.Position) error {
	index := id.Index(entry.Index)
	number := id.ConfigurationNumber(entry.Number)
	lastNumber := l.GetLastNumber()
	if index != l.GetLastIndex()+1 || number < lastNumber {
		return fmt.Errorf("entry (%v, %d) does not follow (%v, %d)", number, index, lastNumber, l.GetLastIndex())
	}
	if IsConfiguration(entry) {
		configuration := DecodeConfiguration(entry)
		if configuration == nil {
			return fmt.Errorf("the configuration entry at index %d cannot be decoded", index)
		}
		shareEqualParts(configuration, l.FindConfiguration(index))
		l.configurations = append(l.configurations, configurationEntry{index, configuration})
	}
	l.positions = append(l.positions, position)
	l.sizes.addEntry(entry)
	l.age = id.Time(entry.Time)
	if number != lastNumber {
		l.lastRun = numberRun{index, number}
		l.runs = append(l.runs, l.lastRun)
	}
	return nil
}

// Reset removes all entries, and starts the log again at base.
func (l *Log) Reset(cache *Cache, base *wire.LogBase) {
	cache.forgetEntries(l.cached)
	*l = MakeLog(base)
}

// RemoveFrom removes the entries at and after index.
func (l *Log) RemoveFrom(cache *Cache, index id.Index) {
	keptCount := max(0, len(l.cached)-int(l.GetLastIndex()+1-index))
	cache.forgetEntries(l.cached[keptCount:])
	l.cached = l.cached[:keptCount]
	l.removeUncachedFrom(index)
}

func (l *Log) removeUncachedFrom(index id.Index) {
	l.positions = l.positions[:index-l.GetBaseIndex()-1]
	l.sizes.removeFrom(index)
	l.runs = slices.DeleteFunc(l.runs, func(run numberRun) bool { return run.first >= index })
	l.lastRun = l.runs[len(l.runs)-1]
	l.configurations = slices.DeleteFunc(l.configurations, func(entry configurationEntry) bool { return entry.index >= index })
}

// EvictThrough removes the entries up to index, which are applied, from memory.
func (l *Log) EvictThrough(cache *Cache, index id.Index) {
	first := l.GetFirstCachedIndex()
	if index < first {
		return
	}
	evicted := l.cached[:index+1-first]
	for _, entry := range evicted {
		cache.releaseEntry(entry)
	}
	cache.forgetEntries(evicted)
	l.cached = fifo.DropPrefix(l.cached, len(evicted))
}

// AdvanceBase forgets the entries up to base.Index, which the log must contain and must not cache.
func (l *Log) AdvanceBase(base *wire.LogBase) {
	index := id.Index(base.Index)
	// A log that is still written keeps its array, which would otherwise grow again after each checkpoint.
	const maxCapacityFactor = 32
	l.positions = slices.Delete(l.positions, 0, int(index-l.GetBaseIndex()))
	if cap(l.positions) > maxCapacityFactor*len(l.positions) {
		l.positions = append([]id.Position(nil), l.positions...)
	}
	l.sizes.removeBefore(index)
	l.runs = slices.DeleteFunc(l.runs, func(run numberRun) bool { return run.first <= index })
	l.runs = slices.Insert(l.runs, 0, numberRun{index, id.ConfigurationNumber(base.Number)})
	l.configurations = slices.DeleteFunc(l.configurations, func(entry configurationEntry) bool { return entry.index <= index })
	l.base, l.baseIndex, l.lastRun = base, index, l.runs[len(l.runs)-1]
}
