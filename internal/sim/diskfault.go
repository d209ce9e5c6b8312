package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/wal/memdisk"
)

// The faults in this file stay within the limits of the guarantees: every partition keeps a quorum of undamaged
// stores, and a rollback has a reachable witness.

// rollbackCheckTimeout bounds the wait for the verdict on a disk that was rolled back.
const rollbackCheckTimeout = 30 * time.Second

func (w *world) listDevices() (devices []*logDevice) {
	for _, listed := range w.nodes {
		devices = append(devices, &listed.device)
	}
	for _, listed := range w.managers {
		devices = append(devices, &listed.device)
	}
	return devices
}

func (n *nemesis) chooseDevice() *logDevice {
	device := chooseValue(n.world.random, n.world.listDevices()...)
	n.world.writeTrace("the disk of %s has a fault", device.machine.name)
	return device
}

func (n *nemesis) stallDisk() bool {
	n.chooseDevice().stalledUntil = n.world.now + n.drawDuration()
	return true
}

func (n *nemesis) fillDisk() bool {
	n.chooseDevice().fullUntil = n.world.now + n.drawDuration()
	return true
}

func (n *nemesis) failDiskOperation() bool {
	n.chooseDevice().files.FailOperation(1 + n.world.random.IntN(8))
	return true
}

// countNewNodes returns the number of nodes that belong to no cluster. As many of them as a new cluster needs, together
// with an erased manager, are indistinguishable from a first start.
func (w *world) countNewNodes() (count int) {
	for _, counted := range w.nodes {
		if counted.clusterID == 0 {
			count++
		}
	}
	return count
}

// chooseRedundantNode returns a node whose store the cluster can lose, or nil.
func (n *nemesis) chooseRedundantNode() *node {
	victim := chooseValue(n.world.random, n.world.nodes...)
	if !n.world.oracle.canLoseStore(victim.storeID) || n.world.countNewNodes()+1 >= n.world.replicaCount {
		return nil
	}
	return victim
}

func (n *nemesis) eraseNodeDisk() bool {
	victim := n.chooseRedundantNode()
	if victim == nil {
		return false
	}
	n.cutPower(victim.machine)
	victim.eraseDisk()
	return true
}

func (n *nemesis) corruptNodeDisk() bool {
	victim := n.chooseRedundantNode()
	// The node may notice the damage much later, when its partitions have fewer voters.
	if victim == nil || n.world.oracle.hasDamagedVoter() || !victim.device.corruptSyncedBatch() {
		return false
	}
	n.world.writeTrace("the WAL of %s is corrupt", victim.name)
	n.world.oracle.getStore(victim.storeID).isDamaged = true
	if n.world.drawChance(0.7) {
		n.killProcess(victim.machine)
	}
	return true
}

// nodeImage is a snapshot of a node's disk.
type nodeImage struct {
	nodeDisk
	files *memdisk.Disk
	end   id.Position
}

// rollBackNodeDisk takes a snapshot of a disk and restores it a little later.
func (n *nemesis) rollBackNodeDisk() bool {
	w, victim := n.world, n.chooseRedundantNode()
	if victim == nil || !victim.isActive {
		return false
	}
	image := &nodeImage{nodeDisk: victim.nodeDisk, files: victim.device.files.Clone(), end: victim.device.log.GetDurable()}
	image.data, image.retiredStores = victim.data.cloneStore(), slices.Clone(victim.retiredStores)
	w.runAfter(w.drawDelay(chooseValue(w.random, 50*time.Millisecond, time.Second)), func() { n.restoreNodeImage(victim, image) })
	return true
}

func (n *nemesis) restoreNodeImage(victim *node, image *nodeImage) {
	w, store := n.world, n.world.oracle.getStore(image.storeID)
	if !n.canSuspendFaults() || victim.storeID != image.storeID || store.isDamaged || !w.oracle.canLoseStore(image.storeID) ||
		w.oracle.findWitness(victim, image.end) == nil {
		return
	}
	w.writeTrace("FAULT the disk of %s is rolled back to position %d", victim.name, image.end)
	w.counters["path: node disk rolled back"]++
	victim.stopProcess(true)
	victim.nodeDisk, victim.device.files = image.nodeDisk, image.files
	victim.data.loseUnflushedCalls(w.random)
	store.isDamaged = true
	n.suspendFaults(func() bool { return victim.storeID != image.storeID || victim.isActive })
}

// suspendFaults heals the cluster and injects nothing until isDone returns true.
func (n *nemesis) suspendFaults(isDone func() bool) {
	w, deadline := n.world, n.world.now+rollbackCheckTimeout
	n.suspensionCount++
	w.healAll()
	var poll func()
	poll = func() {
		switch {
		case isDone():
			n.suspensionCount--
			w.network.isUnreliable = n.isActive()
		case w.now > deadline:
			w.reportViolation("an old disk was neither accepted nor retired within %v", rollbackCheckTimeout)
		default:
			w.runAfter(20*time.Millisecond, poll)
		}
	}
	w.runAfter(20*time.Millisecond, poll)
}

// damageManagerDisk erases, corrupts or rolls back the log of one member, while the others are intact.
func (n *nemesis) damageManagerDisk() bool {
	w, victim := n.world, chooseValue(n.world.random, n.world.managers...)
	if len(w.managers) == 1 || !w.areManagersIntact() {
		return false
	}
	switch w.random.IntN(3) {
	case 0:
		n.cutPower(victim.machine)
		victim.eraseDisk()
	case 1:
		if !victim.device.corruptSyncedBatch() {
			return false
		}
		victim.isDamaged = true
		n.killProcess(victim.machine)
	default:
		image, memberID := victim.device.files.Clone(), victim.memberID
		w.runAfter(w.drawDelay(time.Second), func() { n.restoreManagerImage(victim, image, memberID) })
	}
	w.writeTrace("the disk of %s is the victim", victim.name)
	return true
}

func (n *nemesis) restoreManagerImage(victim *managerMachine, image *memdisk.Disk, memberID uint64) {
	w := n.world
	if !n.canSuspendFaults() || victim.memberID != memberID || !w.areManagersIntact() {
		return
	}
	w.writeTrace("FAULT the disk of %s is rolled back", victim.name)
	w.counters["path: manager disk rolled back"]++
	victim.stopProcess(true)
	victim.device.files, victim.isDamaged = image, true
	n.suspendFaults(func() bool { return victim.member != nil && victim.member.GetConsensus().CheckReady() == nil })
}

// eraseManager loses the manager's state. The operator then rebuilds it.
func (n *nemesis) eraseManager() bool {
	w := n.world
	// A rebuild needs a quorum of both voter sets of an interrupted change.
	if !w.oracle.canLoseStore(0) || w.countNewNodes() >= w.replicaCount || !w.drawChance(0.5) {
		return false
	}
	n.hasLostManager = true
	for _, victim := range w.managers {
		victim.restartAfter(w.drawTailDelay(time.Second), w.drawChance(0.5))
		victim.eraseDisk()
	}
	return true
}
