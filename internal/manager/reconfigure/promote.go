package reconfigure

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tryPromotion promotes a replica if the responses allow it and no better choice is expected soon.
func (rc *Reconfigurer) tryPromotion(p *view.Partition, a *view.Attempt) {
	if slices.ContainsFunc(a.Answers, func(s view.Answer) bool { return s.IsSealed() && s.Response.LastNumber == uint64(p.PendingNumber) }) {
		rc.term.MarkOutdated(p, p.PendingNumber)
		return
	}
	choice := rc.selector.ChoosePair(p, a)
	primary := choice.Primary
	if choice.HasSource || !rc.nodes.IsAwaiting(a.Answers) {
		// Until then, an attempt that follows a skip reports the wait of its predecessor.
		a.AwaitedVoters = nil
	}
	if choice.HasSource && (primary == nil || len(p.Task.FailedPairs) > 0) {
		rc.selector.PrefetchLogs(p, a)
	}
	if choice.HasSource && (!promotion.OwnsNumber(p, a) || primary == nil && rc.selector.HasUnpromotableVoter(p, a)) {
		rc.failAttempt(p, 0, "a replica that has restarted needs a new number")
		return
	}
	if primary == nil && choice.IsDelayed() {
		rc.selector.AwaitHolders(p, a, choice.Delay)
		if rc.term.Now >= p.Task.DoubtWait.StartTime+promotion.SealedWaitDelay {
			// The second round of SEAL overlaps the wait.
			rc.proposeAfterSkip(p, a)
		}
		return
	}
	if rc.isAwaitingAbandoned(p, a) {
		rc.work.WakeAt(p, a.StartTime+abandonTimeout)
		return
	}
	if primary == nil {
		isBlocked := !p.IsJoint && p.PendingVoters != nil && !state.HasMajority(p.PendingVoters, rc.nodes.IsReachable)
		if isBlocked || !rc.nodes.IsAwaiting(a.Answers) && p.HasQuorum(rc.nodes.IsReachable) {
			rc.failAttempt(p, 0, "no sealed replica can be the primary")
		} else if choice.HasSource {
			if deadline := rc.selector.GetSealDeadline(p, a, true); rc.term.Now < deadline {
				rc.work.WakeAt(p, deadline)
			} else if p.PendingVoters != nil && !p.IsJoint {
				rc.failAttempt(p, 0, "no new voter was sealed in time")
			}
		}
		return
	}
	unconfirmed := rc.selector.FindUnconfirmedVoter(p, a)
	isPreferredAwaited := primary.Node != a.Preferred && slices.ContainsFunc(a.Answers, func(s view.Answer) bool {
		return s.Node == a.Preferred && s.Response == nil && rc.nodes.IsReachable(s.Member)
	})
	// A further response can verify the source, or permit a pair without the nodes that have failed.
	needsAllResponses := unconfirmed != nil || !choice.IsVerified || choice.Wait.NeedsFork || len(p.Task.FailedPairs) > 0
	// No client waits for a new partition. A voter that the primary's entries reach before its SEAL may be replaced as missing.
	needsAllResponses = needsAllResponses || a.Reason == view.ReasonCreate
	// Otherwise the choice is final when the preferred replica is sealed; any other response could only name a later
	// source.
	isFinal := primary.Node == a.Preferred && !a.Reason.IsPlanned() && !needsAllResponses
	if !isFinal && rc.nodes.IsAwaiting(a.Answers) {
		if deadline := rc.selector.GetSealDeadline(p, a, needsAllResponses || isPreferredAwaited); rc.term.Now < deadline {
			rc.work.WakeAt(p, deadline)
			return
		}
	}
	if unconfirmed != nil {
		rc.failAttempt(p, 0, "a new voter is not sealed or not consistent")
		return
	}
	if choice.Wait.NeedsFork && rc.proposeAfterSkip(p, a) {
		return
	}
	if len(p.SealedWaits) > 0 {
		// The replicas acknowledge entries again after the PROMOTE, so it waits for the commit of this change. A holder
		// can return meanwhile, so the choice is then repeated.
		a.ClearedWaits = p.SealedWaits
		rc.selector.WriteSealedWaits(p, nil)
		return
	}
	if isPreferredAwaited && a.Reason == view.ReasonMove {
		rc.RecordFailure(p, 0)
		rc.nodes.PenalizeLateTarget(rc.nodes.GetNode(a.Preferred))
	}
	rc.promotePair(p, a, choice)
}

