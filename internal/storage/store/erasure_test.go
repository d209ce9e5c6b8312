package store

import (
	"fmt"
	"math"
	"math/rand/v2"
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

func TestRangeDeletionsAndWritesOfOneEntryApplyInOrder(t *testing.T) {
	shard, model, random := openQuietShard(t), newPartitionModel(0), rand.New(rand.NewPCG(0, 0))
	for range 300 {
		var batch partition.Batch
		for range 20 {
			if keyRange := model.drawRange(random); random.IntN(4) == 0 {
				batch.DeleteRange(keyRange.Start, keyRange.End)
			} else {
				batch.Put(model.drawKey(random), fmt.Append(nil, random.Uint32()))
			}
		}
		shard.Apply(model.id, batch, model.recordBatch(batch))
		model.checkScan(t, shard, model.keyRange, false, math.MaxInt)
		runCleanup(shard)
	}
}
