package sim

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The snapshot family rolls the manager back together with one of three nodes, so that the manager has forgotten the numbers
// that a second node holds. It checks in every run that one number and index name one entry.
var _ = registerFamily(family{name: "snapshot", setUp: setUpSnapshots, faults: []fault{
	{"manager and node restored from a snapshot", 1, rollBackManagerWithNode},
}})

type snapshotFaults struct {
	// entryHashes holds the content of every entry that any replica has written.
	entryHashes map[loggedEntry]uint64
	// isInjected is true from the snapshot on. isManagerRestored is true from the restore until the operator erases the members.
	isInjected, isManagerRestored bool
}

type loggedEntry struct {
	partition id.Partition
	entryID
}

func setUpSnapshots(w *world) {
	state := getState[snapshotFaults](w)
	state.entryHashes = map[loggedEntry]uint64{}
	w.hooks.onRecord.subscribe(func(event recordEvent) {
		entry := event.record.Entry
		if entry == nil {
			return
		}
		key := loggedEntry{id.Partition(event.record.Partition), entryID{id.ConfigurationNumber(entry.Number), id.Index(entry.Index)}}
		hash := xxh3.HashSeed(entry.Payload, uint64(entry.Kind)) ^ uint64(entry.Time)
		if known, isKnown := state.entryHashes[key]; isKnown && known != hash {
			w.reportViolation("number reused: %s has written a second entry (%v, %d) of partition %v", event.node.name, key.number, key.index, key.partition)
		}
		state.entryHashes[key] = hash
	})
	// A holder that returns before the failover shows that the manager is outdated. The rebuild then needs all members.
	isHealed := false
	w.hooks.onFinalHeal.subscribe(func(*world) { isHealed = true })
	w.hooks.waivesLiveness.subscribe(func(livenessQuery) bool { return state.isManagerRestored && w.operator.status.GetRebuildRequired() })
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) {
		if status.RebuildRequired && state.isManagerRestored && (w.injector.isEnabled || w.isScripted || isHealed) {
			state.isManagerRestored = false
			w.counters["path: restored manager erased for a rebuild"]++
			loseAllMemberDisks(&w.injector)
		}
	})
}

// machineSnapshot has the disks of a node and of all manager members at one moment.
type machineSnapshot struct {
	target      *node
	nodeImage   *nodeImage
	memberFiles []*memdisk.Disk
}

func captureSnapshot(w *world, target *node) *machineSnapshot {
	snapshot := &machineSnapshot{target: target, nodeImage: target.captureImage()}
	for _, m := range w.managers {
		snapshot.memberFiles = append(snapshot.memberFiles, m.device.files.Clone())
	}
	return snapshot
}

// restoreSnapshot cuts the power of all servers, and starts none.
func restoreSnapshot(w *world, snapshot *machineSnapshot) {
	w.writeTrace("FAULT the manager is rolled back together with %s", snapshot.target.name)
	w.counters["path: manager rolled back with a node"]++
	getState[snapshotFaults](w).isManagerRestored, w.injector.hasLostMarks = true, true
	for _, stopped := range w.listServers() {
		stopped.stopProcess(true)
	}
	for index, m := range w.managers {
		m.device.restoreLog(snapshot.memberFiles[index], restoreBlocks)
	}
	w.restoreImageUnseen(snapshot.target, snapshot.nodeImage, restoreBlocks)
}

// listSnapshotFacts returns what the checks of other families assume that no manager forgets.
func listSnapshotFacts(w *world) (facts []uint64) {
	for _, n := range w.nodes {
		facts = append(facts, uint64(n.storeID), uint64(n.clusterVersion), xxh3.Hash(mustMarshal(n.storeList)))
	}
	for _, record := range w.oracle.allPartitions {
		facts = append(facts, uint64(len(record.splits)), uint64(record.forks.firstNumber))
	}
	return append(facts, uint64(w.counters["path: membership change finalized"]))
}

// rollBackManagerWithNode suspends other faults until the holder returns. The history that is lost has failovers, but no fork.
func rollBackManagerWithNode(i *injector) bool {
	w := i.world
	state := getState[snapshotFaults](w)
	if state.isInjected || len(w.nodes) != 3 || !i.canSuspendFaults() || !w.oracle.isTableFinalized() {
		return false
	}
	state.isInjected = true
	i.suspensionCount++
	resumeFaults := func() {
		w.network.isUnreliable = i.isEnabled
		i.suspensionCount--
	}
	w.healAll()
	nodes := chooseNodes(w, w.nodes, 3)
	holder, target, lagging := nodes[0], nodes[1], nodes[2]
	w.runAfter(2*maxMessageDelay, func() {
		status := w.operator.status
		if !w.areManagersIntact() || !w.oracle.canLoseStore(target.storeID) || w.operator.removalTime != 0 || i.hasLostManager ||
			getState[forkOracle](w).isSampling || status.GetPartitionsUnderReplicated()+status.GetCopiesActive() > 0 ||
			slices.ContainsFunc(nodes, func(n *node) bool { return !n.isActive || n.countDoubts() > 0 }) {
			resumeFaults()
			return
		}
		lagging.stopProcess(false)
		snapshot, facts := captureSnapshot(w, target), listSnapshotFacts(w)
		for restartIndex := range w.random.IntN(3) {
			w.runAfter(time.Duration(restartIndex)*2*time.Second, func() { holder.restartAfter(0, false) })
		}
		w.runAfter(2*time.Second+w.drawDelay(time.Second), func() {
			if !slices.Equal(facts, listSnapshotFacts(w)) || !w.areManagersIntact() {
				lagging.startMachine()
				resumeFaults()
				return
			}
			restoreSnapshot(w, snapshot)
			for _, stopped := range w.listServers() {
				// No message of the lost history is then in flight.
				delay := maxMessageDelay
				if stopped == holder.machine {
					delay += chooseValue(w.random, 5*time.Second, longSilence, longSilence)
					w.runAfter(delay, resumeFaults)
				}
				stopped.isHeldDown = true
				w.runAfter(delay, func() {
					stopped.isHeldDown = false
					stopped.startMachine()
				})
			}
		})
	})
	return true
}
