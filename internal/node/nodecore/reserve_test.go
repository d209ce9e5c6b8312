package nodecore

import (
	"log/slog"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

type reserveDirectory struct {
	Directory
	requestedBytes uint64
}

func (d *reserveDirectory) CheckSpace(usedBytes uint64) (datadir.Space, error) {
	d.requestedBytes = usedBytes
	return datadir.Space{AvailableBytes: 256 << 30, ReserveBytes: 1 << 30}, nil
}

type sizedLog struct {
	Log
	end id.Position
}

func (l sizedLog) GetFirst() id.Position { return 0 }
func (l sizedLog) GetEnd() id.Position   { return l.end }

type storeDatabase struct{ *store.DB }

func (d storeDatabase) NewShardStore() ShardStore { return d.NewShard() }

func TestReserveCoversFlushAndMergeAndFollowsGrowth(t *testing.T) {
	const dataBytes = 1 << 20
	database, err := store.Open(store.Options{Options: engine.Options{OnWork: func() {}}}, func(common engine.Options) (engine.Engine, error) {
		return runengine.Open("store", common, runengine.Options{FS: memdisk.New()})
	})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, database.Close()) }()
	var batch partition.Batch
	batch.Put(keys.AppendKeyPrefix(nil, 1, "key", keys.KindItem), make([]byte, dataBytes))
	shard := database.NewShard()
	shard.Apply(id.MakePartition(1, 0), batch, &wire.Progress{})
	directory := &reserveDirectory{}
	node := &Node{directory: directory, database: storeDatabase{database}, log: sizedLog{end: dataBytes}}
	requireReserve := func(state string, expectedFactor uint64) {
		t.Helper()
		testutil.RequireNoError(t, node.checkSpace())
		testutil.RequireValue(t, "the reserve divided by the data, with "+state, directory.requestedBytes/dataBytes, expectedFactor)
	}
	requireReserve("an active memtable", 2)
	shard.WriteBack()
	requireReserve("a frozen memtable", 2)
	testutil.RequireNoError(t, database.Flush())
	requireReserve("no memtable", 1)
	if growthBytes := node.space.nextCheckPosition.Load(); growthBytes >= dataBytes {
		t.Errorf("the next check follows %d bytes of WAL, expected fewer than the %d bytes of data", growthBytes, dataBytes)
	}
}

type fullDirectory struct {
	Directory
	usableBytes uint64
}

func (d *fullDirectory) CheckSpace(uint64) (datadir.Space, error) {
	return datadir.Space{Full: true, UsableBytes: d.usableBytes, ReserveBytes: 1 << 30}, nil
}

func TestMissedEntriesLeavePartOfReserve(t *testing.T) {
	for usableMiB, expectedMiB := range map[uint64]uint64{24: 12, 1000: 256} {
		directory := &fullDirectory{usableBytes: usableMiB << 20}
		node := &Node{directory: directory, logger: slog.New(slog.DiscardHandler)}
		node.commit.durable.Store(1 << 40)
		testutil.RequireNoError(t, node.checkSpace())
		for node.commit.durable.Load() < node.space.exhaustedPosition.Load() {
			node.commit.durable.Add(minSpaceCheckBytes)
			directory.usableBytes -= 2 * minSpaceCheckBytes
			testutil.RequireNoError(t, node.checkSpace())
		}
		testutil.RequireValue(t, "the usable MiB after the catch-up", directory.usableBytes>>20, expectedMiB)
	}
}
