package sim

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
)

// waitForPresentTime returns the time of the first node's handlers minus the true time.
func (s *script) waitForPresentTime() time.Duration {
	observed := s.nodes[0]
	s.waitUntil("handlers have a time", func() bool { return observed.core.GetClusterClock().GetGap() != clustertime.GapUnknown })
	clock := observed.core.GetClusterClock()
	return convertTime(clock.GetTime(observed.process.getTime()) + clock.GetUnacceptedGap() - s.getTrueTime())
}

// requirePresentTimeAfterReboot starts a bare majority of the nodes, in which one clock is behind.
func (s *script) requirePresentTimeAfterReboot() {
	for _, server := range s.listServers() {
		server.stopProcess(true)
	}
	setClocks(s.world, []*machine{s.nodes[1].machine}, -50*time.Second)
	for _, server := range s.listServers() {
		if server != s.nodes[2].machine {
			server.startMachine()
		}
	}
	s.commitWrite()
	// The stored time omits the interval since its commit.
	if offset := s.waitForPresentTime(); offset < -10*time.Second || offset > time.Second {
		s.reportViolation("wrong time: handlers have the true time plus %v", offset)
	}
}

// The second outage enlarges the pending step of the first. The last reboot precedes the periodic commit of the time.
func TestWrongClockTakesNoEnlargedStepBack(t *testing.T) {
	runScript(t, 3, func(s *script) {
		for range 2 {
			s.rebootServers(func() { s.outageDuration += 100 * time.Second })
			s.runFor(2 * time.Second)
		}
		if offset := s.waitForPresentTime(); offset.Abs() > time.Second {
			s.reportViolation("wrong time: handlers have the true time plus %v before the last reboot", offset)
		}
		s.requirePresentTimeAfterReboot()
	})
}

// Handlers see a step of running clocks only after the first reboot, which changes its size by less than 1 s.
func TestSecondRebootTakesNoStepFromBeforeFirstBack(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.runFor(12 * time.Second)
		s.outageDuration += 100 * time.Second
		s.runFor(2 * time.Second)
		s.commitWrite()
		s.rebootServers(func() {})
		if offset := s.waitForPresentTime(); offset.Abs() > time.Second {
			s.reportViolation("wrong time: handlers have the true time plus %v before the last reboot", offset)
		}
		s.runFor(2 * time.Second)
		s.requirePresentTimeAfterReboot()
	})
}
