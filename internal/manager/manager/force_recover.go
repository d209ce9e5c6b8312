package manager

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A forced recovery makes the chosen copies the only voters. An ordinary failover then continues the most advanced log,
// which every read quorum of the record includes, and repairs restore the replica count. Every other copy is quarantined.

// recoveryCountBits is the width of a recovery count in a version.
const recoveryCountBits = 16

func (l *Leader) handleForceRecover(call *adminCall, request *keelsonv1.ForceRecoverRequest) {
	p := call.requirePartition(request.Table, request.Partition)
	switch {
	case p == nil:
	case l.isRebuildStarting():
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	case p.table.info.Settings.GetRestoring():
		// The restore would not notice a loss of rows after its last pass.
		call.refuseDuringRestore(p)
	case l.isAwaitingInventories(p):
		call.poll = func() {
			call.poll = nil
			l.handleForceRecover(call, request)
		}
	case request.Source != "" && !request.OnlyIfNeeded && l.findObsoleteReplica(p, l.findNode(request.Source)) != nil:
		l.recoverFromObsoleteReplica(call, p, request)
	case request.Source == "" || l.findNode(request.Source) != nil:
		l.inspectReplicas(call, p, func() { l.recoverFromSurvivors(call, p, request) })
	default:
		l.requireQuarantine(call, request.Source, func(entries []quarantineEntry) { l.recoverFromQuarantine(call, p, request, entries) })
	}
}

// recoverFromSurvivors recovers from every consistent replica that has answered, or only from that on request.Source.
func (l *Leader) recoverFromSurvivors(call *adminCall, p *partitionState, request *keelsonv1.ForceRecoverRequest) {
	canVote := func(m replicaMember) bool {
		isAbsent := findSlot(call.answers, m).getResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_ABSENT
		// The next SEAL creates an initial member that has neither a replica nor a tombstone.
		return l.isReachable(m) && (!isAbsent || m.replica.IsInitial() && findSlot(call.answers, m).response.ReplicaId == 0)
	}
	// Voters that reach the manager but not each other have a quorum and never get a primary.
	// Neither do voters whose stores have all lost their data.
	isStuck := (request.Source != "" || !hasConsistentAnswer(call.answers)) && p.health.isUnavailable() && p.task != nil && p.task.failureCount > 0
	if p.hasQuorum(canVote) && !isStuck || len(p.voters) == 0 && !p.table.isDiscovered {
		if request.OnlyIfNeeded {
			call.respondWithResult(&keelsonv1.ForceRecoverResponse{Unneeded: true})
		} else {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has not lost its quorum, so it recovers by itself", p.getName())
		}
		return
	}
	if request.Source == "" && l.isAwaiting(call.answers) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"a replica of partition %s is up but did not answer within %s; repeat the call, or name a source", p.getName(), inspectionTimeout)
		return
	}
	survivors := slices.DeleteFunc(slices.Clone(call.answers), func(s slot) bool {
		isSelected := request.Source == "" || l.getNode(s.node) == l.findNode(request.Source)
		return !isSelected || s.response.GetType() != wire.ResponseType_RESPONSE_TYPE_STATUS || !s.response.Consistent
	})
	if request.Source != "" && len(survivors) == 0 {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q has not reported a consistent replica of partition %s", request.Source, p.getName())
		return
	}
	slices.SortStableFunc(survivors, func(a, b slot) int { return compareLogs(b.response, a.response) })
	if len(p.voters) == 0 && len(survivors) > 0 {
		// After a rebuild the replicas can belong to several histories. Those of the others would only be quarantined.
		recoveryCount := survivors[0].response.Configuration.GetRecoveryCount()
		survivors = slices.DeleteFunc(survivors, func(s slot) bool { return s.response.Configuration.GetRecoveryCount() != recoveryCount })
	}
	l.recoverPartition(call, p, request, survivors[:min(len(survivors), int(id.MaxInitialReplica))])
}

// findObsoleteReplica returns the replica of p that n keeps outside the record, or nil. n may be nil.
func (l *Leader) findObsoleteReplica(p *partitionState, n *node) *replicaMember {
	if p.task == nil || n == nil {
		return nil
	}
	for _, m := range p.task.obsoleteReplicas {
		if m.node == n.ID && l.isReachable(m) && m != p.task.cancelledLearner && !p.hasMember(m.node, m.store) {
			return &m
		}
	}
	return nil
}

