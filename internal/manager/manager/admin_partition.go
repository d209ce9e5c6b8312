package manager

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// inspectionTimeout is how long a call waits for the replicas' answers.
	inspectionTimeout = time.Second
	// pinDuration is how long balancing leaves a partition alone after MovePrimary.
	pinDuration = 10 * time.Minute
	// recoveryCountBits is the width of a recovery count in a version.
	recoveryCountBits = 16
)

// listKnownReplicas returns the replicas of the record or, if the configuration is unknown, of the inventories.
func (p *partitionState) listKnownReplicas() []member {
	members := p.listMembers()
	if len(p.voters) == 0 && p.task != nil {
		for _, s := range p.task.inventoryResponses {
			current, joint := getRequiredVoters(s.response.Configuration)
			for _, m := range slices.Concat(current, joint) {
				if !s.response.Tombstone && !slices.Contains(members, m) {
					members = append(members, m)
				}
			}
		}
	}
	return members
}

// inspectReplicas calls done once every reachable replica of p has reported its status, or after inspectionTimeout.
func (c *adminCall) inspectReplicas(p *partitionState, done func()) {
	l, deadline := c.leader, c.leader.now+inspectionTimeout
	c.inspected = p
	for _, m := range p.listKnownReplicas() {
		c.answers = append(c.answers, slot{member: m})
		if l.isReachable(m) {
			l.inspectReplica(p, m)
		}
	}
	c.poll = func() {
		if p.table.isDropped {
			c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q was dropped", p.table.info.Name)
		} else if l.now >= deadline || !l.isAwaiting(c.answers) {
			done()
		}
	}
}

func (c *adminCall) recordInspection(sender member, response *wire.ReplicaResponse) {
	for index := range c.answers {
		s := &c.answers[index]
		if response.Type == wire.ResponseType_RESPONSE_TYPE_STATUS && s.member == sender ||
			response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT && isReportedAbsent(s.member, sender, response) {
			s.response = response
		}
	}
}

func (l *Leader) handleDescribePartition(call *adminCall, request *keelsonv1.DescribePartitionRequest) {
	index := request.Partition
	if t := l.findTable(request.Table); t != nil && request.PartitionKey != "" {
		index = keys.FindPartitionIndex(request.PartitionKey, t.info.PartitionCount)
	}
	if p := call.requirePartition(request.Table, index); p != nil {
		call.inspectReplicas(p, func() { call.respondWithResult(l.describePartition(p, call.answers)) })
	}
}

func (l *Leader) describePartition(p *partitionState, answers []slot) *keelsonv1.DescribePartitionResponse {
	response := &keelsonv1.DescribePartitionResponse{
		Table: p.table.info.Name, Partition: p.id.GetIndex(), Health: p.health.state, Number: p.number.String(),
		RecoveryCount: p.recoveryCount, Reconfiguration: l.describeReconfiguration(p), Copy: l.describeCopy(p),
	}
	response.Problem, response.Remedy = l.explainHealth(p)
	for _, m := range p.listKnownReplicas() {
		n := l.getNode(m.node)
		info := &keelsonv1.ReplicaInfo{
			Node: n.getName(), Rack: n.Rack, Role: "secondary", State: l.describeMember(p, m), ReplicaId: id.ConfigurationNumber(m.replica).String(),
		}
		if m == p.learner {
			info.Role = "learner"
		} else if m.node == p.primary && l.hasPrimary(p) {
			info.Role, response.Primary = "primary", info.Node
		}
		if replicaResponse := findSlot(answers, m).getResponse(); replicaResponse.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS {
			info.Answered, info.Consistent, info.Promised = true, replicaResponse.Consistent, id.ConfigurationNumber(replicaResponse.Promised).String()
			info.LastIndex, info.TotalBytes, info.CopiedBytes = replicaResponse.LastIndex, replicaResponse.TotalBytes, replicaResponse.CopiedBytes
		}
		response.Replicas = append(response.Replicas, info)
	}
	return response
}

