package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A forced recovery makes the chosen copies the only voters. An ordinary failover then continues the most advanced log,
// which every read quorum of the record includes, and repairs restore the replica count. Every other copy is
// quarantined.

// recoveryCountBits is the width of a recovery count in a version.
const recoveryCountBits = 16

// recoveryCountsPerGeneration divides the recovery counts among the manager's epochs.
const recoveryCountsPerGeneration = 1 << (recoveryCountBits - id.EpochBits)

// A recovery of a child without a survivor waits up to cloneTimeout for a clone of its parent.
const cloneTimeout, cloneRetryInterval = 3 * time.Second, 100 * time.Millisecond

// RecoveryHandler answers the calls that accept a loss: a forced recovery, and a rebuild without some nodes.
type RecoveryHandler struct {
	term              *view.Term
	work              *view.WorkQueue
	lists             *view.StoreLists
	nodes             *view.NodeSet
	tables            *view.TableSet
	sender            *view.Sender
	reconfigurer      *reconfigure.Reconfigurer
	publisher         *recovery.Publisher
	rebuilder         *recovery.Rebuilder
	calls             *Calls
	partitionHandler  *PartitionHandler
	quarantineHandler *QuarantineHandler
}

func NewRecoveryHandler(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, reconfigurer *reconfigure.Reconfigurer, publisher *recovery.Publisher,
	rebuilder *recovery.Rebuilder, calls *Calls, partitionHandler *PartitionHandler,
	quarantineHandler *QuarantineHandler,
) *RecoveryHandler {
	return &RecoveryHandler{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender,
		reconfigurer: reconfigurer, publisher: publisher, rebuilder: rebuilder, calls: calls,
		partitionHandler: partitionHandler, quarantineHandler: quarantineHandler,
	}
}

func (rh *RecoveryHandler) handleForceRecover(call *Call, request *keelsonv1.ForceRecoverRequest) {
	p := call.requirePartition(request.Table, request.TableId, request.Partition)
	switch {
	case p == nil:
	case rh.term.IsRebuildStarting():
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	case p.Table.Info.Settings.GetRestoring():
		// The restore would not notice a loss of rows after its last pass.
		call.refuseDuringRestore(p)
	case rh.isAwaitingInventories(p):
		call.poll = func() {
			call.poll = nil
			rh.handleForceRecover(call, request)
		}
	case request.Source != "" && !request.OnlyIfNeeded &&
		rh.partitionHandler.findObsoleteReplica(p, rh.nodes.FindNode(request.Source)) != nil:
		rh.recoverFromObsoleteReplica(call, p, request)
	case request.Source != "" && !request.OnlyIfNeeded && findAncestorReplica(p, rh.nodes.FindNode(request.Source)) != nil:
		rh.recoverFromAncestor(call, p, request)
	case request.Source == "" || rh.nodes.FindNode(request.Source) != nil:
		if p.Health.IsUnavailable() && p.Sequence <= rh.term.Commands.AppliedSequence {
			rh.reconfigurer.CreateChildReplicas(p)
		}
		rh.calls.inspectReplicas(call, p, func() { rh.recoverFromSurvivors(call, p, request) })
	default:
		rh.quarantineHandler.requireQuarantine(call, request.Source,
			func(entries []QuarantineEntry) { rh.recoverFromQuarantine(call, p, request, entries) })
	}
}

