package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The rollback family restores old disks whose high-water marks are stale: the holders have restarted or are silent,
// and the manager was down or cut off. Other faults continue meanwhile.
var _ = registerFamily(family{name: "rollback", setUp: setUpRollback, faults: []fault{
	{"much older node disk and erased manager", 1, injectRebuildFault(rollBackNodeBeforeRebuild)},
	{"old node disk with stale marks", 2, rollBackNodeWithStaleMarks},
	{"old manager disk with stale marks", 1, rollBackMemberWithStaleMarks},
}})

// longSilence exceeds the manager's wait for the holders of lost entries.
const longSilence = 26 * time.Second

func rollBackNodeWithStaleMarks(i *injector) bool {
	w := i.world
	target := i.chooseRedundantNode()
	if target == nil || !target.isActive {
		return false
	}
	image := target.captureImage()
	duration := w.drawDelay(chooseValue(w.random, 100*time.Millisecond, time.Second))
	lagging := chooseValue(w.random, w.nodes...)
	isManagerCut := w.drawChance(0.8)
	w.network.cutLinks(duration, func(from, to *machine) bool {
		_, isToManager := to.program.(*managerMachine)
		return isManagerCut && isToManager && from.index >= len(w.managers) || lagging != target && to == lagging.machine
	})
	if w.drawChance(0.25) {
		for _, stopped := range w.managers {
			stopped.restartAfter(duration+time.Millisecond+w.drawDelay(time.Second), false)
		}
	}
	w.runAfter(duration, func() {
		store := w.oracle.getStore(image.storeID)
		if !i.canSuspendFaults() || target.storeID != image.storeID || store.isDamaged || !w.oracle.canLoseStore(image.storeID) {
			return
		}
		w.restoreImageUnseen(target, image, w.drawRestoreMethod())
		w.runAfter(w.drawDelay(100*time.Millisecond), target.startMachine)
		i.hideHolders(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == target || n == lagging }))
	})
	return true
}

// earlyImages holds an image of each store from its first activation, which can precede the table, and one from before
// the latest change of the voters.
type earlyImages struct{ first, beforeChange map[id.Store]*nodeImage }

func setUpRollback(w *world) {
	if !w.isSelected("rollback") || !w.isSelected("rebuild") {
		return
	}
	images := getState[earlyImages](w)
	*images = earlyImages{map[id.Store]*nodeImage{}, map[id.Store]*nodeImage{}}
	capture := func(n *node, images map[id.Store]*nodeImage) {
		w.runAfter(0, func() {
			if n.isActive && images[n.storeID] == nil && !w.oracle.getStore(n.storeID).isDamaged {
				images[n.storeID] = n.captureImage()
			}
		})
	}
	w.hooks.onActivation.subscribe(func(n *node) { capture(n, images.first) })
	w.hooks.onCommand.subscribe(func(event commandEvent) {
		if event.command.Type == wire.CommandType_COMMAND_TYPE_SET_LEARNERS {
			capture(chooseValue(w.random, w.nodes...), images.beforeChange)
		}
	})
}

// rollBackNodeBeforeRebuild restarts every server, so that nothing holds a high-water mark, and leaves a minority of
// one partition's voters silent.
func rollBackNodeBeforeRebuild(i *injector) bool {
	w := i.world
	var voters []*node
	for _, voter := range chooseValue(w.random, w.oracle.partitions...).current.GetNewVoters() {
		voters = append(voters, w.nodesByID[id.Node(voter.NodeId)])
	}
	if len(voters) < 3 || !w.isSelected("rebuild") {
		return false
	}
	voters = chooseNodes(w, voters, len(voters))
	target, lagging, silent := voters[0], voters[1:1+len(voters)/2], voters[1+len(voters)/2:]
	images := getState[earlyImages](w)
	image := chooseValue(w.random, images.first, images.beforeChange)[target.storeID]
	if image == nil || !target.isActive || !w.oracle.canLoseStore(target.storeID) || image.hostPrefix != target.hostPrefix {
		return false
	}
	duration := w.drawDelay(300 * time.Millisecond)
	w.network.cutLinks(duration, func(_, to *machine) bool {
		return slices.ContainsFunc(lagging, func(n *node) bool { return n.machine == to })
	})
	w.runAfter(duration, func() {
		if !i.canSuspendFaults() || target.storeID != image.storeID || !w.oracle.canLoseStore(image.storeID) {
			return
		}
		w.counters["path: node disk rolled back before a rebuild"]++
		loseAllMemberDisks(i)
		w.restoreImageUnseen(target, image, w.drawRestoreMethod())
		w.runAfter(w.drawDelay(100*time.Millisecond), target.startMachine)
		for _, other := range w.nodes {
			if slices.Contains(silent, other) {
				other.restartAfter(2*silenceDuration, false)
			} else if other != target {
				i.killProcess(other.machine)
			}
		}
	})
	return true
}

