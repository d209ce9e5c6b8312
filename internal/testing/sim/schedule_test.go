package sim

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These schedules are too rare for random faults. Each one detects a mutant of package mutate.

func TestRestartedPrimaryRefusesRepeatedPromotion(t *testing.T) {
	runScript(t, 3, func(s *script) {
		var promotion capturedMessage
		s.dropMessages(promotion.captureMatch(matchCommand(wire.CommandType_COMMAND_TYPE_PROMOTE), false))
		s.stopNodes(s.primary)
		s.commitWrite()

		promoted := s.findLatestPrimary()
		// Without a reachable quorum the manager proposes no number, which the admission would make the replica promise.
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), func(from, to *machine, _ any) bool {
			return to == s.managers[0].machine && from != promoted.machine
		})
		s.runFor(15 * time.Second)
		s.stopNodes(promoted)
		s.startNodes(promoted)
		s.waitUntil("the promoted node is active again", func() bool { return promoted.isActive })
		// A retransmission by the manager is addressed to the new process.
		var heartbeat capturedMessage
		previousFilter := s.network.filter
		captureHeartbeat := heartbeat.captureMatch(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return from == promoted.machine && control.GetHeartbeat() != nil
		}, false)
		s.dropMessages(captureHeartbeat, func(from, to *machine, message any) bool { return !previousFilter(from, to, message) })
		s.waitUntil("the new process sends a heartbeat", heartbeat.isCaptured)
		promotion.message.(*wire.ControlMessage).Incarnation = heartbeat.message.(*wire.ControlMessage).Heartbeat.Incarnation
		s.requireNoNewPrimary(func() {
			promotion.deliverControl()
			s.runFor(time.Second)
		})
	})
}

// An entry of an earlier number reaches a quorum, and then loses against a higher number that only one replica has.
func TestEarlierEntryDoesNotCommitBeforeConfigChange(t *testing.T) {
	runScriptWithAndWithoutWitness(t, 3, func(s *script) {
		s.dropMessages(matchPeerMessageTo(s.nodes...))
		// The entry is so large that no APPEND carries another one with it.
		put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: make([]byte, 300<<10)}}}
		s.primary.sendRequest(s.clients[0].machine, &wire.Request{
			Partition: uint64(s.oracle.partitions[0].id),
			Write:     &keelsonv1.WriteRequest{PartitionKey: "large", RequestId: "large", Mutations: []*keelsonv1.Mutation{put}},
		}, func(*wire.Response) {})
		s.runFor(10 * time.Millisecond)

		var change capturedMessage
		dropChanges := change.captureMatch(matchEntry(wire.EntryKind_ENTRY_KIND_CONFIG_CHANGE), true)
		s.dropMessages(dropChanges)
		s.stopNodes(s.primary)
		s.waitUntil("a second primary writes its ConfigChange", change.isCaptured)
		s.runFor(10 * time.Millisecond)
		second := change.from.program.(*node)

		s.stopNodes(second)
		s.startNodes(s.primary)
		change = capturedMessage{}
		s.waitUntil("a third primary writes its ConfigChange", change.isCaptured)
		// Meanwhile the third primary learns that a quorum holds the large entry.
		s.runFor(700 * time.Millisecond)

		s.stopNodes(change.from.program.(*node))
		s.startNodes(second)
		s.dropMessages()
		s.commitWrite()
	})
}

func TestSupersededChangeIsNeverFinalized(t *testing.T) {
	runScript(t, 4, func(s *script) {
		leaving, joining := s.secondaries[0], s.spares[0]
		var ready capturedMessage
		dropReady := ready.captureMatch(matchResponse(wire.ResponseType_RESPONSE_TYPE_READY), true)
		s.dropMessages(dropReady)
		s.drainUntil(leaving, "the change is ready", ready.isCaptured)
		count := len(s.history.Primaries)
		s.waitUntil("the old voters get a primary again", func() bool { return len(s.history.Primaries) > count })

		// The write is on a quorum of the old voters, but on only one of the new ones.
		primary, lagging := s.primary, s.secondaries[1]
		if s.findLatestPrimary() == lagging {
			primary, lagging = lagging, primary
		}
		s.dropMessages(dropReady, matchPeerMessageTo(lagging, joining))
		s.commitWrite()

		s.requireNoNewPrimary(func() {
			s.stopNodes(primary, leaving)
			s.dropMessages()
			ready.deliverControl()
			s.runFor(5 * time.Second)
		})
	})
}

// requireNoPrimaryAfterRebuild watches for longer than a promotion waits for silent voters.
func (s *script) requireNoPrimaryAfterRebuild(nodes ...*node) {
	s.requireNoNewPrimary(func() {
		s.rebuildManagerWith(nodes...)
		s.runFor(time.Minute)
	})
}

func TestTombstoneAndStaleReplicaAreNoQuorum(t *testing.T) {
	runScript(t, 5, func(s *script) {
		stale, removed := s.secondaries[0], s.secondaries[1]
		s.stopNodes(stale)
		s.replaceVoter(stale)
		s.replaceVoter(removed)
		s.commitWrite()
		s.waitUntil("the removed replica is deleted", func() bool { return removed.shards[0].GetStatistics().Replicas == 0 })
		s.requireNoPrimaryAfterRebuild(stale, removed)
	})
}

func TestRebuildNeedsQuorumOfNewVoters(t *testing.T) {
	runScript(t, 4, func(s *script) {
		leaving, lagging := s.secondaries[0], s.secondaries[1]
		// The logs of the old voters' quorum end with the ConfigChange entry, while the new voters commit more.
		isFinalized := func() bool { return !listsStore(s.getCurrentVoters(), leaving.storeID) }
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_DELETE), func(from, to *machine, message any) bool {
			return isFinalized() && matchPeerMessageTo(lagging)(from, to, message)
		})
		s.replaceVoter(leaving)
		s.commitWrite()
		s.requireNoPrimaryAfterRebuild(leaving, lagging)
	})
}

// The first rebuild misses a ConfigFinal entry that the second one finds.
func TestRebuildCompletesInterruptedChange(t *testing.T) {
	runScript(t, 4, func(s *script) {
		leaving, joining := s.secondaries[0], s.spares[0]
		dropDeletions := matchCommand(wire.CommandType_COMMAND_TYPE_DELETE)
		s.dropMessages(dropDeletions, matchEntry(wire.EntryKind_ENTRY_KIND_CONFIG_FINAL))
		s.replaceVoter(leaving)
		s.runFor(10 * time.Millisecond)
		s.stopNodes(s.primary)
		s.dropMessages(dropDeletions)
		s.rebuildManagerWith(slices.Concat(s.secondaries, s.spares)...)
		s.commitWrite()
		s.rebuildManagerWith(s.primary, joining)
		s.commitWrite()
	})
}

func TestRebuildsThatHearDifferentNodesReuseNoNumber(t *testing.T) {
	runScript(t, 3, func(s *script) {
		shared, uninformed := s.secondaries[0], s.secondaries[1]
		s.rebuildManagerWith(s.primary, shared)
		s.commitWrite()
		s.rebuildManagerWith(uninformed)
		s.waitUntil("the rebuild no longer waits for the missing nodes", s.isManagerServing)
		// The node's inventory would reveal its promise before the manager has used a number.
		s.dropMessages(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return from == shared.machine && control.GetReplicaResponses().GetInventoryId() != 0
		})
		s.startNodes(shared)
		s.commitWrite()
	})
}
