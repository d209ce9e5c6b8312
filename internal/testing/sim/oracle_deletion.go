package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The deletion checks require that nothing automatic deletes a copy that a partition may still need.
//
// A disk can fail while a command to delete is in flight, so no protocol can guarantee that the successors are intact at
// the deletion itself. It can know everything up to the promotion that removed the replica from the voters, because the
// successors answer after it. A successor therefore counts if it was intact at some time since that promotion.
var _ = registerFamily(family{name: "deletion", setUp: setUpDeletionChecks})

// maxFullReportAge bounds the time for which the manager can act on a disk that is no longer full.
const maxFullReportAge = 10*time.Second + maxMessageDelay + maxFaultDuration

// deletionOracle holds the facts for the deletion checks. They cover the default table.
type deletionOracle struct {
	world *world
	// promotions holds each partition's promoted configurations in the order of their numbers.
	promotions map[id.Partition][]promotion
	copies     map[copyKey]*copyRecord
}

type promotion struct {
	number uint64
	time   time.Duration
	voters []*wire.Member
	// committedIndex is the partition's highest committed index at time.
	committedIndex id.Index
}

type copyKey struct {
	store     id.Store
	partition id.Partition
}

// copyRecord describes the latest replica of a partition in a store.
type copyRecord struct {
	replica     id.Replica
	copyEpoch   uint64
	isTombstone bool
	// creationEnd is the end of the replica's first record. isRolledBack means that the WAL ends before it.
	creationEnd  id.Position
	isRolledBack bool
	// intactTimes holds, for each replica that the store has had, the latest time at which it was seen intact.
	intactTimes map[id.Replica]time.Duration
}

// replicaQuery names the replica of a partition in a node's current store.
type replicaQuery struct {
	node      *node
	partition id.Partition
}

// deletion is the loss of one replica by the system's own action.
type deletion struct {
	node      *node
	store     id.Store
	partition id.Partition
}

// isQuarantined reports whether the replica is in a store that its node has set aside.
func (d deletion) isQuarantined() bool { return d.store != d.node.storeID }

func setUpDeletionChecks(w *world) {
	o := getState[deletionOracle](w)
	*o = deletionOracle{world: w, promotions: map[id.Partition][]promotion{}, copies: map[copyKey]*copyRecord{}}
	w.hooks.onCommand.subscribe(o.observeCommand)
	w.hooks.onRecord.subscribe(o.observeRecord)
	w.hooks.onStoreWrite.subscribe(o.sampleReplica)
	w.hooks.onResponse.subscribe(func(event responseEvent) { o.samplePartition(id.Partition(event.response.Partition)) })
	w.hooks.onActivation.subscribe(func(n *node) {
		for _, record := range w.oracle.allPartitions {
			if held := o.copies[copyKey{n.storeID, record.id}]; held != nil && held.isRolledBack {
				// Other records will take the position of the lost one.
				held.creationEnd = math.MaxInt64
			}
		}
	})
	w.hooks.onNodeStart.subscribe(func(n *node) {
		for _, record := range w.oracle.allPartitions {
			if held := o.copies[copyKey{n.storeID, record.id}]; held != nil {
				held.isRolledBack = n.device.log.GetEnd() < held.creationEnd
			}
			o.sampleReplica(replicaQuery{n, record.id})
		}
	})
}

func (o *deletionOracle) observeCommand(event commandEvent) {
	command := event.command
	partitionID := id.Partition(event.command.Partition)
	if command.Type != wire.CommandType_COMMAND_TYPE_PROMOTE {
		return
	}
	known := o.promotions[partitionID]
	index := slices.IndexFunc(known, func(other promotion) bool { return other.number >= command.Number })
	if index < 0 {
		index = len(known)
	} else if known[index].number == command.Number {
		return
	}
	o.promotions[partitionID] = slices.Insert(known, index, promotion{
		number: command.Number, time: o.world.now, voters: slices.Clone(command.Configuration.NewVoters),
		committedIndex: o.world.oracle.getPartition(partitionID).lastIndex,
	})
	o.samplePartition(partitionID)
}

// observeRecord treats both a tombstone and the creation of another replica in the same store as a deletion.
func (o *deletionOracle) observeRecord(event recordEvent) {
	state := event.record.State
	if state == nil {
		return
	}
	key := copyKey{event.node.storeID, id.Partition(event.record.Partition)}
	held := o.copies[key]
	switch {
	case held == nil:
		held = &copyRecord{intactTimes: map[id.Replica]time.Duration{}}
		o.copies[key] = held
	case held.isTombstone || held.isRolledBack:
	case state.Tombstone:
		o.checkDeletion(deletion{event.node, key.store, key.partition}, "deletes")
	case held.replica != id.Replica(state.ReplicaId):
		o.checkDeletion(deletion{event.node, key.store, key.partition}, "overwrites")
	}
	if held.isRolledBack || held.replica != id.Replica(state.ReplicaId) {
		held.creationEnd = event.end
		held.isRolledBack = false
	}
	held.replica = id.Replica(state.ReplicaId)
	held.copyEpoch = state.CopyEpoch
	held.isTombstone = state.Tombstone
}

func (o *deletionOracle) samplePartition(partitionID id.Partition) {
	for _, n := range o.world.nodes {
		o.sampleReplica(replicaQuery{n, partitionID})
	}
}

