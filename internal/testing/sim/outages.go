package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// This file is the mode of Selection.Outages: several outages in a row, with intact disks. In each outage a majority of
// the servers is up and connected, and the others are down, paused, restarting or behind cut links. No repair is awaited
// between two outages, no check is waived, and the operator only creates the cluster, splits and reads its status.

// outageFamilies inject the short faults between two outages.
var outageFamilies = []string{"backfill", "checkpoint", "network", "process", "split"}

const (
	maxOutageCount = 5
	// lateReturnDelay exceeds the manager's longest wait for a silent voter.
	lateReturnDelay = 25 * time.Second
)

// outageSequence is the state of the outages of one run.
type outageSequence struct {
	*world
	// majority holds the servers of the present outage that are up and connected.
	majority []*machine
	// number identifies the present outage, so that the scheduled actions of an earlier one do nothing.
	number int
}

// setUpOutages follows the setup of the families, and removes their exemptions.
func (w *world) setUpOutages() {
	w.hooks.removeExemptions()
	w.creationVersion = chooseValue(w.random, 0, 0, 0, 0, 0, 0, id.ClusterVersion4, id.ClusterVersion4)
	w.thinkTime *= 2
}

func (w *world) runOutages() {
	w.phases.waitForTable()
	w.injector.selectFaults()
	s := &outageSequence{world: w}
	for range 2 + w.random.IntN(maxOutageCount-1) {
		if w.drawChance(0.5) {
			s.injectShortFaults(w.drawDelay(chooseValue(w.random, 200*time.Millisecond, 2*time.Second)))
		}
		if w.drawChance(0.5) {
			s.leaveUncommittedWrite()
		}
		s.crashServers()
		s.startOutage()
		if w.drawChance(0.2) {
			w.counters["path: outage interrupted by the next one"]++
			w.runFor(w.drawTailDelay(lateReturnDelay))
			continue
		}
		s.requireWrites()
		w.runFor(w.drawTailDelay(chooseValue(w.random, time.Second, time.Second, lateReturnDelay)))
		// The servers outside the majority must not end the service later either.
		s.requireWrites()
	}
	s.number++
	w.phases.checkFinalState()
	if count := w.operator.status.QuarantinedCount; count > 0 {
		w.reportViolation("quarantine without a cause: the status has quarantined_count %d, although all disks are intact", count)
	}
}

func (s *outageSequence) injectShortFaults(duration time.Duration) {
	s.injector.isEnabled = true
	s.network.isUnreliable = true
	for end := s.now + duration; s.now < end; s.runFor(s.drawDelay(s.faultInterval)) {
		s.injector.injectFault()
	}
	s.injector.isEnabled = false
}

// leaveUncommittedWrite sends a write to a primary whose messages reach at most one other node.
func (s *outageSequence) leaveUncommittedWrite() {
	record := chooseValue(s.random, s.oracle.partitions...)
	for _, n := range s.nodes {
		if !n.isActive {
			continue
		}
		if primary, _ := n.core.FindShard(record.id).FindPrimary(record.id); primary != nil {
			s.injector.isolateFromNodes(n.machine)
		}
	}
	isOver := false
	s.phases.probePartition(record.id, &isOver, func() {})
	s.runFor(s.drawDelay(4 * (s.networkDelay + s.syncDelay)))
	isOver = true
}

// crashServers stops no server, all servers, all nodes, one rack or a random subset, at once or one after the other.
func (s *outageSequence) crashServers() {
	rack := chooseValue(s.random, s.nodes...).rack
	isCrashed := chooseValue(s.random,
		func(*node) bool { return false },
		func(*node) bool { return true },
		func(n *node) bool { return n != nil },
		func(n *node) bool { return n != nil && n.rack == rack },
		func(*node) bool { return s.drawChance(0.3) },
	)
	powerLossShare := chooseValue(s.random, 0, 0.5, 1)
	isGradual := s.drawChance(0.3)
	servers := s.listServers()
	for _, index := range s.random.Perm(len(servers)) {
		// n is nil for a manager member.
		if n, _ := servers[index].program.(*node); isCrashed(n) {
			s.counters["fault: server crashed at the start of an outage"]++
			servers[index].stopProcess(s.drawChance(powerLossShare))
			if isGradual {
				s.runFor(s.drawTailDelay(time.Second))
			}
		}
	}
}

// startOutage ends the previous outage, chooses the majority, and schedules the start of its servers that are down.
func (s *outageSequence) startOutage() {
	s.number++
	s.writeTrace("PHASE outage %d", s.number)
	s.counters["fault: outage"]++
	if s.majority == nil || s.drawChance(0.75) {
		s.majority = s.phases.chooseMajority()
		extraShare := chooseValue(s.random, 0, 0.5, 0.8)
		for _, server := range s.listServers() {
			if !slices.Contains(s.majority, server) && s.drawChance(extraShare) {
				s.majority = append(s.majority, server)
			}
		}
	}
	for _, server := range s.listServers() {
		server.isHeldDown = server.process == nil
	}
	s.healAll()
	maxStartDelay := chooseValue(s.random, 20*time.Millisecond, time.Second, 5*time.Second, lateReturnDelay)
	for _, server := range s.listServers() {
		if slices.Contains(s.majority, server) || s.impairServer(server) {
			s.startAfter(s.drawTailDelay(maxStartDelay), server)
		}
	}
}

