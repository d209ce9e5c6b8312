package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The excess family loses disks without regard to quorums. A partition may then stay unavailable and the manager may
// need a rebuild, but every safety check still applies: no answer is wrong, and no remaining copy is deleted.
var _ = registerFamily(family{name: "excess", setUp: setUpExcess, faults: []fault{
	{"node disk lost beyond the redundancy", 2, injectExcess(loseNodeDisk)},
	{"manager member's disk lost beyond the redundancy", 2, injectExcess(loseMemberDisk)},
	{"all manager disks erased beyond the redundancy", 1, injectExcess(loseAllMemberDisks)},
}})

type excessFaults struct {
	// remainingCount is the number of faults that the run may still inject.
	remainingCount int
	isInjected     bool
}

func setUpExcess(w *world) {
	state := getState[excessFaults](w)
	if slices.Contains(w.selection.Focus, "excess") || w.isSelected("excess") && w.drawChance(0.25) {
		state.remainingCount = 2 + w.random.IntN(5)
	}
	w.hooks.isUnrecoverable.subscribe(func(record *partitionRecord) bool { return state.isInjected && w.hasLostQuorum(record) })
}

// injectExcess waits for the default table, because a cluster that has never served has nothing to lose.
func injectExcess(inject func(*injector) bool) func(*injector) bool {
	return func(i *injector) bool {
		state := getState[excessFaults](i.world)
		if state.remainingCount == 0 || !i.world.oracle.isTableFinalized() || !inject(i) {
			return false
		}
		state.remainingCount--
		state.isInjected = true
		return true
	}
}

// hasLostQuorum reports whether any voter set that a recovery may need lacks a majority of undamaged stores.
func (w *world) hasLostQuorum(record *partitionRecord) bool {
	return slices.ContainsFunc(record.listVoterSets(), func(voters []*wire.Member) bool {
		return !hasMajority(voters, func(member *wire.Member) bool { return !w.oracle.getStore(id.Store(member.StoreId)).isDamaged })
	})
}

// loseNodeDisk erases a disk, or corrupts the WAL of a node that may keep running without noticing.
func loseNodeDisk(i *injector) bool {
	w := i.world
	target := chooseValue(w.random, w.nodes...)
	if w.drawChance(0.5) {
		i.cutPower(target.machine)
		target.eraseDisk()
		return true
	}
	if !target.device.corruptSyncedBatch() {
		return false
	}
	w.writeTrace("the WAL of %s is corrupt", target.name)
	w.oracle.getStore(target.storeID).isDamaged = true
	if w.drawChance(0.5) {
		i.killProcess(target.machine)
	}
	return true
}

// loseMemberDisk may follow the replacement of another member at once, and so cost the manager its quorum.
func loseMemberDisk(i *injector) bool {
	w := i.world
	target := chooseValue(w.random, w.managers...)
	i.hasLostManager = true
	i.cutPower(target.machine)
	target.eraseDisk()
	return true
}

func loseAllMemberDisks(i *injector) bool {
	i.hasLostManager = true
	for _, target := range i.world.managers {
		i.cutPower(target.machine)
		target.eraseDisk()
	}
	return true
}
