package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// requireWaitForHolder starts all but the holder, runs steps, and requires that no failover precedes the holder's return.
func (s *script) requireWaitForHolder(method restoreMethod, steps func(rolledBack *node)) {
	holder, rolledBack, lagging := s.rollBackWritesWith(1, method)
	s.requireNoNewPrimary(func() {
		s.startWithManager(rolledBack, lagging)
		steps(rolledBack)
		s.runFor(2 * time.Minute)
	})
	s.startNodes(holder)
	s.requirePromptWrite()
}

func TestRollbackWithSilentHolderLosesNoWrite(t *testing.T) {
	for name, method := range map[string]restoreMethod{"copy of the files": restoreFiles, "overwrite in place": restoreInPlace} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) { s.requireWaitForHolder(method, func(*node) {}) })
		})
	}
}

// The node records its new file identity, and a new leader has none of the earlier responses.
func TestSuspicionSurvivesSecondRestart(t *testing.T) {
	for name, losesPower := range map[string]bool{"crash": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.requireWaitForHolder(restoreFiles, func(rolledBack *node) {
					s.runFor(time.Second)
					rolledBack.restartAfter(0, losesPower)
					s.managers[0].restartAfter(0, false)
				})
			})
		})
	}
}

// No state record holds the doubt at cluster version 4.
func TestSuspicionSurvivesCrashBeforeFinalization(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion4 }, func(s *script) {
		s.requireWaitForHolder(restoreInPlace, func(rolledBack *node) {
			s.runFor(time.Second)
			rolledBack.restartAfter(0, false)
			s.managers[0].restartAfter(0, false)
		})
	})
}

// The first process has seen the mark, and was never admitted.
func TestSuspicionSurvivesRebootBeforeAdmission(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWritesWith(1, restoreInPlace)
		s.startNodes(rolledBack)
		rolledBack.stopProcess(true)
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack, lagging)
			s.runFor(time.Minute)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// The next two tests are the boundary of the guarantees' assumption about a block-level rollback of a voter and the manager.
func TestBlockRollbackLosesNoWriteWhoseHolderReturnsInTime(t *testing.T) {
	runScript(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.rollBackWrite()
		start := s.now
		s.requireNoNewPrimary(func() {
			s.startWithManager(rolledBack, lagging)
			s.runFor(start + 19*time.Second - s.now)
		})
		s.startNodes(holder)
		if s.requirePromptWrite(); s.oracle.partitions[0].forks.firstNumber != 0 {
			s.reportViolation("lost write: the partition has continued without it, although its holder returned after 19s")
		}
	})
}

// An overwrite of the files, followed by a reboot, leaves the same disk.
func TestRollbackOfVoterAndManagerLosesNoWriteWhoseHolderStaysSilent(t *testing.T) {
	runScript(t, 3, func(s *script) {
		_, rolledBack, lagging := s.rollBackWrite()
		s.startWithManager(rolledBack, lagging)
		var violation error
		if s.commitWrite(); s.oracle.partitions[0].forks.firstNumber != 0 {
			violation = errors.New("the partition has a primary without the rolled-back write")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestAssumedRollbackWaitsForHolderAfterReboot(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.secondaries[0].device.assumesRollback = true
		s.requireWaitForHolder(restoreBlocks, func(*node) {})
	})
}

func TestClusterThatIsRestoredWholeStarts(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		for _, device := range s.listDevices() {
			device.machine.stopProcess(true)
		}
		for _, device := range s.listDevices() {
			device.files.CopyCount++
			device.machine.startMachine()
		}
		s.requireWriteWithin(s.now, 5*time.Second)
	})
}

// The rebooted voter has matched the primary, so its later crash leaves no doubt.
func TestCrashAfterResolvedRebootNeedsNoWait(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.secondaries[0].restartAfter(0, true)
		s.runFor(3 * time.Second)
		s.stopNodes(s.primary, s.secondaries[0])
		s.startNodes(s.secondaries[0])
		s.requireWriteWithin(s.now, 2*time.Second)
	})
}

// The voter's clean stop lists a doubt, which the delayed sync ends before the exit.
func TestDoubtThatEndsAfterCleanStopStaysEnded(t *testing.T) {
	runScript(t, 3, func(s *script) {
		stopped := s.secondaries[0]
		s.dropMessages(func(from, to *machine, _ any) bool { return from == s.primary.machine && to == stopped.machine })
		stopped.stopProcess(true)
		s.startWithManager(stopped)
		s.stopNodes(s.primary)
		s.dropMessages(func(_, to *machine, message any) bool {
			if peerMessage, _ := message.(*wire.PeerMessage); to == stopped.machine && len(peerMessage.GetEntries()) > 0 {
				stopped.device.stalledUntil = s.now + 500*time.Millisecond
			}
			return false
		})
		s.startWithManager(s.primary)
		s.waitUntil("the voter syncs an entry of the next term", func() bool { return stopped.device.stalledUntil > s.now })
		s.dropMessages()
		stopped.process.runAction(func() { stopped.agent.BeginHandover(stopped.process.getTime()) })
		s.runFor(3 * time.Second)
		s.stopNodes(s.primary, stopped)
		s.startNodes(stopped)
		s.requireWriteWithin(s.now, 2*time.Second)
	})
}

// The copy acknowledges a write, and the manager gets none of its heartbeats after the activation. The witness refuses the
// marks of such a process.
func TestOriginalLacksNoWriteOfUnreportedCopy(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		holder, copied, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		s.runFor(time.Second)
		original, image := copied.captureImage(), copied.captureImage()
		copied.restoreImage(image, restoreFiles)
		s.dropMessages(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			return from == copied.machine && copied.isActive && control != nil || len(control.GetHeartbeat().GetPeerMarks()) > 0
		})
		s.startWithManager(copied)
		s.commitWrite()
		s.stopNodes(holder)
		copied.restoreImage(original, restoreBlocks)
		s.dropMessages()
		s.requireNoNewPrimary(func() {
			s.startWithManager(copied, lagging)
			s.runFor(time.Minute)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}
