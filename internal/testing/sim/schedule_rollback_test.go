package sim

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// promptFailover is far below the wait for a silent voter.
const promptFailover = 8 * time.Second

// rollBackWrite leaves one acknowledged write only on the primary, which has not recorded its commit. It rolls the
// manager back too, which would otherwise have the write's marks. It stops the manager and all voters.
func (s *script) rollBackWrite() (holder, rolledBack, lagging *node) { return s.rollBackWrites(1) }

// rollBackWrites is rollBackWrite for writeCount writes. The primary has recorded the commit of all but the last.
func (s *script) rollBackWrites(writeCount int) (holder, rolledBack, lagging *node) {
	return s.rollBackWritesWith(writeCount, restoreBlocks)
}

func (s *script) rollBackWritesWith(writeCount int, method restoreMethod) (holder, rolledBack, lagging *node) {
	holder, rolledBack, lagging = s.primary, s.secondaries[0], s.secondaries[1]
	manager := s.managers[0]
	s.stopNodes(lagging)
	image, managerFiles := rolledBack.captureImage(), manager.device.files.Clone()
	for range writeCount {
		s.commitWrite()
	}
	s.stopNodes(holder)
	s.restoreImageUnseen(rolledBack, image, method)
	manager.device.restoreLog(managerFiles, restoreBlocks)
	s.injector.hasLostMarks = true
	for _, spare := range s.spares {
		spare.restartAfter(0, false) // It holds the manager's high-water mark.
	}
	return holder, rolledBack, lagging
}

func (s *script) startWithManager(nodes ...*node) {
	s.managers[0].startMachine()
	s.startNodes(nodes...)
	s.waitUntil("the nodes are active", func() bool { return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.isActive }) })
}

func (s *script) stopCleanly(stopped *node) {
	stopped.process.runAction(func() { stopped.agent.BeginHandover(stopped.process.getTime()) })
	s.waitUntil("the handover is complete", stopped.agent.IsHandoverComplete)
	stopped.stopProcess(true) // Without the memory mark, only the clean stop is evidence.
}

func (s *script) requirePromptWrite() {
	start := s.now
	if s.commitWrite(); s.now-start > promptFailover {
		s.reportViolation("liveness: a write took %v although no replica had a reason to be in doubt", s.now-start)
	}
}

func (s *script) isQuarantined(n *node) bool {
	return getState[quarantineOracle](s.world).quarantined[copyKey{n.storeID, s.oracle.partitions[0].id}]
}

func isPeerHighWaterMarkRequest(_, _ *machine, message any) bool {
	control, _ := message.(*wire.ControlMessage)
	return control.GetHighWaterMarkRequest() != nil && control.Manager == nil
}

func TestFailoverWaitsForRestartedHolder(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrite()
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack, lagging)
			s.runFor(10 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

func TestPauseOfManagerIsNoSilenceOfHolder(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrite()
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack, lagging)
			s.runFor(2 * time.Second)
			paused := s.managers[0].process
			paused.isPaused = true
			s.runFor(25 * time.Second)
			paused.resumeActions()
			s.runFor(10 * time.Second)
		})
		s.startNodes(holder)
		s.commitWrite()
	})
}

func TestCleanStopDoesNotEndDoubt(t *testing.T) {
	for name, isAdmittedInSameTerm := range map[string]bool{"same term": true, "next term": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				holder, rolledBack, lagging := s.rollBackWrite()
				s.requireNoNewPrimary(func() {
					s.startWithManager(rolledBack, lagging)
					s.stopCleanly(rolledBack)
					s.stopCleanly(lagging)
					if isAdmittedInSameTerm {
						s.startNodes(rolledBack, lagging)
						s.waitUntil("the nodes are active", func() bool { return rolledBack.isActive && lagging.isActive })
					}
					// A new leader has none of the earlier responses.
					s.managers[0].stopProcess(false)
					s.startWithManager(rolledBack, lagging)
					s.runFor(5 * time.Second)
				})
				s.startNodes(holder)
				s.commitWrite()
			})
		})
	}
}