// recoverFromSurvivors recovers from every consistent replica that has answered, or only from that on request.Source.
func (rh *RecoveryHandler) recoverFromSurvivors(call *Call, p *view.Partition, request *keelsonv1.ForceRecoverRequest) {
	canVote := func(m state.Member) bool {
		isAbsent := view.FindAnswer(call.answers, m).GetResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_ABSENT
		// The next SEAL creates an initial member that has neither a replica nor a tombstone.
		_, isCreatable := p.FindCreation(m)
		return rh.nodes.IsReachable(m) &&
			(!isAbsent || isCreatable && view.FindAnswer(call.answers, m).Response.ReplicaId == 0)
	}
	// Voters that reach the manager but not each other have a quorum and never get a primary.
	// Neither do voters whose stores have all lost their data.
	isStuck := (request.Source != "" || !hasConsistentAnswer(call.answers)) && p.Health.IsUnavailable() &&
		p.Task != nil && p.Task.FailureCount > 0
	if p.HasQuorum(canVote) && !isStuck || len(p.Voters) == 0 && !p.Table.IsDiscovered {
		if request.OnlyIfNeeded {
			call.respondWithResult(&keelsonv1.ForceRecoverResponse{Unneeded: true})
		} else {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"partition %s has not lost its quorum, so it recovers by itself", p.GetName())
		}
		return
	}
	if request.Source == "" && rh.nodes.IsAwaiting(call.answers) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"a replica of partition %s is up but did not answer within %s; repeat the call, or name a source", p.GetName(), inspectionTimeout)
		return
	}
	selected := slices.DeleteFunc(slices.Clone(call.answers), func(s view.Answer) bool {
		isSelected := request.Source == "" || rh.nodes.GetNode(s.Node) == rh.nodes.FindNode(request.Source)
		return !isSelected || s.Response.GetType() != wire.ResponseType_RESPONSE_TYPE_STATUS
	})
	survivors := slices.DeleteFunc(slices.Clone(selected), func(s view.Answer) bool { return !s.Response.Consistent })
	slices.SortStableFunc(survivors, func(a, b view.Answer) int { return view.CompareLogs(b.Response, a.Response) })
	if len(p.Voters) == 0 && len(survivors) > 0 {
		// After a rebuild the replicas can belong to several histories. Those of the others would only be quarantined.
		recoveryCount := survivors[0].Response.Configuration.GetRecoveryCount()
		survivors = slices.DeleteFunc(survivors,
			func(s view.Answer) bool { return s.Response.Configuration.GetRecoveryCount() != recoveryCount })
	}
	if request.Source == "" && len(survivors) > 0 {
		survivors = prependLongestLog(survivors, call.answers)
	}
	survivors = preferRowsBeforeGap(survivors, selected)
	if len(survivors) == 0 && slices.ContainsFunc(call.answers, func(s view.Answer) bool { return mayStillClone(p, s) }) &&
		rh.term.Now < call.startTime+cloneTimeout {
		call.poll = func() {
			if rh.term.Now >= call.inspectionTime+cloneRetryInterval {
				call.poll, call.answers = nil, nil
				rh.handleForceRecover(call, request)
			}
		}
		return
	}
	if request.Source != "" && len(survivors) == 0 {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"node %q has not reported a consistent replica of partition %s", request.Source, p.GetName())
		return
	}
	rh.recoverPartition(call, p, request, survivors[:min(len(survivors), int(id.MaxInitialReplica))])
}

// mayStillClone reports whether the replica of s is incomplete or absent, although its node has the parent of p.
func mayStillClone(p *view.Partition, s view.Answer) bool {
	index, hasParent := p.Table.Leaves.GetLayout().GetParent(p.ID.GetIndex())
	parent := p.Table.Parents[index]
	return hasParent && parent != nil && s.Response != nil && !s.Response.Tombstone && s.Response.Quarantine == nil &&
		slices.ContainsFunc(parent.Replicas, func(replica view.ParentReplica) bool { return replica.Node == s.Node })
}

// prependLongestLog adds the incomplete replica with the most advanced log that continues that of survivors[0], if
// there is one. The new primary fetches its entries, which may be acknowledged, and then completes its copy.
func prependLongestLog(survivors, answers []view.Answer) []view.Answer {
	first, best := survivors[0].Response, survivors[0]
	for _, s := range answers {
		if r := s.Response; isIncompleteCopy(r) && view.CompareLogs(r, best.Response) > 0 && hasBaseEntry(first, r) &&
			r.Configuration.GetRecoveryCount() == first.Configuration.GetRecoveryCount() {
			best = s
		}
	}
	if best.Response == first {
		return survivors
	}
	return slices.Insert(survivors, 0, best)
}

// hasBaseEntry reports whether the log of target certainly has the base entry of source. The indexes alone do not show
// that, because target may end with entries that a failover has replaced.
func hasBaseEntry(target, source *wire.ReplicaResponse) bool {
	return source.BaseIndex <= target.LastIndex && (source.BaseNumber == target.LastNumber || source.LastNumber == target.LastNumber)
}

// isIncompleteCopy accepts nil.
func isIncompleteCopy(response *wire.ReplicaResponse) bool {
	return response.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS && !response.Consistent && response.Quarantine == nil
}