// runDuringOutage schedules an action that the start of the next outage cancels.
func (s *outageSequence) runDuringOutage(delay time.Duration, action func()) {
	number := s.number
	s.runAfter(delay, func() {
		if s.number == number {
			action()
		}
	})
}

func (s *outageSequence) startAfter(delay time.Duration, server *machine) {
	s.runDuringOutage(delay, func() {
		server.isHeldDown = false
		server.startMachine()
	})
}

// impairServer gives a server outside the majority its fault for this outage.
func (s *outageSequence) impairServer(server *machine) (mayStart bool) {
	var name string
	switch percentile := s.random.IntN(100); {
	case percentile < 30:
		name = "down"
		server.isHeldDown = true
		server.stopProcess(s.drawChance(0.5))
		if s.drawChance(0.2) {
			s.startAfter(s.drawDelay(lateReturnDelay/2), server)
		}
	case percentile < 40:
		name = "paused"
		if server.process != nil {
			server.process.isPaused = true
		}
	case percentile < 50:
		name, mayStart = "restarting repeatedly", true
		s.restartRepeatedly(server)
	default:
		name, mayStart = s.cutServerLinks(server), true
	}
	s.writeTrace("FAULT %s is outside the majority: %s", server.name, name)
	s.counters["fault: server outside the majority: "+name]++
	return mayStart
}

func (s *outageSequence) restartRepeatedly(server *machine) {
	s.runDuringOutage(s.drawDelay(lateReturnDelay/2), func() {
		server.restartAfter(s.injector.drawDuration(), s.drawChance(0.5))
		s.restartRepeatedly(server)
	})
}

// cutServerLinks cuts links between server and other servers, in one direction or both. Clients and workers reach it.
func (s *outageSequence) cutServerLinks(server *machine) (name string) {
	others := slices.DeleteFunc(s.listServers(), func(other *machine) bool { return other == server })
	isNode := func(other *machine) bool { return other.index >= len(s.managers) }
	switch s.random.IntN(6) {
	case 0:
		name = "all links cut"
	case 1:
		name, others = "links to manager members cut", slices.DeleteFunc(others, isNode)
	case 2:
		name, others = "links to nodes cut", slices.DeleteFunc(others, func(other *machine) bool { return !isNode(other) })
	case 3:
		name, others = "random links cut", slices.DeleteFunc(others, func(*machine) bool { return s.drawChance(0.5) })
	default:
		name, others = "one link cut", []*machine{chooseValue(s.random, others...)}
	}
	direction := chooseValue(s.random, "both", "both", "both", "inbound", "outbound")
	for _, other := range others {
		s.writeTrace("FAULT the link of %s with %s is cut: %s", server.name, other.name, direction)
	}
	s.network.cutLinks(noDeadline, func(from, to *machine) bool {
		return from == server && direction != "inbound" && slices.Contains(others, to) ||
			to == server && direction != "outbound" && slices.Contains(others, from)
	})
	return name
}

// requireWrites requires a write of each partition within primaryTimeout of the time since which the whole majority
// has been up and has held a quorum of its current configuration.
func (s *outageSequence) requireWrites() {
	isUp := func() bool { return !slices.ContainsFunc(s.majority, func(m *machine) bool { return !m.isRunning() }) }
	s.runUntil(noDeadline, isUp)
	s.writeTrace("PHASE liveness")
	isOver := false
	// quorumTimes holds the partitions that have not accepted a write yet.
	quorumTimes := map[*partitionRecord]time.Duration{}
	for _, record := range s.oracle.partitions {
		quorumTimes[record] = s.now
		s.phases.probePartition(record.id, &isOver, func() {
			if !isOver {
				s.countRecovery(s.now - quorumTimes[record])
				delete(quorumTimes, record)
			}
		})
	}
	s.runUntil(noDeadline, func() bool {
		isDone := true
		for _, record := range s.oracle.partitions {
			quorumTime, isWaiting := quorumTimes[record]
			switch {
			case !isWaiting:
			case !s.hasQuorumIn(record, s.majority):
				quorumTimes[record] = s.now
			case !isUp():
				// A handover or a resignation from before the outage has ended its process.
				quorumTimes[record], isDone = s.now, false
			case s.now >= quorumTime+primaryTimeout:
				s.reportViolation("liveness: partition %v has had a quorum in the majority of outage %d for %v, but accepted no write",
					record.id, s.number, primaryTimeout)
			default:
				isDone = false
			}
		}
		return isDone
	})
	isOver = true
}

func (s *outageSequence) countRecovery(elapsed time.Duration) {
	for _, limit := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, lateReturnDelay, primaryTimeout} {
		if elapsed < limit {
			s.counters["path: write accepted in an outage within "+limit.String()]++
			return
		}
	}
}
