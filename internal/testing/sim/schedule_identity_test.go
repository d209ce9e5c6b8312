package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// restartOnVolume restarts n on a detached volume, or on an empty one for nil, and returns the previous volume.
func (s *script) restartOnVolume(n *node, attached *volume) *volume {
	s.stopNodes(n)
	previous := getState[identityFaults](s.world).swapVolume(n, attached)
	s.startNodes(n)
	return previous
}

func (s *script) waitUntilReady(n *node) {
	s.waitUntil(n.name+" is ready", func() bool { return n.core != nil && n.core.CheckReady() == nil })
}

func (s *script) holdsReplica(n *node) bool {
	return slices.ContainsFunc(n.shards[0].ListReplicas(), func(response *wire.ReplicaResponse) bool { return !response.Tombstone })
}

// quarantineStore restarts n on an outdated copy of its directory, and waits until it continues with a new store.
func (s *script) quarantineStore(n *node) {
	copied, _ := copyVolume(n)
	copied.hostPrefix = ""
	s.commitWrite()
	s.runFor(3 * time.Second)
	s.stopNodes(n)
	getState[identityFaults](s.world).attachVolume(copied)
	s.startNodes(n)
	s.waitUntil("the store is quarantined", func() bool { return n.storeID != copied.storeID && n.isActive })
}

func TestQuorumReturnsWithItsVolumes(t *testing.T) {
	runScript(t, 3, func(s *script) {
		first, second := s.restartOnVolume(s.primary, nil), s.restartOnVolume(s.secondaries[0], nil)
		s.waitUntil("the empty directories are admitted", func() bool { return s.primary.isActive && s.secondaries[0].isActive })
		s.restartOnVolume(s.primary, first)
		s.restartOnVolume(s.secondaries[0], second)
		s.commitWrite()
	})
}

// The directories below the mount points replace every voter and take a write. The volumes then hide them, and hold a
// quorum of the first configuration. Not even a rebuilt manager that does without the hidden stores may serve from it.
func TestReplacedVolumesNeverServe(t *testing.T) {
	runScript(t, 3, func(s *script) {
		var volumes []*volume
		for _, n := range s.nodes {
			volumes = append(volumes, s.restartOnVolume(n, nil))
			s.waitUntilReady(n)
		}
		s.commitWrite()
		s.runFor(time.Second)
		s.requireNoNewPrimary(func() {
			s.stopNodes(s.nodes...)
			for index, n := range s.nodes {
				s.restartOnVolume(n, volumes[index])
			}
			s.runFor(30 * time.Second)
			s.rebuildManagerWith(s.nodes...)
			getState[rebuildOperator](s.world).scripted = &keelsonv1.ContinueRebuildRequest{
				MissingNodes: []string{s.nodes[0].name, s.nodes[1].name, s.nodes[2].name}, AllowMinority: true,
			}
			s.runFor(30 * time.Second)
		})
		if s.findLeader().member.GetState().IsRebuildWaiting() {
			s.reportViolation("script step failed: the rebuild still waits for the hidden stores")
		}
		if slices.ContainsFunc(s.nodes, func(n *node) bool { return !s.holdsReplica(n) }) {
			s.reportViolation("an obsolete replica was deleted while its partition had no primary")
		}
	})
}

func TestCloneNeitherDisplacesNorHidesOriginal(t *testing.T) {
	runScript(t, 3, func(s *script) {
		exact := newClone(s.primary)
		exact.startMachine()
		s.requireNoNewPrimary(func() {
			s.waitUntil("the clone is refused", func() bool { return exact.verdict == wire.Admission_ADMISSION_REFUSED })
		})
		outdated := newClone(s.primary)
		s.commitWrite()
		s.runFor(3 * time.Second)
		outdated.startMachine()
		s.primary.stopProcess(true)
		s.commitWrite()
		s.runFor(10 * time.Second)
		if outdated.verdict != wire.Admission_ADMISSION_PENDING {
			s.reportViolation("the outdated clone got %v while the original was down", outdated.verdict)
		}
		s.startNodes(s.primary)
		s.waitUntil("the clone is refused", func() bool { return outdated.verdict == wire.Admission_ADMISSION_REFUSED })
	})
}

