package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The damage family destroys parts of the applied data, at the moment at which package store salvages a table or
// quarantines its directory. In most runs every key stays intact on a majority of each voter set, so nothing may be
// lost. In the others a range may be lost: calls for it may then fail, but no answer may be wrong.
var _ = registerFamily(family{name: "damage", setUp: setUpDamage, faults: []fault{
	{"damaged block", 4, damageBlock},
	{"damaged progress record", 1, damageProgress},
	{"damaged MANIFEST", 1, damageManifest},
	{"needless discard of lost ranges", 1, requestNeedlessDiscard},
}})

type damageFaults struct {
	isUnguarded bool
	// exceeded holds the partitions whose damage was not confined to a minority.
	exceeded map[id.Partition]bool
	// allowsDivergence is set by a script that changes rows without telling the store.
	allowsDivergence bool
}

// voterQuery names a voter of a partition.
type voterQuery struct {
	member    *wire.Member
	partition id.Partition
}

func setUpDamage(w *world) {
	state := getState[damageFaults](w)
	state.exceeded = map[id.Partition]bool{}
	state.isUnguarded = w.isSelected("damage") && w.drawChance(0.15)
	setUpDiscards(w)
	w.hooks.lacksData.subscribe(func(query voterQuery) bool { return w.isVoterDamaged(query, keys.MakeFullRange()) })
	w.hooks.hasDamagedData.subscribe(func(query replicaQuery) bool {
		// A running node learns of damage when its shards ask the store.
		return query.node.data.isGarbled(query.partition, keys.MakeFullRange()) && !query.node.data.damage.isUnseen
	})
	w.hooks.isUnrecoverable.subscribe(func(record *partitionRecord) bool {
		return w.mayHaveLostRange(record.id) && w.hasIncompleteVoter(record)
	})
	w.hooks.isUnrecoverable.subscribe(w.hasLostLastCurrentCopy)
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		// The intact copy of a range may be outside the majority.
		record := query.partition
		_, wasDamaged := state.exceeded[record.id]
		return wasDamaged && w.findIntactVoter(record, keys.MakeFullRange(), w.omitUnreachableLogs(query)) == nil
	})
	w.hooks.delaysFinalReads.subscribe(func(*world) bool {
		return slices.ContainsFunc(w.oracle.partitions, func(record *partitionRecord) bool {
			return w.hasDamagedVoter(record) && !w.hooks.isUnrecoverable.isAnyTrue(record)
		})
	})
	w.hooks.onStoreWrite.subscribe(func(query replicaQuery) {
		if core := query.node.core; core != nil && core.GetDamageStatistics().Divergences > 0 && !state.allowsDivergence {
			w.reportViolation("replicas diverged: a scrub has condemned a range of %s", query.node.name)
		}
	})
}

// mayHaveLostRange reports whether the faults so far can have destroyed the last copy of a key.
func (w *world) mayHaveLostRange(partitionID id.Partition) bool {
	hasExceeded, wasDamaged := getState[damageFaults](w).exceeded[partitionID]
	// A forced recovery and a quarantine take intact copies out of the partition.
	hasSetAside := w.oracle.getPartition(partitionID).forks.isRecoveryRequested || getState[quarantineOracle](w).hasQuarantined[partitionID]
	return hasExceeded || wasDamaged && (hasSetAside || getState[excessFaults](w).isInjected || w.hasLostStoreBeyondRedundancy(partitionID))
}

// hasLostStoreBeyondRedundancy reports whether a fault that does not ask canLoseStore has left no intact majority.
func (w *world) hasLostStoreBeyondRedundancy(partitionID id.Partition) bool {
	isLost := func(member *wire.Member) bool { return w.oracle.getStore(id.Store(member.StoreId)).isDamaged }
	return slices.ContainsFunc(w.oracle.getPartition(partitionID).listVoterSets(), func(voters []*wire.Member) bool {
		// A voter that had fallen behind the retained log is no copy either, although it starts its rebuild only later.
		hasCompleteVoter := slices.ContainsFunc(voters, func(member *wire.Member) bool {
			return !isLost(member) && !w.isVoterCopying(voterQuery{member, partitionID})
		})
		return slices.ContainsFunc(voters, isLost) && (!hasCompleteVoter || !hasMajority(voters, func(member *wire.Member) bool {
			return !isLost(member) && !w.isVoterDamaged(voterQuery{member, partitionID}, keys.MakeFullRange())
		}))
	})
}

