package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// oracle observes all machines and checks the invariants that clients cannot see, at the event that breaks them.
type oracle struct {
	world *world
	// partitions holds the leaves of the default table, which is the first one, and allPartitions also its other partitions.
	// records also holds those of all other tables.
	partitions, allPartitions []*partitionRecord
	records                   map[id.Partition]*partitionRecord
	stores                    map[id.Store]*storeRecord
}

// partitionRecord is the true history of a partition.
type partitionRecord struct {
	id id.Partition
	// entries holds the committed entries by index.
	entries map[id.Index]committedEntry
	// lastIndex is the highest committed index.
	lastIndex id.Index
	// configurations holds the latest finalized configuration, followed by the later ones that were promoted.
	configurations []*wire.Configuration
	isFinalized    bool
	// current is the latest configuration that the manager has finalized, or nil.
	current *wire.Configuration
	// primaries holds the numbers under which a replica has written a ConfigChange entry as the primary.
	primaries map[id.ConfigurationNumber]bool
	forks     forkHistory
	splitHistory
}

type committedEntry struct {
	number    id.ConfigurationNumber
	batchHash uint64
	isWrite   bool
	// digest is that of the data after the entry, if hasDigest is set.
	digest    uint64
	hasDigest bool
}

// storeRecord describes what a store has written. It outlives the store.
type storeRecord struct {
	durable  id.Position
	replicas map[id.Partition]*replicaRecord
	// isDamaged means that a fault has corrupted, erased or rolled back the store.
	isDamaged bool
	// rolledBackIndexes is not nil after a rollback with stale marks. It holds the last index of each replica before that.
	rolledBackIndexes map[id.Partition]id.Index
	// rollback is set together with rolledBackIndexes.
	rollback *rollbackRecord
}

type replicaRecord struct {
	// entries holds every entry that was appended at each index, oldest first.
	entries map[id.Index][]writtenValue
	// bases and promises hold the log bases and the promised numbers that were appended, oldest first.
	bases, promises []writtenValue
	// gapNumbers holds the number of the latest entry at each index that it has appended, or has received for a gap.
	gapNumbers map[id.Index]id.ConfigurationNumber
	// abandonedBase is the base that the replica had before it returned to the start of a gap, or 0.
	abandonedBase id.Index
	// importedBase is the last entry of the log from which the replica was imported. It need not have committed.
	importedBase entryID
}

// writtenValue is a value with the WAL position at which it becomes durable.
type writtenValue struct {
	value uint64
	end   id.Position
}

// findDurableValue returns the latest durable value, or 0.
func findDurableValue(values []writtenValue, durable id.Position) uint64 {
	for _, written := range slices.Backward(values) {
		if written.end <= durable {
			return written.value
		}
	}
	return 0
}

func newOracle(w *world) oracle {
	return oracle{world: w, records: map[id.Partition]*partitionRecord{}, stores: map[id.Store]*storeRecord{}}
}

func (o *oracle) getPartition(partitionID id.Partition) *partitionRecord {
	record := o.records[partitionID]
	if record == nil {
		record = &partitionRecord{id: partitionID, entries: map[id.Index]committedEntry{}, primaries: map[id.ConfigurationNumber]bool{}}
		o.records[partitionID] = record
		if len(o.allPartitions) == 0 || o.allPartitions[0].id.GetTable() == partitionID.GetTable() {
			o.allPartitions = append(o.allPartitions, record)
			if partitionID.GetIndex() < uint32(o.world.partitionCount) {
				o.partitions = append(o.partitions, record)
			}
		}
	}
	return record
}

func (o *oracle) getStore(store id.Store) *storeRecord {
	if o.stores[store] == nil {
		o.stores[store] = &storeRecord{replicas: map[id.Partition]*replicaRecord{}}
	}
	return o.stores[store]
}

func (s *storeRecord) getReplica(partitionID id.Partition) *replicaRecord {
	if s.replicas[partitionID] == nil {
		s.replicas[partitionID] = &replicaRecord{
			entries: map[id.Index][]writtenValue{}, gapNumbers: map[id.Index]id.ConfigurationNumber{},
		}
	}
	return s.replicas[partitionID]
}

func (o *oracle) observeDurable(n *node) {
	store := o.getStore(n.storeID)
	store.durable = max(store.durable, n.device.log.GetDurable())
}

