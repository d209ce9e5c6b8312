package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Each of these schedules detects a mutant of mutate/damage.go.

func (s *script) getPartitionID() id.Partition { return s.oracle.partitions[0].id }

func (s *script) damageRange(keyRange keys.Range, nodes ...*node) {
	for _, target := range nodes {
		s.writeTrace("%s loses the range %v", target.name, keyRange)
		// A row that does not belong there shows through, as from an older run.
		var batch partition.Batch
		if rows := target.data.getRows(s.getPartitionID()).List(keyRange); len(rows) > 1 {
			batch.Put(rows[0].Key, rows[1].Value)
		}
		target.overwriteRange(s.getPartitionID(), keyRange, batch, target.data.partitions[s.getPartitionID()].progress, keyRange)
	}
}

// loseManifests requires a node that is not running.
func (n *node) loseManifests() {
	n.tryDamage(func(files *memdisk.Disk) {
		for _, name := range manifestNames {
			flipBit(files, filepath.Join(engineDirectory, name), 0)
		}
	}, func(keys.RangeSet) bool { return true })
}

func (s *script) damagePartition(nodes ...*node) {
	s.damageRange(s.findKeyRange(s.getPartitionID()), nodes...)
}

func (s *script) waitForDamageRepair(nodes ...*node) {
	s.waitUntil("the damage is repaired and the quarantined files are deleted", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			if n.database == nil || n.database.repairedSequence != n.database.damage.GetSequence() {
				return true
			}
			_, hasQuarantine := n.database.MeasureQuarantine()
			return hasQuarantine || n.data.isGarbled(s.getPartitionID(), keys.MakeFullRange())
		})
	})
}

// matchChunkRequestTo selects the requests to all nodes if there are none.
func matchChunkRequestTo(nodes ...*node) messagePredicate {
	return func(from, to *machine, message any) bool {
		peer, _ := message.(*wire.PeerMessage)
		return peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST && (len(nodes) == 0 || matchPeerMessageTo(nodes...)(from, to, message))
	}
}

func (s *script) runWorkloadFor(duration time.Duration) {
	stopWorkload := s.startWorkload(2 * time.Millisecond)
	s.runFor(duration)
	stopWorkload()
}

func TestDamagedPrimaryAnswersNothingFromDamagedRange(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.runWorkloadFor(200 * time.Millisecond)
		s.dropMessages(matchChunkRequestTo(), matchResponse(wire.ResponseType_RESPONSE_TYPE_STATUS))
		s.damagePartition(s.primary)
		s.runWorkloadFor(200 * time.Millisecond)
	})
}

func TestDamagedPrimaryHandsOverToIntactVoter(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.dropMessages(matchChunkRequestTo())
		s.damagePartition(s.primary, s.secondaries[0])
		// A write that reads nothing can commit before the handover.
		s.commitWrite()
		s.waitUntil("the intact voter is the primary", func() bool { return s.findLatestPrimary() == s.secondaries[1] })
	})
}

func TestRepairReplaysWritesThatOvertakeItsChunk(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.networkDelay = 2 * time.Millisecond }, func(s *script) {
		stopWorkload := s.startWorkload(time.Millisecond)
		for range 10 {
			s.runFor(50 * time.Millisecond)
			getState[loadState](s.world).slowUntil[s.secondaries[1]] = s.now + time.Second
			s.damagePartition(s.secondaries[0])
			s.waitForDamageRepair(s.secondaries[0])
		}
		stopWorkload()
	})
}

func TestRepairHoldsChunkThatIsNewerThanReplica(t *testing.T) {
	runScript(t, 3, func(s *script) {
		lagging := s.secondaries[0]
		s.dropMessages(func(_, to *machine, message any) bool {
			peer, _ := message.(*wire.PeerMessage)
			return to == lagging.machine && peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND
		})
		s.runWorkloadFor(100 * time.Millisecond)
		s.damagePartition(lagging)
		s.runFor(time.Second)
	})
}

