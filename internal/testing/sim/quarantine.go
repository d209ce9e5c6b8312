package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var _ = registerFamily(family{name: "quarantine", setUp: setUpQuarantine})

// quarantineOracle tracks the quarantined replicas, and is the operator who deletes those that block a repair.
type quarantineOracle struct {
	world *world
	// quarantined holds the replicas whose latest state record is marked as quarantined.
	quarantined map[copyKey]bool
	// deletable holds the replicas whose deletion the operator has requested.
	deletable map[copyKey]bool
}

func setUpQuarantine(w *world) {
	o := getState[quarantineOracle](w)
	*o = quarantineOracle{world: w, quarantined: map[copyKey]bool{}, deletable: map[copyKey]bool{}}
	w.hooks.onRecord.subscribe(o.observeRecord)
	w.hooks.onStatus.subscribe(o.deleteBlockers)
	w.hooks.permitsDeletion.subscribe(func(deleted deletion) bool { return o.deletable[copyKey{deleted.store, deleted.partition}] })
	// A quarantined voter does not count, until the operator uses it or a new replica has replaced it.
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		return slices.ContainsFunc(query.partition.listVoterSets(), func(voters []*wire.Member) bool {
			isQuarantined := func(member *wire.Member) bool {
				return o.quarantined[copyKey{id.Store(member.StoreId), query.partition.id}]
			}
			return slices.ContainsFunc(voters, isQuarantined) && !hasMajority(voters, func(member *wire.Member) bool {
				return !isQuarantined(member) && slices.Contains(query.majority, w.nodesByID[id.Node(member.NodeId)].machine) &&
					!w.oracle.getStore(id.Store(member.StoreId)).isDamaged
			})
		})
	})
}

func (o *quarantineOracle) observeRecord(event recordEvent) {
	if state := event.record.State; state != nil && !state.Tombstone {
		o.quarantined[copyKey{event.node.storeID, id.Partition(event.record.Partition)}] = state.Quarantine != nil
	}
}

func (o *quarantineOracle) deleteBlockers(status *keelsonv1.GetStatusResponse) {
	w := o.world
	if status.QuarantinedCount == 0 || status.PartitionsUnderReplicated == 0 {
		return
	}
	w.operator.callAdmin("ListQuarantine", &keelsonv1.ListQuarantineRequest{}, func(body []byte) {
		var response keelsonv1.ListQuarantineResponse
		mustSucceed(response.UnmarshalVT(body))
		for _, entry := range response.Entries {
			if !entry.BlocksRepair {
				continue
			}
			for _, record := range w.oracle.partitions {
				if entry.Table == "default" && record.id.GetIndex() == entry.Partition {
					o.deletable[copyKey{w.nodesByID[id.HashNodeName(entry.Node)].storeID, record.id}] = true
				}
			}
			w.operator.callAdmin("DeleteQuarantine", &keelsonv1.DeleteQuarantineRequest{Id: entry.Id}, nil)
		}
	})
}
