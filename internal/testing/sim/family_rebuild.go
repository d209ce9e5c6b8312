package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The rebuild family loses the manager's state at the moments at which the nodes that answer know the least. It checks
// that no second cluster forms. The oracle checks the history that each rebuild chooses.
var _ = registerFamily(family{name: "rebuild", setUp: setUpRebuild, faults: []fault{
	{"manager erased while some nodes are silent", 1, injectRebuildFault(eraseManagerWithSilentNodes)},
	{"manager and most nodes erased", 1, injectRebuildFault(eraseFirstMachines)},
	{"second member's disk lost after a replacement", 1, injectRebuildFault(eraseTwoMembers)},
}})

// silenceDuration exceeds the time in which a rebuild starts and its operator names the silent nodes as missing.
const silenceDuration = 7 * time.Second

type rebuildFaults struct {
	// remainingCount is the number of faults that the run may still inject. Each one takes many seconds to heal.
	remainingCount int
	// hasLostStores is true once a fault has erased node disks without regard to quorums.
	hasLostStores bool
	clusterID     uint64
	// initTime is when the operator last sent InitCluster.
	initTime time.Duration
	// recoveryCounts holds the highest recovery count that each partition has been promoted with.
	recoveryCounts map[id.Partition]uint32
	// finalizedCounts holds the highest one with which a primary has finalized.
	finalizedCounts map[id.Partition]uint32
	// reportedEntries holds the last entry after a ConfigChange in each replica's latest inventory for a rebuilt manager.
	reportedEntries map[copyKey]entryID
}

func setUpRebuild(w *world) {
	setUpRebuildOperator(w)
	state := getState[rebuildFaults](w)
	state.recoveryCounts = map[id.Partition]uint32{}
	state.finalizedCounts = map[id.Partition]uint32{}
	state.reportedEntries = map[copyKey]entryID{}
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool { return state.isReportedLogAbsent(w, query) })
	if slices.Contains(w.selection.Focus, "rebuild") || w.isSelected("rebuild") && w.drawChance(0.3) {
		state.remainingCount = 1 + w.random.IntN(2)
	}
	w.hooks.isUnrecoverable.subscribe(func(record *partitionRecord) bool { return state.hasLostStores && w.hasLostQuorum(record) })
	w.hooks.onCommand.subscribe(func(event commandEvent) { state.observePromotion(w, event.command) })
	w.hooks.onResponse.subscribe(func(event responseEvent) {
		if partitionID := id.Partition(event.response.Partition); event.response.Finalized {
			state.finalizedCounts[partitionID] = max(state.finalizedCounts[partitionID], event.response.Configuration.GetRecoveryCount())
		}
	})
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool { return state.isRecoveryInterrupted(w, query.partition) })
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) {
		if status.InitRequired && !w.operator.hasSeenCluster {
			state.initTime = w.now
		}
	})
	w.hooks.onActivation.subscribe(func(n *node) {
		if state.clusterID != 0 && n.clusterID != state.clusterID {
			w.reportViolation("second cluster: %s has joined cluster %016x, but the operator created cluster %016x", n.name, n.clusterID, state.clusterID)
		}
		state.clusterID = n.clusterID
	})
}

// isRecoveryInterrupted reports whether the manager was lost between the listing of a forced recovery and its
// finalization. A rebuild cannot tell that from a recovery whose holders are missing, so the operator must repeat it.
func (r *rebuildFaults) isRecoveryInterrupted(w *world, record *partitionRecord) bool {
	return w.injector.hasLostManager && record.forks.isRecoveryRequested && slices.ContainsFunc(w.nodes, func(n *node) bool {
		return slices.ContainsFunc(n.storeList.GetRecoveries(), func(listed *wire.ForcedRecovery) bool {
			return id.Partition(listed.Partition) == record.id && listed.RecoveryCount > r.finalizedCounts[record.id]
		})
	})
}

// observeInventory follows the delivery of responses, which may be nil, to the leader or its proxy.
func (r *rebuildFaults) observeInventory(w *world, responses *wire.ReplicaResponses) {
	if responses.GetInventoryId() == 0 || w.findLeader() == nil {
		return
	}
	generation := w.findLeader().member.GetState().Identity.Generation
	for _, response := range responses.ReplicaResponses {
		if number := id.ConfigurationNumber(response.ServedNumber); number.GetGeneration() < generation {
			r.reportedEntries[copyKey{id.Store(responses.StoreId), id.Partition(response.Partition)}] = entryID{number, id.Index(response.ServedIndex)}
		}
	}
}

// isReportedLogAbsent reports whether the partition has committed nothing since a rebuild, and the majority lacks an entry that
// a voter outside it has reported to that rebuild.
func (r *rebuildFaults) isReportedLogAbsent(w *world, query livenessQuery) bool {
	record, leader := query.partition, w.findLeader()
	if leader == nil || record.entries[record.lastIndex].number.GetGeneration() >= leader.member.GetState().Identity.Generation {
		return false
	}
	voters := slices.Concat(record.listVoterSets()...)
	isInMajority := func(voter *wire.Member) bool {
		return slices.Contains(query.majority, w.nodesByID[id.Node(voter.NodeId)].machine)
	}
	return slices.ContainsFunc(voters, func(reporter *wire.Member) bool {
		entry := r.reportedEntries[copyKey{id.Store(reporter.StoreId), record.id}]
		return entry.index != 0 && !isInMajority(reporter) && !slices.ContainsFunc(voters, func(voter *wire.Member) bool {
			return isInMajority(voter) && getState[forkOracle](w).holdsEntry(w.nodesByID[id.Node(voter.NodeId)], voter, record, entry)
		})
	})
}

