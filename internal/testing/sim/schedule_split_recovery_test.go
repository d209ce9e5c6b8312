package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These schedules rebuild the manager, force recoveries and drop tables during and after a split.

func (s *script) listInitialVoters() []*node { return append([]*node{s.primary}, s.secondaries...) }

// moveLeavesAway replaces the initial voters in all leaves.
func (s *script) moveLeavesAway() {
	for _, leaving := range s.listInitialVoters() {
		s.drainUntil(leaving, "the voter has left all leaves", func() bool {
			return !slices.ContainsFunc(s.oracle.partitions, func(leaf *partitionRecord) bool { return listsStore(leaf.current.NewVoters, leaving.storeID) })
		})
	}
	s.writeAllLeaves()
	s.runFor(5 * time.Second)
}

// omitParts removes from control messages the commands and the elements of inventories that the predicates select. An
// inventory then looks older than those replicas. Either predicate may be nil.
func (s *script) omitParts(isOmittedCommand func(store id.Store, command *wire.ReplicaCommand) bool, isOmittedReplica func(*wire.ReplicaResponse) bool) {
	s.network.rewrite = func(message any) {
		control, _ := message.(*wire.ControlMessage)
		if commands := control.GetReplicaCommands(); commands != nil && isOmittedCommand != nil {
			commands.ReplicaCommands = slices.DeleteFunc(slices.Clone(commands.ReplicaCommands),
				func(command *wire.ReplicaCommand) bool { return isOmittedCommand(id.Store(commands.StoreId), command) })
		}
		if responses := control.GetReplicaResponses(); responses.GetInventoryId() != 0 && isOmittedReplica != nil {
			responses.ReplicaResponses = slices.DeleteFunc(slices.Clone(responses.ReplicaResponses), isOmittedReplica)
		}
	}
}

// waitForRecoveredLeaves asks the manager, because the earlier primaries can serve without it.
func (s *script) waitForRecoveredLeaves() {
	start := s.now
	s.waitUntil("the manager has recovered all leaves", func() bool {
		status := s.operator.status
		return s.operator.statusTime > start && int(status.GetPartitionCount()) == len(s.oracle.partitions) && status.PartitionsWithoutPrimary == 0
	})
	s.omitParts(nil, nil)
	s.writeAllLeaves()
}

func (s *script) recoverLeaf(leaf *partitionRecord, source string, allowsEmpty bool) {
	firstNumber := leaf.forks.firstNumber
	s.repeatUntil("the forced recovery is finalized", func() {
		if leaf.forks.firstNumber == firstNumber {
			s.recoveries.requestRecovery(leaf, source, allowsEmpty)
		}
	}, func() bool {
		return leaf.forks.firstNumber > firstNumber && leaf.current.GetNumber() >= uint64(leaf.forks.firstNumber)
	})
}

func TestRebuildLearnsTwoSplitsFromTheLeavesAlone(t *testing.T) {
	runScript(t, 6, func(s *script) {
		s.splitLeaf(s.getRoot())
		s.splitLeaf(s.oracle.partitions[0])
		s.moveLeavesAway()
		s.rebuildManagerWith(s.spares...)
		s.waitForRecoveredLeaves()
	})
}

func TestRebuildCreatesTheChildrenThatTheLostManagerHasNot(t *testing.T) {
	for name, lastCreatedIndex := range map[string]uint32{"both": 0, "the second": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.runWorkloadFor(100 * time.Millisecond)
				s.omitParts(func(_ id.Store, command *wire.ReplicaCommand) bool {
					return id.Partition(command.Partition).GetIndex() > lastCreatedIndex
				}, nil)
				s.requestSplitUntil(s.getRoot(), "the split is recorded", s.getRoot().isSplit)
				s.runFor(time.Second)
				s.managers[0].stopProcess(false)
				s.omitParts(nil, nil)
				s.rebuildManagerWith(s.nodes...)
				s.waitForRecoveredLeaves()
				s.requireCounter("path: child copied over the network", 0)
			})
		})
	}
}

