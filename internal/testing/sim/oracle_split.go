package sim

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/staging"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The history of a child continues its parent's, at the parent's SPLIT entry. The other oracles then treat it like any partition.

// splitHistory is the part of a partitionRecord that concerns splits.
type splitHistory struct {
	// parent is nil for a root, and children is empty for a leaf.
	parent   *partitionRecord
	children []*partitionRecord
	// origin is the split that has created the partition, or nil.
	origin *wire.Split
	// splits holds the SPLIT entries that any replica has written, and committedSplit the latest that has committed.
	splits         map[entryID]*writtenSplit
	committedSplit *writtenSplit
}

type writtenSplit struct {
	*wire.Split
	// childDigests holds the digest of each child's data, once an undamaged replica has applied the entry.
	childDigests []uint64
	// intactStores holds the voters whose replica was complete and undamaged when the entry was written, and whose store no
	// fault has damaged since. Earlier damage explains no copy of theirs.
	intactStores map[id.Store]bool
}

// isSplit accepts a nil r.
func (r *partitionRecord) isSplit() bool { return r != nil && len(r.children) > 0 }

type splitOracle struct {
	world *world
	// hasLostProgress holds the replicas whose progress record a fault has damaged. A restart clears the other signs of that.
	hasLostProgress map[copyKey]bool
}

func setUpSplitOracle(w *world) {
	o := getState[splitOracle](w)
	o.world = w
	w.hooks.onRecord.subscribe(o.observeRecord)
	w.hooks.onCommit.subscribe(o.observeCommit)
	w.hooks.onStoreWrite.subscribe(o.checkStagedRecords)
	w.hooks.onResponse.subscribe(o.observeResponse)
	w.hooks.delaysFinalReads.subscribe(func(*world) bool { return slices.ContainsFunc(w.oracle.allPartitions, o.hasRemainingParent) })
	w.hooks.onFinalCheck.subscribe(func(*world) { o.checkLeftovers() })
}

// observeRecord requires that every voter holds the entry before a SPLIT entry, and that no term is finalized after one.
func (o *splitOracle) observeRecord(event recordEvent) {
	w, entry := o.world, event.record.Entry
	if entry == nil || !entrylog.IsConfiguration(entry) {
		return
	}
	parent, split := w.oracle.getPartition(id.Partition(event.record.Partition)), entrylog.DecodeConfiguration(entry).Split
	written := entryID{id.ConfigurationNumber(entry.Number), id.Index(entry.Index)}
	if split != nil && entry.Kind == wire.EntryKind_ENTRY_KIND_CONFIG_FINAL {
		w.reportViolation("split partition continues: %s finalizes a term of partition %v after its SPLIT entry", event.node.name, parent.id)
	}
	if entry.Kind != wire.EntryKind_ENTRY_KIND_SPLIT || parent.splits[written] != nil {
		return
	}
	if parent.splits == nil {
		parent.splits = map[entryID]*writtenSplit{}
	}
	parent.splits[written] = &writtenSplit{Split: split, intactStores: map[id.Store]bool{}}
	for _, voter := range split.Voters {
		query := voterQuery{&wire.Member{StoreId: voter.StoreId}, parent.id}
		parent.splits[written].intactStores[id.Store(voter.StoreId)] = !w.damage.isVoterCopying(query) && !w.damage.isVoterDamaged(query, keys.MakeFullRange())
		store := w.oracle.getStore(id.Store(voter.StoreId))
		held := store.getReplica(parent.id)
		isHeld := findDurableValue(held.entries[written.index-1], store.durable) == split.PreviousNumber ||
			findDurableValue(held.bases, store.durable) == split.Index-1
		if !isHeld && !store.isDamaged {
			w.reportViolation("split without a drain: store %d lacks entry %d of partition %v", voter.StoreId, written.index-1, parent.id)
		}
	}
}

// observeCommit requires that no row changes after a SPLIT entry.
func (o *splitOracle) observeCommit(event commitEvent) {
	parent := event.partition
	if split := parent.splits[event.entryID]; split != nil {
		o.world.counters["path: SPLIT committed"]++
		parent.committedSplit = split
	} else if split := parent.committedSplit; split != nil && len(event.batch) > 0 && uint64(event.index) > split.Index &&
		id.ConfigurationNumber(split.Number) >= parent.forks.firstNumber {
		o.world.reportViolation("split partition continues: entry %d of partition %v changes rows after its SPLIT entry", event.index, parent.id)
	}
}