func injectRebuildFault(inject func(*injector) bool) func(*injector) bool {
	return func(i *injector) bool {
		state := getState[rebuildFaults](i.world)
		if state.remainingCount == 0 || !i.isActive() || !i.world.oracle.isTableFinalized() || !inject(i) {
			return false
		}
		state.remainingCount--
		return true
	}
}

// observePromotion triggers a fault during a change of the voters, and some time after a forced recovery.
func (r *rebuildFaults) observePromotion(w *world, command *wire.ReplicaCommand) {
	if command.Type != wire.CommandType_COMMAND_TYPE_PROMOTE || !w.isSelected("rebuild") {
		return
	}
	partitionID := id.Partition(command.Partition)
	configuration := command.Configuration
	var newVoters []*node
	for _, voter := range configuration.NewVoters {
		newVoters = append(newVoters, w.nodesByID[id.Node(voter.NodeId)])
	}
	schedule := func(name string, delay time.Duration, inject func(*injector) bool) {
		w.runAfter(delay, func() {
			if injectRebuildFault(inject)(&w.injector) {
				w.writeTrace("FAULT %s", name)
				w.counters["fault: "+name]++
			}
		})
	}
	switch {
	case configuration.RecoveryCount > r.recoveryCounts[partitionID]:
		r.recoveryCounts[partitionID] = configuration.RecoveryCount
		r.remainingCount = max(r.remainingCount, w.random.IntN(2))
		schedule("manager erased after a forced recovery", w.drawTailDelay(2*time.Second), func(i *injector) bool {
			w.healAll()
			w.network.isUnreliable = true
			silenceNodes(w, newVoters)
			return loseAllMemberDisks(i)
		})
	case !haveSameNodes(configuration.NewVoters, configuration.OldVoters) && w.drawChance(0.2):
		schedule("manager erased with a majority of the new voters", w.drawTailDelay(50*time.Millisecond), func(i *injector) bool {
			lost := chooseNodes(w, newVoters, len(newVoters)/2+1)
			if w.drawChance(0.5) {
				silenceNodes(w, lost)
			} else {
				eraseNodes(i, lost)
			}
			return loseAllMemberDisks(i)
		})
	}
}

func chooseNodes(w *world, nodes []*node, count int) (chosen []*node) {
	for _, index := range w.random.Perm(len(nodes))[:count] {
		chosen = append(chosen, nodes[index])
	}
	return chosen
}

// silenceNodes stops nodes, or pauses them, so that their primaries resume later.
func silenceNodes(w *world, nodes []*node) {
	for _, silent := range nodes {
		if paused := silent.process; paused != nil && w.drawChance(0.5) {
			paused.isPaused = true
			w.runAfter(silenceDuration, paused.resumeActions)
		} else {
			silent.restartAfter(silenceDuration, false)
		}
	}
}

func eraseNodes(i *injector, nodes []*node) {
	getState[rebuildFaults](i.world).hasLostStores = true
	for _, erased := range nodes {
		erased.restartAfter(i.world.drawTailDelay(time.Second), true)
		erased.eraseDisk()
	}
}

func eraseManagerWithSilentNodes(i *injector) bool {
	w := i.world
	silenceNodes(w, chooseNodes(w, w.nodes, 1+w.random.IntN(len(w.nodes)-1)))
	return loseAllMemberDisks(i)
}

// eraseFirstMachines leaves as many empty machines as a new cluster has, while the others are silent. No replica of a
// partition may remain. It waits until no delayed copy of the operator's InitCluster can arrive.
func eraseFirstMachines(i *injector) bool {
	w := i.world
	if len(w.nodes) == w.replicaCount || w.now < getState[rebuildFaults](w).initTime+maxMessageDelay+time.Second {
		return false
	}
	shuffled := chooseNodes(w, w.nodes, len(w.nodes))
	erasedCount := w.replicaCount + w.random.IntN(len(w.nodes)-w.replicaCount)
	eraseNodes(i, shuffled[:erasedCount])
	silenceNodes(w, shuffled[erasedCount:])
	return loseAllMemberDisks(i)
}

// eraseTwoMembers erases a second member's disk when the leader has just made the first one a learner or a voter.
func eraseTwoMembers(i *injector) bool {
	w := i.world
	if len(w.managers) == 1 || !w.areManagersIntact() {
		return false
	}
	indexes := w.random.Perm(len(w.managers))
	first := w.managers[indexes[0]]
	second := w.managers[indexes[1]]
	oldID := first.memberID
	awaitsVote := w.drawChance(0.7)
	i.hasLostManager = true
	first.restartAfter(w.drawTailDelay(time.Second), true)
	first.eraseDisk()
	isReplaced := func(slot consensus.MemberInfo) bool {
		return slot.Address == first.address && slot.MemberID != oldID && (slot.Voter || !awaitsVote)
	}
	var poll func()
	poll = func() {
		switch leader := w.findLeader(); {
		case !i.isActive():
		case leader == nil || !slices.ContainsFunc(leader.member.GetConsensus().ListMembers(), isReplaced):
			w.runAfter(time.Millisecond, poll)
		default:
			w.writeTrace("FAULT the disk of %s is lost too", second.name)
			w.counters["path: second member's disk lost"]++
			i.cutPower(second.machine)
			second.eraseDisk()
		}
	}
	w.runAfter(time.Millisecond, poll)
	return true
}