func (w *world) findStoreData(store id.Store) *memoryStore {
	for _, candidate := range w.nodes {
		if candidate.storeID == store {
			return candidate.data
		}
	}
	return nil
}

// listPossibleStates returns the states that a partition can have after a crash.
func (s *memoryStore) listPossibleStates(partitionID id.Partition) []storedPartition {
	states := []storedPartition{s.partitions[partitionID]}
	for _, call := range s.unflushed {
		if call.partition == partitionID {
			states = append(states, call.previous)
		}
	}
	return states
}

func (s *memoryStore) isGarbled(partitionID id.Partition, keyRange keys.Range) bool {
	_, found := s.partitions[partitionID].garbled.FindOverlap(keyRange)
	return found
}

// isVoterDamaged reports whether damage has taken a key of keyRange from the voter's disk, or from the source of its copy.
func (w *world) isVoterDamaged(query voterQuery, keyRange keys.Range) bool {
	data := w.findStoreData(id.Store(query.member.StoreId))
	if data == nil {
		return false
	}
	return data.damage.lost.Contains(keys.MakeProgressKey(query.partition)) ||
		slices.ContainsFunc(data.listPossibleStates(query.partition), func(state storedPartition) bool {
			_, isGarbled := state.garbled.FindOverlap(keyRange)
			_, isListed := wire.DecodeKeyRanges(state.progress.GetDamagedRanges()).FindOverlap(keyRange)
			return isGarbled || isListed
		}) || hasOverlap(data.damage.lost, keyRange.Intersect(w.findKeyRange(query.partition)))
}

func hasOverlap(ranges keys.RangeSet, keyRange keys.Range) bool {
	_, found := ranges.FindOverlap(keyRange)
	return found
}

// findKeyRange returns an empty range for a partition outside the default table.
func (w *world) findKeyRange(partitionID id.Partition) keys.Range {
	if !slices.Contains(w.oracle.partitions, w.oracle.getPartition(partitionID)) {
		return keys.Range{}
	}
	return keys.MakePartitionRange(partitionID, uint32(w.partitionCount))
}

// isVoterCopying reports whether the voter's disk lacks a complete copy, or is in no node.
func (w *world) isVoterCopying(query voterQuery) bool {
	data := w.findStoreData(id.Store(query.member.StoreId))
	if data == nil {
		return true
	}
	// A copy that has received no chunk yet shows only in the log.
	held := getState[deletionOracle](w).copies[copyKey{id.Store(query.member.StoreId), query.partition}]
	isReset := held != nil && held.copyEpoch != data.partitions[query.partition].progress.GetCopyEpoch()
	return isReset || slices.ContainsFunc(data.listPossibleStates(query.partition), func(state storedPartition) bool {
		cursor := state.progress.GetCopyCursor()
		if len(state.progress.GetDamagedRanges()) > 0 {
			cursor = state.progress.ActualCopyCursor
		}
		return len(cursor) > 0 || state.progress.GetAppliedIndex() < state.progress.GetCopyIndex()
	})
}

func (w *world) hasDamagedVoter(record *partitionRecord) bool {
	return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return w.isVoterDamaged(voterQuery{member, record.id}, keys.MakeFullRange())
	})
}

// findIntactVoter returns a node among machines that is in every voter set and has a complete replica in which keyRange
// is undamaged, or nil.
func (w *world) findIntactVoter(record *partitionRecord, keyRange keys.Range, machines []*machine) *node {
	sets := record.listVoterSets()
	for _, member := range slices.Concat(sets...) {
		n := w.nodesByID[id.Node(member.NodeId)]
		store := id.Store(member.StoreId)
		query := voterQuery{member, record.id}
		isVoter := !slices.ContainsFunc(sets, func(voters []*wire.Member) bool { return !listsStore(voters, store) })
		isUsable := !w.oracle.getStore(store).isDamaged && !getState[quarantineOracle](w).quarantined[copyKey{store, record.id}]
		if isVoter && isUsable && slices.Contains(machines, n.machine) && !w.isVoterCopying(query) && !w.isVoterDamaged(query, keyRange) {
			return n
		}
	}
	return nil
}