func TestCleanStopNeedsNoWait(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.stopCleanly(s.primary)
		s.stopCleanly(s.secondaries[0])
		s.startNodes(s.primary, s.secondaries[0])
		s.requirePromptWrite()
	})
}

// The primary keeps its term and an outdated match index, because it is cut off while the follower is admitted.
func TestRolledBackFollowerCatchesUpWithIdlePrimary(t *testing.T) {
	runScript(t, 3, func(s *script) {
		rolledBack := s.secondaries[0]
		s.managers[0].stopProcess(false)
		image := rolledBack.captureImage()
		s.commitWrite()
		s.runFor(time.Second)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages(isPeerHighWaterMarkRequest)
		s.startWithManager(rolledBack)
		s.runFor(3 * time.Second)
		s.stopNodes(s.primary)
		s.requirePromptWrite()
	})
}

// The rollback undoes the promise that deposed the first primary, which has heard nothing since.
func TestAdmissionRepeatsPromiseThatRollbackUndid(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 3, func(s *script) {
		deposed, manager := s.primary, s.managers[0]
		images := []*nodeImage{s.secondaries[0].captureImage(), s.secondaries[1].captureImage()}
		isIsolated := func(from, to *machine, _ any) bool { return from == deposed.machine || to == deposed.machine }
		// The manager learns no position, and the node that is rolled back hears from no holder.
		s.network.rewrite = func(message any) {
			if control, _ := message.(*wire.ControlMessage); control.GetHeartbeat() != nil {
				control.Heartbeat.DurablePosition = 0
			} else if control.GetReplicaResponses() != nil {
				control.ReplicaResponses.DurablePosition = 0
			}
		}
		s.dropMessages(isIsolated, isPeerHighWaterMarkRequest)
		s.commitWrite()
		index := 1 - slices.Index(s.secondaries, s.findLatestPrimary())
		rolledBack, successor := s.secondaries[index], s.secondaries[1-index]
		s.stopNodes(successor)
		s.restoreImageUnseen(rolledBack, images[index], restoreBlocks)
		s.dropMessages(isIsolated, isPeerHighWaterMarkRequest, matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.startWithManager(rolledBack)
		s.dropMessages(func(from, to *machine, _ any) bool { return from == manager.machine || to == manager.machine })
		s.requireNoAnswer(deposed)
		s.network.rewrite = nil
	})
}

// requireNoAnswer sends a read directly to a node whose replica is out of date.
func (s *script) requireNoAnswer(stale *node) {
	for range 10 {
		request := &wire.Request{Partition: uint64(s.oracle.partitions[0].id), Get: &keelsonv1.GetRequest{PartitionKey: "key"}}
		stale.sendRequest(s.clients[0].machine, request, func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				s.reportViolation("stale primary: %s answered a read", stale.name)
			}
		})
		s.runFor(200 * time.Millisecond)
	}
}

// lossScript lets the partition continue without writes that only holder has.
type lossScript struct {
	*script
	holder *node
	// hasEvidence is true if holder knows that one of the writes was committed.
	hasEvidence bool
}

// runLossScript runs steps after a loss with evidence and after one without. configure may be nil.
func runLossScript(t *testing.T, nodeCount int, configure func(*parameters), steps func(lossScript)) {
	if configure == nil {
		configure = func(*parameters) {}
	}
	for index, name := range []string{"unrecorded commit", "recorded commit"} {
		t.Run(name, func(t *testing.T) {
			runScriptWith(t, nodeCount, configure, func(s *script) {
				holder, rolledBack, lagging := s.rollBackWrites(index + 1)
				s.startWithManager(rolledBack, lagging)
				s.commitWrite()
				steps(lossScript{s, holder, index > 0})
			})
		})
	}
}

