package store

import (
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// releaseRecorder keeps the argument of the latest ReleaseDamage.
type releaseRecorder struct {
	engine.Engine
	isRepaired bool
}

func (r *releaseRecorder) ReleaseDamage(_ uint64, isRepaired bool) { r.isRepaired = isRepaired }

func TestRepairOfParentAloneReleasesNoDamageOfItsClone(t *testing.T) {
	db := (&runDisk{Disk: memdisk.New(), random: rand.New(rand.NewPCG(0, 0))}).openStore(t, 1<<20)
	recorder := &releaseRecorder{Engine: db.engine}
	db.engine = recorder
	parentShard, childShard := db.NewShard(), db.NewShard()
	parent, child := newPartitionModel(0), newPartitionModel(1)
	childShard.AcknowledgeDamage(1, true)
	parentShard.AcknowledgeDamage(1, false)
	rows := parentShard.PinRows(parent.id, &wire.Progress{AppliedIndex: 1})
	childShard.InstallClone(child.id, child.keyRange, rows, keys.RangeSet{child.keyRange}, &wire.Progress{AppliedIndex: 1})
	parentShard.AcknowledgeDamage(1, true)
	testutil.RequireValue(t, "isRepaired before the acknowledgement of the child's shard", recorder.isRepaired, false)
	childShard.AcknowledgeDamage(1, true)
	testutil.RequireValue(t, "isRepaired after it", recorder.isRepaired, true)
}
