package sim

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These schedules have intact disks. Each bounds the time until the partition accepts a write again.

func runScriptWithThreeMembers(t *testing.T, nodeCount int, steps func(s *script)) {
	runScriptWith(t, nodeCount, func(p *parameters) {
		p.managerCount = 3
		p.replicaCount = nodeCount
	}, func(s *script) {
		// Every follower has then heard from the leader for long enough to continue its observations.
		s.runFor(3 * time.Second)
		steps(s)
	})
}

func (s *script) requireWriteWithin(start, timeout time.Duration) {
	if s.commitWrite(); s.now > start+timeout {
		s.reportViolation("liveness: the first write succeeded after %v, expected at most %v", s.now-start, timeout)
	}
}

// crashClusterWithoutRack restarts every server except one member and the absent nodes, and returns the time of that.
func (s *script) crashClusterWithoutRack(absent ...*node) time.Duration {
	for _, server := range s.machines[:len(s.managers)+len(s.nodes)] {
		server.stopProcess(true)
	}
	s.runFor(time.Second)
	s.managers[0].startMachine()
	s.managers[1].startMachine()
	s.startNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(absent, n) })...)
	return s.now
}

func TestCrashBesideDeadVoterNeedsNoWait(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(3 * time.Second)
		for _, crashed := range []*node{s.primary, s.secondaries[0], s.primary} {
			s.stopNodes(crashed)
			s.startNodes(crashed)
			s.requireWriteWithin(s.now, 2*time.Second)
		}
	})
}

func TestCrashTogetherWithLeaderNeedsNoWait(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(3 * time.Second)
		s.findLeader().stopProcess(true)
		s.stopNodes(s.primary)
		s.runFor(time.Minute)
		s.startNodes(s.primary)
		s.requireWriteWithin(s.now, 2*time.Second)
	})
}

// The restart wait overlaps the election, so only the time for the promotion is added to its 20 s.
func TestPowerLossOfLeadersRackBesideDeadVoterWaitsOnce(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.runFor(3 * time.Second)
		s.findLeader().stopProcess(true)
		s.primary.stopProcess(true)
		s.runFor(5 * time.Second)
		s.startNodes(s.primary)
		s.requireWriteWithin(s.now, 22*time.Second)
	})
}

func TestOverlappingCrashesNeedNoWait(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.stopNodes(s.primary, s.secondaries[0])
		s.startNodes(s.primary)
		s.requireWriteWithin(s.now, 2*time.Second)
	})
}

func TestCrashOfAllProcessesNeedsNoWait(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		for _, server := range s.listServers() {
			server.stopProcess(false)
		}
		s.runFor(time.Minute)
		s.managers[0].startMachine()
		s.managers[1].startMachine()
		s.startNodes(s.secondaries...)
		s.requireWriteWithin(s.now, 5*time.Second)
	})
}

func TestWaitForRackOverlapsWaitOfManager(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		start := s.crashClusterWithoutRack(s.primary)
		s.requireNoNewPrimary(func() { s.runFor(19 * time.Second) })
		s.requireWriteWithin(start, 23*time.Second)
	})
}

func TestRestartOfLeaderKeepsDeadline(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		start := s.crashClusterWithoutRack(s.primary)
		s.runFor(19 * time.Second)
		s.findLeader().restartAfter(time.Millisecond, true)
		s.requireWriteWithin(start, 26*time.Second)
	})
}

func TestStartOfFurtherVoterKeepsDeadline(t *testing.T) {
	runScriptWithThreeMembers(t, 5, func(s *script) {
		start := s.crashClusterWithoutRack(s.primary, s.secondaries[0])
		s.runFor(18 * time.Second)
		s.startNodes(s.secondaries[0])
		s.requireWriteWithin(start, 23*time.Second)
	})
}

