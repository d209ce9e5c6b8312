package nodeserver

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// shardRunner serializes the events of one shard and implements its nodecore.ShardOutput.
type shardRunner struct {
	node  *node
	index int

	// lockTime is the monotonic time at which the present holder took mutex, or 0.
	lockTime atomic.Int64
	queue    requestQueue
	inbox    shardInbox

	mutex sync.Mutex
	shard *nodecore.Shard
	// output collects the I/O of the holder of mutex.
	output *output
	links  map[transport.Peer]*transport.Link
	timer  *time.Timer
	// timerDeadline is the monotonic time for which timer is set, or 0.
	timerDeadline time.Duration
}

func (n *node) newShardRunner(attached *nodecore.Shard, config *shard.Config) *shardRunner {
	runner := &shardRunner{
		node: n, index: attached.GetIndex(), shard: attached, links: map[transport.Peer]*transport.Link{},
	}
	config.Workflows = n.configureWorkflows(runner, n.getShardCount())
	config.OnPrimaryStart = n.logPrimaryStart
	runner.timer = time.AfterFunc(time.Hour, runner.handleTimer)
	runner.timer.Stop()
	return runner
}

func (n *node) logPrimaryStart(primary *replica.Primary) {
	voters := make([]uint64, len(primary.GetConfiguration().NewVoters))
	for index, voter := range primary.GetConfiguration().NewVoters {
		voters[index] = voter.NodeId
	}
	n.logger.Debug("primary started", "partition", primary.GetID().String(), "number", primary.GetNumber().String(), "voters", voters)
}

func (n *node) findShard(partitionID uint64) *shardRunner {
	return n.shards[shard.FindIndex(id.Partition(partitionID), len(n.shards))]
}

// shardSet has a bit for each shard's index.
type shardSet uint64

const allShards = ^shardSet(0)

// runOnShards runs action under the lock of each shard in shards, and then performs the resulting I/O. It visits the
// shards whose locks are free first, because waiting for one parks the thread.
func (n *node) runOnShards(shards shardSet, action func(*shardRunner)) {
	out := acquireOutput(n)
	defer out.flushAndRelease()
	for shards &= 1<<len(n.shards) - 1; shards != 0; {
		var runner *shardRunner
		for rest := shards; rest != 0 && runner == nil; rest &= rest - 1 {
			if candidate := n.shards[bits.TrailingZeros64(uint64(rest))]; candidate.tryLock(out) {
				runner = candidate
			}
		}
		if runner == nil {
			out.flushMessages()
			runner = n.shards[bits.TrailingZeros64(uint64(shards))]
			runner.lockShard(out)
		}
		action(runner)
		runner.flushAndUnlock()
		shards &^= 1 << runner.index
	}
}

// runAction is runOnShards for one shard.
func (r *shardRunner) runAction(action func()) {
	r.node.runOnShards(1<<r.index, func(*shardRunner) { action() })
}

// lockShard takes the shard. Until the unlock, its I/O is recorded in out.
func (r *shardRunner) lockShard(out *output) {
	r.mutex.Lock()
	r.enterShard(out)
}

func (r *shardRunner) tryLock(out *output) bool {
	if !r.mutex.TryLock() {
		return false
	}
	r.enterShard(out)
	return true
}

func (r *shardRunner) enterShard(out *output) {
	// The time must be later than the arrival of every message. A replica would otherwise take an entry's time for a
	// lead of the partition's clock, and fire timers early as a primary.
	posted := r.inbox.takeActions()
	now := time.Now()
	monotonic := now.Sub(r.node.startTime)
	r.lockTime.Store(int64(monotonic))
	r.output = out
	r.shard.BeginEvents(monotonic, id.Time(now.UnixMicro()))
	for _, action := range posted {
		action(r)
	}
	clear(posted)
}

func (r *shardRunner) flushAndUnlock() {
	out := r.output
	r.leaveShard()
	for roundCount := 0; r.inbox.hasActions.Load(); roundCount++ {
		if roundCount > 0 {
			out.flushMessages()
		}
		if !r.tryLock(out) {
			return
		}
		r.leaveShard()
	}
}

func (r *shardRunner) leaveShard() {
	deadline := r.shard.FinishEvents()
	if deadline != 0 && (r.timerDeadline == 0 || deadline < r.timerDeadline) {
		r.timerDeadline = deadline
		r.timer.Reset(deadline - time.Duration(r.lockTime.Load()))
	}
	r.output = nil
	r.lockTime.Store(0)
	r.mutex.Unlock()
}

// recoverShard runs action before any other goroutine can reach the shard.
func (r *shardRunner) recoverShard(action func(*nodecore.Shard)) {
	out := acquireOutput(r.node)
	r.output = out
	r.shard.BeginEvents(r.node.getMonotonicTime(), id.Time(time.Now().UnixMicro()))
	action(r.shard)
	out.flushAndRelease()
	r.runAction(func() {})
}

func (r *shardRunner) handleTimer() {
	r.runAction(func() {
		r.timerDeadline = 0
		r.shard.Tick()
	})
}

func (r *shardRunner) isLockedSince(duration time.Duration) bool {
	lockTime := time.Duration(r.lockTime.Load())
	return lockTime != 0 && r.node.getMonotonicTime()-lockTime > duration
}

// Send implements nodecore.ShardOutput.
func (r *shardRunner) Send(to id.Node, trafficClass wire.TrafficClass, message *wire.PeerMessage) bool {
	peer := transport.Peer{Node: to, TrafficClass: trafficClass}
	link := r.links[peer]
	if link == nil {
		link = r.node.mesh.GetLink(peer)
		r.links[peer] = link
	}
	r.output.links = appendUnique(r.output.links, link)
	return link.Enqueue(wire.FrameType_FRAME_TYPE_PEER, message)
}

// SendResponse implements nodecore.ShardOutput.
func (r *shardRunner) SendResponse(response *wire.ReplicaResponse) {
	r.output.replicaResponses = append(r.output.replicaResponses, response)
}

// StartLoad implements nodecore.ShardOutput.
func (r *shardRunner) StartLoad(load partition.Load) {
	r.output.loads = append(r.output.loads, shardLoad{load, r})
}

// RequestSync implements nodecore.ShardOutput.
func (r *shardRunner) RequestSync() { r.output.wakesSyncLoop = true }
