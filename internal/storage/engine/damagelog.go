package engine

import (
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// DamageLog numbers the damage to key ranges that one process knows. A range is lost, or only unreadable. The engine makes a
// loss durable no later than any change that hides it from a reader. The zero value is ready, and no method blocks.
type DamageLog struct {
	// sequence is len(events). Readers check it without the mutex.
	sequence  atomic.Uint64
	fileCount atomic.Uint64

	mutex sync.Mutex
	// events[i] has the sequence number i+1.
	events []damageEvent
}

type damageEvent struct {
	ranges keys.RangeSet
	isLost bool
}

// AddRanges records one loss, which may have no range, and returns its sequence number.
func (l *DamageLog) AddRanges(ranges keys.RangeSet) (sequence uint64) {
	return l.addEvent(damageEvent{ranges: ranges, isLost: true})
}

// AddUnreadableRanges records that reads skip rows of ranges, which the engine still stores.
func (l *DamageLog) AddUnreadableRanges(ranges keys.RangeSet) {
	l.addEvent(damageEvent{ranges: ranges})
}

func (l *DamageLog) addEvent(event damageEvent) (sequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
	return l.sequence.Add(1)
}

// GetSequence returns the number of the latest loss, or 0.
func (l *DamageLog) GetSequence() uint64 { return l.sequence.Load() }

// GetRanges returns the ranges that were damaged after the given sequence number, and the latest sequence number.
func (l *DamageLog) GetRanges(after uint64) (ranges keys.RangeSet, sequence uint64) {
	return l.collectRanges(after, true)
}

// GetLostRanges is GetRanges without the events of AddUnreadableRanges.
func (l *DamageLog) GetLostRanges(after uint64) (ranges keys.RangeSet, sequence uint64) {
	return l.collectRanges(after, false)
}

func (l *DamageLog) collectRanges(after uint64, includesUnreadable bool) (ranges keys.RangeSet, sequence uint64) {
	if l.sequence.Load() == after {
		return nil, after
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events[after:] {
		if event.isLost || includesUnreadable {
			ranges = append(ranges, event.ranges...)
		}
	}
	return keys.MakeRangeSet(ranges), uint64(len(l.events))
}

// AddFile counts a damaged or missing file.
func (l *DamageLog) AddFile() { l.fileCount.Add(1) }

// CountFiles returns the number of AddFile calls.
func (l *DamageLog) CountFiles() uint64 { return l.fileCount.Load() }
