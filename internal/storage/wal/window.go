package wal

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// One read covers records that are at most maxWindowGap apart, and up to maxWindowBytes. Reading such a gap takes an SSD
// about as long as a further read would.
const maxWindowGap, maxWindowBytes = 128 << 10, 512 << 10

// Reader reads a list of records, and neighbouring ones with one system call.
type Reader struct {
	log *Log
	// window holds the bytes from windowStart on. Only a record's checksum shows that they are valid.
	window      []byte
	windowStart id.Position
}

// NewReader returns a Reader for one goroutine.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// Read is Log.Read for starts[0]. The other starts are those of the next calls. The result is valid until the next call.
func (r *Reader) Read(starts []id.Position) ([]byte, error) {
	start := starts[0]
	if offset := start - r.windowStart; start < r.windowStart || offset >= id.Position(len(r.window)) {
		r.loadWindow(starts)
	}
	if payload, valid := r.log.identity.decodeRecord(r.window[start-r.windowStart:], start); valid {
		return payload, nil
	}
	return r.log.Read(start)
}

// loadWindow leaves the window empty for a record without a neighbour, and leaves any error to Log.Read.
func (r *Reader) loadWindow(starts []id.Position) {
	r.window, r.windowStart = r.window[:0], starts[0]
	last, durable := starts[0], r.log.GetDurable()
	for _, next := range starts[1:] {
		if next < last || next-last > maxWindowGap || next-starts[0] > maxWindowBytes || next >= durable {
			break
		}
		last = next
	}
	if last == starts[0] {
		return
	}
	segments := r.log.segments
	segments.readMutex.RLock()
	defer segments.readMutex.RUnlock()
	if source := segments.findSegment(r.windowStart); source != nil {
		segments.reads.BeginOperation()
		defer segments.reads.EndOperation()
		size := int(last-r.windowStart) + readAheadSize
		r.window, _, _ = source.readAt(slices.Grow(r.window, size)[:size], r.windowStart)
	}
}
