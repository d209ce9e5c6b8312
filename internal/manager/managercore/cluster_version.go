package managercore

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxNamedServerCount bounds the servers that an error names.
const maxNamedServerCount = 10

// finalizationTokenLifetime bounds the time from the status that a command has read to the proposal of its finalization.
const finalizationTokenLifetime = 3 * time.Second

// finalizeUpgrade commits the newest version, once every running server and a quorum of each partition support it. Each
// member then stores it in its directory, and every message spreads it. A server that is down is refused later if it runs an
// earlier release.
func (m *Member) finalizeUpgrade(token uint64) (adminResult, error) {
	const version = id.NewestClusterVersion
	if m.state.GetClusterVersion() >= version {
		return m.confirmFinalization(version)
	}
	if m.consensus.GetClusterVersion() < version && !m.term.hasProposedVersion {
		if token != 0 && uint64(m.now)+m.term.tokenOffset-token > uint64(finalizationTokenLifetime) {
			return &keelsonv1.FinalizeUpgradeResponse{ClusterVersion: uint32(m.state.GetClusterVersion()), IsTokenOutdated: true}, nil
		}
		names, isKnown := m.term.leader.ListNodesBelow(version)
		if !isKnown {
			// The client repeats the call. One that waited here could outlast its caller, and follow a status with the old version.
			return nil, refusalError{&wire.Response{Code: wire.Code_CODE_UNAVAILABLE, Message: "the manager leader has not heard from every running node yet"}}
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
		m.term.hasProposedVersion = true
		m.term.leader.ProposeFinalization(version)
	}
	return nil, fmt.Errorf("%w: cluster version %d is not committed yet", consensus.ErrInProgress, version)
}

// confirmFinalization succeeds once a quorum of each partition has the committed version. A quorum that is cut off without it
// would commit without the witness.
func (m *Member) confirmFinalization(version id.ClusterVersion) (adminResult, error) {
	switch names, isKnown := m.term.leader.ListUnconfirmedNodes(); {
	case !isKnown:
		return nil, fmt.Errorf("%w: cluster version %d is committed, but a partition's quorum has not confirmed it yet", consensus.ErrInProgress, version)
	case len(names) > 0:
		return nil, fmt.Errorf("cluster version %d is committed, but a partition's quorum needs unreachable nodes that have not confirmed it: %d, including %q; "+
			"restore or clone no volume until they are back or removed, and this command succeeds", version, len(names), names[:min(len(names), maxNamedServerCount)])
	default:
		return &keelsonv1.FinalizeUpgradeResponse{ClusterVersion: uint32(version)}, nil
	}
}

// storeCommittedVersion follows each change of the state, and precedes any use of the formats that it permits.
func (m *Member) storeCommittedVersion() {
	// m.consensus is nil while New restores the checkpoint.
	if m.consensus == nil || m.state.GetClusterVersion() <= m.consensus.GetClusterVersion() {
		return
	}
	m.consensus.RaiseClusterVersion(m.state.GetClusterVersion())
	if m.term != nil {
		for _, node := range m.getNodes().sorted {
			m.announceLeader(node)
		}
	}
}