// restoreImageUnseen stops a node and rolls its disk back, without the oracle's expectation that a peer detects that.
func (w *world) restoreImageUnseen(target *node, image *nodeImage, method restoreMethod) {
	w.writeTrace("FAULT the disk of %s is rolled back to position %d, with stale marks", target.name, image.end)
	w.counters["path: node disk rolled back with stale marks"]++
	getState[forkOracle](w).startSampling()
	target.restoreImage(image, method)
	store := w.oracle.getStore(image.storeID)
	store.rollback = target.recordRollback(method)
	if store.rollback.isRecorded || store.rollback.hasMark {
		w.counters["path: rollback with local evidence"]++
	}
	store.rolledBackIndexes = map[id.Partition]id.Index{}
	for partitionID, written := range store.replicas {
		for index := range written.entries {
			store.rolledBackIndexes[partitionID] = max(store.rolledBackIndexes[partitionID], index)
		}
		for _, base := range written.bases {
			store.rolledBackIndexes[partitionID] = max(store.rolledBackIndexes[partitionID], id.Index(base.value))
		}
	}
}

// hideHolders keeps the holders from showing their marks. One of them may stay down beyond the manager's wait.
func (i *injector) hideHolders(holders []*node) {
	w := i.world
	for _, holder := range holders {
		chooseValue(w.random, i.killProcess, i.killProcess, i.cutPower, i.pauseProcess, i.isolateMachine)(holder.machine)
	}
	silent := chooseValue(w.random, holders...)
	if w.drawChance(0.3) {
		// The recovery meets an unresolved rollback.
		w.runAfter(w.drawDelay(time.Second), func() { i.attemptRecovery() })
	}
	if !w.drawChance(0.3) {
		return
	}
	silent.isHeldDown = true
	silent.stopProcess(w.drawChance(0.5))
	i.suspensionCount++
	w.runAfter(longSilence, func() {
		i.suspensionCount--
		silent.isHeldDown = false
		silent.startMachine()
	})
}

// rollBackMemberWithStaleMarks restarts every process, so that only the members' logs hold marks.
func rollBackMemberWithStaleMarks(i *injector) bool {
	w := i.world
	if len(w.managers) == 1 || !w.areManagersIntact() {
		return false
	}
	target := chooseValue(w.random, w.managers...)
	lagging := chooseValue(w.random, w.managers...)
	image := target.device.files.Clone()
	memberID := target.memberID
	duration := w.drawDelay(200 * time.Millisecond)
	w.network.cutLinks(duration, func(_, to *machine) bool { return lagging != target && to == lagging.machine })
	w.operator.movePrimary()
	w.runAfter(duration, func() {
		if !i.canSuspendFaults() || target.memberID != memberID || !w.areManagersIntact() {
			return
		}
		w.writeTrace("FAULT the disk of %s is rolled back, with stale marks", target.name)
		w.counters["path: manager disk rolled back with stale marks"]++
		for _, stopped := range w.listServers() {
			stopped.restartAfter(w.drawTailDelay(maxFaultDuration), true)
		}
		target.device.restoreLog(image, chooseValue(w.random, restoreBlocks, restoreFiles))
		target.isDamaged = true
		// The holders answer within the member's wait.
		i.suspensionCount++
		w.runAfter(maxFaultDuration, func() {
			i.suspensionCount--
			i.suspendFaults(func() bool {
				return !slices.ContainsFunc(w.managers, func(m *managerMachine) bool { return m.member == nil || m.member.GetConsensus().CheckReady() != nil })
			})
		})
	})
	return true
}
