package store

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

func TestRoutineDeletionOfManyBytesOnQuietShardFreesSpace(t *testing.T) {
	for _, kind := range []keys.Kind{keys.KindChange, keys.KindSession} {
		for rowCount, isFlushed := range map[uint32]bool{1: false, 2 * minFlushedDeletionBytes >> 10: true} {
			shard, model, random := openQuietShard(t), newPartitionModel(0), rand.NewChaCha8([32]byte{})
			prefix := slices.Clip(keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(model.id, layout.New(testPartitionCount)), kind))
			var puts, deletion partition.Batch
			value := make([]byte, 1<<10)
			for index := range rowCount {
				_, _ = random.Read(value)
				puts.Put(binary.BigEndian.AppendUint32(prefix, index), value)
			}
			shard.Apply(model.id, puts, model.recordBatch(puts))
			shard.WriteBack()
			testutil.RequireNoError(t, shard.db.Flush())
			deletion.DeleteRange(prefix, binary.BigEndian.AppendUint32(prefix, rowCount))
			shard.Apply(model.id, deletion, model.recordBatch(deletion))
			shard.db.options.Sleep(maxDeleteDelay)
			runCleanup(shard)
			testutil.RequireValue(t, "whether the files are freed", shard.db.RebalanceMemory() == 0, isFlushed)
		}
	}
}

func TestRecoveryOfOneShardOnFullDiskUsesMemoryOfAll(t *testing.T) {
	const memoryBytes, valueBytes = 16 << 20, 64 << 10
	disk := &runDisk{Disk: memdisk.New(), random: rand.New(rand.NewPCG(0, 0))}
	db, model := disk.openStore(t, memoryBytes), newPartitionModel(0)
	shards := []*Shard{db.NewShard(), db.NewShard(), db.NewShard(), db.NewShard()}
	disk.Full = true
	db.options.Sleep = func(time.Duration) { disk.Full = false }
	var appliedBytes uint32
	for ; disk.Full; appliedBytes += valueBytes {
		var batch partition.Batch
		batch.Put(binary.BigEndian.AppendUint32(slices.Clone(model.prefixes[2]), appliedBytes), make([]byte, valueBytes))
		shards[0].Apply(model.id, batch, &wire.Progress{AppliedIndex: 1})
		shards[0].WaitForCapacity()
	}
	if appliedBytes < memoryBytes || appliedBytes > 2*memoryBytes {
		t.Fatalf("recovery has waited for space after %d bytes, expected %d to %d", appliedBytes, memoryBytes, 2*memoryBytes)
	}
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
