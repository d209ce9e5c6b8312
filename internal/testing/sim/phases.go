package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// primaryTimeout is the time within which a partition with a quorum must serve again.
	primaryTimeout = 30 * time.Second
	// repairTimeout is the time within which a healed cluster must be fully replicated.
	repairTimeout = time.Minute
	// quiescenceTimeout allows for the longest backoff of a workflow's message or effect.
	quiescenceTimeout = 3 * time.Minute
	// observationTime is the time for which a healed cluster runs although none of its partitions can recover.
	observationTime = 10 * time.Second
)

// phaseRunner takes a world from its faults to the final checks.
type phaseRunner struct{ world *world }

func (r *phaseRunner) runPhases() {
	w := r.world
	if w.drawChance(0.8) {
		r.waitForTable()
	}
	w.injector.startFaults()
	w.runFor(w.faultDuration)
	w.injector.isEnabled = false
	w.workload.isStopped = true
	w.runUntil(noDeadline, func() bool { return w.injector.suspensionCount == 0 })
	if w.oracle.isTableFinalized() {
		r.checkLivenessWithMajority()
	}
	r.checkFinalState()
}

func (r *phaseRunner) waitForTable() {
	w := r.world
	if !w.runUntil(primaryTimeout, w.oracle.isTableFinalized) {
		w.reportViolation("liveness: the table has no primaries after %v without faults", primaryTimeout)
	}
}

// chooseMajority returns a smallest majority of the nodes and manager members that includes the manager's quorum.
func (r *phaseRunner) chooseMajority() []*machine {
	w := r.world
	managerCount := len(w.managers)/2 + 1
	// Members that have lost their logs are not part of the manager's quorum, and a rebuild needs all members.
	if w.injector.hasLostManager || w.operator.removalTime != 0 ||
		!w.areManagersIntact() && w.counters["fault: empty, old or corrupt manager disk"]+w.counters["fault: old manager disk with stale marks"] > 0 {
		managerCount = len(w.managers)
	}
	var majority []*machine
	for _, index := range w.random.Perm(len(w.managers))[:managerCount] {
		majority = append(majority, w.managers[index].machine)
	}
	nodeCount := (len(w.managers)+len(w.nodes))/2 + 1 - (len(w.managers)/2 + 1)
	for _, index := range w.random.Perm(len(w.nodes))[:min(nodeCount+w.random.IntN(2), len(w.nodes))] {
		majority = append(majority, w.nodes[index].machine)
	}
	return majority
}

// checkLivenessWithMajority heals only a majority. Each partition with a quorum in it must then accept a write.
func (r *phaseRunner) checkLivenessWithMajority() {
	w := r.world
	majority := r.chooseMajority()
	w.writeTrace("PHASE liveness")
	var minority []*machine
	for _, excluded := range w.listServers() {
		if slices.Contains(majority, excluded) {
			continue
		}
		w.writeTrace("%s is outside the majority", excluded.name)
		minority = append(minority, excluded)
		if w.drawChance(0.5) {
			excluded.isHeldDown = true
			excluded.stopProcess(true)
		}
	}
	w.healAll()
	w.network.cutLinks(noDeadline, func(from, to *machine) bool { return slices.Contains(minority, from) != slices.Contains(minority, to) })

	// waitingKeys holds a key of each leaf, which can still be split.
	var waitingKeys []string
	isOver := false
	for _, record := range w.oracle.partitions {
		var key string
		key = r.probePartition(record.id, &isOver, func() {
			w.counters["path: write accepted with a bare majority"]++
			waitingKeys = slices.DeleteFunc(waitingKeys, func(other string) bool { return other == key })
		})
		waitingKeys = append(waitingKeys, key)
	}
	findOverdue := func() int {
		return slices.IndexFunc(waitingKeys, func(key string) bool {
			record := w.oracle.getPartition(w.findPartition(key))
			return w.hasQuorumIn(record, majority) && !w.hooks.waivesLiveness.isAnyTrue(livenessQuery{record, majority})
		})
	}
	// The promised time starts once the manager has a quorum. After the loss of its state, that needs the operator.
	if w.injector.hasLostManager && !w.runUntil(primaryTimeout, func() bool { return w.isManagerServing() || findOverdue() < 0 }) {
		w.reportViolation("liveness: the manager was not rebuilt within %v", primaryTimeout)
	}
	// A copy of a node that was started during the faults can displace that node later. The majority is up only after that.
	start := w.now
	w.runUntil(noDeadline, func() bool { return findOverdue() < 0 || w.now >= max(start, w.injector.lastExitTime)+primaryTimeout })
	if findOverdue() >= 0 {
		w.reportViolation("liveness: partition %v has a quorum in the healed majority, but accepted no write within %v",
			w.findPartition(waitingKeys[findOverdue()]), primaryTimeout)
	}
	isOver = true
	for _, key := range waitingKeys {
		if w.hasQuorumIn(w.oracle.getPartition(w.findPartition(key)), majority) {
			w.counters["path: liveness waived with a bare majority"]++
		}
	}
}