func TestDamagedRangeIsNoSourceAndOutvotesNoScrub(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.dropMessages(matchChunkRequestTo(s.primary))
		s.damagePartition(s.secondaries...)
		s.runFor(100 * time.Millisecond)
		s.primary.process.runAction(func() { s.primary.setTime(s.primary.shards[0]).StartScrub() })
		s.runFor(2 * time.Second)
		s.commitWrite()
	})
}

func TestDamageSurvivesCrashAfterItsAcknowledgement(t *testing.T) {
	runScript(t, 3, func(s *script) {
		target := s.secondaries[0]
		s.dropMessages(matchChunkRequestTo())
		s.damagePartition(target)
		s.waitUntil("the store forgets the damage", func() bool { return len(target.findLostRanges()) == 0 })
		target.restartAfter(time.Millisecond, true)
		s.runFor(5 * time.Second)
		if target.core.GetDamageStatistics().DamagedReplicas == 0 {
			s.reportViolation("%s has forgotten its damage", target.name)
		}
		s.dropMessages()
		s.waitForDamageRepair(target)
	})
}

func TestDamageThatPrecedesCrashIsRepaired(t *testing.T) {
	runScript(t, 3, func(s *script) {
		target := s.secondaries[0]
		s.damagePartition(target)
		target.restartAfter(time.Millisecond, true)
		s.waitForDamageRepair(target)
	})
}

// truncateLogs makes every node drop the start of its log, so that only a copy can restore the data.
func (s *script) truncateLogs() {
	stopWorkload := s.startWorkload(time.Millisecond)
	s.waitUntil("all logs are truncated", func() bool {
		return !slices.ContainsFunc(s.getCurrentVoters(), func(member *wire.Member) bool {
			store := s.oracle.getStore(id.Store(member.StoreId))
			return findDurableValue(store.getReplica(s.getPartitionID()).bases, store.durable) <= 1
		})
	})
	stopWorkload()
	s.runFor(time.Second)
}

func shrinkCheckpoints(p *parameters) { p.checkpointBytes = 16 << 10 }

func TestReplicaWithoutProgressIsRebuiltAndKeepsVoting(t *testing.T) {
	runScriptWith(t, 3, shrinkCheckpoints, func(s *script) {
		target := s.secondaries[0]
		s.truncateLogs()
		s.dropMessages(matchChunkRequestTo())
		s.damagePartition(target)
		s.waitUntil("the store forgets the damage", func() bool { return len(target.findLostRanges()) == 0 })
		s.stopNodes(target)
		target.garbleProgress(s.getPartitionID(), 0)
		s.startNodes(target)
		s.waitUntil("the node is active", func() bool { return target.isActive })
		s.stopNodes(s.secondaries[1])
		s.commitWrite()
		s.dropMessages()
		s.waitForDamageRepair(target)
	})
}

// runWithObsoleteReplica replaces a secondary whose replica then stays on its stopped node.
func runWithObsoleteReplica(t *testing.T, damage func(s *script, successor *node)) {
	runScriptWith(t, 4, shrinkCheckpoints, func(s *script) {
		obsolete := s.secondaries[0]
		s.truncateLogs()
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_DELETE))
		s.replaceVoter(obsolete)
		s.stopNodes(obsolete)
		// After the first scrub, no entry tells the primary of a change.
		s.runFor(15 * time.Second)
		s.dropMessages(matchChunkRequestTo())
		damage(s, s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != obsolete && n != s.findLatestPrimary() })])
		s.runFor(10 * time.Second)
		s.startNodes(obsolete)
		s.runFor(15 * time.Second)
		if getState[deletionOracle](s.world).copies[copyKey{obsolete.storeID, s.getPartitionID()}].isTombstone {
			s.reportViolation("needed copy deleted: %s has deleted its obsolete replica while a successor is damaged", obsolete.name)
		}
	})
}

func TestDamagedSuccessorKeepsObsoleteReplica(t *testing.T) {
	runWithObsoleteReplica(t, func(s *script, successor *node) { s.damagePartition(successor) })
}

func TestRebuiltSuccessorKeepsObsoleteReplica(t *testing.T) {
	runWithObsoleteReplica(t, func(s *script, successor *node) {
		s.stopNodes(successor)
		successor.loseManifests()
		s.startNodes(successor)
	})
}

