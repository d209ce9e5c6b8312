package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The identity family gives a node several data directories. It swaps them at any time, without regard to quorums, and
// starts copies of them on other machines. No intact directory may lose its store for that.
var _ = registerFamily(family{name: "identity", setUp: setUpIdentity, faults: []fault{
	{"volume unmounted", 2, injectIdentityFault(unmountVolume)},
	{"volume remounted", 2, injectIdentityFault(remountVolume)},
	{"manager member's volume swapped", 1, injectIdentityFault(swapMemberVolume)},
	{"copy started beside the original", 1, injectIdentityFault(startClone)},
	{"outdated copy started instead of the original", 1, injectIdentityFault(replaceByCopy)},
}})

const (
	// maxDetachedCount bounds the detached volumes of a run, and so the operator's search for the best ones.
	maxDetachedCount = 6
	// ambiguityDuration is the time for which delayed heartbeats of another directory can make the manager refuse a node.
	ambiguityDuration = 2*maxMessageDelay + maxFaultDuration
	// copyEraseDelay exceeds the time in which a healed cluster admits every directory that need not wait.
	copyEraseDelay = 15 * time.Second
	copyHost       = "copy-of-"
)

// volume is a data directory that its node does not run on. The oracle counts its store as damaged meanwhile.
type volume struct {
	nodeDisk
	owner      *node
	files      *memdisk.Disk
	wasDamaged bool
}

type identityFaults struct {
	isEnabled, hasSwapped bool
	detached              []*volume
	// ambiguousUntil holds, for each node, the time until which a refusal of its process is legitimate.
	ambiguousUntil map[*node]time.Duration
	clone          *cloneProcess
	// memberVolumes holds the detached directory of each manager member that has one.
	memberVolumes map[*managerMachine]memberVolume
}

func setUpIdentity(w *world) {
	state := getState[identityFaults](w)
	state.isEnabled = slices.Contains(w.selection.Focus, "identity") || w.isSelected("identity") && w.drawChance(0.3)
	state.memberVolumes = map[*managerMachine]memberVolume{}
	state.ambiguousUntil = map[*node]time.Duration{}
	w.hooks.explainsNodeExit.subscribe(func(exit nodeExit) bool {
		_, winner, isDisplaced := strings.Cut(exit.cause.Error(), "belongs to the running node at ")
		// A leader can record the clone and lose its term before it answers.
		c := state.clone
		isCloneRival := c != nil && c.original == exit.node && c.verdict == wire.Admission_ADMISSION_PENDING &&
			id.Store(c.heartbeat.StoreId) != exit.node.storeID && strings.HasPrefix(winner, c.heartbeat.Address)
		return isCloneRival || w.now < state.ambiguousUntil[exit.node] && isDisplaced && !strings.HasPrefix(winner, exit.node.getAddress())
	})
	w.hooks.onFinalHeal.subscribe(func(*world) {
		state.mountBestVolumes(w)
		w.runAfter(copyEraseDelay, func() { state.eraseWaitingCopies(w) })
	})
	w.hooks.isUnrecoverable.subscribe(func(record *partitionRecord) bool { return state.hasSwapped && w.hasLostQuorum(record) })
}

// injectIdentityFault waits for the default table, because a cluster that has never served has nothing to lose.
func injectIdentityFault(inject func(*injector, *identityFaults) bool) func(*injector) bool {
	return func(i *injector) bool {
		state := getState[identityFaults](i.world)
		return state.isEnabled && i.world.oracle.isTableFinalized() && inject(i, state)
	}
}

// detachVolume takes the directory from a node that is down. The caller gives the node another one.
func (s *identityFaults) detachVolume(n *node) *volume {
	w := n.world
	store := w.oracle.getStore(n.storeID)
	detached := &volume{nodeDisk: n.nodeDisk, owner: n, files: n.device.files, wasDamaged: store.isDamaged}
	w.writeTrace("the volume of %s with store %d is detached", n.name, n.storeID)
	store.isDamaged = true
	s.detached = append(s.detached, detached)
	s.hasSwapped = true
	s.ambiguousUntil[n] = w.now + ambiguityDuration
	return detached
}

