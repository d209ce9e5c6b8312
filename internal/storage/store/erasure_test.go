package store

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestErasureIsPendingBeforeFlushOfItsDeletion(t *testing.T) {
	deletions := map[string]func(*Shard, *partitionModel){
		"range deletions": func(shard *Shard, model *partitionModel) {
			var batch partition.Batch
			for _, prefix := range model.prefixes[2:4] {
				batch.DeleteRange(prefix, keys.MakePrefixEnd(prefix))
			}
			shard.Apply(model.id, batch, model.recordBatch(batch))
		},
		"drop": func(shard *Shard, model *partitionModel) { shard.Drop(model.id, model.keyRange) },
	}
	for name, deleteRows := range deletions {
		t.Run(name, func(t *testing.T) {
			shard := openQuietShard(t)
			deleteRows(shard, newPartitionModel(0))
			testutil.RequireValue(t, "the status before the flush", shard.db.GetErasureStatus(), partition.ErasureStatus{IsPending: true})
			shard.db.options.Sleep(maxDeleteDelay)
			runCleanup(shard)
			testutil.RequireValue(t, "the status after the flush", shard.db.GetErasureStatus(), partition.ErasureStatus{DeletionCount: 1})
		})
	}
}
