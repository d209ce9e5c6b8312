package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// PinDuration is how long balancing leaves a partition alone after MovePrimary.
const PinDuration = 10 * time.Minute

// PartitionHandler answers the calls that describe one partition, move its primary or discard its lost ranges.
type PartitionHandler struct {
	term     *view.Term
	work     *view.WorkQueue
	lists    *view.StoreLists
	nodes    *view.NodeSet
	tables   *view.TableSet
	sender   *view.Sender
	selector *promotion.Selector
	repairer *scheduler.Repairer
	balancer *scheduler.Balancer
	calls    *Calls
}

func NewPartitionHandler(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, selector *promotion.Selector, repairer *scheduler.Repairer, balancer *scheduler.Balancer,
	calls *Calls,
) *PartitionHandler {
	return &PartitionHandler{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender, selector: selector,
		repairer: repairer, balancer: balancer, calls: calls,
	}
}

// listKnownReplicas returns the replicas of the record or, if the configuration is unknown, of the inventories, including
// those that only an earlier Leader has received.
func listKnownReplicas(p *view.Partition) []state.Member {
	members := p.ListMembers()
	if len(p.Voters) == 0 && (p.Task == nil || len(p.Task.InventoryResponses) == 0) {
		return state.ListChildVoters(p.Table.GetRecordedOrigin(p.ID.GetIndex()))
	}
	if len(p.Voters) == 0 {
		for _, s := range p.Task.InventoryResponses {
			current, joint := state.GetRequiredVoters(s.Response.Configuration)
			if s.Response.Quarantine == nil {
				// The source of an interrupted forced recovery may be in no configuration.
				current = append(current, s.Member)
			}
			for _, m := range slices.Concat(current, joint) {
				if !s.Response.Tombstone && !slices.Contains(members, m) {
					members = append(members, m)
				}
			}
		}
		for _, log := range p.AwaitedLogs {
			if !slices.Contains(members, log.Member) {
				members = append(members, log.Member)
			}
		}
	}
	return members
}

func (ph *PartitionHandler) handleDescribePartition(call *Call, request *keelsonv1.DescribePartitionRequest) {
	if ph.nodes.AwaitsFirstReports() {
		call.poll = func() { ph.handleDescribePartition(call, request) }
		return
	}
	index := request.Partition
	if t := ph.tables.FindTable(request.Table); t != nil && request.PartitionKey != "" {
		index = t.Leaves.FindKey(request.PartitionKey)
	}
	if p := call.requirePartition(request.Table, "", index); p != nil {
		ph.calls.inspectReplicas(call, p, func() { call.respondWithResult(ph.describePartition(p, call.answers)) })
	}
}