// startHolder requires a quarantine if there is evidence, and otherwise a saved suffix and a log that has continued.
func (s lossScript) startHolder() {
	s.startNodes(s.holder)
	if s.hasEvidence {
		s.waitUntil("the replica is quarantined", func() bool { return s.isQuarantined(s.holder) })
		return
	}
	s.waitUntil("the saved suffix is discarded", func() bool { return s.counters["path: lost write kept in a suffix"] > 0 })
	if s.isQuarantined(s.holder) {
		s.reportViolation("%s is quarantined without evidence", s.holder.name)
	}
}

func (s lossScript) requireLostWritesAreKept() {
	s.startHolder()
	s.holder.restartAfter(0, true)
	s.runFor(5 * time.Second)
	s.commitWrite()
}

func TestLostWriteIsNotOverwritten(t *testing.T) {
	runLossScript(t, 3, nil, lossScript.requireLostWritesAreKept)
}

// The holder returns two configurations later, when only a copy could bring it up to date.
func TestLostWriteIsNotReplacedByCopy(t *testing.T) {
	configure := func(p *parameters) {
		// That is four batches. A checkpoint after the fifth, the lost write, would be evidence of its commit.
		p.checkpointBytes = 15 << 10
		p.retentionBytes = 32 << 10
	}
	runLossScript(t, 3, configure, func(s lossScript) {
		s.stopCleanly(s.findLatestPrimary())
		s.startNodes(s.secondaries...)
		for range 60 {
			s.commitWrite()
		}
		s.requireLostWritesAreKept()
	})
}

func TestLostWriteIsNotDeletedWithObsoleteReplica(t *testing.T) {
	runLossScript(t, 4, func(p *parameters) { p.replaceDelay = time.Second }, func(s lossScript) {
		s.waitUntil("the holder is replaced", func() bool { return !listsStore(s.getCurrentVoters(), s.holder.storeID) })
		s.requireLostWritesAreKept()
	})
}

// The primary fails before it has sent the holder anything, and the other voter drains, so the holder is promoted.
func TestLostWriteIsNotOverwrittenByFetch(t *testing.T) {
	runLossScript(t, 3, nil, func(s lossScript) {
		s.dropMessages(func(_, to *machine, message any) bool {
			peer, _ := message.(*wire.PeerMessage)
			return to == s.holder.machine && peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND
		})
		s.stopNodes(s.findLatestPrimary())
		for _, voter := range s.secondaries {
			if voter.isRunning() {
				s.drainUntil(voter, "the drain has begun", func() bool { return s.operator.status.GetNodesDraining() > 0 })
			}
		}
		s.startHolder()
	})
}

// recoverFromSecondary abandons the primary and one secondary, which keep running together behind a partition.
func (s *script) recoverFromSecondary() (abandoned []*node) {
	abandoned = []*node{s.primary, s.secondaries[0]}
	isAbandoned := func(m *machine) bool { return m == abandoned[0].machine || m == abandoned[1].machine }
	s.dropMessages(func(from, to *machine, _ any) bool { return isAbandoned(from) != isAbandoned(to) })
	record := s.oracle.partitions[0]
	for deadline := s.now + primaryTimeout; record.forks.firstNumber == 0 && s.now < deadline; {
		s.recoveries.requestRecovery(record, "", false)
		s.runFor(statusInterval)
	}
	s.commitWrite()
	return abandoned
}

func TestAbandonedQuorumStopsServingWhenItIsReachable(t *testing.T) {
	runScript(t, 5, func(s *script) {
		abandoned := s.recoverFromSecondary()
		// A deletion needs the recovered partition, and that is down.
		s.stopNodes(append(s.spares, s.secondaries[1])...)
		s.network.filter = nil
		s.runFor(5 * time.Second)
		s.requireNoAnswer(abandoned[0])
	})
}

func TestRestartedNodeDoesNotSupportAbandonedPrimary(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 5, func(s *script) {
		abandoned := s.recoverFromSecondary()
		s.stopNodes(abandoned[1])
		s.dropMessages(func(from, to *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return control.GetReplicaCommands() != nil || control != nil && (from == abandoned[0].machine || to == abandoned[0].machine)
		})
		s.startWithManager(abandoned[1])
		s.requireNoAnswer(abandoned[0])
	})
}

