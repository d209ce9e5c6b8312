package store

import (
	"math"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestScanOfSessionsFreezesOnlyMemtableThatHasOne(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 16<<20)
	defer func() { testutil.RequireNoError(t, db.Close()) }()
	shard, model := db.NewShard(), newPartitionModel(0)
	makeKey := func(suffix byte) []byte {
		return append(keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(model.id, layout.New(testPartitionCount)), keys.KindSession), suffix)
	}
	for suffix := byte(1); suffix < 10; suffix++ {
		var batch partition.Batch
		batch.Put(makeKey(suffix), []byte("session"))
		shard.Apply(model.id, batch, model.recordBatch(batch))
		for _, end := range []byte{suffix, suffix + 1} {
			model.checkScan(t, shard, keys.Range{Start: makeKey(0), End: makeKey(end)}, false, math.MaxInt)
			testutil.RequireValue(t, "whether the memtable is active", shard.partitions[model.id].active != nil, end == suffix)
		}
	}
}