// attachVolume gives a node that is down a detached volume in place of its directory, which is lost.
func (s *identityFaults) attachVolume(attached *volume) {
	n := attached.owner
	n.world.writeTrace("the volume of %s with store %d is attached", n.name, attached.storeID)
	n.world.counters["path: volume returned"]++
	s.detached = slices.DeleteFunc(s.detached, func(other *volume) bool { return other == attached })
	n.nodeDisk = attached.nodeDisk
	n.device.files = attached.files
	n.world.oracle.getStore(n.storeID).isDamaged = attached.wasDamaged
}

// swapVolume gives a node that is down a detached volume, or an empty one for nil, and returns the previous one.
func (s *identityFaults) swapVolume(n *node, attached *volume) *volume {
	previous := s.detachVolume(n)
	if attached != nil {
		s.attachVolume(attached)
		return previous
	}
	n.nodeDisk = nodeDisk{}
	n.createStore()
	return previous
}

func unmountVolume(i *injector, s *identityFaults) bool {
	w := i.world
	if len(s.detached) >= maxDetachedCount {
		return false
	}
	target := chooseValue(w.random, w.nodes...)
	target.restartAfter(w.drawTailDelay(time.Second), w.drawChance(0.5))
	s.swapVolume(target, nil)
	return true
}

func remountVolume(i *injector, s *identityFaults) bool {
	w := i.world
	if len(s.detached) == 0 {
		return false
	}
	attached := chooseValue(w.random, s.detached...)
	attached.owner.restartAfter(w.drawTailDelay(time.Second), w.drawChance(0.5))
	s.swapVolume(attached.owner, attached)
	return true
}

type memberVolume struct {
	files       *memdisk.Disk
	versions    consensus.MemoryVersionStore
	memberID    uint64
	isDamaged   bool
	storeNumber int
}

// swapMemberVolume restarts a manager member on its other directory, which is empty at first. A log whose member ID has
// been replaced meanwhile is discarded, so the manager may lose its quorum and need a rebuild.
func swapMemberVolume(i *injector, s *identityFaults) bool {
	w := i.world
	m := chooseValue(w.random, w.managers...)
	i.hasLostManager = true
	m.restartAfter(w.drawTailDelay(time.Second), w.drawChance(0.5))
	attached, found := s.memberVolumes[m]
	if !found {
		attached = memberVolume{files: memdisk.New(), storeNumber: w.makeStoreNumber()}
	}
	s.memberVolumes[m] = memberVolume{m.device.files, m.versions, m.memberID, m.isDamaged, m.storeNumber}
	m.device.files = attached.files
	m.versions = attached.versions
	m.memberID = attached.memberID
	m.isDamaged = attached.isDamaged
	m.storeNumber = attached.storeNumber
	return true
}

// copyVolume returns a crash-consistent copy of a running node's directory, for a machine with another address.
func copyVolume(n *node) (copied *volume, end id.Position) {
	copied = &volume{nodeDisk: n.nodeDisk, owner: n, files: n.device.files.Clone(), wasDamaged: true}
	copied.hostPrefix = copyHost + n.hostPrefix
	copied.data = n.cloneData()
	copied.quarantinedStoreIDs = slices.Clone(n.quarantinedStoreIDs)
	return copied, n.device.log.GetDurable()
}

