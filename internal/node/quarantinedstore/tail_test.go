package quarantinedstore

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestCheckpointAfterLaterEntriesSuppliesConfiguration(t *testing.T) {
	tail := newLogTail(12)
	for index := uint64(8); index <= 12; index++ {
		tail.addRecord(&wire.LogRecord{Entry: &wire.Entry{Number: 3, Index: index}})
	}
	tail.addRecord(&wire.LogRecord{State: &wire.ReplicaState{Base: &wire.LogBase{Index: 10, Number: 3, Configuration: &wire.Configuration{Number: 3}}}})
	tail.joinSection(true)
	testutil.RequireValue(t, "the base index", tail.base.Index, 12)
	testutil.RequireValue(t, "the configuration number", tail.base.Configuration.GetNumber(), 3)
}

func TestRowsBeforeGapOfLogAreRecoverable(t *testing.T) {
	tail := newLogTail(5)
	base := &wire.LogBase{Index: 10, Number: 3, Configuration: &wire.Configuration{Table: &wire.Table{}}}
	tail.addRecord(&wire.LogRecord{ClearLog: true, State: &wire.ReplicaState{Base: base, HasGap: true}})
	tail.addRecord(&wire.LogRecord{Entry: &wire.Entry{Number: 3, Index: 11}})
	last, err := findLastEntry(tail, &wire.Progress{AppliedIndex: 5})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the last index", last.Index, 5)
}

func TestEntryWithLowerNumberEndsSection(t *testing.T) {
	tail := newLogTail(1)
	for index, number := range []uint64{3, 2, 2} {
		tail.addRecord(&wire.LogRecord{Entry: &wire.Entry{Number: number, Index: uint64(index + 2)}})
	}
	tail.joinSection(true)
	testutil.RequireValue(t, "the count of entries", len(tail.listEntries()), 1)
}
