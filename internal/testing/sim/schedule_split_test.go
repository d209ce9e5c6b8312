package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Several of these schedules are bugs of other systems' splits; docs/internals/splits.md lists them.

func (s *script) getRoot() *partitionRecord { return s.oracle.allPartitions[0] }

// requestSplitUntil repeats the operator's call until condition holds.
func (s *script) requestSplitUntil(leaf *partitionRecord, description string, condition func() bool) {
	s.repeatUntil(description, func() { requestSplit(s.world, leaf) }, condition)
}

// splitLeaf returns once both children serve.
func (s *script) splitLeaf(leaf *partitionRecord) {
	s.requestSplitUntil(leaf, "the partition is split", func() bool { return leaf.isSplit() && s.oracle.isTableFinalized() })
}

// holdSplitCommand prepares the split of the root, and returns the SPLIT command, which has not been delivered.
func (s *script) holdSplitCommand() *capturedMessage {
	held := &capturedMessage{}
	s.dropMessages(held.captureMatch(matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), true))
	s.requestSplitUntil(s.getRoot(), "the manager sends SPLIT", held.isCaptured)
	return held
}

// writeAllLeaves commits a write in each leaf.
func (s *script) writeAllLeaves() {
	remainingCount := len(s.oracle.partitions)
	for _, leaf := range s.oracle.partitions {
		s.phases.probePartition(leaf.id, new(bool), func() { remainingCount-- })
	}
	s.waitUntil("each leaf commits a write", func() bool { return remainingCount == 0 })
}

func (s *script) requireCounter(name string, expected int) {
	if actual := s.counters[name]; actual != expected {
		s.reportViolation("the counter %q is %d, expected %d", name, actual, expected)
	}
}

func (s *script) waitForChildren(n *node) {
	s.waitUntil("the node has the rows of all leaves", func() bool {
		return !slices.ContainsFunc(s.oracle.partitions, func(leaf *partitionRecord) bool {
			return s.damage.isVoterCopying(voterQuery{&wire.Member{StoreId: uint64(n.storeID)}, leaf.id}) || n.data.partitions[leaf.id].progress == nil
		})
	})
}

// matchChildMessageTo selects the peer messages and the commands for the root's descendants.
func (s *script) matchChildMessageTo(n *node) messagePredicate {
	return func(_, to *machine, message any) bool {
		peer, isPeerMessage := message.(*wire.PeerMessage)
		control, _ := message.(*wire.ControlMessage)
		isForChild := func(command *wire.ReplicaCommand) bool { return id.Partition(command.Partition) != s.getRoot().id }
		return to == n.machine && (isPeerMessage && id.Partition(peer.Partition) != s.getRoot().id ||
			slices.ContainsFunc(control.GetReplicaCommands().GetReplicaCommands(), isForChild))
	}
}

func matchPeerMessageFrom(n *node) messagePredicate {
	return func(from, _ *machine, message any) bool {
		_, isPeerMessage := message.(*wire.PeerMessage)
		return isPeerMessage && from == n.machine
	}
}

// The oracle requires that each SEALED has a durable promise, and that no child is copied over the network.
func TestPowerFailsAtEachStepOfTheClone(t *testing.T) {
	for stepCount := range 12 {
		t.Run(fmt.Sprint(stepCount), func(t *testing.T) {
			runScriptWith(t, 3, func(p *parameters) { p.shardCount = 1 + stepCount%2 }, func(s *script) {
				s.runWorkloadFor(100 * time.Millisecond)
				s.requestSplitUntil(s.getRoot(), "a child is sealed", s.getRoot().isSplit)
				s.runFor(time.Duration(stepCount) * s.syncDelay)
				for _, n := range s.nodes {
					n.restartAfter(time.Millisecond, true)
				}
				s.writeAllLeaves()
				s.requireCounter("path: child copied over the network", 0)
			})
		})
	}
}

// The child's log has committed entries, which its recovery must not apply to the missing rows.
func TestCloneThatIsLostInCrashIsRepeated(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.runWorkloadFor(100 * time.Millisecond)
		crashing := s.secondaries[0]
		s.waitUntil("the queue is empty", func() bool { return len(crashing.queues[nodecore.QueueMaintenance]) == 0 })
		// This task is never started, so it blocks the flush of the clones.
		crashing.queues[nodecore.QueueMaintenance] = []func() error{nil}
		s.splitLeaf(s.getRoot())
		s.runWorkloadFor(100 * time.Millisecond)
		crashing.restartAfter(time.Millisecond, true)
		s.waitUntilReady(crashing)
		s.waitForChildren(crashing)
		s.requireCounter("path: child copied over the network", 0)
	})
}