func (ph *PartitionHandler) describePartition(
	p *view.Partition, answers []view.Answer,
) *keelsonv1.DescribePartitionResponse {
	response := &keelsonv1.DescribePartitionResponse{
		Table: p.Table.Info.Name, Partition: p.ID.GetIndex(), Health: ph.tables.GetPublicHealth(p), Number: p.Number.String(),
		RecoveryCount: p.RecoveryCount, Reconfiguration: ph.describeReconfiguration(p), Copy: ph.describeCopy(p),
	}
	response.Problem, response.Remedy = ph.explainDamage(p, answers)
	if response.Problem == "" {
		response.Problem, response.Remedy = ph.ExplainHealth(p)
	}
	if lost, _ := ph.findLostRanges(p, answers); len(lost) > 0 ||
		p.Health.State == keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM {
		response.Remedy += ph.describeObsoleteSources(p, "")
	}
	members := listKnownReplicas(p)
	if len(members) == 0 {
		for _, log := range p.AwaitedLogs {
			members = append(members, log.Member)
		}
	}
	for _, m := range members {
		n := ph.nodes.GetNode(m.Node)
		info := &keelsonv1.ReplicaInfo{
			Node: n.GetName(), Zone: n.Zone, Rack: n.Rack, Role: "secondary", State: ph.nodes.DescribeMember(p, m),
			ReplicaId: id.ConfigurationNumber(m.Replica).String(),
		}
		if m == p.Learner {
			info.Role = "learner"
		} else if m.Node == p.Primary && ph.nodes.HasServingPrimary(p) {
			info.Role = "primary"
			response.Primary = info.Node
		}
		if replicaResponse := view.FindAnswer(answers, m).GetResponse(); replicaResponse.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS {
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

// ExplainHealth says why p is not healthy and what restores it.
func (ph *PartitionHandler) ExplainHealth(p *view.Partition) (problem, remedy string) {
	const forceRecover = "`keelson partition force-recover` restarts it from the survivors and may lose " +
		"acknowledged writes"
	switch {
	case len(p.Voters) == 0 && !p.Table.IsDiscovered:
		return "The partition is not placed yet.", fmt.Sprintf("It is placed once %d nodes are up.",
			p.Table.Info.ReplicaCount)
	case len(p.Voters) == 0 && ph.lists.IsRebuildWaiting():
		return "The manager rebuild waits for nodes.", "`keelson status` names them."
	case len(ph.lists.ListAbandonedResponses(p)) > 0:
		return "The manager was rebuilt and has not found a quorum of the partition's latest configuration. " +
				"Some replicas that answer were abandoned by a forced recovery, and lack every write since.",
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
	case len(p.Voters) == 0:
		return "The manager was rebuilt and has not found a quorum of the partition's latest configuration.",
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
	case !p.HasQuorum(ph.nodes.IsReachable):
		voters := p.Voters
		if state.HasMajority(voters, ph.nodes.IsReachable) {
			voters = p.PendingVoters
		}
		missingCount := quorum.CountMajority(len(voters)) - state.CountMembers(voters, ph.nodes.IsReachable)
		problem = fmt.Sprintf("A quorum needs %d of %d voters: %s.", quorum.CountMajority(len(voters)), len(voters),
			ph.nodes.DescribeVoters(p))
		down := slices.DeleteFunc(slices.Clone(voters),
			func(m state.Member) bool { return ph.nodes.IsReachable(m) || ph.nodes.IsLost(m) })
		if len(down) < missingCount {
			if absent := ph.describeAbsentStores(p); absent != "" {
				return problem, absent + "If too many of its stores are lost for good, " + forceRecover + "."
			}
			return problem, "Too many of its stores are lost for a quorum to return; " + forceRecover + "."
		}
		return problem, fmt.Sprintf("Start %d of these nodes with their disks: %s. If they are gone for good, %s.",
			missingCount, strings.Join(ph.nodes.ListNames(down), ", "), forceRecover)
	case !p.HasQuorum(func(m state.Member) bool { return ph.nodes.CanVote(p, m) }):
		return fmt.Sprintf("A quarantined or missing replica counts in no quorum, and too few other voters are up: %s.",
				ph.nodes.DescribeVoters(p)),
			"Start the nodes that are down. If they are gone for good, " + forceRecover + "."
	case promotion.IsAwaitingHolders(p):
		return ph.selector.ExplainDoubt(p)
	case p.Health.IsUnavailable() && p.Task != nil && p.Task.FailureCount > reconfigure.ImmediateRetryCount:
		return fmt.Sprintf("%d recent reconfigurations have failed: %s.", p.Task.FailureCount,
				ph.nodes.DescribeVoters(p)),
			"The manager keeps trying. Check the disks of the voters and the network between them."
	case p.Health.IsUnavailable() && p.Task != nil && p.Task.Attempt != nil && p.Task.Attempt.SealTime != 0 &&
		ph.term.Now >= p.Task.Attempt.SealTime+inspectionTimeout:
		return fmt.Sprintf("A reconfiguration has sealed the partition, and waits for its replicas: %s.", ph.nodes.DescribeVoters(p)),
			"Check the disks of the voters and the network between them."
	case p.Health.IsUnavailable():
		return "A reconfiguration is choosing a primary.", "It completes by itself."
	case p.Health.IsReadOnly:
		return fmt.Sprintf("Writes are refused, because too few voters have space: %s.", ph.nodes.DescribeVoters(p)),
			"Free space on the full nodes, or start or add nodes."
	case !p.Health.IsUnderReplicated:
		return "", ""
	}
	return ph.explainUnderReplication(p)
}

func (ph *PartitionHandler) explainUnderReplication(p *view.Partition) (problem, remedy string) {
	problem = fmt.Sprintf("%d of %d replicas are live: %s.", ph.nodes.CountWorking(p), p.Table.Info.ReplicaCount,
		ph.nodes.DescribeVoters(p))
	if obstacle := ph.repairer.ExplainCopy(p); obstacle != "" {
		problem += " " + strings.ToUpper(obstacle[:1]) + obstacle[1:] + "."
	}
	switch replaced, needsCopy := ph.repairer.FindDeficit(p); {
	case p.HasLearner():
		return problem, fmt.Sprintf("A copy to %s is in progress.", ph.nodes.GetNode(p.Learner.Node).GetName())
	case !needsCopy && slices.ContainsFunc(p.Voters, func(m state.Member) bool { return ph.nodes.IsDisconnected(p, m) }):
		return problem, fmt.Sprintf("Repair the network between the nodes. The replica is replaced after %s.", ph.term.Options.ReplaceDelay)
	case !needsCopy && slices.ContainsFunc(p.Voters, func(m state.Member) bool { return ph.nodes.IsReachable(m) && ph.nodes.GetNode(m.Node).IsFull }):
		return problem, "Free space on the full nodes, or add nodes."
	case !needsCopy && state.CountMembers(p.Voters, ph.nodes.IsReachable) == len(p.Voters):
		return problem, "A voter fell behind the retained log and is copying the data again."
	case !needsCopy:
		return problem, fmt.Sprintf("Start the missing nodes. A replica is replaced after %s, or at once by "+
			"`keelson node remove`.", ph.term.Options.ReplaceDelay)
	case slices.ContainsFunc(ph.nodes.All, func(n *view.Node) bool { return ph.repairer.IsRepairBlockedBy(p, n) }):
		return problem, "A quarantined replica blocks the repair. Add a node, or see `keelson quarantine list` and " +
			"delete it."
	case ph.repairer.ChooseRepairTarget(p, replaced, math.MaxInt) == nil:
		return problem, "Add or start a node, or free space: none can take another replica."
	default:
		return problem, "A copy is queued."
	}
}

func (ph *PartitionHandler) handleMovePrimary(call *Call, request *keelsonv1.MovePrimaryRequest) {
	p := call.requirePartition(request.Table, request.TableId, request.Partition)
	if p == nil {
		return
	}
	n := call.requireNode(request.Node)
	switch {
	case n == nil:
		return
	case !slices.ContainsFunc(p.Voters, func(m state.Member) bool { return m.Node == n.ID && !ph.nodes.IsLost(m) }):
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q is not a voter of partition %s: %s",
			request.Node, p.GetName(), ph.nodes.DescribeVoters(p))
		return
	case !call.calls.prepareMove(call, p):
		return
	}
	deadline := ph.term.Now + scheduler.MoveTimeout
	call.poll = func() {
		switch {
		case p.IsSplit():
			call.refuseSplitPartition(p.Table, p.ID.GetIndex())
		case p.Primary == n.ID && p.PendingNumber == 0 && ph.nodes.HasPrimary(p) && !p.Table.IsDropped:
			ph.work.GetTask(p).PinEnd = ph.term.Now + PinDuration
			ph.work.MarkDirty(p)
			call.respondWithResult(&keelsonv1.MovePrimaryResponse{Number: p.Number.String()})
		case !n.CanLead() || !p.HasQuorum(ph.nodes.IsReachable):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"node %q cannot be the primary of partition %s: %s", request.Node, p.GetName(), ph.nodes.DescribeVoters(p))
		case ph.term.Now >= deadline || p.Table.IsDropped:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"node %q did not catch up with partition %s within %s", request.Node, p.GetName(), scheduler.MoveTimeout)
		case p.PendingNumber == 0 && ph.nodes.HasPrimary(p) && (p.Task == nil || p.Task.MoveTarget == 0):
			ph.balancer.RequestPrimaryMove(p, n.ID)
			p.Task.MoveDeadline = deadline
		}
	}
}