func (o *splitOracle) observeResponse(event responseEvent) {
	response := event.response
	if response.Type == wire.ResponseType_RESPONSE_TYPE_SPLIT_REFUSED {
		o.world.counters["path: split refused, because "+response.SplitRefusal]++
		if response.SplitRefusal == "it has a record of an unknown kind" {
			o.world.reportViolation("split refused: partition %v has an own record without an owner", id.Partition(response.Partition))
		}
	}
}

// isStagedRecord takes the key of an own record in a batch of a partition.
func isStagedRecord(w *world, partitionID id.Partition, key []byte) bool {
	return w.oracle.isDefault(w.oracle.getPartition(partitionID)) && !w.findOwnArea(partitionID).GetRange().Contains(key)
}

func listChildren(w *world, parent id.Partition) (children []id.Partition) {
	for _, index := range w.getLayout().GetChildren(parent.GetIndex()) {
		children = append(children, id.MakePartition(parent.GetTable(), index))
	}
	return children
}

// checkStagedRecords compares the own records of a parent that has just applied SPLIT with those of its children.
func (o *splitOracle) checkStagedRecords(query replicaQuery) {
	w := o.world
	parent, stored := w.oracle.getPartition(query.partition), query.node.data.partitions[query.partition]
	split := parent.committedSplit
	if split == nil || split.childDigests != nil || stored.progress.GetAppliedIndex() != split.Index || !w.oracle.isDefault(parent) ||
		!parent.entries[id.Index(split.Index)].hasDigest || parent.entries[id.Index(split.Index)].digest != stored.digest {
		return
	}
	rows, area := query.node.data.getRows(parent.id), w.findOwnArea(parent.id)
	children := listChildren(w, parent.id)
	holders := map[string][]id.Partition{}
	for _, child := range children {
		childArea, digest := w.findOwnArea(child), uint64(0)
		for _, row := range rows.List(getPartitionRange(w, child)) {
			if !area.GetRange().Contains(row.Key) {
				digest += computeRowHash(row)
			}
		}
		split.childDigests = append(split.childDigests, digest)
		for _, row := range rows.List(childArea.GetRange()) {
			name := row.Key[len(childArea):]
			holders[string(name)] = append(holders[string(name)], child)
			if string(name) == staging.SessionJobName {
				continue
			}
			// The count of effects gains a flag.
			value, found := rows.Get(slices.Concat(area[:], name))
			if !found || !bytes.Equal(value, row.Value) && (keys.Kind(name[0]) != record.KindEffectCount || !bytes.HasPrefix(row.Value, value[:1])) {
				w.reportViolation("wrong staged record: child %v has %x with %x, but its parent has %x (found: %v)", child, name, row.Value, value, found)
			}
		}
	}
	if actual := holders[staging.SessionJobName]; !slices.Equal(actual, children) {
		w.reportViolation("wrong staged record: the job for the sessions of partition %v is in the children %v", parent.id, actual)
	}
	for _, row := range rows.List(area.GetRange()) {
		w.counters["path: staged record checked"]++
		if actual := holders[string(row.Key[len(area):])]; !o.areHoldersRight(row, children, actual) {
			w.reportViolation("wrong staged record: %x of partition %v is in the children %v", row.Key, parent.id, actual)
		}
	}
}

// areHoldersRight takes an own record of a parent, and those of its children that have a copy.
func (o *splitOracle) areHoldersRight(row memstore.Row, children, holders []id.Partition) bool {
	isOnlyAt := func(hash uint64) bool {
		return len(holders) == 1 && o.world.getLayout().HoldsHash(holders[0].GetIndex(), hash)
	}
	switch suffix := row.Key[keys.MeasurePrefix(row.Key):]; findKind(row.Key) {
	case keys.KindSession, keys.KindSessionBounds, record.KindNumberLimit, record.KindEffectCount, record.KindTimeOffset, record.KindCutMark:
		return slices.Equal(holders, children)
	case keys.KindRequestExpiry:
		return isOnlyAt(layout.HashKey(keys.DecodePartitionKey(suffix[8:])))
	case record.KindListing:
		return isOnlyAt(layout.HashKey(record.DecodeListingKey(row.Key).ID))
	case record.KindSchedule:
		if kind := record.PoolKind(suffix[0]); kind.IsMarker() {
			return (len(holders) == 0) == (kind == record.MarkerOfSplit)
		}
		return isOnlyAt(layout.HashKey(record.DecodeEntry(row.Key).WorkflowID))
	default:
		return len(holders) > 0
	}
}

func getPartitionRange(w *world, partitionID id.Partition) keys.Range {
	return keys.MakePartitionRange(partitionID, w.getLayout())
}

