package sim

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The damage family damages the files of the engine, which finds that only when it reads them. In most runs every key
// stays intact on a majority of each voter set, so nothing may be lost. In the others a range may be lost: calls for it
// may then fail, but no answer may be wrong.
var _ = registerFamily(family{name: "damage", setUp: setUpDamage, faults: []fault{
	{"flipped bit in a run", 3, damageRunFile(flipBit, false)},
	{"unreadable sector in a run", 1, failSectorOfRun},
	{"missing run file", 1, damageRunFile(removeFile, true)},
	{"truncated run file", 1, damageRunFile(truncateFile, true)},
	{"damaged progress record", 1, damageProgress},
	{"damaged MANIFEST", 1, damageManifest},
	{"needless discard of lost ranges", 1, requestNeedlessDiscard},
}})

type damageFaults struct {
	world       *world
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
	state := &w.damage
	state.exceeded = map[id.Partition]bool{}
	state.isUnguarded = w.isSelected("damage") && w.drawChance(0.15)
	setUpDiscards(w)
	w.hooks.lacksData.subscribe(func(query voterQuery) bool { return w.damage.isVoterDamaged(query, keys.MakeFullRange()) })
	w.hooks.hasDamagedData.subscribe(func(query replicaQuery) bool {
		// A running node learns of damage when its shards ask the store.
		d := query.node.database
		return query.node.data.isGarbled(query.partition, keys.MakeFullRange()) && (d == nil || d.seenSequence == d.markedSequence)
	})
	w.hooks.isUnrecoverable.subscribe(func(record *partitionRecord) bool {
		return w.damage.mayHaveLostRange(record.id) && w.damage.hasIncompleteVoter(record)
	})
	w.hooks.isUnrecoverable.subscribe(w.hasLostLastCurrentCopy)
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		// The intact copy of a range may be outside the majority.
		record := query.partition
		_, wasDamaged := state.exceeded[record.id]
		return wasDamaged && w.damage.findIntactVoter(record, keys.MakeFullRange(), w.omitUnreachableLogs(query)) == nil
	})
	w.hooks.delaysFinalReads.subscribe(func(*world) bool {
		return slices.ContainsFunc(w.oracle.partitions, func(record *partitionRecord) bool {
			return w.damage.hasVoterWithDetectedDamage(record) && !w.hooks.isUnrecoverable.isAnyTrue(record)
		})
	})
	w.hooks.onStoreWrite.subscribe(func(query replicaQuery) {
		if core := query.node.core; core != nil && core.GetDamageStatistics().Divergences > 0 && !state.allowsDivergence {
			w.reportViolation("replicas diverged: a scrub has condemned a range of %s", query.node.name)
		}
	})
}

// inheritDamage follows a split and each clone, because a parent can be damaged between them.
func (f *damageFaults) inheritDamage(child *partitionRecord) {
	if child.parent == nil {
		return
	}
	if hasExceeded, wasDamaged := f.exceeded[child.parent.id]; wasDamaged {
		f.exceeded[child.id] = f.exceeded[child.id] || hasExceeded
	}
}

// mayHaveLostRange reports whether the faults so far can have destroyed the last copy of a key.
func (f *damageFaults) mayHaveLostRange(partitionID id.Partition) bool {
	w := f.world
	hasExceeded, wasDamaged := f.exceeded[partitionID]
	// A forced recovery and a quarantine take intact copies out of the partition.
	hasSetAside := w.oracle.getPartition(partitionID).forks.isRecoveryRequested || getState[quarantineOracle](w).hasQuarantined[partitionID]
	return hasExceeded || wasDamaged && (hasSetAside || getState[excessFaults](w).isInjected || f.hasLostStoreBeyondRedundancy(partitionID))
}