// replaceByCopy runs an outdated copy while the original is down. As for any rollback, a holder of the original's
// high-water mark must be reachable, so other faults pause until the copy has a verdict or the original returns.
func replaceByCopy(i *injector, s *identityFaults) bool {
	w := i.world
	target := chooseValue(w.random, w.nodes...)
	if !target.isActive {
		return false
	}
	copied, end := copyVolume(target)
	if w.drawChance(0.5) {
		copied.files.CopyCount++
	}
	w.runAfter(w.drawDelay(time.Second), func() {
		if !i.canSuspendFaults() || len(s.detached) >= maxDetachedCount || target.storeID != copied.storeID ||
			w.oracle.getStore(target.storeID).isDamaged || w.oracle.findMarkHolder(target, end) == nil {
			return
		}
		w.counters["path: outdated copy ran instead of the original"]++
		// A suspected directory needs the manager and all other voters, and a stopping node does not restart
		// while faults are suspended.
		mayBeSuspected := w.oracle.canLoseStore(target.storeID) && !i.hasLostManager &&
			!slices.ContainsFunc(w.nodes, func(n *node) bool { return n.isStopping })
		for _, store := range w.oracle.stores {
			mayBeSuspected = mayBeSuspected && !store.isDamaged
		}
		// No high-water mark exposes a complete copy on the same machine, and the original finds its memory mark.
		isComplete := mayBeSuspected && target.isActive && w.drawChance(0.3)
		if isComplete {
			copied, _ = copyVolume(target)
			copied.files.CopyCount++
			copied.hostPrefix, copied.wasDamaged = target.hostPrefix, false
		}
		target.stopProcess(w.drawChance(0.5))
		original := s.swapVolume(target, copied)
		returnTime := w.now + w.drawDelay(4*time.Second)
		awaitsEndOfDoubts := false
		i.suspendFaults(func() bool {
			isOnStore := target.storeID == original.storeID
			switch {
			case awaitsEndOfDoubts:
				return target.isActive && target.countDoubts() == 0
			case target.isActive && isOnStore:
				// The copy has the writes of a running sync too, and so is complete. The node has moved.
				s.detached = slices.DeleteFunc(s.detached, func(other *volume) bool { return other == original })
				awaitsEndOfDoubts = isComplete
				return !awaitsEndOfDoubts
			case target.hasPassedPeerCheck && isOnStore:
				if awaitsEndOfDoubts = mayBeSuspected; !awaitsEndOfDoubts {
					return false
				}
				w.counters["path: original returned during the activation of its copy"]++
			case w.now < returnTime:
				return false
			}
			target.stopProcess(false)
			if isOnStore {
				s.attachVolume(original)
			} else {
				s.swapVolume(target, original)
			}
			target.startMachine()
			awaitsEndOfDoubts = awaitsEndOfDoubts || isComplete
			return !awaitsEndOfDoubts
		})
	})
	return true
}

// mountBestVolumes is the operator who follows the status: each node gets the directory with which the most partitions
// have a quorum. The others stay unavailable, and their answers are still checked.
func (s *identityFaults) mountBestVolumes(w *world) {
	var best []*volume
	bestScore := -1
	for subset := range 1 << len(s.detached) {
		var chosen []*volume
		for index, candidate := range s.detached {
			if subset>>index&1 != 0 && !slices.ContainsFunc(chosen, func(other *volume) bool { return other.owner == candidate.owner }) {
				chosen = append(chosen, candidate)
			}
		}
		if score := w.scoreVolumes(chosen); score > bestScore {
			best = chosen
			bestScore = score
		}
	}
	for _, attached := range best {
		attached.owner.stopProcess(false)
		s.swapVolume(attached.owner, attached)
	}
}

// eraseWaitingCopies is the operator who does not wait for the replace delay of a node that runs on an outdated copy.
func (s *identityFaults) eraseWaitingCopies(w *world) {
	for _, n := range w.nodes {
		if n.hostPrefix != "" && n.process != nil && strings.Contains(fmt.Sprint(n.agent.CheckReady()), "outdated copy") {
			n.restartAfter(0, false)
			n.eraseDisk()
		}
	}
}

// scoreVolumes ranks by the partitions that would have a quorum if chosen were attached, and then by their voters.
func (w *world) scoreVolumes(chosen []*volume) (score int) {
	const quorumWeight = 1000
	isPresent := func(member *wire.Member) bool {
		for _, attached := range chosen {
			if attached.owner.id == id.Node(member.NodeId) {
				return attached.storeID == id.Store(member.StoreId) && !attached.wasDamaged
			}
		}
		return !w.oracle.getStore(id.Store(member.StoreId)).isDamaged
	}
	for _, record := range w.oracle.partitions {
		hasQuorum := true
		for _, voters := range record.listVoterSets() {
			hasQuorum = hasQuorum && hasMajority(voters, isPresent)
			score += len(slices.DeleteFunc(slices.Clone(voters), func(member *wire.Member) bool { return !isPresent(member) }))
		}
		if hasQuorum {
			score += quorumWeight
		}
	}
	return score
}
