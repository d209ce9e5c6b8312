package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Two things may cost a partition committed entries: a forced recovery, and a rollback of entries without a witness, if the
// operator has removed their holders, or it has left no local evidence and they are silent for 20 s.
// The oracle then starts a new true history at that promotion, and requires that the copies of the old one
// stay intact until the operator deletes or uses them.
var _ = registerFamily(family{name: "fork", setUp: setUpForkChecks})

const (
	// minHolderWait is the manager's wait for a holder, less a tolerance for the rate of its clock.
	minHolderWait = 2900 * time.Millisecond
	// minRestartWait is the same for an unproven restart.
	minRestartWait     = 19300 * time.Millisecond
	forkSampleInterval = 50 * time.Millisecond
	// deposalTimeout after the final heal allows for one heartbeat and one inventory. The final reads can end sooner.
	deposalTimeout = 2 * time.Second
)

// forkHistory is the part of a partitionRecord that concerns permitted losses.
type forkHistory struct {
	// firstNumber is the number of the latest promotion that was permitted to lose entries, or 0.
	firstNumber   id.ConfigurationNumber
	recoveryCount uint32
	// isRecoveryRequested means that the operator has confirmed a forced recovery.
	isRecoveryRequested bool
	// staleTime is the latest time at which a primary below firstNumber may have served.
	staleTime time.Duration
	// earlierHashes holds the batch hashes of the entries below firstNumber, of all histories.
	earlierHashes map[entryID]uint64
	// lateLoss is the latest promotion that has lost no committed entry yet, but may still do so, or nil.
	lateLoss *lateLoss
}

// lateLoss is a promotion without entries that a voter acknowledged before its rollback. That acknowledgement can still
// be in flight to a silent primary, which then commits them.
type lateLoss struct {
	number id.ConfigurationNumber
	// source is the last entry of the promoted log, and lastIndex that of the voter before its rollback.
	source       entryID
	lastIndex    id.Index
	silentVoters []*wire.Member
}

// permitsQuarantine reports whether a rollback has cost committed entries, or the operator has forced a recovery.
func (h *forkHistory) permitsQuarantine() bool { return h.firstNumber != 0 || h.isRecoveryRequested }

type entryID struct {
	number id.ConfigurationNumber
	index  id.Index
}

// protectedCopy is a replica that only the operator may delete.
type protectedCopy struct {
	// lost is a committed write that the replica holds and the partition has lost. It is zero for a replica that is
	// protected only because a forced recovery has abandoned it.
	lost entryID
	// lostWrites holds all such writes after a failover, whose copy may go once they are in suffix files.
	lostWrites []entryID
	replica    id.Replica
}

type savedWrites struct {
	deletion
	entries []entryID
}

type forkOracle struct {
	world     *world
	protected map[copyKey]protectedCopy
	// saved holds the lost writes that have left the log of a copy, and must remain in its node's suffix files.
	saved []savedWrites
	// isSampling is true from the first rollback with stale marks or forced recovery on.
	isSampling bool
	// heartbeatTimes holds the latest time at which each leader has handled a heartbeat of each admitted store.
	heartbeatTimes map[heartbeatPath]time.Duration
	// lastHeartbeatTimes holds the same for any leader. It omits the times with two leaders, of which one is deposed.
	lastHeartbeatTimes map[id.Store]time.Duration
	// firstSeals holds each partition's first SEAL since its latest finalization.
	firstSeals map[id.Partition]firstSeal
	// isWrittenWithWitness records, in a cluster that began before version 6, whether each entry's primary had heard of that version.
	isWrittenWithWitness map[loggedEntry]bool
	// sender is the member whose command the oracle observes.
	sender *managerMachine
}

type heartbeatPath struct {
	leader *managerMachine
	store  id.Store
}

type firstSeal struct {
	number uint64
	time   time.Duration
}

