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

func TestScanFollowsTrimsOfChanges(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New()}).openStore(t, 16<<20)
	defer func() { testutil.RequireNoError(t, db.Close()) }()
	shard, model := db.NewShard(), newPartitionModel(0)
	area := keys.MakeOwnArea(model.id, layout.New(testPartitionCount))
	makeKey := func(kind keys.Kind, suffix ...byte) []byte {
		return append(keys.AppendPartitionPrefix(nil, area, kind), suffix...)
	}
	for version := range byte(20) {
		var batch partition.Batch
		batch.Put(makeKey(keys.KindChange, version), []byte("change"))
		batch.Put(makeKey(keys.KindSession, version), []byte("session"))
		if version%4 == 3 {
			batch.DeleteRange(makeKey(keys.KindChange), makeKey(keys.KindChange, version-1))
		}
		shard.Apply(model.id, batch, model.recordBatch(batch))
		// This range leaves the memtable active.
		model.checkScan(t, shard, keys.Range{Start: makeKey(keys.KindSessionBounds), End: makeKey(keys.KindFeedState)}, false, math.MaxInt)
		if version%8 == 7 {
			model.checkScan(t, shard, area.GetRange(), false, math.MaxInt)
		}
	}
	testutil.RequireValue(t, "the number of deletions that need an erasure", db.GetErasureStatus(), partition.ErasureStatus{})
}