// isManagerServing reports whether the manager has a leader, and no rebuild waits for the operator to name missing nodes.
func (w *world) isManagerServing() bool {
	leader := w.findLeader()
	return leader != nil && !leader.member.GetState().IsRebuildWaiting()
}

// probePartition repeats a write until it succeeds or isOver is set.
func (r *phaseRunner) probePartition(partitionID id.Partition, isOver *bool, onSuccess func()) (partitionKey string) {
	w := r.world
	key := &keyState{}
	for suffix := 0; key.name == "" || w.findPartition(key.name) != partitionID; suffix++ {
		key.name = fmt.Sprint("probe-", len(w.workload.items), "-", suffix)
	}
	w.workload.items = append(w.workload.items, key)
	var sendWrite func()
	sendWrite = func() {
		if *isOver {
			return
		}
		w.workload.startWrite(w.clients[0], key, func(succeeded bool) {
			if succeeded {
				onSuccess()
			} else {
				w.runAfter(100*time.Millisecond, sendWrite)
			}
		})
	}
	sendWrite()
	return key.name
}

func listsStore(voters []*wire.Member, store id.Store) bool {
	return slices.ContainsFunc(voters, func(member *wire.Member) bool { return id.Store(member.StoreId) == store })
}

// hasQuorumIn reports whether the undamaged stores of machines are a quorum of the partition's current configuration.
// If that is not known, or after a rebuild of the manager, it requires a quorum of every candidate.
func (w *world) hasQuorumIn(record *partitionRecord, machines []*machine) bool {
	sets := record.listVoterSets()
	if current := w.findCurrentVoters(record.id); current != nil && !w.injector.hasLostManager {
		isCurrent := func(voters []*wire.Member) bool { return len(voters) == len(current) && haveSameNodes(voters, current) }
		// The state of a restarted member can precede every candidate.
		if slices.ContainsFunc(sets, isCurrent) {
			sets = slices.DeleteFunc(sets, func(voters []*wire.Member) bool { return !isCurrent(voters) })
		}
	}
	for _, voters := range sets {
		if !hasMajority(voters, func(member *wire.Member) bool {
			return slices.Contains(machines, w.nodesByID[id.Node(member.NodeId)].machine) && !w.oracle.getStore(id.Store(member.StoreId)).isDamaged
		}) {
			return false
		}
	}
	return len(sets) > 0
}

// findCurrentVoters returns the nodes that the member with the latest state lists for a partition, or nil.
func (w *world) findCurrentVoters(partitionID id.Partition) (voters []*wire.Member) {
	table := routing.New()
	for _, m := range w.managers {
		if m.member != nil && m.member.GetState() != nil && m.member.GetState().GetRoutingVersion() > table.GetVersion() {
			table = routing.New()
			mustSucceed(table.Apply(m.member.GetState().MakeRoutingUpdate(0, 0)))
		}
	}
	route, _ := table.GetRoute(partitionID)
	for _, voter := range route.ListVoters() {
		voters = append(voters, &wire.Member{NodeId: uint64(voter)})
	}
	return voters
}

// checkFinalState heals everything, requires full redundancy, reads all data, and checks the history.
func (r *phaseRunner) checkFinalState() {
	w := r.world
	w.writeTrace("PHASE final")
	w.workload.isStopped = true
	for _, healed := range w.machines {
		healed.isHeldDown = false
	}
	w.hooks.onFinalHeal.notify(w)
	w.healAll()
	r.waitForRepair()
	if !w.runUntil(2*operationTimeout, r.areClientsIdle) {
		w.reportViolation("a client call outlived its timeout")
	}
	r.readFinalState(w.workload.items, func(key *keyState, done func(bool)) {
		w.workload.startScan(w.clients[0], key, &checker.Operation{Final: true, Scan: &checker.Scan{Limit: finalScanLimit}}, done)
	})
	r.readFinalWorkflows()
	options := checker.Options{AllowMissingFinalReads: w.workload.hasOmittedFinalRead}
	w.counters["path: partition unrecoverable"] += r.countUnrecoverablePartitions()
	w.historyOracle.checkHistory(options)
	w.hooks.onFinalCheck.notify(w)
	r.checkBudgets()
}

// checkBudgets requires a time at which each shard's budgets are empty and have no waiter. The work of an unrecoverable
// partition may never end.
func (r *phaseRunner) checkBudgets() {
	w := r.world
	if r.countUnrecoverablePartitions() > 0 {
		return
	}
	for _, n := range w.nodes {
		for index := range n.shards {
			if !w.runUntil(quiescenceTimeout, func() bool { return !n.isRunning() || index >= len(n.shards) || n.shards[index].IsIdle() }) {
				w.reportViolation("the budgets of shard %d of %s are not empty %v after the end of the workload", index, n.name, quiescenceTimeout)
			}
		}
	}
}

