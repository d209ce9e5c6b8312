// Package replica is the replication protocol of partitions: seal, promotion, log replication, read confirmation,
// copies, scrubbing, WAL recovery and checkpoints. It is pure logic: a driver feeds events to a Host and provides its
// Environment. docs/internals/architecture.md describes the protocol.
package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fairshare"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Environment is the I/O of a Host. No method but ReadRecords and SaveSuffix blocks. None retains its message or record, or
// calls the Host.
type Environment interface {
	transfer.Environment
	// SendResponse queues response for the manager and takes ownership of it.
	SendResponse(response *wire.ReplicaResponse)
	// AppendRecord buffers record in the WAL. The driver calls HandleDurable after it is synced.
	AppendRecord(record *wire.LogRecord) (start, end id.Position)
	entrylog.RecordReader
	// SaveSuffix durably writes suffix to a file and reports whether it has. It blocks, so it is called only outside the shard.
	SaveSuffix(suffix *wire.Suffix) (isSaved bool)
	// RequestWitness makes the driver call WitnessQueue.CollectMarks, and HandleResponse once the manager has accepted those marks.
	RequestWitness(kind WitnessKind)
	// GetSpareBytes returns the size of the entries that a full disk can still store.
	GetSpareBytes() uint64
	// GetClusterClock returns the node's clock for the monotonic time of SetTime, which may be nil.
	GetClusterClock() *clustertime.Clock
	// GetSyncDuration returns the duration of a recent sync, for the timeouts that must allow for a slow disk.
	GetSyncDuration() time.Duration
	// RaisePeerHighWaterMark records that a peer's WAL was durable up to position, before its acknowledgement counts.
	RaisePeerHighWaterMark(store id.Store, position id.Position)
	// RecordAppendDelay takes the time from an APPEND until node, which is caught up, has acknowledged it.
	RecordAppendDelay(node id.Node, delay time.Duration)
}

// Config holds the dependencies of a Host.
type Config struct {
	Node        id.Node
	StoreID     id.Store
	Environment Environment
	Store       partition.Store
	Observer    partition.Observer
	// PrepareDiscard extends the batch that deletes discarded, so that the services stay correct without those rows, and
	// returns its completion. After a miss it has changed nothing.
	// lost holds discarded, and the ranges that later batches of the same command delete.
	PrepareDiscard func(primary partition.Primary, discarded, lost keys.RangeSet, batch *partition.Batch) (done partition.Completion, isLoaded bool)
	// StartStaging begins the preparation of a split. See staging.Stager.Start. It is nil if no service runs on the primaries.
	StartStaging func(primary partition.Primary, sliceBytes int, onResult func()) partition.Staging
	// These fields are those of transfer.Config.
	DamageLog                 partition.DamageLog
	ChunkBytes, MaxChunkBytes int
	EncoderPool               transfer.Pool
	SendLarge                 func(to id.Node, announcement, message *wire.PeerMessage, done func()) bool
	GetUnsentBytes            func() int64
	AwaitCore                 func()
	ComputeReceiveRate        func(source id.Node) uint64
	// MaxLagBytes is the distance in the WAL above which a voter that makes progress slows the partition's writes,
	// so that it does not lose its log to sustained overload. 0 means unlimited.
	MaxLagBytes id.Position
	// MaxCatchUpBytes is the size of the missed entries above which needed voters skip them. The replicas of the Host
	// divide it. 0 selects catchUpChunkCount chunks.
	MaxCatchUpBytes int
	// LoadBytes bounds the memory of the loads of services. 0 selects loading.DefaultBudgetBytes.
	LoadBytes int
	// UnappliedBytes lowers the limit of the primaries' unapplied entries, unless it is 0.
	UnappliedBytes int
}

// Statistics are the counters and gauges of a Host.
type Statistics struct {
	transfer.Statistics
	Replicas, Primaries, Copying int
	InDoubt, Quarantined         int
	// UnreadableMessages counts the messages that were dropped for an unknown entry kind or operation, or an invalid extent.
	UnreadableMessages uint64
}

