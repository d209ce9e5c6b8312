package sim

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The old primary still sends heartbeats to every member, and learns of no leader to which it could report a stall.
func TestPrimaryThatReceivesNothingIsReplaced(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.managerCount = 3 }, func(s *script) {
		s.dropMessages(func(_, to *machine, _ any) bool { return to == s.primary.machine })
		s.requirePromptWrite()
	})
}

func TestNewLeaderWaitsForHolderThatHasJustDied(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.managerCount, p.creationVersion = 3, id.ClusterVersion5 }, func(s *script) {
		holder, restarted := s.primary, s.secondaries[0]
		s.runFor(5 * time.Second)
		s.stopNodes(holder)
		restarted.stopProcess(true)
		s.requireNoNewPrimary(func() {
			s.runFor(100 * time.Millisecond)
			s.findLeader().stopProcess(false)
			s.startNodes(restarted)
			s.runFor(19 * time.Second)
		})
		s.requirePromptWrite()
	})
}

// The heartbeat arrives after the successor's admission, and before the report of its activation.
func TestDelayedHeartbeatOfDeadProcessRestartsNoSuccessor(t *testing.T) {
	t.Parallel()
	for _, losesPower := range []bool{false, true} {
		playScript(t, 3, func(*parameters) {}, func(s *script) {
			restarted := s.secondaries[0]
			matchOwnHeartbeat := func(from, to *machine, message any) bool {
				return from == restarted.machine && to == s.managers[0].machine && matchHeartbeat(from, to, message)
			}
			var delayed, admission capturedMessage
			s.stopNodes(restarted)
			s.runFor(time.Second)
			s.dropMessages(delayed.captureMatch(matchOwnHeartbeat, true))
			s.startNodes(restarted)
			s.waitUntil("the first process sends a heartbeat", delayed.isCaptured)
			restarted.stopProcess(losesPower)
			s.runFor(time.Millisecond)
			// The second process waits a second for its peers.
			matchPeerMark := func(_, _ *machine, message any) bool {
				control, _ := message.(*wire.ControlMessage)
				return control.GetHighWaterMarkResponse() != nil
			}
			s.dropMessages(matchPeerMark, admission.captureMatch(func(_, to *machine, message any) bool {
				control, _ := message.(*wire.ControlMessage)
				return to == restarted.machine && control.GetHeartbeatResponse().GetAdmission() == wire.Admission_ADMISSION_ADMITTED
			}, false))
			s.startNodes(restarted)
			s.waitUntil("the second process is admitted", admission.isCaptured)
			s.requireNoRestartAfter(restarted, &delayed)
		})
	}
}

// The node has no replica, so its WAL is as empty as at the first process's start.
func TestDelayedHeartbeatOfFirstProcessRestartsNoActiveSuccessor(t *testing.T) {
	runScript(t, 4, func(s *script) {
		restarted := s.spares[0]
		s.stopNodes(restarted)
		restarted.eraseDisk()
		var delayed capturedMessage
		s.dropMessages(delayed.captureMatch(func(from, to *machine, message any) bool {
			return from == restarted.machine && to == s.managers[0].machine && matchHeartbeat(from, to, message)
		}, true))
		s.startNodes(restarted)
		s.waitUntil("the first process sends a heartbeat", delayed.isCaptured)
		s.stopNodes(restarted)
		s.network.filter = nil
		s.startNodes(restarted)
		s.waitUntil("the second process is active", func() bool { return restarted.isActive })
		s.runFor(time.Second)
		s.requireNoRestartAfter(restarted, &delayed)
	})
}

// startCopiedNode restarts a secondary on a copy of its files, and returns its heartbeat that records the suspicion.
func (s *script) startCopiedNode() (*node, *capturedMessage) {
	copied := s.secondaries[0]
	var delayed capturedMessage
	s.dropMessages(delayed.captureMatch(func(_, _ *machine, message any) bool {
		control, _ := message.(*wire.ControlMessage)
		return control.GetHeartbeat().GetAwaitsActivation()
	}, false))
	s.restoreImageUnseen(copied, copied.captureImage(), restoreFiles)
	s.startNodes(copied)
	s.waitUntil("the copy is active", func() bool { return delayed.isCaptured() && copied.isActive })
	s.runFor(time.Second)
	return copied, &delayed
}

// The oracle requires that a crash of the process alone causes no doubt.
func TestOwnDelayedHeartbeatRenewsNoSuspicion(t *testing.T) {
	runScript(t, 3, func(s *script) {
		copied, delayed := s.startCopiedNode()
		delayed.deliverControl()
		s.runFor(time.Millisecond)
		copied.restartAfter(time.Millisecond, false)
		s.stopNodes(s.primary)
		s.requirePromptWrite()
	})
}

func TestOwnDelayedHeartbeatRestartsNoCopiedNodeAfterRebuild(t *testing.T) {
	runScript(t, 3, func(s *script) {
		copied, delayed := s.startCopiedNode()
		s.dropMessages(func(from, to *machine, message any) bool {
			return from == copied.machine && matchHeartbeat(from, to, message)
		})
		s.rebuildManagerWith(s.nodes...)
		s.network.filter = nil
		s.requireNoRestartAfter(copied, delayed)
	})
}

func (s *script) requireNoRestartAfter(n *node, delayed *capturedMessage) {
	running := n.process
	delayed.deliverControl()
	if s.runUntil(5*time.Second, func() bool { return n.process != running }) {
		s.reportViolation("needless restart: %s has stopped, although no copy of its directory exists", n.name)
	}
}
