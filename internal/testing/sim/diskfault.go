package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
)

// The faults in this file stay within the limits of the guarantees: every partition keeps a quorum of undamaged
// stores, and a rollback has a reachable holder.

// rollbackCheckTimeout bounds the wait for the verdict on a disk that was rolled back.
const rollbackCheckTimeout = 30 * time.Second

var _ = registerFamily(family{name: "disk", faults: []fault{
	{"disk stall", 1, (*injector).stallDisk},
	{"disk full", 1, (*injector).fillDisk},
	{"I/O error", 1, (*injector).failDiskOperation},
	{"scrub", 1, runOnNode(func(n *node) { n.setTime(chooseValue(n.world.random, n.shards...)).StartScrub() })},
}})

var _ = registerFamily(family{name: "node-disk-loss", faults: []fault{
	{"empty node disk", 1, (*injector).eraseNodeDisk},
	{"old node disk", 2, (*injector).rollBackNodeDisk},
	{"corrupt node WAL", 1, (*injector).corruptNodeDisk},
}})

var _ = registerFamily(family{name: "manager-disk-loss", faults: []fault{
	{"empty, old or corrupt manager disk", 2, (*injector).damageManagerDisk},
	{"all manager disks erased", 1, (*injector).eraseManager},
}})

func (w *world) listDevices() (devices []*logDevice) {
	for _, listed := range w.nodes {
		devices = append(devices, &listed.device)
	}
	for _, listed := range w.managers {
		devices = append(devices, &listed.device)
	}
	return devices
}

func (i *injector) chooseDevice() *logDevice {
	device := chooseValue(i.world.random, i.world.listDevices()...)
	i.world.writeTrace("the disk of %s has a fault", device.machine.name)
	return device
}

func (i *injector) stallDisk() bool {
	i.chooseDevice().stalledUntil = i.world.now + i.drawDuration()
	return true
}

func (i *injector) fillDisk() bool {
	i.chooseDevice().fullUntil = i.world.now + i.drawDuration()
	return true
}

