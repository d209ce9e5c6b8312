package sim

import (
	"testing"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The failover resets the full voter, whose copy cannot start. Only a learner can restore a quorum with space.
func TestVoterIsReplacedBesidePausedCopy(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.chunkBytes, p.replaceDelay = 1<<10, 5*time.Second }, func(s *script) {
		failed, full := s.primary, s.secondaries[0]
		// The spare would otherwise replace the full voter before the failover.
		s.stopNodes(s.spares...)
		full.device.fullUntil = s.now + noDeadline
		s.runFor(3 * time.Second)
		for range 8 {
			s.sendPut(failed, 1<<10, map[wire.Code]int{})
			s.runFor(time.Second)
		}
		s.stopNodes(failed)
		s.runFor(s.replaceDelay + time.Second)
		s.startNodes(s.spares...)
		s.waitUntil("the failed voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), failed.storeID) })
		if !listsStore(s.getCurrentVoters(), full.storeID) {
			s.reportViolation("the full voter was replaced instead of the failed one")
		}
		s.commitWrite()
	})
}
