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
