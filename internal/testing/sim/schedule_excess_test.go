package sim

import (
	"testing"
	"time"
)

// The remaining member has just been rebuilt, so it could take the second request for a repetition of the first.
func TestRebuiltManagerThatLosesItsQuorumIsRebuiltAgain(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.managerCount = 3 }, func(s *script) {
		s.injector.hasLostManager = true
		for _, erased := range [][]*managerMachine{s.managers, s.managers[1:]} {
			for _, m := range erased {
				m.restartAfter(time.Millisecond, true)
				m.eraseDisk()
			}
			s.waitUntil("the manager has no leader", func() bool { return s.findLeader() == nil })
			if !s.runUntil(15*time.Second, s.areManagersIntact) {
				s.reportViolation("liveness: the manager is not rebuilt 15 s after the loss of %d disks", len(erased))
			}
		}
	})
}