func TestLeaderReachesNodeThroughFollower(t *testing.T) {
	for _, direction := range []string{"both", "inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			runScriptWithThreeMembers(t, 3, func(s *script) {
				leader, cutOff := s.findLeader().machine, s.secondaries[0].machine
				s.dropMessages(func(from, to *machine, _ any) bool {
					return from == leader && to == cutOff && direction != "outbound" || from == cutOff && to == leader && direction != "inbound"
				})
				s.stopNodes(s.primary)
				s.requireWriteWithin(s.now, 10*time.Second)

				// The node is admitted through the follower too.
				s.stopNodes(s.secondaries[0])
				s.startNodes(s.secondaries[0])
				s.requireWriteWithin(s.now, 10*time.Second)

				s.dropMessages()
				s.runFor(3 * time.Second)
				var proxied capturedMessage
				s.dropMessages(proxied.captureMatch(matchProxiedControl, false))
				if s.runFor(3 * time.Second); proxied.isCaptured() {
					s.reportViolation("%s still forwards messages 3 s after the link has healed", proxied.from.name)
				}
			})
		})
	}
}

// The transfer is held back until the proxies work, so their messages must not count as the leader's own contact.
func TestLeaderThatHearsOnlyProxiedNodesTransfersLeadership(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		leader := s.findLeader()
		isNodeLink := func(from, to *machine, message any) bool {
			_, isConsensus := message.(*wire.ConsensusMessage)
			return !isConsensus && (from == leader.machine || to == leader.machine)
		}
		var proxied capturedMessage
		s.network.rewrite = func(message any) {
			if consensus, isConsensus := message.(*wire.ConsensusMessage); isConsensus {
				consensus.NodesReachable = false
			}
		}
		s.dropMessages(isNodeLink, proxied.captureMatch(matchProxiedControl, false))
		s.waitUntil("a follower forwards a message", proxied.isCaptured)
		if s.runFor(3 * time.Second); s.findLeader() != leader {
			s.reportViolation("the leadership has moved, although no follower has reported a reachable node")
		}
		s.network.rewrite = nil
		if s.runFor(3 * time.Second); s.findLeader() == leader {
			s.reportViolation("%s still leads, although it hears the nodes only through followers", leader.name)
		}
	})
}

func matchProxiedControl(_, _ *machine, message any) bool {
	consensus, _ := message.(*wire.ConsensusMessage)
	return len(consensus.GetProxiedControl().GetMessage()) > 0
}

// The former primary has one more entry than the others, which are both in doubt, and reaches only the manager.
func TestColdStartSkipsLogThatCannotBeFetched(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		s.dropMessages(func(from, to *machine, message any) bool {
			_, isPeerMessage := message.(*wire.PeerMessage)
			return isPeerMessage && (from == s.primary.machine || to == s.primary.machine)
		})
		s.sendPut(s.primary, 10, map[wire.Code]int{})
		s.runFor(10 * time.Millisecond)
		s.requireWriteWithin(s.crashClusterWithoutRack(), 26*time.Second)
	})
}

func TestNodeThatRegistersDuringFlapBackoffAndDiesIsDown(t *testing.T) {
	runScript(t, 4, func(s *script) {
		flapping, manager := s.spares[0], s.managers[0]
		isRegistered := func() bool { return manager.member.GetState().GetIncarnation(flapping.id) != 0 }
		for range 3 {
			flapping.process.isPaused = true
			s.runFor(2 * time.Second)
			flapping.process.resumeActions()
			s.runFor(2 * time.Second)
		}
		// The silence makes the next contact a further flap.
		flapping.process.isPaused = true
		s.runFor(3 * time.Second)
		s.stopNodes(flapping)
		flapping.mayBeRemoved = true
		s.repeatUntil("the node is removed", func() {
			s.operator.callAdmin("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: flapping.name}, nil)
		}, func() bool { return !isRegistered() })
		flapping.eraseDisk()
		s.startNodes(flapping)
		s.waitUntil("the node is registered", isRegistered)
		s.stopNodes(flapping)
		s.waitUntil("the node is down", func() bool { return manager.member.GetStatus(manager.process.getTime()).NodesDown == 1 })
	})
}

// The wait for the dead voter would be short, so the responses and the fork show a doubt.
func TestFailoverAfterCleanStopsRecordsNoFork(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		s.stopCleanly(s.primary)
		s.stopCleanly(s.secondaries[0])
		s.hooks.onCommand.subscribe(func(event commandEvent) {
			if event.command.Unverified {
				s.reportViolation("needless fork: a promotion after clean stops was unverified")
			}
		})
		s.hooks.onResponse.subscribe(func(event responseEvent) {
			if event.response.InDoubt {
				s.reportViolation("needless doubt: a promotion after clean stops rested on a replica in doubt")
			}
		})
		s.startNodes(s.primary, s.secondaries[0])
		s.commitWrite()
	})
}

