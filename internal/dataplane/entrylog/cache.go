package entrylog

import (
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxCopiedPayloadBytes is the size up to which CopyEntry copies a payload. It retains a larger one.
	MaxCopiedPayloadBytes = 4 << 10
	// The capacity of a reused payload is a multiple of payloadClassBytes.
	payloadClassBytes = 256
	// maxFreeEntryBytes bounds the released entries that a Cache keeps.
	maxFreeEntryBytes = 1 << 20
	// prefetchedFreeCount is the number of released entries whose cache misses overlap.
	prefetchedFreeCount = 16
)

// Cache is the memory of the entries of one shard's logs. It reuses evicted entries, which would otherwise be 40% of a
// busy node's garbage. So whoever needs a cached entry or its payload after the event must copy it. The zero value is
// empty.
type Cache struct {
	byClass [MaxCopiedPayloadBytes/payloadClassBytes + 1][]*wire.Entry
	// freeBytes is the size of the entries in byClass.
	freeBytes   int
	cachedBytes int
}

func findPayloadClass(byteCount int) int {
	return (byteCount + payloadClassBytes - 1) / payloadClassBytes
}

// CopyEntry shares only a payload above MaxCopiedPayloadBytes.
func (c *Cache) CopyEntry(source *wire.Entry) *wire.Entry {
	var copied *wire.Entry
	switch class := findPayloadClass(len(source.Payload)); {
	case class >= len(c.byClass):
		copied = &wire.Entry{Payload: source.Payload}
	case len(c.byClass[class]) == 0:
		copied = &wire.Entry{Payload: append(make([]byte, 0, class*payloadClassBytes), source.Payload...)}
	default:
		last := len(c.byClass[class]) - 1
		if last%prefetchedFreeCount == prefetchedFreeCount-1 {
			prefetchFreeEntries(c.byClass[class][last+1-prefetchedFreeCount:])
		}
		copied, c.byClass[class][last] = c.byClass[class][last], nil
		c.byClass[class] = c.byClass[class][:last]
		c.freeBytes -= (class + 1) * payloadClassBytes
		copied.Payload = append(copied.Payload[:0], source.Payload...)
	}
	copied.Number, copied.Index, copied.Time, copied.Kind = source.Number, source.Index, source.Time, source.Kind
	return copied
}

func (c *Cache) releaseEntry(entry *wire.Entry) {
	class := cap(entry.Payload) / payloadClassBytes
	if cap(entry.Payload) <= MaxCopiedPayloadBytes && c.freeBytes < maxFreeEntryBytes {
		// A use after the release then fails in every run, and not only when the entry has been reused.
		entry.Number, entry.Index = 0, 0
		clear(entry.Payload)
		c.byClass[class] = append(c.byClass[class], entry)
		c.freeBytes += (class + 1) * payloadClassBytes
	}
}

// prefetchFreeEntries writes to released entries, which takes their cache lines from the core that released them.
func prefetchFreeEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		entry.Number, entry.Kind = 0, 0
	}
	for _, entry := range entries {
		if payload := entry.Payload; len(payload) > 0 {
			payload[0], payload[len(payload)/2], payload[len(payload)-1] = 0, 0, 0
		}
	}
}

// GetCachedBytes returns the payload size of the entries that the logs have in memory.
func (c *Cache) GetCachedBytes() int { return c.cachedBytes }

// forgetEntries accounts for entries that leave a log's memory, and clears the slice.
func (c *Cache) forgetEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		c.cachedBytes -= len(entry.Payload)
	}
	clear(entries)
}
