package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// address names one replica of the partition.
type address struct {
	Peer
	replica id.Replica
}

func getAddress(member *wire.Member) address {
	return address{Peer{id.Node(member.GetNodeId()), id.Store(member.GetStoreId())}, id.Replica(member.GetReplicaId())}
}

// replica is a replica or a tombstone.
//
// Invariant: log base <= applied <= min(commit, durableIndex), and commit and durableIndex are at most the last index.
// The log caches every entry that is not applied.
type replica struct {
	host      *Host
	partition id.Partition
	keyRange  keys.Range

	// The durable state.
	id             id.Replica
	promised       id.ConfigurationNumber
	copyEpoch      uint64
	isTombstone    bool
	isTableDropped bool
	quarantine     *wire.Quarantine
	log            entrylog.Log
	progress       wire.Progress

	commit       id.Index
	durableIndex id.Index
	// stable bounds every truncation: a write quorum of consistent voters holds the entries up to it, so one of any
	// read quorum can become the primary without a copy.
	stable id.Index
	// retain bounds truncation while the WAL has room: every member holds the entries up to it.
	retain id.Index

	// statePosition is the start of the latest state record.
	statePosition id.Position
	// The ends of the latest records that changed the promise, that replaced the log, and of any kind.
	promiseEnd, resetEnd, writtenEnd id.Position
	// pendingResponse waits until pendingResponseEnd is durable.
	pendingResponse    *wire.ReplicaResponse
	pendingResponseEnd id.Position
	needsDrop          bool

	// promotable is the number of the Seal that raised promised in this process, until a Promote consumes it.
	promotable id.ConfigurationNumber
	// releasedQuarantine is a quarantine without evidence that the admission has suspended. It stays in the state records
	// until the log continues.
	releasedQuarantine *wire.Quarantine
	suffix             suffixState
	// doubt is nil unless the replica is in doubt.
	doubt *doubt
	// needsAnnouncement is true from the admission after a clean stop until the next tick.
	needsAnnouncement bool
	// minimumNumber fences a replica that the admission did not list: a forced recovery may have abandoned it.
	minimumNumber id.ConfigurationNumber

	// The primary of promised, once it has sent a message, and the indexes known to match its log and reported to it.
	primaryAddress        address
	matched, acknowledged id.Index
	isProbed              bool
	// reportedSpareBytes is the SpareBytes of the latest acknowledgement to that primary.
	reportedSpareBytes uint64

	// At most one of fetch, primary and copy is set.
	fetch   *fetch
	primary *Primary
	copy    *copyState
	// fetcher is nil if the replica has no missing range that it could fetch.
	fetcher *rangeFetcher
	// prefetch is valid only if updatePrefetch returns true.
	prefetch *fetch

	// The loads that other replicas' requests have started.
	isLoadingFetch bool
	chunkLoadCount int
	scrubLoads     scrubLoads
	// estimatedBytes is the size of the data when it was last estimated.
	estimatedBytes uint64

	damage     damageState
	checkpoint checkpointState

	isDirty, isUnsynced bool
	deadline            time.Duration
}

func (h *Host) addReplica(partitionID id.Partition) *replica {
	r := &replica{host: h, partition: partitionID, log: entrylog.MakeLog(&wire.LogBase{})}
	h.replicas[partitionID] = r
	return r
}

// isVacant reports whether r is a tombstone or has just been added.
func (r *replica) isVacant() bool { return r.isTombstone || r.id == 0 }

func (r *replica) getApplied() id.Index { return id.Index(r.progress.AppliedIndex) }

func (r *replica) getConfiguration() *wire.Configuration {
	return r.log.GetConfiguration()
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.dirty = append(r.host.dirty, r)
	}
}

// scheduleTick requests a tick no later than deadline.
func (r *replica) scheduleTick(deadline time.Duration) {
	h := r.host
	if r.deadline == 0 {
		h.scheduled = append(h.scheduled, r)
	} else if r.deadline <= deadline {
		return
	}
	r.deadline = deadline
	if h.deadline == 0 || deadline < h.deadline {
		h.deadline = deadline
	}
}

