package reconfigure

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// CanRebuild reports whether the configuration of p is unknown and one of its latest history has a reachable quorum.
func (rc *Reconfigurer) CanRebuild(p *view.Partition) bool {
	if len(p.Voters) > 0 || p.Task == nil {
		return false
	}
	history := rc.lists.FindLatestHistory(p)
	return slices.ContainsFunc(p.Task.InventoryResponses, func(s view.Answer) bool {
		return view.IsInHistory(s.Response, history) &&
			state.MeetsRequirement(s.Response.Configuration, rc.nodes.IsReachable)
	})
}

// discoverConfiguration seals every replica that any response names, until one response's own requirement is met by
// sealed replicas that are not ahead of it. That response's configuration then becomes the record, and the attempt
// continues as any other.
func (rc *Reconfigurer) discoverConfiguration(p *view.Partition, a *view.Attempt) {
	for _, known := range slices.Concat(p.Task.InventoryResponses, a.Answers) {
		current, joint := state.GetRequiredVoters(known.Response.GetConfiguration())
		rc.sealReplicas(p, a, current, current)
		rc.sealReplicas(p, a, joint, nil)
	}
	var best *view.Answer
	history := rc.lists.FindLatestHistory(p)
	for index := range a.Answers {
		s := &a.Answers[index]
		if s.IsSealed() && view.IsInHistory(s.Response, history) && (best == nil || view.CompareLogs(s.Response,
			best.Response) > 0) && state.MeetsRequirement(s.Response.Configuration, promotion.MatchCovered(a, s)) {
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
	next.RecoveryCount = configuration.RecoveryCount
	c.IsJoint = c.PendingVoters != nil
	a.Preferred = id.Node(configuration.PrimaryNodeId)
	for _, s := range p.Task.InventoryResponses {
		if !s.Response.Tombstone && !slices.Contains(next.ListMembers(), s.Member) {
			p.Task.ObsoleteReplicas = append(p.Task.ObsoleteReplicas, s.Member)
		}
	}
	rc.tables.WriteRecord(p, next)
}
