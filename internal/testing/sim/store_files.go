package sim

import (
	"bytes"
	"errors"
	"log/slog"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
)

const engineDirectory = "runs"

// appliedData is the files of a store's run engine, with the oracle's knowledge about them. They have a memdisk.Disk of
// their own, so that no sync of the WAL's directory makes them durable.
type appliedData struct {
	storeModel
	files *memdisk.Disk
	// lost holds the ranges that the next process would report as lost if it read every block: damage that no node has
	// found yet, and damage that the replicas have not acknowledged. It may be too large if isLossOutdated is set.
	lost           keys.RangeSet
	isLossOutdated bool
	// hasFileDamage is true once a fault has damaged a file.
	hasFileDamage bool
}

func newAppliedData() *appliedData {
	return &appliedData{storeModel: newStoreModel(), files: memdisk.New()}
}

// cloneData returns what a snapshot of the disk holds.
func (n *node) cloneData() *appliedData {
	clone := *n.data
	clone.storeModel, clone.files = n.data.cloneModel(), n.data.files.Clone()
	n.recoverModel(&clone)
	return &clone
}

// offlineStore is a store that the simulator has opened for itself. It does no background work, and panics on failure.
type offlineStore struct {
	*store.DB
	engine *runengine.Engine
	damage *engine.DamageLog
}

func openOfflineStore(files *memdisk.Disk, isReadOnly bool) offlineStore {
	opened, err := tryOpenOfflineStore(files, isReadOnly)
	mustSucceed(err)
	return opened
}

func tryOpenOfflineStore(files *memdisk.Disk, isReadOnly bool) (opened offlineStore, err error) {
	getTime, sleep := func() time.Duration { return 1 }, func(time.Duration) {}
	options := engine.Options{IsReadOnly: isReadOnly, OnWork: func() {}, Logger: slog.New(slog.DiscardHandler)}
	opened.DB, err = store.Open(store.Options{Options: options, GetTime: getTime, Sleep: sleep},
		func(common engine.Options) (_ engine.Engine, err error) {
			opened.damage = common.Damage
			opened.engine, err = runengine.Open(engineDirectory, common, runengine.Options{
				FS: files, GetTime: getTime, Sleep: sleep, MaxOpenFiles: 1 << 10,
			})
			return opened.engine, err
		})
	return opened, err
}

// fileContent is what a process that started now would find in an engine's files.
type fileContent struct {
	// progress holds the encoded progress records, and rows the puts in key order.
	progress map[id.Partition][]byte
	rows     map[id.Partition]partition.Batch
	// recorded holds the ranges that are lost before any block is read. lost also holds those of the damaged blocks.
	recorded, lost keys.RangeSet
}

// inspectFiles changes no file.
func inspectFiles(files *memdisk.Disk) fileContent {
	opened := openOfflineStore(files, true)
	content := fileContent{progress: map[id.Partition][]byte{}, rows: map[id.Partition]partition.Batch{}}
	content.recorded, _ = opened.damage.GetRanges(0)
	for _, partitionID := range opened.engine.ListPartitions() {
		encoded, err := opened.engine.LoadProgress(partitionID)
		mustSucceed(err)
		content.progress[partitionID] = bytes.Clone(encoded)
		content.rows[partitionID] = readAllRows(opened.engine, partitionID)
	}
	content.lost, _ = opened.damage.GetRanges(0)
	return content
}

// readAllRows reads every block of a partition, so the engine finds all their damage.
func readAllRows(source engine.Engine, partitionID id.Partition) (rows partition.Batch) {
	query := &partition.Query{Range: keys.MakeFullRange()}
	var merger engine.Merger
	merger.Reset(query)
	for _, cursor := range source.OpenSnapshot(partitionID, query) {
		merger.AddSource(cursor, nil)
	}
	row, err := merger.ExecuteRow()
	for ; row != nil; row, err = merger.ExecuteRow() {
		if row.Operation == partition.OperationPut {
			rows.Put(row.Key, row.Value)
		}
	}
	merger.Close()
	if errors.Is(err, engine.ErrStale) {
		return readAllRows(source, partitionID)
	}
	mustSucceed(err)
	return rows
}

// findLostRanges returns the present value of appliedData.lost. While a node is down, a power loss can still undo the
// manifest record that ended a loss.
func (n *node) findLostRanges() keys.RangeSet {
	if data := n.data; data.isLossOutdated && len(data.lost) > 0 && n.database != nil {
		lost := inspectFiles(data.files).lost
		n.checkLossHasCause(data, lost)
		data.lost, data.isLossOutdated = lost, false
	}
	return n.data.lost
}