func setUpForkChecks(w *world) {
	o := getState[forkOracle](w)
	*o = forkOracle{world: w, protected: map[copyKey]protectedCopy{}, heartbeatTimes: map[heartbeatPath]time.Duration{},
		lastHeartbeatTimes: map[id.Store]time.Duration{}, firstSeals: map[id.Partition]firstSeal{},
		isWrittenWithWitness: map[loggedEntry]bool{}}
	w.hooks.onRecord.subscribe(o.observeRecord)
	w.hooks.onRecord.subscribe(o.recordWitnessUse)
	w.hooks.onNodeStart.subscribe(func(n *node) {
		if rollback := w.oracle.getStore(n.storeID).rollback; rollback != nil {
			rollback.observeStart()
		}
	})
	w.hooks.onDeletion.subscribe(func(deleted deletion) { o.checkChange(deleted, "deletes") })
	var healTime time.Duration
	w.hooks.onFinalHeal.subscribe(func(*world) { healTime = w.now })
	w.hooks.onFinalCheck.subscribe(func(*world) {
		o.checkSavedWrites()
		for _, record := range w.oracle.allPartitions {
			w.runUntil(healTime+deposalTimeout-w.now, func() bool { return o.findStalePrimary(record) == nil })
			if stale := o.findStalePrimary(record); stale != nil {
				w.reportViolation("stale primary: %s still serves an abandoned history of partition %v in the healed cluster", stale.name, record.id)
			}
		}
	})
}

// startSampling precedes the first rollback or forced recovery.
func (o *forkOracle) startSampling() {
	if !o.isSampling {
		o.isSampling = true
		o.sampleWorld()
	}
}

func (o *forkOracle) sampleWorld() {
	w := o.world
	w.runAfter(forkSampleInterval, o.sampleWorld)
	for _, record := range w.oracle.allPartitions {
		if o.findStalePrimary(record) != nil {
			record.forks.staleTime = w.now + forkSampleInterval
		}
	}
}

// findStalePrimary returns a node that runs a primary of an earlier history together with a quorum of its replicas.
func (o *forkOracle) findStalePrimary(record *partitionRecord) *node {
	quarantined := getState[quarantineOracle](o.world).quarantined
	for _, n := range o.world.nodes {
		if record.forks.firstNumber == 0 || !n.isActive {
			continue
		}
		primary, _ := n.core.FindShard(record.id).FindPrimary(record.id)
		if primary != nil && primary.GetNumber() < record.forks.firstNumber && hasMajority(primary.GetConfiguration().NewVoters, func(member *wire.Member) bool {
			store := o.world.oracle.getStore(id.Store(member.StoreId))
			promised := findDurableValue(store.getReplica(record.id).promises, store.durable)
			// A store with undetected damage still acknowledges.
			isPresent := o.world.nodesByID[id.Node(member.NodeId)].storeID == id.Store(member.StoreId)
			return isPresent && id.ConfigurationNumber(promised) <= primary.GetNumber() && !quarantined[copyKey{id.Store(member.StoreId), record.id}]
		}) {
			return n
		}
	}
	return nil
}

// permitLoss starts a new history if the world justifies that a promotion lacks committed entries.
func (o *forkOracle) permitLoss(record *partitionRecord, command *wire.ReplicaCommand, isLossy bool) (isPermitted bool) {
	o.releaseRestored(record, command)
	recoveryCount := command.Configuration.RecoveryCount
	isRecovery := record.forks.isRecoveryRequested && recoveryCount != record.forks.recoveryCount &&
		(recoveryCount > record.forks.recoveryCount || o.areHoldersSilent(record))
	isRollback := isLossy && slices.ContainsFunc(command.Configuration.OldVoters, func(member *wire.Member) bool {
		return o.world.oracle.getStore(id.Store(member.StoreId)).rolledBackIndexes != nil
	})
	if !isLossy {
		o.recordLateLoss(record, command)
	}
	if id.ConfigurationNumber(command.Number) < record.forks.firstNumber || !isRecovery && (!isRollback || !o.permitsRollbackLoss(record, command)) {
		return false
	}
	if isRecovery {
		o.world.counters["path: forced recovery promoted"]++
	} else {
		o.world.counters["path: entries lost to a rollback with silent holders"]++
	}
	o.protectCopies(record, command, isRecovery)
	o.startHistory(record, id.ConfigurationNumber(command.Number))
	record.forks.recoveryCount = recoveryCount
	record.entries = map[id.Index]committedEntry{}
	record.lastIndex = 0
	return true
}

