package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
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
	machines := slices.Clone(query.majority)
	for _, voter := range voters {
		n := w.nodesByID[id.Node(voter.NodeId)]
		if _, isKnown := record.entries[lowestBase]; isKnown && n.storeID == id.Store(voter.StoreId) && !w.oracle.hasWrittenEntry(record, voter, lowestBase) {
			machines = slices.DeleteFunc(machines, func(m *machine) bool { return m == n.machine })
		}
	}
	return machines
}