// recoverFromObsoleteReplica recovers from a replaced voter, if the partition is unavailable or has lost a key range.
func (l *Leader) recoverFromObsoleteReplica(call *adminCall, p *partitionState, request *keelsonv1.ForceRecoverRequest) {
	obsolete := *l.findObsoleteReplica(p, l.findNode(request.Source))
	call.answers = []slot{{replicaMember: obsolete}}
	l.inspectReplica(p, obsolete)
	l.inspectReplicas(call, p, func() {
		response := call.answers[0].response
		switch lost, _ := l.findLostRanges(p, call.answers[1:]); {
		case len(lost) == 0 && p.hasQuorum(func(m replicaMember) bool { return l.canVote(p, m) }) && !l.isBlockedByRebuilds(p, call.answers[1:]):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has lost neither its quorum nor a key range", p.getName())
		case response.GetType() != wire.ResponseType_RESPONSE_TYPE_STATUS || !response.Consistent:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the replaced replica of partition %s on node %q is incomplete or did not answer", p.getName(), request.Source)
		default:
			l.recoverPartition(call, p, request, call.answers[:1])
		}
	})
}

// describeObsoleteSources returns a sentence, after a space, that names the nodes with an obsolete replica of p, or "".
func (l *Leader) describeObsoleteSources(p *partitionState, excludedName string) string {
	var names []string
	for _, n := range l.nodes {
		if l.findObsoleteReplica(p, n) != nil && n.getName() != excludedName {
			names = append(names, n.getName())
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf(" These nodes keep an older, replaced replica, which `keelson partition force-recover --source` can use: %s.",
		formatNames(names))
}

// recoverFromQuarantine recovers from a quarantined replica. The copy in a quarantined store first becomes one.
func (l *Leader) recoverFromQuarantine(call *adminCall, p *partitionState, request *keelsonv1.ForceRecoverRequest, entries []quarantineEntry) {
	index := slices.IndexFunc(entries, func(entry quarantineEntry) bool { return id.Partition(entry.replica.GetPartition()) == p.id })
	if index < 0 || !entries[index].Consistent || p.table.isDropped {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%q holds no complete copy of partition %s", request.Source, p.getName())
		return
	}
	entry := entries[index]
	n := entry.node
	source := slot{replicaMember: replicaMember{n.ID, n.condition.store, id.Replica(entry.replica.ReplicaId)}, response: entry.replica}
	if entry.Kind == kindStore {
		source.response = l.importReplica(call, p, entry, request.Confirm)
		if source.response == nil {
			return
		}
	}
	l.recoverPartition(call, p, request, []slot{source})
}

// importReplica returns the quarantined replica that the node has read from the store of entry. Until there is one, it
// answers a confirmed call and returns nil, and returns the store's own report for a dry run.
func (l *Leader) importReplica(call *adminCall, p *partitionState, entry quarantineEntry, isConfirmed bool) *wire.ReplicaResponse {
	n := entry.node
	existing := n.listQuarantinedReplicas()[p.id]
	isImport := existing.GetQuarantine().GetReason() == wire.QuarantineReason_QUARANTINE_REASON_IMPORTED &&
		existing.ReplicaId == entry.replica.ReplicaId && (compareLogs(existing, entry.replica) <= 0 || existing.LastIndex == entry.replica.RecoverableIndex)
	isOnNode := func(m replicaMember) bool { return m.node == n.ID && n.holdsStore(m.store) }
	switch {
	case isImport && existing.Consistent:
		return existing
	case !isConfirmed:
		planned := proto.CloneOf(entry.replica)
		planned.LastIndex = entry.LastIndex
		return planned
	case !isImport && (existing != nil || slices.ContainsFunc(p.listMembers(), isOnNode)):
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q holds another copy of partition %s, and has room for one only; "+
			"drain the node, or delete that copy if it is quarantined", entry.Node, p.getName())
	default:
		l.queueCommand(n, &wire.ReplicaCommand{
			Type: wire.CommandType_COMMAND_TYPE_IMPORT, Partition: uint64(p.id), ReplicaId: entry.replica.ReplicaId,
			Source: &wire.Member{StoreId: uint64(entry.store)},
		})
		// An inventory shows the result, also if the replica turns out to be unreadable.
		n.inventory.nextTime = min(n.inventory.nextTime, l.now+pollInterval)
		// The answer is not recorded, since a repeated call is to get another.
		body, err := (&keelsonv1.ForceRecoverResponse{SurvivingNodes: []string{entry.Node}, LastIndex: entry.LastIndex, Importing: true}).MarshalVT()
		if err != nil {
			panic("encode admin response: " + err.Error())
		}
		call.finishCall(&wire.Response{Body: body})
	}
	return nil
}

// recoverPartition describes the recovery from survivors, the most advanced first, and starts it if request confirms it.
func (l *Leader) recoverPartition(call *adminCall, p *partitionState, request *keelsonv1.ForceRecoverRequest, survivors []slot) {
	// Each generation starts above the counts of the earlier ones, which the survivors may not have seen.
	firstCount := uint32(l.getGeneration()>>id.NonceBits) << (recoveryCountBits - id.EpochBits)
	next := partitionRecord{counter: p.counter, number: p.number, recoveryCount: max(p.recoveryCount, firstCount), change: noChange}
	response := &keelsonv1.ForceRecoverResponse{Started: request.Confirm, TableId: p.table.describeTable().Id}
	for _, s := range survivors {
		next.voters = append(next.voters, s.replicaMember)
		next.recoveryCount = max(next.recoveryCount, s.response.Configuration.GetRecoveryCount(), s.response.Quarantine.GetRecoveryCount())
		response.LastIndex = max(response.LastIndex, s.response.LastIndex)
	}
	next.recoveryCount++
	abandoned := slices.DeleteFunc(slices.Clone(p.listKnownReplicas()), func(m replicaMember) bool { return slices.Contains(next.voters, m) })
	response.SurvivingNodes = l.listNames(next.voters)
	response.AbandonedNodes = l.listNames(slices.DeleteFunc(slices.Clone(abandoned), func(m replicaMember) bool {
		return p.isDispensableCopy(findSlot(call.answers, m), survivors)
	}))
	response.Warning = l.describeLoss(p, request, response)
	if names := l.listUnreportedHolders(p, response); len(names) > 0 {
		response.AbandonedNodes = append(response.AbandonedNodes, names...)
		response.Warning += fmt.Sprintf(" The rebuilt manager has no report from a disk of these nodes, which may hold the latest replica: %s.",
			formatNames(names))
	}
	if len(p.voters) == 0 && len(survivors) > 0 && survivors[0].response.Configuration.GetRecoveryCount() != l.findLatestHistory(p).RecoveryCount {
		response.Warning = "An earlier forced recovery has abandoned these survivors, so every write since then is lost. " + response.Warning
	}
	if lost, _ := l.findLostRanges(p, survivors); len(lost) > 0 {
		response.Warning = fmt.Sprintf("%d key ranges are damaged on every survivor, and calls for them will fail. ", len(lost)) + response.Warning
		response.LostRanges = formatRanges(lost)
	}
	if expected := request.ExpectedPlan; expected != nil && !matchesPlan(response, expected) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"the recovery of partition %s has changed since it was planned, and has not started: the plan had %s, and now it has %s",
			p.getName(), summarizePlan(expected), summarizePlan(response))
		return
	}
	if request.Confirm && next.voters == nil {
		target := l.chooseEmptyTarget(p)
		if !request.AllowEmpty || target == nil {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s has no surviving replica; recovering it as an empty "+
				"partition needs allow_empty and a node that is up.%s", p.getName(), l.describeOtherSources(p, request))
			return
		}
		next.voters = []replicaMember{{target.ID, l.getNode(target.ID).condition.store, 1}}
	}
	if request.Confirm {
		l.options.Logger.Warn("forced recovery", "partition", p.getName(), "voters", l.listNames(next.voters), "recovery_count", next.recoveryCount)
		l.getTask(p).failureCount = 0
		p.task.failedPrimaries = nil
		next.editChange().isRestartingEmpty = len(survivors) == 0
		requireMostAdvancedSurvivor(&next, survivors)
		l.proposeRecord(p, next, &attempt{reason: reasonRecover, preferred: next.voters[0].node})
		for _, m := range abandoned {
			l.abandonReplica(p, m)
		}
		l.respondAfterAbandonment(call, p, response, call.recordResult(response))
		return
	}
	call.respondWithResult(response)
}

