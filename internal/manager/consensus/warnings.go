package consensus

import "github.com/dilworth-freight/keelson/internal/cluster/problem"

// SetWarnings sets the faults of this process's credentials that the cluster's status should show. It retains warnings.
func (m *Member) SetWarnings(warnings []string) { m.warnings = warnings }

// ListProblems returns the problems of all members, each with the member's address.
func (m *Member) ListProblems() (problems problem.List) {
	for _, slot := range m.membership.Slots {
		var warnings []string
		switch {
		case slot.MemberId == m.id:
			warnings = m.warnings
		case m.isReachable(slot):
			warnings = m.ensurePeer(slot.Address).warnings
		default:
			problems.Addf(problem.ManagerMember, "Manager member %s: It is unreachable. Start it, or replace it.", slot.Address)
		}
		for _, warning := range warnings {
			problems.Addf(problem.Credentials, "Manager member %s: %s", slot.Address, warning)
		}
	}
	if len(m.membership.Slots) == 2 {
		problems.Add(problem.ManagerMember, "The manager has 2 members, so the failure of either stops all failovers. Add a third.")
	}
	return problems
}
