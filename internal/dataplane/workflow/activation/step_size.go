package activation

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// record.ValidateResult bounds what the worker sends. The log entry also holds what the node adds: the unchanged state, the
// workflow's ID in each key, the deletes of timers, metadata, the history record and the change for the feed.

const (
	// maxAuxiliaryBytes bounds the records of an entry whose size does not follow the step's result: the control record and
	// its indexes, the deletes of expired request IDs, and the cursors of the feed.
	maxAuxiliaryBytes = 384 << 10
	// rowOverheadBytes bounds what a row has besides the names, IDs and values that boundEntrySize counts.
	rowOverheadBytes = 64
)

// boundEntrySize returns an upper bound of the step's log entry. batch has the items, which take itemBytes, the state, the
// timers and the history record. messages holds the outbox records of effects.
func (t *task) boundEntrySize(batch partition.Batch, itemBytes int, output []byte, effects []*keelsonv1.Effect,
	messages []wire.StoredMessage,
) (byteCount int) {
	w := t.instance
	byteCount = len(batch) + maxAuxiliaryBytes
	if t.call != nil {
		byteCount += len(output)
	}
	if itemBytes > 0 && len(w.Partition.GetTable().GetSettings().GetSubscriptions()) > 0 {
		byteCount += itemBytes
	}
	for index, effect := range effects {
		// An effect has a record, and may have an outbox with a schedule entry and a stored error.
		keyBytes := len(w.Key.Type) + len(w.Key.ID) + len(effect.Sink) + len(effect.WorkflowType) + len(effect.WorkflowId)
		byteCount += messages[index].SizeVT() + 3*(keyBytes+rowOverheadBytes)
		if effect.Sink == "" || effect.ReplyTarget == nil {
			byteCount += record.MaxErrorBytes
		}
	}
	return byteCount
}

func makeEntrySizeError(byteCount int) error {
	return fmt.Errorf("the step's log entry would take up to %d bytes, with the state, the keys, the metadata and the change "+
		"for the feed; the limit is %d bytes", byteCount, partition.MaxBatchBytes)
}
