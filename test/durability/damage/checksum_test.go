package damage_test

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// These tests store wrong rows with valid checksums, as faulty memory would.

func (f *fixture) listPartitionIDs() (partitionIDs []id.Partition) {
	tables := harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.ListTables, &keelsonv1.ListTablesRequest{}).Tables
	tableID, err := strconv.ParseUint(tables[0].Id, 16, 64)
	testutil.RequireNoError(f.t, err)
	for index := range f.partitionCount {
		partitionIDs = append(partitionIDs, id.MakePartition(id.Table(tableID), uint32(index)))
	}
	return partitionIDs
}

// visitStore restarts node, and calls visit for each partition that its store holds while it is down.
func (f *fixture) visitStore(node *harness.Process, visit func(shard *store.Shard, partitionID id.Partition)) {
	f.t.Helper()
	partitionIDs := f.listPartitionIDs()
	f.Kill(node)
	manifestPath := listManifests(f.t, node)[0]
	db, err := store.Open(store.Options{Options: engine.Options{Logger: slog.New(slog.DiscardHandler)}}, func(options engine.Options) (engine.Engine, error) {
		return runengine.Open(filepath.Dir(manifestPath), options, runengine.Options{})
	})
	testutil.RequireNoError(f.t, err)
	shard := db.NewShard()
	for _, partitionID := range partitionIDs {
		if shard.LoadProgress(partitionID) != nil {
			visit(shard, partitionID)
		}
	}
	shard.WriteBack()
	testutil.RequireNoError(f.t, errors.Join(db.Flush(), db.Close()))
	f.StartProcesses(node)
}

func TestUndecodableRecordKeepsStoreAndVote(t *testing.T) {
	f := startFixture(t, 3, 1, false)
	node := f.ListNodes()[0]
	f.waitForFlush(node)
	f.visitStore(node, func(shard *store.Shard, partitionID id.Partition) {
		progress := &wire.Progress{}
		progress.ProtoReflect().SetUnknown([]byte{0xff})
		shard.Apply(partitionID, nil, progress)
	})
	f.waitForMetric(node, "keelson_damaged_files_total", isPositive)
	f.waitForRepair(node)
	f.requireKeysOn(node)
}

func TestScrubFindsAndRepairsWrongRow(t *testing.T) {
	// A node scrubs one partition of its first shard 10 s after its start, and the next one minutes later. Of this many
	// partitions, at least one is in that shard.
	const partitionCount = 32
	const attemptDuration = 20 * time.Second
	f := startFixture(t, 3, partitionCount, false)
	nodes := f.ListNodes()
	node := nodes[0]
	makeWrongKey := func(partitionID id.Partition) []byte {
		return keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(partitionID, layout.New(partitionCount)), 'A')
	}
	var edited []id.Partition
	f.waitForFlush(node)
	f.visitStore(node, func(shard *store.Shard, partitionID id.Partition) {
		var batch partition.Batch
		batch.Put(makeWrongKey(partitionID), []byte("wrong"))
		shard.Apply(partitionID, batch, shard.LoadProgress(partitionID))
		edited = append(edited, partitionID)
	})
	var restartTime time.Time
	f.WaitUntil(2*waitTimeout, "a scrub finds the wrong row", func() error {
		count, err := node.ReadMetric("keelson_scrub_divergences_total")
		if count > 0 {
			return nil
		}
		if time.Since(restartTime) > attemptDuration {
			f.Kill(nodes...)
			f.StartProcesses(nodes...)
			restartTime = time.Now()
		}
		return errors.Join(errors.New("it has found none"), err)
	})
	f.WaitUntil(waitTimeout, "a wrong row is durably gone", func() error {
		f.waitForMetric(node, "keelson_replicas_damaged", isZero)
		f.WaitUntilHealthy()
		repairedCount := 0
		f.visitStore(node, func(shard *store.Shard, partitionID id.Partition) {
			rows := &partition.Rows{}
			shard.GetCache(partitionID).BeginRead(&partition.Query{Range: keys.MakeKeyRange(makeWrongKey(partitionID))}).Execute(rows)
			if rows.RowCount == 0 && slices.Contains(edited, partitionID) {
				repairedCount++
			}
		})
		if repairedCount == 0 {
			return errors.New("all remain")
		}
		return nil
	})
	f.requireKeys()
	f.requireSameStores()
}