func TestLastIntactVoterIsNotDrained(t *testing.T) {
	runScript(t, 4, func(s *script) {
		intact := s.secondaries[0]
		s.dropMessages(matchChunkRequestTo(intact))
		s.damagePartition(s.primary, s.secondaries[1])
		end := s.now + 20*time.Second
		s.drainUntil(intact, "the drain has had its time", func() bool { return s.now > end })
		if !listsStore(s.getCurrentVoters(), intact.storeID) {
			s.reportViolation("%s has left the voters with the only intact copy", intact.name)
		}
	})
}

// writeUnrecordedItem returns the range of a partition key that the history does not record.
func (s *script) writeUnrecordedItem() keys.Range {
	codeCounts := map[wire.Code]int{}
	s.sendPut(s.findLatestPrimary(), 10, codeCounts)
	s.waitUntil("the put succeeds", func() bool { return codeCounts[wire.Code_CODE_OK] == 1 })
	s.runFor(time.Second)
	prefix := keys.AppendKeyPrefix(nil, s.getPartitionID().GetTable(), "unrecorded", keys.KindItem)
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}

func (s *script) tryDiscard() (isDiscarded bool) {
	for range 5 {
		request := &keelsonv1.DiscardLostRangesRequest{Confirm: true}
		s.operator.callAdminThrough(s.findLatestPrimary(), "DiscardLostRanges", request, func(body []byte) {
			response := &keelsonv1.DiscardLostRangesResponse{}
			mustSucceed(response.UnmarshalVT(body))
			isDiscarded = isDiscarded || response.Discarded
		})
		s.runFor(2 * time.Second)
	}
	return isDiscarded
}

func TestLostRangeFailsAloneUntilItIsDiscarded(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageRange(s.writeUnrecordedItem(), s.nodes...)
		s.runFor(3 * time.Second)
		s.commitWrite()
		codeCounts := map[wire.Code]int{}
		s.sendPut(s.findLatestPrimary(), 10, codeCounts)
		s.runFor(time.Second)
		if codeCounts[wire.Code_CODE_DATA_LOSS] != 1 {
			s.reportViolation("a put to the lost range had the results %v", codeCounts)
		}
		if !s.tryDiscard() {
			s.reportViolation("the lost range was not discarded")
		}
		s.waitForDamageRepair(s.nodes...)
		s.writeUnrecordedItem()
	})
}

// A replica takes only unreadable ranges from its own store, and the store can read the wrong rows of a lost one.
func TestLostRangeThatIsAlsoUnreadableStaysLost(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.damage.exceeded[s.getPartitionID()] = true
		keyRange := s.writeUnrecordedItem()
		s.damageRange(keyRange, s.nodes...)
		s.runFor(time.Second)
		for _, n := range s.nodes {
			n.data.lost = n.data.lost.Add(keyRange)
			n.database.damage.AddUnreadableRanges(keys.RangeSet{keyRange})
			n.database.handleDamage()
		}
		s.runFor(3 * time.Second)
		if !s.tryDiscard() {
			s.reportViolation("the lost range was not discarded")
		}
		s.waitForDamageRepair(s.nodes...)
	})
}

func TestRangeOfSilentVoterIsNotDiscarded(t *testing.T) {
	runScript(t, 3, func(s *script) {
		keyRange := s.writeUnrecordedItem()
		s.stopNodes(s.secondaries[0])
		s.damageRange(keyRange, s.primary, s.secondaries[1])
		if s.tryDiscard() {
			s.reportViolation("a range was discarded that the stopped %s has intact", s.secondaries[0].name)
		}
	})
}

func TestScrubRepairsDivergedRange(t *testing.T) {
	runScript(t, 3, func(s *script) {
		target := s.secondaries[0]
		s.damage.allowsDivergence = true
		keyRange := s.writeUnrecordedItem()
		var batch partition.Batch
		batch.Put(keyRange.Start, []byte("a wrong value with a valid checksum"))
		target.overwriteRange(s.getPartitionID(), keyRange, batch, target.data.partitions[s.getPartitionID()].progress, keys.Range{})
		storeID := target.storeID
		s.primary.process.runAction(func() { s.primary.setTime(s.primary.shards[0]).StartScrub() })
		s.waitForDamageRepair(target)
		if target.storeID != storeID {
			s.reportViolation("%s has given up its store", target.name)
		}
	})
}