// Host holds the replicas of one shard of a node. It is not safe for concurrent use. The driver calls SetTime, then
// any number of handlers, then Flush.
type Host struct {
	Witness [WitnessKindCount]WitnessQueue

	writeShares fairshare.Tracker

	config      Config
	environment Environment
	transfers   *transfer.Host
	replicas    map[id.Partition]*replica
	// dropped holds the compacted tombstones, which are not in replicas. droppedBases holds their shared log bases.
	dropped      map[id.Partition]droppedPartition
	droppedBases map[uint64]*wire.LogBase

	// startTime is the first value of now.
	startTime time.Duration
	now       time.Duration
	clock     hostClock
	durable   id.Position

	// Work lists. An idle replica is in none of them.
	dirty, unsynced, scheduled []*replica
	deadline                   time.Duration
	// spareScheduled is the memory that Tick exchanges with scheduled.
	spareScheduled []*replica

	// congested holds the nodes whose bulk queue was full since the last Tick.
	congested map[id.Node]bool

	// Totals over all primaries, for admission control.
	unappliedBytes, waitingReadCount int
	isolated                         isolatedPrimaries
	// serviceLoadCount is the number of loads that services wait for, and serviceLoadDelay the duration of the latest one.
	serviceLoadCount int
	serviceLoadDelay time.Duration
	freeServiceLoads partition.FreeList[serviceLoad]
	rangePool        loading.RangePool
	entryCache       entrylog.Cache
	entryGroup       entryGroup
	loadBudget       *loading.Budget

	// meanRoundTime is a moving average of the time for which a primary waits for a confirmation.
	meanRoundTime time.Duration

	// replayers is nil after Recover.
	replayers map[id.Partition]*entrylog.Replayer
	// replayError describes the first WAL record that Replay could not interpret.
	replayError error

	// doubtToken identifies this process to the primaries.
	doubtToken uint64
	// admissionNumber is the argument of SetAdmissionNumber.
	admissionNumber uint64
	absent          absentReplicas
	// isStopped is set by StopReplicas.
	isStopped bool

	// needsCheckpoint is true if a tombstone waits for a checkpoint, to be replaced.
	needsCheckpoint        bool
	lastScrubbed           id.Partition
	unreadableMessageCount uint64

	// Scratch space for outputs.
	message wire.PeerMessage
	record  wire.LogRecord
}

// NewHost returns a Host without replicas. The driver passes it the WAL with Replay, then calls SetTime and Recover.
func NewHost(config Config) *Host {
	h := &Host{
		config:       config,
		environment:  config.Environment,
		loadBudget:   loading.NewBudget(cmp.Or(config.LoadBytes, loading.DefaultBudgetBytes)),
		replicas:     map[id.Partition]*replica{},
		replayers:    map[id.Partition]*entrylog.Replayer{},
		dropped:      map[id.Partition]droppedPartition{},
		droppedBases: map[uint64]*wire.LogBase{},
		congested:    map[id.Node]bool{},
		absent:       absentReplicas{doubts: map[id.Partition]absentDoubt{}},
	}
	for kind := range WitnessKindCount {
		h.Witness[kind].host, h.Witness[kind].kind = h, kind
	}
	h.transfers = transfer.NewHost(transfer.Config{
		Environment: config.Environment, Store: config.Store, DamageLog: config.DamageLog, PollDamage: h.PollDamage,
		ChunkBytes: config.ChunkBytes, MaxChunkBytes: config.MaxChunkBytes, EncoderPool: config.EncoderPool,
		SendLarge: config.SendLarge, ComputeReceiveRate: config.ComputeReceiveRate,
		GetUnsentBytes: config.GetUnsentBytes, AwaitCore: config.AwaitCore,
	})
	return h
}

// SetTime sets the monotonic time, which is positive and never decreases, and the wall-clock time.
func (h *Host) SetTime(now time.Duration, wallTime id.Time) {
	h.now, h.startTime = now, cmp.Or(h.startTime, now)
	h.transfers.SetTime(now)
	if h.clock.setTime(h.environment.GetClusterClock(), now, wallTime) {
		updateHidingBounds(h)
	}
}