// failPromotion is failAttempt for a promotion whose primary or source may be the cause.
func (rc *Reconfigurer) failPromotion(p *view.Partition, a *view.Attempt, cause string) {
	t := p.Task
	failed := view.FailedPair{Source: a.Source.Node, Primary: a.Primary.Node}
	if index := promotion.FindFailedPair(t, promotion.Pair{Source: &a.Source, Primary: &view.Answer{Member: a.Primary}}); index >= 0 {
		failed = t.FailedPairs[index]
		t.FailedPairs = slices.Delete(t.FailedPairs, index, index+1)
	}
	failed.Count++
	t.FailedPairs = append(t.FailedPairs, failed)
	rc.failAttempt(p, a.Primary.Node, cause)
}

func (rc *Reconfigurer) promotePair(p *view.Partition, a *view.Attempt, choice promotion.PairChoice) {
	primary, source := choice.Primary, choice.Source
	rc.term.LogStep(p, "quorum sealed", "primary", rc.nodes.GetNode(primary.Node).Record.Name, "source",
		rc.nodes.GetNode(source.Node).Record.Name)
	a.IsUnverified = choice.Wait.NeedsFork
	if a.IsUnverified && a.Reason != view.ReasonRecover &&
		slices.ContainsFunc(a.Answers, func(s view.Answer) bool { return s.Response.GetInDoubt() }) {
		rc.term.Options.Logger.Warn("a failover rests on a replica in doubt", "partition", p.GetName(),
			"silent_nodes", rc.nodes.ListNames(choice.Wait.Holders))
	}
	a.Source = *source
	a.SuspectedNumber = rc.getSuspectedNumber(p, a)
	a.Table = p.Table.GetCommittedInfo()
	a.Primary = primary.Member
	a.PromoteTime = rc.term.Now
	// The failures of other pairs say little about this one, and no timeout may outlast the wait that permits another
	// source.
	doublingCount := min(p.Task.FailureCount, promotion.CountPairFailures(p.Task, choice.Pair)+1)
	a.ReadyTimeout = retry.DoubleDelay(minPromoteTimeout, doublingCount, maxPromoteTimeout)
	a.ReadyTimeout = max(a.ReadyTimeout, min(promotionSyncCount*findLongestSync(a), maxPromoteTimeout))
	if rc.nodes.NeedsSlowVoter(p, primary.Node) {
		a.ReadyTimeout = max(a.ReadyTimeout, slowVoterTimeout)
	}
	if choice.IsDelayed() {
		a.ReadyTimeout = min(a.ReadyTimeout, max(minPromoteTimeout, choice.Delay.Deadline-rc.term.Now))
	}
	a.Incarnation = rc.nodes.GetNode(primary.Node).Condition.Incarnation
	a.Answers = nil
	rc.awaitReady(p, a)
}

// promotionSyncCount allows for a voter's syncs until the primary is ready: the running one, that of its first missed
// entries, that of a skip of the others, that of the ConfigChange entry, and one for the waits between them.
const promotionSyncCount = 5

func findLongestSync(a *view.Attempt) (duration time.Duration) {
	for _, s := range a.Answers {
		duration = max(duration, time.Duration(s.Response.GetSyncMicros())*time.Microsecond)
	}
	return duration
}

