package sim

import "testing"

// The old primary still sends heartbeats to every member, and learns of no leader to which it could report a stall.
func TestPrimaryThatReceivesNothingIsReplaced(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.managerCount = 3 }, func(s *script) {
		s.dropMessages(func(_, to *machine, _ any) bool { return to == s.primary.machine })
		s.requirePromptWrite()
	})
}