func (o *forkOracle) startHistory(record *partitionRecord, firstNumber id.ConfigurationNumber) {
	o.world.writeTrace("partition %v starts a new history at %v", record.id, firstNumber)
	o.world.historyOracle.recordLoss()
	if record.forks.earlierHashes == nil {
		record.forks.earlierHashes = map[entryID]uint64{}
	}
	for index, entry := range record.entries {
		record.forks.earlierHashes[entryID{entry.number, index}] = entry.batchHash
	}
	record.forks.firstNumber = firstNumber
	record.forks.staleTime = o.world.now + forkSampleInterval
	record.forks.lateLoss = nil
}

func (o *forkOracle) recordLateLoss(record *partitionRecord, command *wire.ReplicaCommand) {
	loss := &lateLoss{
		number: id.ConfigurationNumber(command.Number), source: entryID{id.ConfigurationNumber(command.LastNumber), id.Index(command.LastIndex)},
	}
	for _, member := range command.Configuration.OldVoters {
		loss.lastIndex = max(loss.lastIndex, o.world.oracle.getStore(id.Store(member.StoreId)).rolledBackIndexes[record.id])
		if o.hasWaitedFor(record, member) {
			loss.silentVoters = append(loss.silentVoters, &wire.Member{StoreId: member.StoreId})
		}
	}
	// A deposed leader can still send the promotion of an earlier number.
	if loss.lastIndex > loss.source.index && command.Number > record.current.GetNumber() && o.hasRestartWaitEnded(record) {
		record.forks.lateLoss = loss
	}
}

// permitLateLoss starts a new history if n applies an entry that the partition's lateLoss has left out.
func (o *forkOracle) permitLateLoss(n *node, record *partitionRecord, entry entryID, isWrite bool) {
	loss := record.forks.lateLoss
	if loss == nil || entry.number != loss.source.number || entry.index <= loss.source.index || entry.index > loss.lastIndex ||
		record.entries[entry.index].number == entry.number || !listsStore(loss.silentVoters, n.storeID) {
		return
	}
	o.world.counters["path: entry committed after its loss to a rollback"]++
	o.startHistory(record, loss.number)
	if key := (copyKey{n.storeID, record.id}); isWrite {
		o.protected[key] = protectedCopy{lost: entry, lostWrites: []entryID{entry}, replica: getState[deletionOracle](o.world).copies[key].replica}
	}
}

// observeHeartbeat follows the delivery of heartbeat, which may be nil, to receiver.
func (o *forkOracle) observeHeartbeat(receiver *managerMachine, heartbeat *wire.Heartbeat) {
	if heartbeat != nil && receiver.member.IsLeader() &&
		receiver.member.GetState().GetIncarnation(id.Node(heartbeat.NodeId)) == heartbeat.Incarnation {
		o.world.nodesByID[id.Node(heartbeat.NodeId)].recordedGeneration = receiver.member.GetState().Identity.Generation
		o.heartbeatTimes[heartbeatPath{receiver, id.Store(heartbeat.StoreId)}] = o.world.now
		if !slices.ContainsFunc(o.world.managers, func(m *managerMachine) bool { return m != receiver && m.member != nil && m.member.IsLeader() }) {
			o.lastHeartbeatTimes[id.Store(heartbeat.StoreId)] = o.world.now
		}
	}
}

// observeCommand precedes oracle.observeCommand.
func (o *forkOracle) observeCommand(sender *managerMachine, command *wire.ReplicaCommand) {
	o.sender = sender
	partitionID := id.Partition(command.Partition)
	seal, isSealed := o.firstSeals[partitionID]
	if command.Type == wire.CommandType_COMMAND_TYPE_SEAL && !isSealed {
		o.firstSeals[partitionID] = firstSeal{command.Number, o.world.now}
	} else if command.Type == wire.CommandType_COMMAND_TYPE_FINALIZE && command.Number >= seal.number {
		delete(o.firstSeals, partitionID)
	}
}

// areHoldersSilent reports whether the manager has waited for every voter with the last committed entry, from that voter's
// last heartbeat or from the first SEAL, whichever was earlier, and until the end of a rolled-back voter's restart wait.
func (o *forkOracle) areHoldersSilent(record *partitionRecord) bool {
	w := o.world
	lastEntry := entryID{record.entries[record.lastIndex].number, record.lastIndex}
	return !slices.ContainsFunc(record.current.GetNewVoters(), func(member *wire.Member) bool {
		isHolder := o.holdsEntry(w.nodesByID[id.Node(member.NodeId)], member, record, lastEntry)
		return isHolder && (!o.hasRestartWaitEnded(record) || !o.hasWaitedFor(record, member))
	})
}

