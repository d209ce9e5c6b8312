package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These schedules roll the manager back together with a node, and combine rollbacks with rebuilds and splits.

func matchInventory(_, _ *machine, message any) bool {
	control, _ := message.(*wire.ControlMessage)
	return control.GetReplicaResponses().GetInventoryId() != 0
}

// requireQuarantineOfHolder also requires that the manager needs no rebuild.
func (s *script) requireQuarantineOfHolder(holder *node) {
	s.startNodes(holder)
	s.waitUntil("the holder is quarantined", func() bool { return s.isQuarantined(holder) })
	s.runFor(2 * time.Second)
	s.requireCounter("path: restored manager erased for a rebuild", 0)
	s.commitWrite()
}

func TestRestoredManagerReusesNoNumber(t *testing.T) {
	for _, failoverCount := range []int{1, 3} {
		t.Run(fmt.Sprint(failoverCount, " lost failovers"), func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				holder, restored, lagging := s.primary, s.secondaries[0], s.secondaries[1]
				s.stopNodes(lagging)
				snapshot := captureSnapshot(s.world, restored)
				for range failoverCount {
					s.findLatestPrimary().restartAfter(0, false)
					s.runFor(time.Second)
					s.commitWrite()
				}
				s.runFor(time.Second)
				restoreSnapshot(s.world, snapshot)
				s.runFor(time.Second)
				s.startWithManager(restored, lagging)
				s.commitWrite()
				s.requireQuarantineOfHolder(holder)
			})
		})
	}
}

// The holder returns after the skip and within the wait. The lost manager may have changed the voters.
func TestSkipHidesNoRollbackOfManager(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, restored, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		snapshot := captureSnapshot(s.world, restored)
		holder.restartAfter(0, false)
		s.runFor(time.Second)
		s.commitWrite()
		restoreSnapshot(s.world, snapshot)
		s.runFor(time.Second)
		s.startWithManager(restored, lagging)
		s.runFor(10 * time.Second)
		s.startNodes(holder)
		s.waitUntil("the status asks for a rebuild", func() bool { return s.injector.hasLostManager })
		s.commitWrite()
	})
}

// Only a quorum of file copies does not wait. A crash of both processes afterwards leaves exact restarts.
func TestRestoredCleanStopRecordsFork(t *testing.T) {
	for name, test := range map[string]struct{ isCopy, crashes bool }{
		"snapshots": {false, false}, "snapshots and a crash": {false, true}, "copies": {true, false}, "copies and a crash": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				holder, restored, second := s.primary, s.secondaries[0], s.secondaries[1]
				s.stopNodes(holder)
				for _, stopped := range s.secondaries {
					stopped.process.runAction(func() { stopped.agent.BeginHandover(stopped.process.getTime()) })
					s.waitUntil("the handover is complete", stopped.agent.IsHandoverComplete)
				}
				snapshot, secondImage := captureSnapshot(s.world, restored), second.captureImage()
				s.stopNodes(restored, second)
				s.startNodes(s.nodes...)
				s.commitWrite()
				s.commitWrite()
				s.runFor(time.Second)
				restoreSnapshot(s.world, snapshot)
				s.restoreImageUnseen(second, secondImage, restoreBlocks)
				if test.isCopy {
					restored.device.files.CopyCount++
					second.device.files.CopyCount++
					// The operator has restored the whole cluster but one node, and so has given up the later writes.
					s.oracle.getStore(restored.storeID).rollback.time -= minRestartWait
				}
				s.runFor(minHolderWait)
				if test.crashes {
					s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
					s.startWithManager(restored, second)
					s.runFor(time.Second)
					s.stopNodes(restored, second)
					s.network.filter = nil
				}
				hasFork := false
				s.hooks.onCommand.subscribe(func(event commandEvent) { hasFork = hasFork || event.command.Unverified })
				s.startWithManager(restored, second)
				if !test.isCopy {
					s.runFor(minRestartWait)
				}
				s.requirePromptWrite()
				if !hasFork {
					s.reportViolation("no fork: the promotion without the holder was verified")
				}
				s.requireQuarantineOfHolder(holder)
			})
		})
	}
}

