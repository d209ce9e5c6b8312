package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These tests check where the oracles' exemptions end.

func requireScriptViolation(t *testing.T, nodeCount int, expectedText string, steps func(s *script)) {
	t.Parallel()
	violation := findScriptViolation(nodeCount, func(*parameters) {}, func(*script) {}, steps)
	if violation == nil || !strings.Contains(violation.Error(), expectedText) {
		t.Fatalf("the violation is %v, expected one with %q", violation, expectedText)
	}
}

func TestProgressThatIsLostAfterSplitExcusesCopy(t *testing.T) {
	runScriptWith(t, 3, shrinkCheckpoints, func(s *script) {
		target := s.secondaries[0]
		s.truncateLogs()
		s.dropMessages(s.matchChildMessageTo(target), matchCommand(wire.CommandType_COMMAND_TYPE_DELETE))
		s.splitLeaf(s.getRoot())
		matchRepairOfParent := func(from, to *machine, message any) bool {
			return matchChunkRequestTo()(from, to, message) && id.Partition(message.(*wire.PeerMessage).Partition) == s.getRoot().id
		}
		s.dropMessages(s.matchChildMessageTo(target), matchCommand(wire.CommandType_COMMAND_TYPE_DELETE), matchRepairOfParent)
		target.garbleProgress(s.getRoot().id, 0)
		target.restartAfter(time.Millisecond, false)
		s.waitUntil("the store forgets the damage", func() bool { return target.isActive && len(target.findLostRanges()) == 0 })
		target.restartAfter(time.Millisecond, false)
		s.dropMessages(matchRepairOfParent)
		s.waitForChildren(target)
		if s.counters["path: child copied over the network"] == 0 {
			s.reportViolation("%s has cloned a parent without a progress record", target.name)
		}
	})
}

func TestProgressThatIsRepairedBeforeSplitExcusesNoCopy(t *testing.T) {
	requireScriptViolation(t, 3, "needless copy", func(s *script) {
		target := s.secondaries[0]
		s.runWorkloadFor(100 * time.Millisecond)
		target.garbleProgress(s.getRoot().id, 0)
		s.waitForDamageRepair(target)
		s.runFor(5 * time.Second)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_DELETE))
		s.splitLeaf(s.getRoot())
		s.requireCounter("path: child copied over the network", 0)
		child := s.oracle.partitions[0]
		getState[splitOracle](s.world).checkChunkRequest(target, &wire.PeerMessage{Partition: uint64(child.id), HintIndex: child.origin.Index, FromReplica: 1})
	})
}

func TestForkExcusesNoLossOfLaterWriteToItsKey(t *testing.T) {
	requireScriptViolation(t, 5, "history after the last fork", func(s *script) {
		s.recoverFromSecondary()
		s.network.filter = nil
		s.runFor(10 * time.Second)
		write := s.history.Operations[slices.IndexFunc(s.history.Operations, func(operation checker.Operation) bool {
			return operation.Kind == checker.KindWrite && operation.Outcome == checker.OutcomeOK
		})]
		write.Start, write.End, write.Version, write.Conditions, write.Counters = s.now, s.now, write.Version+1, nil, nil
		write.Mutations = []checker.Mutation{{Action: checker.ActionPut, SortKey: "never-written", Value: "value"}}
		s.history.Operations = append(s.history.Operations, write)
	})
}

func TestRebuildAndFinalizationExcuseNoLossOfLaterEntry(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		requireExcuse := func(description string, expected bool) {
			promotion := &wire.ReplicaCommand{Number: uint64(id.MakeNumber(s.findLeader().member.GetState().Identity.Generation, 1))}
			if actual := getState[forkOracle](s.world).mayLackMarks(s.getRoot(), promotion); actual != expected {
				s.reportViolation("mayLackMarks is %v %s, expected %v", actual, description, expected)
			}
		}
		requireExcuse("before the finalization", true)
		s.repeatUntil("the upgrade is finalized", func() { finalizeUpgrade(&s.injector) },
			func() bool { return s.primary.clusterVersion == id.ClusterVersion6 })
		s.commitWrite()
		requireExcuse("after the finalization", false)
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_PROMOTE))
		s.rebuildManagerWith(s.nodes...)
		requireExcuse("during the rebuild", true)
		s.network.filter = nil
		s.commitWrite()
		requireExcuse("after the rebuild", false)
	})
}
