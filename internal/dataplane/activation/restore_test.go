package activation

import (
	"encoding/binary"
	"testing"
)

func TestLogIndexBoundsRestoredActivationCounter(t *testing.T) {
	record := binary.AppendUvarint(nil, firstIndexedCounter+3000*indexedBlockSize)
	RewriteRestoredRecord(kindNumberLimit, nil, record, 1, 2)
	if counter, _ := binary.Uvarint(record); counter > firstIndexedCounter {
		t.Fatalf("the restored counter is %#x, but a discard at log index 0 would set it to %#x", counter, firstIndexedCounter)
	}
}
