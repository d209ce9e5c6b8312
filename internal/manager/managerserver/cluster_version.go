package managerserver

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// GetClusterVersion implements consensus.VersionStore.
func (s *server) GetClusterVersion() id.ClusterVersion {
	return s.directory.GetIdentity().FormatVersion
}

// SaveClusterVersion implements consensus.VersionStore.
func (s *server) SaveClusterVersion(version id.ClusterVersion) error {
	s.network.mesh.RequireWireVersion(uint32(version))
	return s.directory.RaiseFormatVersion(version)
}

// adoptEmptyDirectory raises the format of a directory to which an earlier release has given version 1 because it has not
// joined a cluster. If the log holds a cluster, that is its real version.
func (s *server) adoptEmptyDirectory() error {
	if s.GetClusterVersion() >= id.OldestClusterVersion {
		return nil
	}
	var recovery consensus.Recovery
	isDamaged := false
	_, err := wal.Scan(s.directory.GetWALPath(), nil, func(record []byte) {
		isDamaged = recovery.VisitRecord(0, record) != nil || isDamaged
	}, func() { isDamaged = true })
	if err != nil {
		return fmt.Errorf("read the manager's log: %w", err)
	}
	if isDamaged || recovery.HasGroup() {
		return s.directory.MakeMigrationError("the directory has format version 1")
	}
	return s.directory.RaiseFormatVersion(id.OldestClusterVersion)
}
