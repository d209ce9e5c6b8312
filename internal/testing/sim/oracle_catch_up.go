package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// omitUnreachableLogs returns the healed majority without the nodes whose log ends before the retained log of every
// voter there that has the last committed entry. Only a copy can bring such a node up to date, so its rows are of no use
// to a voter that has lost its own.
func (w *world) omitUnreachableLogs(query livenessQuery) []*machine {
	record := query.partition
	voters := slices.Concat(record.listVoterSets()...)
	lowestBase := record.lastIndex
	for _, voter := range voters {
		store := w.oracle.getStore(id.Store(voter.StoreId))
		if slices.Contains(query.majority, w.nodesByID[id.Node(voter.NodeId)].machine) && !store.isDamaged && w.oracle.hasWrittenEntry(record, voter, record.lastIndex) {
			lowestBase = min(lowestBase, id.Index(findDurableValue(store.getReplica(record.id).bases, store.durable)))
		}
	}
	// Only the retention limit may cost a voter the entries of its gap.
	isRetentionReached := slices.ContainsFunc(voters, func(voter *wire.Member) bool {
		return w.oracle.getStore(id.Store(voter.StoreId)).durable > w.retentionBytes
	})
	machines := slices.Clone(query.majority)
	for _, voter := range voters {
		n := w.nodesByID[id.Node(voter.NodeId)]
		if _, isKnown := record.entries[lowestBase]; isKnown && n.storeID == id.Store(voter.StoreId) &&
			(!w.oracle.hasWrittenEntry(record, voter, lowestBase) || isRetentionReached && w.hasGapBefore(n, record.id, lowestBase)) {
			machines = slices.DeleteFunc(machines, func(m *machine) bool { return m == n.machine })
		}
	}
	return machines
}

// hasGapBefore reports whether the rows of n precede both its own log and index, so that no log continues them.
func (w *world) hasGapBefore(n *node, partitionID id.Partition, index id.Index) bool {
	store := w.oracle.getStore(n.storeID)
	base := findDurableValue(store.getReplica(partitionID).bases, store.durable)
	return max(n.data.partitions[partitionID].progress.GetAppliedIndex(), 1) < min(base, uint64(index))
}

// hasLostLastCurrentCopy reports whether one fault has taken a voter's disk and another a voter's applied data, while every
// intact voter was behind the log that remains. The guards of those faults count a lagging voter as a copy.
func (w *world) hasLostLastCurrentCopy(record *partitionRecord) bool {
	_, wasDamaged := w.damage.exceeded[record.id]
	isLost := func(voter *wire.Member) bool { return w.oracle.getStore(id.Store(voter.StoreId)).isDamaged }
	if !wasDamaged || !slices.ContainsFunc(slices.Concat(record.listVoterSets()...), isLost) {
		return false
	}
	return w.damage.findIntactVoter(record, keys.MakeFullRange(), w.machines) != nil &&
		w.damage.findIntactVoter(record, keys.MakeFullRange(), w.omitUnreachableLogs(livenessQuery{record, w.machines})) == nil
}