// The original syncs entries that nobody else sees. A copy then takes its place and acknowledges fewer, other entries.
func TestOriginalWithLongerWALLacksWritesOfCopy(t *testing.T) {
	runScript(t, 3, func(s *script) {
		n := s.primary
		copied, copyEnd := copyVolume(n)
		isClientMessage := func(from, to *machine) bool { return from == s.clients[0].machine || to == s.clients[0].machine }
		s.dropMessages(func(from, to *machine, _ any) bool {
			return (from == n.machine || to == n.machine) && !isClientMessage(from, to)
		})
		isOver := false
		for range 50 {
			s.phases.probePartition(s.oracle.partitions[0].id, &isOver, func() {})
			s.runFor(2 * time.Millisecond)
		}
		isOver = true
		s.stopNodes(n)
		s.runFor(operationTimeout)
		s.dropMessages()
		originalEnd := s.oracle.getStore(n.storeID).durable
		copied.wasDamaged = false
		original := s.restartOnVolume(n, copied)
		s.waitUntilReady(n)
		s.commitWrite()
		s.runFor(3 * time.Second)
		if end := n.device.log.GetDurable(); n.storeID != original.storeID || end <= copyEnd || end > originalEnd {
			s.reportViolation("script step failed: the copy's WAL grew from %d to %d, expected at most %d", copyEnd, end, originalEnd)
		}
		s.stopNodes(n)
		original.hostPrefix = n.hostPrefix
		original.wasDamaged = true
		getState[identityFaults](s.world).attachVolume(original)
		s.startNodes(n)
		s.waitUntil("the original is active", func() bool { return n.isActive })
		if n.storeID == original.storeID {
			s.reportViolation("a directory without the writes of its copy kept store %d", n.storeID)
		}
		// Nothing tells the manager whether the original's last entries were acknowledged.
		s.waitUntilReady(n)
		s.runFor(10 * time.Second)
		if len(n.quarantinedStoreIDs) == 0 {
			s.reportViolation("a quarantined store was deleted although it has writes that its copy lacked")
		}
	})
}

func configureFiveReplicas(p *parameters) { p.replicaCount = 5 }

func TestQuarantinedStoreWaitsForFullRedundancy(t *testing.T) {
	runScriptWith(t, 5, configureFiveReplicas, func(s *script) {
		n, unreachable := s.secondaries[0], s.secondaries[1]
		// Only the primary knows that this voter falls behind.
		s.dropMessages(matchPeerMessageTo(unreachable))
		s.quarantineStore(n)
		s.waitUntilReady(n)
		s.runFor(10 * time.Second)
		if len(n.quarantinedStoreIDs) == 0 {
			s.reportViolation("a quarantined store was deleted while a voter was unresponsive")
		}
		s.dropMessages()
		s.waitUntil("the store is deleted", func() bool { return len(n.quarantinedStoreIDs) == 0 })
	})
}

func TestDelayedListOfObsoleteStoresDeletesNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		n := s.secondaries[0]
		var delayed capturedMessage
		s.dropMessages(delayed.captureMatch(func(_, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return len(control.GetHeartbeatResponse().GetObsoleteStores()) > 0
		}, true))
		s.quarantineStore(n)
		s.waitUntil("the store is obsolete", delayed.isCaptured)
		s.stopNodes(s.secondaries[1])
		s.runFor(3 * time.Second)
		delayed.deliverControl()
		s.runFor(time.Second)
		if len(n.quarantinedStoreIDs) == 0 {
			s.reportViolation("a delayed response deleted a quarantined store while a voter was down")
		}
	})
}

func TestStoreOnFullDiskOfOnlyTargetIsDeleted(t *testing.T) {
	runScript(t, 3, func(s *script) {
		n, isCopyDropped := s.secondaries[0], true
		firstStore := n.storeID
		s.dropMessages(func(_, to *machine, message any) bool {
			_, isPeerMessage := message.(*wire.PeerMessage)
			return isCopyDropped && isPeerMessage && to == n.machine && n.storeID != firstStore
		})
		s.quarantineStore(n)
		s.runFor(5 * time.Second)
		if len(n.quarantinedStoreIDs) == 0 {
			s.reportViolation("a quarantined store was deleted before its repair, although its disk had space")
		}
		n.device.fullUntil = s.now + noDeadline
		s.waitUntil("the store is deleted", func() bool { return len(n.quarantinedStoreIDs) == 0 })
		n.device.fullUntil, isCopyDropped = s.now, false
		s.waitUntil("the node is a voter again", func() bool { return listsStore(s.getCurrentVoters(), n.storeID) })
		s.commitWrite()
	})
}