func (i *injector) failDiskOperation() bool {
	i.chooseDevice().files.FailOperation(1 + i.world.random.IntN(8))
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
func (i *injector) chooseRedundantNode() *node {
	faultTarget := chooseValue(i.world.random, i.world.nodes...)
	if !i.world.oracle.canLoseStore(faultTarget.storeID) || i.world.countNewNodes()+1 >= i.world.replicaCount {
		return nil
	}
	return faultTarget
}

func (i *injector) eraseNodeDisk() bool {
	faultTarget := i.chooseRedundantNode()
	if faultTarget == nil {
		return false
	}
	i.cutPower(faultTarget.machine)
	faultTarget.eraseDisk()
	return true
}

func (i *injector) corruptNodeDisk() bool {
	faultTarget := i.chooseRedundantNode()
	// The node may notice the damage much later, when its partitions have fewer voters.
	if faultTarget == nil || i.world.oracle.hasDamagedVoter() || !faultTarget.device.corruptSyncedBatch() {
		return false
	}
	i.world.writeTrace("the WAL of %s is corrupt", faultTarget.name)
	i.world.oracle.getStore(faultTarget.storeID).isDamaged = true
	if i.world.drawChance(0.7) {
		i.killProcess(faultTarget.machine)
	}
	return true
}

// nodeImage is a snapshot of a node's disk.
type nodeImage struct {
	nodeDisk
	files *memdisk.Disk
	end   id.Position
}

func (n *node) captureImage() *nodeImage {
	image := &nodeImage{nodeDisk: n.nodeDisk, files: n.device.files.Clone(), end: n.device.log.GetDurable()}
	image.data = n.cloneData()
	image.quarantinedStoreIDs = slices.Clone(n.quarantinedStoreIDs)
	return image
}

// restoreImage stops the node and replaces its disk.
func (n *node) restoreImage(image *nodeImage, method restoreMethod) {
	n.device.restoreLog(image.files, method)
	n.nodeDisk = image.nodeDisk
	n.world.oracle.getStore(image.storeID).isDamaged = true
}

// rollBackNodeDisk takes a snapshot of a disk and restores it a little later.
func (i *injector) rollBackNodeDisk() bool {
	faultTarget := i.chooseRedundantNode()
	w := i.world
	if faultTarget == nil || !faultTarget.isActive {
		return false
	}
	image := faultTarget.captureImage()
	w.runAfter(w.drawDelay(chooseValue(w.random, 50*time.Millisecond, time.Second)), func() { i.restoreNodeImage(faultTarget, image) })
	return true
}

func (i *injector) restoreNodeImage(faultTarget *node, image *nodeImage) {
	w := i.world
	store := i.world.oracle.getStore(image.storeID)
	if !i.canSuspendFaults() || faultTarget.storeID != image.storeID || store.isDamaged || !w.oracle.canLoseStore(image.storeID) ||
		w.oracle.findMarkHolder(faultTarget, image.end) == nil {
		return
	}
	w.writeTrace("FAULT the disk of %s is rolled back to position %d", faultTarget.name, image.end)
	w.counters["path: node disk rolled back"]++
	faultTarget.restoreImage(image, w.drawRestoreMethod())
	i.suspendFaults(func() bool { return faultTarget.storeID != image.storeID || faultTarget.isActive })
}

// suspendFaults heals the cluster and injects nothing until isDone returns true.
func (i *injector) suspendFaults(isDone func() bool) {
	w := i.world
	deadline := i.world.now + rollbackCheckTimeout
	i.suspensionCount++
	w.healAll()
	var poll func()
	poll = func() {
		switch {
		case isDone():
			i.suspensionCount--
			w.network.isUnreliable = i.isActive()
		case w.now > deadline:
			w.reportViolation("an old disk was neither accepted nor quarantined within %v", rollbackCheckTimeout)
		default:
			w.runAfter(20*time.Millisecond, poll)
		}
	}
	w.runAfter(20*time.Millisecond, poll)
}

// damageManagerDisk erases, corrupts or rolls back the log of one member, while the others are intact.
func (i *injector) damageManagerDisk() bool {
	w := i.world
	faultTarget := chooseValue(i.world.random, i.world.managers...)
	if len(w.managers) == 1 || !w.areManagersIntact() {
		return false
	}
	switch w.random.IntN(3) {
	case 0:
		i.cutPower(faultTarget.machine)
		faultTarget.eraseDisk()
	case 1:
		if !faultTarget.device.corruptSyncedBatch() {
			return false
		}
		faultTarget.isDamaged = true
		i.killProcess(faultTarget.machine)
	default:
		image := faultTarget.device.files.Clone()
		memberID := faultTarget.memberID
		w.runAfter(w.drawDelay(time.Second), func() { i.restoreManagerImage(faultTarget, image, memberID) })
	}
	w.writeTrace("the disk of %s is the fault target", faultTarget.name)
	return true
}

func (i *injector) restoreManagerImage(faultTarget *managerMachine, image *memdisk.Disk, memberID uint64) {
	w := i.world
	if !i.canSuspendFaults() || faultTarget.memberID != memberID || !w.areManagersIntact() {
		return
	}
	w.writeTrace("FAULT the disk of %s is rolled back", faultTarget.name)
	w.counters["path: manager disk rolled back"]++
	faultTarget.device.restoreLog(image, w.drawRestoreMethod())
	faultTarget.isDamaged = true
	i.suspendFaults(func() bool { return faultTarget.member != nil && faultTarget.member.GetConsensus().CheckReady() == nil })
}

// eraseManager loses the manager's state. The operator then rebuilds it.
func (i *injector) eraseManager() bool {
	w := i.world
	// A rebuild needs a quorum of both voter sets of an interrupted change.
	if !w.oracle.canLoseStore(0) || w.countNewNodes() >= w.replicaCount || !w.drawChance(0.5) {
		return false
	}
	i.hasLostManager = true
	for _, faultTarget := range w.managers {
		faultTarget.restartAfter(w.drawTailDelay(time.Second), w.drawChance(0.5))
		faultTarget.eraseDisk()
	}
	return true
}
