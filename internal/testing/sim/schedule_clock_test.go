package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func addWorker(p *parameters) { p.workerCount = 1 }

// retryUntilSuccess repeats an operation, one attempt at a time.
func (s *script) retryUntilSuccess(description string, start func(done func(succeeded bool))) {
	for hasSucceeded := false; !hasSucceeded; {
		isDone := false
		start(func(succeeded bool) { isDone, hasSucceeded = true, succeeded })
		s.waitUntil(description, func() bool { return isDone })
		if s.now > 10*time.Minute {
			s.reportViolation("script step never succeeded: %s", description)
		}
	}
}

func (s *script) sendCanaries() {
	for _, isTimer := range []bool{true, false} {
		s.retryUntilSuccess("a canary is stored", func(done func(bool)) { getState[clockFaults](s.world).sendCanary(s.world, isTimer, done) })
	}
	s.runFor(time.Second)
}

// waitPastQueuePoll lets every primary compare its timers with the time.
func (s *script) waitPastQueuePoll() { s.runFor(32 * time.Second) }

func (s *script) restartServers(whileDown func()) {
	for _, server := range s.listServers() {
		server.stopProcess(false)
	}
	whileDown()
	for _, server := range s.listServers() {
		server.startMachine()
	}
	s.commitWrite()
}

// rebootServers is restartServers with a loss of the machines' monotonic clocks.
func (s *script) rebootServers(whileDown func()) {
	for _, server := range s.listServers() {
		server.stopProcess(true)
	}
	s.restartServers(whileDown)
}

// requireReadSuccess reads an item of putExpiring once.
func (s *script) requireReadSuccess(sortKey string, expected bool) {
	isDone := false
	getState[expiryState](s.world).startRead(s.world, "expiring", []string{sortKey}, func(succeeded bool) {
		if isDone = true; succeeded != expected {
			s.reportViolation("wrong expiry: the success of a read of %q is %v, expected %v", sortKey, succeeded, expected)
		}
	})
	s.waitUntil("a read ends", func() bool { return isDone })
}

func (s *script) acceptTime() {
	s.repeatUntil("the time is accepted", func() { s.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{}, nil) },
		func() bool { return s.counters["admin: AcceptTime"] > 0 })
	s.counters["admin: AcceptTime"] = 0
	s.runFor(2 * time.Second)
}

func (s *script) requireTrueTime() {
	for _, checked := range s.nodes {
		if checked.lacksTime() {
			s.reportViolation("wrong time: %s has none", checked.name)
		}
		if offset := convertTime(checked.core.ReadClock().Time - s.getTrueTime()); offset.Abs() > expiryTolerance {
			s.reportViolation("wrong time: %s has the true time plus %v", checked.name, offset)
		}
	}
}

func (s *script) writeWithRequestID(requestID string) {
	s.retryUntilSuccess("a write commits", func(done func(bool)) {
		write := &keelsonv1.WriteRequest{PartitionKey: "unchecked", RequestId: requestID, Mutations: []*keelsonv1.Mutation{
			convertMutation(checker.Mutation{Action: checker.ActionPut, SortKey: "a"}),
		}}
		s.clients[0].startCall(&wire.Request{Partition: uint64(s.findPartition("unchecked")), Write: write}, operationTimeout,
			func(response *wire.Response, _ bool) { done(response != nil && response.Code == wire.Code_CODE_OK) })
	})
}

func TestStepOfAllClocksFiresNoTimer(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		s.sendCanaries()
		setClocks(s.world, s.listServers(), longOutage)
		s.waitPastQueuePoll()
		// The next manager leader and the next primary start during the step.
		s.managers[0].restartAfter(time.Second, false)
		s.primary.restartAfter(time.Second, false)
		s.waitPastQueuePoll()
		s.requireTrueTime()
	})
}

func TestAcceptedStepForgetsNoRequestID(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.writeWithRequestID("first")
		setClocks(s.world, s.listServers(), longOutage)
		s.runFor(2 * time.Second)
		s.acceptTime()
		s.primary.restartAfter(time.Second, false)
		for _, requestID := range []string{"second", "third", "fourth"} {
			s.writeWithRequestID(requestID)
		}
	})
}

func TestColdStartWithClocksAheadFiresNoTimer(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).hidesClockErrors = true
		s.sendCanaries()
		s.restartServers(func() { setClocks(s.world, s.listServers(), longOutage) })
		s.waitPastQueuePoll()
		s.requireTrueTime()
	})
}