func TestManySplitsWithSlowVoterCopyNothing(t *testing.T) {
	const leafCount = 256
	runScriptWith(t, 3, func(p *parameters) { p.shardCount, p.thinkTime = 2, 50*time.Millisecond }, func(s *script) {
		// Each lost message delays the voter by a timeout.
		isToSlowVoter := matchPeerMessageTo(s.secondaries[0])
		s.dropMessages(func(from, to *machine, message any) bool {
			return isToSlowVoter(from, to, message) && s.drawChance(0.05)
		})
		stopWorkload := s.startWorkload(200 * time.Millisecond)
		for len(s.oracle.partitions) < leafCount {
			s.splitLeaf(s.oracle.partitions[0])
		}
		stopWorkload()
		s.requireCounter("path: child copied over the network", 0)
	})
}

// The voter's disk returns to a time before the split, and its stale parent must be neither cloned nor changed.
func TestChildCopiesBesideItsStaleParent(t *testing.T) {
	runScript(t, 3, func(s *script) {
		stale := s.secondaries[0]
		image := stale.captureImage()
		parentDigest := image.data.partitions[s.getRoot().id].digest
		s.runWorkloadFor(100 * time.Millisecond)
		s.dropMessages(s.matchChildMessageTo(stale), matchCommand(wire.CommandType_COMMAND_TYPE_DELETE))
		s.splitLeaf(s.getRoot())
		s.stopNodes(s.nodes...)
		s.managers[0].stopProcess(false)
		s.restoreImageUnseen(stale, image, restoreBlocks)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_DELETE))
		s.rebuildManagerWith(s.nodes...)
		s.writeAllLeaves()
		s.waitForChildren(stale)
		actual := stale.data.partitions[s.getRoot().id]
		if s.counters["path: child copied over the network"] == 0 || actual.progress.GetIsRetired() || actual.digest == 0 && parentDigest != 0 {
			s.reportViolation("%s has copied no child, or has changed its stale parent to %+v", stale.name, actual)
		}
	})
}

func TestDelayedSealOfRemovedChildLeavesNoRows(t *testing.T) {
	runScript(t, 4, func(s *script) {
		removed, seal := s.secondaries[0], &capturedMessage{}
		isSeal, isForChild := matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), s.matchChildMessageTo(removed)
		s.dropMessages(seal.captureMatch(func(from, to *machine, message any) bool {
			return isSeal(from, to, message) && isForChild(from, to, message)
		}, true), isForChild)
		s.splitLeaf(s.getRoot())
		s.drainUntil(removed, "the voter has left both children", func() bool {
			return !slices.ContainsFunc(s.oracle.partitions, func(leaf *partitionRecord) bool { return listsStore(leaf.current.NewVoters, removed.storeID) })
		})
		s.dropMessages()
		seal.deliverControl()
		s.writeAllLeaves()
		// The node becomes a voter again, beside or in place of whatever the SEAL has created.
		s.repeatUntil("the node is a voter of both children", func() {
			s.operator.undrainNode(removed)
			s.operator.startDrain(s.secondaries[1], false)
		}, func() bool {
			return !slices.ContainsFunc(s.oracle.partitions, func(leaf *partitionRecord) bool { return !listsStore(leaf.current.NewVoters, removed.storeID) })
		})
		seal.deliverControl()
		s.writeAllLeaves()
	})
}

func TestNodeThatSkippedTheSplitKeepsNoRows(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		absent := s.secondaries[0]
		s.stopNodes(absent)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), absent.storeID) })
		s.splitLeaf(s.getRoot())
		s.splitLeaf(s.oracle.partitions[0])
		s.startNodes(absent)
		s.waitUntil("the node has deleted the root", func() bool { return absent.isActive && !s.holdsReplica(absent) })
		s.waitUntil("the node has no rows", func() bool { return len(absent.data.listPartitions()) == 0 })
	})
}

// Only a former voter from before the split survives a manager rebuild. The children return after the forced recovery.
func TestForcedRecoveryFromBeforeTheSplitLeavesNoOverlap(t *testing.T) {
	runScriptWith(t, 7, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		root, former := s.getRoot(), s.secondaries[0]
		s.stopNodes(former)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), former.storeID) })
		s.splitLeaf(root)
		s.writeAllLeaves()
		survivors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return listsStore(root.current.NewVoters, n.storeID) })
		s.rebuildManagerWith(survivors...)
		s.repeatUntil("the root serves again", func() { s.recoveries.requestRecovery(root, "", false) }, func() bool { return !root.isSplit() })
		s.commitWrite()
		s.startNodes(s.nodes...)
		s.waitUntil("the children are quarantined", func() bool { return s.operator.status.GetQuarantinedCount() >= 6 })
		s.splitLeaf(root)
		s.writeAllLeaves()
	})
}