// scheduleMaintenance aligns the tick with those of all other replicas, so that they share a wake-up and packets.
func (r *replica) scheduleMaintenance() {
	r.scheduleTick(r.host.now.Truncate(maintenanceInterval) + maintenanceInterval)
}

func (r *replica) handleTick() {
	r.tickRestart()
	if r.fetcher != nil && !r.host.isStopped {
		r.fetcher.handleTick()
	}
	switch {
	case r.quarantine != nil:
	case r.primary != nil:
		r.primary.handleTick()
	case r.fetch != nil:
		r.tickFetch(r.fetch)
	case r.updatePrefetch():
		r.tickFetch(r.prefetch)
	}
}

// makeMessage returns the Host's scratch message, addressed to another replica.
func (r *replica) makeMessage(messageType wire.PeerMessageType, to address, number id.ConfigurationNumber) *wire.PeerMessage {
	r.host.message = wire.PeerMessage{
		Type: messageType, Partition: uint64(r.partition), Number: uint64(number),
		FromReplica: uint64(r.id), ToReplica: uint64(to.replica), ToStore: uint64(to.Store),
		ClusterVersion: r.host.environment.GetClusterVersion().EncodeField(),
	}
	return &r.host.message
}

func (r *replica) sendMessage(to address, message *wire.PeerMessage) {
	r.host.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT, message)
}

func (r *replica) writeRecord(entry *wire.Entry, state *wire.ReplicaState, clearLog bool, rewriteLastIndex id.Index) id.Position {
	h := r.host
	record := &h.record
	record.Partition = uint64(r.partition)
	record.CommitIndex = uint64(r.commit)
	record.StableIndex = 0
	if h.environment.GetClusterVersion() >= id.ClusterVersion4 {
		record.StableIndex = uint64(r.stable)
	}
	record.Entry = entry
	record.State = state
	record.ClearLog = clearLog
	record.RewriteLastIndex = uint64(rewriteLastIndex)
	h.stampRecord(record)
	start, end := h.environment.AppendRecord(record)
	r.writtenEnd = end
	if !r.isUnsynced {
		r.isUnsynced = true
		h.unsynced = append(h.unsynced, r)
	}
	return start
}

func (r *replica) writeState(clearLog bool) {
	r.statePosition = r.writeRecord(nil, &wire.ReplicaState{
		ReplicaId: uint64(r.id), Promised: uint64(r.promised), Base: r.log.GetBase(), CopyEpoch: r.copyEpoch,
		Tombstone: r.isTombstone, TableDropped: r.isTableDropped, Quarantine: cmp.Or(r.quarantine, r.releasedQuarantine),
	}, clearLog, 0)
}

// raisePromise rejects every lower number from now on. Nothing is acknowledged until the promise is durable.
func (r *replica) raisePromise(number id.ConfigurationNumber) {
	r.leaveTerm()
	r.promised = number
	r.writeState(false)
	r.promiseEnd = r.writtenEnd
}

// leaveTerm discards the volatile state that belongs to the promised number.
func (r *replica) leaveTerm() {
	if r.primary != nil {
		r.primary.stopServing()
	}
	r.fetch = nil
	r.prefetch = nil
	r.promotable = 0
	r.pendingResponse = nil
	r.primaryAddress = address{}
	r.matched = 0
	r.acknowledged = 0
	r.isProbed = false
	r.reportedSpareBytes = 0
	if r.doubt != nil {
		r.doubt.index = 0
	}
}

// replaceLog starts a new life of the replica or its tombstone at base. The caller has set the other durable fields.
func (r *replica) replaceLog(base *wire.LogBase) {
	r.log.Reset(&r.host.entryCache, base)
	r.updateKeyRange()
	index := r.log.GetBaseIndex()
	r.commit = index
	r.durableIndex = index
	r.stable = index
	r.retain = 0
	r.progress = wire.Progress{CopyEpoch: r.copyEpoch, AppliedIndex: base.Index}
	r.copy = nil
	r.stopFetcher()
	r.checkpoint = checkpointState{}
	r.releasedQuarantine = nil
	r.forgetDamage()
	r.writeState(true)
	r.promiseEnd = r.writtenEnd
	r.resetEnd = r.writtenEnd
}

