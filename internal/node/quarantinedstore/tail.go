package quarantinedstore

import (
	"maps"

	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// logTail collects the entries of one partition that its applied data lacks.
//
// A gap in the WAL may hide the truncation of entries that precede it. Such an entry is used only if it had committed,
// if a later entry of the same primary confirms it, or if nothing from after the gap is used with it. The result is
// therefore always a prefix of a log that the replica once had.
type logTail struct {
	applied uint64
	state   *wire.ReplicaState
	// base describes the latest known entry at or before applied.
	base    *wire.LogBase
	entries map[uint64]*tailEntry
	// lastIndex is at least the highest index in entries.
	lastIndex   uint64
	commitIndex uint64
	gapCount    int
	// confirmedIndexes holds, for each number, the highest index of an entry after the last gap.
	confirmedIndexes map[uint64]uint64
}

type tailEntry struct {
	*wire.Entry
	// gapNumber, if it is not 0, names the gap that followed the entry while the known commit index, commitAtGap, was
	// below it.
	gapNumber   int
	commitAtGap uint64
}

func newLogTail(applied uint64) *logTail {
	return &logTail{applied: applied, commitIndex: 1, base: &wire.LogBase{}, entries: map[uint64]*tailEntry{}, confirmedIndexes: map[uint64]uint64{}}
}

func (t *logTail) addRecord(record *wire.LogRecord) {
	if record.ClearLog {
		*t = *newLogTail(t.applied)
	}
	t.commitIndex = max(t.commitIndex, record.CommitIndex)
	switch {
	case record.State != nil:
		t.state = record.State
		t.addBase(record.State.Base)
	case record.Entry != nil:
		t.addEntry(record.Entry)
	}
}

func (t *logTail) addBase(base *wire.LogBase) {
	switch {
	case base == nil || base.Index > t.applied:
	case base.Index >= t.base.Index:
		t.base = &wire.LogBase{Index: base.Index, Number: base.Number, Time: base.Time, Configuration: base.Configuration}
	case t.base.Configuration == nil || base.Configuration.GetNumber() > t.base.Configuration.Number:
		// A checkpoint's state follows later entries, and the configuration's own entry is in a released segment.
		t.base.Configuration = base.Configuration
	}
}

func (t *logTail) addEntry(entry *wire.Entry) {
	t.confirmedIndexes[entry.Number] = max(t.confirmedIndexes[entry.Number], entry.Index)
	if entry.Index <= t.lastIndex {
		// Numbers never fall along a log, so these entries were truncated.
		t.truncateEntries(entry)
	}
	switch {
	case entry.Index > t.applied:
		t.entries[entry.Index] = &tailEntry{Entry: entry}
		t.lastIndex = max(t.lastIndex, entry.Index)
	case entry.Index >= t.base.Index || entry.Number > t.base.Number:
		advanceBase(t.base, entry)
	}
}

// truncateEntries removes the entries that conflict with entry, unless it is a checkpoint's copy of a known one.
func (t *logTail) truncateEntries(entry *wire.Entry) {
	known := t.entries[entry.Index]
	isCopy := known != nil && known.Number == entry.Number || entry.Index <= t.base.Index && entry.Number <= t.base.Number
	if !isCopy {
		maps.DeleteFunc(t.entries, func(index uint64, later *tailEntry) bool {
			return index >= entry.Index && (known != nil || later.Number < entry.Number)
		})
	}
}

func advanceBase(base *wire.LogBase, entry *wire.Entry) {
	base.Index = entry.Index
	base.Number = entry.Number
	base.Time = max(base.Time, entry.Time)
	if configuration := entrylog.DecodeConfiguration(entry); configuration != nil {
		base.Configuration = configuration
	}
}

func (t *logTail) addGap() {
	t.gapCount++
	clear(t.confirmedIndexes)
	for _, entry := range t.entries {
		if entry.gapNumber == 0 && entry.Index > t.commitIndex {
			entry.gapNumber = t.gapCount
			entry.commitAtGap = t.commitIndex
		}
	}
}

// listEntries returns the entries that may follow the applied data.
func (t *logTail) listEntries() (entries []*wire.Entry) {
	var firstUnconfirmed *tailEntry
	for index := t.applied + 1; t.entries[index] != nil; index++ {
		entry := t.entries[index]
		isUnconfirmed := entry.gapNumber != 0 && t.confirmedIndexes[entry.Number] < index
		if firstUnconfirmed == nil && isUnconfirmed {
			firstUnconfirmed = entry
		}
		followsLaterData := index-1 == t.applied && t.applied > entry.commitAtGap
		if firstUnconfirmed != nil && (entry.gapNumber != firstUnconfirmed.gapNumber || followsLaterData) {
			break
		}
		entries = append(entries, entry.Entry)
	}
	return entries
}
