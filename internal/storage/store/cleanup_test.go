package store

import (
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func openQuietShard(t *testing.T) *Shard {
	disk := &runDisk{Disk: memdisk.New(), random: rand.New(rand.NewPCG(0, 0))}
	return disk.openStore(t, 16<<20).NewShard()
}

func runCleanup(shard *Shard) {
	for hasWorked := true; hasWorked; {
		hasWorked = shard.ContinueCleanup()
		hasStepped, isPending := shard.db.RunBackgroundStep()
		hasWorked = hasWorked || hasStepped || isPending
	}
}

func TestDeleteOnQuietShardFreesSpace(t *testing.T) {
	shard, model := openQuietShard(t), newPartitionModel(0)
	var batch partition.Batch
	batch.Delete(writeFlushedItem(t, shard, model))
	shard.Apply(model.id, batch, model.recordBatch(batch))
	runCleanup(shard)
	testutil.RequireValue(t, "the number of memtables directly after the delete", shard.activeCount, 1)
	shard.db.options.Sleep(maxDeleteDelay)
	runCleanup(shard)
	testutil.RequireValue(t, "the size of the files", shard.db.RebalanceMemory(), 0)
}

func TestDroppedPartitionsKeepNoMemory(t *testing.T) {
	const partitionCount = 3 * maxCleanupCount
	shard, model := openQuietShard(t), newPartitionModel(0)
	key := writeFlushedItem(t, shard, model)
	newBlockingReader(shard, model.id).Get(key)
	shard.Drop(model.id, model.keyRange)
	for index := range uint32(partitionCount) {
		partitionID := id.MakePartition(testTable+1, index)
		shard.GetCache(partitionID)
		shard.Drop(partitionID, keys.MakePartitionRange(partitionID, layout.New(partitionCount)))
	}
	runCleanup(shard)
	runCleanup(shard)
	testutil.RequireValue(t, "the number of partitions and jobs", len(shard.partitions)+len(shard.jobs), 0)

	// The row cache still has the record of the partition's earlier life.
	reader := newBlockingReader(shard, model.id)
	reader.Get(model.prefixes[3])
	_, found := reader.Get(key)
	testutil.RequireValue(t, "the presence of a dropped item", found, false)
}

func TestExtentOfLogEntryIsNotReused(t *testing.T) {
	shard, model := openQuietShard(t), newPartitionModel(0)
	var encoder run.PortableEncoder
	encoder.Reset(0, 0)
	encoder.AddPut(writeFlushedItem(t, shard, model), nil)
	extent := encoder.Finish()
	shard.InstallExtent(model.id, model.keyRange, extent, &wire.Progress{Restoring: true})
	runCleanup(shard)
	for range 100 {
		if buffer := AcquireExtentBuffer(1); &buffer[:1][0] == &extent[0] {
			t.Fatal("AcquireExtentBuffer returned the extent of a restore, which the log still holds")
		}
	}
}
