package nodeserver

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// nodeDirectory is the data directory as a nodecore.Directory.
type nodeDirectory struct {
	*datadir.Directory
	node           *node
	space          *datadir.SpaceMonitor
	retentionBytes uint64
	// maxFileBytes lets the merge of a file fit in the reserve of a full disk.
	maxFileBytes   int64
	wasFullAtStart bool
	// hasFailedAllocation means that the store or the WAL has lacked space since the latest CheckSpace.
	hasFailedAllocation atomic.Bool
}

// newNodeDirectory limits the WAL's retention to a quarter of the disk.
func (n *node) newNodeDirectory() (*nodeDirectory, error) {
	monitor := n.directory.NewSpaceMonitor()
	space, err := monitor.Check(0, false)
	if err != nil {
		return nil, err
	}
	return &nodeDirectory{
		Directory: n.directory, node: n, space: monitor, retentionBytes: min(uint64(n.config.LogRetentionBytes), space.TotalBytes/4),
		maxFileBytes: int64(space.ReserveBytes / 4), wasFullAtStart: space.Full,
	}, nil
}

func (d *nodeDirectory) CheckSpace(usedBytes uint64) (datadir.Space, error) {
	return d.space.Check(usedBytes, d.hasFailedAllocation.Swap(false) || d.node.core.IsDiskFull())
}

// TakeFile implements wal.Ballast. The WAL's sync then succeeds, so only this call reveals a quota that statfs does not report.
func (d *nodeDirectory) TakeFile(minBytes int64, rename func(path string) error) bool {
	d.hasFailedAllocation.Store(true)
	nodecore.ReportFullDisk(d.node.core)
	return d.space.TakeFile(minBytes, rename)
}

func (d *nodeDirectory) OpenDatabase() (_ nodecore.Database, err error) {
	n := d.node
	n.database, n.engine, err = openStore(d.GetStorePath(), store.Options{OnDiskFull: func() { d.hasFailedAllocation.Store(true) }, Options: engine.Options{
		MemoryBytes: n.config.getStoreBytes(), OnFailure: n.failProcess, GetBackgroundCores: n.loop.pacer.GetBackgroundCores, Logger: n.logger,
		AwaitCore: n.loop.gate.AwaitSlot, AwaitCopyStep: n.awaitCopyStep, OnDamage: n.core.HandleDamage, Arena: n.arena,
	}}, runengine.Options{
		GetAvailableBytes: d.space.GetAvailableBytes,
		IsConfirmed:       n.core.IsActive, Tuning: runengine.Tuning{JitterSeed: uint64(n.id), MaxFileBytes: d.maxFileBytes},
	})
	return nodeDatabase{n.database}, err
}

// openStore opens the applied data in a store's directory.
func openStore(directory string, common store.Options, options runengine.Options) (*store.DB, *runengine.Engine, error) {
	var opened *runengine.Engine
	database, err := store.Open(common, func(common engine.Options) (_ engine.Engine, err error) {
		opened, err = runengine.Open(filepath.Join(directory, datadir.RunsName), common, options)
		return opened, err
	})
	return database, opened, err
}

func (d *nodeDirectory) OpenLog(visit func(start id.Position, data []byte) error) (_ nodecore.Log, err error) {
	options := wal.Options{
		SegmentSize: min(wal.DefaultSegmentSize, int64(d.retentionBytes/8)), Reads: &d.node.logReads, Ballast: d,
		KeepsBlocks: d.wasFullAtStart, RetryWhileFull: d.retryWhileFull,
	}
	d.node.log, err = wal.Open(d.GetWALPath(), options, visit)
	return d.node.log, err
}

func (d *nodeDirectory) JudgeLog() (nodecore.RestartEvidence, error) {
	n := d.node
	return restart.JudgeLog(n.log, n.config.Restart.OpenMark(d.GetStorePath(), n.logger),
		restart.Options{AssumesRollback: n.config.Restart.AssumesRollback, GetClusterVersion: n.core.GetClusterVersion})
}

// nodeDatabase is a store.DB as a nodecore.Database.
type nodeDatabase struct{ *store.DB }

func (d nodeDatabase) NewShardStore() nodecore.ShardStore { return d.NewShard() }

// runSyncLoop performs the syncs that the core requests.
func (n *node) runSyncLoop(ctx context.Context) error {
	for n.syncSignal.Wait(ctx) {
		previous := n.log.GetDurable()
		n.core.BeginSync()
		durable, syncErr := n.log.SyncBatch()
		if err := n.core.FinishSync(durable, syncErr); err != nil {
			return err
		}
		if durable > previous {
			n.metrics.syncDuration.Observe(n.core.GetSyncDuration().Seconds())
		}
	}
	return nil
}

// RaiseFormatVersion also ends the connections of servers that cannot read version.
func (d *nodeDirectory) RaiseFormatVersion(version id.ClusterVersion) error {
	d.node.mesh.RequireWireVersion(uint32(version))
	return d.retryWhileFull(func() error { return d.Directory.RaiseFormatVersion(version) })
}

func (d *nodeDirectory) JoinCluster(clusterID uint64, generation id.Generation) error {
	return d.retryWhileFull(func() error { return d.Directory.JoinCluster(clusterID, generation) })
}

func (d *nodeDirectory) SaveIncarnations(incarnations []uint64, address string) error {
	return d.retryWhileFull(func() error { return d.Directory.SaveIncarnations(incarnations, address) })
}

// retryWhileFull is for overwrites, which lack space only on a file system that copies on write. The manager's later
// commands wait meanwhile, and the primaries keep serving.
func (d *nodeDirectory) retryWhileFull(saveFile func() error) error {
	const retryInterval = 100 * time.Millisecond
	for attemptCount := 0; ; attemptCount++ {
		err := saveFile()
		if !medium.IsFull(err) {
			return err
		}
		if attemptCount == 0 {
			d.node.logger.Error("the disk is full; the node executes no command of the manager until it has space", "error", err)
		}
		select {
		case <-d.node.stopSignal:
			return err
		case <-time.After(retryInterval):
		}
	}
}
