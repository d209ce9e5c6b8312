package managerserver

import "github.com/dilworth-freight/keelson/internal/base/id"

// GetClusterVersion implements consensus.VersionStore.
func (s *server) GetClusterVersion() id.ClusterVersion {
	return s.directory.GetIdentity().FormatVersion
}

// SaveClusterVersion implements consensus.VersionStore.
func (s *server) SaveClusterVersion(version id.ClusterVersion) error {
	s.network.mesh.RequireWireVersion(uint32(version))
	return s.directory.RaiseFormatVersion(version)
}
