package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Each of these schedules detects a mutant of mutate/backfill.go.

func matchPeerMessage(messageType wire.PeerMessageType) messagePredicate {
	return func(_, _ *machine, message any) bool {
		peer, _ := message.(*wire.PeerMessage)
		return peer.GetType() == messageType
	}
}

func (s *script) writeLargeItems(count int) {
	for range count {
		s.sendPut(s.findLatestPrimary(), 16<<10, map[wire.Code]int{})
		s.runFor(20 * time.Millisecond)
	}
}

// runWithGap leaves the first secondary down, and the second voting with a gap that no message can fill.
func runWithGap(t *testing.T, steps func(s *script, lagging *node)) {
	runScriptWith(t, 3, func(p *parameters) { p.chunkBytes, p.checkpointBytes = 1<<10, 64<<10 }, func(s *script) {
		lagging := s.secondaries[1]
		s.stopNodes(lagging)
		s.writeLargeItems(20)
		s.stopNodes(s.secondaries[0])
		s.sendPut(s.primary, 1, map[wire.Code]int{})
		s.runFor(2 * time.Second)
		s.dropMessages(matchPeerMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST))
		s.startNodes(lagging)
		s.commitWrite()
		s.requireStatistics(lagging, 1, 0)
		steps(s, lagging)
	})
}

func (s *script) requireStatistics(n *node, copyingCount int, startedCopyCount uint64) {
	if actual := n.shards[0].GetStatistics(); actual.Copying != copyingCount || actual.CopiesStarted != startedCopyCount {
		s.reportViolation("%s has %d inconsistent replicas and has started %d copies, expected %d and %d",
			n.name, actual.Copying, actual.CopiesStarted, copyingCount, startedCopyCount)
	}
}

func (s *script) waitUntilConsistent(n *node) {
	s.waitUntil("the replica is consistent", func() bool { return n.isActive && n.shards[0].GetStatistics().Copying == 0 })
}

func TestGapSurvivesPowerLossAndCheckpoints(t *testing.T) {
	runWithGap(t, func(s *script, lagging *node) {
		s.startNodes(s.secondaries[0])
		s.writeLargeItems(20)
		lagging.restartAfter(time.Millisecond, true)
		s.runFor(5 * time.Second)
		s.writeLargeItems(20)
		s.dropMessages()
		s.waitUntilConsistent(lagging)
		s.requireStatistics(lagging, 0, 0)
	})
}

func TestWriteThatOnlyVoterWithGapHoldsSurvives(t *testing.T) {
	runWithGap(t, func(s *script, _ *node) {
		s.stopNodes(s.primary)
		s.startNodes(s.secondaries[0])
		s.commitWrite()
	})
}

func TestForcedRecoveryKeepsRowsOfVoterWithGap(t *testing.T) {
	runWithGap(t, func(s *script, lagging *node) {
		s.stopNodes(s.primary)
		record := s.oracle.partitions[0]
		rowCount := len(lagging.data.getRows(s.getPartitionID()).List(s.findKeyRange(record.id)))
		for deadline := s.now + primaryTimeout; record.forks.firstNumber == 0 && s.now < deadline; {
			s.recoveries.requestRecovery(record, "", false)
			s.runFor(statusInterval)
		}
		s.commitWrite()
		if actual := len(lagging.data.getRows(s.getPartitionID()).List(s.findKeyRange(record.id))); rowCount == 0 || actual <= rowCount {
			s.reportViolation("%s has %d rows after the recovery and a write, and had %d", lagging.name, actual, rowCount)
		}
	})
}

// Two of five voters survive. The consistent one has been down for longer than the one with the gap.
func TestForcedRecoveryPrefersLaterRowsBeforeGap(t *testing.T) {
	runScriptWith(t, 5, func(p *parameters) { p.replicaCount, p.chunkBytes = 5, 1<<10 }, func(s *script) {
		outdated, lagging := s.secondaries[0], s.secondaries[1]
		s.stopNodes(outdated)
		s.writeLargeItems(20)
		s.stopNodes(lagging)
		s.writeLargeItems(20)
		s.stopNodes(s.secondaries[2])
		s.sendPut(s.primary, 1, map[wire.Code]int{})
		s.runFor(2 * time.Second)
		s.dropMessages(matchPeerMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST))
		s.startNodes(lagging)
		s.commitWrite()
		s.requireStatistics(lagging, 1, 0)
		s.stopNodes(s.primary, s.secondaries[3])
		s.startNodes(outdated)
		s.runFor(5 * time.Second)
		record := s.oracle.partitions[0]
		for deadline := s.now + primaryTimeout; record.forks.firstNumber == 0 && s.now < deadline; {
			s.recoveries.requestRecovery(record, "", false)
			s.runFor(statusInterval)
		}
		s.commitWrite()
		if primary := s.findLatestPrimary(); primary != lagging {
			s.reportViolation("the recovery has continued the rows of %s, expected %s", primary.name, lagging.name)
		}
	})
}