// preferRowsBeforeGap returns survivors, the most advanced first, unless one of answers has later rows before a gap. It
// then returns that replica alone, with the log that it will have as the sole voter.
func preferRowsBeforeGap(survivors, answers []view.Answer) []view.Answer {
	for _, s := range answers {
		if s.Response.IntactIndex == 0 {
			continue
		}
		if len(survivors) > 0 {
			best := survivors[0].Response
			if cmp.Or(cmp.Compare(s.Response.Configuration.GetRecoveryCount(), best.Configuration.GetRecoveryCount()),
				cmp.Compare(s.Response.IntactIndex, best.LastIndex)) <= 0 {
				continue
			}
		}
		s.Response = proto.CloneOf(s.Response)
		s.Response.LastIndex = s.Response.IntactIndex
		survivors = []view.Answer{s}
	}
	return survivors
}

// recoverFromObsoleteReplica recovers from a replaced voter, if the partition is unavailable or has lost a key range.
func (rh *RecoveryHandler) recoverFromObsoleteReplica(
	call *Call, p *view.Partition, request *keelsonv1.ForceRecoverRequest,
) {
	obsolete := *rh.partitionHandler.findObsoleteReplica(p, rh.nodes.FindNode(request.Source))
	call.answers = []view.Answer{{Member: obsolete}}
	rh.sender.InspectReplica(p, obsolete)
	rh.calls.inspectReplicas(call, p, func() {
		response := call.answers[0].Response
		switch {
		case !rh.requireLoss(call, p, call.answers[1:]):
		case response.GetType() != wire.ResponseType_RESPONSE_TYPE_STATUS || !response.Consistent:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the replaced replica of partition %s on node %q is incomplete or did not answer", p.GetName(), request.Source)
		default:
			rh.recoverPartition(call, p, request, call.answers[:1])
		}
	})
}

// requireLoss refuses call unless answers show that p needs an older replica.
func (rh *RecoveryHandler) requireLoss(call *Call, p *view.Partition, answers []view.Answer) (hasLoss bool) {
	lost, _ := rh.partitionHandler.findLostRanges(p, answers)
	hasLoss = len(lost) > 0 || !p.HasQuorum(func(m state.Member) bool { return rh.nodes.CanVote(p, m) }) ||
		rh.partitionHandler.isBlockedByRebuilds(p, answers)
	if !hasLoss {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has lost neither its quorum nor a key range", p.GetName())
	}
	return hasLoss
}

// canRecoverFrom reports whether entry is a complete copy of p or of an ancestor.
func canRecoverFrom(p *view.Partition, entry QuarantineEntry) bool {
	held := id.Partition(entry.replica.GetPartition())
	return entry.Consistent && (held == p.ID ||
		held.GetTable() == p.ID.GetTable() && p.Table.Leaves.GetLayout().IsAncestor(held.GetIndex(), p.ID.GetIndex()))
}

// recoverFromQuarantine recovers from a quarantined replica. A copy in a quarantined store, or of an ancestor, first
// becomes one.
func (rh *RecoveryHandler) recoverFromQuarantine(
	call *Call, p *view.Partition, request *keelsonv1.ForceRecoverRequest, entries []QuarantineEntry,
) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry QuarantineEntry) bool { return !canRecoverFrom(p, entry) })
	if len(entries) == 0 || p.IsRemoved() {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%q holds no complete copy of partition %s",
			request.Source, p.GetName())
		return
	}
	// A store can have the partition and its ancestors. The deepest has the highest ID and the latest data.
	entry := slices.MaxFunc(entries, func(a, b QuarantineEntry) int { return cmp.Compare(a.replica.Partition, b.replica.Partition) })
	if entry.needsMigration {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%q has an earlier format; %s", entry.Id, migrationAdvice)
		return
	}
	n := entry.holder
	source := view.Answer{Member: state.Member{Node: n.ID, Store: n.Condition.Store, Replica: id.Replica(entry.replica.ReplicaId)}, Response: entry.replica}
	if entry.Kind == kindStore || id.Partition(entry.replica.Partition) != p.ID {
		source.Response = rh.importReplica(call, p, entry, request.Confirm)
		if source.Response == nil {
			return
		}
	}
	rh.recoverPartition(call, p, request, []view.Answer{source})
}

