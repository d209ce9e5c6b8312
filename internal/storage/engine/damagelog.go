package engine

import (
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// DamageLog numbers the losses of key ranges that one process knows. The engine makes a loss durable no later than any
// change that hides it from a reader. The zero value is ready, and no method blocks.
type DamageLog struct {
	// sequence is len(events). Readers check it without the mutex.
	sequence  atomic.Uint64
	fileCount atomic.Uint64

	mutex sync.Mutex
	// events[i] holds the ranges of sequence number i+1.
	events []keys.RangeSet
}

// AddRanges records one loss, which may have no range, and returns its sequence number.
func (l *DamageLog) AddRanges(ranges keys.RangeSet) (sequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, ranges)
	return l.sequence.Add(1)
}

// GetSequence returns the number of the latest loss, or 0.
func (l *DamageLog) GetSequence() uint64 { return l.sequence.Load() }

// GetRanges returns the ranges that were lost after the given sequence number, and the latest sequence number.
func (l *DamageLog) GetRanges(after uint64) (ranges keys.RangeSet, sequence uint64) {
	if l.sequence.Load() == after {
		return nil, after
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events[after:] {
		for _, lost := range event {
			ranges = ranges.Add(lost)
		}
	}
	return ranges, uint64(len(l.events))
}

// AddFile counts a damaged or missing file.
func (l *DamageLog) AddFile() { l.fileCount.Add(1) }

// CountFiles returns the number of AddFile calls.
func (l *DamageLog) CountFiles() uint64 { return l.fileCount.Load() }