// No request reaches the primaries, and their node still answers the manager.
func TestIdlePrimariesThatReachNoVoterAreReplaced(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.partitionCount = 24 }, func(s *script) {
		// The first scrub ends in this time, and the second is minutes later.
		s.runFor(15 * time.Second)
		s.dropMessages(matchPeerMessageTo(s.primary))
		s.runFor(8 * time.Second)
		for _, record := range s.oracle.partitions {
			if primary, _ := s.primary.core.FindShard(record.id).FindPrimary(record.id); primary != nil {
				s.reportViolation("liveness: %s is still the primary of partition %v", s.primary.name, record.id)
			}
		}
	})
}

// Batches of commands and of responses stand for large packets. As in TCP, one blocks its connection until the sender's timeout.
func TestLeaderReachesNodeBehindMTUBlackHole(t *testing.T) {
	const pathMTU, acknowledgeTimeout = 1500, time.Second
	for _, direction := range []string{"both", "inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			runScriptWithThreeMembers(t, 3, func(s *script) {
				leader, affected := s.findLeader().machine, s.secondaries[0].machine
				blockedUntil := map[*machine]time.Duration{}
				s.dropMessages(func(from, to *machine, message any) bool {
					control, isControl := message.(*wire.ControlMessage)
					if !isControl || (from != leader || to != affected || direction == "outbound") && (from != affected || to != leader || direction == "inbound") {
						return false
					}
					if s.now >= blockedUntil[from] && (control.SizeVT() > pathMTU || control.ReplicaCommands != nil || control.ReplicaResponses != nil) {
						blockedUntil[from] = s.now + acknowledgeTimeout
						s.runAfter(acknowledgeTimeout, func() { s.network.sendDisconnect(to, from) })
					}
					return s.now < blockedUntil[from]
				})
				s.stopNodes(s.primary)
				s.requireWriteWithin(s.now, 10*time.Second)

				s.dropMessages()
				s.runFor(3 * time.Second)
				var proxied capturedMessage
				s.dropMessages(proxied.captureMatch(matchProxiedControl, false))
				if s.runFor(3 * time.Second); proxied.isCaptured() {
					s.reportViolation("%s still forwards messages 3 s after the link has healed", proxied.from.name)
				}
			})
		})
	}
}

func TestPaddingEndsOnceLinkHasCarriedIt(t *testing.T) {
	runScriptWithThreeMembers(t, 3, func(s *script) {
		leader, affected := s.findLeader().machine, s.secondaries[0].machine
		paddedCounts := map[*machine]int{}
		s.dropMessages(func(from, _ *machine, message any) bool {
			if control, isControl := message.(*wire.ControlMessage); isControl && len(control.Padding) > 0 {
				paddedCounts[from]++
			}
			return false
		})
		s.network.sendDisconnect(leader, affected)
		s.network.sendDisconnect(affected, leader)
		s.runFor(10 * time.Second)
		for _, sender := range []*machine{leader, affected} {
			if count := paddedCounts[sender]; count < 1 || count > 2 {
				s.reportViolation("%s has padded %d messages, expected 1 or 2", sender.name, count)
			}
		}
	})
}
