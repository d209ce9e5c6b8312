package recovery

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxVerificationGap is the time for which the deletion of a store can be impossible before its verifications are void.
const maxVerificationGap = 10 * time.Second

// fullDiskMemory is the time for which a full disk counts as such for the deletion of a store. A disk that a copy has
// filled gets that space back when the copy is cancelled, until the next one.
const fullDiskMemory = 10 * time.Second

// StoreCollector decides which quarantined stores a node may delete.
type StoreCollector struct {
	term       *view.Term
	tables     *view.TableSet
	redundancy *scheduler.RedundancyTracker
	repairer   *scheduler.Repairer
}

func NewStoreCollector(
	term *view.Term, tables *view.TableSet, redundancy *scheduler.RedundancyTracker, repairer *scheduler.Repairer,
) *StoreCollector {
	return &StoreCollector{term: term, tables: tables, redundancy: redundancy, repairer: repairer}
}

// RecordQuarantinedStores takes the stores of an inventory.
func RecordQuarantinedStores(n *view.Node, reported []*wire.QuarantinedStore) {
	for _, store := range reported {
		if known := findQuarantinedStore(n, id.Store(store.StoreId)); known != nil {
			known.QuarantinedStore = store
		} else {
			n.QuarantinedStores = append(n.QuarantinedStores, &view.QuarantinedStore{QuarantinedStore: store})
		}
	}
}

func findQuarantinedStore(n *view.Node, store id.Store) *view.QuarantinedStore {
	for _, quarantined := range n.QuarantinedStores {
		if id.Store(quarantined.StoreId) == store {
			return quarantined
		}
	}
	return nil
}

// DeleteQuarantinedStore makes n delete a store on the operator's command, and reports whether n has that store. The
// request lasts as long as the Leader and the node's process.
func (co *StoreCollector) DeleteQuarantinedStore(n *view.Node, store id.Store) bool {
	quarantined := findQuarantinedStore(n, store)
	if quarantined != nil {
		quarantined.IsDeletionRequested = true
	}
	return quarantined != nil
}

// UpdateQuarantinedStores forgets the stores that heartbeat no longer lists, and requests the contents of new ones.
func (co *StoreCollector) UpdateQuarantinedStores(n *view.Node, heartbeat *wire.Heartbeat) {
	n.QuarantinedStoreIDs = heartbeat.QuarantinedStoreIds
	n.QuarantinedStores = slices.DeleteFunc(n.QuarantinedStores, func(store *view.QuarantinedStore) bool {
		return !slices.Contains(heartbeat.QuarantinedStoreIds, store.StoreId)
	})
	for _, store := range n.QuarantinedStores {
		if n.IsFull || slices.ContainsFunc(store.Replicas, func(replica *wire.ReplicaResponse) bool {
			return slices.ContainsFunc(co.listLeaves(id.Partition(replica.Partition)),
				func(p *view.Partition) bool { return p.RepairPriority != 0 && co.repairer.IsBlockedByStores(p, n) })
		}) {
			store.FullTime = co.term.Now
		}
	}
	if len(n.QuarantinedStores) < len(heartbeat.QuarantinedStoreIds) {
		n.Inventory.NextTime = min(n.Inventory.NextTime, co.term.Now+InventoryTimeout)
	}
}

// listLeaves returns the leaves that hold the data of partition now.
func (co *StoreCollector) listLeaves(partition id.Partition) []*view.Partition {
	if t := co.tables.ByID[partition.GetTable()]; t != nil {
		return t.ListLeavesBelow(partition.GetIndex())
	}
	return nil
}

// explainOperatorQuarantine returns why only the operator may delete a replica of a quarantined store, or "".
func (co *StoreCollector) explainOperatorQuarantine(replica *wire.ReplicaResponse) string {
	partition := id.Partition(replica.Partition)
	promised := id.ConfigurationNumber(replica.Promised)
	leaves, knownForks := co.listLeaves(partition), []*wire.Fork(nil)
	if p := co.tables.FindPartition(partition); p != nil {
		knownForks = p.GetForks()
	} else if t := co.tables.ByID[partition.GetTable()]; t != nil && t.Parents[partition.GetIndex()] != nil {
		knownForks = t.Parents[partition.GetIndex()].Record.Forks
	}
	isOfOtherHistory := func(p *view.Partition) bool { return replica.Configuration.GetRecoveryCount() != p.RecoveryCount }
	switch {
	case co.tables.Dropped[partition.GetTable()]:
		return ""
	case replica.Quarantine != nil:
		return "it was quarantined before its store was"
	case co.tables.ByID[partition.GetTable()] == nil:
		return "the manager does not know its table"
	case len(leaves) == 0:
		return "it descends from a split that the partition has lost"
	case slices.ContainsFunc(leaves, isOfOtherHistory):
		return "a forced recovery may have abandoned its writes"
	case isBeyondFork(replica, knownForks):
		return "it may hold acknowledged writes that the partition has lost"
	case promised != id.InitialNumber && promised.GetGeneration() != co.term.GetGeneration():
		return "it took no part in the manager rebuild"
	default:
		return ""
	}
}

// ExplainQuarantinedReplica returns why a replica of a quarantined store is kept, or "" if nothing needs it.
func (co *StoreCollector) ExplainQuarantinedReplica(replica *wire.ReplicaResponse) string {
	if reason := co.explainOperatorQuarantine(replica); reason != "" {
		return reason
	}
	for _, p := range co.listLeaves(id.Partition(replica.Partition)) {
		if !co.redundancy.MayHaveIntactVoters(p, scheduler.CountFullRedundancy(p)) {
			return "its partition is not fully redundant"
		}
	}
	return ""
}