func TestRequestForChildThatDoesNotExistYetSucceedsLater(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.requestSplitUntil(s.getRoot(), "the split is recorded", s.getRoot().isSplit)
		s.clients[0].router.ApplySplitHint(s.getRoot().id)
		var outcome *bool
		s.workload.startWrite(s.clients[0], s.workload.items[0], func(succeeded bool) { outcome = &succeeded })
		s.runFor(200 * time.Millisecond)
		s.dropMessages()
		s.waitUntil("the write ends", func() bool { return outcome != nil })
		if !*outcome {
			s.reportViolation("the write has failed, expected that it waits for the child")
		}
	})
}

// The first attempt commits in the parent or in a child, and no reply arrives until the other steps are done.
func TestRetryAcrossSplitExecutesOnce(t *testing.T) {
	for _, testCase := range []struct {
		name, requestID string
		isInChild       bool
	}{{"session before the split", "", false}, {"request ID before the split", "request", false}, {"session before a restart", "", true}} {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				if testCase.isInChild {
					s.splitLeaf(s.getRoot())
				}
				reply, result := &capturedMessage{}, (*wire.Response)(nil)
				s.dropMessages(reply.captureMatch(func(_, _ *machine, message any) bool {
					response, _ := message.(*wire.Response)
					return response.GetWrite() != nil
				}, true))
				write := &keelsonv1.WriteRequest{PartitionKey: "retried", RequestId: testCase.requestID, Mutations: []*keelsonv1.Mutation{
					convertMutation(checker.Mutation{Action: checker.ActionIncrement, Delta: 1}),
				}}
				s.clients[0].startCall(&wire.Request{Partition: uint64(s.findPartition("retried")), Write: write}, primaryTimeout,
					func(response *wire.Response, _ bool) { result = response })
				s.waitUntil("the reply is lost", reply.isCaptured)
				s.splitLeaf(s.oracle.getPartition(s.findPartition("retried")))
				s.splitLeaf(s.oracle.getPartition(s.findPartition("retried")))
				for _, n := range s.nodes {
					n.restartAfter(time.Millisecond, true)
				}
				s.dropMessages()
				s.waitUntil("the retry ends", func() bool { return result != nil })
				if counters := result.GetWrite().GetCounters(); !slices.Equal(counters, []int64{1}) {
					s.reportViolation("the retry has the response {%v}, expected the counter 1", result)
				}
			})
		})
	}
}

func TestSplitWaitsForCopy(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.holdCopies()
		s.drainUntil(s.secondaries[0], "a learner copies", func() bool { return s.spares[0].shards[0].GetStatistics().Copying > 0 })
		deadline := s.now + 3*time.Second
		s.requestSplitUntil(s.getRoot(), "the operator has waited", func() bool { return s.now > deadline })
		s.requireCounter("path: SPLIT committed", 0)
		s.commitWrite()
		s.dropMessages()
		s.splitLeaf(s.getRoot())
		s.requireCounter("path: child copied over the network", 0)
	})
}

func TestVoterThatLosesItsRowsEndsTheDrain(t *testing.T) {
	runScriptWith(t, 3, shrinkCheckpoints, func(s *script) {
		s.truncateLogs()
		emptied := s.secondaries[0]
		command := s.holdSplitCommand()
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), matchPeerMessageFrom(emptied))
		s.stopNodes(emptied)
		emptied.loseManifests()
		s.startNodes(emptied)
		s.waitUntil("the voter is active", func() bool { return emptied.isActive })
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), matchChunkRequestTo())
		s.primary.process.runAction(func() {
			primary, _ := s.primary.findShard(uint64(s.getRoot().id)).FindPrimary(s.getRoot().id)
			primary.Propose(nil, nil)
		})
		command.deliverControl()
		s.runFor(time.Second)
		s.requireCounter("path: SPLIT committed", 0)
		s.requireCounter("replica response: RESPONSE_TYPE_SPLIT_REFUSED", 0)
		s.commitWrite()
	})
}

