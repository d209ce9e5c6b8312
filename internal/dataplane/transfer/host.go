// Package transfer keeps the applied data of a replica complete: it copies key ranges from other replicas, repairs
// damaged ones, serves both as a source, and reads the data for scrubs. It is pure logic, which package replica drives.
package transfer

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// CopyDirection tells whether a node is the receiver or the source of a chunk.
type CopyDirection int

// The directions.
const (
	CopyReceived CopyDirection = iota
	CopySent
)

// Environment is the I/O of a Host. No method blocks, retains its message, or calls the Host.
type Environment interface {
	// Send queues message for a node. It returns false if the queue is full. A queued message may still be lost.
	Send(to id.Node, trafficClass wire.TrafficClass, message *wire.PeerMessage) bool
	// StartLoad runs load, as partition.Load describes.
	StartLoad(load partition.Load)
	GetDiskState() partition.DiskState
	// GetClusterVersion returns the version that the node's directory has durably stored.
	GetClusterVersion() id.ClusterVersion
	// ReserveCopyBandwidth accounts for a chunk, and returns the delay before the next request of its receiver.
	ReserveCopyBandwidth(direction CopyDirection, byteCount int) time.Duration
	// HandleDivergence is called if a quorum agrees that a local range is wrong. That range then counts as damaged.
	HandleDivergence(partition id.Partition)
	// RequestClone makes the driver pass the result of the parent's Data.Retire, or nil, to the child's Data.FinishClone.
	RequestClone(request CloneRequest)
	// ReportDamage is called when damage is found, turns out to be lost or is repaired. It may retain report.
	ReportDamage(report DamageReport)
}

// Config holds the dependencies of a Host.
type Config struct {
	Environment Environment
	Store       partition.Store
	// DamageLog belongs to Store. It is nil if Store never loses data.
	DamageLog partition.DamageLog
	// PollDamage passes the result of Host.TakeDamage to the Damage of every replica and tombstone.
	PollDamage func()
	// ChunkBytes is the size of the rows of a chunk. The chunks of a copy grow from it up to MaxChunkBytes.
	ChunkBytes, MaxChunkBytes int
	// EncoderPool, which may be nil, keeps the memory of sent chunks.
	EncoderPool Pool
	// SendLarge, which may be nil, is Environment.Send for a message whose extent takes too long to copy. It retains that until
	// it calls done, on any goroutine. announcement, unless it is nil, is sent just before the extent's transmission begins.
	SendLarge func(to id.Node, announcement, message *wire.PeerMessage, done func()) bool
	// GetUnsentBytes, which may be nil, returns the size of the extents that SendLarge retains for all Hosts.
	GetUnsentBytes func() int64
	// AwaitCore, which may be nil, separates short steps of a load. It blocks briefly while requests need the core.
	AwaitCore func()
	// ComputeReceiveRate, which is nil if SendLarge is, returns the bytes a second at which source may send such a message.
	ComputeReceiveRate func(source id.Node) uint64
}

// Statistics are the counters of a Host.
type Statistics struct {
	// RepairedBytes is the size of the rows that have replaced damaged ranges.
	RepairedBytes                               uint64
	CopiesStarted, CopiedBytes, ScrubbedEntries uint64
	// Clones counts the replicas that have taken their data from their parent's.
	Clones uint64
	// InvalidChunks counts the chunks that were dropped for a wrong checksum.
	InvalidChunks uint64
}

// Host is what the replicas of one shard share. It is not safe for concurrent use.
type Host struct {
	config      Config
	environment Environment
	now         time.Duration
	statistics  Statistics

	// silentUntil spares the other replicas the timeout of a dead node.
	silentUntil map[id.Node]time.Duration
	// largeQueue holds the fetchers that need a large chunk. The first maxLargeChunks may have an attempt.
	largeQueue    []*rangeFetcher
	nextRequestID uint64
	// provenChunkBytes is the size of the latest large chunks that copies have received in time.
	provenChunkBytes int
	// unflushedCopies are complete or have begun a gap, and wait for BeginCopyFlush.
	unflushedCopies []*copyState
	// chunkLoadCount is the number of chunks that the replicas read for others.
	chunkLoadCount int
	// verifying lists the replicas that are to read all their data. Only the first one reads.
	verifying []*Verification

	// damageSequence is the latest damage that the replicas know. savedDamageSequence is the latest that was in their
	// progress at BeginCheckpoint.
	damageSequence, savedDamageSequence uint64
	needsCheckpoint                     bool
}

