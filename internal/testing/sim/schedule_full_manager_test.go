package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// A simulated full disk refuses only some allocations, so a stalled one represents a disk that refuses all.
func TestReadWithoutLastVoterNeedsNoSpaceOfManager(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(5 * time.Second)
		s.measureRequests()
		s.runFor(5 * time.Second)
		s.managers[0].device.stalledUntil = s.now + noDeadline
		var violation error
		if read := s.startRead(); !s.runUntil(3*time.Second, read.hasSucceeded) {
			violation = errors.New("a read that raises no mark waits for a write of the manager")
		}
		s.managers[0].device.stalledUntil = s.now
		knownbug.ExpectFailure(t, violation)
	})
}