// requirement is the number of intact voters that a partition needs before a store is deleted.
type requirement struct {
	partition  *view.Partition
	voterCount int
}

// makeRequirement asks for full redundancy, unless that needs the space of a store on n. All remaining voters then
// suffice if they are a majority of the table's replicas, as for an obsolete replica that blocks a repair.
func (co *StoreCollector) makeRequirement(p *view.Partition, n *view.Node, lacksSpace bool) requirement {
	if lacksSpace && co.repairer.HasRoomWithoutStores(p, n) && co.repairer.IsOnlyTarget(p, n) {
		return requirement{p, max(len(p.Voters), quorum.CountMajority(int(p.Table.Info.ReplicaCount)))}
	}
	return requirement{p, scheduler.CountFullRedundancy(p)}
}

// listRequirements returns what the deletion of store needs evidence of. isDeletable is false if that would not suffice,
// or is known to be untrue.
func (co *StoreCollector) listRequirements(
	n *view.Node, store *view.QuarantinedStore, lacksSpace bool,
) (requirements []requirement, isDeletable bool) {
	if co.term.IsRebuildStarting() || co.tables.CountRebuilding() > 0 || n.IsMember(id.Store(store.StoreId)) ||
		len(store.Replicas) > 0 && MayHaveDiverged(n, store.QuarantinedStore) {
		return nil, false
	}
	addRequirement := func(p *view.Partition) bool {
		required := co.makeRequirement(p, n, lacksSpace)
		requirements = append(requirements, required)
		return co.redundancy.MayHaveIntactVoters(p, required.voterCount)
	}
	for _, replica := range store.Replicas {
		if co.explainOperatorQuarantine(replica) != "" {
			return nil, false
		}
		for _, p := range co.listLeaves(id.Partition(replica.Partition)) {
			if !addRequirement(p) {
				return nil, false
			}
		}
	}
	if !store.Incomplete {
		return requirements, true
	}
	// The unreadable part of the WAL may describe a replica of any partition, in any state.
	if !slices.Contains(n.Record.PreviousStores, store.StoreId) {
		return nil, false
	}
	isListed := make(map[*view.Partition]bool, len(requirements))
	for _, required := range requirements {
		isListed[required.partition] = true
	}
	for _, t := range co.tables.All {
		for _, p := range t.Partitions {
			isAtRisk := p.RecoveryCount != 0 || p.Health.IsUnderReplicated
			if isAtRisk && !isListed[p] && (p.RecoveryCount != 0 || !addRequirement(p)) {
				return nil, false
			}
		}
	}
	return requirements, true
}

// ListObsoleteStores returns the quarantined stores that n may delete now.
func (co *StoreCollector) ListObsoleteStores(n *view.Node) (stores []uint64) {
	for _, store := range n.QuarantinedStores {
		lacksSpace := store.FullTime != 0 && co.term.Now < store.FullTime+fullDiskMemory
		requirements, isDeletable := co.listRequirements(n, store, lacksSpace)
		lacksEvidence := func(r requirement) bool {
			return !co.redundancy.HasIntactVoters(r.partition, r.voterCount) || !store.Verified[r.partition.ID]
		}
		if store.IsDeletionRequested || isDeletable && !slices.ContainsFunc(requirements, lacksEvidence) {
			stores = append(stores, store.StoreId)
		}
	}
	return stores
}

// RequestStoreEvidence asks for the statuses and verifications on which a later ListObsoleteStores rests.
func (co *StoreCollector) RequestStoreEvidence(n *view.Node) {
	if slices.ContainsFunc(n.QuarantinedStores, func(store *view.QuarantinedStore) bool { return store.FullTime == co.term.Now }) {
		co.requestRemovalOfVoters(n)
	}
	for _, store := range n.QuarantinedStores {
		// A verification can take longer than the copy that fills the disk again.
		requirements, isDeletable := co.listRequirements(n, store, store.FullTime != 0)
		if store.Verified == nil || co.term.Now > store.DeletableTime+maxVerificationGap {
			store.Verified = map[id.Partition]bool{}
		}
		if isDeletable {
			store.DeletableTime = co.term.Now
		}
		for _, required := range requirements {
			p := required.partition
			co.redundancy.RequestIntactVoters(p, required.voterCount)
			switch {
			case !co.redundancy.HasIntactVoters(p, required.voterCount):
			case co.redundancy.IsDataVerified(p):
				store.Verified[p.ID] = true
			case !store.Verified[p.ID]:
				co.redundancy.RequestVerification(p)
			}
		}
	}
}

// requestRemovalOfVoters asks for the statuses on which the voters in the quarantined stores of n are removed.
func (co *StoreCollector) requestRemovalOfVoters(n *view.Node) {
	for _, p := range n.Partitions {
		if slices.ContainsFunc(p.Voters, func(m state.Member) bool { return co.repairer.IsRepairBlockedByVoter(p, m) }) {
			co.redundancy.RequestStatus(p)
		}
	}
}

// MayHaveDiverged reports whether a quarantined store may have writes that the directory which continued under its ID
// lacked. After a rollback that nobody could detect, it is then the only holder of acknowledged ones.
func MayHaveDiverged(n *view.Node, store *wire.QuarantinedStore) bool {
	if len(store.ActivatedIncarnations) == 0 {
		return false // Release 0.1.0 wrote it, or it was never active.
	}
	starts := n.FindHistory(store.StoreId).GetStarts()
	for index, start := range slices.Backward(starts) {
		if slices.Contains(store.ActivatedIncarnations, start.Incarnation) {
			return index+1 < len(starts) && starts[index+1].Position < store.EndPosition
		}
	}
	return true
}