// The rebuilt manager learns of the split from the parent's replicas, after the children have left their first voters.
func TestRebuildWithOutdatedInventoriesFindsMovedChildren(t *testing.T) {
	for name, keptCount := range map[string]int{"the parent reports": 3, "a tombstone answers the seal": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 6, func(s *script) {
				root, keepers := s.getRoot(), s.listInitialVoters()[:keptCount]
				isKeptParent := func(store id.Store, command *wire.ReplicaCommand) bool {
					return command.Type == wire.CommandType_COMMAND_TYPE_DELETE && id.Partition(command.Partition) == root.id &&
						slices.ContainsFunc(keepers, func(n *node) bool { return n.storeID == store })
				}
				s.omitParts(isKeptParent, nil)
				s.splitLeaf(root)
				s.moveLeavesAway()
				s.omitParts(isKeptParent, func(response *wire.ReplicaResponse) bool {
					// The inventories are current once the manager knows of the children.
					return s.operator.status.GetPartitionCount() != 2 && (response.Tombstone || id.Partition(response.Partition) != root.id)
				})
				s.managers[0].stopProcess(false)
				s.runFor(time.Second)
				s.operator.status = nil
				s.rebuildManagerWith(s.nodes...)
				s.waitForRecoveredLeaves()
			})
		})
	}
}

// commitSplitUnrecorded returns the report of the root's committed split, which the manager has not received.
func (s *script) commitSplitUnrecorded(isAlsoDropped ...messagePredicate) *capturedMessage {
	command, report := s.holdSplitCommand(), &capturedMessage{}
	s.dropMessages(append(isAlsoDropped, report.captureMatch(matchResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED), true))...)
	command.deliverControl()
	s.waitUntil("the split commits", report.isCaptured)
	s.runFor(10 * time.Millisecond)
	return report
}

func TestForcedRecoveryFromLogWithSplitKeepsItAcrossRebuild(t *testing.T) {
	runScript(t, 5, func(s *script) {
		root, survivor := s.getRoot(), s.secondaries[0]
		s.runWorkloadFor(100 * time.Millisecond)
		s.commitSplitUnrecorded()
		s.stopNodes(s.primary, s.secondaries[1])
		s.runFor(2 * time.Second)
		s.dropMessages()
		s.repeatUntil("the split is recorded", func() { s.recoveries.requestRecovery(root, "", false) }, root.isSplit)
		for _, child := range root.children {
			s.recoverLeaf(child, "", false)
		}
		s.writeAllLeaves()
		s.waitUntil("the leaves are repaired", func() bool {
			return !slices.ContainsFunc(root.children, func(leaf *partitionRecord) bool { return len(leaf.current.NewVoters) < 3 })
		})
		s.runFor(5 * time.Second)
		// Only the children and the store list remain to tell of the split.
		s.omitParts(nil, func(response *wire.ReplicaResponse) bool { return id.Partition(response.Partition) == root.id })
		s.rebuildManagerWith(append([]*node{survivor}, s.spares...)...)
		s.waitForRecoveredLeaves()
	})
}

// The quorum fails while the rebuilt manager records the split, and no inventory shows a child when it returns.
func TestRebuildCreatesChildrenOnceTheirQuorumReturns(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.commitSplitUnrecorded()
		s.rebuildManagerWith(s.nodes...)
		s.runFor(time.Second)
		report := &capturedMessage{}
		s.dropMessages(report.captureMatch(matchResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED), true))
		s.waitUntil("the new term reports the split", report.isCaptured)
		s.dropMessages()
		report.deliverControl()
		s.stopNodes(s.nodes...)
		s.runFor(5 * time.Second)
		s.startNodes(s.nodes...)
		s.waitUntil("the children are created", s.getRoot().isSplit)
		s.waitForRecoveredLeaves()
	})
}

