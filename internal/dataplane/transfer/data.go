package transfer

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Replica is the owner of a Data.
type Replica interface {
	GetStatus() ReplicaStatus
	// MakeMessage returns a message without a number, which is valid until the next call.
	MakeMessage(messageType wire.PeerMessageType, to partition.Address) *wire.PeerMessage
	// ScheduleTick requests calls of Data.HandleTick and Verification.Continue, no later than deadline.
	ScheduleTick(deadline time.Duration)
	// RaiseCommit takes an index of the log that a source has applied.
	RaiseCommit(index id.Index)
	// RequestCommit asks the primary for its commit index.
	RequestCommit()
	// ApplyCommitted follows a change of Data.GetApplyLimit, and ends with Data.FinishApplying.
	ApplyCommitted()
	// AnnounceStatus tells the primary, and through it the manager, of damage or a verification.
	AnnounceStatus()
	// HandleCopyEnd is called when the copy is complete and durable.
	HandleCopyEnd()
	// HandleRepair is called when puts have replaced the rows of keyRange.
	HandleRepair(keyRange keys.Range, puts partition.Batch)
}

// ReplicaStatus is the state of a Replica in the protocol.
type ReplicaStatus struct {
	ID                                    id.Replica
	Promised                              id.ConfigurationNumber
	Commit                                id.Index
	IsTombstone, IsQuarantined, IsStopped bool
	// IsLogDurable is false from Data.Reset until the new log is in the WAL, of which the store must not get ahead.
	IsLogDurable bool
}

// CanAnswerAs reports whether the replica that received a request before a load may still send messages.
func (s ReplicaStatus) CanAnswerAs(replicaID id.Replica) bool {
	return s.ID == replicaID && !s.IsTombstone && !s.IsQuarantined && !s.IsStopped
}

// Data is the applied data of one replica: its progress record, and the key ranges that it lacks. Only Data writes the
// replica's rows to the store.
type Data struct {
	Damage   Damage
	Source   Source
	Scrubber Scrubber

	host    *Host
	replica Replica
	// log is only read.
	log       *entrylog.Log
	partition id.Partition
	keyRange  keys.Range
	ownArea   keys.OwnArea
	progress  wire.Progress
	copy      *copyState
	// fetcher is nil if there is no missing range that it could fetch.
	fetcher *rangeFetcher
	// checkpointedIndex is at most the applied index at any time since Host.BeginCheckpoint.
	checkpointedIndex id.Index
	// estimatedBytes is the size of the data when it was last estimated.
	estimatedBytes uint64
}

// Initialize binds d, which must not move afterwards, to a replica and its log.
func (d *Data) Initialize(host *Host, replica Replica, partitionID id.Partition, log *entrylog.Log) {
	*d = Data{
		Damage: Damage{data: d}, Source: Source{data: d}, Scrubber: Scrubber{data: d},
		host: host, replica: replica, log: log, partition: partitionID,
	}
	d.updateKeyRange()
}

func (d *Data) updateKeyRange() {
	if table := d.log.GetBase().Configuration.GetTable(); table != nil {
		d.keyRange = keys.MakePartitionRange(d.partition, table.GetLayout())
		d.ownArea = keys.MakeOwnArea(d.partition, table.GetLayout())
	}
}

// Reset follows the replacement of the log. A copy or a deletion replaces the rows, unless the log starts at index 1.
func (d *Data) Reset(copyEpoch uint64) {
	d.updateKeyRange()
	d.progress = wire.Progress{CopyEpoch: copyEpoch, AppliedIndex: d.log.GetBase().Index}
	d.checkpointedIndex = 0
	d.copy = nil
	d.stopFetcher()
	d.Scrubber.index = 0
	d.Damage.forgetRanges()
}

// Drop deletes the rows and the progress record.
func (d *Data) Drop() { d.host.config.Store.Drop(d.partition, d.keyRange) }