// isDispensableCopy reports whether s, which may be nil, has answered that its copy is incomplete, and has nothing that a
// recovery from survivors could use. Without a survivor, a learner has no source with which to finish.
func (p *partitionState) isDispensableCopy(s *slot, survivors []slot) bool {
	response := s.getResponse()
	switch {
	case response == nil || response.Consistent || response.Quarantine != nil:
		return false
	case len(survivors) == 0:
		return !slices.Contains(p.voters, s.replicaMember)
	default:
		return compareLogs(response, survivors[0].response) <= 0
	}
}

// requireMostAdvancedSurvivor makes next a joint change from survivors[0] to all survivors, if those that are behind it
// would be a quorum. Any Leader then needs its log for a promotion.
func requireMostAdvancedSurvivor(next *partitionRecord, survivors []slot) {
	isBehind := func(m replicaMember) bool {
		return compareLogs(findSlot(survivors, m).response, survivors[0].response) < 0
	}
	if len(survivors) > 0 && hasMajority(next.voters, isBehind) {
		c := next.editChange()
		c.isJoint = true
		c.pendingVoters = next.voters
		next.voters = []replicaMember{survivors[0].replicaMember}
	}
}

// matchesPlan reports whether actual keeps and abandons the copies of expected. A survivor's log may have grown.
func matchesPlan(actual, expected *keelsonv1.ForceRecoverResponse) bool {
	hasSameNames := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	return actual.TableId == expected.TableId && actual.LastIndex >= expected.LastIndex &&
		hasSameNames(actual.SurvivingNodes, expected.SurvivingNodes) &&
		hasSameNames(actual.AbandonedNodes, expected.AbandonedNodes) && slices.Equal(actual.LostRanges, expected.LostRanges)
}

