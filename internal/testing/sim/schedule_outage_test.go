package sim

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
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