// importReplica returns the quarantined replica that the node has read from the store of entry. Until there is one, it
// answers a confirmed call and returns nil, and returns the store's own report for a dry run.
func (rh *RecoveryHandler) importReplica(
	call *Call, p *view.Partition, entry QuarantineEntry, isConfirmed bool,
) *wire.ReplicaResponse {
	n := entry.holder
	existing := n.ListQuarantinedReplicas()[p.ID]
	isImport := existing.GetQuarantine().GetReason() == wire.QuarantineReason_QUARANTINE_REASON_IMPORTED &&
		existing.ReplicaId == entry.replica.ReplicaId &&
		(view.CompareLogs(existing, entry.replica) <= 0 || existing.LastIndex == entry.replica.RecoverableIndex)
	isOnNode := func(m state.Member) bool { return m.Node == n.ID && n.HoldsStore(m.Store) }
	switch {
	case isImport && existing.Consistent:
		return existing
	case !isConfirmed:
		planned := proto.CloneOf(entry.replica)
		planned.LastIndex = entry.LastIndex
		return planned
	case !isImport && (existing != nil || slices.ContainsFunc(p.ListMembers(), isOnNode)):
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"node %q holds another copy of partition %s, and has room for one only; "+
				"drain the node, or delete that copy if it is quarantined", entry.Node, p.GetName())
	default:
		command := &wire.ReplicaCommand{
			Type: wire.CommandType_COMMAND_TYPE_IMPORT, Partition: uint64(p.ID), ReplicaId: entry.replica.ReplicaId,
			Source: &wire.Member{StoreId: uint64(cmp.Or(entry.store, n.Condition.Store))},
		}
		if id.Partition(entry.replica.Partition) != p.ID {
			command.Ancestor = entry.replica.Partition
		}
		rh.sender.QueueCommand(n, command)
		// An inventory shows the result, also if the replica turns out to be unreadable.
		n.Inventory.NextTime = min(n.Inventory.NextTime, rh.term.Now+scheduler.PollInterval)
		// The answer is not recorded, since a repeated call is to get another.
		body, err := (&keelsonv1.ForceRecoverResponse{SurvivingNodes: []string{entry.Node}, LastIndex: entry.LastIndex, Importing: true}).MarshalVT()
		if err != nil {
			panic("encode admin response: " + err.Error())
		}
		call.finishCall(&wire.Response{Body: body})
	}
	return nil
}

// findFirstRecoveryCount returns the start of this generation's block of counts. That is above the counts of the earlier
// generations, which the survivors may not have seen. A count plus the table's version epoch must leave bit 63 of a version
// clear, so the generations beyond that share the last block.
func (rh *RecoveryHandler) findFirstRecoveryCount(p *view.Partition) (firstCount uint32, isLastBlock bool) {
	lastBlock := (1<<(recoveryCountBits-1)-p.Table.Info.Settings.GetOrigin().GetVersionEpoch())/recoveryCountsPerGeneration - 1
	block := min(uint32(rh.term.GetGeneration()>>id.NonceBits), lastBlock)
	return block * recoveryCountsPerGeneration, block == lastBlock
}

// recoverPartition describes the recovery from survivors, the most advanced first, and starts it if request confirms
// it.
func (rh *RecoveryHandler) recoverPartition(
	call *Call, p *view.Partition, request *keelsonv1.ForceRecoverRequest, survivors []view.Answer,
) {
	firstCount, isLastBlock := rh.findFirstRecoveryCount(p)
	next := state.PartitionRecord{Counter: p.Counter, Number: p.Number, Change: state.NoChange}
	next.RecoveryCount = max(firstCount, p.RecoveryCount, rh.lists.FindLatestHistory(p).RecoveryCount, rh.lists.GetInheritedRecoveryCount(p))
	response := &keelsonv1.ForceRecoverResponse{Started: request.Confirm, TableId: p.Table.DescribeTable().Id}
	for _, s := range survivors {
		next.Voters = append(next.Voters, s.Member)
		next.RecoveryCount = max(next.RecoveryCount, s.Response.Configuration.GetRecoveryCount(),
			s.Response.Quarantine.GetRecoveryCount())
		response.LastIndex = max(response.LastIndex, s.Response.LastIndex)
	}
	next.RecoveryCount++
	if isExhausted := next.RecoveryCount >= firstCount+recoveryCountsPerGeneration; isExhausted && isLastBlock {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"partition %s has no versions left for another forced recovery; restore its table from a backup", p.GetName())
		return
	} else if isExhausted {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"partition %s has had %d forced recoveries since the last manager rebuild, and another could repeat its versions; "+
				"stop all manager members, start them with empty data directories, and run `keelson manager rebuild` first",
			p.GetName(), recoveryCountsPerGeneration-1)
		return
	}
	abandoned := slices.DeleteFunc(slices.Clone(listKnownReplicas(p)),
		func(m state.Member) bool { return slices.Contains(next.Voters, m) })
	response.SurvivingNodes = rh.nodes.ListNames(next.Voters)
	rh.nameAbandonedNodes(p, response, abandoned, call.answers, survivors)
	rh.addWarnings(p, request, response, survivors)
	if expected := request.ExpectedPlan; expected != nil && !matchesPlan(response, expected) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"the recovery of partition %s has changed since it was planned, and has not started: the plan had %s, "+
				"and now it has %s",
			p.GetName(), summarizePlan(expected), summarizePlan(response))
		return
	}
	if request.Confirm && next.Voters == nil {
		target := rh.chooseEmptyTarget(p)
		if !request.AllowEmpty || target == nil {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"partition %s has no surviving replica; recovering it as an empty "+
					"partition needs allow_empty and a node that is up.%s", p.GetName(), rh.describeOtherSources(p,
					request))
			return
		}
		next.Voters = []state.Member{{Node: target.ID, Store: rh.nodes.GetNode(target.ID).Condition.Store, Replica: 1}}
	}
	if request.Confirm {
		rh.term.Options.Logger.Warn("forced recovery", "partition", p.GetName(), "voters",
			rh.nodes.ListNames(next.Voters), "recovery_count", next.RecoveryCount)
		rh.tables.FailSubscriptions(p.Table, p.Table.Info)
		rh.work.GetTask(p).FailureCount = 0
		p.Task.FailedPrimaries = nil
		next.EditChange().IsRestartingEmpty = len(survivors) == 0
		requireMostAdvancedSurvivor(&next, survivors)
		rh.reconfigurer.ProposeRecord(p, next,
			&view.Attempt{Reason: view.ReasonRecover, Preferred: next.Voters[0].Node})
		for _, m := range abandoned {
			rh.reconfigurer.AbandonReplica(p, m)
		}
		rh.respondAfterAbandonment(call, p, response, call.recordResult(response))
		return
	}
	call.respondWithResult(response)
}

