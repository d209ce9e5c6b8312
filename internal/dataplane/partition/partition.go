// Package partition defines the boundaries of the replication layer: the Primary that services run on, and the
// Store that replicas apply their logs to. All calls for one partition are serialized.
package partition

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Reader reads storage keys from memory. Returned keys and values must not be modified, and are valid only until the
// next call on the Reader (in TryScan, until visit returns).
//
// A read of a row that is not loaded is a miss. After a miss, the caller must call Primary.LoadMisses or have
// Primary.ShedMisses fail before it proposes or returns. A row that is loaded stays so until the service returns.
type Reader interface {
	// TryGet may return a summary in place of the value, unless summarize is nil.
	TryGet(key []byte, summarize Summarizer) (value []byte, found, isLoaded bool)
	// TryScan visits the rows of query until visit returns false. After a miss it may have visited some. visit must not
	// call the Reader.
	TryScan(query Query, visit func(key, value []byte) bool) (isLoaded bool)
	// Get is TryGet for a row that the same event has found loaded. It panics on a miss.
	Get(key []byte) (value []byte, found bool)
}

// Store holds the applied data of replicas. Each call is atomic. A crash may lose a suffix of each partition's calls
// since the last checkpoint. Batches are immutable, so a Store may retain them; it must not retain progress.
// No method waits for the disk unless it says so.
type Store interface {
	GetCache(partition id.Partition) Cache
	// Apply executes batch, which may be empty, and saves progress. It retains neither.
	Apply(partition id.Partition, batch Batch, progress *wire.Progress)
	// PrefetchRows is a hint that Apply follows for batches. It changes no data, and retains nothing.
	PrefetchRows(partition id.Partition, batches []Batch)
	// ReplaceRange replaces the content of keyRange with the puts in batch, which are in key order, and saves progress.
	ReplaceRange(partition id.Partition, keyRange keys.Range, batch Batch, progress *wire.Progress)
	// InstallExtent is ReplaceRange for puts that are a verified portable extent or stack of package run. Unless
	// progress.Restoring is set, it may reuse the memory of extent.
	InstallExtent(partition id.Partition, keyRange keys.Range, extent []byte, progress *wire.Progress)
	// PinRows saves progress, and returns the partition's present rows. The caller releases them or passes them to InstallClone.
	PinRows(partition id.Partition, progress *wire.Progress) PinnedRows
	// InstallClone replaces the content of keyRange with the rows that source has in cloned, and saves progress. It takes
	// ownership of source. The rows must not be read before the driver's next flush.
	InstallClone(partition id.Partition, keyRange keys.Range, source PinnedRows, cloned keys.RangeSet, progress *wire.Progress)
	// HasChunkBacklog reports whether so much of what ReplaceRange and InstallExtent took waits for the disk that copies must pause.
	HasChunkBacklog() bool
	// GetMergeBacklog returns the number of the partition's runs beyond that from which its merges are overdue.
	GetMergeBacklog(partition id.Partition) int
	// WriteBackPartition makes the driver's next flush cover all earlier calls for partition.
	WriteBackPartition(partition id.Partition)
	// Drop removes keyRange and the partition's progress. Earlier results of GetCache must not be used afterwards.
	Drop(partition id.Partition, keyRange keys.Range)
	// LoadProgress returns the saved progress, or nil if there is none. It blocks, and is for recovery only.
	LoadProgress(partition id.Partition) *wire.Progress
	// WaitForCapacity blocks while too many writes wait for the disk. It is for recovery only.
	WaitForCapacity()
	// EstimateSize returns the approximate size of the part of a partition in keyRange. It blocks, and may run without the
	// shard's lock.
	EstimateSize(partition id.Partition, keyRange keys.Range) uint64
}

// Completion receives the result of an operation on a Primary, exactly once and never during the call that
// registers it. If succeeded is false, the primary has stopped and must not be used; a proposed batch may still commit.
type Completion func(succeeded bool)

// Primary is one term of service of a replica, under one configuration number. A function that needs only some of its
// parts takes those.
type Primary interface {
	Term
	LoadingReader
	Proposer
	Clock
	Capacity
}