func (o *oracle) observeRecord(n *node, record *wire.LogRecord, end id.Position) {
	partitionID := id.Partition(record.Partition)
	written := o.getStore(n.storeID).getReplica(partitionID)
	if state := record.State; state != nil {
		written.promises = append(written.promises, writtenValue{state.Promised, end})
		if record.ClearLog {
			written.importedBase = entryID{}
		}
		if record.ClearLog && state.Quarantine.GetReason() == wire.QuarantineReason_QUARANTINE_REASON_IMPORTED {
			written.importedBase = entryID{id.ConfigurationNumber(state.Base.Number), id.Index(state.Base.Index)}
		}
		if count := len(written.bases); record.ClearLog && state.HasGap && state.Base.Index < written.bases[count-1].value {
			written.abandonedBase = max(written.abandonedBase, id.Index(written.bases[count-1].value))
			o.world.counters["path: log after a gap abandoned"]++
		}
		if !state.Tombstone {
			written.bases = append(written.bases, writtenValue{state.Base.GetIndex(), end})
		}
	}
	if entry := record.Entry; entry != nil {
		written.entries[id.Index(entry.Index)] = append(written.entries[id.Index(entry.Index)], writtenValue{entry.Number, end})
		written.gapNumbers[id.Index(entry.Index)] = id.ConfigurationNumber(entry.Number)
	}
}

// observeGapEntries precedes the delivery of message to n.
func (o *oracle) observeGapEntries(n *node, message *wire.PeerMessage) {
	for _, entry := range message.Entries {
		written := o.getStore(n.storeID).getReplica(id.Partition(message.Partition))
		written.gapNumbers[id.Index(entry.Index)] = id.ConfigurationNumber(entry.Number)
	}
}

// checkActivation requires that an old disk is not activated if a holder can tell. It then forgets the records that
// the last crash has lost, because their positions will be reused.
func (o *oracle) checkActivation(n *node) {
	store := o.getStore(n.storeID)
	end := n.device.log.GetEnd()
	if holder := o.findMarkHolder(n, end); holder != nil && store.rolledBackIndexes == nil {
		o.world.reportViolation("old disk: %s was activated with a WAL that ends at %d, but %s has seen %d", n.name, end, holder.name, holder.seenPositions[n.storeID])
	}
	store.durable = end
	isLost := func(written writtenValue) bool { return written.end > end }
	for written := range maps.Values(store.replicas) {
		written.bases = slices.DeleteFunc(written.bases, isLost)
		written.promises = slices.DeleteFunc(written.promises, isLost)
		for index, values := range written.entries {
			written.entries[index] = slices.DeleteFunc(values, isLost)
		}
	}
}

// findMarkHolder returns a node that has seen a position beyond end and is a voter of a partition together with n, or nil.
func (o *oracle) findMarkHolder(n *node, end id.Position) *node {
	for _, peer := range o.world.nodes {
		if peer.seenPositions[n.storeID] <= end || o.getStore(peer.storeID).isDamaged {
			continue
		}
		for _, record := range o.partitions {
			// A forced recovery changes the voters before the oracle sees its promotion.
			if !record.forks.isRecoveryRequested && !slices.ContainsFunc(record.listVoterSets(), func(voters []*wire.Member) bool {
				return !listsStore(voters, peer.storeID) || !listsStore(voters, n.storeID)
			}) {
				return peer
			}
		}
	}
	return nil
}

// checkStoreQuarantine requires that only a damaged store is quarantined.
func (o *oracle) checkStoreQuarantine(n *node, cause error) {
	if !o.getStore(n.storeID).isDamaged && !n.mayBeRemoved {
		o.world.reportViolation("%s quarantined an undamaged store: %v", n.name, cause)
	}
}

// checkWrite requires that all replicas apply the same entries, and that complete replicas have the same data.
func (o *oracle) checkWrite(n *node, partitionID id.Partition, stored storedPartition, batch partition.Batch, isEntry bool) {
	record := o.getPartition(partitionID)
	index := id.Index(stored.progress.AppliedIndex)
	entry, isKnown := record.entries[index]
	store := o.getStore(n.storeID)
	number := id.ConfigurationNumber(findDurableValue(store.getReplica(partitionID).entries[index], n.device.log.GetDurable()))
	if written := store.getReplica(partitionID); isEntry && uint64(index) <= findDurableValue(written.bases, n.device.log.GetDurable()) {
		number = written.gapNumbers[index]
		o.world.counters["path: entry of a gap applied"]++
	}
	if isEntry {
		getState[forkOracle](o.world).permitLateLoss(n, record, entryID{number, index}, len(batch) > 0)
	}
	if number < record.forks.firstNumber {
		if isEntry && !store.isDamaged {
			o.checkEarlierEntry(n, record, entryID{number, index}, xxh3.Hash(batch))
		}
		return
	}
	if isEntry {
		switch hash := xxh3.Hash(batch); {
		case !isKnown:
			entry = committedEntry{number: number, batchHash: hash, isWrite: len(batch) > 0}
			isKnown = true
			record.entries[index] = entry
			record.lastIndex = max(record.lastIndex, index)
			o.checkQuorum(record, index)
			o.world.hooks.onCommit.notify(commitEvent{record, entryID{number, index}, batch})
		case entry.batchHash != hash || entry.number != number && !store.isDamaged:
			o.world.reportViolation("committed entry lost: %s applied entry (%v, %d) of partition %v, but (%v, %d) was applied before",
				n.name, number, index, partitionID, entry.number, index)
		}
	}
	if !isKnown || len(stored.garbled) > 0 || len(stored.progress.CopyCursor) > 0 || stored.progress.AppliedIndex < stored.progress.CopyIndex {
		return
	}
	if imported := store.getReplica(partitionID).importedBase; imported.index == index && imported.number != entry.number {
		return
	}
	if entry.hasDigest && entry.digest != stored.digest {
		o.world.reportViolation("replicas diverged: the data of partition %v at index %d on %s differs from another replica's", partitionID, index, n.name)
	}
	entry.digest = stored.digest
	entry.hasDigest = true
	record.entries[index] = entry
}

