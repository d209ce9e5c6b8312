// Package partition defines the boundaries of the replication layer: the Primary that services run on, and the
// Store that replicas apply their logs to. All calls for one partition are serialized.
package partition

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Reader reads storage keys. Returned keys and values must not be modified, and are valid only until the next call
// on the Reader (in Scan, until visit returns). A read that fails stops the process.
type Reader interface {
	Get(key []byte) (value []byte, found bool)
	// Scan visits the keys in [start, end) until visit returns false. visit must not call the Reader.
	Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool)
}

// Store holds the applied data of replicas. Each call is atomic. A crash may lose a suffix of each partition's calls
// since the last checkpoint. Batches are immutable, so a Store may retain them; it must not retain progress.
type Store interface {
	// GetReader returns the Reader of a partition's keys. A call on the Store or on another of its Readers also ends the
	// validity of a result.
	GetReader(partition id.Partition) Reader
	// Apply executes batch, which may be empty, and saves progress.
	Apply(partition id.Partition, batch Batch, progress *wire.Progress)
	// ReplaceRange replaces the content of keyRange with the puts in batch, which are in key order, and saves progress.
	ReplaceRange(partition id.Partition, keyRange keys.Range, batch Batch, progress *wire.Progress)
	// Drop removes keyRange and the partition's progress.
	Drop(partition id.Partition, keyRange keys.Range)
	// LoadProgress returns the saved progress, or nil if there is none.
	LoadProgress(partition id.Partition) *wire.Progress
	// EstimateSize returns the approximate number of bytes in keyRange.
	EstimateSize(keyRange keys.Range) uint64
}

// Completion receives the result of an operation on a Primary, exactly once and never during the call that
// registers it. If succeeded is false, the primary has stopped and must not be used; a proposed batch may still commit.
type Completion func(succeeded bool)

// Primary is one term of service of a replica, under one configuration number.
//
// Its Reader sees applied state plus uncommitted puts and deletes (but not uncommitted range deletions). Nothing
// that depends on such a read may leave the process before a later Propose or Barrier has succeeded.
type Primary interface {
	Reader
	// GetCommitted reads applied state only. A result is linearizable once a later Confirm has succeeded, and so is
	// one that is read in the completion of a Confirm.
	GetCommitted() Reader
	GetID() id.Partition
	GetTable() *wire.Table
	GetRange() keys.Range
	GetNumber() id.ConfigurationNumber
	// GetClusterVersion returns the version whose formats a batch may use. It can rise during a term.
	GetClusterVersion() id.ClusterVersion
	// GetNextVersion returns the version of the next proposed batch. Versions rise across all primaries of the
	// partition. The bits above VersionIndexBits count forced recoveries.
	GetNextVersion() uint64
	// GetTime returns the partition time. It never decreases, and a single wrong clock cannot advance it.
	GetTime() id.Time
	// Propose appends batch to the log and takes ownership of it. done, which may be nil, runs after the batch has
	// committed and is applied. Completions of Propose run in log order.
	Propose(batch Batch, done Completion)
	// Confirm runs done after a quorum has confirmed this primary in a round that began after the call.
	Confirm(done Completion)
	// AddBarrier is Confirm that also waits until every batch proposed so far is applied.
	AddBarrier(done Completion)
	// CheckCapacity returns wire.Code_CODE_OK if the node has room for a new client write. Otherwise it returns
	// CODE_OVERLOADED, or CODE_RESOURCE_EXHAUSTED if the disk is full, with a message.
	CheckCapacity() (wire.Code, string)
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