func TestObsoleteReplicaWaitsForFullRedundancy(t *testing.T) {
	runScript(t, 4, func(s *script) {
		leaving, down := s.secondaries[0], s.secondaries[1]
		s.stopNodes(down)
		s.replaceVoter(leaving)
		s.runFor(10 * time.Second)
		if !s.holdsReplica(leaving) {
			s.reportViolation("an obsolete replica was deleted while a voter was down")
		}
		s.startNodes(down)
		s.waitUntil("the obsolete replica is deleted", func() bool { return !s.holdsReplica(leaving) })
	})
}

// holdCopies drops the chunks of every copy.
func (s *script) holdCopies() {
	s.dropMessages(func(_, _ *machine, message any) bool {
		peer, _ := message.(*wire.PeerMessage)
		return peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK
	})
}

func (s *script) requireVoter(store id.Store, event string) {
	if !listsStore(s.getCurrentVoters(), store) {
		s.reportViolation("%s before store %d was a voter", event, store)
	}
}

func TestEmptiedNodeIsReadyOnlyAsVoter(t *testing.T) {
	runScript(t, 3, func(s *script) {
		n := s.secondaries[0]
		s.holdCopies()
		s.restartOnVolume(n, nil)
		s.runAfter(10*time.Second, func() { s.dropMessages() })
		s.waitUntilReady(n)
		s.runFor(time.Second)
		s.requireVoter(n.storeID, "the node was ready")
	})
}

func TestHandoverWaitsForRebuildOfOtherVoter(t *testing.T) {
	runScript(t, 3, func(s *script) {
		emptied, stopping := s.secondaries[0], s.secondaries[1]
		s.holdCopies()
		s.restartOnVolume(emptied, nil)
		s.waitUntil("the empty directory is admitted", func() bool { return emptied.isActive })
		s.runFor(time.Second)
		stopping.process.runAction(func() { stopping.agent.BeginHandover(stopping.process.getTime()) })
		s.runAfter(10*time.Second, func() { s.dropMessages() })
		s.waitUntil("the handover is complete", stopping.agent.IsHandoverComplete)
		s.stopNodes(stopping)
		s.runFor(time.Second)
		s.requireVoter(emptied.storeID, "the next node exited")
	})
}

// The returning node could take the repair at once, but only by overwriting its obsolete replica. Another node is free.
func TestRepairOverwritesNoUnlistedReplica(t *testing.T) {
	runScriptWith(t, 5, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		returning := s.secondaries[0]
		s.stopNodes(returning)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), returning.storeID) })
		free := s.spares[slices.IndexFunc(s.spares, func(n *node) bool { return !listsStore(s.getCurrentVoters(), n.storeID) })]
		s.stopNodes(free, s.secondaries[1])
		s.runFor(5 * time.Second)
		s.dropMessages(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return from == returning.machine && control.GetReplicaResponses().GetInventoryId() != 0
		})
		s.startNodes(returning)
		s.runFor(5 * time.Second)
		if !returning.isActive || listsStore(s.getCurrentVoters(), returning.storeID) {
			s.reportViolation("%s is not active, or a repair has overwritten its obsolete replica before its inventory", returning.name)
		}
		s.startNodes(free)
		s.waitUntil("the free node is a voter", func() bool { return listsStore(s.getCurrentVoters(), free.storeID) })
	})
}

// After a power loss no high-water mark is left. The copy reaches the rebuilt manager before the original does.
func TestRebuiltManagerLeavesNameToOriginal(t *testing.T) {
	runScript(t, 3, func(s *script) {
		n := s.primary
		copied, _ := copyVolume(n)
		s.commitWrite()
		s.stopNodes(s.nodes...)
		original := getState[identityFaults](s.world).swapVolume(n, copied)
		s.rebuildManagerWith(s.nodes...)
		if n.isActive {
			s.reportViolation("the rebuilt manager has admitted an outdated copy without waiting for the original")
		}
		s.stopNodes(n)
		getState[identityFaults](s.world).attachVolume(original)
		s.startNodes(n)
		s.commitWrite()
	})
}