// findObsoleteReplica returns the replica of p that n keeps outside the record, or nil. n may be nil.
func (ph *PartitionHandler) findObsoleteReplica(p *view.Partition, n *view.Node) *state.Member {
	if p.Task == nil || n == nil {
		return nil
	}
	for _, m := range p.Task.ObsoleteReplicas {
		if m.Node == n.ID && ph.nodes.IsReachable(m) && m != p.Task.CancelledLearner && !p.HasMember(m.Node, m.Store) {
			return &m
		}
	}
	return nil
}

// describeObsoleteSources returns a sentence, after a space, that names the nodes with an obsolete replica of p, or "".
func (ph *PartitionHandler) describeObsoleteSources(p *view.Partition, excludedName string) string {
	var names []string
	for _, n := range ph.nodes.All {
		if (ph.findObsoleteReplica(p, n) != nil || findAncestorReplica(p, n) != nil) && n.GetName() != excludedName {
			names = append(names, n.GetName())
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf(" These nodes keep an older, replaced replica, which `keelson partition force-recover "+
		"--source` can use: %s.",
		view.FormatNames(names))
}

// describeAbsentStores tells the operator which directories would return voters of p, or returns "".
func (ph *PartitionHandler) describeAbsentStores(p *view.Partition) string {
	description := ""
	for _, m := range p.ListMembers() {
		if m != p.Learner && ph.nodes.IsLost(m) && ph.nodes.MayReturn(m) {
			description += fmt.Sprintf("Node %s runs on another data directory than the one with store-%016x; if "+
				"that still exists, on a volume that is not mounted or below a mount point, restart the node on it. ",
				ph.nodes.GetNode(m.Node).GetName(), uint64(m.Store))
		}
	}
	return description
}

// describeReconfiguration returns nil if p has none in progress.
func (ph *PartitionHandler) describeReconfiguration(p *view.Partition) *keelsonv1.Reconfiguration {
	if p.Task == nil || p.Task.Attempt == nil {
		return ph.describeSplit(p)
	}
	a := p.Task.Attempt
	step := "propose"
	switch {
	case a.IsReady:
		step = "finalize"
	case a.Primary.Replica != 0:
		step = "promote"
	case len(a.Answers) > 0:
		step = "seal"
	}
	return &keelsonv1.Reconfiguration{
		Table: p.Table.Info.Name, Partition: p.ID.GetIndex(), Number: cmp.Or(p.PendingNumber, p.Number).String(),
		Step: step, Reason: string(a.Reason),
		OldVoters: ph.nodes.ListNames(p.Voters), NewVoters: ph.nodes.ListNames(p.GetNewVoters()),
		ElapsedSeconds: (ph.term.Now - a.StartTime).Seconds(),
	}
}

// describeSplit returns nil if p has none in progress.
func (ph *PartitionHandler) describeSplit(p *view.Partition) *keelsonv1.Reconfiguration {
	if p.Task == nil || p.Task.Split == nil {
		return nil
	}
	step, names := "prepare", ph.nodes.ListNames(p.Voters)
	if p.Task.Split.IsPrepared {
		step = "split"
	}
	return &keelsonv1.Reconfiguration{
		Table: p.Table.Info.Name, Partition: p.ID.GetIndex(), Number: p.Number.String(), Step: step, Reason: string(view.ReasonSplit),
		OldVoters: names, NewVoters: names, ElapsedSeconds: (ph.term.Now - p.Task.Split.StartTime).Seconds(),
	}
}

// describeCopy returns nil if p has no learner.
func (ph *PartitionHandler) describeCopy(p *view.Partition) *keelsonv1.Copy {
	if !p.HasLearner() {
		return nil
	}
	var progress view.CopyProgress
	if p.Task != nil {
		progress = p.Task.Copy
	}
	description := &keelsonv1.Copy{
		Table: p.Table.Info.Name, Partition: p.ID.GetIndex(), Node: ph.nodes.GetNode(p.Learner.Node).GetName(),
		Reason:      "repair",
		CopiedBytes: progress.CopiedBytes, TotalBytes: progress.TotalBytes, SecondsLeft: progress.EstimateSecondsLeft(),
		ElapsedSeconds: (ph.term.Now - max(progress.StartTime, ph.term.LoadTime)).Seconds(),
	}
	if p.IsBalancing {
		description.Reason = "balance"
	}
	if index := slices.IndexFunc(p.Voters, func(m state.Member) bool { return m.Replica == p.Replaced }); index >= 0 {
		description.ReplacedNode = ph.nodes.GetNode(p.Voters[index].Node).GetName()
	}
	return description
}