func TestPartitionFailsOverAfterLostReportOfDrainTimeout(t *testing.T) {
	runScript(t, 3, func(s *script) {
		command := s.holdSplitCommand()
		var refusal capturedMessage
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), matchPeerMessageTo(s.secondaries[0]),
			refusal.captureMatch(matchResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED), true))
		s.primary.process.runAction(func() {
			primary, _ := s.primary.findShard(uint64(s.getRoot().id)).FindPrimary(s.getRoot().id)
			primary.Propose(nil, nil)
		})
		command.deliverControl()
		// The next leader has no intent to split, and its inventory finds a primary.
		s.managers[0].restartAfter(0, false)
		s.waitUntil("the drain times out", refusal.isCaptured)
		s.runFor(5 * time.Second)
		s.network.filter = nil
		s.requirePromptWrite()
	})
}

// The other voters' WAL passes its retention limit while a later term of the parent replicates.
func TestVoterThatLacksOnlySplitIsNotReset(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.partitionCount, p.checkpointBytes, p.retentionBytes = 2, 16<<10, 16<<10 }, func(s *script) {
		root := s.getRoot()
		command := s.holdSplitCommand()
		primary := command.to.program.(*node)
		lagging := s.nodes[(slices.Index(s.nodes, primary)+1)%len(s.nodes)]
		s.dropMessages(matchResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED), func(_, to *machine, message any) bool {
			peer, _ := message.(*wire.PeerMessage)
			return to == lagging.machine && id.Partition(peer.GetPartition()) == root.id
		})
		command.deliverControl()
		s.waitUntil("SPLIT commits", func() bool { return root.committedSplit != nil })
		for start := primary.core.CountCheckpoints(); primary.core.CountCheckpoints() < start+5; {
			isCommitted := false
			s.phases.probePartition(s.oracle.allPartitions[1].id, new(bool), func() { isCommitted = true })
			s.waitUntil("a write commits", func() bool { return isCommitted })
		}
		s.dropMessages(matchResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED), matchChunkRequestTo())
		s.runFor(2 * time.Second)
		s.dropMessages(matchChunkRequestTo())
		s.splitLeaf(root)
		s.waitForChildren(lagging)
	})
}

func TestParentThatMissesTheSplitServesNoRead(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.dropMessages(s.matchChildMessageTo(s.primary))
		s.splitLeaf(s.getRoot())
		s.writeAllLeaves()
		request := &wire.Request{Partition: uint64(s.getRoot().id), Get: &keelsonv1.GetRequest{PartitionKey: "key"}}
		var answer *wire.Response
		s.primary.sendRequest(s.clients[0].machine, request, func(response *wire.Response) { answer = response })
		s.waitUntil("the parent answers", func() bool { return answer != nil })
		if answer.Code != wire.Code_CODE_NOT_PRIMARY {
			s.reportViolation("stale read: the parent has the answer {%v}", answer)
		}
	})
}

func TestChildRepairsTheDamageOfItsParent(t *testing.T) {
	runScript(t, 3, func(s *script) {
		root, damaged := s.getRoot(), s.secondaries[0]
		s.runWorkloadFor(100 * time.Millisecond)
		s.dropMessages(s.matchChildMessageTo(damaged), matchChunkRequestTo())
		s.splitLeaf(root)
		keyRange := getPartitionRange(s.world, root.id)
		damaged.overwriteRange(root.id, keyRange, nil, damaged.data.partitions[root.id].progress, keyRange)
		s.runFor(100 * time.Millisecond)
		s.dropMessages(func(_, _ *machine, message any) bool {
			peer, _ := message.(*wire.PeerMessage)
			return peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST && id.Partition(peer.Partition) == root.id
		})
		s.waitForChildren(damaged)
		s.waitUntil("both children are repaired", func() bool {
			return !slices.ContainsFunc(root.children, func(child *partitionRecord) bool { return damaged.data.isGarbled(child.id, keys.MakeFullRange()) })
		})
	})
}

func TestAbandonedPreparationLeavesNoStagedRecord(t *testing.T) {
	for name, abandon := range map[string]func(s *script){
		"timeout":  func(s *script) { s.runFor(time.Minute) },
		"failover": func(s *script) { s.primary.restartAfter(time.Millisecond, false) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				countStagedRecords := func() int {
					return len(s.secondaries[0].data.getRows(s.getRoot().id).List(s.findOwnArea(listChildren(s.world, s.getRoot().id)[0]).GetRange()))
				}
				s.runWorkloadFor(100 * time.Millisecond)
				s.holdSplitCommand()
				s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), matchCommand(wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT))
				s.waitUntil("records are staged", func() bool { return countStagedRecords() > 0 })
				abandon(s)
				s.waitUntil("the staged records are deleted", func() bool { return countStagedRecords() == 0 })
			})
		})
	}
}

