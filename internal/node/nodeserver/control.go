package nodeserver

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/controlclient"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// controlAdapter offers the node to its agent: it implements the interfaces of controlclient.Config.
type controlAdapter struct{ *node }

func (a controlAdapter) Activate() {
	a.isActive.Store(true)
	a.logger.Info("node is active")
	a.runOnShards(allShards, func(*shardRunner) {})
}

func (a controlAdapter) HandleCommands(replicaCommands []*wire.ReplicaCommand) {
	var commandsByShard [maxShardCount][]*wire.ReplicaCommand
	var shards shardSet
	for _, command := range replicaCommands {
		index := a.findShard(command.Partition).index
		commandsByShard[index], shards = append(commandsByShard[index], command), shards|1<<index
	}
	a.runOnShards(shards, func(runner *shardRunner) {
		for _, command := range commandsByShard[runner.index] {
			runner.shard.HandleCommand(command)
		}
	})
}

func (a controlAdapter) ListReplicas() (replicaResponses []*wire.ReplicaResponse) {
	a.runOnShards(allShards, func(runner *shardRunner) { replicaResponses = append(replicaResponses, runner.shard.ListReplicas()...) })
	return replicaResponses
}

func (a controlAdapter) GetPeerMark(store id.Store) id.Position {
	// The marks are copied out of the shards, whose locks a stalled disk can hold.
	if mark, found := a.disk.peerMarks.Load(store); found {
		return id.Position(mark.(*peerMark).Load())
	}
	return 0
}

func (a controlAdapter) GetHealth() controlclient.Health {
	return controlclient.Health{
		DurablePosition: a.log.GetDurable(), Stalled: a.isDiskStalled(), Full: a.disk.isFull.Load(), UsedBytes: a.disk.usedBytes.Load(),
		Warnings: a.hub.ListStuckHandlers(),
	}
}

func (a controlAdapter) SaveCluster(clusterID uint64, generation id.Generation) error {
	if err := a.directory.JoinCluster(clusterID, generation); err != nil {
		return err
	}
	a.clusterID.Store(clusterID)
	return nil
}

func (a controlAdapter) SaveClusterVersion(version id.ClusterVersion) error {
	if err := a.directory.RaiseFormatVersion(version); err != nil {
		return err
	}
	a.clusterVersion.Store(uint32(version))
	return nil
}

func (a controlAdapter) DeleteRetiredStore(store id.Store) error {
	return a.directory.DeleteRetiredStore(store)
}

func (a controlAdapter) SendControl(peer transport.Peer, message *wire.ControlMessage) {
	a.mesh.GetLink(peer).Send(wire.FrameType_FRAME_TYPE_CONTROL, message)
}