// addWarnings says in response what the recovery from survivors can lose.
func (rh *RecoveryHandler) addWarnings(
	p *view.Partition, request *keelsonv1.ForceRecoverRequest, response *keelsonv1.ForceRecoverResponse,
	survivors []view.Answer,
) {
	response.Warning = rh.describeLoss(p, request, response)
	if len(response.IncompleteNodes) > 0 {
		response.Warning += fmt.Sprintf(" These nodes have later log entries, but an incomplete copy whose source is gone: %s.",
			view.FormatNames(response.IncompleteNodes))
	}
	if names := rh.listUnreportedHolders(p, response); len(names) > 0 {
		response.AbandonedNodes = append(response.AbandonedNodes, names...)
		response.Warning += fmt.Sprintf(" The rebuilt manager has no report from a disk of these nodes, which may "+
			"hold the latest replica: %s.",
			view.FormatNames(names))
	}
	if len(p.Voters) == 0 && len(survivors) > 0 &&
		survivors[0].Response.Configuration.GetRecoveryCount() != rh.lists.FindLatestHistory(p).RecoveryCount {
		response.Warning = "An earlier forced recovery has abandoned these survivors, so every write since then is " +
			"lost. " + response.Warning
	}
	if lost, _ := rh.partitionHandler.findLostRanges(p, survivors); len(lost) > 0 {
		response.Warning = fmt.Sprintf("%d key ranges are damaged on every survivor, and calls for them will fail. ",
			len(lost)) + response.Warning
		response.LostRanges = formatRanges(lost)
		response.LostRangesDigest = computeRangesDigest(response.LostRanges)
	}
}

// nameAbandonedNodes lists in plan the nodes of those abandoned replicas that may hold writes which survivors lack.
func (rh *RecoveryHandler) nameAbandonedNodes(
	p *view.Partition, plan *keelsonv1.ForceRecoverResponse, abandoned []state.Member, answers, survivors []view.Answer,
) {
	for _, m := range abandoned {
		switch answer, name := view.FindAnswer(answers, m), rh.nodes.GetNode(m.Node).GetName(); {
		case isDispensableCopy(p, answer, survivors):
		case isIncompleteCopy(answer.GetResponse()):
			plan.IncompleteNodes = append(plan.IncompleteNodes, name)
		default:
			plan.AbandonedNodes = append(plan.AbandonedNodes, name)
		}
	}
}

// isDispensableCopy reports whether s, which may be nil, has answered that its copy is incomplete, and has nothing that
// a recovery from survivors could use. Without a survivor, a learner has no source with which to finish.
func isDispensableCopy(p *view.Partition, s *view.Answer, survivors []view.Answer) bool {
	response := s.GetResponse()
	switch {
	case response == nil || response.Consistent || response.Quarantine != nil:
		return false
	case len(survivors) == 0:
		return !slices.Contains(p.Voters, s.Member)
	default:
		return view.CompareLogs(response, survivors[0].Response) <= 0
	}
}

