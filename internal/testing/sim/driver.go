package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// nodeDriver is the node as a nodecore.Driver. It is also most of each shardOutput.
type nodeDriver struct{ *node }

// taskQueue holds the tasks of one nodecore.Queue. The first one is running.
type taskQueue []func() error

func (d nodeDriver) GetWallTime() id.Time                         { return d.getWallTime() }
func (d nodeDriver) GetTime() time.Duration                       { return d.process.getTime() }
func (d nodeDriver) StopNode(cause error)                         { d.stopOnError(cause) }
func (d nodeDriver) FailProcess(cause error)                      { d.stopOnError(cause) }
func (d nodeDriver) RequestSync()                                 { d.requestSync() }
func (d nodeDriver) DescribeCertificate() *wire.ServerCertificate { return nil }
func (d nodeDriver) SetRefusedKeys([]uint64)                      {}

func (d nodeDriver) ListProblems() problem.List      { return nil }
func (d nodeDriver) GetTraffic() *wire.TrafficReport { return nil }

// AreReadsStalled returns false, because a simulated disk stalls its syncs together with its reads.
func (d nodeDriver) AreReadsStalled(time.Duration) bool { return false }

// GetLinkState reports no delay, because the simulated network has no queues.
func (d nodeDriver) GetLinkState(node id.Node) liveness.LinkState {
	w := d.world
	if sender := w.nodesByID[node]; sender != nil && w.network.links[sender.index][d.index].inputTime != 0 {
		return liveness.LinkState{Silence: w.now - w.network.links[sender.index][d.index].inputTime}
	}
	return liveness.LinkState{Silence: liveness.UnknownSilence}
}

// StartDial fails only for a machine that refuses connections. Other faults also stop the messages that it follows.
func (d nodeDriver) StartDial(node id.Node, _ string, done func(hasFailed bool)) {
	d.process.runAfter(time.Millisecond, func() { done(d.world.nodesByID[node].refusesConnections) })
}

// SetNodeAddress does nothing, because the simulated network routes by ID.
func (d nodeDriver) SetNodeAddress(id.Node, string) {}

func (d nodeDriver) ScheduleTask(queue nodecore.Queue, delay time.Duration, task func() error) {
	if delay > 0 {
		d.process.runAfter(delay, func() { d.ScheduleTask(queue, 0, task) })
		return
	}
	d.queues[queue] = append(d.queues[queue], task)
	if len(d.queues[queue]) == 1 {
		d.startTask(queue)
	}
}

// startTask runs the queue's first task at the end of its simulated duration, so that other events fall between tasks.
func (d nodeDriver) startTask(queue nodecore.Queue) {
	const controlTaskDuration = 20 * time.Microsecond
	w := d.world
	var err error
	runTask := func() { err = d.queues[queue][0]() }
	finishTask := func() {
		d.stopOnError(err)
		d.queues[queue] = d.queues[queue][1:]
		if len(d.queues[queue]) > 0 {
			d.startTask(queue)
		}
	}
	runWithoutBlocking := func() {
		runTask()
		finishTask()
	}
	switch {
	case queue == nodecore.QueueWitness:
		d.process.runAfter(w.drawDelay(controlTaskDuration), runWithoutBlocking)
	case queue != nodecore.QueueControl && queue != nodecore.QueueMonitor:
		d.device.runAfterIO(w.syncDelay, func() { d.startThread(runTask, finishTask) })
	case !d.isActive || w.drawChance(0.05):
		d.process.runAfter(w.drawDelay(w.syncDelay), runWithoutBlocking)
	default:
		d.process.runAfter(w.drawDelay(controlTaskDuration), runWithoutBlocking)
	}
}

