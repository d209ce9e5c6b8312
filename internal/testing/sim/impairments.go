package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file is the mode of Selection.Impairments: lasting faults of nodes that still reach the manager. The operator only
// reads the status. The checks compare that status, and the repairs, with the true state of the links and disks.

const (
	maxImpairmentRoundCount = 2
	// detectionTimeout is the time after a fault, or after a change of its voters, for which a partition may look healthy.
	detectionTimeout = 16 * time.Second
	// redundancyTimeout allows for several targets in a row whose cut links show only once they hold a replica.
	redundancyTimeout = 4 * time.Minute
)

// impairmentSequence is the state of the impairments of one run.
type impairmentSequence struct {
	*world
	// startTime is that of the present impairments.
	startTime time.Duration
	// voters has the nodes of each partition's current voters, which have not changed since voterTimes.
	voters     map[*partitionRecord][]*node
	voterTimes map[*partitionRecord]time.Duration
	// changesLeaders makes the start of each copy end the leader's process.
	changesLeaders bool
}

// setUpImpairments follows the setup of the families, and removes their exemptions.
func setUpImpairments(w *world) {
	w.hooks.removeExemptions()
	w.nodeCount, w.workerCount = max(w.nodeCount, 4), 0
	w.replaceDelay = chooseValue(w.random, 10*time.Second, 30*time.Second)
	w.thinkTime *= 8
}

func runImpairments(w *world) {
	w.phases.waitForTable()
	s := &impairmentSequence{world: w, voters: map[*partitionRecord][]*node{}, voterTimes: map[*partitionRecord]time.Duration{}}
	w.hooks.onCommand.subscribe(s.changeLeaderAtCopy)
	for range 1 + w.random.IntN(maxImpairmentRoundCount) {
		w.runFor(w.drawDelay(2 * time.Second))
		s.startImpairments()
		s.requireRedundancy()
		s.changesLeaders = false
		s.requireSurvival()
		for _, n := range w.nodes {
			n.isHeldDown, n.refusesConnections = false, false
		}
		w.healAll()
		w.phases.waitForRepair()
	}
	w.phases.checkFinalState()
}

func (s *impairmentSequence) startImpairments() {
	s.writeTrace("PHASE impairments")
	s.startTime, s.changesLeaders = s.now, s.drawChance(0.5)
	// The manager learns of a refusal only from two watchers that hear the node, so no link is cut beside it.
	impairments := []func(*node) string{s.isolateNode, s.cutOneLink, s.cutOneLink, s.fillNodeDisk, s.stopNode}
	if s.drawChance(0.15) {
		impairments = []func(*node) string{s.refuseConnections, s.refuseConnections, s.fillNodeDisk}
	}
	for range 1 + s.random.IntN(2) {
		target := chooseValue(s.random, s.nodes...)
		name := chooseValue(s.random, impairments...)(target)
		s.writeTrace("FAULT %s: %s", target.name, name)
		s.counters["fault: lasting "+name]++
	}
}

func (s *impairmentSequence) cutNodeLinks(target *node, others ...*node) {
	direction := chooseValue(s.random, "both", "both", "inbound", "outbound")
	isOther := func(m *machine) bool {
		return slices.ContainsFunc(others, func(n *node) bool { return n.machine == m })
	}
	s.network.cutLinks(noDeadline, func(from, to *machine) bool {
		return from == target.machine && direction != "inbound" && isOther(to) || to == target.machine && direction != "outbound" && isOther(from)
	})
}

func (s *impairmentSequence) isolateNode(target *node) (name string) {
	s.cutNodeLinks(target, s.nodes...)
	return "cut from all nodes"
}

func (s *impairmentSequence) cutOneLink(target *node) (name string) {
	other := chooseValue(s.random, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == target })...)
	s.writeTrace("FAULT the link of %s with %s is cut", target.name, other.name)
	s.cutNodeLinks(target, other)
	return "cut of one link"
}

func (s *impairmentSequence) fillNodeDisk(target *node) (name string) {
	target.device.fullUntil = s.now + noDeadline
	return "full disk"
}

func (s *impairmentSequence) stopNode(target *node) (name string) {
	target.isHeldDown = true
	target.stopProcess(s.drawChance(0.5))
	return "loss of a node"
}

// refuseConnections cuts the target off from the clients. It dials the other servers itself.
func (s *impairmentSequence) refuseConnections(target *node) (name string) {
	target.refusesConnections = true
	s.network.cutLinks(noDeadline, func(from, to *machine) bool {
		_, isClient := from.program.(*client)
		return isClient && to == target.machine
	})
	return "refusal of connections"
}

func (s *impairmentSequence) changeLeaderAtCopy(event commandEvent) {
	if leader := event.leader.process; s.changesLeaders && event.command.Type == wire.CommandType_COMMAND_TYPE_SET_LEARNERS && len(event.command.Learners) > 0 {
		s.runAfter(0, func() {
			if event.leader.process == leader {
				s.writeTrace("FAULT %s stops at the start of a copy", event.leader.name)
				s.counters["fault: leader stopped at the start of a copy"]++
				event.leader.restartAfter(s.drawTailDelay(time.Second), false)
			}
		})
	}
}

