package activation

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

const (
	// NumberBlockSize is the number of activation counters that one log entry reserves.
	NumberBlockSize = 1 << 20
	// Activation counters from FirstIndexedCounter on follow the loss of record.KindNumberLimit. Each log entry reserves at
	// most IndexedBlockSize of them, so the log index bounds them after any further loss. Ordinary blocks would need 2^27
	// primaries to get there.
	FirstIndexedCounter = 1 << (partition.VersionIndexBits - 1)
	IndexedBlockSize    = 16
)

// numberBlock holds the activation counters that this primary has reserved. They end at record.Counters.NumberLimit.
type numberBlock struct {
	remainingCount uint64
	isCommitted    bool
}

// takeNumber returns a number above all earlier ones. It may propose a batch.
func (b *numberBlock) takeNumber(records *record.Partition) uint64 {
	if b.remainingCount == 0 {
		*b = numberBlock{remainingCount: NumberBlockSize}
		if records.Counters.NumberLimit >= FirstIndexedCounter {
			b.remainingCount = IndexedBlockSize
		}
		records.Counters.NumberLimit += b.remainingCount
		limit := records.Counters.NumberLimit
		var batch partition.Batch
		records.WriteCounter(&batch, record.KindNumberLimit, limit)
		records.Propose(batch, func(succeeded bool) { b.isCommitted = succeeded && records.Counters.NumberLimit == limit })
	}
	counter := records.Counters.NumberLimit - b.remainingCount
	b.remainingCount--
	return records.GetNextVersion()>>partition.VersionIndexBits<<partition.VersionIndexBits | counter
}

// RestoreNumberLimit extends a batch that discards record.KindNumberLimit.
func (t *LiveTable) RestoreNumberLimit(batch *partition.Batch) {
	limit := t.records.Counters.NumberLimit
	if !t.records.Counters.IsLoaded {
		limit = FirstIndexedCounter + IndexedBlockSize*(t.records.GetNextVersion()%(1<<partition.VersionIndexBits))
	}
	t.records.WriteCounter(batch, record.KindNumberLimit, limit)
}