// sampleReplica notes the time if the node's current store has a replica that is complete and has no detected damage.
func (o *deletionOracle) sampleReplica(query replicaQuery) {
	held := o.copies[copyKey{query.node.storeID, query.partition}]
	if held == nil || held.isTombstone {
		return
	}
	progress := query.node.data.partitions[query.partition].progress
	isComplete := progress.GetCopyEpoch() == held.copyEpoch && len(progress.GetCopyCursor()) == 0 && progress.GetAppliedIndex() >= progress.GetCopyIndex()
	if isComplete && !o.world.hooks.hasDamagedData.isAnyTrue(query) {
		held.intactTimes[held.replica] = o.world.now
	}
}

// checkStoreDeletion is called before a node deletes a store that it has set aside.
func (w *world) checkStoreDeletion(n *node, store id.Store) {
	o := getState[deletionOracle](w)
	for _, record := range w.oracle.allPartitions {
		if held := o.copies[copyKey{store, record.id}]; held != nil && !held.isTombstone && !held.isRolledBack {
			o.checkDeletion(deletion{n, store, record.id}, "deletes the quarantined store with")
		}
	}
}

func (o *deletionOracle) checkDeletion(deleted deletion, verb string) {
	w := o.world
	w.hooks.onDeletion.notify(deleted)
	record := w.oracle.getPartition(deleted.partition)
	if !w.oracle.isDefault(record) || w.hooks.permitsDeletion.isAnyTrue(deleted) {
		return
	}
	replicaID := o.copies[copyKey{deleted.store, deleted.partition}].replica
	if reason := o.explainNeed(record, deleted, replicaID); reason != "" {
		w.reportViolation("needed copy deleted: %s %s replica %d of partition %v in store %d, but %s",
			deleted.node.name, verb, replicaID, deleted.partition, deleted.store, reason)
	}
}

// explainNeed returns why a partition may still need a replica, or "". An obsolete replica needs a majority of successors.
// A quarantined one also needs every other voter to be intact, although a minority may lag by some entries.
func (o *deletionOracle) explainNeed(record *partitionRecord, deleted deletion, replicaID id.Replica) string {
	if record.isSplit() && o.haveChildrenReplaced(record, deleted.node) {
		o.world.counters["path: deletion of a split's parent checked"]++
		return ""
	}
	isDeleted := func(member *wire.Member) bool {
		return id.Store(member.StoreId) == deleted.store && id.Replica(member.ReplicaId) == replicaID
	}
	promotions := o.promotions[record.id]
	first := len(promotions)
	for first > 0 && !slices.ContainsFunc(promotions[first-1].voters, isDeleted) {
		first--
	}
	switch {
	case first == 0:
		// The replica has never voted, so no commit has rested on it.
		return ""
	case first == len(promotions):
		return "it is a voter of the latest configuration"
	case slices.ContainsFunc(record.current.GetNewVoters(), isDeleted):
		return "the configuration without it is not finalized"
	}
	o.world.counters["path: deletion of a former voter checked"]++
	o.samplePartition(record.id)
	removal := promotions[first]
	isIncomplete := func(member *wire.Member) bool {
		held := o.copies[copyKey{id.Store(member.StoreId), record.id}]
		return held == nil || held.intactTimes[id.Replica(member.ReplicaId)] < removal.time
	}
	isSuccessor := func(member *wire.Member) bool {
		return !isIncomplete(member) && o.world.oracle.hasWrittenEntry(record, member, min(removal.committedIndex, record.lastIndex))
	}
	isSufficient := func(later promotion) bool {
		// Only a store whose disk has been full since may go before its partition has three voters again.
		isRepaired := len(later.voters) >= 3 || deleted.node.device.wasFullSince(removal.time-maxFullReportAge)
		return hasMajority(later.voters, isSuccessor) &&
			(!deleted.isQuarantined() || isRepaired && !slices.ContainsFunc(later.voters, isIncomplete))
	}
	if slices.ContainsFunc(promotions[first:], isSufficient) {
		return ""
	}
	return fmt.Sprintf("no configuration since its removal at %v has had enough intact, complete replicas", removal.time)
}

// haveChildrenReplaced reports whether each child of parent has been split too, or has had a configuration whose voters have
// all been intact. Until then the parent's replicas are copies of the children. A majority suffices for the replica on n if
// its disk has just been full.
func (o *deletionOracle) haveChildrenReplaced(parent *partitionRecord, n *node) bool {
	lacksSpace := n.device.wasFullSince(o.world.now - maxFullReportAge)
	return !slices.ContainsFunc(parent.children, func(child *partitionRecord) bool {
		o.samplePartition(child.id)
		isIncomplete := func(member *wire.Member) bool {
			held := o.copies[copyKey{id.Store(member.StoreId), child.id}]
			return held == nil || held.intactTimes[id.Replica(member.ReplicaId)] == 0
		}
		return !child.isSplit() && !slices.ContainsFunc(o.promotions[child.id], func(candidate promotion) bool {
			return !slices.ContainsFunc(candidate.voters, isIncomplete) ||
				lacksSpace && hasMajority(candidate.voters, func(member *wire.Member) bool { return !isIncomplete(member) })
		})
	})
}