func TestColdRebuildWithClocksAheadFiresNoTimer(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).hidesClockErrors = true
		s.sendCanaries()
		s.stopNodes(s.nodes...)
		setClocks(s.world, s.listServers(), longOutage)
		s.rebuildManagerWith(s.nodes...)
		s.waitPastQueuePoll()
		s.requireTrueTime()
	})
}

func TestColdRebuildResumesStoredTime(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.nodes...)
		s.rebuildManagerWith(s.nodes...)
		s.requireTrueTime()
	})
}

// Without a running clock or a manager's log, only the time that the nodes have stored shows that the outage is implausible.
func TestColdRebuildAfterRebootWaitsBesideClocksAhead(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).hidesClockErrors = true
		getState[clockFaults](s.world).maxOutage = clustertime.MaxOutage
		s.sendCanaries()
		for _, server := range s.listServers() {
			server.stopProcess(true)
		}
		setClocks(s.world, s.listServers(), longOutage)
		s.rebuildManagerWith(s.nodes...)
		s.waitPastQueuePoll()
		for _, checked := range s.nodes {
			if !checked.lacksTime() {
				s.reportViolation("wrong time: %s has one, expected it to wait", checked.name)
			}
		}
		setClocks(s.world, s.listServers(), 0)
		s.runFor(5 * time.Second)
		s.requireTrueTime()
	})
}

func TestShortRestartLosesNoTime(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.restartServers(func() { s.runFor(20 * time.Second) })
		s.runFor(3 * time.Second)
		s.requireTrueTime()
	})
}

func TestPausesAreNoStep(t *testing.T) {
	runScript(t, 3, func(s *script) {
		getState[clockFaults](s.world).shortStepDelay = time.Millisecond
		s.restartServers(func() {})
		s.runFor(3 * time.Second)
		for _, paused := range [][]*machine{s.listServers()[:1], s.listServers()[1:], s.listServers()} {
			// The manager pauses first and resumes first, so it finds only old heartbeats.
			for _, server := range paused {
				server.process.isPaused = true
				s.runAfter(8*time.Second, server.process.resumeActions)
				s.runFor(time.Second)
			}
			for range 120 {
				s.requireTrueTime()
				s.runFor(100 * time.Millisecond)
			}
		}
	})
}

// A replica that kept running knows that the partition's last entry is old. The restarted ones do not, and serve with a
// lower age while it is cut off.
func TestAgeDoesNotJumpWhenRunningReplicaReturns(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.runFor(10 * time.Second)
		s.dropMessages(func(from, to *machine, _ any) bool { return from == s.primary.machine || to == s.primary.machine })
		s.stopNodes(s.secondaries...)
		s.startNodes(s.secondaries...)
		s.commitWrite()
		s.dropMessages()
		s.repeatUntil("the first primary returns", func() {
			s.operator.callAdmin("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: s.primary.name}, nil)
		}, func() bool { return s.findLatestPrimary() == s.primary })
		s.commitWrite()
	})
}

// sendCharge stores a charge for a shipment through workflowType, and records it in the history.
func (s *script) sendCharge(workflowType, method string) {
	s.workload.sequence++
	key := s.workload.chooseKey(&s.workload.workflows, "shipment-")
	cents := int64(s.workload.sequence)
	send := &keelsonv1.SendRequest{Type: workflowType, Id: key.name, Method: method, Input: binary.BigEndian.AppendUint64(nil, uint64(cents))}
	if workflowType == relayType {
		send.Input = append(send.Input, key.name...)
	}
	isDone := false
	operation := &checker.Operation{Kind: checker.KindSend, Step: &checker.Step{Cents: cents}}
	s.workload.executeRequest(s.clients[0], key, operation, &wire.Request{Send: send}, func(bool) { isDone = true })
	s.waitUntil("a Send ends", func() bool { return isDone })
}