func (r *replica) updateKeyRange() {
	if table := r.log.GetBase().Configuration.GetTable(); table != nil {
		r.keyRange = keys.MakePartitionRange(r.partition, table.PartitionCount)
	}
}

func (r *replica) appendEntry(source *wire.Entry) {
	entry := r.host.entryCache.CopyEntry(source)
	if r.releasedQuarantine != nil {
		r.releasedQuarantine = nil
		r.writeState(false)
	}
	r.log.AppendEntry(&r.host.entryCache, entry, r.writeRecord(entry, nil, false, 0), r.host.now)
}

// mergeEntries appends entries of a log that matches this one up to their predecessor, and truncates a conflict.
// The caller has checked conflictsWithMessage.
func (r *replica) mergeEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		index := id.Index(entry.Index)
		if index <= r.log.GetBaseIndex() || r.log.ContainsEntry(id.ConfigurationNumber(entry.Number), index) {
			continue
		}
		if index <= r.commit {
			panic(fmt.Sprintf("partition %v: entry (%v, %d) conflicts with a committed entry", r.partition, id.ConfigurationNumber(entry.Number), index))
		}
		if index <= r.log.GetLastIndex() {
			r.log.RemoveFrom(&r.host.entryCache, index)
			r.durableIndex = min(r.durableIndex, index-1)
		}
		r.appendEntry(entry)
	}
}

func (r *replica) handleDurable() {
	h := r.host
	for r.durableIndex < r.log.GetLastIndex() && r.log.GetPosition(r.durableIndex+1) < h.durable {
		r.durableIndex++
	}
	if r.needsDrop && r.resetEnd <= h.durable {
		r.needsDrop = false
		h.config.Store.Drop(r.partition, r.keyRange)
	}
	r.resolveDoubt()
	r.sendPendingResponse()
	if r.primary != nil {
		r.primary.advanceCommit()
	} else {
		r.markDirty()
		r.applyCommitted()
	}
}

// applyCommitted applies the entries that are committed and locally durable, so that after a crash the store is never
// ahead of the log.
func (r *replica) applyCommitted() {
	h := r.host
	if r.resetEnd > h.durable {
		return
	}
	limit := min(r.commit, r.durableIndex)
	if attempt := r.fetcher.getAttempt(); attempt != nil && attempt.isCopy {
		limit = min(limit, attempt.firstIndex)
	}
	for prefetched := id.Index(0); r.getApplied() < limit; {
		if r.getApplied() >= prefetched {
			prefetched = r.prefetchEntries(r.getApplied()+1, limit)
		}
		r.applyEntry(r.log.GetCachedEntry(r.getApplied() + 1))
	}
	r.fetcher.maybeInstallChunk()
	if r.primary == nil {
		r.log.EvictThrough(&r.host.entryCache, r.getApplied())
	}
	if r.copy != nil && !r.copy.isComplete && r.hasAllData() {
		r.copy.isComplete = true
		h.completeCopies = append(h.completeCopies, r.copy)
	}
}

func (r *replica) applyEntry(entry *wire.Entry) {
	r.checkCopiedEntry(entry)
	content := entrylog.MustDecode(entry)
	switch {
	case content.Scrub != nil:
		r.scrubRange(id.Index(entry.Index), content.Scrub)
	case content.ExpiryBound != nil:
		r.applyExpiry(*content.ExpiryBound)
	case content.Hold != nil:
		r.progress.LogHolds = entrylog.AddHold(r.progress.LogHolds, content.Hold)
	case content.Extent != nil:
		if r.installExtentEntry(entry, content.Extent) {
			return
		}
	case content.StartsTerm:
		r.fetcher.resetBackoff()
		r.progress.Restoring = r.progress.Restoring && r.getConfiguration().GetTable().GetSettings().GetRestoring()
	}
	batch := content.ListMutations()
	if len(r.damage.ranges) > 0 {
		r.applyToDamage(slices.Clone(batch))
	}
	r.applyToScrubCursor(batch)
	r.progress.AppliedIndex++
	r.host.config.Store.Apply(r.partition, batch, r.getSavedProgress())
	if r.primary != nil {
		r.primary.loader.ApplyBatch(batch)
		r.primary.handleApplied(entry)
	}
}
