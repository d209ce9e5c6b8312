package reconfigure

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// CanRebuild reports whether the configuration of p is unknown and one of its latest history has a reachable quorum.
func (rc *Reconfigurer) CanRebuild(p *view.Partition) bool {
	if len(p.Voters) > 0 || p.Task == nil {
		return false
	}
	if voters := listUnreportedVoters(p); voters != nil {
		return state.HasMajority(voters, rc.nodes.IsReachable)
	}
	history := rc.lists.FindLatestHistory(p)
	return slices.ContainsFunc(p.Task.InventoryResponses, func(s view.Answer) bool {
		return isAdoptable(p, s.Response, history) &&
			state.MeetsRequirement(s.Response.Configuration, rc.nodes.IsReachable)
	})
}

// isAdoptable reports whether response belongs to history, and no other response of p shows that its voters have been
// replaced. Only a rollback can give such voters a quorum again, and a tombstone may be all that is left of the others.
func isAdoptable(p *view.Partition, response *wire.ReplicaResponse, history *wire.ForcedRecovery) bool {
	current, joint := state.GetRequiredVoters(response.Configuration)
	isSuccessor := func(s view.Answer) bool {
		later := s.Response.GetConfiguration()
		if later.GetNumber() <= response.Configuration.GetNumber() || later.RecoveryCount != history.RecoveryCount {
			return false
		}
		voters, _ := state.GetRequiredVoters(later)
		return !haveSameMembers(voters, current) && !haveSameMembers(voters, joint)
	}
	return view.IsInHistory(response, history) && !slices.ContainsFunc(p.Task.InventoryResponses, isSuccessor) &&
		(p.Task.Attempt == nil || !slices.ContainsFunc(p.Task.Attempt.Answers, isSuccessor))
}

func haveSameMembers(a, b []state.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(m state.Member) bool { return !slices.Contains(b, m) })
}

// listUnreportedVoters returns the initial members of a child of which no inventory has shown a trace. The lost manager may
// not have created it.
func listUnreportedVoters(p *view.Partition) []state.Member {
	if len(p.Task.InventoryResponses) > 0 {
		return nil
	}
	return state.ListChildVoters(p.Table.GetRecordedOrigin(p.ID.GetIndex()))
}

// discoverConfiguration seals every replica that any response names, until one response's own requirement is met by
// sealed replicas that are not ahead of it. That response's configuration then becomes the record, and the attempt
// continues as any other.
func (rc *Reconfigurer) discoverConfiguration(p *view.Partition, a *view.Attempt) {
	initial := listUnreportedVoters(p)
	rc.sealReplicas(p, a, initial, initial)
	for _, known := range slices.Concat(p.Task.InventoryResponses, a.Answers) {
		current, joint := state.GetRequiredVoters(known.Response.GetConfiguration())
		rc.sealReplicas(p, a, current, current)
		rc.sealReplicas(p, a, joint, nil)
	}
	var best *view.Answer
	history := rc.lists.FindLatestHistory(p)
	for index := range a.Answers {
		s := &a.Answers[index]
		if s.IsSealed() && isAdoptable(p, s.Response, history) && !rc.selector.LacksReportedTerm(p, s.Response) &&
			(best == nil || view.CompareLogs(s.Response, best.Response) > 0) &&
			state.MeetsRequirement(s.Response.Configuration, promotion.MatchCovered(a, s)) {
			best = s
		}
	}
	if best == nil {
		if !rc.nodes.IsAwaiting(a.Answers) && rc.CanRebuild(p) {
			rc.failAttempt(p, 0, "no reported configuration has a sealed quorum")
		}
		return
	}
	if rc.selector.AwaitDiscoveryVoters(p, a, best) {
		return
	}
	configuration := best.Response.Configuration
	next := p.PartitionRecord
	rc.tables.AdoptTableRevision(p.Table, configuration.Table)
	c := next.EditChange()
	next.Voters, c.PendingVoters = state.GetRequiredVoters(configuration)
	next.Number = id.ConfigurationNumber(configuration.Number)
	next.RecoveryCount = max(configuration.RecoveryCount, rc.lists.GetInheritedRecoveryCount(p))
	c.IsJoint = c.PendingVoters != nil
	a.Preferred = id.Node(configuration.PrimaryNodeId)
	for _, s := range p.Task.InventoryResponses {
		if !s.Response.Tombstone && !slices.Contains(next.ListMembers(), s.Member) {
			p.Task.ObsoleteReplicas = append(p.Task.ObsoleteReplicas, s.Member)
		}
	}
	rc.tables.WriteRecord(p, next)
}
