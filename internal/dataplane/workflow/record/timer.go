package record

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// delayedMessagePrefix starts the timer name of a delayed message. No other name may contain a control character.
const delayedMessagePrefix = "\x00"

// Timer is the index of a stored timer or delayed message. It stays stored until the step that consumes it, so a step
// that moves or cancels it always wins.
type Timer struct {
	Time id.Time
	Name string
}

// IsDelayedMessage reports whether timerName is a result of MakeDelayedMessageName.
func IsDelayedMessage(timerName string) bool {
	return strings.HasPrefix(timerName, delayedMessagePrefix)
}

// MakeDelayedMessageName returns a unique name. Names sort in the order of arrival.
func MakeDelayedMessageName(version uint64, index int) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(delayedMessagePrefix), version), uint32(index)))
}

// MakeTimerKey returns a key that is valid as that of MakeKey.
func (w *Workflow) MakeTimerKey(name string) []byte { return append(w.MakeKey(KindTimer), name...) }

// ScanTimers visits the live timers until visit returns false. It may omit the payloads.
func (w *Workflow) ScanTimers(visit func(name string, timer *wire.StoredMessage) bool) (isLoaded bool) {
	if w.Control.TimerCount == 0 {
		return true
	}
	prefix := slices.Clone(w.MakeKey(KindTimer))
	query := partition.Query{Range: MakePrefixRange(prefix), Summarize: SummarizeMessage}
	query.Start = append(slices.Clip(prefix), w.Control.GetFirstTimerName()...)
	return w.Partition.TryScan(query, func(key, value []byte) bool {
		timer := &wire.StoredMessage{}
		DecodeRecord(value, timer)
		return visit(string(key[len(prefix):]), timer)
	})
}

// TryReadTimers names the rows of ListTimers.
func (w *Workflow) TryReadTimers() (isLoaded bool) {
	return w.ScanTimers(func(string, *wire.StoredMessage) bool { return true })
}

// ListTimers returns the live timers in the order of their names.
func (w *Workflow) ListTimers() (timers []Timer, isLoaded bool) {
	isLoaded = w.ScanTimers(func(name string, timer *wire.StoredMessage) bool {
		timers = append(timers, Timer{id.Time(timer.Time), name})
		return true
	})
	return timers, isLoaded
}

// minBoundedDelay keeps a chain of short timers from rewriting the control record, which a workflow in memory does not need.
const minBoundedDelay = id.Time(time.Minute / time.Microsecond)

// CountTimer updates next for a timer that is about to be stored.
func (w *Workflow) CountTimer(next *Control, timer Timer) {
	now, isFirst := w.Partition.GetTimerTime(), next.TimerCount == 0
	next.AddTimer(timer.Name)
	switch delay := timer.Time - now; {
	case !isFirst:
		next.MinTimerTime = max(min(next.MinTimerTime, timer.Time), 0)
	case delay < minBoundedDelay || w.Partition.GetClusterVersion() < id.ClusterVersion6:
		next.MinTimerTime = 0
	case next.MinTimerTime > timer.Time || next.MinTimerTime < now+delay/2:
		// Otherwise the timer was postponed a little, and the control record stays unchanged.
		next.MinTimerTime = timer.Time
	}
}

// RemoveTimer deletes a timer and its entry, and updates next.
func (w *Workflow) RemoveTimer(batch *partition.Batch, next *Control, timer Timer) {
	batch.Delete(w.MakeTimerKey(timer.Name))
	batch.Delete(w.MakeEntry(timer.Time, timer.Name))
	next.subtractTimer(timer.Name)
}

// DiscardTimers removes the selected timers. TryReadTimers must have succeeded, and batch must not have changed any timer.
func (w *Workflow) DiscardTimers(batch *partition.Batch, next *Control, isSelected func(name string) bool) {
	timers, isLoaded := w.ListTimers()
	partition.AssertLoaded(isLoaded)
	for _, timer := range timers {
		if isSelected(timer.Name) {
			w.RemoveTimer(batch, next, timer)
		}
	}
}