func (o *forkOracle) recordWitnessUse(event recordEvent) {
	entry := event.record.Entry
	if entry == nil || o.world.creationVersion == 0 {
		return
	}
	key := loggedEntry{id.Partition(event.record.Partition), entryID{id.ConfigurationNumber(entry.Number), id.Index(entry.Index)}}
	if _, isKnown := o.isWrittenWithWitness[key]; !isKnown {
		o.isWrittenWithWitness[key] = event.node.clusterVersion >= id.ClusterVersion6
	}
}

// mayLackMarks reports whether the sender of promotion may lack the marks of the partition's last committed entry. A finalization
// or a rebuild excuses no entry that follows it.
func (o *forkOracle) mayLackMarks(record *partitionRecord, promotion *wire.ReplicaCommand) bool {
	last := entryID{record.entries[record.lastIndex].number, record.lastIndex}
	return o.world.injector.hasLostMarks || last.number.GetGeneration() < id.ConfigurationNumber(promotion.Number).GetGeneration() ||
		o.world.creationVersion != 0 && !o.isWrittenWithWitness[loggedEntry{record.id, last}]
}

func (o *forkOracle) permitsRollbackLoss(record *partitionRecord, promotion *wire.ReplicaCommand) bool {
	isRemoved := func(member *wire.Member) bool { return o.world.nodesByID[id.Node(member.NodeId)].mayBeRemoved }
	return o.world.mayLackWitness() && o.mayLackMarks(record, promotion) && o.areHoldersSilent(record) &&
		(o.hasRestartWaitEnded(record) || slices.ContainsFunc(slices.Concat(record.listVoterSets()...), isRemoved))
}

func (o *forkOracle) hasRestartWaitEnded(record *partitionRecord) bool {
	return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return o.world.oracle.getStore(id.Store(member.StoreId)).rollback.permitsLoss()
	})
}

func (o *forkOracle) hasWaitedFor(record *partitionRecord, member *wire.Member) bool {
	store := id.Store(member.StoreId)
	heartbeatTime := max(o.heartbeatTimes[heartbeatPath{o.sender, store}], o.lastHeartbeatTimes[store])
	waitStart := min(heartbeatTime, o.firstSeals[record.id].time)
	return o.world.now >= waitStart+minHolderWait
}

func (o *forkOracle) holdsEntry(n *node, member *wire.Member, record *partitionRecord, entry entryID) bool {
	store := o.world.oracle.getStore(n.storeID)
	held := getState[deletionOracle](o.world).copies[copyKey{n.storeID, record.id}]
	return id.Store(member.StoreId) == n.storeID && !store.isDamaged && held != nil && !held.isTombstone && entry.index != 0 &&
		id.ConfigurationNumber(findDurableValue(store.getReplica(record.id).entries[entry.index], store.durable)) == entry.number
}

func (o *forkOracle) protectCopies(record *partitionRecord, command *wire.ReplicaCommand, isRecovery bool) {
	for _, member := range record.current.GetNewVoters() {
		n := o.world.nodesByID[id.Node(member.NodeId)]
		key := copyKey{id.Store(member.StoreId), record.id}
		if held := getState[deletionOracle](o.world).copies[key]; held == nil || held.isTombstone || held.replica != id.Replica(member.ReplicaId) {
			continue
		}
		protection := protectedCopy{replica: id.Replica(member.ReplicaId)}
		// The source of a recovery may have returned to the start of a gap. It must have saved the log after that gap.
		skippedIndex := id.Index(0)
		if isRecovery && member.StoreId == command.Source.StoreId {
			skippedIndex = o.world.oracle.getStore(key.store).getReplica(record.id).abandonedBase
		}
		for index := record.lastIndex; record.entries[index].number != 0 && index > skippedIndex; index-- {
			entry := entryID{record.entries[index].number, index}
			isLost := uint64(entry.number) > command.LastNumber || uint64(entry.number) == command.LastNumber && uint64(index) > command.LastIndex
			if isLost && record.entries[index].isWrite && o.holdsEntry(n, member, record, entry) {
				protection.lost = cmp.Or(protection.lost, entry)
				if !isRecovery || skippedIndex != 0 {
					protection.lostWrites = append(protection.lostWrites, entry)
				}
			}
		}
		isLatest := listsStore(record.configurations[len(record.configurations)-1].NewVoters, key.store)
		if protection.lost.index != 0 || isRecovery && isLatest && !listsStore(command.Configuration.NewVoters, key.store) {
			o.protected[key] = protection
		}
	}
}

