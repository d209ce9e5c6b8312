package sim

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// nodeDisk is the content of a node's data directory apart from the WAL.
type nodeDisk struct {
	activeAddress string
	// hostPrefix tells the address of the machine that holds the directory from that of the original machine.
	hostPrefix          string
	storeList           *wire.StoreList
	clusterID           uint64
	generation          id.Generation
	clusterVersion      id.ClusterVersion
	storeID             id.Store
	quarantinedStoreIDs []id.Store
	quarantinedFiles    []storeFiles
	incarnations        []uint64
	suffixes            []*wire.Suffix
	data                *appliedData
}

func (n *node) createStore() {
	w := n.world
	// The IDs are short enough to read in a trace, and their low bits make them unique.
	w.storeCount++
	n.storeID = id.Store(w.random.IntN(1<<12)<<12 | w.storeCount)
	n.data = newAppliedData()
	n.incarnations = nil
	n.activeAddress = ""
	n.device.files = memdisk.New()
	n.device.log = nil
	w.writeTrace("%s has the new store %d", n.name, n.storeID)
}

func (n *node) eraseDisk() {
	n.world.oracle.getStore(n.storeID).isDamaged = true
	n.nodeDisk = nodeDisk{}
	n.createStore()
}

// nodeDirectory is the node's disk as a nodecore.Directory. Each update is atomic and durable at once.
type nodeDirectory struct{ *node }

func (d nodeDirectory) GetIdentity() datadir.Identity {
	return datadir.Identity{
		FormatVersion: max(d.clusterVersion, id.OldestClusterVersion), Role: datadir.RoleNode, Name: d.name,
		ClusterID: d.clusterID, StoreID: d.storeID, Generation: d.generation,
	}
}

func (d nodeDirectory) JoinCluster(clusterID uint64, generation id.Generation) error {
	d.clusterID = clusterID
	d.generation = max(d.generation, generation)
	return nil
}

func (d nodeDirectory) RaiseFormatVersion(version id.ClusterVersion) error {
	d.clusterVersion = max(d.clusterVersion, version)
	return nil
}

func (d nodeDirectory) QuarantineStore() error {
	w := d.world
	w.writeTrace("%s quarantines store %d", d.name, d.storeID)
	w.counters["path: store quarantined"]++
	w.oracle.checkStoreQuarantine(d.node, d.stopCause)
	w.oracle.getStore(d.storeID).isDamaged = true
	d.quarantinedStoreIDs = append(slices.Clip(d.quarantinedStoreIDs), d.storeID)
	d.keepStoreFiles()
	d.createStore()
	return nil
}

func (d nodeDirectory) ListQuarantinedStores() ([]id.Store, error) {
	return slices.Clone(d.quarantinedStoreIDs), nil
}

func (d nodeDirectory) DeleteQuarantinedStore(store id.Store) error {
	d.world.checkStoreDeletion(d.node, store)
	d.world.counters["path: quarantined store deleted"]++
	d.quarantinedStoreIDs = slices.DeleteFunc(slices.Clone(d.quarantinedStoreIDs), func(quarantined id.Store) bool { return quarantined == store })
	return nil
}

func (d nodeDirectory) CheckSpace(uint64) (datadir.Space, error) {
	totalBytes, freeBytes := measureDisk(d.node)
	return datadir.Space{TotalBytes: totalBytes, FreeBytes: freeBytes, ReserveBytes: 2 * segmentSize, Full: d.device.isFull()}, nil
}

func (d nodeDirectory) OpenLog(visit func(start id.Position, data []byte) error) (nodecore.Log, error) {
	if err := d.device.openLog(visit); err != nil {
		return nil, err
	}
	d.syncLoop = syncLoop{recoveredEnd: d.device.log.GetEnd(), durableEnds: map[id.Partition]id.Position{}}
	d.world.oracle.observeDurable(d.node)
	return observedLog{d.device.log, d.node}, nil
}

func (d nodeDirectory) JudgeLog() (nodecore.RestartEvidence, error) {
	evidence, err := d.device.judgeLog(d.getStorePath(), d.core.GetClusterVersion)
	d.evidence = evidence
	return evidence, err
}

// getStorePath differs for a copy on another machine.
func (n *node) getStorePath() string { return fmt.Sprint(n.hostPrefix, n.storeID) }

// observedLog shows the oracle what a node does with its WAL.
type observedLog struct {
	*wal.Log
	node *node
}

func (l observedLog) Append(appended wal.Record) (start, end id.Position) {
	n := l.node
	record := appended.(*wire.LogRecord)
	if !n.isActive {
		n.world.reportViolation("%s appended a record before its activation: %v", n.name, record)
	}
	start, end = l.Log.Append(record)
	n.syncLoop.unreported = append(n.syncLoop.unreported, appendedRecord{id.Partition(record.Partition), end})
	n.world.oracle.observeRecord(n, record, end)
	n.world.hooks.onRecord.notify(recordEvent{n, record, end})
	return start, end
}

func (l observedLog) Read(start id.Position) ([]byte, error) {
	l.node.world.counters["path: entry read from the WAL"]++
	return l.Log.Read(start)
}

func (l observedLog) Release(before id.Position) error {
	w := l.node.world
	w.writeTrace("%s ends a checkpoint and releases the WAL before %d", l.node.name, before)
	w.counters["path: checkpoint"]++
	defer w.hooks.onLogRelease.notify(l.node)
	return l.Log.Release(before)
}
