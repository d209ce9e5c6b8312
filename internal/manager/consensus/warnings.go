package consensus

// SetWarnings sets the conditions on this process that the cluster's status should show. It retains warnings.
func (m *Member) SetWarnings(warnings []string) { m.warnings = warnings }

// ListWarnings returns the warnings of all members, each with the member's address.
func (m *Member) ListWarnings() (all []string) {
	for _, slot := range m.membership.Slots {
		warnings := []string{"It is unreachable. Start it, or replace it."}
		if slot.MemberId == m.id {
			warnings = m.warnings
		} else if m.isReachable(slot) {
			warnings = m.ensurePeer(slot.Address).warnings
		}
		for _, warning := range warnings {
			all = append(all, "Manager member "+slot.Address+": "+warning)
		}
	}
	if len(m.membership.Slots) == 2 {
		all = append(all, "The manager has 2 members, so the failure of either stops all failovers. Add a third.")
	}
	return all
}
