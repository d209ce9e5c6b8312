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
	testutil.RequireValue(t, "the base index", tail.base.Index, 12)
	testutil.RequireValue(t, "the configuration number", tail.base.Configuration.GetNumber(), 3)
}
