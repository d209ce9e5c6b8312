package nodeserver

import "github.com/dilworth-freight/keelson/internal/base/id"

func (r *shardRunner) GetClusterVersion() id.ClusterVersion {
	return id.ClusterVersion(r.node.clusterVersion.Load())
}
