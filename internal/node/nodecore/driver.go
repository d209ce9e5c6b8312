package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Queue names a sequence of tasks that run one at a time. A task may block on the disk, which delays only its queue.
type Queue int

// The queues.
const (
	// QueueControl executes the agent's effects, so that neither the shards nor the disk can delay a heartbeat.
	QueueControl Queue = iota
	// QueueMaintenance runs the steps of checkpoints and starts scrubs.
	QueueMaintenance
	// QueueMonitor measures the free space.
	QueueMonitor
	// QueueCleanup reads quarantined stores and deletes files.
	QueueCleanup
	// QueueWitness passes the shards' requests for the witness to the agent. Its tasks use no disk.
	QueueWitness
	// QueueCount is the number of queues.
	QueueCount
)

// ShardSet has a bit for each shard's index.
type ShardSet uint64

// AllShards selects every shard.
const AllShards = ^ShardSet(0)

// Driver is the scheduler, the clock and the network of a Node.
type Driver interface {
	// GetTime returns the monotonic time, which is positive.
	GetTime() time.Duration
	GetWallTime() id.Time
	// ScheduleTask appends task to queue after delay, without blocking. Tasks without a delay keep their order. An
	// error of task stops the node.
	ScheduleTask(queue Queue, delay time.Duration, task func() error)
	// RequestSync makes the driver call BeginSync, Log.SyncBatch and FinishSync, after any sync that is running.
	RequestSync()
	// StopNode ends the process with Node.HandleStop. It may return first.
	StopNode(cause error)
	// FailProcess is StopNode that never returns, so that the caller uses no result of the failed operation.
	FailProcess(cause error)

	// AttachShard is called once for each shard, in order, before its replicas exist. The driver adds its part to config.
	AttachShard(attached *Shard, config *shard.Config) ShardOutput
	// RunOnShards runs action on each shard in shards, one at a time, between BeginEvents and FinishEvents. The caller
	// is not in a shard and does not hold the agent's lock.
	RunOnShards(shards ShardSet, action func(*Shard))
	// PostToShards is RunOnShards, except that action may run after the call has returned, and on several shards at once.
	PostToShards(shards ShardSet, action func(*Shard))
	// RecoverShards runs action on every shard after BeginEvents, before any event and without the shard's lock, so that it
	// may wait for the disk. It may run on several shards at once.
	RecoverShards(action func(*Shard))
	// AreReadsStalled reports whether disk reads have been running for longer than timeout without any of them ending.
	// The duration of a whole load is no evidence, because it can consist of any number of reads.
	AreReadsStalled(timeout time.Duration) bool

	// The following methods run under the agent's lock and must not block. See agent.Host.

	SendToNode(node id.Node, message *wire.ControlMessage)
	SendToManager(address string, message *wire.ControlMessage)
	SetNodeAddress(node id.Node, address string)
	GetLinkState(node id.Node) liveness.LinkState
	// StartDial opens and closes a connection to the address of node. It calls done later, without the agent's lock.
	StartDial(node id.Node, address string, done func(hasFailed bool))
	// SetRefusedKeys takes wire.StoreList.RefusedKeyHashes. It is goroutine-safe.
	SetRefusedKeys(keyHashes []uint64)
	// ListProblems, DescribeCertificate, GetTraffic and GetLoad return the driver's part of agent.Diagnostics.
	ListProblems() problem.List
	DescribeCertificate() *wire.ServerCertificate
	GetTraffic() *wire.TrafficReport
	GetLoad() *wire.LoadReport

	// HandleActivation is called on QueueControl before the node becomes active.
	HandleActivation()
}

// ShardOutput takes the I/O of one shard. Its methods run in that shard and do not block.
type ShardOutput interface {
	// Send is replica.Environment.Send.
	Send(to id.Node, trafficClass wire.TrafficClass, message *wire.PeerMessage) bool
	// SendResponse takes ownership of response, and passes it to Node.SendResponses after it has left the shard.
	SendResponse(response *wire.ReplicaResponse)
	// StartLoad is replica.Environment.StartLoad.
	StartLoad(load partition.Load)
	// RequestSync is Driver.RequestSync, which may be deferred until the driver has left the shard.
	RequestSync()
}

// Directory is the node's data directory. Its methods may block, except for GetIdentity. See datadir.Directory.
type Directory interface {
	StoreDirectory
	SuffixDirectory
	GetIdentity() datadir.Identity
	JoinCluster(clusterID uint64, generation id.Generation) error
	RaiseFormatVersion(version id.ClusterVersion) error
	SaveStoreList(list *wire.StoreList) error
	ReadStoreList() (*wire.StoreList, error)
	QuarantineStore() error
	ListQuarantinedStores() ([]id.Store, error)
	DeleteQuarantinedStore(store id.Store) error
	// CheckSpace measures the free space, and holds a reserve for usedBytes of flushes and merges. Calls do not overlap.
	CheckSpace(usedBytes uint64) (datadir.Space, error)
	// OpenDatabase opens the applied data of the current store.
	OpenDatabase() (Database, error)
	// OpenLog opens the WAL of the current store and passes each record to visit.
	OpenLog(visit func(start id.Position, data []byte) error) (Log, error)
	// JudgeLog follows OpenLog. It compares the WAL with its memory mark and its file identity.
	JudgeLog() (RestartEvidence, error)
}

// Log is the node's WAL. See wal.Log.
type Log interface {
	Append(record wal.Record) (start, end id.Position)
	NewReader() *wal.Reader
	Release(before id.Position) error
	RemoveSpares() error
	EnableStartCheck()
	RetireSegments() (id.Position, error)
	GetFirst() id.Position
	GetDurable() id.Position
	GetEnd() id.Position
}

// Database holds the applied data of all shards. See store.DB.
type Database interface {
	// NewShardStore returns the store of the next shard.
	NewShardStore() ShardStore
	// Flush makes the data that has been written back durable.
	Flush() error
	// RebalanceMemory adapts the caches to the data, and returns its size on disk.
	RebalanceMemory() (diskBytes uint64)
	ListExpiringPartitions(expiryTime id.Time) []id.Partition
	EraseFiles()
	GetErasureStatus() partition.ErasureStatus
	// MeasureQuarantine and DeleteQuarantine concern the files that damage has set aside. They do not block.
	MeasureQuarantine() (sizeBytes uint64, exists bool)
	DeleteQuarantine()
}

// ShardStore is one shard's part of a Database. See store.Shard.
type ShardStore interface {
	partition.Store
	partition.DamageLog
	IsCongested() bool
	IsOverloaded() bool
	BeginWriteBack()
	ContinueWriteBack() (wait func())
	ContinueCleanup() (hasMore bool)
}
