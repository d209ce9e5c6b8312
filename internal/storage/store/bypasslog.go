package store

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

// The segments of a bypassLog double from minLogSegmentBytes to maxLogSegmentBytes.
const minLogSegmentBytes, maxLogSegmentBytes = 256, 16 << 10

// maxMutationOverheadBytes bounds the encoding of a mutation apart from its key and value.
const maxMutationOverheadBytes = 16

// bypassLog holds the mutations that bypass the cache, in order. It has segments, because one growing array would be
// cleared and copied five times over, and every client write adds a session record.
type bypassLog struct {
	full []partition.Batch
	open partition.Batch
}

// reserveSpace returns the segment to which the next mutation is appended. Its key and value have byteCount bytes.
func (l *bypassLog) reserveSpace(byteCount int) *partition.Batch {
	byteCount += maxMutationOverheadBytes
	if len(l.open)+byteCount > cap(l.open) {
		if len(l.open) > 0 {
			l.full = append(l.full, l.open)
		}
		l.open = make(partition.Batch, 0, max(min(2*cap(l.open), maxLogSegmentBytes), minLogSegmentBytes, byteCount))
	}
	return &l.open
}

func (l *bypassLog) addPut(key, value []byte) { l.reserveSpace(len(key)+len(value)).Put(key, value) }

func (l *bypassLog) addRangeDeletion(start, end []byte) {
	l.reserveSpace(len(start)+len(end)).DeleteRange(start, end)
}

// takeSegments empties the log.
func (l *bypassLog) takeSegments() []partition.Batch {
	segments := append(l.full, l.open)
	*l = bypassLog{}
	return segments
}