// The manager's restored log vouches for the copy. The other voter of the quorum has missed the writes.
func TestRestoredCleanStopEndsNoSuspicion(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, restored, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		restored.process.runAction(func() { restored.agent.BeginHandover(restored.process.getTime()) })
		s.waitUntil("the handover is complete", restored.agent.IsHandoverComplete)
		snapshot := captureSnapshot(s.world, restored)
		s.stopNodes(restored)
		s.startNodes(restored)
		s.commitWrite()
		restoreSnapshot(s.world, snapshot)
		restored.device.files.CopyCount++
		s.requireNoNewPrimary(func() {
			s.startWithManager(restored, lagging)
			s.runFor(time.Minute)
		})
		s.startNodes(holder)
		s.commitWrite()
	})
}

// restoreSnapshotOfCleanStop stops two voters cleanly, and rolls one of them back to that stop together with the manager.
func (s *script) restoreSnapshotOfCleanStop() (holder, restored, lagging *node) {
	holder, restored, lagging = s.primary, s.secondaries[0], s.secondaries[1]
	s.stopCleanly(lagging)
	restored.process.runAction(func() { restored.agent.BeginHandover(restored.process.getTime()) })
	s.waitUntil("the handover is complete", restored.agent.IsHandoverComplete)
	snapshot := captureSnapshot(s.world, restored)
	s.stopNodes(restored)
	s.startNodes(restored)
	s.commitWrite()
	restoreSnapshot(s.world, snapshot)
	return holder, restored, lagging
}

func TestAssumedRollbackTrustsNoCleanStop(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, restored, lagging := s.restoreSnapshotOfCleanStop()
		restored.device.assumesRollback, lagging.device.assumesRollback = true, true
		s.requireNoNewPrimary(func() {
			s.startWithManager(restored, lagging)
			s.runFor(time.Minute)
		})
		s.startNodes(holder)
		s.commitWrite()
	})
}

func TestSnapshotOfCleanStopWaitsForHolder(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, restored, lagging := s.restoreSnapshotOfCleanStop()
		s.runFor(minHolderWait)
		s.requireNoNewPrimary(func() {
			s.startWithManager(restored, lagging)
			s.runFor(15 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// The voters hold the next number of a manager that was rolled back alone.
func TestRestoredManagerPromotesNoUsedNumber(t *testing.T) {
	runScript(t, 3, func(s *script) {
		manager := s.managers[0]
		files := manager.device.files.Clone()
		s.stopNodes(s.secondaries[1])
		// The term is never finalized.
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_FINALIZE))
		s.primary.restartAfter(0, false)
		s.runFor(time.Second)
		s.commitWrite()
		s.stopNodes(s.nodes...)
		manager.device.restoreLog(files, restoreBlocks)
		s.runFor(time.Second)
		getState[snapshotFaults](s.world).isManagerRestored = true
		// The inventories come after the proposal, so only the answers to its SEAL show the rollback.
		s.dropMessages(func(from, to *machine, message any) bool {
			return matchInventory(from, to, message) && !s.injector.hasLostManager
		})
		s.startWithManager(s.nodes...)
		s.waitUntil("the status asks for a rebuild", func() bool { return s.injector.hasLostManager })
		s.commitWrite()
	})
}

// The first primary of the number has reached no other voter.
func TestManagerThatIsRestoredAlonePromotesNoSecondPrimary(t *testing.T) {
	runScript(t, 3, func(s *script) {
		manager := s.managers[0]
		files := manager.device.files.Clone()
		s.dropMessages(func(_, _ *machine, message any) bool {
			_, isPeerMessage := message.(*wire.PeerMessage)
			return isPeerMessage
		})
		var promoted *node
		s.hooks.onCommand.subscribe(func(event commandEvent) {
			if event.command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE {
				promoted = event.receiver
			}
		})
		s.primary.restartAfter(0, false)
		s.waitUntil("a replica is promoted", func() bool { return promoted != nil })
		s.runFor(10 * time.Millisecond)
		s.stopNodes(s.nodes...)
		manager.stopProcess(true)
		manager.device.restoreLog(files, restoreBlocks)
		s.runFor(time.Second)
		s.network.filter = nil
		getState[snapshotFaults](s.world).isManagerRestored = true
		s.startWithManager(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == promoted })...)
		s.commitWrite()
	})
}

