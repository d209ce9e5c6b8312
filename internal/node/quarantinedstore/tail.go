package quarantinedstore

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// logTail collects the entries of one partition that its applied data lacks. entrylog.Replayer replays each section of the
// WAL between two gaps, and logTail joins the resulting logs.
//
// A gap may hide the truncation of entries that precede it. Such an entry is used only if it had committed, if a later
// entry of the same primary confirms it, or if nothing from after the gap is used with it. The result is therefore always
// a prefix of a log that the replica once had.
type logTail struct {
	applied id.Index
	// section has replayed the records since the last gap. Their positions are keys of sectionEntries, which omits the
	// applied entries.
	section        *entrylog.Replayer
	sectionEntries map[id.Position]*wire.Entry
	nextPosition   id.Position

	// The remaining fields describe the joined sections.
	state *wire.ReplicaState
	// base describes the latest known entry at or before applied.
	base   *wire.LogBase
	commit id.Index
	// entries start after applied. Those up to certainIndex have committed.
	entries      []*wire.Entry
	certainIndex id.Index
	// continuesData is true if entries were in a log together with the last applied entry.
	continuesData bool
}

func newLogTail(applied uint64) *logTail {
	t := &logTail{applied: id.Index(applied), base: &wire.LogBase{}, commit: 1, certainIndex: id.Index(applied)}
	t.startSection()
	return t
}

func (t *logTail) startSection() {
	t.section, t.sectionEntries = entrylog.NewReplayer(), map[id.Position]*wire.Entry{}
}

// addRecord treats a record that does not continue its section as a gap.
func (t *logTail) addRecord(record *wire.LogRecord) {
	if record.ClearLog {
		*t = *newLogTail(uint64(t.applied))
	}
	t.nextPosition++
	if id.Index(record.Entry.GetIndex()) > t.applied {
		t.sectionEntries[t.nextPosition] = record.Entry
	}
	if t.section.AddRecord(t.nextPosition, record) != nil {
		t.addGap()
	}
}

func (t *logTail) addGap() { t.joinSection(false) }

// joinSection ends a section. The applied data is not newer than the last one.
func (t *logTail) joinSection(isLast bool) {
	log := &t.section.Log
	t.commit = max(t.commit, t.section.Commit)
	if state := t.section.State; state != nil {
		t.state = state
		t.addBase(state.Base)
	}
	if log.GetBaseIndex() <= t.applied {
		t.addBase(log.MakeBase(min(t.applied, log.GetLastIndex())))
	}
	var later []*wire.Entry
	for index := max(log.GetBaseIndex(), t.applied) + 1; index <= log.GetLastIndex(); index++ {
		later = append(later, t.sectionEntries[log.GetPosition(index)])
	}
	if confirmedIndex := t.mergeEntries(later); confirmedIndex > t.applied {
		t.certainIndex = max(t.certainIndex, min(confirmedIndex, t.commit))
		t.continuesData = t.continuesData || isLast || t.commit >= t.applied
	}
	t.startSection()
}

// mergeEntries takes consecutive entries of a later log. It returns the index up to which that log has t.entries.
func (t *logTail) mergeEntries(later []*wire.Entry) (confirmedIndex id.Index) {
	lastIndexes := map[uint64]uint64{}
	for _, entry := range later {
		lastIndexes[entry.Number] = entry.Index
	}
	for _, entry := range t.entries {
		if lastIndexes[entry.Number] >= entry.Index {
			confirmedIndex = id.Index(entry.Index)
		}
	}
	if len(later) == 0 {
		return 0
	}
	previous := id.Index(later[0].Index) - 1
	last := previous + id.Index(len(later))
	if previous > max(confirmedIndex, t.certainIndex) || last <= max(confirmedIndex, t.certainIndex) {
		return confirmedIndex
	}
	t.entries = append(t.entries[:previous-t.applied], later...)
	return last
}

func (t *logTail) addBase(base *wire.LogBase) {
	if id.Index(base.Index) > t.applied {
		return
	}
	isLatest := base.Number > t.base.Number || base.Number == t.base.Number && base.Index >= t.base.Index
	if isLatest {
		t.base.Index, t.base.Number, t.base.Time = base.Index, base.Number, max(t.base.Time, base.Time)
	}
	// A checkpoint's state can follow later entries, whose configuration entry is in a released segment.
	if known := t.base.Configuration; base.Configuration != nil &&
		(known == nil || base.Configuration.Number > known.Number || isLatest && base.Configuration.Number == known.Number) {
		t.base.Configuration = base.Configuration
	}
}

// listEntries returns the entries that follow the applied data.
func (t *logTail) listEntries() []*wire.Entry {
	if !t.continuesData {
		return nil
	}
	return t.entries
}
