package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxVerificationGap is the time for which the deletion of a store can be impossible before its verifications are void.
const maxVerificationGap = 10 * time.Second

// quarantinedStore is a store that the directory of a node's current process has set aside.
type quarantinedStore struct {
	*wire.QuarantinedStore
	// isDeletionRequested is true if the operator has asked for the deletion.
	isDeletionRequested bool
	// verified holds the partitions whose data has been read for the deletion. Those reads end at different times.
	verified map[id.Partition]bool
	// deletableTime is the latest time at which the deletion lacked only evidence.
	deletableTime time.Duration
}

// recordQuarantinedStores takes the stores of an inventory.
func (n *node) recordQuarantinedStores(reported []*wire.QuarantinedStore) {
	for _, store := range reported {
		if known := n.findQuarantinedStore(id.Store(store.StoreId)); known != nil {
			known.QuarantinedStore = store
		} else {
			n.quarantinedStores = append(n.quarantinedStores, &quarantinedStore{QuarantinedStore: store})
		}
	}
}

func (n *node) findQuarantinedStore(store id.Store) *quarantinedStore {
	for _, quarantined := range n.quarantinedStores {
		if id.Store(quarantined.StoreId) == store {
			return quarantined
		}
	}
	return nil
}

// deleteQuarantinedStore makes n delete a store on the operator's command, and reports whether n has that store. The
// request lasts as long as the Leader and the node's process.
func (l *Leader) deleteQuarantinedStore(n *node, store id.Store) bool {
	quarantined := n.findQuarantinedStore(store)
	if quarantined != nil {
		quarantined.isDeletionRequested = true
	}
	return quarantined != nil
}

// updateQuarantinedStores forgets the stores that heartbeat no longer lists, and requests the contents of new ones.
func (l *Leader) updateQuarantinedStores(n *node, heartbeat *wire.Heartbeat) {
	n.quarantinedStoreIDs = heartbeat.QuarantinedStoreIds
	n.quarantinedStores = slices.DeleteFunc(n.quarantinedStores, func(store *quarantinedStore) bool {
		return !slices.Contains(heartbeat.QuarantinedStoreIds, store.StoreId)
	})
	// Release 0.1.0, whose heartbeats have no sequence, never describes its stores.
	if len(n.quarantinedStores) < len(heartbeat.QuarantinedStoreIds) && heartbeat.Sequence != 0 {
		n.inventory.nextTime = min(n.inventory.nextTime, l.now+inventoryTimeout)
	}
}

// explainOperatorQuarantine returns why only the operator may delete a replica of a quarantined store, or "".
func (l *Leader) explainOperatorQuarantine(replica *wire.ReplicaResponse) string {
	partition := id.Partition(replica.Partition)
	promised := id.ConfigurationNumber(replica.Promised)
	switch p := l.findPartition(partition); {
	case l.droppedTables[partition.GetTable()]:
		return ""
	case replica.Quarantine != nil:
		return "it was quarantined before its store was"
	case p == nil:
		return "the manager does not know its table"
	case replica.Configuration.GetRecoveryCount() != p.recoveryCount:
		return "a forced recovery may have abandoned its writes"
	case isBeyondFork(replica, p.redundancy.forks):
		return "it may hold acknowledged writes that the partition has lost"
	case promised != id.InitialNumber && promised.GetGeneration() != l.getGeneration():
		return "it took no part in the manager rebuild"
	default:
		return ""
	}
}

// explainQuarantinedReplica returns why a replica of a quarantined store is kept, or "" if nothing needs it.
func (l *Leader) explainQuarantinedReplica(replica *wire.ReplicaResponse) string {
	if reason := l.explainOperatorQuarantine(replica); reason != "" {
		return reason
	}
	if p := l.findPartition(id.Partition(replica.Partition)); p != nil && !l.mayHaveIntactVoters(p, p.countFullRedundancy()) {
		return "its partition is not fully redundant"
	}
	return ""
}

// listDependentPartitions returns the partitions that must be fully redundant before store is deleted. isDeletable is
// false if that would not suffice at present.
func (l *Leader) listDependentPartitions(n *node, store *quarantinedStore) (partitions []*partitionState, isDeletable bool) {
	if l.isRebuildStarting() || l.countRebuilding() > 0 || n.isMember(id.Store(store.StoreId)) || len(store.Replicas) > 0 && n.mayHaveDiverged(store.QuarantinedStore) {
		return nil, false
	}
	for _, replica := range store.Replicas {
		if l.explainQuarantinedReplica(replica) != "" {
			return nil, false
		}
		if p := l.findPartition(id.Partition(replica.Partition)); p != nil {
			partitions = append(partitions, p)
		}
	}
	if !store.Incomplete {
		return partitions, true
	}
	// The unreadable part of the WAL may describe a replica of any partition, in any state.
	if !slices.Contains(n.record.PreviousStores, store.StoreId) || slices.ContainsFunc(l.tables, func(t *table) bool { return t.underReplicatedCount > 0 }) {
		return nil, false
	}
	for _, t := range l.tables {
		for index := range t.partitions {
			if p := &t.partitions[index]; p.recoveryCount != 0 && !slices.Contains(partitions, p) {
				return nil, false
			}
		}
	}
	return partitions, true
}

// listObsoleteStores returns the quarantined stores that n may delete now.
func (l *Leader) listObsoleteStores(n *node) (stores []uint64) {
	for _, store := range n.quarantinedStores {
		partitions, isDeletable := l.listDependentPartitions(n, store)
		lacksEvidence := func(p *partitionState) bool { return !l.isFullyRedundant(p) || !store.verified[p.id] }
		if store.isDeletionRequested || isDeletable && !slices.ContainsFunc(partitions, lacksEvidence) {
			stores = append(stores, store.StoreId)
		}
	}
	return stores
}

// requestStoreEvidence asks for the statuses and verifications on which a later listObsoleteStores rests.
func (l *Leader) requestStoreEvidence(n *node) {
	for _, store := range n.quarantinedStores {
		partitions, isDeletable := l.listDependentPartitions(n, store)
		if store.verified == nil || l.now > store.deletableTime+maxVerificationGap {
			store.verified = map[id.Partition]bool{}
		}
		if isDeletable {
			store.deletableTime = l.now
		}
		for _, p := range partitions {
			l.requestRedundancy(p)
			switch {
			case !l.isFullyRedundant(p):
			case l.isDataVerified(p):
				store.verified[p.id] = true
			case !store.verified[p.id]:
				l.requestVerification(p)
			}
		}
	}
}
