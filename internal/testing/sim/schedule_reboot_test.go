package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
)

func (s *script) requireCanaryCount(expected int) {
	if actual := s.counters["path: timer fired after a long outage"]; actual != expected {
		s.reportViolation("wrong time: %d canaries have fired, expected %d", actual, expected)
	}
}

func TestOutageCountsForTimersAndExpiry(t *testing.T) {
	for name, interrupt := range map[string]func(s *script){
		"reboot":  func(s *script) { s.rebootServers(func() { s.outageDuration += longOutage }) },
		"suspend": func(s *script) { suspendAllMachinesFor(s.world, longOutage) },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWith(t, 3, addWorker, func(s *script) {
				s.sendCanaries()
				s.putExpiring("expired", canaryDelay)
				s.putExpiring("live", 2*longOutage)
				interrupt(s)
				s.requireExpired("expired", true)
				s.requireExpired("live", false)
				s.runFor(3 * time.Second)
				s.requireTrueTime()
				s.requireCanaryCount(2)
				s.sendCanaries()
				s.waitPastQueuePoll()
				s.requireCanaryCount(2)
			})
		})
	}
}

func TestUnsynchronizedClocksAtRebootExpireNothing(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		s.sendCanaries()
		s.putExpiring("a", canaryDelay)
		s.rebootServers(func() { setClocks(s.world, s.listServers(), longOutage) })
		s.runFor(time.Minute)
		s.requireReadSuccess("a", false)
		setClocks(s.world, s.listServers(), 0)
		s.requireExpired("a", false)
		s.waitPastQueuePoll()
		s.requireTrueTime()
	})
}

func TestOutageAboveLimitWaitsForAcceptance(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).maxOutage = clustertime.MaxOutage
		s.sendCanaries()
		s.putExpiring("a", canaryDelay)
		s.rebootServers(func() { s.outageDuration += longOutage })
		s.waitPastQueuePoll()
		s.requireReadSuccess("a", false)
		s.requireCanaryCount(0)
		s.acceptTime()
		s.requireExpired("a", true)
		s.requireCanaryCount(2)
	})
}

// The committed time, not that of the first start, is what an outage is measured against.
func TestShortOutageOfOldClusterDoesNotWait(t *testing.T) {
	runScript(t, 3, func(s *script) {
		getState[clockFaults](s.world).maxOutage = time.Minute
		s.runFor(2 * time.Minute)
		s.rebootServers(func() { s.outageDuration += 30 * time.Second })
		s.runFor(3 * time.Second)
		s.requireTrueTime()
	})
}

func TestOutageThatAllClocksMissedShortensNoLaterDelay(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).hidesClockErrors = true
		s.rebootServers(func() {
			s.outageDuration += longOutage
			setClocks(s.world, s.listServers(), -longOutage)
		})
		s.runFor(3 * time.Second)
		s.sendCanaries()
		setClocks(s.world, s.listServers(), 0)
		s.runFor(3 * time.Second)
		s.acceptTime()
		s.waitPastQueuePoll()
		s.requireTrueTime()
		s.requireCanaryCount(0)
	})
}

// All processes crash without a reboot. The nodes that return first hold no replica, and so have stored no time.
func TestDowntimeThatOnlyEmptyNodesReportIsNoStep(t *testing.T) {
	runScript(t, 7, func(s *script) {
		voters := append(slices.Clone(s.secondaries), s.primary)
		for _, server := range s.listServers() {
			server.stopProcess(false)
		}
		s.runFor(9 * time.Second)
		s.managers[0].startMachine()
		emptyNodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(voters, n) })
		s.startNodes(emptyNodes...)
		s.runFor(5 * time.Second)
		for _, checked := range emptyNodes {
			if reading := checked.core.ReadClock(); reading.PendingStep != 0 || convertTime(reading.ExpiryTime-s.getTrueTime()).Abs() > expiryTolerance {
				s.reportViolation("false step: %s has the reading %+v at %d", checked.name, reading, s.getTrueTime())
			}
		}
		s.startNodes(voters...)
		s.commitWrite()
		s.runFor(time.Second)
		s.requireTrueTime()
	})
}