// explainHealth says why p is not healthy and what restores it.
func (l *Leader) explainHealth(p *partitionState) (problem, remedy string) {
	const forceRecover = "`keelson partition force-recover` restarts it from the survivors and may lose acknowledged writes"
	switch {
	case len(p.voters) == 0 && !p.table.isDiscovered:
		return "The partition is not placed yet.", fmt.Sprintf("It is placed once %d nodes are up.", p.table.info.ReplicaCount)
	case len(p.voters) == 0:
		return "The manager was rebuilt and has not found a quorum of the partition's latest configuration.",
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
	case !p.hasQuorum(l.isReachable):
		voters := p.voters
		if hasMajority(voters, l.isReachable) {
			voters = p.pendingVoters
		}
		missingCount := quorum.CountMajority(len(voters)) - countMembers(voters, l.isReachable)
		problem = fmt.Sprintf("A quorum needs %d of %d voters: %s.", quorum.CountMajority(len(voters)), len(voters), l.describeVoters(p))
		down := slices.DeleteFunc(slices.Clone(voters), func(m member) bool { return l.isReachable(m) || l.isLost(m) })
		if len(down) < missingCount {
			if absent := l.describeAbsentStores(p); absent != "" {
				return problem, absent + "If too many of its stores are lost for good, " + forceRecover + "."
			}
			return problem, "Too many of its stores are lost for a quorum to return; " + forceRecover + "."
		}
		return problem, fmt.Sprintf("Start %d of these nodes with their disks: %s. If they are gone for good, %s.",
			missingCount, strings.Join(l.listNames(down), ", "), forceRecover)
	case p.health.isUnavailable() && p.task != nil && p.task.failureCount > immediateRetryCount:
		return fmt.Sprintf("%d recent reconfigurations have failed: %s.", p.task.failureCount, l.describeVoters(p)),
			"The manager keeps trying. Check the disks of the voters and the network between them."
	case p.health.isUnavailable():
		return "A reconfiguration is choosing a primary.", "It completes by itself."
	case !p.health.isUnderReplicated:
		return "", ""
	}
	problem = fmt.Sprintf("%d of %d replicas are live: %s.", l.countComplete(p), p.table.info.ReplicaCount, l.describeVoters(p))
	switch replaced, needsCopy := l.findDeficit(p); {
	case p.hasLearner():
		return problem, fmt.Sprintf("A copy to %s is in progress.", l.getNode(p.learner.node).getName())
	case !needsCopy && countMembers(p.voters, l.isReachable) == len(p.voters):
		return problem, "A voter fell behind the retained log and is copying the data again."
	case !needsCopy:
		return problem, fmt.Sprintf("Start the missing nodes. A replica is replaced after %s, or at once by `keelson node remove`.", l.options.ReplaceDelay)
	case l.chooseRepairTarget(p, replaced, math.MaxInt) == nil:
		return problem, "Add or start a node: none can take another replica."
	default:
		return problem, "A copy is queued."
	}
}

func (l *Leader) handleMovePrimary(call *adminCall, request *keelsonv1.MovePrimaryRequest) {
	p := call.requirePartition(request.Table, request.Partition)
	if p == nil {
		return
	}
	n := call.requireNode(request.Node)
	switch {
	case n == nil:
		return
	case !slices.ContainsFunc(p.voters, func(m member) bool { return m.node == n.ID && !l.isLost(m) }):
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q is not a voter of partition %s: %s", request.Node, p.getName(), l.describeVoters(p))
		return
	}
	deadline := l.now + moveTimeout
	call.poll = func() {
		switch {
		case p.primary == n.ID && p.pendingNumber == 0 && l.hasPrimary(p) && !p.table.isDropped:
			l.getTask(p).pinEnd = l.now + pinDuration
			l.markDirty(p)
			call.respondWithResult(&keelsonv1.MovePrimaryResponse{Number: p.number.String()})
		case !n.canLead() || !p.hasQuorum(l.isReachable):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q cannot be the primary of partition %s: %s", request.Node, p.getName(), l.describeVoters(p))
		case l.now >= deadline || p.table.isDropped:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q did not catch up with partition %s within %s", request.Node, p.getName(), moveTimeout)
		case p.pendingNumber == 0 && l.hasPrimary(p) && (p.task == nil || p.task.moveTarget == 0):
			l.requestPrimaryMove(p, n.ID)
			p.task.moveDeadline = deadline
		}
	}
}

