package sim

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (s *script) requireClusterVersion(expected id.ClusterVersion) {
	for _, m := range s.managers {
		if actual := m.versions.GetClusterVersion(); actual != expected {
			s.reportViolation("%s has stored cluster version %d, expected %d", m.name, actual, expected)
		}
	}
	for _, n := range s.nodes {
		if actual := n.core.GetClusterVersion(); actual != expected {
			s.reportViolation("%s has stored cluster version %d, expected %d", n.name, actual, expected)
		}
	}
}

// The leader fails after it has handled the call, and none of its messages arrives.
func TestFinalizationThatNextLeaderLacksNeverTakesEffect(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion, p.managerCount = id.ClusterVersion5, 3 }, func(s *script) {
		s.runFor(3 * time.Second)
		leader, call := s.findLeader(), &capturedMessage{}
		finalize := func() { s.operator.callAdmin("FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, nil) }
		s.dropMessages(call.captureMatch(func(_, to *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return to == leader.machine && control.GetAdminRequest().GetInvocation().GetMethod() == "FinalizeUpgrade"
		}, true))
		s.repeatUntil("the call reaches the leader", finalize, call.isCaptured)
		s.dropMessages(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return from == leader.machine || control.GetAdminRequest() != nil
		})
		call.deliverControl()
		s.runFor(100 * time.Millisecond)
		leader.stopProcess(false)
		s.runFor(time.Minute)
		s.dropMessages()
		leader.startMachine()
		s.runFor(10 * time.Second)
		s.requireClusterVersion(id.ClusterVersion5)
		finalize()
		s.runFor(5 * time.Second)
		s.requireClusterVersion(id.NewestClusterVersion)
	})
}

// requireStatusAfterFinalizationCall delivers one attempt of the call, then asks for the status, and then runs endFault. The
// cluster version of that status must last.
func (s *script) requireStatusAfterFinalizationCall(endFault func()) {
	call := &capturedMessage{}
	s.dropMessages(call.captureMatch(func(_, _ *machine, message any) bool {
		control, _ := message.(*wire.ControlMessage)
		return control.GetAdminRequest().GetInvocation().GetMethod() == "FinalizeUpgrade"
	}, true))
	s.operator.callAdminThrough(s.nodes[0], "FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, nil)
	s.waitUntil("the call reaches the leader", call.isCaptured)
	s.dropMessages(func(from, to *machine, _ any) bool {
		_, isToMember := to.program.(*managerMachine)
		return from == call.to && isToMember
	})
	call.deliverControl()
	status := &keelsonv1.GetStatusResponse{}
	requestStatus := func() {
		s.operator.callAdminThrough(s.nodes[0], "GetStatus", &keelsonv1.GetStatusRequest{}, func(body []byte) { mustSucceed(status.UnmarshalVT(body)) })
	}
	requestStatus()
	s.runFor(20 * time.Millisecond)
	s.dropMessages()
	s.runFor(100 * time.Millisecond)
	s.repeatUntil("the status arrives", requestStatus, func() bool { return status.ClusterVersion != 0 })
	endFault()
	s.runFor(10 * time.Second)
	s.requireClusterVersion(id.ClusterVersion(status.ClusterVersion))
}

// finalizeDuringWaitOfStatus stalls the members' disks, so that the finalization misses the sync for which a status waits.
func (s *script) finalizeDuringWaitOfStatus() {
	for _, m := range s.managers {
		m.device.stalledUntil = s.now + 100*time.Millisecond
	}
	s.operator.callAdmin("UpdateTable", &keelsonv1.UpdateTableRequest{AddSubscription: "search"}, nil)
	s.runFor(20 * time.Millisecond)
	status := &keelsonv1.GetStatusResponse{}
	s.operator.callAdmin("GetStatus", &keelsonv1.GetStatusRequest{}, func(body []byte) { mustSucceed(status.UnmarshalVT(body)) })
	s.runFor(20 * time.Millisecond)
	if status.ClusterVersion != 0 {
		s.reportViolation("the status has not waited for the earlier commit")
	}
	s.operator.callAdmin("FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, nil)
	s.runFor(10 * time.Second)
	s.requireClusterVersion(id.NewestClusterVersion)
	if status.ClusterVersion == uint32(id.ClusterVersion5) {
		s.reportViolation("the status has cluster version %d, although a finalization was proposed", status.ClusterVersion)
	}
}

func TestFinalizationDoesNotFollowStatusWithOldVersion(t *testing.T) {
	for name, steps := range map[string]func(s *script){
		"its commit is pending":                                   func(s *script) { s.requireStatusAfterFinalizationCall(func() {}) },
		"it arrives while the status waits for an earlier commit": (*script).finalizeDuringWaitOfStatus,
		"a new leader has not heard from a node": func(s *script) {
			previous := s.findLeader()
			previous.stopProcess(false)
			s.stopNodes(s.nodes[2])
			s.waitUntil("the node knows the next leader", func() bool { return s.findLeader() != nil && s.nodes[0].agent.HasLeader() })
			s.runFor(20 * time.Millisecond)
			s.requireStatusAfterFinalizationCall(func() {
				previous.startMachine()
				s.startNodes(s.nodes[2])
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWith(t, 3, func(p *parameters) { p.creationVersion, p.managerCount = id.ClusterVersion5, 3 }, func(s *script) {
				s.runFor(3 * time.Second)
				steps(s)
			})
		})
	}
}

func (s *script) readStatus() *keelsonv1.GetStatusResponse {
	status := &keelsonv1.GetStatusResponse{}
	s.repeatUntil("the status arrives", func() {
		s.operator.callAdmin("GetStatus", &keelsonv1.GetStatusRequest{}, func(body []byte) { mustSucceed(status.UnmarshalVT(body)) })
	}, func() bool { return status.ClusterVersion != 0 })
	return status
}

func TestFinalizationNeedsRecentToken(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		s.runFor(3 * time.Second)
		finalizeAfter := func(delay time.Duration) {
			token := s.readStatus().FinalizationToken
			s.runFor(delay)
			s.readStatus() // That of another client.
			s.operator.callAdmin("FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{FinalizationToken: token}, nil)
			s.runFor(5 * time.Second)
		}
		finalizeAfter(3 * time.Second)
		s.requireClusterVersion(id.ClusterVersion5)
		finalizeAfter(0)
		s.requireClusterVersion(id.NewestClusterVersion)
	})
}

// The two voters would commit without the witness, beside a clone of either.
func TestFinalizationSucceedsOnlyOnceEachQuorumHasIt(t *testing.T) {
	for name, cutDuration := range map[string]time.Duration{"just cut off": 0, "declared down": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
				s.runFor(3 * time.Second)
				hasSucceeded := false
				finalize := func() {
					s.operator.callAdminThrough(s.secondaries[1], "FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, func([]byte) { hasSucceeded = true })
				}
				isCutOff := func(m *machine) bool { return m == s.primary.machine || m == s.secondaries[0].machine }
				s.dropMessages(func(from, to *machine, _ any) bool { return isCutOff(from) != isCutOff(to) })
				s.runFor(cutDuration)
				for range 2 {
					finalize()
					s.runFor(5 * time.Second)
				}
				if hasSucceeded {
					s.reportViolation("the finalization has succeeded, but the primary has cluster version %d", s.primary.core.GetClusterVersion())
				}
				s.dropMessages(func(from, to *machine, _ any) bool { return from == s.primary.machine || to == s.primary.machine })
				s.repeatUntil("the finalization succeeds with one voter cut off", finalize, func() bool { return hasSucceeded })
				s.dropMessages()
			})
		})
	}
}