func TestTruncatedGapIsCopied(t *testing.T) {
	runWithGap(t, func(s *script, lagging *node) {
		s.retentionBytes = 64 << 10
		s.stopNodes(s.primary)
		s.startNodes(s.primary, s.secondaries[0])
		s.commitWrite()
		s.writeLargeItems(40)
		s.dropMessages()
		s.waitUntilConsistent(lagging)
		s.requireStatistics(lagging, 0, 1)
	})
}

// The voter with the gap has the only rows, and the other running voter the only entries of the gap.
func TestGapIsFilledFromVoterThatHasLostItsRows(t *testing.T) {
	runWithGap(t, func(s *script, _ *node) {
		s.stopNodes(s.primary)
		s.primary.loseManifests()
		s.startNodes(s.primary)
		s.dropMessages()
		s.commitWrite()
	})
}

func TestCopyTakesOlderRowsOfFullVoter(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.chunkBytes, p.checkpointBytes = 1<<10, 64<<10 }, func(s *script) {
		rebuilt, full := s.secondaries[0], s.secondaries[1]
		s.writeLargeItems(20)
		full.device.fullUntil = s.now + noDeadline
		s.runFor(3 * time.Second)
		s.writeLargeItems(20)
		s.stopNodes(s.primary, rebuilt)
		rebuilt.loseManifests()
		s.startNodes(rebuilt)
		primaryCount := len(s.history.Primaries)
		s.waitUntil("a primary starts", func() bool { return len(s.history.Primaries) > primaryCount })
	})
}

// runWithOutgoingPrimary rebuilds the manager when only the outgoing voter and the stopped primary have the ConfigChange
// entry. The other new voters are behind the outgoing one's log.
func runWithOutgoingPrimary(t *testing.T, steps func(s *script, outgoing *node)) {
	runScriptWith(t, 4, func(p *parameters) { p.checkpointBytes, p.retentionBytes = 32<<10, 32<<10 }, func(s *script) {
		outgoing, staying, joining := s.secondaries[0], s.secondaries[1], s.spares[0]
		var seal capturedMessage
		s.dropMessages(seal.captureMatch(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), true))
		s.drainUntil(outgoing, "the change begins", seal.isCaptured)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), matchPeerMessageTo(staying, joining))
		s.writeLargeItems(20)
		var change capturedMessage
		s.dropMessages(matchPeerMessageTo(staying, joining), change.captureMatch(matchEntry(wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE), false))
		s.waitUntil("the primary sends ConfigChange", change.isCaptured)
		s.runFor(10 * time.Millisecond)
		s.stopNodes(s.primary)
		// The partition must serve although the copies do not end.
		s.dropMessages(matchChunkRequestTo())
		s.rebuildManagerWith(outgoing, staying, joining)
		s.commitWrite()
		steps(s, outgoing)
		s.dropMessages()
		s.waitUntil("the change is finalized", func() bool { return !listsStore(s.getCurrentVoters(), outgoing.storeID) })
		if s.findLatestPrimary() == outgoing {
			s.reportViolation("the configuration was finalized with the outgoing voter %s as its primary", outgoing.name)
		}
	})
}

func TestRebuildWithNewVotersBehindRetainedLog(t *testing.T) {
	runWithOutgoingPrimary(t, func(*script, *node) {})
}

func TestWritesOfOutgoingPrimarySurvivePowerLoss(t *testing.T) {
	runWithOutgoingPrimary(t, func(s *script, outgoing *node) {
		for _, target := range []*machine{outgoing.machine, s.spares[0].machine, s.secondaries[1].machine, s.findLeader().machine} {
			s.writeLargeItems(3)
			target.restartAfter(s.drawDelay(time.Second), true)
			s.runFor(3 * time.Second)
			s.commitWrite()
		}
	})
}

// The former primary lacks those writes, and the voters that have them are still copying.
func TestWritesOfOutgoingPrimarySurviveItsCrash(t *testing.T) {
	runWithOutgoingPrimary(t, func(s *script, outgoing *node) {
		s.writeLargeItems(3)
		s.stopNodes(outgoing)
		s.startNodes(s.primary)
		s.commitWrite()
	})
}

// The runs of the voter that has lost its manifests still hold every row.
func TestFailoverWithLostManifestsAndLaggingVoter(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.checkpointBytes, p.retentionBytes = 32<<10, 32<<10 }, func(s *script) {
		rebuilt, lagging := s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		s.writeLargeItems(20)
		s.stopNodes(s.primary, rebuilt)
		rebuilt.loseManifests()
		s.startNodes(rebuilt, lagging)
		primaryCount := len(s.history.Primaries)
		var violation error
		if !s.runUntil(primaryTimeout, func() bool { return len(s.history.Primaries) > primaryCount }) {
			violation = fmt.Errorf("the partition has no primary after %v", primaryTimeout)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