// readFinalWorkflows waits for pending messages and effects. Those of an unrecoverable partition may never run, so the
// reads of its workflows are not final, unless they must supersede one that was.
func (r *phaseRunner) readFinalWorkflows() {
	w := r.world
	hasFinalRead := map[*keyState]bool{}
	for deadline, delay := w.now+quiescenceTimeout, 100*time.Millisecond; len(w.workload.workflows) > 0; delay = min(2*delay, 10*time.Second) {
		r.readFinalState(w.workload.workflows, func(key *keyState, done func(bool)) {
			isFinal := hasFinalRead[key] || !w.historyOracle.isKeyUnrecoverable(key.name)
			hasFinalRead[key] = isFinal
			w.workload.hasOmittedFinalRead = w.workload.hasOmittedFinalRead || !isFinal
			w.workload.startWorkflowRead(w.clients[0], key, isFinal, done)
		})
		if w.now > deadline || r.areWorkflowsQuiescent() {
			return
		}
		w.runFor(delay)
	}
}

func (r *phaseRunner) countUnrecoverablePartitions() (count int) {
	for _, record := range r.world.oracle.partitions {
		if r.world.hooks.isUnrecoverable.isAnyTrue(record) {
			count++
		}
	}
	return count
}

// isRepaired reports whether a status shows full redundancy, apart from the unrecoverable partitions.
func (r *phaseRunner) isRepaired(status *keelsonv1.GetStatusResponse) bool {
	lostCount := uint32(r.countUnrecoverablePartitions())
	missingCount := max(len(r.world.oracle.partitions), r.world.partitionCount) - int(status.PartitionCount)
	return missingCount >= 0 && missingCount <= len(listLostSplits(r.world, r.world.hooks.isUnrecoverable.isAnyTrue)) && !status.RebuildRequired && status.NodesDown == 0 &&
		max(status.PartitionsWithoutPrimary, status.PartitionsUnderReplicated, status.PartitionsRebuilding) <= lostCount
}

func (r *phaseRunner) areClientsIdle() bool {
	return !slices.ContainsFunc(r.world.clients, func(c *client) bool { return c.callCount > 0 })
}

func (r *phaseRunner) waitForRepair() {
	w := r.world
	operator := &w.operator
	start := w.now
	nextUndrain := w.now
	if !w.runUntil(repairTimeout, func() bool {
		status := operator.status
		if status.GetNodesDraining() > 0 && w.now >= nextUndrain {
			nextUndrain = w.now + statusInterval
			for _, drained := range w.nodes {
				operator.undrainNode(drained)
			}
		}
		if r.countUnrecoverablePartitions() == max(len(w.oracle.partitions), w.partitionCount) {
			// Nothing needs to recover, but the cluster gets the time to do harm.
			return w.now > start+observationTime
		}
		return operator.statusTime > start && r.isRepaired(status) && !w.hooks.delaysFinalReads.isAnyTrue(w)
	}) {
		w.reportViolation("liveness: the healed cluster is not fully replicated after %v; delaysFinalReads is %v, and its status at %v was {%v}",
			repairTimeout, w.hooks.delaysFinalReads.isAnyTrue(w), operator.statusTime, operator.status)
	}
}

// readFinalState repeats read for each key until it succeeds, or fails in an unrecoverable partition.
func (r *phaseRunner) readFinalState(states []*keyState, read func(key *keyState, done func(succeeded bool))) {
	w := r.world
	remainingCount := len(states)
	for _, key := range states {
		var done func(bool)
		done = func(succeeded bool) {
			switch {
			case succeeded:
				remainingCount--
			case w.historyOracle.isKeyUnrecoverable(key.name):
				remainingCount--
				w.workload.hasOmittedFinalRead = true
			default:
				w.runAfter(100*time.Millisecond, func() { read(key, done) })
			}
		}
		read(key, done)
	}
	if !w.runUntil(quiescenceTimeout, func() bool { return remainingCount == 0 }) {
		w.reportViolation("liveness: %d keys of the healed cluster cannot be read within %v", remainingCount, quiescenceTimeout)
	}
}

// areWorkflowsQuiescent is false while a pending message or delivery could explain a violation.
func (r *phaseRunner) areWorkflowsQuiescent() bool {
	history := r.world.historyOracle.getCheckedHistory()
	history.Operations = slices.DeleteFunc(history.Operations, func(operation checker.Operation) bool { return operation.Step == nil })
	options := checker.Options{AllowMissingFinalReads: r.world.workload.hasOmittedFinalRead}
	return !slices.ContainsFunc(checker.Check(history, options).Violations, func(found checker.Violation) bool {
		return found.Property == checker.PropertyLedger || found.Property == checker.PropertyDurability
	})
}