func TestFeedDeliversChangesOfTwoSplitsThatItsConsumerMissed(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.workerCount = 1 }, func(s *script) {
		feed, name := getState[feedOracle](s.world), subscriptionNames[0]
		feed.outageEnds[name] = time.Hour
		s.repeatUntil("a change awaits its consumer", func() {
			updateFeed(s.world, &keelsonv1.UpdateTableRequest{AddSubscription: name})
			s.workload.startWrite(s.clients[0], s.workload.items[0], func(bool) {})
		}, func() bool { return len(feed.changes) > 0 })
		stopWorkload := s.startWorkload(10 * time.Millisecond)
		s.splitLeaf(s.getRoot())
		for _, child := range s.getRoot().children {
			s.splitLeaf(child)
		}
		stopWorkload()
		if slices.ContainsFunc(feed.changes, func(change *expectedChange) bool { return change.isDelivered }) {
			s.reportViolation("a change has been delivered, expected that the consumer is down")
		}
		feed.outageEnds[name] = 0
		s.waitUntil("all changes are delivered", func() bool {
			return !slices.ContainsFunc(feed.changes, func(change *expectedChange) bool { return !change.isDelivered && !change.isPurged })
		})
	})
}

func TestDrainWaitsForDistantVoter(t *testing.T) {
	runScript(t, 3, func(s *script) {
		isToDistantVoter, root := matchPeerMessageTo(s.secondaries[0]), s.getRoot()
		s.dropMessages(func(from, to *machine, message any) bool {
			if isToDistantVoter(from, to, message) {
				s.network.links[from.index][to.index].lastArrival = s.now + 280*time.Millisecond
			}
			return false
		})
		var writeSteadily func()
		writeSteadily = func() {
			if !root.isSplit() {
				s.phases.probePartition(root.id, new(bool), func() {})
				s.runAfter(20*time.Millisecond, writeSteadily)
			}
		}
		writeSteadily()
		s.runFor(time.Second)
		startTime := s.now
		s.requestSplitUntil(root, "a child is sealed", root.isSplit)
		if s.now-startTime > 2*time.Second {
			s.reportViolation("the split took %v, expected one attempt", s.now-startTime)
		}
	})
}

func TestPurgeAfterSplitErasesRepliesInBothChildren(t *testing.T) {
	for name, step := range map[string]time.Duration{"present call": 0, "call during a step forward": longOutage} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				// The reply of an increment has the counter as a varint.
				const secret = "\xd3\xe5\xe3\xf2\xe5\xf4\xd3\x21"
				delta, _ := binary.Uvarint([]byte(secret))
				stepClocks := func(offset time.Duration) {
					setClocks(s.world, s.listServers(), offset)
					s.runFor(3 * time.Second)
					s.acceptTime()
					s.runFor(3 * time.Second)
				}
				stepClocks(step)
				s.executeRequest("customer", &wire.Request{Write: &keelsonv1.WriteRequest{PartitionKey: "customer", Mutations: []*keelsonv1.Mutation{
					convertMutation(checker.Mutation{Action: checker.ActionIncrement, Delta: int64(delta)}),
				}}})
				stepClocks(0)
				s.splitLeaf(s.getRoot())
				s.restartWithErasure()
				if len(s.listFilesWith(secret)) == 0 {
					s.reportViolation("no file has the reply before the purge")
				}
				s.executeRequest("customer", makePurge("customer"))
				s.runFor(6 * time.Minute)
				s.waitForErasure()
				if paths := s.listFilesWith(secret); len(paths) > 0 {
					s.reportViolation("the reply of the purged key is in %q", paths)
				}
			})
		})
	}
}

func TestVoterThatFailsDuringPreparationEndsIt(t *testing.T) {
	for name, failVoter := range map[string]func(s *script, voter *node){
		"stopped": func(s *script, voter *node) { s.stopNodes(voter) }, "cut off from its peers": func(*script, *node) {},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				voter, command := s.secondaries[0], &capturedMessage{}
				s.dropMessages(command.captureMatch(matchCommand(wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT), true))
				s.requestSplitUntil(s.getRoot(), "the manager sends PREPARE_SPLIT", command.isCaptured)
				s.dropMessages(matchPeerMessageFrom(voter))
				command.deliverControl()
				s.runFor(50 * time.Millisecond)
				failVoter(s, voter)
				s.runFor(2 * time.Second)
				s.requireCounter("replica response: RESPONSE_TYPE_SPLIT_REFUSED", 0)
				s.runFor(6 * time.Second)
				s.requireCounter("replica response: RESPONSE_TYPE_SPLIT_REFUSED", 1)
			})
		})
	}
}