func summarizePlan(plan *keelsonv1.ForceRecoverResponse) string {
	return fmt.Sprintf("%.500s", fmt.Sprintf("survivors %q with last index %d, abandoned nodes %q, %d lost ranges and table ID %q",
		plan.SurvivingNodes, plan.LastIndex, plan.AbandonedNodes, len(plan.LostRanges), plan.TableId))
}

func (l *Leader) describeLoss(p *partitionState, request *keelsonv1.ForceRecoverRequest, recovery *keelsonv1.ForceRecoverResponse) string {
	if len(recovery.SurvivingNodes) == 0 {
		return "No consistent replica survives. The partition restarts empty, without its items and workflows." + l.describeOtherSources(p, request)
	}
	return fmt.Sprintf("Writes that reached none of the surviving replicas are lost, even if they were acknowledged; the survivors end at "+
		"log index %d. Workflow steps in those writes can run again. The abandoned replicas are quarantined once the manager reaches them; "+
		"until then a quorum of them can still answer clients, so stop their nodes if they are only cut off.%s",
		recovery.LastIndex, l.describeOtherSources(p, request))
}

// describeOtherSources returns sentences, after a space, that name the quarantined and obsolete copies of p, or "".
func (l *Leader) describeOtherSources(p *partitionState, request *keelsonv1.ForceRecoverRequest) string {
	var sources []string
	for _, n := range l.nodes {
		for _, entry := range l.listQuarantineEntries(n) {
			if id.Partition(entry.replica.GetPartition()) == p.id && entry.Consistent && entry.Id != request.Source {
				sources = append(sources, fmt.Sprintf("%s (last index %d)", entry.Id, entry.LastIndex))
			}
		}
	}
	obsolete := l.describeObsoleteSources(p, request.Source)
	if len(sources) == 0 {
		return obsolete
	}
	slices.SortFunc(sources, cmp.Compare)
	return fmt.Sprintf(" Quarantined copies that can be the source instead: %q.", sources) + obsolete
}

// chooseEmptyTarget returns a random node that has no known replica of p.
func (l *Leader) chooseEmptyTarget(p *partitionState) *placement.Node {
	known := p.listKnownReplicas()
	candidates := slices.DeleteFunc(slices.Clone(l.loads), func(n *placement.Node) bool {
		return !n.Eligible || l.getNode(n.ID).hasQuarantinedReplica(p) || p.task != nil && containsNode(p.task.obsoleteReplicas, n.ID) ||
			slices.ContainsFunc(known, func(m replicaMember) bool { return m.node == n.ID && !l.isLost(m) })
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[l.random.IntN(len(candidates))]
}