// The stored work runs in both histories, but at other log positions. A new charge follows it in each.
func TestRestoreRepeatsStoredKeysAndReusesNone(t *testing.T) {
	t.Parallel()
	var undone *effectLedger
	for _, history := range []string{"undone", "restored"} {
		t.Run(history, func(t *testing.T) {
			playScript(t, 3, addWorker, func(s *script) {
				state := getState[restoreState](s.world)
				state.undone = undone
				hasSetTimer := false
				s.hooks.onResult.subscribe(func(event handlerEvent) { hasSetTimer = hasSetTimer || event.task.Method == methodSetTimer })
				s.dropMessages(func(_, _ *machine, message any) bool {
					batch, _ := message.(*keelsonv1.NodeBatch)
					return hasSetTimer && len(batch.GetTasks()) > 0
				})
				s.sendCharge(relayType, methodSetTimer)
				s.waitUntil("the timer is set", func() bool { return hasSetTimer })
				s.sendCharge(shipmentType, methodCharge)
				s.sendCharge(relayType, methodForward)
				s.runFor(10 * time.Millisecond)
				state.takeSnapshot(s.world)
				s.commitWrite()
				s.dropMessages()
				for range 10 {
					s.sendCharge(shipmentType, methodCharge)
					s.runFor(100 * time.Millisecond)
				}
				undone = state.ledger
			})
		})
	}
}

func TestAcceptedStepOfRunningClocksShortensNoDelay(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		s.runFor(3 * time.Second)
		s.sendCanaries()
		setClocks(s.world, s.listServers(), longOutage)
		s.runFor(3 * time.Second)
		s.acceptTime()
		s.waitPastQueuePoll()
	})
}

func TestClockAloneWithManagerFiresNoTimer(t *testing.T) {
	runScriptWith(t, 3, addWorker, func(s *script) {
		getState[clockFaults](s.world).shortStepDelay = time.Second
		s.restartServers(func() {})
		s.sendCanaries()
		wrong, leader := s.primary.machine, s.managers[0].machine
		setClocks(s.world, []*machine{wrong}, longOutage)
		isSeparated := func(m *machine) bool { return m == wrong || m == leader }
		s.dropMessages(func(from, to *machine, _ any) bool { return isSeparated(from) != isSeparated(to) })
		s.waitPastQueuePoll()
		s.requireTrueTime()
		s.dropMessages()
		s.waitPastQueuePoll()
	})
}

// A running clock survives a restart only with a recent time in the WAL, which scrub entries provide.
func TestRestartAfterIdleHourLosesNoTime(t *testing.T) {
	runScript(t, 3, func(s *script) {
		getState[clockFaults](s.world).hidesClockErrors = true
		s.runFor(time.Hour)
		s.restartServers(func() { setClocks(s.world, s.listServers(), time.Hour) })
		s.runFor(3 * time.Second)
		s.requireTrueTime()
	})
}

func TestAcceptTimeReturnsOnceEveryNodeHasTheTime(t *testing.T) {
	runScript(t, 3, func(s *script) {
		setClocks(s.world, s.listServers(), longOutage)
		s.runFor(3 * time.Second)
		for _, settle := range []bool{false, true} {
			hasReturned := false
			s.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{Settle: settle}, func([]byte) {
				hasReturned = true
				for _, checked := range s.nodes {
					if reading := checked.core.ReadClock(); reading.StepTotal == 0 || settle && reading.ExpiryTime != reading.Time {
						s.reportViolation("wrong time: %s has the reading %+v", checked.name, reading)
					}
				}
			})
			s.waitUntil("AcceptTime returns", func() bool { return hasReturned })
		}
	})
}

// The voters of the partition still serve, without the manager and the other nodes.
func TestAcceptTimeWaitsForCutOffPrimary(t *testing.T) {
	runScript(t, 5, func(s *script) {
		setClocks(s.world, s.listServers(), longOutage)
		isCutOff := func(m *machine) bool { return m == s.primary.machine || m == s.secondaries[0].machine }
		s.dropMessages(func(from, to *machine, _ any) bool { return isCutOff(from) != isCutOff(to) })
		s.runFor(10 * time.Second)
		hasReturned := false
		acceptTime := func() {
			s.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{Settle: true}, func([]byte) { hasReturned = true })
		}
		s.repeatUntil("the step is accepted", acceptTime, func() bool { return s.secondaries[1].core.ReadClock().StepTotal != 0 })
		if s.runFor(20 * time.Second); hasReturned {
			s.reportViolation("wrong time: AcceptTime has returned while the primary %s lacks the step", s.primary.name)
		}
		s.dropMessages()
		s.repeatUntil("AcceptTime returns", acceptTime, func() bool { return hasReturned })
	})
}
