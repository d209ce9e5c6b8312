package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// A simulated full disk refuses only some allocations, so a stalled one represents a disk that refuses all.
func (s *script) fillManagerDisks(members ...*managerMachine) {
	for _, m := range members {
		m.device.stalledUntil = s.now + noDeadline
	}
}

func (s *script) freeManagerDisks() {
	for _, m := range s.managers {
		m.device.stalledUntil = s.now
	}
}

// With a delay in the responses, the first read shares its request with the write.
func TestReadWithoutLastVoterNeedsNoSpaceOfManager(t *testing.T) {
	for name, delay := range map[string]time.Duration{"idle leader": 0, "busy leader": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScriptWithThreeMembers(t, 3, func(s *script) {
				s.stopNodes(s.secondaries[1])
				s.runFor(5 * time.Second)
				s.delayWitnessRequests(delay)
				s.measureRequests()
				s.runFor(5 * time.Second)
				s.waitUntil("a write commits", s.startWrite().hasSucceeded)
				s.fillManagerDisks(s.managers...)
				write := s.startWrite()
				for range 20 {
					if !s.runUntil(500*time.Millisecond, s.startRead().hasSucceeded) {
						s.reportViolation("stalled read: it waits for a write of the manager")
					}
					s.runFor(500 * time.Millisecond)
				}
				if write.hasSucceeded() {
					s.reportViolation("unwitnessed request: a write has succeeded without a commit of the manager")
				}
				s.freeManagerDisks()
				s.commitWrite()
			})
		})
	}
}

// The disks fill within one record of each other, because the members write the same entries.
func TestReadWithoutLastVoterSurvivesDisksOfManagerThatFillInTurn(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(5 * time.Second)
		s.measureRequests()
		s.fillManagerDisks(s.findLeader())
		s.startWrite()
		s.runFor(300 * time.Millisecond)
		s.fillManagerDisks(s.managers...)
		s.runFor(5 * time.Second)
		var violation error
		if !s.runUntil(3*time.Second, s.startRead().hasSucceeded) {
			violation = errors.New("the leader has transferred its leadership to a member that cannot write its vote")
		}
		s.freeManagerDisks()
		knownbug.ExpectFailure(t, violation)
	})
}
