// Package compare is the side-by-side benchmark. It starts each system as real processes on the same cores, loads it
// with the workloads of internal/tools/loadgen from a separate process, alternates between the systems, and reports each
// figure with its worst run and its ratio to the peers.
package compare

import (
	"context"
	"fmt"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

// The names of the peers.
const (
	systemEtcd       = "etcd"
	systemDragonboat = "dragonboat"
	systemRestate    = "restate"
)

// rigName identifies a cluster layout. The scenarios of one rig run in sequence on one cluster.
type rigName string

const (
	rigKeyValue rigName = "kv"
	rigIdle     rigName = "idle"
	rigWorkflow rigName = "workflow"
	rigTracking rigName = "tracking"
	rigCold     rigName = "cold"
	rigOverload rigName = "overload"
	rigMatrix   rigName = "matrix"
)

// layout assigns the machine's cores to the processes of a cluster.
type layout struct {
	name                      rigName
	rackCount, partitionCount int
	// nodeCores has one element for each node. Managers run on serverCores, which is their union.
	nodeCores                                []rig.Cores
	serverCores, workerCores, generatorCores rig.Cores
	// nodeMemoryBytes is Keelson's --memory. 0 keeps its default.
	nodeMemoryBytes int64
	memoryGroup     *rig.MemoryGroup
}

const (
	trackingNodeCount  = 15
	overloadNodeMemory = 1 << 30
)

// buildLayout divides cores. coresPerNode is 4 in the rigs that the goals define; the other counts scale with it.
func buildLayout(name rigName, cores rig.Cores, options *Options) (*layout, error) {
	coresPerNode := options.CoresPerNode
	l := &layout{name: name, rackCount: 3, partitionCount: 48}
	nodeCount, serverCoreCount, workerCoreCount := 3, 3*coresPerNode, 0
	switch name {
	case rigIdle:
		l.partitionCount = options.IdlePartitionCount
	case rigWorkflow, rigMatrix:
		workerCoreCount = 2 * coresPerNode
	case rigTracking, rigCold:
		nodeCount, serverCoreCount, l.rackCount, l.partitionCount = trackingNodeCount, 4*coresPerNode, 5, 1000
	case rigOverload:
		// With one core a node, the remaining cores can generate three times the peak.
		serverCoreCount, l.nodeMemoryBytes = 3, overloadNodeMemory
	}
	if coresPerNode < 1 || len(cores) <= serverCoreCount+workerCoreCount {
		return nil, fmt.Errorf("rig %s with --cores-per-node %d needs more than %d cores, and %d are available",
			name, coresPerNode, serverCoreCount+workerCoreCount, len(cores))
	}
	l.serverCores, cores = cores[:serverCoreCount], cores[serverCoreCount:]
	l.workerCores, l.generatorCores = cores[:workerCoreCount], cores[workerCoreCount:]
	for index := range nodeCount {
		switch share := max(serverCoreCount/nodeCount, 1); {
		case nodeCount == trackingNodeCount && options.ShareTrackingCores:
			l.nodeCores = append(l.nodeCores, l.serverCores)
		default:
			l.nodeCores = append(l.nodeCores, l.serverCores[index*share%serverCoreCount:][:share])
		}
	}
	return l, nil
}

// system starts clusters of one product, or of one build of Keelson.
type system interface {
	getName() string
	supportsRig(name rigName) bool
	startCluster(ctx context.Context, l *layout, directory string) (*cluster, error)
}

// cluster is a running system.
type cluster struct {
	// nodes hold the data. servers also includes managers, and is what CPU figures cover.
	nodes, servers []*devcluster.Process
	// loadCommand is the start of an argv that takes the flags of `keelson bench`.
	loadCommand []string
	// failoverFlags tune the client for a failover.
	failoverFlags []string
	// findLeader returns a node whose failure stalls writes.
	findLeader func(ctx context.Context) (*devcluster.Process, error)
	// keelsonBinary is empty for a peer.
	keelsonBinary string
	close         func() error
}
