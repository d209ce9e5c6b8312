package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// replica is a replica or a tombstone.
//
// Invariant: log base <= applied <= min(commit, durableIndex), and commit and durableIndex are at most the last index.
// The log caches every entry that is not applied. During a backfill, applied may precede both the cache and the base.
type replica struct {
	host      *Host
	partition id.Partition

	// The durable state.
	id             id.Replica
	promised       id.ConfigurationNumber
	copyEpoch      uint64
	isTableDropped bool
	// hasGap is true from a skip of entries until the data is consistent again.
	hasGap bool
	log    entrylog.Log
	data   transfer.Data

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
	responder                        responder
	needsDrop                        bool

	// promotable is the number of the Seal that raised promised in this process, until a Promote consumes it.
	promotable id.ConfigurationNumber
	history    historyGuard
	restart    restartState

	secondary secondary

	// role tells which of fetch, primary and quarantine is set. Only setRole changes it.
	role       role
	quarantine *wire.Quarantine
	fetch      *fetch
	primary    *Primary
	// prefetch is valid only if updatePrefetch returns true.
	prefetch *fetch

	logSource logSource
	backfill  backfill
	cloneWait cloneWait

	checkpoint checkpointState

	isDirty, isUnsynced bool
	deadline            time.Duration
}

func (h *Host) newReplica(partitionID id.Partition, log entrylog.Log) *replica {
	r := &replica{host: h, partition: partitionID, log: log}
	r.secondary.replica, r.history.replica, r.logSource.replica, r.responder.replica = r, r, r, r
	r.restart.replica, r.backfill.replica, r.cloneWait.replica = r, r, r
	r.data.Initialize(h.transfers, dataOwner{r}, partitionID, &r.log)
	return r
}

func (h *Host) addReplica(partitionID id.Partition) *replica {
	r := h.newReplica(partitionID, entrylog.MakeLog(&wire.LogBase{}))
	h.replicas[partitionID] = r
	return r
}

func (r *replica) getApplied() id.Index { return r.data.GetApplied() }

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
	r.restart.handleTick()
	r.responder.handleTick()
	if !r.host.isStopped {
		r.data.HandleTick()
		r.cloneWait.continueWait()
	}
	switch {
	case r.role == roleQuarantined:
	case r.role == rolePrimary:
		r.primary.handleTick()
	case r.backfill.isNeeded():
		r.backfill.requestEntries()
	case r.role == rolePromoted:
		r.fetch.handleTick()
	case r.updatePrefetch():
		r.prefetch.handleTick()
	}
}

// makeMessage returns the Host's scratch message, addressed to another replica.
func (r *replica) makeMessage(
	messageType wire.PeerMessageType, to partition.Address, number id.ConfigurationNumber,
) *wire.PeerMessage {
	r.host.message = wire.PeerMessage{
		Type: messageType, Partition: uint64(r.partition), Number: uint64(number),
		FromReplica: uint64(r.id), ToReplica: uint64(to.Replica), ToStore: uint64(to.Store),
		ClusterVersion: uint32(r.host.environment.GetClusterVersion()),
	}
	if carriesAdmissionNumber(messageType) {
		r.host.message.AdmissionNumber = r.host.admissionNumber
	}
	return &r.host.message
}

func (r *replica) sendMessage(to partition.Address, message *wire.PeerMessage) {
	r.host.environment.Send(to.Node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT, message)
}

func (r *replica) writeRecord(entry *wire.Entry, state *wire.ReplicaState, clearLog bool, rewriteLastIndex id.Index) id.Position {
	h := r.host
	record := &h.record
	record.Partition = uint64(r.partition)
	record.CommitIndex = uint64(r.commit)
	record.StableIndex = uint64(r.stable)
	record.Entry = entry
	record.State = state
	record.ClearLog = clearLog
	record.RewriteLastIndex = uint64(rewriteLastIndex)
	h.clock.stampRecord(record)
	start, end := h.environment.AppendRecord(record)
	r.writtenEnd = end
	if !r.isUnsynced {
		r.isUnsynced = true
		h.unsynced = append(h.unsynced, r)
	}
	return start
}