// The store list has the children with the recovery's count, and the manager is lost before it creates them.
func TestRebuildCreatesChildrenWithTheCountOfTheirParent(t *testing.T) {
	runScript(t, 5, func(s *script) {
		root := s.getRoot()
		s.commitSplitUnrecorded()
		s.stopNodes(s.primary, s.secondaries[1])
		s.runFor(2 * time.Second)
		s.dropMessages()
		s.omitParts(func(_ id.Store, command *wire.ReplicaCommand) bool { return id.Partition(command.Partition) != root.id }, nil)
		s.repeatUntil("the split is recorded", func() { s.recoveries.requestRecovery(root, "", false) }, root.isSplit)
		s.runFor(time.Second)
		s.managers[0].stopProcess(false)
		s.omitParts(nil, nil)
		s.rebuildManagerWith(s.nodes...)
		s.waitForRecoveredLeaves()
		s.waitUntil("the abandoned parents are quarantined", func() bool { return s.operator.status.GetQuarantinedCount() == 2 })
	})
}

func TestReportOfSplitThatForcedRecoveryHasLostIsIgnored(t *testing.T) {
	runScript(t, 3, func(s *script) {
		root, survivor := s.getRoot(), s.secondaries[0]
		report := s.commitSplitUnrecorded(matchPeerMessageTo(survivor))
		s.dropMessages(func(from, to *machine, _ any) bool {
			isCutOff := func(m *machine) bool { return m == s.primary.machine || m == s.secondaries[1].machine }
			return isCutOff(from) != isCutOff(to)
		})
		s.recoverLeaf(root, "", false)
		s.commitWrite()
		report.deliverControl()
		s.runFor(2 * time.Second)
		s.requireCounter("path: partition split", 0)
		s.commitWrite()
	})
}

// The second rebuild hears both the recovered root and the children of the split that it has lost.
func TestRebuildIgnoresChildrenOfLostSplit(t *testing.T) {
	runScriptWith(t, 7, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		root, former := s.getRoot(), s.secondaries[0]
		s.stopNodes(former)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), former.storeID) })
		s.splitLeaf(root)
		s.writeAllLeaves()
		s.rebuildManagerWith(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return listsStore(root.current.NewVoters, n.storeID) })...)
		s.repeatUntil("the root serves again", func() { s.recoveries.requestRecovery(root, "", false) }, func() bool { return !root.isSplit() })
		s.commitWrite()
		s.runFor(5 * time.Second)
		s.rebuildManagerWith(s.nodes...)
		s.commitWrite()
		s.waitUntil("the children are quarantined", func() bool { return s.operator.status.GetQuarantinedCount() >= 6 })
		if count := s.operator.status.PartitionCount; count != 1 {
			s.reportViolation("the manager has %d partitions, expected the root alone", count)
		}
	})
}

// A node keeps the root from before two splits. The leaves lose all replicas, and get their shares of that one.
func TestForcedRecoveryFromQuarantinedAncestor(t *testing.T) {
	for name, isInStore := range map[string]bool{"store": true, "replica": false} {
		t.Run(name, func(t *testing.T) {
			runScriptWith(t, 7, func(p *parameters) { p.replaceDelay, p.chunkBytes = time.Second, 1<<10 }, func(s *script) {
				root, former := s.getRoot(), s.secondaries[0]
				s.runWorkloadFor(300 * time.Millisecond)
				s.runFor(time.Second)
				rows := former.data.getRows(root.id).Clone()
				s.stopNodes(former)
				s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), former.storeID) })
				s.splitLeaf(root)
				s.splitLeaf(s.oracle.partitions[0])
				s.stopNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !listsStore(root.current.NewVoters, n.storeID) })...)
				s.runFor(2 * time.Second)
				if isInStore {
					s.oracle.getStore(former.storeID).isDamaged = true
					mustSucceed(nodeDirectory{former}.QuarantineStore())
				} else {
					for _, leaf := range s.oracle.partitions {
						s.recoverLeaf(leaf, "", true)
					}
					// Its node must have no other replica of the leaves.
					s.runFor(10 * time.Second)
				}
				s.startNodes(former)
				var source string
				s.repeatUntil("the root is in the quarantine list", func() {
					s.listQuarantine(func(entries []*keelsonv1.QuarantineInfo) {
						for _, entry := range selectSources(entries, root) {
							source = entry.Id
						}
					})
				}, func() bool { return source != "" })
				itemCount := 0
				for _, leaf := range s.oracle.partitions {
					s.recoverLeaf(leaf, source, false)
					for _, row := range rows.List(getPartitionRange(s.world, leaf.id)) {
						if _, found := former.data.getRows(leaf.id).Get(row.Key); keys.FindItemPrefix(row.Key) != nil && !found {
							s.reportViolation("partition %v lacks the item %x of its ancestor", leaf.id, row.Key)
						}
						itemCount++
					}
				}
				if itemCount == 0 {
					s.reportViolation("the root had no row")
				}
				s.writeAllLeaves()
			})
		})
	}
}

