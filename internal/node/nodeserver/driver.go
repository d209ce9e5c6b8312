package nodeserver

import (
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// coreDriver is the node as a nodecore.Driver.
type coreDriver struct{ *node }

func (d coreDriver) GetTime() time.Duration { return d.coreClock.GetTime() }

func (d coreDriver) GetWallTime() id.Time { return id.Time(time.Now().UnixMicro()) }

func (d coreDriver) ScheduleTask(queue nodecore.Queue, delay time.Duration, task func() error) {
	if delay == 0 {
		d.queues[queue].addTask(task)
		return
	}
	time.AfterFunc(delay, func() { d.queues[queue].addTask(task) })
}

func (d coreDriver) RequestSync()            { d.syncSignal.Notify() }
func (d coreDriver) StopNode(cause error)    { d.reportResult(cause) }
func (d coreDriver) FailProcess(cause error) { d.failProcess(cause) }

func (d coreDriver) AttachShard(attached *nodecore.Shard, config *shard.Config) nodecore.ShardOutput {
	runner := d.newShardRunner(attached, config)
	d.shards = append(d.shards, runner)
	return runner
}

func (d coreDriver) RunOnShards(shards nodecore.ShardSet, action func(*nodecore.Shard)) {
	d.enterShards(shardSet(shards), func(runner *shardRunner) { action(runner.shard) })
}

func (d coreDriver) PostToShards(shards nodecore.ShardSet, action func(*nodecore.Shard)) {
	d.postToShards(shardSet(shards), func(runner *shardRunner) { action(runner.shard) })
}

func (d coreDriver) RecoverShards(action func(*nodecore.Shard)) {
	var group sync.WaitGroup
	for _, runner := range d.shards {
		group.Go(func() { runner.recoverShard(action) })
	}
	group.Wait()
}

func (d coreDriver) AreReadsStalled(timeout time.Duration) bool {
	return d.database.AreReadsStalled(timeout) || d.logReads.IsStalled(timeout)
}

func (d coreDriver) SendToNode(node id.Node, message *wire.ControlMessage) {
	d.mesh.GetLink(transport.Peer{Node: node}).SendIncludingSuperseded(wire.FrameType_FRAME_TYPE_CONTROL, message)
}

func (d coreDriver) SendToManager(address string, message *wire.ControlMessage) {
	d.mesh.GetLink(transport.Peer{Address: address}).Send(wire.FrameType_FRAME_TYPE_CONTROL, message)
}

func (d coreDriver) SetNodeAddress(node id.Node, address string) { d.control.SetAddress(node, address) }

func (d coreDriver) GetLinkState(node id.Node) liveness.LinkState {
	state := liveness.LinkState{Silence: liveness.UnknownSilence}
	for trafficClass := range wire.TrafficClass(len(wire.TrafficClass_name)) {
		conn := d.mesh.FindNodeConn(node, trafficClass)
		if conn == nil {
			continue
		}
		state.Silence = min(state.Silence, conn.GetInputProgress().GetSilence())
		if trafficClass == wire.TrafficClass_TRAFFIC_CLASS_DEFAULT {
			state.Delay = conn.ReadOutputState().QueueDelay + d.backlog.GetDelays()[node].LiveBacklog
		}
	}
	return state
}

func (d coreDriver) StartDial(_ id.Node, address string, done func(hasFailed bool)) {
	d.mesh.StartDialCheck(address, done)
}

// HandleActivation does nothing, because the server asks the core whether it is active.
func (d coreDriver) HandleActivation() {}