// checkQuorum requires that a write quorum of the current configuration has written a committed entry to disk.
func (o *oracle) checkQuorum(record *partitionRecord, index id.Index) {
	number := record.entries[index].number
	if record.current != nil && !hasMajority(record.current.NewVoters, func(member *wire.Member) bool { return o.hasWrittenEntry(record, member, index) }) {
		o.world.reportViolation("no write quorum: committed entry (%v, %d) of partition %v is not on a majority of the disks of configuration %v",
			number, index, record.id, id.ConfigurationNumber(record.current.Number))
	}
}

// hasWrittenEntry reports whether a member's store has made a committed entry durable, or a log that starts after it.
// A later rollback does not count, and neither does an index before the true history.
func (o *oracle) hasWrittenEntry(record *partitionRecord, member *wire.Member, index id.Index) bool {
	store := o.getStore(id.Store(member.StoreId))
	written := store.getReplica(record.id)
	if record.forks.firstNumber != 0 && record.entries[index].number == 0 || index <= store.rolledBackIndexes[record.id] && index != 0 {
		return true
	}
	return id.Index(findDurableValue(written.bases, store.durable)) >= index ||
		id.ConfigurationNumber(findDurableValue(written.entries[index], store.durable)) == record.entries[index].number
}

func hasMajority(members []*wire.Member, isCounted func(*wire.Member) bool) bool {
	count := 0
	for _, member := range members {
		if isCounted(member) {
			count++
		}
	}
	return 2*count > len(members)
}

func (o *oracle) observeCommand(command *wire.ReplicaCommand) {
	getState[splitOracle](o.world).observeCommand(command)
	record := o.getPartition(id.Partition(command.Partition))
	index := slices.IndexFunc(record.configurations, func(known *wire.Configuration) bool { return known.Number == command.Number })
	switch {
	case command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE && index < 0:
		o.checkPromotion(record, command)
		record.configurations = append(record.configurations, &wire.Configuration{
			Number: command.Number, OldVoters: slices.Clone(command.Configuration.OldVoters), NewVoters: slices.Clone(command.Configuration.NewVoters),
		})
		// The manager can finalize a configuration and start the next one without a FINALIZE command.
		if command.Number > record.current.GetNumber() {
			record.current = &wire.Configuration{Number: command.Number - 1, NewVoters: slices.Clone(command.Configuration.OldVoters)}
		}
	case command.Type == wire.CommandType_COMMAND_TYPE_FINALIZE && index >= 0 && command.Number > record.current.GetNumber():
		record.current = record.configurations[index]
		if len(record.current.OldVoters) != len(record.current.NewVoters) || !haveSameNodes(record.current.OldVoters, record.current.NewVoters) {
			o.world.counters["path: membership change finalized"]++
		}
		// After a rebuild, the erased manager's command can follow a commit under a newer generation.
		if record.lastIndex != 0 && record.entries[record.lastIndex].number.GetGeneration() <= id.ConfigurationNumber(command.Number).GetGeneration() {
			o.checkQuorum(record, record.lastIndex)
		}
	}
}

// checkPromotion requires that the log on which a new primary starts holds every committed entry.
func (o *oracle) checkPromotion(record *partitionRecord, command *wire.ReplicaCommand) {
	committed := uint64(record.entries[record.lastIndex].number)
	isLossy := command.Number > committed && (command.LastNumber < committed || id.Index(command.LastIndex) < record.lastIndex)
	if !getState[forkOracle](o.world).permitLoss(record, command, isLossy) && isLossy {
		o.world.reportViolation("committed entry lost: %v of partition %v starts from entry (%v, %d), but (%v, %d) is committed",
			id.ConfigurationNumber(command.Number), record.id, id.ConfigurationNumber(command.LastNumber), command.LastIndex, id.ConfigurationNumber(committed), record.lastIndex)
	}
}