func (r *replica) writeState(clearLog bool) {
	r.restart.savedDoubtLevel = r.restart.getStorableDoubtLevel()
	r.statePosition = r.writeRecord(nil, &wire.ReplicaState{
		ReplicaId: uint64(r.id), Promised: uint64(r.promised), Base: r.log.GetBase(), CopyEpoch: r.copyEpoch,
		HasGap:    r.hasGap,
		Tombstone: r.role == roleTombstone, TableDropped: r.isTableDropped,
		Quarantine: cmp.Or(r.quarantine, r.history.releasedQuarantine),
		DoubtLevel: r.restart.savedDoubtLevel, RestsOnCleanStop: r.restart.isCleanStopStorable(),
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
	if r.role == rolePrimary {
		r.primary.stopServing()
	}
	if r.role == rolePromoted {
		r.setRole(roleSecondary)
	}
	r.prefetch = nil
	r.promotable, r.cloneWait.number = 0, 0
	r.responder.pending, r.responder.nextRefusalTime = nil, 0
	r.secondary = secondary{replica: r}
	if r.restart.doubt != nil {
		r.restart.doubt.index = 0
	}
}

// replaceLog starts a new life of the replica or its tombstone at base. The caller has set the other durable fields.
func (r *replica) replaceLog(base *wire.LogBase) {
	r.restartLog(base, false)
	r.data.Reset(r.copyEpoch)
}

// restartLog discards all entries. Nothing is applied or acknowledged until that is durable.
func (r *replica) restartLog(base *wire.LogBase, hasGap bool) {
	r.hasGap = hasGap
	r.log.Reset(&r.host.entryCache, base)
	index := r.log.GetBaseIndex()
	r.commit = index
	r.durableIndex = index
	r.stable = index
	r.retain = 0
	r.checkpoint = checkpointState{}
	r.history.releasedQuarantine = nil
	r.writeState(true)
	r.promiseEnd = r.writtenEnd
	r.resetEnd = r.writtenEnd
}

func (r *replica) appendEntry(source *wire.Entry) {
	entry := r.host.entryCache.CopyEntry(source)
	if r.history.releasedQuarantine != nil {
		r.history.releasedQuarantine = nil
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
		r.data.Drop()
	}
	r.restart.resolveDoubt()
	r.responder.sendPendingResponse()
	r.fetch.handleDurable()
	if r.prefetch != nil && r.updatePrefetch() {
		r.prefetch.handleDurable()
	}
	if r.role == rolePrimary {
		r.primary.advanceCommit()
	} else {
		r.markDirty()
		r.applyCommitted()
	}
}

// applyCommitted applies the entries that are committed and locally durable, so that after a crash the store is never
// ahead of the log.
func (r *replica) applyCommitted() {
	if r.resetEnd > r.host.durable {
		return
	}
	limit := min(r.commit, r.durableIndex, r.data.GetApplyLimit())
	if r.backfill.isNeeded() {
		r.backfill.handleCommit()
		limit = 0
	}
	for prefetched := id.Index(0); r.getApplied() < limit; {
		if r.getApplied() >= prefetched {
			prefetched = r.prefetchEntries(r.getApplied()+1, limit)
		}
		r.applyEntry(r.log.GetCachedEntry(r.getApplied() + 1))
	}
	r.data.FinishApplying()
	if r.role != rolePrimary {
		r.log.EvictThrough(&r.host.entryCache, r.getApplied())
	}
}

func (r *replica) applyEntry(entry *wire.Entry) {
	r.data.CheckCopiedEntry(entry)
	content := entrylog.Content{Batch: entrylog.GetBatch(entry)}
	if content.Batch == nil {
		content = entrylog.MustDecode(entry)
	}
	if content.Scrub != nil {
		r.scrubRange(id.Index(entry.Index), content.Scrub)
	}
	batch := r.data.ApplyContent(&content)
	if p := r.primary; p != nil {
		if content.ExpiryBounds != nil {
			p.updateLoaderHorizon()
		}
		p.loader.ApplyBatch(batch)
		p.handleApplied(entry)
	}
}
