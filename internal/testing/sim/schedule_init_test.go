package sim

import (
	"testing"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The request left its node before the cluster existed, and arrives before any heartbeat names that cluster.
func TestDelayedInitCreatesNoSecondCluster(t *testing.T) {
	runScript(t, 3, func(s *script) {
		manager := s.managers[0]
		s.dropMessages(func(_, to *machine, _ any) bool { return to == manager.machine })
		s.injector.hasLostManager = true
		manager.stopProcess(false)
		manager.eraseDisk()
		s.runFor(10 * time.Millisecond)
		manager.startMachine()
		s.runFor(time.Second)
		request := capturedMessage{to: manager.machine, message: &wire.ControlMessage{
			NodeId: uint64(s.primary.id), AdminRequest: &wire.AdminRequest{Id: 1, Invocation: &wire.Invocation{Method: "InitCluster"}},
		}}
		request.deliverControl()
		s.runFor(time.Second)
		if manager.member.GetConsensus().GetGroup() != nil {
			s.reportViolation("second cluster: a delayed InitCluster has created one")
		}
	})
}

// The node that forwarded the request has lost its disk too, so its heartbeats name no cluster. The others are silent.
func TestDelayedInitOfEarlierProcessCreatesNoSecondCluster(t *testing.T) {
	runScript(t, 3, func(s *script) {
		manager, forwarder := s.managers[0], s.primary
		request := capturedMessage{to: manager.machine, message: &wire.ControlMessage{
			NodeId: uint64(forwarder.id), AdminRequest: &wire.AdminRequest{Id: 1, Invocation: &wire.Invocation{Method: "InitCluster"}},
		}}
		var incarnation uint64
		s.dropMessages(func(from, to *machine, message any) bool {
			if control, _ := message.(*wire.ControlMessage); from == forwarder.machine && control.GetHeartbeat() != nil {
				incarnation = control.Heartbeat.Incarnation
			}
			return from != forwarder.machine && to == manager.machine
		})
		s.waitUntil("the node sends a heartbeat", func() bool { return incarnation != 0 })
		request.message.(*wire.ControlMessage).Incarnation = incarnation
		s.injector.hasLostManager = true
		s.stopNodes(s.nodes...)
		manager.stopProcess(false)
		manager.eraseDisk()
		forwarder.eraseDisk()
		s.runFor(time.Second)
		manager.startMachine()
		s.startNodes(forwarder)
		s.runFor(time.Second)
		request.deliverControl()
		s.runFor(3 * time.Second)
		if manager.member.GetConsensus().GetGroup() != nil {
			s.reportViolation("second cluster: a delayed InitCluster has created one")
		}
	})
}