func (l *Leader) handleForceRecover(call *adminCall, request *keelsonv1.ForceRecoverRequest) {
	if p := call.requirePartition(request.Table, request.Partition); p != nil {
		call.inspectReplicas(p, func() { l.forceRecover(call, p, request) })
	}
}

// forceRecover makes the surviving consistent replicas the only voters. An ordinary failover then picks the most
// advanced of them, and repairs restore the replica count.
func (l *Leader) forceRecover(call *adminCall, p *partitionState, request *keelsonv1.ForceRecoverRequest) {
	if l.isRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes, which takes up to %s", maxRebuildStart)
		return
	}
	if p.hasQuorum(l.isReachable) || len(p.voters) == 0 && !p.table.isDiscovered {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has not lost its quorum, so it recovers by itself", p.getName())
		return
	}
	if l.isAwaiting(call.answers) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "a replica of partition %s is up but did not answer within %s; repeat the call", p.getName(), inspectionTimeout)
		return
	}
	// Each generation starts above the counts of the earlier ones, which the survivors may not have seen.
	firstCount := uint32(l.getGeneration()>>id.NonceBits) << (recoveryCountBits - id.EpochBits)
	next := record{counter: p.counter, number: p.number, recoveryCount: max(p.recoveryCount, firstCount), change: noChange}
	response := &keelsonv1.ForceRecoverResponse{}
	slices.SortStableFunc(call.answers, func(a, b slot) int {
		return compareLogs(cmp.Or(b.response, &wire.ReplicaResponse{}), cmp.Or(a.response, &wire.ReplicaResponse{}))
	})
	for _, s := range call.answers {
		name := l.getNode(s.node).getName()
		if s.response.GetType() != wire.ResponseType_RESPONSE_TYPE_STATUS || !s.response.Consistent || len(next.voters) == int(id.MaxInitialReplica) {
			response.AbandonedNodes = append(response.AbandonedNodes, name)
			continue
		}
		next.voters, response.SurvivingNodes = append(next.voters, s.member), append(response.SurvivingNodes, name)
		next.recoveryCount = max(next.recoveryCount, s.response.Configuration.GetRecoveryCount())
		response.LastIndex = max(response.LastIndex, s.response.LastIndex)
	}
	next.recoveryCount++
	response.Warning = fmt.Sprintf("Writes that reached none of the surviving replicas are lost, even if they were acknowledged; the survivors end at "+
		"log index %d. Workflow steps in those writes can run again and repeat their effects. The abandoned replicas are deleted if they return; "+
		"make sure that their nodes are stopped.", response.LastIndex)
	if next.voters == nil {
		response.Warning = "No consistent replica survives. The partition restarts empty, and all its items and workflows are lost."
	}
	if request.Confirm && !l.startRecovery(call, p, next, request.AllowEmpty) {
		return
	}
	response.Started = request.Confirm
	call.respondWithResult(response)
}

// startRecovery proposes next, or fails the call and returns false.
func (l *Leader) startRecovery(call *adminCall, p *partitionState, next record, allowsEmpty bool) bool {
	if next.voters == nil {
		target := l.chooseEmptyTarget(p)
		if !allowsEmpty || target == nil {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"partition %s has no surviving replica; recovering it as an empty partition needs allow_empty and a node that is up", p.getName())
			return false
		}
		next.voters = []member{{target.ID, l.getNode(target.ID).condition.store, 1}}
	}
	l.options.Logger.Warn("forced recovery", "partition", p.getName(), "voters", l.listNames(next.voters), "recovery_count", next.recoveryCount)
	t := l.getTask(p)
	t.failureCount, t.obsoleteReplicas = 0, append(t.obsoleteReplicas, p.listKnownReplicas()...)
	l.proposeRecord(p, next, &attempt{reason: reasonRecover})
	return true
}

// chooseEmptyTarget returns a random node that has no known replica of p. If it has a tombstone, the recovery fails and
// a repeated call tries another.
func (l *Leader) chooseEmptyTarget(p *partitionState) *placement.Node {
	known := p.listKnownReplicas()
	candidates := slices.DeleteFunc(slices.Clone(l.loads), func(n *placement.Node) bool {
		return !n.Eligible || slices.ContainsFunc(known, func(m member) bool { return m.node == n.ID && !l.isLost(m) })
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[l.random.IntN(len(candidates))]
}
