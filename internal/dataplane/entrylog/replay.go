package entrylog

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ValidateRecord refuses a WAL record that this release cannot interpret.
func ValidateRecord(record *wire.LogRecord) error {
	switch {
	case len(record.ProtoReflect().GetUnknown()) > 0:
		return errors.New("unknown fields in the record")
	case record.Entry != nil:
		return Validate(record.Entry)
	case record.State == nil:
		return errors.New("the record has neither an entry nor a state")
	case len(record.State.ProtoReflect().GetUnknown()) > 0:
		return errors.New("unknown fields in the replica's state")
	default:
		return nil
	}
}

// Replayer restores the log of one replica from its WAL records. It keeps no reference to an entry's payload.
//
// The WAL is any suffix that starts at or before the position of the last checkpoint. A replica's entries can
// therefore precede its first state record, and its log can have a gap until a rewritten tail closes it.
type Replayer struct {
	Log Log
	// State is the latest state record, which starts at StatePosition, or nil.
	State          *wire.ReplicaState
	StatePosition  id.Position
	Commit, Stable id.Index
	// Skipped is the log that the latest skip has replaced, or nil. Its entries through SkippedCommit precede those of Log.
	Skipped       *Log
	SkippedCommit id.Index
	// rewrite is the incomplete rewrite that the latest records belong to, or nil.
	rewrite *Log
}

// NewReplayer returns the Replayer of a replica without records.
func NewReplayer() *Replayer { return &Replayer{Log: MakeLog(&wire.LogBase{})} }

// AddRecord takes the replica's next record. After an error, the log is a prefix of the previous one.
func (r *Replayer) AddRecord(position id.Position, record *wire.LogRecord) (err error) {
	rewrite := r.rewrite
	r.rewrite = nil
	switch {
	case record.State.GetBase() != nil:
		r.replayState(position, record)
	case record.Entry.GetIndex() == 0:
		err = errors.New("the record has neither a base nor an entry")
	case record.RewriteLastIndex != 0:
		err = r.replayRewrite(position, record, rewrite)
	default:
		err = r.replayEntry(position, record.Entry)
	}
	if err != nil {
		return err
	}
	r.Commit = max(r.Commit, id.Index(record.CommitIndex))
	r.Stable = id.Index(record.StableIndex)
	return nil
}

// CheckComplete returns an error unless the log starts at the base of the latest state record.
func (r *Replayer) CheckComplete() error {
	base := r.State.GetBase()
	if base == nil {
		return errors.New("the WAL has entries but no state record")
	}
	if r.Log.base != base {
		return fmt.Errorf("the log starts after index %d, expected %d", r.Log.base.Index, base.Index)
	}
	return nil
}

func (r *Replayer) replayState(position id.Position, record *wire.LogRecord) {
	r.State, r.StatePosition = record.State, position
	base := record.State.Base
	switch index := id.Index(base.Index); {
	case record.ClearLog:
		r.Skipped, r.SkippedCommit = nil, min(r.Commit, r.Log.GetLastIndex())
		if record.State.HasGap && index > r.SkippedCommit {
			r.Skipped = new(r.Log)
		}
		r.Log = MakeLog(base)
		r.Commit = 0
	case index >= r.Log.GetLastIndex():
		r.Log = MakeLog(base)
	case index >= r.Log.GetBaseIndex():
		r.Log.AdvanceBase(base)
	}
}

// replayRewrite replaces the log only with a complete rewrite. After a crash in the middle of one, the replica goes on with
// the original entries, and the WAL can later lose the first of those while it still has the incomplete copy.
func (r *Replayer) replayRewrite(position id.Position, record *wire.LogRecord, rewrite *Log) error {
	if base := r.State.GetBase(); rewrite == nil {
		if record.Entry.Index != base.GetIndex()+1 {
			base = &wire.LogBase{Index: record.Entry.Index - 1} // The start was in a released segment.
		}
		rewrite = new(MakeLog(base))
	}
	if err := rewrite.addEntry(record.Entry, position); err != nil {
		return err
	}
	if record.Entry.Index == record.RewriteLastIndex {
		r.Log = *rewrite
	} else {
		r.rewrite = rewrite
	}
	return nil
}

func (r *Replayer) replayEntry(position id.Position, entry *wire.Entry) error {
	index := id.Index(entry.Index)
	number := id.ConfigurationNumber(entry.Number)
	switch base := r.State.GetBase(); {
	case index > r.Log.GetBaseIndex() && r.Log.ContainsEntry(number, index):
		// This is a rewrite without RewriteLastIndex, which format 1 allows. The entry's successors must survive.
		return nil
	case index > r.Log.GetBaseIndex() && index <= r.Log.GetLastIndex():
		r.Log.removeUncachedFrom(index)
	case index == r.Log.GetLastIndex()+1 && r.Log.base.Index != 0:
	case index == id.Index(base.GetIndex())+1:
		r.Log = MakeLog(base)
	default:
		// The predecessor was in a released segment. A later state record replaces this placeholder.
		r.Log = MakeLog(&wire.LogBase{Index: entry.Index - 1})
	}
	return r.Log.addEntry(entry, position)
}