// releaseRestored ends the protection of the copies whose entries a promotion brings back.
func (o *forkOracle) releaseRestored(record *partitionRecord, command *wire.ReplicaCommand) {
	sourceKey := copyKey{id.Store(command.Source.StoreId), record.id}
	source := o.world.oracle.getStore(sourceKey.store).getReplica(record.id)
	for key, protection := range o.protected {
		values := source.entries[protection.lost.index]
		isRestored := protection.lost.index != 0 && len(values) > 0 && id.ConfigurationNumber(values[len(values)-1].value) == protection.lost.number
		isVoter := protection.lost.index == 0 && listsStore(command.Configuration.NewVoters, key.store)
		// A manager rebuild can forget the recovery that has completed a split. The children then keep the split's voters.
		isVoterOfChild := isVoter && record.parent != nil && key.partition == record.parent.id && listsStore(record.origin.GetVoters(), key.store)
		if key.partition == record.id && (key == sourceKey || isRestored || isVoter) || isVoterOfChild {
			delete(o.protected, key)
		}
	}
}

func (o *forkOracle) observeRecord(event recordEvent) {
	changed := deletion{event.node, event.node.storeID, id.Partition(event.record.Partition)}
	lost := o.protected[copyKey{changed.store, changed.partition}].lost
	entry := event.record.Entry
	switch {
	case event.record.ClearLog && lost.index != 0:
		o.checkChange(changed, "replaces the log of")
	case entry != nil && lost.index != 0 && id.ConfigurationNumber(entry.Number) > lost.number && id.Index(entry.Index) <= lost.index:
		o.checkChange(changed, "overwrites an entry of")
	}
}

func (o *forkOracle) checkChange(changed deletion, verb string) {
	w := o.world
	key := copyKey{changed.store, changed.partition}
	protection, isProtected := o.protected[key]
	delete(o.protected, key)
	isCurrentAndDamaged := changed.store == changed.node.storeID && w.oracle.getStore(changed.store).isDamaged
	isUnsaved := func(entry entryID) bool { return !changed.node.hasSavedEntry(changed.partition, entry) }
	if len(protection.lostWrites) > 0 && !slices.ContainsFunc(protection.lostWrites, isUnsaved) {
		w.counters["path: lost write kept in a suffix"]++
		o.saved = append(o.saved, savedWrites{changed, protection.lostWrites})
		return
	}
	if isProtected && !isCurrentAndDamaged && w.oracle.isDefault(w.oracle.getPartition(changed.partition)) && !w.hooks.permitsDeletion.isAnyTrue(changed) {
		w.reportViolation("abandoned copy lost: %s %s replica %d of partition %v, whose lost committed write is (%v, %d)",
			changed.node.name, verb, protection.replica, changed.partition, protection.lost.number, protection.lost.index)
	}
}

// checkSavedWrites requires that only a fault of its disk has taken a suffix file with an acknowledged write.
func (o *forkOracle) checkSavedWrites() {
	w := o.world
	for _, saved := range o.saved {
		if saved.isQuarantined() || w.oracle.getStore(saved.store).isDamaged {
			continue
		}
		for _, entry := range saved.entries {
			if !saved.node.hasSavedEntry(saved.partition, entry) {
				w.reportViolation("abandoned copy lost: %s no longer has a suffix file with the committed write (%v, %d) of partition %v",
					saved.node.name, entry.number, entry.index, saved.partition)
			}
		}
	}
}

// checkEarlierEntry requires that all replicas apply the same batch for an entry that precedes the true history.
func (o *oracle) checkEarlierEntry(n *node, record *partitionRecord, entry entryID, batchHash uint64) {
	if known, isKnown := record.forks.earlierHashes[entry]; isKnown && known != batchHash && entry.number != 0 {
		o.world.reportViolation("replicas diverged: %s applied another batch for entry (%v, %d) of partition %v", n.name, entry.number, entry.index, record.id)
	}
	record.forks.earlierHashes[entry] = batchHash
}
