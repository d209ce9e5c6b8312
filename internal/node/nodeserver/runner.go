package nodeserver

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/backlog"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// shardRunner serializes the events of one shard and implements its nodecore.ShardOutput.
type shardRunner struct {
	node  *node
	index int

	queue requestQueue
	_     cpu.CacheLinePad
	lock  shardLock
	// coreDeadline is the time of the shard's next tick by node.coreClock, or 0. deadline is that time by
	// node.getMonotonicTime. Both change under lock.
	coreDeadline time.Duration
	deadline     atomic.Int64

	// lock guards the following fields.
	shard *nodecore.Shard
	// output collects the I/O of the holder of lock.
	output          *output
	links           map[transport.Peer]*transport.Link
	replicatedShare shareCache
	// voters has those of each primary of the shard.
	voters map[id.Partition][]*wire.Member
}

func (n *node) newShardRunner(attached *nodecore.Shard, config *shard.Config) *shardRunner {
	runner := &shardRunner{
		node: n, index: attached.GetIndex(), shard: attached, links: map[transport.Peer]*transport.Link{},
		voters: map[id.Partition][]*wire.Member{},
	}
	config.Workflows = n.configureWorkflows(runner, n.getShardCount())
	config.Host.SendLarge, config.Host.ComputeReceiveRate = n.sendLarge, n.computeReceiveRate
	config.Host.GetUnsentBytes, config.Host.AwaitCore = n.unsentChunkBytes.Load, n.awaitCopyStep
	config.OnPrimaryStart = func(primary *replica.Primary) {
		n.loop.shares.countPrimary(primary.GetID().GetTable(), 1)
		runner.output.startedPrimaries = append(runner.output.startedPrimaries, startedPrimary{primary.GetID(), primary.GetConfiguration()})
		runner.voters[primary.GetID()] = primary.GetConfiguration().NewVoters
		n.backups.StartPrimary(primary)
	}
	config.OnPrimaryStop = func(partitionID id.Partition) {
		n.loop.shares.countPrimary(partitionID.GetTable(), -1)
		delete(runner.voters, partitionID)
		n.metrics.forgetPartition(partitionID)
		n.backups.StopPrimary(partitionID)
	}
	return runner
}

// startedPrimary is a log line that waits for the end of its event.
type startedPrimary struct {
	partition     id.Partition
	configuration *wire.Configuration
}

func (n *node) logPrimaryStart(started startedPrimary) {
	voters := make([]uint64, len(started.configuration.NewVoters))
	for index, voter := range started.configuration.NewVoters {
		voters[index] = voter.NodeId
	}
	number := id.ConfigurationNumber(started.configuration.Number)
	n.logger.Debug("primary started", "partition", started.partition.String(), "number", number.String(), "voters", voters)
}

// logReadiness precedes the sending of responses. A test that has stopped one thread in logPrimaryStart thereby keeps the
// others from repeating the primary's report.
func (n *node) logReadiness(responses []*wire.ReplicaResponse) {
	for _, response := range responses {
		if response.Type == wire.ResponseType_RESPONSE_TYPE_READY {
			n.logger.Debug("reporting readiness", "partition", id.Partition(response.Partition).String())
		}
	}
}

func (n *node) findShard(partitionID uint64) *shardRunner {
	return n.shards[shard.FindIndex(id.Partition(partitionID), len(n.shards))]
}

// recoverShard runs action before any other goroutine can reach the shard.
func (r *shardRunner) recoverShard(action func(*nodecore.Shard)) {
	out := acquireOutput(r.node)
	r.output = out
	r.shard.BeginEvents(r.node.coreClock.GetTime(), id.Time(time.Now().UnixMicro()))
	action(r.shard)
	out.flushAndRelease()
	// This sets the deadline and sends what the recovery has prepared.
	r.node.enterShards(1<<r.index, nil)
}

func (r *shardRunner) getDeadline() time.Duration { return time.Duration(r.deadline.Load()) }

// setDeadline runs under the shard's lock. coreTime and now are simultaneous readings of the two clocks.
func (r *shardRunner) setDeadline(coreDeadline, coreTime, now time.Duration) {
	previous := r.getDeadline()
	if coreDeadline == r.coreDeadline && (previous == 0 || previous > now) {
		return
	}
	r.coreDeadline = coreDeadline
	var deadline time.Duration
	if coreDeadline != 0 {
		deadline = now + max(coreDeadline-coreTime, 0)
	}
	r.deadline.Store(int64(deadline))
	r.output.hasEarlierDeadline = r.output.hasEarlierDeadline || deadline != 0 && (previous == 0 || deadline < previous)
}

// getQuorumDelay returns the queues between the partition's primary and a quorum.
func (r *shardRunner) getQuorumDelay(partitionID uint64) backlog.Delay {
	if delays := r.node.backlog.GetDelays(); delays != nil {
		return delays.ComputeQuorumDelay(r.voters[id.Partition(partitionID)])
	}
	return backlog.Delay{}
}

// Send implements nodecore.ShardOutput.
func (r *shardRunner) Send(to id.Node, trafficClass wire.TrafficClass, message *wire.PeerMessage) bool {
	peer := transport.Peer{Node: to, TrafficClass: trafficClass}
	link := r.links[peer]
	if link == nil {
		link = r.node.mesh.GetLink(peer)
		r.links[peer] = link
	}
	r.output.peers.links = appendUnique(r.output.peers.links, link)
	return link.Enqueue(wire.FrameType_FRAME_TYPE_PEER, message)
}

// SendResponse implements nodecore.ShardOutput.
func (r *shardRunner) SendResponse(response *wire.ReplicaResponse) {
	if response.Type == wire.ResponseType_RESPONSE_TYPE_STALLED &&
		r.node.backlog.GetDelays().ExplainsStall(r.voters[id.Partition(response.Partition)]) {
		return // The primary repeats it.
	}
	r.output.replicaResponses = append(r.output.replicaResponses, response)
}

// StartLoad implements nodecore.ShardOutput.
func (r *shardRunner) StartLoad(load partition.Load) {
	r.output.loads = append(r.output.loads, shardLoad{load, r})
}

// RequestSync implements nodecore.ShardOutput.
func (r *shardRunner) RequestSync() { r.output.peers.wakesSyncLoop = true }
