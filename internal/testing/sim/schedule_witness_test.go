package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// runScriptWithAndWithoutWitness is runScript for a rule whose absence the witness would hide.
func runScriptWithAndWithoutWitness(t *testing.T, nodeCount int, steps func(s *script)) {
	t.Parallel()
	for _, version := range []id.ClusterVersion{id.ClusterVersion5, id.NewestClusterVersion} {
		playScript(t, nodeCount, func(p *parameters) { p.creationVersion = version }, steps)
	}
}

func matchHeartbeat(_, _ *machine, message any) bool {
	control, _ := message.(*wire.ControlMessage)
	return control.GetHeartbeat() != nil
}

func matchWitnessRequest(_, _ *machine, message any) bool {
	control, _ := message.(*wire.ControlMessage)
	return control.GetWitnessRequest() != nil
}

// delayWitnessRequests gives each response the delay of a busy leader, and returns the number of answered requests from then on.
func (s *script) delayWitnessRequests(delay time.Duration) (requestCount *int) {
	requestCount = new(int)
	s.network.rewrite = func(message any) {
		control, _ := message.(*wire.ControlMessage)
		if response := control.GetWitnessResponse(); response != nil {
			response.Delay = int64(delay)
			*requestCount++
		}
	}
	return requestCount
}

func matchMessageBetween(first, second *machine) messagePredicate {
	return func(from, to *machine, _ any) bool {
		return from == first && to == second || from == second && to == first
	}
}

// timedRequest is a write or a read. duration is 0 until it has succeeded.
type timedRequest struct{ duration time.Duration }

func (r *timedRequest) hasSucceeded() bool { return r.duration != 0 }

func (s *script) startWrite() *timedRequest {
	write, start := &timedRequest{}, s.now
	s.phases.probePartition(s.oracle.partitions[0].id, new(bool), func() { write.duration = s.now - start })
	return write
}

// startRead sends one get to the initial primary.
func (s *script) startRead() *timedRequest {
	read, start := &timedRequest{}, s.now
	request := &wire.Request{Partition: uint64(s.oracle.partitions[0].id), Get: &keelsonv1.GetRequest{PartitionKey: "key"}}
	s.primary.sendRequest(s.clients[0].machine, request, func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK {
			read.duration = s.now - start
		}
	})
	return read
}

// measureRequests returns the duration of a write and a read together.
func (s *script) measureRequests() time.Duration {
	write := s.startWrite()
	s.waitUntil("a write commits", write.hasSucceeded)
	read := s.startRead()
	s.waitUntil("a read is answered", read.hasSucceeded)
	return write.duration + read.duration
}

// requireNoSuccess starts a read and a write, and returns the write.
func (s *script) requireNoSuccess() (write *timedRequest) {
	read, write := s.startRead(), s.startWrite()
	if s.runFor(3 * time.Second); read.hasSucceeded() || write.hasSucceeded() {
		s.reportViolation("unwitnessed request: without the last voter and the witness, the success of a read is %v and of a write %v",
			read.hasSucceeded(), write.hasSucceeded())
	}
	return write
}

// No heartbeat follows the write, and the manager loses its power at once. An overwrite of the files, followed by a reboot,
// leaves the same disk.
func TestBlockRollbackLosesNoWriteWhoseHolderStaysSilent(t *testing.T) {
	for name, rollsBackPrimary := range map[string]bool{"secondary": false, "primary": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
				if rollsBackPrimary {
					holder, rolledBack = rolledBack, holder
				}
				s.stopNodes(lagging)
				s.dropMessages(matchHeartbeat)
				image := rolledBack.captureImage()
				s.commitWrite()
				s.managers[0].stopProcess(true)
				s.stopNodes(holder)
				s.restoreImageUnseen(rolledBack, image, restoreBlocks)
				s.dropMessages()
				s.requireNoNewPrimary(func() {
					s.startWithManager(rolledBack, lagging)
					s.runFor(time.Minute)
				})
				s.startNodes(holder)
				s.requirePromptWrite()
			})
		})
	}
}

