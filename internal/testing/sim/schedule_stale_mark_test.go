package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The manager declares the node down while it still acknowledges writes, so the verdict does not date its mark.
func TestRollbackAfterManagerLinkCutWaitsForHolder(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		manager := s.managers[0].machine
		s.dropMessages(matchPeerMessageTo(lagging), func(from, to *machine, _ any) bool {
			return from == rolledBack.machine && to == manager || from == manager && to == rolledBack.machine
		})
		s.runFor(8 * time.Second)
		image := rolledBack.captureImage()
		s.commitWrite()
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages()
		s.requireNoNewPrimary(func() {
			s.startNodes(rolledBack)
			s.runFor(15 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// The holder reaches the manager after the write, and then stays down for longer than any wait.
func TestHolderForwardsMarkOfCutOffNode(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		manager := s.managers[0].machine
		s.dropMessages(matchPeerMessageTo(lagging), func(from, to *machine, _ any) bool {
			return from == rolledBack.machine && to == manager || from == manager && to == rolledBack.machine
		})
		s.runFor(8 * time.Second)
		image := rolledBack.captureImage()
		s.commitWrite()
		s.runFor(3 * time.Second)
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages()
		s.requireNoNewPrimary(func() {
			s.startNodes(rolledBack)
			s.runFor(time.Minute)
		})
		if rolledBack.storeID == image.storeID {
			s.reportViolation("old disk: %s still runs on store %d", rolledBack.name, image.storeID)
		}
		s.startNodes(holder)
		s.commitWrite()
	})
}

// The duplicate of an APPEND from before the rollback reaches the new process.
func TestDelayedAppendDoesNotEndDoubt(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion4 }, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		var delayed *wire.PeerMessage
		s.dropMessages(func(_, to *machine, message any) bool {
			if peer, _ := message.(*wire.PeerMessage); to == rolledBack.machine && len(peer.GetEntries()) > 0 {
				delayed = proto.CloneOf(peer)
			}
			return false
		})
		s.commitWrite()
		s.runFor(time.Second)
		s.dropMessages(matchPeerMessageTo(lagging), func(_, to *machine, _ any) bool { return to == s.managers[0].machine })
		image := rolledBack.captureImage()
		s.commitWrite()
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack)
			rolledBack.process.runAction(func() {
				rolledBack.findShard(delayed.Partition).HandleMessage(partition.Peer{Node: holder.id, Store: holder.storeID}, delayed)
			})
			s.dropMessages()
			s.runFor(500 * time.Millisecond)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}
