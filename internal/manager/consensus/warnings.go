package consensus

import (
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SetWarnings sets the faults of this process's credentials that the cluster's status should show. It retains warnings.
func (m *Member) SetWarnings(warnings []string) { m.sender.warnings = warnings }

// ListProblems returns the problems of all members, each with the member's address.
func (m *Member) ListProblems() (problems problem.List) {
	for _, slot := range m.membership.Slots {
		var warnings []string
		switch {
		case slot.MemberId == m.id:
			warnings = m.sender.warnings
		case m.peers.isReachable(slot):
			warnings = m.peers.ensurePeer(slot.Address).warnings
		default:
			problems.Addf(problem.ManagerMember, "Manager member %s: It is unreachable. Start it, or replace it.", slot.Address)
		}
		if fault := m.explainFault(slot); fault != "" && m.peers.isReachable(slot) {
			problems.Addf(problem.ManagerMember, "Manager member %s: It %s.", slot.Address, fault)
		}
		for _, warning := range warnings {
			problems.Addf(problem.Credentials, "Manager member %s: %s", slot.Address, warning)
		}
	}
	if len(m.membership.Slots) == 2 {
		problems.Add(problem.ManagerMember, "The manager has 2 members, so the failure of either stops all failovers. Add a third.")
	}
	if zone := m.peers.findCriticalZone(); zone != "" {
		problems.Addf(problem.ZoneSpread, "The manager would lose its quorum with the zone %q. Run its members in three zones.", zone)
	}
	return problems
}

// getZone returns the zone in the latest message of a member.
func (t *peerTable) getZone(slot *wire.ManagerSlot) string {
	if slot.Address == t.config.Address {
		return t.config.Zone
	}
	return t.ensurePeer(slot.Address).zone
}

// findCriticalZone returns a zone without which several members have no quorum, or "".
func (t *peerTable) findCriticalZone() string {
	slots, counts := t.membership.Slots, map[string]int{}
	for _, slot := range slots {
		zone := t.getZone(slot)
		if counts[zone]++; zone != "" && counts[zone] > 1 && len(slots)-counts[zone] < quorum.CountMajority(len(slots)) {
			return zone
		}
	}
	return ""
}