// GetRange returns the partition's key range, which is empty until a log has named the table.
func (d *Data) GetRange() keys.Range { return d.keyRange }

// GetOwnArea returns the prefix of the partition's own records, once a log has named the table.
func (d *Data) GetOwnArea() keys.OwnArea { return d.ownArea }

// GetApplied returns the index of the last applied entry.
func (d *Data) GetApplied() id.Index { return id.Index(d.progress.AppliedIndex) }

// GetCheckpointedIndex returns the index up to which the running checkpoint makes the applied entries durable.
func (d *Data) GetCheckpointedIndex() id.Index { return d.checkpointedIndex }

// GetHorizon returns the bounds of the applied expiry entries.
func (d *Data) GetHorizon() partition.Horizon { return d.progress.ExpiryHorizon }

// ListActiveHolds forgets the log holds that have ended at age, and returns the others.
func (d *Data) ListActiveHolds(age id.Time) []*wire.LogHold {
	if len(d.progress.LogHolds) > 0 {
		d.progress.LogHolds = d.log.ListActiveHolds(d.progress.LogHolds, age)
	}
	return d.progress.LogHolds
}

// GetApplyLimit returns the highest index that may be applied: a copy's next chunk must not be older than the data.
func (d *Data) GetApplyLimit() id.Index {
	if d.copy == nil {
		return math.MaxUint64
	}
	if d.awaitsClone() {
		return d.GetApplied()
	}
	if attempt := d.fetcher.getAttempt(); attempt != nil && attempt.isCopy {
		return attempt.firstIndex
	}
	if d.copy.isRewound && len(d.progress.CopyCursor) > 0 {
		return d.copy.sourceIndex
	}
	return math.MaxUint64
}

// ApplyContent applies the next entry, after CheckCopiedEntry. It returns the mutations that readers must see.
func (d *Data) ApplyContent(content *entrylog.Content) partition.Batch {
	switch {
	case content.ExpiryBounds != nil:
		d.progress.ExpiryHorizon = d.GetHorizon().AddBounds(content.ExpiryBounds)
	case content.Hold != nil:
		d.progress.LogHolds = entrylog.AddHold(d.progress.LogHolds, content.Hold)
	case content.StartsTerm:
		d.fetcher.resetBackoff()
		// A forced recovery can continue a parent whose SPLIT entry it has lost.
		d.progress.IsRetired = d.progress.IsRetired && d.log.FindConfiguration(d.GetApplied()+1).GetSplit() != nil
		d.progress.Restoring = d.progress.Restoring && d.log.GetConfiguration().GetTable().GetSettings().GetRestoring()
	case content.Extent != nil && d.copy == nil && len(d.Damage.ranges) == 0:
		// A copy or a repair needs the mutations instead. No service reads while a table is restored.
		d.progress.AppliedIndex++
		d.progress.Restoring = true
		d.host.config.Store.InstallExtent(d.partition, content.Extent.Range, content.Extent.Data, d.getSavedProgress())
		return nil
	}
	batch := content.ListMutations()
	if len(d.Damage.ranges) > 0 {
		d.Damage.applyBatch(slices.Clone(batch))
	}
	d.Scrubber.applyBatch(batch)
	d.progress.AppliedIndex++
	d.host.config.Store.Apply(d.partition, batch, d.getSavedProgress())
	return batch
}

// FinishApplying installs a chunk, or ends a copy, that has waited for the applied entries.
func (d *Data) FinishApplying() {
	if d.awaitsClone() {
		d.requestClone()
	}
	d.fetcher.maybeInstallChunk()
	if d.copy != nil && !d.copy.isComplete && d.HasAllRows() && !d.isBehindCache() {
		d.copy.isComplete = true
		d.host.unflushedCopies = append(d.host.unflushedCopies, d.copy)
	}
}

func (d *Data) isBehindCache() bool { return d.GetApplied()+1 < d.log.GetFirstCachedIndex() }