func (rc *Reconfigurer) awaitReady(p *view.Partition, a *view.Attempt) {
	n := rc.nodes.GetNode(a.Primary.Node)
	deadline := max(a.PromoteTime+a.ReadyTimeout, min(n.ReadyTime+busyInterval, a.PromoteTime+maxPromoteTimeout))
	switch {
	case !rc.nodes.IsReachable(a.Primary) || n.Condition.Incarnation != a.Incarnation:
		rc.failAttempt(p, 0, "the promoted replica is down or has restarted")
	case !rc.nodes.IsReachable(a.Source.Member):
		rc.failAttempt(p, 0, "the source is down")
	case !p.IsJoint && p.PendingVoters != nil && !state.HasMajority(p.PendingVoters, rc.nodes.IsReachable):
		rc.failAttempt(p, 0, "the new voters have lost their majority")
	case rc.term.Now < deadline:
		rc.work.WakeAt(p, deadline)
		rc.sender.SendWithBackoff(p, a.Primary, &a.Promotion,
			func() *wire.ReplicaCommand { return rc.makePromotion(p, a) })
	case p.HasQuorum(rc.nodes.IsReachable):
		rc.window.timeoutCounts[getNodePair(a)]++
		rc.failPromotion(p, a, "the promoted replica did not become ready")
	default:
		rc.failAttempt(p, 0, "the voters have lost their majority")
	}
}

func (rc *Reconfigurer) makePromotion(p *view.Partition, a *view.Attempt) *wire.ReplicaCommand {
	return &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Number: uint64(p.PendingNumber),
		Unverified: a.IsUnverified, Admissions: rc.listAdmissions(p),
		Lineage: &wire.Lineage{
			RecoveryCount: getRecoveryCount(a, p), Forks: a.Source.Response.Configuration.GetForks(),
			OriginNumber: a.Source.Response.Configuration.GetOrigin().GetNumber(),
		},
		Source: a.Source.EncodeMember(), LastNumber: a.Source.Response.LastNumber,
		LastIndex: a.Source.Response.LastIndex,
		Configuration: &wire.Configuration{
			Number: uint64(p.PendingNumber), OldVoters: state.EncodeMembers(p.Voters),
			NewVoters:     state.EncodeMembers(p.GetNewVoters()),
			PrimaryNodeId: uint64(a.Primary.Node), Table: a.Table, RecoveryCount: getRecoveryCount(a, p),
			SuspectedNumber: a.SuspectedNumber,
		},
	}
}

// getSuspectedNumber returns wire.Configuration.SuspectedNumber.
func (rc *Reconfigurer) getSuspectedNumber(p *view.Partition, a *view.Attempt) uint64 {
	inherited := a.Source.Response.Configuration.GetSuspectedNumber()
	// A higher number shows that only an interrupted promotion among the copies has ended a replica's suspicion.
	isUnsuspected := func(answer view.Answer) bool {
		configuration := answer.Response.GetConfiguration()
		return configuration != nil && !answer.Response.Suspected && configuration.SuspectedNumber <= inherited
	}
	holdsFirstHash := p.Table.Leaves.FindHash(0) == p.ID.GetIndex()
	if holdsFirstHash && rc.term.State.GetClusterVersion() >= id.ClusterVersion5 && a.Source.Response.Suspected &&
		!slices.ContainsFunc(a.Answers, isUnsuspected) {
		return uint64(p.PendingNumber)
	}
	return inherited
}

// listAdmissions returns the committed admission numbers of the voters. A primary would ignore the running process for a
// number that is lost with this Leader.
func (rc *Reconfigurer) listAdmissions(p *view.Partition) (admissions []*wire.StoreAdmission) {
	for _, m := range p.ListMembers() {
		if record := rc.term.State.GetNodeRecord(m.Node); record.GetAdmissionNumber() != 0 && record.StoreId == uint64(m.Store) {
			admissions = append(admissions, &wire.StoreAdmission{StoreId: record.StoreId, AdmissionNumber: record.AdmissionNumber})
		}
	}
	return admissions
}

// getRecoveryCount never falls below the count in the source's log, so no version is reused.
func getRecoveryCount(a *view.Attempt, p *view.Partition) uint32 {
	return max(p.RecoveryCount, a.Source.Response.Configuration.GetRecoveryCount())
}