// hasLostStoreBeyondRedundancy reports whether a fault that does not ask canLoseStore has left no intact majority.
func (f *damageFaults) hasLostStoreBeyondRedundancy(partitionID id.Partition) bool {
	isLost := func(member *wire.Member) bool { return f.world.oracle.getStore(id.Store(member.StoreId)).isDamaged }
	return slices.ContainsFunc(f.world.oracle.getPartition(partitionID).listVoterSets(), func(voters []*wire.Member) bool {
		// A voter that had fallen behind the retained log is no copy either, although it starts its rebuild only later.
		hasCompleteVoter := slices.ContainsFunc(voters, func(member *wire.Member) bool {
			return !isLost(member) && !f.isVoterCopying(voterQuery{member, partitionID})
		})
		return slices.ContainsFunc(voters, isLost) && (!hasCompleteVoter || !hasMajority(voters, func(member *wire.Member) bool {
			return !isLost(member) && !f.isVoterDamaged(voterQuery{member, partitionID}, keys.MakeFullRange())
		}))
	})
}

func (w *world) findStoreNode(store id.Store) *node {
	for _, candidate := range w.nodes {
		if candidate.storeID == store {
			return candidate
		}
	}
	return nil
}

// isVoterDamaged reports whether damage, detected or not, has taken a key of keyRange from the voter's disk, or from the
// source of its copy.
func (f *damageFaults) isVoterDamaged(query voterQuery, keyRange keys.Range) bool {
	n := f.world.findStoreNode(id.Store(query.member.StoreId))
	if n == nil {
		return false
	}
	lost := n.findLostRanges()
	return lost.Contains(keys.MakeProgressKey(query.partition)) || n.data.hasDetectedDamage(query.partition, keyRange) ||
		hasOverlap(lost, keyRange.Intersect(f.world.getStoredRange(query.partition)))
}

// hasDetectedDamage is true until the repair is durable.
func (m *storeModel) hasDetectedDamage(partitionID id.Partition, keyRange keys.Range) bool {
	return slices.ContainsFunc(m.listPossibleStates(partitionID), func(state storedPartition) bool {
		return hasOverlap(state.garbled, keyRange) || hasOverlap(wire.DecodeKeyRanges(state.progress.GetDamagedRanges()), keyRange)
	})
}

func (f *damageFaults) hasVoterWithDetectedDamage(record *partitionRecord) bool {
	return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		n := f.world.findStoreNode(id.Store(member.StoreId))
		return n != nil &&
			(n.data.hasDetectedDamage(record.id, keys.MakeFullRange()) || n.findLostRanges().Contains(keys.MakeProgressKey(record.id)))
	})
}

// findKeyRange returns an empty range for a partition outside the default table.
func (w *world) findKeyRange(partitionID id.Partition) keys.Range {
	if !w.oracle.isDefault(w.oracle.getPartition(partitionID)) {
		return keys.Range{}
	}
	return keys.MakePartitionRange(partitionID, layout.New(uint32(w.partitionCount)))
}

// isVoterCopying reports whether the voter's disk lacks a complete copy, or is in no node.
func (f *damageFaults) isVoterCopying(query voterQuery) bool {
	n := f.world.findStoreNode(id.Store(query.member.StoreId))
	if n == nil {
		return true
	}
	data := n.data
	// A copy that has received no chunk yet shows only in the log.
	held := getState[deletionOracle](f.world).copies[copyKey{id.Store(query.member.StoreId), query.partition}]
	isReset := held != nil && held.copyEpoch != data.partitions[query.partition].progress.GetCopyEpoch()
	return isReset || slices.ContainsFunc(data.listPossibleStates(query.partition), func(state storedPartition) bool {
		return len(getCopyCursor(state.progress)) > 0 || state.progress.GetAppliedIndex() < state.progress.GetCopyIndex()
	})
}

func (f *damageFaults) hasDamagedVoter(record *partitionRecord) bool {
	return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return f.isVoterDamaged(voterQuery{member, record.id}, keys.MakeFullRange())
	})
}

