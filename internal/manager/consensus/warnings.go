package consensus

// SetWarnings sets the conditions on this process that the cluster's status should show. It retains warnings.
func (m *Member) SetWarnings(warnings []string) { m.warnings = warnings }

// ListWarnings returns the warnings of this member and of the reachable others, each with the member's address.
func (m *Member) ListWarnings() (all []string) {
	for _, slot := range m.membership.Slots {
		var warnings []string
		if slot.MemberId == m.id {
			warnings = m.warnings
		} else if m.isReachable(slot) {
			warnings = m.ensurePeer(slot.Address).warnings
		}
		for _, warning := range warnings {
			all = append(all, "Manager member "+slot.Address+": "+warning)
		}
	}
	return all
}