// requireMostAdvancedSurvivor makes next a joint change from survivors[0] to all survivors, if those that are behind it
// would be a quorum. Any Leader then needs its log for a promotion.
func requireMostAdvancedSurvivor(next *state.PartitionRecord, survivors []view.Answer) {
	isBehind := func(m state.Member) bool {
		return view.CompareLogs(view.FindAnswer(survivors, m).Response, survivors[0].Response) < 0
	}
	if len(survivors) > 0 && state.HasMajority(next.Voters, isBehind) {
		c := next.EditChange()
		c.IsJoint = true
		c.PendingVoters = next.Voters
		next.Voters = []state.Member{survivors[0].Member}
	}
}

// matchesPlan reports whether actual keeps and abandons the copies of expected. A survivor's log may have grown.
func matchesPlan(actual, expected *keelsonv1.ForceRecoverResponse) bool {
	hasSameNames := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	return actual.TableId == expected.TableId && actual.LastIndex >= expected.LastIndex &&
		hasSameNames(actual.SurvivingNodes, expected.SurvivingNodes) &&
		hasSameNames(actual.IncompleteNodes, expected.IncompleteNodes) &&
		hasSameNames(actual.AbandonedNodes, expected.AbandonedNodes) &&
		matchesRanges(actual.LostRanges, expected.LostRanges, expected.LostRangesDigest)
}

func summarizePlan(plan *keelsonv1.ForceRecoverResponse) string {
	return fmt.Sprintf("%.500s",
		fmt.Sprintf("survivors %q with last index %d, abandoned nodes %q, the digest %.8q of the lost ranges, and table ID %q",
			plan.SurvivingNodes, plan.LastIndex, plan.AbandonedNodes, cmp.Or(plan.LostRangesDigest, computeRangesDigest(plan.LostRanges)), plan.TableId))
}

func (rh *RecoveryHandler) describeLoss(
	p *view.Partition, request *keelsonv1.ForceRecoverRequest, recovery *keelsonv1.ForceRecoverResponse,
) string {
	if len(recovery.SurvivingNodes) == 0 {
		return "No consistent replica survives. The partition restarts empty, without its items and workflows." + rh.describeOtherSources(p, request)
	}
	return fmt.Sprintf("Writes that reached none of the surviving replicas are lost, even if they were "+
		"acknowledged; the survivors end at "+
		"log index %d. Workflow steps in those writes can run again. The abandoned replicas are quarantined once "+
		"the manager reaches them; "+
		"until then a quorum of them can still answer clients, so stop their nodes if they are only cut off.%s",
		recovery.LastIndex, rh.describeOtherSources(p, request))
}

// describeOtherSources returns sentences, after a space, that name the quarantined and obsolete copies of p, or "".
func (rh *RecoveryHandler) describeOtherSources(p *view.Partition, request *keelsonv1.ForceRecoverRequest) string {
	var sources []string
	for _, n := range rh.nodes.All {
		for _, entry := range rh.quarantineHandler.ListQuarantineEntries(n) {
			if canRecoverFrom(p, entry) && entry.Id != request.Source {
				sources = append(sources, fmt.Sprintf("%s (last index %d)", entry.Id, entry.LastIndex))
			}
		}
	}
	obsolete := rh.partitionHandler.describeObsoleteSources(p, request.Source)
	if len(sources) == 0 {
		return obsolete
	}
	slices.SortFunc(sources, cmp.Compare)
	return fmt.Sprintf(" Quarantined copies that can be the source instead: %q.", sources) + obsolete
}

// chooseEmptyTarget returns a random node that has no known replica of p.
func (rh *RecoveryHandler) chooseEmptyTarget(p *view.Partition) *placement.Node {
	known := listKnownReplicas(p)
	candidates := slices.DeleteFunc(slices.Clone(rh.nodes.Loads), func(n *placement.Node) bool {
		return !n.Eligible || rh.nodes.GetNode(n.ID).HasQuarantinedReplica(p) ||
			p.Task != nil && state.ContainsNode(p.Task.ObsoleteReplicas, n.ID) ||
			slices.ContainsFunc(known, func(m state.Member) bool { return m.Node == n.ID && !rh.nodes.IsLost(m) })
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rh.term.Random.IntN(len(candidates))]
}