// isWorkingSet reports whether nodes all run, have space, accept connections and reach each other.
func (s *impairmentSequence) isWorkingSet(nodes []*node) bool {
	for _, n := range nodes {
		if n.isHeldDown || n.device.isFull() || n.refusesConnections ||
			slices.ContainsFunc(nodes, func(other *node) bool { return !s.network.isLinkUp(n.machine, other.machine) }) {
			return false
		}
	}
	return true
}

// hasWorkingSubset reports whether size of nodes are a working set.
func (s *impairmentSequence) hasWorkingSubset(nodes []*node, size int) bool {
	for mask := range uint(1) << len(nodes) {
		if bits.OnesCount(mask) != size {
			continue
		}
		var subset []*node
		for index, n := range nodes {
			if mask>>index&1 != 0 {
				subset = append(subset, n)
			}
		}
		if s.isWorkingSet(subset) {
			return true
		}
	}
	return false
}

func (s *impairmentSequence) trackVoters() {
	for _, record := range s.oracle.partitions {
		var voters []*node
		for _, n := range s.nodes {
			if slices.ContainsFunc(record.current.NewVoters, func(m *wire.Member) bool { return id.Node(m.NodeId) == n.id }) {
				voters = append(voters, n)
			}
		}
		if !slices.Equal(voters, s.voters[record]) {
			s.voters[record], s.voterTimes[record] = voters, s.now
		}
	}
}

// listHealthyPartitions returns the partitions that the manager calls healthy although it has had the time to know better.
// It requires that each has a working quorum without any one of its voters.
func (s *impairmentSequence) listHealthyPartitions() (healthy []*partitionRecord) {
	var response *keelsonv1.GetPartitionMapResponse
	requestTime := s.now
	s.operator.callAdmin("GetPartitionMap", &keelsonv1.GetPartitionMapRequest{}, func(body []byte) {
		response = &keelsonv1.GetPartitionMapResponse{}
		mustSucceed(response.UnmarshalVT(body))
	})
	s.runFor(time.Second)
	s.trackVoters()
	for index, value := range response.GetHealth() {
		record := s.oracle.getPartition(id.MakePartition(s.oracle.partitions[0].id.GetTable(), uint32(index)))
		if keelsonv1.PartitionHealth(value) > keelsonv1.PartitionHealth_PARTITION_HEALTH_MOVING ||
			requestTime < max(s.startTime, s.voterTimes[record])+detectionTimeout {
			continue
		}
		voters := s.voters[record]
		for lostIndex, lost := range voters {
			if !s.hasWorkingSubset(slices.Delete(slices.Clone(voters), lostIndex, lostIndex+1), quorum.CountMajority(len(voters))) {
				s.reportViolation("false health: partition %v is %v, but has no working quorum without %s",
					record.id, keelsonv1.PartitionHealth(value), lost.name)
			}
		}
		healthy = append(healthy, record)
	}
	return healthy
}

// requireRedundancy requires that each partition with a working quorum gets working voters, if enough nodes work together.
func (s *impairmentSequence) requireRedundancy() {
	canRepair := s.hasWorkingSubset(s.nodes, s.replicaCount)
	for {
		s.listHealthyPartitions()
		index := slices.IndexFunc(s.oracle.partitions, func(record *partitionRecord) bool {
			voters := s.voters[record]
			return canRepair && (len(voters) < s.replicaCount || !s.isWorkingSet(voters)) && s.hasWorkingSubset(voters, quorum.CountMajority(len(voters)))
		})
		switch {
		case index < 0 && s.now >= s.startTime+detectionTimeout+2*time.Second:
			s.counters["path: redundancy checked beside lasting faults"]++
			return
		case index >= 0 && s.now >= s.startTime+redundancyTimeout:
			s.reportViolation("no redundancy: %d nodes work together, but partition %v has a faulty voter after %v; the status is {%v}",
				s.replicaCount, s.oracle.partitions[index].id, redundancyTimeout, s.operator.status)
		}
	}
}

// requireSurvival stops one voter of a partition that the manager calls healthy, and requires a write.
func (s *impairmentSequence) requireSurvival() {
	healthy := s.listHealthyPartitions()
	if len(healthy) == 0 {
		s.runFor(detectionTimeout)
		if healthy = s.listHealthyPartitions(); len(healthy) == 0 {
			return
		}
	}
	record := chooseValue(s.random, healthy...)
	lost := chooseValue(s.random, s.voters[record]...)
	s.stopNode(lost)
	s.counters["fault: voter of a healthy partition lost"]++
	isOver := false
	s.phases.probePartition(record.id, &isOver, func() { isOver = true })
	if !s.runUntil(primaryTimeout, func() bool { return isOver }) {
		s.reportViolation("false health: partition %v was healthy, but accepted no write within %v of the loss of %s", record.id, primaryTimeout, lost.name)
	}
}
