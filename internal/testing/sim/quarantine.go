package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var _ = registerFamily(family{name: "quarantine", setUp: setUpQuarantine})

// quarantineOracle tracks the quarantined replicas, and is the operator who deletes those that block a repair.
// Its waiver and its operator apply only after a rollback or a forced recovery. Any other quarantine is a violation.
type quarantineOracle struct {
	world *world
	// quarantined holds the replicas whose latest state record is marked as quarantined, and those deleted in that state.
	quarantined map[copyKey]bool
	// deletable holds the replicas whose deletion the operator has requested.
	deletable map[copyKey]bool
	// hasQuarantined holds the partitions of which a replica has been quarantined at some time.
	hasQuarantined map[id.Partition]bool
}

func setUpQuarantine(w *world) {
	o := getState[quarantineOracle](w)
	*o = quarantineOracle{world: w, quarantined: map[copyKey]bool{}, deletable: map[copyKey]bool{}, hasQuarantined: map[id.Partition]bool{}}
	w.hooks.onRecord.subscribe(o.observeRecord)
	w.hooks.onStatus.subscribe(o.deleteBlockers)
	w.hooks.permitsDeletion.subscribe(func(deleted deletion) bool {
		key := copyKey{deleted.store, deleted.partition}
		return o.deletable[key] && o.quarantined[key]
	})
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		return w.hasQuarantinedVoter(query.partition) && slices.ContainsFunc(query.partition.listVoterSets(), func(voters []*wire.Member) bool {
			return !hasMajority(voters, func(member *wire.Member) bool {
				store := id.Store(member.StoreId)
				return !o.quarantined[copyKey{store, query.partition.id}] && !w.oracle.getStore(store).isDamaged &&
					slices.Contains(query.majority, w.nodesByID[id.Node(member.NodeId)].machine)
			})
		})
	})
}

func (w *world) hasQuarantinedVoter(record *partitionRecord) bool {
	return slices.ContainsFunc(slices.Concat(record.listVoterSets()...), func(member *wire.Member) bool {
		return getState[quarantineOracle](w).quarantined[copyKey{id.Store(member.StoreId), record.id}]
	})
}

// observeRecord requires a cause for each quarantine, since it waives liveness and would hide a conflict. The cause is a
// fact of the world: the manager's own doubt is none.
func (o *quarantineOracle) observeRecord(event recordEvent) {
	state := event.record.State
	if state == nil || state.Tombstone {
		return
	}
	w := o.world
	key := copyKey{event.node.storeID, id.Partition(event.record.Partition)}
	if state.Quarantine != nil && !o.quarantined[key] {
		w.counters["path: replica quarantined"]++
		o.hasQuarantined[key.partition] = true
		if !w.oracle.getPartition(key.partition).forks.permitsQuarantine() && !isAbandonedByDescendant(w, key.partition, state.Quarantine) {
			w.reportViolation("quarantine without a cause: %s set its replica of partition %v aside for %v", event.node.name, key.partition, state.Quarantine)
		}
	}
	o.quarantined[key] = state.Quarantine != nil
}

func (w *world) listQuarantine(receive func([]*keelsonv1.QuarantineInfo)) {
	w.operator.callAdmin("ListQuarantine", &keelsonv1.ListQuarantineRequest{}, func(body []byte) {
		var response keelsonv1.ListQuarantineResponse
		mustSucceed(response.UnmarshalVT(body))
		receive(response.Entries)
	})
}

func (o *quarantineOracle) deleteBlockers(status *keelsonv1.GetStatusResponse) {
	w := o.world
	if !getState[forkOracle](w).isSampling {
		return
	}
	// While faults are injected, the copies mostly stay, for later faults to meet them.
	if status.QuarantinedCount == 0 || status.PartitionsUnderReplicated == 0 || w.injector.isEnabled && !w.drawChance(0.1) ||
		w.isScripted && w.recoveries.healTime == 0 {
		return
	}
	w.listQuarantine(func(entries []*keelsonv1.QuarantineInfo) {
		for _, entry := range entries {
			if !entry.BlocksRepair {
				continue
			}
			for _, record := range w.oracle.allPartitions {
				if entry.Table == "default" && record.id.GetIndex() == entry.Partition {
					o.deletable[copyKey{w.nodesByID[id.HashNodeName(entry.Node)].storeID, record.id}] = true
				}
			}
			w.operator.callAdmin("DeleteQuarantine", &keelsonv1.DeleteQuarantineRequest{Id: entry.Id}, nil)
		}
	})
}
