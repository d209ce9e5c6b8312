package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// runAbsentReplicaScript passes steps an image of each node from before the table's creation.
func runAbsentReplicaScript(t *testing.T, version id.ClusterVersion, steps func(s *script, images map[*node]*nodeImage)) {
	t.Parallel()
	images := map[*node]*nodeImage{}
	playScriptAfter(t, 5, func(p *parameters) { p.creationVersion = version }, func(s *script) {
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.waitUntil("every node is active and has a store list", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.isActive || len(n.storeList.GetTables()) == 0 })
		})
		s.runFor(100 * time.Millisecond)
		for _, n := range s.nodes {
			images[n] = n.captureImage()
		}
		s.network.filter = nil
	}, func(s *script) { steps(s, images) })
}

// rollBackCreation leaves one acknowledged write only on the holder, and another voter without its replica. No running
// process has a high-water mark of that voter.
func (s *script) rollBackCreation(images map[*node]*nodeImage, method restoreMethod) (holder, rolledBack, lagging *node) {
	holder, rolledBack, lagging = s.primary, s.secondaries[0], s.secondaries[1]
	s.managers[0].stopProcess(false)
	s.stopNodes(lagging)
	s.commitWrite()
	s.stopNodes(s.nodes...)
	s.restoreImageUnseen(rolledBack, images[rolledBack], method)
	return holder, rolledBack, lagging
}

// The rebuilt manager admits the voter before it knows the partition, and then creates the replica again.
func TestRebuildDoubtsReplicaThatRollbackRemoved(t *testing.T) {
	runAbsentReplicaScript(t, id.ClusterVersion5, func(s *script, images map[*node]*nodeImage) {
		holder, rolledBack, lagging := s.rollBackCreation(images, restoreFiles)
		s.requireNoNewPrimary(func() {
			s.rebuildManagerWith(append(s.spares, rolledBack, lagging)...)
			s.runFor(time.Minute)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// No response names the partition until the lagging voter starts, and the rolled-back one has restarted by then.
func TestDoubtAboutUnlistedReplicasSurvivesRestart(t *testing.T) {
	for name, stop := range map[string]func(*script, *node){
		"crash":      func(_ *script, n *node) { n.stopProcess(false) },
		"reboot":     func(_ *script, n *node) { n.stopProcess(true) },
		"clean stop": (*script).stopCleanly,
	} {
		t.Run(name, func(t *testing.T) {
			runAbsentReplicaScript(t, id.ClusterVersion5, func(s *script, images map[*node]*nodeImage) {
				holder, rolledBack, lagging := s.rollBackCreation(images, restoreFiles)
				s.requireNoNewPrimary(func() {
					s.rebuildManagerWith(append(s.spares, rolledBack)...)
					stop(s, rolledBack)
					s.startWithManager(rolledBack, lagging)
					s.runFor(time.Minute)
				})
				s.startNodes(holder)
				s.requirePromptWrite()
			})
		})
	}
}

// The rebuild recovers the partition, and the manager sends the rolled-back voter its list of replicas.
func TestDoubtAboutUnlistedReplicasEndsWithRebuild(t *testing.T) {
	runAbsentReplicaScript(t, id.ClusterVersion5, func(s *script, images map[*node]*nodeImage) {
		_, rolledBack, _ := s.rollBackCreation(images, restoreFiles)
		s.rebuildManagerWith(s.nodes...)
		s.commitWrite()
		s.waitUntil("the store's doubt ends", func() bool { return rolledBack.evidence.GetDoubtLevel() == wire.DoubtLevel_DOUBT_LEVEL_NONE })
	})
}

// The first configuration has a quorum again: one voter has missed its replacement, and one is rolled back. The third has
// a tombstone, and the current voters are down.
func TestRebuildAdoptsNoSupersededConfiguration(t *testing.T) {
	configure := func(p *parameters) { p.replaceDelay = time.Second }
	runScriptWith(t, 7, configure, func(s *script) {
		rolledBack, stale, deleted := s.primary, s.secondaries[0], s.secondaries[1]
		image := rolledBack.captureImage()
		s.stopNodes(stale)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), stale.storeID) })
		s.replaceVoter(deleted)
		s.runFor(5 * time.Second)
		s.commitWrite()
		holders := slices.DeleteFunc(slices.Clone(s.spares), func(n *node) bool { return !listsStore(s.getCurrentVoters(), n.storeID) })
		s.stopNodes(s.nodes...)
		s.restoreImageUnseen(rolledBack, image, restoreFiles)
		s.requireNoNewPrimary(func() {
			s.rebuildManagerWith(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(holders, n) })...)
			s.runFor(time.Minute)
		})
		s.startNodes(holders...)
		s.requirePromptWrite()
	})
}

// A copy has acknowledged a write in the place of the original, whose memory mark is intact. The rebuilt
// manager has no record of that copy, so the restart is unproven.
func TestOriginalLacksNoWriteOfCopyAfterRebuild(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, copied, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		s.runFor(time.Second)
		original, image := copied.captureImage(), copied.captureImage()
		image.hostPrefix = "copy"
		copied.restoreImage(image, restoreMethod{copiesFiles: true})
		s.startWithManager(copied)
		s.commitWrite()
		s.stopNodes(holder)
		copied.restoreImage(original, restoreInPlace)
		s.requireNoNewPrimary(func() {
			s.rebuildManagerWith(copied, lagging)
			s.runFor(10 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// The rolled-back store may have confirmed a later list together with the missing one.
func TestRebuildCountsNoSuspectedStoreList(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWritesWith(1, restoreFiles)
		s.injector.hasLostManager = true
		s.managers[0].eraseDisk()
		getState[rebuildOperator](s.world).scripted = &keelsonv1.ContinueRebuildRequest{MissingNodes: []string{holder.name}}
		s.startWithManager(rolledBack, lagging)
		if s.runFor(10 * time.Second); !s.findLeader().member.GetState().IsRebuildWaiting() {
			s.reportViolation("the rebuild has continued with one trusted store list of three")
		}
		s.startNodes(holder)
		s.commitWrite()
	})
}