// observeCommand follows the manager's view of the leaves: its first SEAL of a child splits the parent, and the promotion of a
// forced recovery without the SPLIT entry undoes that.
func (o *splitOracle) observeCommand(command *wire.ReplicaCommand) {
	w := o.world
	addressed := w.oracle.getPartition(id.Partition(command.Partition))
	if !w.oracle.isDefault(addressed) {
		return
	}
	origin := command.Configuration.GetOrigin()
	switch parentIndex, isChild := w.getLayout().GetParent(addressed.id.GetIndex()); {
	case command.Type == wire.CommandType_COMMAND_TYPE_SEAL && isChild && origin.GetNumber() > addressed.origin.GetNumber():
		o.splitPartition(w.oracle.getPartition(id.MakePartition(addressed.id.GetTable(), parentIndex)), origin)
	case command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE && addressed.isSplit() && addressed.forks.permitsQuarantine():
		split := addressed.children[0].origin
		if command.Number > split.Number && !o.holdsSplit(addressed, command, split) {
			w.counters["path: split lost to a fork"]++
			o.abandonChildren(addressed, id.ConfigurationNumber(command.Number))
			w.oracle.partitions = append(w.oracle.partitions, addressed)
		}
	}
}

// holdsSplit reports whether the source of a promotion has written the SPLIT entry.
func (o *splitOracle) holdsSplit(parent *partitionRecord, promotion *wire.ReplicaCommand, split *wire.Split) bool {
	values := o.world.oracle.getStore(id.Store(promotion.Source.GetStoreId())).getReplica(parent.id).entries[id.Index(split.Index)]
	return promotion.LastIndex >= split.Index && len(values) > 0 && values[len(values)-1].value == split.Number
}

// abandonChildren ends the histories of all descendants of parent.
func (o *splitOracle) abandonChildren(parent *partitionRecord, number id.ConfigurationNumber) {
	w := o.world
	for _, child := range parent.children {
		o.abandonChildren(child, number)
		getState[forkOracle](w).startHistory(child, number)
		w.oracle.partitions = slices.DeleteFunc(w.oracle.partitions, func(leaf *partitionRecord) bool { return leaf == child })
	}
	parent.children = nil
}

// splitPartition requires that the SPLIT entry has committed, unless the operator has forced a recovery from a log that has it.
func (o *splitOracle) splitPartition(parent *partitionRecord, origin *wire.Split) {
	w := o.world
	entry := entryID{id.ConfigurationNumber(origin.Number), id.Index(origin.Index)}
	split := parent.splits[entry]
	if split == nil || split != parent.committedSplit && !parent.forks.permitsQuarantine() {
		w.reportViolation("uncommitted split: partition %v has children from entry (%v, %d)", parent.id, entry.number, entry.index)
	}
	w.writeTrace("partition %v is split at entry (%v, %d)", parent.id, entry.number, entry.index)
	w.counters["path: partition split"]++
	o.abandonChildren(parent, entry.number)
	w.oracle.partitions = slices.DeleteFunc(w.oracle.partitions, func(leaf *partitionRecord) bool { return leaf == parent })
	initial := &wire.Configuration{Number: origin.Number}
	for index, voter := range origin.Voters {
		initial.NewVoters = append(initial.NewVoters, &wire.Member{NodeId: voter.NodeId, StoreId: voter.StoreId, ReplicaId: uint64(index + 1)})
	}
	for side, childID := range listChildren(w, parent.id) {
		child := w.oracle.getPartition(childID)
		first := committedEntry{number: entry.number, hasDigest: split.childDigests != nil}
		if first.hasDigest {
			first.digest = split.childDigests[side]
		}
		child.parent, child.origin, child.committedSplit = parent, split.Split, nil
		child.entries, child.lastIndex = map[id.Index]committedEntry{entry.index: first}, entry.index
		child.configurations, child.current, child.isFinalized = []*wire.Configuration{{Number: origin.Number, NewVoters: initial.NewVoters}}, initial, false
		child.forks.recoveryCount = origin.RecoveryCount
		w.damage.inheritDamage(child)
		parent.children, w.oracle.partitions = append(parent.children, child), append(w.oracle.partitions, child)
		w.hooks.onChild.notify(child)
	}
}

func (o *splitOracle) recordLostProgress(n *node, partitionID id.Partition) {
	if o.hasLostProgress == nil {
		o.hasLostProgress = map[copyKey]bool{}
	}
	o.hasLostProgress[copyKey{n.storeID, partitionID}] = true
}