// The primary reaches the manager and the original, but not the third voter. The manager's commands do not reach it.
func TestOriginalOfAdmittedCloneAcknowledgesNoWrite(t *testing.T) {
	runScript(t, 3, func(s *script) {
		original := s.secondaries[0]
		s.dropMessages(matchPeerMessageTo(s.secondaries[1]), matchMessageBetween(original.machine, s.managers[0].machine),
			matchCommand(wire.CommandType_COMMAND_TYPE_SEAL), func(_, _ *machine, message any) bool {
				control, _ := message.(*wire.ControlMessage)
				return control.GetRoutingUpdate() != nil
			})
		s.commitWrite()
		s.runFor(3 * time.Second)
		clone := newClone(original)
		clone.startMachine()
		s.waitUntil("the clone is admitted", func() bool { return clone.verdict == wire.Admission_ADMISSION_ADMITTED })
		// The clone reports its activation, and ends.
		clone.heartbeat.Active, clone.verdict = true, wire.Admission_ADMISSION_PENDING
		clone.heartbeat.ActivatedIncarnations = append(clone.heartbeat.ActivatedIncarnations, clone.heartbeat.Incarnation)
		clone.sendHeartbeat()
		s.runFor(100 * time.Millisecond)
		s.requireNoSuccess()
		s.oracle.getStore(original.storeID).isDamaged = true
		original.restartAfter(0, false)
		original.eraseDisk()
	})
}

// A return of the original would meet a mark of the copy, if its own WAL is as long.
func TestWitnessRefusesProcessWhoseActivationIsUnreported(t *testing.T) {
	runScript(t, 3, func(s *script) {
		restarted := s.secondaries[0]
		s.stopNodes(s.secondaries...)
		s.dropMessages(func(from, to *machine, message any) bool {
			return from == restarted.machine && restarted.isActive && matchHeartbeat(from, to, message)
		})
		s.startWithManager(restarted)
		write := s.requireNoSuccess()
		s.dropMessages()
		s.waitUntil("the write commits", write.hasSucceeded)
	})
}

func TestQuorumWithoutLastVoterWaitsForManager(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.managers[0].stopProcess(false)
		s.measureRequests()
		s.stopNodes(s.secondaries[1])
		write := s.requireNoSuccess()
		// The manager is late at first. The primary is not at fault, so it is not replaced.
		s.dropMessages(matchWitnessRequest)
		s.hooks.onCommand.subscribe(func(event commandEvent) {
			if event.command.Type == wire.CommandType_COMMAND_TYPE_SEAL {
				s.reportViolation("needless failover: the manager has sealed %s", event.receiver.name)
			}
		})
		s.managers[0].startMachine()
		s.runFor(5 * time.Second)
		s.dropMessages()
		s.waitUntil("the write commits", write.hasSucceeded)
	})
}

func TestQuorumBeforeClusterVersion6NeedsNoManager(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		s.managers[0].stopProcess(false)
		s.stopNodes(s.secondaries[1])
		s.measureRequests()
	})
}

// The manager hears no stall, so only the primary can ask the new process.
func TestWriteCommitsAfterRestartOfVoterThatHasAcknowledgedIt(t *testing.T) {
	runScript(t, 3, func(s *script) {
		restarted := s.secondaries[0]
		s.stopNodes(s.secondaries[1])
		var request capturedMessage
		matchStall := matchResponse(wire.ResponseType_RESPONSE_TYPE_STALLED)
		s.dropMessages(matchStall, request.captureMatch(matchWitnessRequest, true))
		write := s.startWrite()
		s.waitUntil("the primary asks the witness", request.isCaptured)
		s.requireNoNewPrimary(func() {
			s.stopNodes(restarted)
			s.dropMessages(matchStall, matchWitnessRequest, matchPeerMessageTo(s.primary))
			s.startWithManager(restarted)
			s.runFor(2 * time.Second)
			s.dropMessages(matchStall)
			s.waitUntil("the write commits", write.hasSucceeded)
		})
	})
}

func TestSilentOrStalledVoterDelaysRequestsOnlyBriefly(t *testing.T) {
	const maxDuration = 5 * time.Millisecond
	for name, injectFault := range map[string]func(*script, *node){
		"paused":       func(_ *script, n *node) { n.process.isPaused = true },
		"stalled disk": func(s *script, n *node) { n.device.stalledUntil = s.now + time.Second },
		"cut off":      func(s *script, n *node) { s.dropMessages(matchPeerMessageTo(n)) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				injectFault(s, s.secondaries[1])
				var total time.Duration
				const requestCount = 20
				for range requestCount {
					total += s.measureRequests()
				}
				if total > requestCount*maxDuration {
					s.reportViolation("slow witness: a write and a read took %v on average, expected at most %v", total/requestCount, maxDuration)
				}
			})
		})
	}
}