// startRebuildWithReport leaves a write of a copy on holder alone, which answers the rebuild and is then stopped.
func (s *script) startRebuildWithReport() (holder *node) {
	holder, copied, lagging := s.primary, s.secondaries[0], s.secondaries[1]
	s.stopNodes(lagging)
	s.runFor(time.Second)
	original, image := copied.captureImage(), copied.captureImage()
	image.hostPrefix = "copy"
	copied.restoreImage(image, restoreMethod{copiesFiles: true})
	s.startWithManager(copied)
	s.commitWrite()
	s.stopNodes(s.nodes...)
	copied.restoreImage(original, restoreInPlace)
	loseAllMemberDisks(&s.injector)
	var inventory capturedMessage
	s.dropMessages(inventory.captureMatch(func(from, to *machine, message any) bool {
		return from == holder.machine && matchInventory(from, to, message)
	}, false))
	s.startNodes(holder, copied, lagging)
	s.waitUntil("the holder answers the rebuild", inventory.isCaptured)
	s.runFor(100 * time.Millisecond)
	s.stopNodes(holder)
	s.startNodes(s.spares...)
	return holder
}

func TestRebuildWaitsForLongerLogThatVoterHasReported(t *testing.T) {
	runScript(t, 4, func(s *script) {
		holder := s.startRebuildWithReport()
		s.requireNoNewPrimary(func() {
			s.runFor(40 * time.Second)
			// The next leader gets no inventory from the holder.
			s.managers[0].restartAfter(0, false)
			s.runFor(40 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

func TestLeaderChangeBeforeSealKeepsReportOfLongerLog(t *testing.T) {
	runScript(t, 4, func(s *script) {
		holder := s.startRebuildWithReport()
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.waitUntil("the rebuild's wait has ended", func() bool { return !s.findLeader().member.GetState().IsRebuildWaiting() })
		s.managers[0].restartAfter(0, false)
		s.network.filter = nil
		s.requireNoNewPrimary(func() { s.runFor(40 * time.Second) })
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// replaceVotersAndRestoreOne replaces one voter with each spare, stops all nodes after a write, and restores a replaced voter.
func (s *script) replaceVotersAndRestoreOne() (holders []*node) {
	restored := s.secondaries[1]
	image := restored.captureImage()
	for _, replaced := range s.secondaries {
		s.stopNodes(replaced)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), replaced.storeID) })
		s.runFor(time.Second)
	}
	if len(s.spares) > len(s.secondaries) {
		s.replaceVoter(s.primary)
		s.waitUntil("its replica is deleted", func() bool { return !s.holdsReplica(s.primary) })
	}
	s.commitWrite()
	s.runFor(time.Second)
	s.stopNodes(s.nodes...)
	s.injector.hasLostMarks = true
	s.restoreImageUnseen(restored, image, restoreBlocks)
	return slices.Concat(s.spares, []*node{s.primary})
}

// returnReplacedVotersToNewLeader lets the current voters report equal logs to a rebuild, and fail. The next leader then reaches
// only two replaced voters, of which one is from a snapshot.
func (s *script) returnReplacedVotersToNewLeader() {
	holders := s.replaceVotersAndRestoreOne()
	loseAllMemberDisks(&s.injector)
	s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
	s.startNodes(s.nodes...)
	s.waitUntil("the rebuild's wait has ended", func() bool {
		leader := s.findLeader()
		return leader != nil && leader.member.GetState().Identity.Rebuilt && !leader.member.GetState().IsRebuildWaiting()
	})
	s.stopNodes(holders...)
	s.managers[0].restartAfter(0, false)
	s.network.filter = nil
	s.requireNoNewPrimary(func() { s.runFor(40 * time.Second) })
	s.requireDescribedHolders(s.secondaries[0], s.spares)
	s.startNodes(holders...)
	s.commitWrite()
}

func (s *script) requireDescribedHolders(through *node, holders []*node) {
	description := &keelsonv1.DescribePartitionResponse{}
	s.repeatUntil("the description arrives", func() {
		s.operator.callAdminThrough(through, "DescribePartition", &keelsonv1.DescribePartitionRequest{},
			func(body []byte) { mustSucceed(description.UnmarshalVT(body)) })
	}, func() bool { return description.Table != "" })
	for _, holder := range holders {
		if !strings.Contains(description.String(), holder.name) {
			s.reportViolation("the description omits the holder %s: %v", holder.name, description)
		}
	}
}

func TestNewLeaderOfRebuildDescribesHoldersWithoutAnyInventory(t *testing.T) {
	runScript(t, 4, func(s *script) {
		holders := slices.Concat(s.secondaries, []*node{s.primary})
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.rebuildManagerWith(s.nodes...)
		s.stopNodes(holders...)
		s.managers[0].restartAfter(0, false)
		s.network.filter = nil
		s.runFor(5 * time.Second)
		s.requireDescribedHolders(s.spares[0], holders)
		s.startNodes(holders...)
	})
}

func TestNewLeaderOfRebuildWaitsForVoterBesideReplacedOnes(t *testing.T) {
	runScriptWith(t, 5, func(p *parameters) { p.replaceDelay = 2 * time.Second }, (*script).returnReplacedVotersToNewLeader)
}

func TestNewLeaderOfRebuildAdoptsNoVotersThatWereAllReplaced(t *testing.T) {
	runScriptWith(t, 6, func(p *parameters) { p.replaceDelay = 2 * time.Second }, (*script).returnReplacedVotersToNewLeader)
}

// The replaced voters are named as missing, so no inventory shows a shorter log before the wait ends.
func TestNewLeaderOfRebuildAdoptsNoReplacedVotersThatReturnLate(t *testing.T) {
	runScriptWith(t, 5, func(p *parameters) { p.replaceDelay = 2 * time.Second }, func(s *script) {
		holders := s.replaceVotersAndRestoreOne()
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.startNodes(holders...)
		s.rebuildManagerWith(holders...)
		s.stopNodes(holders...)
		s.managers[0].restartAfter(0, false)
		s.network.filter = nil
		s.startNodes(s.secondaries...)
		s.requireNoNewPrimary(func() { s.runFor(40 * time.Second) })
		s.startNodes(holders...)
	})
}

// No voter is in doubt, but the rebuilt manager cannot know whether a copy has run in the place of one.
func TestFirstPromotionAfterRebuildRecordsForkForSilentVoter(t *testing.T) {
	runScript(t, 3, func(s *script) {
		hasFork := false
		s.hooks.onCommand.subscribe(func(event commandEvent) { hasFork = hasFork || event.command.Unverified })
		s.rebuildManagerWith(s.secondaries...)
		if s.commitWrite(); !hasFork {
			s.reportViolation("no fork: the rebuild has promoted a replica without one, although %s is silent", s.primary.name)
		}
	})
}

// replaceHolderOfLostWrites returns the node that is down with committed writes that the root has lost.
func (s *script) replaceHolderOfLostWrites() *node {
	holder, rolledBack, lagging := s.rollBackWrites(2)
	s.startWithManager(rolledBack, lagging)
	s.commitWrite()
	s.replaceVoter(holder)
	return holder
}

// At cluster version 5, the list of forks is too short for these.
func TestLostWriteIsKeptAfterManyForks(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 4, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrites(2)
		for range 9 {
			s.startWithManager(rolledBack, lagging)
			s.commitWrite()
			s.findLatestPrimary().stopProcess(true)
		}
		s.startNodes(rolledBack, lagging)
		s.commitWrite()
		s.replaceVoter(holder)
		s.requireQuarantineOfHolder(holder)
	})
}

func TestLostWriteIsKeptAfterSplitsAndRebuild(t *testing.T) {
	for _, version := range []id.ClusterVersion{id.ClusterVersion5, id.NewestClusterVersion} {
		t.Run(fmt.Sprint("cluster version ", version), func(t *testing.T) {
			runScriptWith(t, 4, func(p *parameters) { p.creationVersion = version }, func(s *script) {
				holder, root := s.replaceHolderOfLostWrites(), s.getRoot()
				s.splitLeaf(root)
				s.splitLeaf(s.oracle.partitions[0])
				s.runFor(10 * time.Second)
				s.managers[0].stopProcess(false)
				s.rebuildManagerWith(s.nodes...)
				s.waitUntil("the holder is quarantined", func() bool {
					return getState[quarantineOracle](s.world).quarantined[copyKey{holder.storeID, root.id}]
				})
			})
		})
	}
}

func TestRebuildDeposesAbandonedPrimaryOfSplitPartition(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 7, func(s *script) {
		abandoned, root := s.recoverFromSecondary(), s.getRoot()
		s.waitUntil("the partition is repaired", func() bool { return len(s.getCurrentVoters()) == 3 })
		s.splitLeaf(root)
		s.runFor(5 * time.Second)
		// One voter of the children proves the split, and is no quorum.
		voters := s.getCurrentVoters()
		running := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return listsStore(voters[1:], n.storeID) })
		s.rebuildManagerWith(running...)
		s.runFor(15 * time.Second)
		s.network.filter = nil
		s.runFor(6 * time.Second)
		if primary, _ := abandoned[0].core.FindShard(root.id).FindPrimary(root.id); primary != nil {
			s.reportViolation("stale primary: %s still serves the abandoned partition %v", abandoned[0].name, root.id)
		}
	})
}

