package consensus

import (
	"cmp"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// VersionStore holds the cluster version of the member's directory. It outlives a discarded log.
type VersionStore interface {
	GetClusterVersion() id.ClusterVersion
	// SaveClusterVersion blocks until a higher version is durable. That happens once for each upgrade.
	SaveClusterVersion(version id.ClusterVersion) error
}

// MemoryVersionStore is a VersionStore for a simulated directory.
type MemoryVersionStore struct{ Version id.ClusterVersion }

// GetClusterVersion implements VersionStore.
func (s *MemoryVersionStore) GetClusterVersion() id.ClusterVersion {
	return max(s.Version, id.OldestClusterVersion)
}

// SaveClusterVersion implements VersionStore.
func (s *MemoryVersionStore) SaveClusterVersion(version id.ClusterVersion) error {
	s.Version = version
	return nil
}

// GetClusterVersion returns the version in the member's directory.
func (s *memberState) GetClusterVersion() id.ClusterVersion {
	return s.config.Versions.GetClusterVersion()
}

// RaiseClusterVersion stores a higher version. The member stops if it cannot, so it never logs an entry whose format
// its directory does not declare.
func (s *memberState) RaiseClusterVersion(version id.ClusterVersion) {
	switch {
	case version <= s.GetClusterVersion():
	case version > id.NewestClusterVersion:
		s.err = cmp.Or(s.err, fmt.Errorf("the cluster has version %d, and this release supports versions up to %d", version, id.NewestClusterVersion))
	default:
		s.err = cmp.Or(s.err, s.config.Versions.SaveClusterVersion(version))
	}
}

// ListMembersBelow returns the addresses of the reachable members that do not support version.
func (m *Member) ListMembersBelow(version id.ClusterVersion) []string {
	var addresses []string
	for _, slot := range m.membership.Slots {
		if slot.MemberId != m.id && m.peers.isReachable(slot) && m.peers.ensurePeer(slot.Address).maxClusterVersion < version {
			addresses = append(addresses, slot.Address)
		}
	}
	return addresses
}