func haveSameNodes(a, b []*wire.Member) bool {
	return !slices.ContainsFunc(a, func(member *wire.Member) bool {
		return !slices.ContainsFunc(b, func(other *wire.Member) bool { return other.NodeId == member.NodeId })
	})
}

func (o *oracle) observeResponse(n *node, response *wire.ReplicaResponse) {
	record := o.getPartition(id.Partition(response.Partition))
	store := o.getStore(n.storeID)
	if promised := findDurableValue(store.getReplica(record.id).promises, store.durable); response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED &&
		promised < response.Number {
		o.world.reportViolation("promise not durable: %s reported Seal(%v) of partition %v with %v on disk",
			n.name, id.ConfigurationNumber(response.Number), record.id, id.ConfigurationNumber(promised))
	}
	if !response.Finalized {
		return
	}
	record.isFinalized = true
	record.configurations = slices.DeleteFunc(record.configurations, func(known *wire.Configuration) bool { return known.Number < response.Promised })
	for _, known := range record.configurations {
		if known.Number == response.Promised {
			known.OldVoters = nil
		}
	}
}

func (o *oracle) observePrimary(n *node, primary *replica.Primary) {
	record := o.getPartition(primary.GetID())
	o.world.writeTrace("%s is the primary of partition %v under %v (%[3]d)", n.name, primary.GetID(), primary.GetNumber())
	o.world.counters["path: primary started"]++
	if record.primaries[primary.GetNumber()] {
		o.world.reportViolation("two primaries: number %v of partition %v was started again by %s", primary.GetNumber(), primary.GetID(), n.name)
	}
	record.primaries[primary.GetNumber()] = true
	observed := checker.Primary{Partition: primary.GetID(), Number: primary.GetNumber(), Node: n.id, Started: true}
	for _, voter := range primary.GetConfiguration().NewVoters {
		observed.Voters = append(observed.Voters, fmt.Sprint(voter.NodeId))
	}
	slices.Sort(observed.Voters)
	o.world.history.Primaries = append(o.world.history.Primaries, observed)
}

// listVoterSets returns every voter set that a recovery of the partition may need.
func (r *partitionRecord) listVoterSets() (sets [][]*wire.Member) {
	for _, configuration := range r.configurations {
		sets = append(sets, configuration.NewVoters)
		if len(configuration.OldVoters) > 0 {
			sets = append(sets, configuration.OldVoters)
		}
	}
	return sets
}

// isTableFinalized reports whether each partition has completed a reconfiguration.
func (o *oracle) isTableFinalized() bool {
	return o.hasAllRoots() &&
		!slices.ContainsFunc(o.partitions, func(record *partitionRecord) bool { return !record.isFinalized })
}

func (o *oracle) hasAllRoots() bool {
	rootCount := 0
	for _, record := range o.allPartitions {
		if record.id.GetIndex() < uint32(o.world.partitionCount) {
			rootCount++
		}
	}
	return rootCount == o.world.partitionCount
}

// isDefault reports whether record belongs to the default table.
func (o *oracle) isDefault(record *partitionRecord) bool {
	return slices.Contains(o.allPartitions, record)
}

// hasDamagedVoter reports whether any partition still lists a damaged store.
func (o *oracle) hasDamagedVoter() bool {
	return slices.ContainsFunc(o.partitions, func(record *partitionRecord) bool {
		return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
			return o.getStore(id.Store(member.StoreId)).isDamaged
		})
	})
}

// canLoseStore reports whether every partition keeps a quorum of undamaged stores without store. It is false while a
// node runs on a damaged store: that store still counts as healthy, so the manager may shrink a voter set around it.
func (o *oracle) canLoseStore(store id.Store) bool {
	if slices.ContainsFunc(o.world.nodes, func(n *node) bool { return o.getStore(n.storeID).isDamaged }) {
		return false
	}
	for _, record := range o.partitions {
		for _, voters := range record.listVoterSets() {
			if !hasMajority(voters, func(member *wire.Member) bool {
				return id.Store(member.StoreId) != store && !o.getStore(id.Store(member.StoreId)).isDamaged &&
					(store == 0 || !o.world.hooks.lacksData.isAnyTrue(voterQuery{member, record.id}))
			}) {
				return false
			}
		}
	}
	return o.isTableFinalized()
}