// The first recovery quarantines the root's replica, and the second finds it by the same name.
func TestForcedRecoveryFromVoterThatWasReplacedBeforeSplit(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		root, former := s.getRoot(), s.secondaries[0]
		s.stopNodes(former)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), former.storeID) })
		s.splitLeaf(root)
		s.stopNodes(s.primary, s.secondaries[1])
		s.runFor(2 * time.Second)
		s.startNodes(former)
		var remedy string
		s.repeatUntil("the description names the replaced voter", func() {
			s.operator.callAdmin("DescribePartition", &keelsonv1.DescribePartitionRequest{Partition: s.oracle.partitions[0].id.GetIndex()}, func(body []byte) {
				var description keelsonv1.DescribePartitionResponse
				mustSucceed(description.UnmarshalVT(body))
				remedy = description.Remedy
			})
		}, func() bool { return strings.Contains(remedy, "can use: "+former.name) })
		// The next call follows the replica's quarantine, and precedes the inventory that lists it.
		var quarantine capturedMessage
		s.dropMessages(matchInventory, quarantine.captureMatch(matchResponse(wire.ResponseType_RESPONSE_TYPE_ABSENT), false))
		first := s.oracle.partitions[0]
		s.repeatUntil("the replica is quarantined", func() { s.recoveries.requestRecovery(first, former.name, false) }, quarantine.isCaptured)
		s.runFor(time.Millisecond)
		isPlanned := false
		s.operator.callAdminThrough(former, "ForceRecover", &keelsonv1.ForceRecoverRequest{Partition: first.id.GetIndex(), Source: former.name},
			func([]byte) { isPlanned = true })
		s.waitUntil("the recovery is planned", func() bool { return isPlanned })
		s.network.filter = nil
		for _, leaf := range s.oracle.partitions {
			s.recoverLeaf(leaf, former.name, false)
		}
		s.writeAllLeaves()
	})
}