// HandleTick runs the fetcher's timer.
func (d *Data) HandleTick() {
	if d.fetcher != nil {
		d.fetcher.handleTick()
	}
}

// HandleResponse returns false, and changes nothing, unless message answers a request of the fetcher.
func (d *Data) HandleResponse(from partition.Address, message *wire.PeerMessage) bool {
	isResponse := d.fetcher.isResponse(from, message)
	if isResponse {
		d.fetcher.handleResponse(message)
	}
	return isResponse
}

// HandleDisconnect ends the wait for a chunk from node.
func (d *Data) HandleDisconnect(node id.Node) {
	if attempt := d.fetcher.getAttempt(); attempt != nil && attempt.requestID != 0 && attempt.sources[0].Node == node {
		d.fetcher.delayRequest(0)
	}
}

// CancelRequests makes the fetcher ignore the chunks that it has asked for.
func (d *Data) CancelRequests() {
	if d.fetcher != nil {
		d.fetcher.endAttempt(0)
	}
}

// LoadSnapshot reads the rows of query, as they are at the present applied index.
// process runs outside the shard and finish inside it. The rows are arbitrary unless isIntact is true.
func (d *Data) LoadSnapshot(
	query *partition.Query, process func(*partition.Rows), finish func(rows *partition.Rows, isIntact bool),
) {
	d.host.config.PollDamage()
	// A repair during the load does not change the snapshot.
	damagedRanges := slices.Clone(d.Damage.ranges)
	d.loadStoredRows(query, process, func(rows *partition.Rows, isComplete bool) {
		_, wasDamaged := damagedRanges.FindOverlap(rows.Covered)
		_, isDamaged := d.Damage.ranges.FindOverlap(rows.Covered)
		finish(rows, isComplete && !wasDamaged && !isDamaged)
	})
}

// loadStoredRows is LoadSnapshot for a caller that judges the damage up to the last poll. isComplete is false after any later one.
func (d *Data) loadStoredRows(query *partition.Query, process func(*partition.Rows), finish func(rows *partition.Rows, isComplete bool)) {
	h := d.host
	damageSequence := h.damageSequence
	read := h.config.Store.GetCache(d.partition).BeginSnapshot(query)
	rows := &partition.Rows{}
	var isComplete bool
	h.environment.StartLoad(partition.FunctionLoad{
		Class: h.selectSnapshotClass(query.ByteLimit),
		OnRead: func() {
			isComplete = read.Execute(rows)
			process(rows)
		},
		OnFinish: func() {
			h.config.PollDamage()
			finish(rows, isComplete && h.damageSequence == damageSequence)
		},
	})
}

// GetEstimatedBytes returns the size of the data when it was last estimated.
func (d *Data) GetEstimatedBytes() uint64 { return d.estimatedBytes }

// LoadSizeEstimate updates GetEstimatedBytes, which takes disk reads, and then runs done.
func (d *Data) LoadSizeEstimate(done func()) {
	store := d.host.config.Store
	partitionID, keyRange := d.partition, d.keyRange
	var size uint64
	d.host.environment.StartLoad(partition.FunctionLoad{
		Class:  partition.LoadForeground,
		OnRead: func() { size = store.EstimateSize(partitionID, keyRange) },
		OnFinish: func() {
			d.estimatedBytes = size
			done()
		},
	})
}

// getSavedProgress returns the progress in the form that the store saves.
func (d *Data) getSavedProgress() *wire.Progress {
	if len(d.Damage.ranges) == 0 {
		return &d.progress
	}
	saved := proto.CloneOf(&d.progress)
	saved.DamagedRanges = wire.EncodeKeyRanges(d.Damage.ranges)
	saved.UnreadableRanges = wire.EncodeKeyRanges(d.Damage.unreadable)
	saved.ActualCopyCursor = saved.CopyCursor
	saved.CopyCursor = d.Damage.ranges[0].Start
	return saved
}