// Term identifies a Primary.
type Term interface {
	GetID() id.Partition
	GetTable() *wire.Table
	GetRange() keys.Range
	// GetOwnArea returns the prefix of the partition's own records, which lie inside GetRange but not always at its start.
	GetOwnArea() keys.OwnArea
	GetNumber() id.ConfigurationNumber
	// GetClusterVersion returns the version whose formats a batch may use. It can rise during a term.
	GetClusterVersion() id.ClusterVersion
}

// LoadingReader reads applied state plus uncommitted mutations. Nothing that depends on such a read may leave the process
// before a later Propose or AddBarrier has succeeded.
type LoadingReader interface {
	Reader
	// GetCommitted reads applied state only. A result is linearizable once a later Confirm has succeeded, and so is
	// one that is read in the completion of a Confirm.
	GetCommitted() Reader
	// LoadMisses reads the rows that the event has missed, outside the shard. They are loaded while done runs, and during
	// the completions of any loads that done starts before a Propose or an AddBarrier.
	LoadMisses(done LoadCompletion)
	// ShedMisses returns nil if the node has room for the load of a client's request. Otherwise it discards the misses.
	ShedMisses() *LoadError
	// DiscardMisses forgets the misses of an event that will not run again.
	DiscardMisses()
	// GetHorizon includes uncommitted entries, and covers hidden items. A Reader omits only the items that applied entries cover.
	GetHorizon() Horizon
}

// Proposer appends to the log, and confirms the term.
type Proposer interface {
	// GetNextVersion returns the version of the next proposed batch. Versions rise across all primaries of the
	// partition. The bits above VersionIndexBits count forced recoveries.
	GetNextVersion() uint64
	// ProposeExpiry appends an entry that deletes the items with an expiry time up to expiryTime, which is positive.
	// It only hides those that an unsettled outage has made due. It may be called during a scan, and after a miss.
	ProposeExpiry(expiryTime id.Time)
	// Propose appends a copy of batch, which has at most MaxBatchBytes, to the log. done, which may be nil, runs after the batch has
	// committed and is applied. Completions of Propose run in log order.
	Propose(batch Batch, done Completion)
	// Confirm runs done after a quorum has confirmed this primary in a round that began after the call. From cluster version 6
	// on, that round also needs every other voter or the witness.
	Confirm(done Completion)
	// AddBarrier is Confirm that also waits until every batch proposed so far is applied.
	AddBarrier(done Completion)
}

// Clock is the time of a partition.
type Clock interface {
	// GetAge returns the partition's age, by which records expire and backoffs end. Across all primaries it never
	// decreases, and never rises faster than real time.
	GetAge() id.Time
	// ReadClock returns the cluster's time, which stands still during an event. The StepTotal of a restored table
	// continues that of its backup.
	ReadClock() clustertime.Reading
}

// Capacity is the admission control of writes.
type Capacity interface {
	// CheckCapacity returns wire.Code_CODE_OK if the node has room for a new client write. Otherwise it returns
	// CODE_OVERLOADED, or CODE_RESOURCE_EXHAUSTED if the disk is full, with a message.
	CheckCapacity() (wire.Code, string)
	// CheckDeleteCapacity is CheckCapacity for a write that only deletes, which may use the reserve of a full disk.
	CheckDeleteCapacity() (wire.Code, string)
	// CheckBarrierCapacity is CheckCapacity for a request that proposes nothing, but waits for the entries before it.
	CheckBarrierCapacity() (wire.Code, string)
	// IsAtMemoryLimit reports whether the unapplied entries of the partition or of its shard exceed their limit. It is the
	// part of CheckCapacity that also applies to large results of admitted work.
	IsAtMemoryLimit() bool
}

// VersionIndexBits is the number of low bits of a version that hold the log index.
const VersionIndexBits = 48

// Observer is notified when a replica starts and stops serving as a primary.
type Observer interface {
	// StartPrimary runs once every entry of earlier primaries is applied.
	StartPrimary(primary Primary)
	// StopPrimary runs after all outstanding completions have failed.
	StopPrimary(primary Primary)
}

// Responder receives the response to one request, exactly once. It sets Response.Id, and it neither retains
// response nor calls back into the service.
type Responder func(response *wire.Response)

// VersionEpochLimit bounds the version epoch of a restored table. It keeps versions below 1<<63, also under 32 later
// generations of the manager.
const VersionEpochLimit = 1<<15 - 32<<(64-VersionIndexBits-id.EpochBits)