func TestDropOfSplittingTableLeavesNoReplica(t *testing.T) {
	for name, isHeld := range map[string]messagePredicate{
		"prepared": matchCommand(wire.CommandType_COMMAND_TYPE_SPLIT), "committed": matchResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED),
		"recorded": matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), "cloned": matchCommand(wire.CommandType_COMMAND_TYPE_PROMOTE),
		"serving": matchCommand(wire.CommandType_COMMAND_TYPE_DELETE),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				created, held := s.createServingTable(), &capturedMessage{}
				s.dropMessages(held.captureMatch(isHeld, true))
				s.repeatUntil("the split reaches the step", func() {
					s.operator.callAdmin("SplitPartition", &keelsonv1.SplitPartitionRequest{Table: extraTableName}, nil)
				}, held.isCaptured)
				s.repeatUntil("the drop ends", func() { dropExtraTables(s.world, false) }, func() bool { return created.endTime != 0 })
				s.dropMessages()
				held.deliverControl()
				s.runFor(time.Second)
				s.waitUntil("no node has data of the table", func() bool {
					return !slices.ContainsFunc(s.nodes, func(n *node) bool {
						return slices.ContainsFunc(n.shards[0].ListReplicas(), func(response *wire.ReplicaResponse) bool {
							return id.Partition(response.Partition).GetTable() == created.id && !response.Tombstone
						})
					})
				})
			})
		})
	}
}

// The abandoned nodes return after the rebuild has resolved the split, so their partition is no leaf that it would seal.
func TestAbandonedPrimaryOfSplitPartitionIsDeposedAfterRebuild(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 7, func(s *script) {
		abandoned, root := s.recoverFromSecondary(), s.getRoot()
		s.waitUntil("the partition is repaired", func() bool { return len(s.getCurrentVoters()) == 3 })
		s.splitLeaf(root)
		s.runFor(5 * time.Second)
		// One voter of the children proves the split, and is no quorum.
		voters := s.getCurrentVoters()
		s.rebuildManagerWith(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return listsStore(voters[1:], n.storeID) })...)
		request := getState[rebuildOperator](s.world).scripted
		request.MissingNodes = append(request.MissingNodes, abandoned[0].name, abandoned[1].name)
		s.waitUntil("the rebuild has found the children", func() bool { return s.isManagerServing() && s.operator.status.GetPartitionCount() == 2 })
		isServing := func() bool {
			primary, _ := abandoned[0].core.FindShard(root.id).FindPrimary(root.id)
			return primary != nil
		}
		if !isServing() {
			s.reportViolation("%s does not serve partition %v before its return", abandoned[0].name, root.id)
		}
		s.network.filter = nil
		s.runFor(6 * time.Second)
		if isServing() {
			s.reportViolation("stale primary: %s still serves the abandoned partition %v", abandoned[0].name, root.id)
		}
	})
}