func TestForcedRecoveryKeepsAbandonedReplicas(t *testing.T) {
	runScript(t, 5, func(s *script) {
		abandoned := s.recoverFromSecondary()
		s.network.filter = nil
		s.waitUntil("the abandoned replicas are quarantined", func() bool { return s.isQuarantined(abandoned[0]) && s.isQuarantined(abandoned[1]) })
		s.runFor(10 * time.Second)
	})
}

func TestRebuildDeposesAbandonedPrimary(t *testing.T) {
	runScript(t, 7, func(s *script) {
		abandoned := s.recoverFromSecondary()
		s.waitUntil("the partition is repaired", func() bool { return len(s.getCurrentVoters()) == 3 })
		var running []*node
		for _, n := range s.nodes {
			if !listsStore(s.getCurrentVoters(), n.storeID) {
				running = append(running, n)
			}
		}
		s.managers[0].stopProcess(false)
		s.network.filter = nil
		s.rebuildManagerWith(running...)
		s.runFor(6 * time.Second)
		s.requireNoAnswer(abandoned[0])
	})
}

// The holder is a voter that has not heard from the new primary, and the only source that the learner reaches at first.
func TestLearnerCopiesNothingFromConflictingVoter(t *testing.T) {
	runScript(t, 4, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrites(20)
		s.startWithManager(rolledBack, lagging)
		s.commitWrite()
		var chunk capturedMessage
		matchType := func(messageType wire.PeerMessageType, isFromHolder bool) messagePredicate {
			return func(from, _ *machine, message any) bool {
				peer, _ := message.(*wire.PeerMessage)
				return peer.GetType() == messageType && (from == holder.machine) == isFromHolder
			}
		}
		s.dropMessages(matchType(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK, false),
			chunk.captureMatch(matchType(wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK, true), false),
			func(from, to *machine, message any) bool {
				return from != s.spares[0].machine && matchPeerMessageTo(holder)(from, to, message)
			})
		s.startNodes(holder)
		s.drainUntil(lagging, "the holder sends a chunk", chunk.isCaptured)
		s.runFor(time.Second)
		// A later check would restart such a copy, unless the chunk is of the applied index.
		if copiedBytes := s.spares[0].data.partitions[s.oracle.partitions[0].id].progress.GetCopiedBytes(); copiedBytes != 0 {
			s.reportViolation("conflicting chunk: the learner has installed %d bytes, expected 0", copiedBytes)
		}
		s.network.filter = nil
		for range 30 {
			s.commitWrite()
		}
	})
}

func TestRemovalOfHolderEndsWaitAndRecordsFork(t *testing.T) {
	runScript(t, 4, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrite()
		holder.mayBeRemoved = true
		holder.eraseDisk()
		hasFork := false
		s.hooks.onCommand.subscribe(func(event commandEvent) { hasFork = hasFork || event.command.Unverified })
		s.startWithManager(rolledBack, lagging)
		start := s.now
		for s.oracle.partitions[0].forks.firstNumber == 0 && s.now < start+promptFailover {
			s.operator.callAdmin("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: holder.name}, nil)
			s.runFor(statusInterval)
		}
		if !hasFork {
			s.reportViolation("no fork: no promotion with a fork followed the removal within %v", promptFailover)
		}
	})
}

// The rolled-back voter is sealed, and its node then continues with an empty store, which needs no wait.
func TestSealedAnswerOfReplacedStoreEndsNoWait(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrite()
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack, lagging)
			s.runFor(4 * time.Second)
			rolledBack.stopProcess(true)
			rolledBack.eraseDisk()
			s.startNodes(rolledBack)
			s.runFor(10 * time.Second)
		})
		s.startNodes(holder)
		s.commitWrite()
	})
}
