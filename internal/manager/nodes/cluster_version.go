package nodes

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
)

// ListRunningNodesBelow is Leader.ListNodesBelow once the records are loaded.
func (rg *Registry) ListRunningNodesBelow(version id.ClusterVersion) (names []string, isKnown bool) {
	for _, n := range rg.nodes.All {
		switch {
		case !n.IsRegistered() || n.Record.Down:
		case !n.HasHeartbeat:
			return nil, false
		case n.MaxClusterVersion < version:
			names = append(names, n.GetName())
		}
	}
	slices.Sort(names)
	return names, !rg.term.IsRebuildStarting()
}

// ListNeededVotersBelow implements Leader.ListNeededNodesBelow.
func (rg *Registry) ListNeededVotersBelow(version id.ClusterVersion) []string {
	isBelow := func(m state.Member) bool { return rg.nodes.GetNode(m.Node).MaxClusterVersion < version }
	needed := map[string]bool{}
	// A partition whose configuration is unknown may need any node.
	if rg.tables.CountRebuilding() > 0 {
		for _, n := range rg.nodes.All {
			if n.MaxClusterVersion < version && !n.Condition.IsRemoved {
				needed[n.GetName()] = true
			}
		}
	}
	for _, t := range rg.tables.All {
		for _, p := range t.Partitions {
			if p.HasQuorum(func(m state.Member) bool { return rg.nodes.CanVote(p, m) && !isBelow(m) }) {
				continue
			}
			for _, m := range slices.Concat(p.Voters, p.PendingVoters) {
				if n := rg.nodes.GetNode(m.Node); isBelow(m) && !n.Condition.IsRemoved {
					needed[n.GetName()] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(needed))
}

// ListUnconfirmedVoters implements Leader.ListUnconfirmedNodes.
func (rg *Registry) ListUnconfirmedVoters() (names []string, isKnown bool) {
	// A node's mark is complete once its active process has reported cluster version 6.
	hasConfirmed := func(m state.Member) bool {
		n := rg.nodes.GetNode(m.Node)
		return n.HasCompleteMark && n.HoldsStore(m.Store)
	}
	mayConfirm := func(m state.Member) bool { return hasConfirmed(m) || rg.nodes.IsReachable(m) }
	needed := map[string]bool{}
	for _, t := range rg.tables.All {
		for _, p := range t.Partitions {
			if p.HasQuorum(hasConfirmed) {
				continue
			}
			if p.HasQuorum(mayConfirm) {
				return nil, false
			}
			for _, m := range slices.Concat(p.Voters, p.PendingVoters) {
				if n := rg.nodes.GetNode(m.Node); !mayConfirm(m) && !n.Condition.IsRemoved {
					needed[n.GetName()] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(needed)), true
}