// findIntactVoter returns a node among machines that is in every voter set and has a complete replica in which keyRange
// is undamaged, or nil.
func (f *damageFaults) findIntactVoter(record *partitionRecord, keyRange keys.Range, machines []*machine) *node {
	w := f.world
	sets := record.listVoterSets()
	for _, member := range slices.Concat(sets...) {
		n := w.nodesByID[id.Node(member.NodeId)]
		store := id.Store(member.StoreId)
		query := voterQuery{member, record.id}
		isVoter := !slices.ContainsFunc(sets, func(voters []*wire.Member) bool { return !listsStore(voters, store) })
		isUsable := !w.oracle.getStore(store).isDamaged && !getState[quarantineOracle](w).quarantined[copyKey{store, record.id}]
		if isVoter && isUsable && slices.Contains(machines, n.machine) && !f.isVoterCopying(query) && !f.isVoterDamaged(query, keyRange) {
			return n
		}
	}
	return nil
}

func (f *damageFaults) hasIncompleteVoter(record *partitionRecord) bool {
	return f.hasDamagedVoter(record) || slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return f.isVoterCopying(voterQuery{member, record.id})
	})
}

// canLoseRange reports whether keyRange stays intact on a majority of each voter set without the store of target.
func (f *damageFaults) canLoseRange(target *node, partitionID id.Partition, keyRange keys.Range) bool {
	w := f.world
	record := w.oracle.getPartition(partitionID)
	isIntact := func(member *wire.Member) bool {
		query := voterQuery{member, partitionID}
		store := id.Store(member.StoreId)
		return store != target.storeID && !w.oracle.getStore(store).isDamaged && !f.isVoterCopying(query) && !f.isVoterDamaged(query, keyRange)
	}
	// A voter set can shrink around damage that the primary has not reported yet, and a learner becomes a voter.
	damagedCount := 0
	for _, n := range w.nodes {
		if n == target || f.isVoterDamaged(voterQuery{&wire.Member{StoreId: uint64(n.storeID)}, partitionID}, keyRange) &&
			n.data.partitions[partitionID].progress != nil {
			damagedCount++
		}
	}
	return record.isFinalized && w.oracle.canLoseStore(0) && !slices.ContainsFunc(record.listVoterSets(), func(voters []*wire.Member) bool {
		return !hasMajority(voters, isIntact) || 2*damagedCount >= len(voters)
	})
}

// admitDamage reports whether the run may let target lose the ranges, and records that it does.
func (f *damageFaults) admitDamage(target *node, lost keys.RangeSet) bool {
	exceeded := map[id.Partition]bool{}
	for _, partitionID := range target.data.listPartitions() {
		ranges := lost.Intersect(keys.RangeSet{f.world.getStoredRange(partitionID)})
		if lost.Contains(keys.MakeProgressKey(partitionID)) {
			ranges = keys.RangeSet{keys.MakeFullRange()}
		}
		isExceeded := slices.ContainsFunc(ranges, func(keyRange keys.Range) bool { return !f.canLoseRange(target, partitionID, keyRange) })
		if isExceeded && (!f.isUnguarded || f.world.findKeyRange(partitionID).IsEmpty()) {
			return false
		}
		if len(ranges) > 0 {
			exceeded[partitionID] = isExceeded || f.exceeded[partitionID]
		}
	}
	maps.Copy(f.exceeded, exceeded)
	return true
}

// requestNeedlessDiscard relies on observeDiscard to refuse the loss of a range that a replica still has.
func requestNeedlessDiscard(i *injector) bool {
	i.world.discards.requestDiscard(int(i.world.chooseLeafIndex()))
	return true
}

// checkQuarantineDeletion requires that the durable data of the node's replicas no longer needs the quarantined files.
func (n *node) checkQuarantineDeletion() {
	for _, record := range n.world.oracle.allPartitions {
		held := getState[deletionOracle](n.world).copies[copyKey{n.storeID, record.id}]
		if held != nil && !held.isTombstone && slices.ContainsFunc(n.data.listPossibleStates(record.id), func(state storedPartition) bool { return len(state.garbled) > 0 }) {
			n.world.reportViolation("needed copy deleted: %s deletes its quarantined files, but partition %v is not repaired on its disk", n.name, record.id)
		}
	}
}

func (w *world) findOwnArea(partitionID id.Partition) keys.OwnArea {
	return keys.MakeOwnArea(partitionID, layout.New(uint32(w.partitionCount)))
}