// Flush sends the messages that the preceding events caused. Events between two calls share messages.
func (h *Host) Flush() {
	// Completions that run here can extend h.dirty.
	for index := 0; index < len(h.dirty); index++ { //nolint:intrange // The length is not constant.
		r := h.dirty[index]
		r.isDirty = false
		if r.role == rolePrimary {
			r.primary.flushMessages()
		} else {
			r.secondary.sendAcknowledgement()
		}
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
	for kind := range h.Witness {
		h.Witness[kind].flushWaits()
	}
}

// HandleDurable reports that every WAL record before position is synced.
func (h *Host) HandleDurable(position id.Position) {
	if position <= h.durable {
		return
	}
	h.durable = position
	// Completions that run here can extend h.unsynced.
	keptCount := 0
	for index := 0; index < len(h.unsynced); index++ {
		r := h.unsynced[index]
		r.handleDurable()
		r.isUnsynced = r.writtenEnd > position
		if r.isUnsynced {
			h.unsynced[keptCount] = r
			keptCount++
		}
		r.compactTombstone()
	}
	clear(h.unsynced[keptCount:])
	h.unsynced = h.unsynced[:keptCount]
}

// GetDeadline returns the monotonic time of the next Tick, or 0 if the Host is idle.
func (h *Host) GetDeadline() time.Duration {
	deadline := h.deadline
	for kind := range h.Witness {
		if witnessDeadline := h.Witness[kind].getDeadline(); witnessDeadline != 0 {
			deadline = min(cmp.Or(deadline, witnessDeadline), witnessDeadline)
		}
	}
	return deadline
}

// Tick runs the timers that are due.
func (h *Host) Tick() {
	if h.deadline == 0 || h.now < h.deadline {
		return
	}
	clear(h.congested)
	scheduled := h.scheduled
	h.scheduled = h.spareScheduled
	h.deadline = 0
	for _, r := range scheduled {
		deadline := r.deadline
		r.deadline = 0
		if deadline > h.now {
			r.scheduleTick(deadline)
		} else {
			r.handleTick()
		}
	}
	clear(scheduled)
	h.spareScheduled = scheduled[:0]
}

// HandleDisconnect reports that messages in flight to node may be lost.
func (h *Host) HandleDisconnect(node id.Node) {
	h.transfers.HandleDisconnect(node)
	for _, r := range h.scheduled {
		if r.role == rolePrimary {
			r.primary.handleDisconnect(node)
		}
		r.data.HandleDisconnect(node)
	}
}

// FindRange returns the key range of the partition's replica or tombstone. It is empty if there is neither.
func (h *Host) FindRange(partitionID id.Partition) keys.Range {
	if r := h.findReplica(partitionID); r != nil {
		return r.data.GetRange()
	}
	return keys.Range{}
}

// FindPrimary returns the partition's primary if it serves here. Otherwise it returns nil and the known primary, if any.
func (h *Host) FindPrimary(partitionID id.Partition) (*Primary, *wire.PrimaryHint) {
	r := h.replicas[partitionID]
	switch {
	case r == nil:
		return nil, nil
	case r.role == rolePrimary && r.primary.isServing():
		return r.primary, nil
	case r.role == roleTombstone && r.log.GetBase().Configuration.GetPrimaryNodeId() != 0:
		return nil, &wire.PrimaryHint{Number: r.log.GetBase().Configuration.Number, NodeId: r.log.GetBase().Configuration.PrimaryNodeId}
	case r.secondary.primaryAddress.Replica != 0:
		return nil, &wire.PrimaryHint{Number: uint64(r.promised), NodeId: uint64(r.secondary.primaryAddress.Node)}
	default:
		return nil, nil
	}
}

// GetStatistics returns the current statistics.
func (h *Host) GetStatistics() Statistics {
	statistics := Statistics{Statistics: h.transfers.GetStatistics()}
	statistics.UnreadableMessages = h.unreadableMessageCount + statistics.InvalidChunks
	for _, r := range h.replicas {
		if r.role == roleQuarantined {
			statistics.Quarantined++
			continue
		}
		if r.restart.doubt != nil && !r.data.IsRetired() {
			statistics.InDoubt++
		}
		if r.role != roleTombstone {
			statistics.Replicas++
		}
		if r.role == rolePrimary {
			statistics.Primaries++
		}
		if r.data.IsCopying() {
			statistics.Copying++
		}
	}
	return statistics
}

// listReplicas returns the replicas and the tombstones that are not compacted, in a deterministic order.
func (h *Host) listReplicas() []*replica {
	replicas := make([]*replica, 0, len(h.replicas))
	for _, partitionID := range slices.Sorted(maps.Keys(h.replicas)) {
		replicas = append(replicas, h.replicas[partitionID])
	}
	return replicas
}
