package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The recovery family is an operator who forces recoveries too early: the abandoned replicas are only down, paused or
// cut off. In the healed cluster, the same operator recovers each partition that nothing else can.
var _ = registerFamily(family{name: "recovery", setUp: setUpRecoveries, faults: []fault{
	{"forced recovery", 2, forceRecoveryOfUnreachableQuorum},
	{"forced recovery from quarantined data", 2, forceRecoveryFromQuarantine},
}})

// stuckDuration is the time without a primary, in the healed cluster, after which the operator forces a recovery.
const stuckDuration = 25 * time.Second

type recoveryOperator struct {
	world *world
	// isEnabled is true in few seeds, because a recovery exempts most of a history from the checks of its clients.
	isEnabled bool
	// healTime is the time of the final heal or of the latest recovery after it, or 0.
	healTime time.Duration
}

func setUpRecoveries(w *world) {
	o := &w.recoveries
	o.isEnabled = slices.Contains(w.selection.Focus, "recovery") || w.isSelected("recovery") && w.drawChance(0.3)
	w.hooks.onFinalHeal.subscribe(func(*world) { o.healTime = w.now })
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) {
		if o.healTime != 0 && w.now > o.healTime+stuckDuration && status.PartitionsWithoutPrimary > 0 {
			o.healTime = w.now - stuckDuration + 5*time.Second
			w.recoveries.recoverStuckPartitions()
		}
	})
	// The oracle learns the voters of a recovery only from its promotion, and they may be outside the majority.
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		return query.partition.forks.isRecoveryRequested && w.recoveries.isRecoveryPending(query.partition)
	})
}

// isRecoveryPending reports whether the manager lists other nodes than the latest promotion.
func (o *recoveryOperator) isRecoveryPending(record *partitionRecord) bool {
	latest := record.configurations[len(record.configurations)-1]
	current := o.world.findCurrentVoters(record.id)
	isSame := func(size int) bool { return size == len(current) }
	return len(current) == 0 || (!isSame(len(latest.NewVoters)) || !haveSameNodes(current, latest.NewVoters)) &&
		(!isSame(len(latest.OldVoters)) || !haveSameNodes(current, latest.OldVoters))
}

func (o *recoveryOperator) requestRecovery(record *partitionRecord, source string, allowsEmpty bool) {
	w := o.world
	getState[forkOracle](w).startSampling()
	record.forks.isRecoveryRequested = true
	request := &keelsonv1.ForceRecoverRequest{Partition: record.id.GetIndex(), Confirm: true, Source: source, AllowEmpty: allowsEmpty}
	w.operator.callAdmin("ForceRecover", request, func(body []byte) {
		var response keelsonv1.ForceRecoverResponse
		mustSucceed(response.UnmarshalVT(body))
		if response.Importing {
			w.counters["path: quarantined store imported"]++
			w.runAfter(200*time.Millisecond, func() {
				if w.injector.isEnabled {
					o.requestRecovery(record, source, allowsEmpty)
				}
			})
		}
	})
}

func (i *injector) chooseRecoverablePartition() *partitionRecord {
	w := i.world
	if !w.recoveries.isEnabled || !i.isEnabled || !w.oracle.isTableFinalized() {
		return nil
	}
	return chooseValue(w.random, w.oracle.partitions...)
}

// attemptRecovery asks for the recovery of any partition. The manager refuses if that has a quorum.
func (i *injector) attemptRecovery() {
	if record := i.chooseRecoverablePartition(); record != nil {
		i.world.recoveries.requestRecovery(record, "", false)
	}
}

func forceRecoveryOfUnreachableQuorum(i *injector) bool {
	w := i.world
	record := i.chooseRecoverablePartition()
	if record == nil || record.current == nil {
		return false
	}
	voters := record.current.NewVoters
	var abandoned []*machine
	for _, index := range w.random.Perm(len(voters))[:(len(voters)+1)/2] {
		abandoned = append(abandoned, w.nodesByID[id.Node(voters[index].NodeId)].machine)
	}
	if w.drawChance(0.5) {
		// They keep serving a client.
		abandoned = append(abandoned, chooseValue(w.random, w.clients...).machine)
		w.network.cutLinks(maxFaultDuration, func(from, to *machine) bool {
			return slices.Contains(abandoned, from) != slices.Contains(abandoned, to)
		})
	} else {
		for _, stopped := range abandoned {
			stopped.restartAfter(w.drawDelay(maxFaultDuration), false)
		}
	}
	for range 3 {
		w.runAfter(w.drawDelay(maxFaultDuration), func() {
			if i.isEnabled {
				w.recoveries.requestRecovery(record, "", false)
			}
		})
	}
	return true
}

func forceRecoveryFromQuarantine(i *injector) bool {
	w := i.world
	record := i.chooseRecoverablePartition()
	if record == nil || w.operator.status.GetQuarantinedCount() == 0 {
		return false
	}
	w.listQuarantine(func(entries []*keelsonv1.QuarantineInfo) {
		entries = selectSources(entries, record)
		if len(entries) > 0 && i.isEnabled {
			w.counters["path: recovery from quarantined data requested"]++
			w.recoveries.requestRecovery(record, chooseValue(w.random, entries...).Id, false)
		}
	})
	return true
}

// recoverStuckPartitions acts only where the world explains the loss of the quorum, so that it hides no other failure.
func (o *recoveryOperator) recoverStuckPartitions() {
	w := o.world
	isStuck := func(record *partitionRecord) bool {
		return record.forks.isRecoveryRequested || w.hasQuarantinedVoter(record) || o.isEnabled && w.hasLostQuorum(record)
	}
	for _, record := range w.oracle.partitions {
		if isStuck(record) {
			o.recoverIfUnavailable(record)
		}
		if record.forks.isRecoveryRequested && len(record.splits) > 0 {
			// The recovery may have completed a split whose children get no command before their own recovery.
			for _, index := range w.getLayout().GetChildren(record.id.GetIndex()) {
				o.recoverIfUnavailable(w.oracle.getPartition(id.MakePartition(record.id.GetTable(), index)))
			}
		}
	}
	for _, parent := range listLostSplits(w, isStuck) {
		o.recoverIfUnavailable(parent)
	}
}

// recoverIfUnavailable sometimes names a quarantined replica, since an empty partition needs a node without one.
func (o *recoveryOperator) recoverIfUnavailable(record *partitionRecord) {
	w := o.world
	w.operator.callAdmin("DescribePartition", &keelsonv1.DescribePartitionRequest{Partition: record.id.GetIndex()}, func(body []byte) {
		var description keelsonv1.DescribePartitionResponse
		mustSucceed(description.UnmarshalVT(body))
		if description.Health < keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY {
			return
		}
		w.listQuarantine(func(entries []*keelsonv1.QuarantineInfo) {
			sources := slices.DeleteFunc(selectSources(entries, record), func(entry *keelsonv1.QuarantineInfo) bool { return entry.Kind != "replica" })
			if len(sources) > 0 && (len(sources) == len(w.nodes) || w.drawChance(0.5)) {
				o.requestRecovery(record, chooseValue(w.random, sources...).Id, false)
			} else {
				o.requestRecovery(record, "", true)
			}
		})
	})
}

func selectSources(entries []*keelsonv1.QuarantineInfo, record *partitionRecord) []*keelsonv1.QuarantineInfo {
	return slices.DeleteFunc(entries, func(entry *keelsonv1.QuarantineInfo) bool {
		return entry.Table != "default" || entry.Partition != record.id.GetIndex() || !entry.Consistent
	})
}
