package agent

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// adoptClusterVersion takes a higher version from any server of the node's cluster, so that a node that reaches only
// its peers learns it too. An empty directory takes it from the response that admits it. The Host stores the version
// before it activates the node or executes a later command.
func (a *Agent) adoptClusterVersion(message *wire.ControlMessage) {
	version := id.ClusterVersion(message.ClusterVersion)
	isOwnCluster := a.identity.ClusterID != 0 && message.ClusterId == a.identity.ClusterID
	isAdmission := message.HeartbeatResponse.GetAdmission() == wire.Admission_ADMISSION_ADMITTED
	switch {
	case version <= a.identity.ClusterVersion, !isOwnCluster && !isAdmission:
	case version > id.NewestClusterVersion:
		a.stopNode(fmt.Errorf("the cluster has version %d, and this release supports versions up to %d", version, id.NewestClusterVersion))
	default:
		a.identity.ClusterVersion = version
		a.host.SaveClusterVersion(version)
	}
}