func TestOperatorCanRecoverVotersThatAllLackData(t *testing.T) {
	runScriptWith(t, 4, shrinkCheckpoints, func(s *script) {
		s.truncateLogs()
		s.stopNodes(s.primary)
		s.stopNodes(s.secondaries...)
		for _, target := range s.secondaries {
			target.loseManifests()
		}
		s.requireNoNewPrimary(func() {
			s.startNodes(s.secondaries...)
			s.runFor(25 * time.Second)
		})
		var description keelsonv1.DescribePartitionResponse
		var recovery keelsonv1.ForceRecoverResponse
		s.waitUntil("the manager explains the problem and offers a recovery", func() bool {
			s.operator.callAdmin("DescribePartition", &keelsonv1.DescribePartitionRequest{}, func(body []byte) { mustSucceed(description.UnmarshalVT(body)) })
			s.operator.callAdmin("ForceRecover", &keelsonv1.ForceRecoverRequest{}, func(body []byte) { mustSucceed(recovery.UnmarshalVT(body)) })
			s.runFor(time.Second)
			return strings.Contains(description.Remedy, "--allow-empty") && recovery.Warning != ""
		})
	})
}

// The abandoned replica has entries that the survivor lacks, and its chunk waits until the new history reaches its index.
func TestChunkOfAbandonedHistoryRepairsNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		survivor, abandoned := s.secondaries[0], s.secondaries[1]
		keyRange := s.writeUnrecordedItem()
		s.dropMessages(matchPeerMessageTo(survivor))
		s.writeUnrecordedItem()
		s.stopNodes(s.primary)
		s.network.cutLinks(noDeadline, func(from, to *machine) bool {
			return slices.Contains([]*machine{from, to}, abandoned.machine) && !slices.Contains([]*machine{from, to}, survivor.machine)
		})
		s.runFor(5 * time.Second)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_PROMOTE))
		record := s.oracle.partitions[0]
		s.waitUntil("the recovery waits for its promotion", func() bool {
			s.recoveries.requestRecovery(record, survivor.name, false)
			s.runFor(time.Second)
			return record.forks.firstNumber != 0
		})
		s.damage.exceeded[record.id] = true
		s.damageRange(keyRange, survivor)
		s.runFor(5 * time.Second)
		s.dropMessages()
		s.commitWrite()
		s.runFor(time.Second)
		if !survivor.data.isGarbled(record.id, keyRange) {
			s.reportViolation("%s has repaired a range with rows of the abandoned history", survivor.name)
		}
	})
}

// An import applies the whole log of a quarantined store, so its data can differ from the committed data at that index.
func TestImportOfUncommittedEntryIsNoDivergence(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.replaceDelay = 2 * time.Second }, func(s *script) {
		holder := s.secondaries[0]
		s.dropMessages(matchPeerMessageTo(s.secondaries[1]))
		s.primary.device.stalledUntil = s.now + time.Second
		s.sendPut(s.primary, 10, map[wire.Code]int{})
		s.runFor(100 * time.Millisecond)
		s.primary.stopProcess(true)
		s.stopNodes(holder)
		s.oracle.getStore(holder.storeID).isDamaged = true
		mustSucceed(nodeDirectory{holder}.QuarantineStore())
		// The learner on the spare node does not finish, so the quarantined store stays.
		s.dropMessages(matchChunkRequestTo())
		s.startNodes(s.primary)
		s.runFor(25 * time.Second)
		s.commitWrite()
		s.runFor(5 * time.Second)
		s.startNodes(holder)
		s.waitUntil("the replica is imported", func() bool {
			s.listQuarantine(func(entries []*keelsonv1.QuarantineInfo) {
				for _, entry := range selectSources(entries, s.oracle.partitions[0]) {
					s.recoveries.requestRecovery(s.oracle.partitions[0], entry.Id, false)
				}
			})
			s.runFor(2 * time.Second)
			return holder.data.partitions[s.getPartitionID()].progress != nil
		})
	})
}
