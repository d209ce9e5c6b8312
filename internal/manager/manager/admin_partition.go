package manager

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// inspectionTimeout is how long a call waits for the replicas' answers.
const inspectionTimeout = time.Second

// pinDuration is how long balancing leaves a partition alone after MovePrimary.
const pinDuration = 10 * time.Minute

// listKnownReplicas returns the replicas of the record or, if the configuration is unknown, of the inventories.
func (p *partitionState) listKnownReplicas() []replicaMember {
	members := p.listMembers()
	if len(p.voters) == 0 && p.task != nil {
		for _, s := range p.task.inventoryResponses {
			current, joint := getRequiredVoters(s.response.Configuration)
			if s.response.Quarantine == nil {
				// The source of an interrupted forced recovery may be in no configuration.
				current = append(current, s.replicaMember)
			}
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
func (l *Leader) inspectReplicas(call *adminCall, p *partitionState, done func()) {
	deadline := l.now + inspectionTimeout
	call.inspected = p
	for _, m := range p.listKnownReplicas() {
		call.answers = append(call.answers, slot{replicaMember: m})
		if l.isReachable(m) {
			l.inspectReplica(p, m)
		}
	}
	call.poll = func() {
		if p.table.isDropped {
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q was dropped", p.table.info.Name)
		} else if l.now >= deadline || !l.isAwaiting(call.answers) {
			done()
		}
	}
}

func (c *adminCall) recordInspection(sender replicaMember, response *wire.ReplicaResponse) {
	for index := range c.answers {
		s := &c.answers[index]
		if response.Type == wire.ResponseType_RESPONSE_TYPE_STATUS && s.replicaMember == sender ||
			response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT && isReportedAbsent(s.replicaMember, sender, response) {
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
		l.inspectReplicas(call, p, func() { call.respondWithResult(l.describePartition(p, call.answers)) })
	}
}

func (l *Leader) describePartition(p *partitionState, answers []slot) *keelsonv1.DescribePartitionResponse {
	response := &keelsonv1.DescribePartitionResponse{
		Table: p.table.info.Name, Partition: p.id.GetIndex(), Health: p.health.state, Number: p.number.String(),
		RecoveryCount: p.recoveryCount, Reconfiguration: l.describeReconfiguration(p), Copy: l.describeCopy(p),
	}
	response.Problem, response.Remedy = l.explainDamage(p, answers)
	if response.Problem == "" {
		response.Problem, response.Remedy = l.explainHealth(p)
	}
	if lost, _ := l.findLostRanges(p, answers); len(lost) > 0 || p.health.state == keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM {
		response.Remedy += l.describeObsoleteSources(p, "")
	}
	for _, m := range p.listKnownReplicas() {
		n := l.getNode(m.node)
		info := &keelsonv1.ReplicaInfo{
			Node: n.getName(), Rack: n.Rack, Role: "secondary", State: l.describeMember(p, m), ReplicaId: id.ConfigurationNumber(m.replica).String(),
		}
		if m == p.learner {
			info.Role = "learner"
		} else if m.node == p.primary && l.hasPrimary(p) {
			info.Role = "primary"
			response.Primary = info.Node
		}
		if replicaResponse := findSlot(answers, m).getResponse(); replicaResponse.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS {
			info.Answered = true
			info.Consistent = replicaResponse.Consistent
			info.Promised = id.ConfigurationNumber(replicaResponse.Promised).String()
			info.LastIndex = replicaResponse.LastIndex
			info.TotalBytes = replicaResponse.TotalBytes
			info.CopiedBytes = replicaResponse.CopiedBytes
			info.DamagedRanges = formatRanges(wire.DecodeKeyRanges(replicaResponse.DamagedRanges))
			if replicaResponse.Damaged {
				info.State = "damaged"
			}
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
	case len(p.voters) == 0 && l.isRebuildWaiting():
		return "The manager rebuild waits for nodes.", "`keelson status` names them."
	case len(l.listAbandonedResponses(p)) > 0:
		return "The manager was rebuilt and has not found a quorum of the partition's latest configuration. " +
				"Some replicas that answer were abandoned by a forced recovery, and lack every write since.",
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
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
		down := slices.DeleteFunc(slices.Clone(voters), func(m replicaMember) bool { return l.isReachable(m) || l.isLost(m) })
		if len(down) < missingCount {
			if absent := l.describeAbsentStores(p); absent != "" {
				return problem, absent + "If too many of its stores are lost for good, " + forceRecover + "."
			}
			return problem, "Too many of its stores are lost for a quorum to return; " + forceRecover + "."
		}
		return problem, fmt.Sprintf("Start %d of these nodes with their disks: %s. If they are gone for good, %s.",
			missingCount, strings.Join(l.listNames(down), ", "), forceRecover)
	case !p.hasQuorum(func(m replicaMember) bool { return l.canVote(p, m) }):
		return fmt.Sprintf("A quarantined or missing replica counts in no quorum, and too few other voters are up: %s.", l.describeVoters(p)),
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
	case p.isAwaitingHolders():
		return l.explainDoubt(p)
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
	case slices.ContainsFunc(l.nodes, func(n *node) bool { return l.isRepairBlockedBy(p, n) }):
		return problem, "A quarantined replica blocks the repair. Add a node, or see `keelson quarantine list` and delete it."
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
	case !slices.ContainsFunc(p.voters, func(m replicaMember) bool { return m.node == n.ID && !l.isLost(m) }):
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
