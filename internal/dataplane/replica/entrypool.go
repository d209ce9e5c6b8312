package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxCopiedPayloadBytes is the size up to which a Host copies the payload of a message's entry. It retains a larger one.
	MaxCopiedPayloadBytes = 4 << 10
	// The capacity of a reused payload is a multiple of payloadClassBytes.
	payloadClassBytes = 256
	// maxFreeEntryBytes bounds an entryPool.
	maxFreeEntryBytes = 512 << 10
)

// entryPool reuses the entries that leave the caches of a Host's logs, which would otherwise be 40% of a busy node's garbage.
// So whoever needs a cached entry or its payload after the event must copy it. The zero value is empty.
type entryPool struct {
	byClass   [MaxCopiedPayloadBytes/payloadClassBytes + 1][]*wire.Entry
	byteCount int
}

func findPayloadClass(byteCount int) int {
	return (byteCount + payloadClassBytes - 1) / payloadClassBytes
}

// copyEntry shares only a payload above MaxCopiedPayloadBytes.
func (p *entryPool) copyEntry(source *wire.Entry) *wire.Entry {
	var copied *wire.Entry
	switch class := findPayloadClass(len(source.Payload)); {
	case class >= len(p.byClass):
		copied = &wire.Entry{Payload: source.Payload}
	case len(p.byClass[class]) == 0:
		copied = &wire.Entry{Payload: append(make([]byte, 0, class*payloadClassBytes), source.Payload...)}
	default:
		last := len(p.byClass[class]) - 1
		if last%prefetchedEntryCount == prefetchedEntryCount-1 {
			prefetchFreeEntries(p.byClass[class][last+1-prefetchedEntryCount:])
		}
		copied, p.byClass[class][last] = p.byClass[class][last], nil
		p.byClass[class] = p.byClass[class][:last]
		p.byteCount -= (class + 1) * payloadClassBytes
		copied.Payload = append(copied.Payload[:0], source.Payload...)
	}
	copied.Number, copied.Index, copied.Time, copied.Kind = source.Number, source.Index, source.Time, source.Kind
	return copied
}

func (p *entryPool) releaseEntry(entry *wire.Entry) {
	class := cap(entry.Payload) / payloadClassBytes
	if cap(entry.Payload) <= MaxCopiedPayloadBytes && p.byteCount < maxFreeEntryBytes {
		// A use after the release then fails in every run, and not only when the entry has been reused.
		entry.Number, entry.Index = 0, 0
		clear(entry.Payload)
		p.byClass[class] = append(p.byClass[class], entry)
		p.byteCount += (class + 1) * payloadClassBytes
	}
}

// evictThrough removes the entries up to index, which are applied, from the log's cache.
func (r *replica) evictThrough(index id.Index) {
	for evicted := r.log.getFirstCachedIndex(); evicted <= index; evicted++ {
		r.host.entryPool.releaseEntry(r.log.getCachedEntry(evicted))
	}
	r.host.cachedBytes -= r.log.evictThrough(index)
}