func (d nodeDriver) AttachShard(attached *nodecore.Shard, config *shard.Config) nodecore.ShardOutput {
	d.shards = append(d.shards, attached)
	config.Workflows.Output = workflowOutput(d)
	config.Workflows.Entropy = seededEntropy{d.world.random}
	config.Workflows.IdleTimeout = time.Second
	config.Workflows.MaxIdleActivations = 2
	config.OnPrimaryStart = func(primary *replica.Primary) {
		d.world.oracle.observePrimary(d.node, primary)
		d.primaries = append(d.primaries, primary.GetID())
	}
	config.OnPrimaryStop = func(stopped id.Partition) {
		d.primaries = slices.DeleteFunc(d.primaries, func(other id.Partition) bool { return other == stopped })
	}
	return shardOutput{d, attached}
}

func (d nodeDriver) RunOnShards(shards nodecore.ShardSet, action func(*nodecore.Shard)) {
	for index, target := range d.shards {
		if shards>>index&1 != 0 {
			action(d.setTime(target))
		}
	}
}

func (d nodeDriver) PostToShards(shards nodecore.ShardSet, action func(*nodecore.Shard)) {
	d.RunOnShards(shards, action)
}

func (d nodeDriver) RecoverShards(action func(*nodecore.Shard)) {
	d.RunOnShards(nodecore.AllShards, action)
}

func (d nodeDriver) HandleActivation() {
	w := d.world
	w.oracle.checkActivation(d.node)
	w.hooks.onActivation.notify(d.node)
	d.isActive = true
	for _, connected := range w.workers {
		d.process.runAfter(0, func() { d.connectWorker(connected) })
	}
}

func (d nodeDriver) SendToNode(to id.Node, message *wire.ControlMessage) {
	if receiver := d.world.nodesByID[to]; receiver != nil {
		sendMessage(d.machine, receiver.machine, deliverUnreliably, message, receiver.receiveControl)
	}
}

func (d nodeDriver) SendToManager(address string, message *wire.ControlMessage) {
	receiver := d.world.managersByAddress[address]
	d.hasPassedPeerCheck = d.hasPassedPeerCheck || message.Heartbeat.GetAwaitsActivation()
	if heartbeat := message.Heartbeat; heartbeat != nil && !heartbeat.Active {
		getState[processBoots](d.world).recordProcess(d.node, heartbeat.Incarnation)
	}
	sendMessage(d.machine, receiver.machine, deliverUnreliably, message, func(message *wire.ControlMessage) {
		getState[forkOracle](d.world).observeHeartbeat(receiver, message.Heartbeat)
		getState[rebuildFaults](d.world).observeInventory(d.world, message.ReplicaResponses)
		receiver.member.HandleControl(receiver.process.getTime(), message)
	})
}

func (d nodeDriver) Send(to id.Node, _ wire.TrafficClass, message *wire.PeerMessage) bool {
	w := d.world
	if !d.isActive {
		w.reportViolation("%s sent a peer message before its activation: %v", d.name, message)
	}
	if w.network.isUnreliable && w.drawChance(w.lossRate/4) {
		w.counters["fault: send queue full"]++
		return false
	}
	w.counters[messageCounterNames[int32(message.Type)]]++
	if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST {
		getState[splitOracle](w).checkChunkRequest(d.node, message)
	}
	receiver := w.nodesByID[to]
	sender := partition.Peer{Node: d.id, Store: d.storeID}
	position := d.syncLoop.getDurableEnd(id.Partition(message.Partition))
	sendMessage(d.machine, receiver.machine, deliverUnreliably, message, func(message *wire.PeerMessage) {
		if !receiver.isActive {
			return
		}
		if message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_ENTRIES {
			d.world.oracle.observeGapEntries(receiver, message)
		}
		if id.Store(message.ToStore) == receiver.storeID && (message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND ||
			message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED) {
			receiver.seenPositions[sender.Store] = max(receiver.seenPositions[sender.Store], position)
		}
		receiver.findShard(message.Partition).HandleMessage(sender, message)
	})
	return true
}

func (d nodeDriver) SendResponse(response *wire.ReplicaResponse) {
	w := d.world
	w.counters[replicaResponseCounterNames[int32(response.Type)]]++
	w.oracle.observeResponse(d.node, response)
	w.injector.observeResponse(d.node, response)
	w.hooks.onResponse.notify(responseEvent{d.node, response})
	d.replicaResponses = append(d.replicaResponses, response)
}