func (w *world) hasIncompleteVoter(record *partitionRecord) bool {
	return w.hasDamagedVoter(record) || slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return w.isVoterCopying(voterQuery{member, record.id})
	})
}

// canLoseRange reports whether keyRange stays intact on a majority of each voter set without the store of target.
func (w *world) canLoseRange(target *node, partitionID id.Partition, keyRange keys.Range) bool {
	record := w.oracle.getPartition(partitionID)
	isIntact := func(member *wire.Member) bool {
		query := voterQuery{member, partitionID}
		store := id.Store(member.StoreId)
		return store != target.storeID && !w.oracle.getStore(store).isDamaged && !w.isVoterCopying(query) && !w.isVoterDamaged(query, keyRange)
	}
	// A voter set can shrink around damage that the primary has not reported yet, and a learner becomes a voter.
	return record.isFinalized && w.oracle.canLoseStore(0) &&
		!slices.ContainsFunc(record.listVoterSets(), func(voters []*wire.Member) bool { return !hasMajority(voters, isIntact) })
}

// admitDamage reports whether the run may damage keyRange of the partitions on target, and records that it does.
func (w *world) admitDamage(target *node, keyRange keys.Range, partitions ...id.Partition) bool {
	state := getState[damageFaults](w)
	for _, partitionID := range partitions {
		if !w.canLoseRange(target, partitionID, keyRange) && (!state.isUnguarded || w.findKeyRange(partitionID).IsEmpty()) {
			return false
		}
	}
	for _, partitionID := range partitions {
		state.exceeded[partitionID] = state.exceeded[partitionID] || !w.canLoseRange(target, partitionID, keyRange)
	}
	return len(partitions) > 0
}

func (s *memoryStore) listPartitions() []id.Partition {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.partitions)), func(listed id.Partition) bool { return s.partitions[listed].progress == nil })
}

// chooseReplica returns a node and a partition of the default table of which it has data, or a nil node.
func (w *world) chooseReplica() (*node, id.Partition) {
	target := chooseValue(w.random, w.nodes...)
	partitions := slices.DeleteFunc(target.data.listPartitions(), func(listed id.Partition) bool { return w.findKeyRange(listed).IsEmpty() })
	if len(partitions) == 0 {
		return nil, 0
	}
	return target, chooseValue(w.random, partitions...)
}

func damageBlock(i *injector) bool {
	w := i.world
	target, partitionID := w.chooseReplica()
	if target == nil {
		return false
	}
	keyRange := w.findKeyRange(partitionID)
	bounds := [][]byte{keyRange.Start}
	for _, row := range target.data.rows.List(keyRange) {
		bounds = append(bounds, row.Key)
	}
	bounds = append(bounds, keyRange.End)
	first := w.random.IntN(len(bounds) - 1)
	keyRange = keys.Range{Start: bounds[first], End: bounds[min(first+1+w.random.IntN(chooseValue(w.random, 3, len(bounds))), len(bounds)-1)]}
	if !w.admitDamage(target, keyRange, partitionID) {
		return false
	}
	target.garbleRange(partitionID, keyRange)
	target.reportLoss(keyRange)
	return true
}

// garbleRange deletes the rows of keyRange and adds one that does not belong there, as an older table would.
func (n *node) garbleRange(partitionID id.Partition, keyRange keys.Range) {
	n.world.writeTrace("%s loses the range %v of partition %v", n.name, keyRange, partitionID)
	batch := makeRangeDeletion(keyRange)
	if rows := n.data.rows.List(keyRange); len(rows) > 1 {
		batch.Put(rows[0].Key, rows[1].Value)
	}
	n.data.overwriteDurably(partitionID, n.data.partitions[partitionID].progress, batch)
	n.data.markGarbled(partitionID, keyRange)
}

