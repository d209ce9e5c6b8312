package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestFrozenMemtableLivesUntilItsLastRead(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New(), random: rand.New(rand.NewPCG(1, 1)), isTuned: true}).openStore(t, 16<<20)
	shard, model := db.NewShard(), newPartitionModel(0)
	var batch partition.Batch
	batch.Put(model.prefixes[2], bytes.Repeat([]byte("value"), 100))
	shard.Apply(model.id, batch, model.recordBatch(batch))
	table := shard.partitions[model.id].active
	cache, query := shard.GetCache(model.id), &partition.Query{Range: model.keyRange}
	snapshot, executed, unexecuted := cache.BeginSnapshot(query), cache.BeginRead(query), cache.BeginRead(query)
	testutil.RequireNoError(t, db.Flush())
	shard.ContinueCleanup()
	for _, read := range []partition.Read{snapshot, executed} {
		var rows partition.Rows
		read.Execute(&rows)
		testutil.RequireValue(t, "the rows of a read that has outlasted the commit", string(rows.Puts), string(batch))
	}
	executed.(partition.SteppedRead).Release()
	testutil.RequireValue(t, "the number of chunks before the last release", len(table.chunks), 1)
	unexecuted.(partition.SteppedRead).Release()
	testutil.RequireNoError(t, db.Close())
	testutil.RequireValue(t, "the used bytes of the arena", db.options.Arena.GetUsedBytes(), 0)
}