// A second request in each delay would double the delay of all nodes.
func TestReadsAndWritesShareRequestToBusyLeader(t *testing.T) {
	const delay, delayCount = 50 * time.Millisecond, 20
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(5 * time.Second)
		requestCount := s.delayWitnessRequests(delay)
		var read, write *timedRequest
		for range 5 * delayCount {
			read, write = s.startRead(), s.startWrite()
			s.runFor(delay / 5)
		}
		if s.runFor(2 * delay); !read.hasSucceeded() || !write.hasSucceeded() || *requestCount > delayCount*3/2 {
			s.reportViolation("unshared request: %d requests in %d delays; the last read took %v and the last write %v",
				*requestCount, delayCount, read.duration, write.duration)
		}
	})
}

// The bounds allow for the admission and promotion.HolderTimeout. A leader that has not heard from the previous process adds
// nodes.UnprovenRestartTimeout.
func TestRebootThatMeetsCompleteMarkShortensWait(t *testing.T) {
	for name, test := range map[string]struct {
		losesLeader bool
		timeout     time.Duration
	}{"same leader": {false, 5 * time.Second}, "next leader": {true, 22 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runScriptWithThreeMembers(t, 3, func(s *script) {
				s.runFor(6 * time.Second)
				s.stopNodes(s.secondaries[1])
				s.commitWrite()
				if test.losesLeader {
					s.findLeader().stopProcess(true)
				}
				s.primary.stopProcess(true)
				s.runFor(5 * time.Second)
				s.startNodes(s.primary)
				s.requireWriteWithin(s.now, test.timeout)
			})
		})
	}
}

// The restored manager hears no node, so it declares none down.
func TestNextLeaderOfRestoredManagerWaitsForHolder(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		s.runFor(3 * time.Second)
		image := rolledBack.captureImage()
		var restoreFunctions []func()
		for _, m := range s.managers {
			files := m.device.files.Clone()
			restoreFunctions = append(restoreFunctions, func() { m.device.restoreLog(files, restoreBlocks) })
		}
		s.commitWrite()
		for _, m := range s.managers {
			m.stopProcess(true)
		}
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.injector.hasLostMarks = true
		for index, m := range s.managers {
			restoreFunctions[index]()
			m.startMachine()
		}
		s.runFor(15 * time.Second)
		s.findLeader().stopProcess(false)
		s.runFor(3 * time.Second)
		s.requireNoNewPrimary(func() {
			s.startNodes(rolledBack, lagging)
			s.runFor(19 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

// The nodes are cut off from the manager before it finalizes the upgrade, and commit a write without its marks.
func TestRollbackOfWriteFromBeforeFinalizationWaitsForHolder(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		manager := s.managers[0].machine
		s.dropMessages(matchPeerMessageTo(lagging), func(from, to *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			isHolder := func(m *machine) bool { return m == holder.machine || m == rolledBack.machine }
			return from == manager && isHolder(to) || control.GetHeartbeat() != nil && isHolder(from) || control != nil && from == lagging.machine && isHolder(to)
		})
		image := rolledBack.captureImage()
		s.commitWrite()
		s.repeatUntil("the upgrade is finalized", func() { finalizeUpgrade(&s.injector) },
			func() bool { return s.managers[0].member.GetState().GetClusterVersion() >= id.ClusterVersion6 })
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages()
		s.requireNoNewPrimary(func() {
			s.startNodes(rolledBack)
			s.runFor(15 * time.Second)
		})
		s.startNodes(holder)
		s.requirePromptWrite()
	})
}

func TestBlockRollbackBeforeFinalizationLosesNoWrite(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.creationVersion = id.ClusterVersion5 }, func(s *script) {
		holder, rolledBack, lagging := s.primary, s.secondaries[0], s.secondaries[1]
		s.stopNodes(lagging)
		s.dropMessages(matchHeartbeat)
		image := rolledBack.captureImage()
		s.commitWrite()
		s.stopNodes(holder)
		s.restoreImageUnseen(rolledBack, image, restoreBlocks)
		s.dropMessages()
		s.startNodes(rolledBack, lagging)
		var violation error
		if s.runFor(time.Minute); s.oracle.partitions[0].forks.firstNumber != 0 {
			violation = errors.New("the partition has a primary without the rolled-back write")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