// recordDamage precedes each fault that damages the files or a record of n's store.
func (o *splitOracle) recordDamage(n *node) {
	for _, record := range o.world.oracle.allPartitions {
		for _, split := range record.splits {
			delete(split.intactStores, n.storeID)
		}
	}
}

// checkChunkRequest requires a cause for each copy of a child's initial member that could have been a clone.
func (o *splitOracle) checkChunkRequest(n *node, request *wire.PeerMessage) {
	w := o.world
	child := w.oracle.getPartition(id.Partition(request.Partition))
	if child.origin == nil || request.HintIndex != child.origin.Index || !id.Replica(request.FromReplica).IsInitial() {
		return
	}
	w.counters["path: child copied over the network"]++
	held := getState[deletionOracle](w).copies[copyKey{n.storeID, child.parent.id}]
	wasDamaged := n.data.hasFileDamage || n.database.damage.GetSequence() > 0 || o.hasLostProgress[copyKey{n.storeID, child.parent.id}]
	split := child.parent.splits[entryID{id.ConfigurationNumber(child.origin.Number), id.Index(child.origin.Index)}]
	hasDamage := wasDamaged && !split.intactStores[n.storeID] || w.oracle.getStore(n.storeID).isDamaged
	if !hasDamage && !held.isTombstone && !child.parent.forks.permitsQuarantine() && !child.forks.permitsQuarantine() {
		w.reportViolation("needless copy: %s fetches partition %v over the network, although it has the parent", n.name, child.id)
	}
}

// listLostSplits returns the split partitions whose leaves all satisfy isLost. A rebuilt manager may find no proof of their splits.
func listLostSplits(w *world, isLost func(*partitionRecord) bool) []*partitionRecord {
	var hasLiveLeaf func(record *partitionRecord) bool
	hasLiveLeaf = func(record *partitionRecord) bool {
		return !record.isSplit() && !isLost(record) || slices.ContainsFunc(record.children, hasLiveLeaf)
	}
	return slices.DeleteFunc(slices.Clone(w.oracle.allPartitions), func(record *partitionRecord) bool { return !record.isSplit() || hasLiveLeaf(record) })
}

// hasRemainingParent reports whether a split partition still takes space although all leaves can recover.
func (o *splitOracle) hasRemainingParent(parent *partitionRecord) bool {
	w := o.world
	return parent.isSplit() && w.phases.countUnrecoverablePartitions() == 0 && slices.ContainsFunc(w.nodes, func(n *node) bool {
		// Only the periodic inventory finds a learner that a superseded primary has created, as for a partition that is not split.
		wasVoter := slices.ContainsFunc(parent.configurations, func(c *wire.Configuration) bool { return listsStore(c.NewVoters, n.storeID) })
		return wasVoter && n.data.partitions[parent.id].progress != nil &&
			!getState[quarantineOracle](w).quarantined[copyKey{n.storeID, parent.id}]
	})
}

// checkLeftovers requires that a marker shows all staged records of a leaf, so that a primary can delete them.
func (o *splitOracle) checkLeftovers() {
	w := o.world
	for _, leaf := range w.oracle.partitions {
		marker := append(keys.AppendPartitionPrefix(nil, w.findOwnArea(leaf.id), record.KindSchedule), byte(record.MarkerOfSplit))
		for _, n := range w.nodes {
			stored, rows := n.data.partitions[leaf.id], n.data.getRows(leaf.id)
			if _, hasMarker := rows.Get(marker); hasMarker || len(stored.garbled) > 0 || len(stored.progress.GetCopyCursor()) > 0 ||
				stored.progress.GetAppliedIndex() < stored.progress.GetCopyIndex() {
				continue
			}
			for _, row := range rows.List(keys.MakeFullRange()) {
				if keys.IsOwnRecord(row.Key) && isStagedRecord(w, leaf.id, row.Key) {
					w.reportViolation("orphaned record: partition %v on %s has %x outside its own area", leaf.id, n.name, row.Key)
				}
			}
		}
	}
}

// isAbandonedByDescendant reports whether the operator has forced the recovery of a partition that continues parent. The
// parent's replica may then be the only copy of what that has lost.
func isAbandonedByDescendant(w *world, parent id.Partition, quarantine *wire.Quarantine) bool {
	return quarantine.Reason == wire.QuarantineReason_QUARANTINE_REASON_ABANDONED &&
		slices.ContainsFunc(w.oracle.getPartition(parent).children, func(child *partitionRecord) bool {
			return child.forks.isRecoveryRequested || isAbandonedByDescendant(w, child.id, quarantine)
		})
}
