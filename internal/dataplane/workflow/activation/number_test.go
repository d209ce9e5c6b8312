package activation

import (
	"encoding/binary"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

func TestLogIndexBoundsRestoredActivationCounter(t *testing.T) {
	encoded := binary.AppendUvarint(nil, FirstIndexedCounter+3000*IndexedBlockSize)
	record.RewriteRestoredRecord(record.KindNumberLimit, nil, encoded, 1, 2)
	if counter, _ := binary.Uvarint(encoded); counter > FirstIndexedCounter {
		t.Fatalf("the restored counter is %#x, but a discard at log index 0 would set it to %#x", counter, FirstIndexedCounter)
	}
}
