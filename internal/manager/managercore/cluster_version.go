package managercore

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxNamedServerCount bounds the servers that an error names.
const maxNamedServerCount = 10

// finalizeUpgrade raises the version of this member's directory, once every running server and a quorum of each
// partition support it. Every message then spreads it, and the Leader commits it. A server that is down is refused later
// if it runs an earlier release.
func (m *Member) finalizeUpgrade() (adminResult, error) {
	const version = id.NewestClusterVersion
	if m.state.GetClusterVersion() >= version {
		return &keelsonv1.FinalizeUpgradeResponse{ClusterVersion: uint32(version)}, nil
	}
	if m.consensus.GetClusterVersion() < version {
		names, isKnown := m.term.leader.ListNodesBelow(version)
		if !isKnown {
			return nil, fmt.Errorf("%w: the manager leader has not heard from every running node yet", consensus.ErrInProgress)
		}
		names = append(m.consensus.ListMembersBelow(version), names...)
		if len(names) > 0 {
			return nil, fmt.Errorf("cluster version %d needs the new release on every running server; servers without it: %d, including %q",
				version, len(names), names[:min(len(names), maxNamedServerCount)])
		}
		if names := m.term.leader.ListNeededNodesBelow(version); len(names) > 0 {
			return nil, fmt.Errorf("a partition's quorum needs nodes that are down and not known to support cluster version %d: %d, including %q; "+
				"start them with the new release, or remove them", version, len(names), names[:min(len(names), maxNamedServerCount)])
		}
		m.consensus.RaiseClusterVersion(version)
		for _, node := range m.getNodes().sorted {
			m.announceLeader(node)
		}
	}
	return nil, fmt.Errorf("%w: cluster version %d is not committed yet", consensus.ErrInProgress, version)
}
