package heal

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

// step is a point in a reconfiguration, given by the message that is logged when the step is complete.
type step struct{ name, message string }

var (
	proposeStep  = step{"propose", "proposal committed"}
	sealStep     = step{"seal", "quorum sealed"}
	promoteStep  = step{"promote", "primary started"}
	catchUpStep  = step{"catch-up", "primary ready"}
	finalizeStep = step{"finalize", "finalization committed"}
	steps        = []step{proposeStep, sealStep, promoteStep, catchUpStep, finalizeStep}
)

// swap is a cluster of one partition that has stopped in the change from {primary, kept, removed} to
// {primary, kept, added}.
type swap struct {
	cluster                 *harness.Cluster
	load                    *harness.Load
	breakpoints             *breakpoints
	leader                  *harness.Process
	primary, removed, added *harness.Process
}

func startSwap(t *testing.T, stop step) *swap {
	s := &swap{breakpoints: newBreakpoints(t)}
	s.cluster = harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 4, PartitionCount: 1}, Configure: s.breakpoints.configureSpec,
	})
	s.load = s.cluster.StartLoad(verify.Options{KeyCount: 4, Rate: 300})
	waitUntilIdle(s.cluster)
	voters := s.cluster.ListVoters(0)
	s.primary, s.removed = voters[0], voters[2]
	s.added = harness.Exclude(s.cluster.ListNodes(), voters...)[0]
	s.leader = s.cluster.FindManagerLeader()
	s.breakpoints.setBreakpoint(stop.message)
	startDrain(s.cluster, s.removed)
	if stopped := s.breakpoints.waitForHit(s.cluster); stopped.Role == devcluster.RoleManager {
		s.leader = stopped
	}
	return s
}

// requireRecovery requires progress within harness.RecoveryTimeout.
func (s *swap) requireRecovery() {
	start := time.Now()
	s.load.WaitForProgress()
	s.cluster.Logf("every key took a write %v after the fault", time.Since(start).Round(time.Millisecond))
}

// finishSwap restarts every process, and requires that the change completes and that the history is correct.
func (s *swap) finishSwap() {
	s.cluster.StartProcesses(s.cluster.ListProcesses()...)
	drainNode(s.cluster, s.removed)
	waitUntilIdle(s.cluster)
	waitUntilNoObsoleteReplicas(s.cluster)
	s.load.Check()
}

func runAtEachStep(t *testing.T, test func(t *testing.T, s *swap, stop step)) {
	t.Parallel()
	for _, stop := range steps {
		t.Run(stop.name, func(t *testing.T) {
			t.Parallel()
			s := startSwap(t, stop)
			test(t, s, stop)
			s.finishSwap()
		})
	}
}

func TestReconfigurationSurvivesDeathOfManagerLeader(t *testing.T) {
	runAtEachStep(t, func(_ *testing.T, s *swap, _ step) {
		s.cluster.Kill(s.leader)
		s.breakpoints.releaseBreakpoint()
		s.requireRecovery()
	})
}

func TestReconfigurationSurvivesDeathOfPrimary(t *testing.T) {
	runAtEachStep(t, func(_ *testing.T, s *swap, _ step) {
		s.cluster.Kill(s.primary)
		s.breakpoints.releaseBreakpoint()
		s.requireRecovery()
	})
}

func TestReconfigurationSurvivesDeathOfNewMajority(t *testing.T) {
	runAtEachStep(t, func(t *testing.T, s *swap, stop step) {
		faultTargets := []*harness.Process{s.primary, s.added}
		if stop == catchUpStep {
			// The leader would finalize the change on its release, which is the next step's case.
			faultTargets = append(faultTargets, s.leader)
		}
		s.cluster.Kill(faultTargets...)
		s.breakpoints.releaseBreakpoint()
		expectedVoter := s.removed
		if stop == finalizeStep {
			// New is current, so the two survivors of Old must refuse, and a quorum of New must suffice.
			requireNoAcknowledgement(t, s.load)
			s.cluster.Kill(s.removed)
			s.cluster.StartProcesses(s.added)
			expectedVoter = s.added
		}
		s.requireRecovery()
		if voters := s.cluster.ListVoters(0); !slices.Contains(voters, expectedVoter) {
			t.Fatalf("the voters are %v, expected %v among them", voters, expectedVoter)
		}
	})
}

// The leader stops with replica commands and Raft commands that it has decided on and not sent. It continues after its successor has
// finished the change and moved the primary.
func TestPausedManagerLeaderChangesNothingAfterItsSuccessor(t *testing.T) {
	runAtEachStep(t, func(t *testing.T, s *swap, stop step) {
		s.cluster.Pause(s.leader)
		s.breakpoints.releaseBreakpoint()
		drainNode(s.cluster, s.removed)
		movePrimary(s.cluster, s.added)
		waitUntilIdle(s.cluster)
		voters := listVoters(s.cluster, listTables(s.cluster)[0])
		s.cluster.Resume(s.leader)
		for range 3 {
			s.load.WaitForProgress()
		}
		if after := listVoters(s.cluster, listTables(s.cluster)[0]); !slices.Equal(after[0], voters[0]) {
			t.Fatalf("the voters changed from %v to %v after the leader resumed at step %s", voters[0], after[0], stop.name)
		}
	})
}

// The new voter is wiped after the primary has reported that it is caught up, and before its SEAL.
func TestWipedLearnerDoesNotBecomeVoter(t *testing.T) {
	t.Parallel()
	s := startSwap(t, proposeStep)
	s.cluster.Kill(s.added)
	s.cluster.WipeData(s.added)
	s.breakpoints.releaseBreakpoint()
	s.requireRecovery()
	if voters := s.cluster.ListVoters(0); slices.Contains(voters, s.added) {
		t.Fatalf("the voters are %v, which include the wiped learner", voters)
	}
	s.cluster.StartProcesses(s.added)
	drainNode(s.cluster, s.removed)
	// The partition now depends on the data that the wiped node has copied again.
	s.cluster.Kill(s.primary, s.removed)
	movePrimary(s.cluster, s.added)
	s.requireRecovery()
	s.finishSwap()
}