// NewHost returns a Host without replicas.
func NewHost(config Config) *Host {
	if config.DamageLog == nil {
		config.DamageLog = undamagedLog{config.Store}
	}
	if config.EncoderPool == nil {
		config.EncoderPool = emptyPool{}
	}
	if config.GetUnsentBytes == nil {
		config.GetUnsentBytes = func() int64 { return 0 }
	}
	if config.AwaitCore == nil {
		config.AwaitCore = func() {}
	}
	config.MaxChunkBytes = max(config.MaxChunkBytes, config.ChunkBytes)
	return &Host{config: config, environment: config.Environment, silentUntil: map[id.Node]time.Duration{}}
}

// undamagedLog is the partition.DamageLog of a store that never loses data.
type undamagedLog struct{ store partition.Store }

func (undamagedLog) GetDamage(uint64) (keys.RangeSet, uint64)   { return nil, 0 }
func (undamagedLog) GetLoss(uint64) keys.RangeSet               { return nil }
func (undamagedLog) RetryUnreadable(id.Partition) keys.RangeSet { return nil }
func (undamagedLog) AcknowledgeDamage(uint64, bool)             {}

func (l undamagedLog) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	l.store.Apply(partitionID, nil, progress)
}

// SetTime sets the monotonic time.
func (h *Host) SetTime(now time.Duration) { h.now = now }

// GetStatistics returns the current statistics.
func (h *Host) GetStatistics() Statistics { return h.statistics }

// HandleDisconnect makes node the last choice as a source. The caller also tells each Data that has a timer.
func (h *Host) HandleDisconnect(node id.Node) {
	h.silentUntil[node] = max(h.silentUntil[node], h.now+disconnectedSourceDelay)
}

// CanStoreChunk reports whether the disk and the store have room for the next chunk of a copy.
func (h *Host) CanStoreChunk() bool {
	return h.environment.GetDiskState() == partition.DiskReady && !h.config.Store.HasChunkBacklog()
}

func (h *Host) selectSnapshotClass(byteCount int) partition.LoadClass {
	if byteCount > h.config.ChunkBytes {
		return partition.LoadLarge
	}
	return partition.LoadSnapshot
}

// NeedsCopyFlush reports whether a copy waits for BeginCopyFlush.
func (h *Host) NeedsCopyFlush() bool { return len(h.unflushedCopies) > 0 }

// BeginCopyFlush writes those copies back. The driver then flushes the store, and calls finish in the shard. A
// checkpoint would cost time for every replica of the node, and cut all their write buffers short.
func (h *Host) BeginCopyFlush() (finish func()) {
	var completeCopies []*copyState
	for _, flushed := range h.unflushedCopies {
		if flushed.isComplete {
			completeCopies = append(completeCopies, flushed)
		}
		if d := flushed.data; d.copy == flushed {
			if d.Damage.needsSave {
				h.config.DamageLog.SaveProgress(d.partition, d.getSavedProgress())
			}
			h.config.Store.WriteBackPartition(d.partition)
		}
	}
	h.unflushedCopies = nil
	return func() {
		for _, flushed := range completeCopies {
			if flushed.data.copy == flushed {
				flushed.data.finishCopy()
			}
		}
	}
}

// StoreDamage is a part of the store's DamageLog.
type StoreDamage struct {
	// The rows of lost are gone. The rest of ranges has only been unreadable.
	ranges, lost keys.RangeSet
}

func (h *Host) getStoreDamage(after uint64) (damage StoreDamage, sequence uint64) {
	if damage.ranges, sequence = h.config.DamageLog.GetDamage(after); sequence != after {
		damage.lost = h.config.DamageLog.GetLoss(after)
	}
	return damage, sequence
}

// TakeDamage returns the damage that the store has found since the last call.
func (h *Host) TakeDamage() (damage StoreDamage, isNew bool) {
	damage, sequence := h.getStoreDamage(h.damageSequence)
	if sequence == h.damageSequence {
		return damage, false
	}
	h.damageSequence = sequence
	h.needsCheckpoint = true
	return damage, true
}

// NeedsCheckpoint reports whether damage or its repair waits for a checkpoint.
func (h *Host) NeedsCheckpoint() bool { return h.needsCheckpoint }

// BeginCheckpoint hands the damage of all replicas and tombstones to the store.
func (h *Host) BeginCheckpoint(all []*Data) {
	isComplete := true
	for _, d := range all {
		d.checkpointedIndex = d.GetApplied()
		isComplete = d.Damage.saveRanges() && isComplete
	}
	if h.needsCheckpoint = !isComplete; isComplete {
		h.savedDamageSequence = h.damageSequence
	}
}

// FinishCheckpoint reports the repairs that the checkpoint has made durable.
func (h *Host) FinishCheckpoint(all []*Data) {
	isRepaired := true
	for _, d := range all {
		d.Damage.reportRepair()
		isRepaired = isRepaired && !d.Damage.isReported && d.copy == nil
	}
	h.config.DamageLog.AcknowledgeDamage(h.savedDamageSequence, isRepaired)
}