// overwriteDurably changes the disk behind the node's back. The store has flushed before it salvages a table.
func (s *memoryStore) overwriteDurably(partitionID id.Partition, progress *wire.Progress, batch partition.Batch) {
	s.writeBatches(partitionID, progress, batch)
	s.unflushed = slices.DeleteFunc(s.unflushed, func(call unflushedCall) bool { return call.partition == partitionID })
}

func (s *memoryStore) markGarbled(partitionID id.Partition, keyRange keys.Range) {
	stored := s.partitions[partitionID]
	stored.garbled = stored.garbled.Add(keyRange)
	s.partitions[partitionID] = stored
}

// reportLoss does what package store does after a salvage. The node's callback can be late.
func (n *node) reportLoss(keyRange keys.Range) {
	stored := &n.data.damage
	*stored = storedDamage{lost: stored.lost.Add(keyRange), hasRecord: true, hasQuarantine: true}
	if n.database == nil {
		return
	}
	stored.isUnseen = true
	n.database.damage.events = append(n.database.damage.events, keys.RangeSet{keyRange})
	n.process.runAfter(n.world.drawDelay(20*time.Millisecond), n.core.HandleDamage)
}

func damageProgress(i *injector) bool {
	w := i.world
	target, partitionID := w.chooseReplica()
	if target == nil || !w.admitDamage(target, keys.MakeFullRange(), partitionID) {
		return false
	}
	target.garbleProgress(partitionID, w.random.Uint64N(3))
	if w.drawChance(0.5) {
		i.killProcess(target.machine)
	}
	return true
}

// garbleProgress lets a record show through that is entryCount entries older, and knows of no copy and no damage.
func (n *node) garbleProgress(partitionID id.Partition, entryCount uint64) {
	n.world.writeTrace("%s loses the progress of partition %v", n.name, partitionID)
	progress := n.data.partitions[partitionID].progress
	n.data.overwriteDurably(partitionID, &wire.Progress{CopyEpoch: progress.CopyEpoch, AppliedIndex: max(progress.AppliedIndex, entryCount+1) - entryCount}, nil)
	n.reportLoss(keys.MakeKeyRange(keys.MakeProgressKey(partitionID)))
}

func damageManifest(i *injector) bool {
	target := chooseValue(i.world.random, i.world.nodes...)
	if !i.world.admitDamage(target, keys.MakeFullRange(), target.data.listPartitions()...) {
		return false
	}
	i.cutPower(target.machine)
	target.loseAllTables()
	return true
}

// loseAllTables requires a node that is not running.
func (n *node) loseAllTables() {
	w := n.world
	previous := n.data
	w.writeTrace("%s loses all its tables", n.name)
	n.data = newMemoryStore()
	n.data.lastSequence = previous.lastSequence
	for _, partitionID := range slices.Sorted(maps.Keys(previous.partitions)) {
		if stored := previous.partitions[partitionID]; stored.progress != nil || len(stored.garbled) > 0 {
			n.data.markGarbled(partitionID, w.findKeyRange(partitionID))
		}
	}
	n.reportLoss(keys.MakeFullRange())
}

// requestNeedlessDiscard relies on observeDiscard to refuse the loss of a range that a replica still has.
func requestNeedlessDiscard(i *injector) bool {
	i.world.requestDiscard(i.world.random.IntN(i.world.partitionCount))
	return true
}

// checkQuarantineDeletion requires that the durable data of the node's replicas no longer needs the quarantined files.
func (n *node) checkQuarantineDeletion() {
	for _, record := range n.world.oracle.partitions {
		held := getState[deletionOracle](n.world).copies[copyKey{n.storeID, record.id}]
		if held != nil && !held.isTombstone && slices.ContainsFunc(n.data.listPossibleStates(record.id), func(state storedPartition) bool { return len(state.garbled) > 0 }) {
			n.world.reportViolation("needed copy deleted: %s deletes its quarantined files, but partition %v is not repaired on its disk", n.name, record.id)
		}
	}
}
