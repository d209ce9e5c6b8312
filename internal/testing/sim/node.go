package sim

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// node replaces internal/node/nodeserver: it runs a nodecore.Node on the simulated I/O.
type node struct {
	*machine
	nodeDisk
	id         id.Node
	zone, rack string
	device     logDevice
	// refusesConnections makes the dials of its watchers fail.
	refusesConnections bool
	// mayBeRemoved means that the operator has asked for the removal of the node. A delayed request removes its new store.
	mayBeRemoved bool
	// provenFiles is the disk on which a crash has left no reason for a doubt, or nil.
	provenFiles *memdisk.Disk
	// recordedGeneration is that of the latest manager that has recorded a process of the node.
	recordedGeneration id.Generation
	// provenGeneration is recordedGeneration at the crash that has set provenFiles.
	provenGeneration id.Generation
	// provenPartitions lists the replicas that the node had at that crash.
	provenPartitions []id.Partition
	nodeProcess
}

// nodeProcess is the volatile state of a node.
type nodeProcess struct {
	core     *nodecore.Node
	database *nodeDatabase
	evidence *restart.Evidence
	shards   []*nodecore.Shard
	agent    *agent.Agent
	isActive bool
	// startedZone is the zone that the process reports.
	startedZone string
	// primaries lists the partitions whose primary the process is.
	primaries []id.Partition
	// hasPassedPeerCheck is true once a suspected process has asked for its activation.
	hasPassedPeerCheck bool
	// isStopping is true once restartGracefully has begun the handover of this process.
	isStopping bool
	// stopCause is the error with which the process is stopping.
	stopCause        error
	queues           [nodecore.QueueCount]taskQueue
	syncLoop         syncLoop
	replicaResponses []*wire.ReplicaResponse
	sessions         []*workerSession
	// seenPositions holds, for each store, the end of the latest durable record of a partition when that store sent
	// an APPEND or an acknowledgement for the partition that this process has received.
	seenPositions map[id.Store]id.Position
	threadSet
}

func newNode(w *world, index int) *node {
	n := &node{zone: getInitialZone(w, index), rack: fmt.Sprint("rack-", index%w.rackCount)}
	n.machine = w.addMachine(fmt.Sprint("node-", index), n)
	n.id = id.HashNodeName(n.name)
	n.device = logDevice{machine: n.machine}
	n.createStore()
	w.nodesByID[n.id] = n
	return n
}

func (n *node) getAddress() string { return n.hostPrefix + n.name + ":1" }

func (n *node) findShard(partitionID uint64) *nodecore.Shard {
	return n.setTime(n.core.FindShard(id.Partition(partitionID)))
}

// setTime precedes each event of a shard. flushProcess finishes the events.
func (n *node) setTime(target *nodecore.Shard) *nodecore.Shard {
	target.BeginEvents(n.process.getTime(), n.getWallTime())
	return target
}

func (n *node) startProcess(*process) {
	const maxBacklogBytes = 16 << 10
	w := n.world
	n.nodeProcess = nodeProcess{startedZone: n.zone, seenPositions: map[id.Store]id.Position{}}
	n.core = nodecore.New(nodecore.Config{
		Identity: agent.Identity{
			Name: n.name, Zone: n.zone, Rack: n.rack, Address: n.getAddress(), HTTPAddress: n.name + ":2", ManagerAddresses: w.listManagerAddresses(),
			Boot: n.getBoot(),
		},
		Limits: nodecore.Limits{
			CheckpointBytes: w.checkpointBytes, RetentionBytes: w.retentionBytes, BatchBytes: segmentSize / 4, BacklogBytes: maxBacklogBytes,
			ChunkBytes: w.chunkBytes, MaxChunkBytes: 8 * w.chunkBytes, CopyBytesPerSecond: w.copyBytesPerSecond,
			MaxCatchUpBytes: w.maxCatchUpBytes, LoadBytes: w.loadBytes, ErasureDelay: w.getErasureDelay(), MaxLogEntries: w.maxLogEntries,
		},
		ChecksInvariants: true,
		ShardCount:       w.shardCount, Driver: nodeDriver{n}, Directory: nodeDirectory{n}, Random: w.random, Logger: n.newLogger(),
	})
	n.stopOnError(n.core.Recover())
	n.agent = n.core.GetAgent()
	w.hooks.onNodeStart.notify(n)
}

// stopOnError does not return if cause is an error. It restarts the process, as a supervisor does, if a fault explains
// the error, and reports a violation otherwise.
func (n *node) stopOnError(cause error) {
	if cause == nil {
		return
	}
	w := n.world
	w.writeTrace("%s exits: %v", n.name, cause)
	n.stopCause = cause
	switch err := n.core.HandleStop(cause); {
	case w.selection.Outages:
		// An exit would start the partitions' timeouts again.
		w.reportViolation("%s stopped, although all disks are intact: %v", n.name, cause)
	case err == nil:
	case errors.Is(err, syscall.EIO):
		w.counters["path: exit after an I/O error"]++
	case w.hooks.explainsNodeExit.isAnyTrue(nodeExit{n, err}):
		w.injector.lastExitTime = w.now
	case n.mayBeRemoved && strings.Contains(err.Error(), "was removed"):
		// A delayed request has removed the machine after it joined again. The operator follows the error's advice.
		n.eraseDisk()
	default:
		w.reportViolation("%s stopped: %v", n.name, err)
	}
	n.process.exitAndRestart()
}

func (n *node) handleStop(losesPower bool) {
	n.recordProof(losesPower)
	n.device.handleStop(losesPower)
	n.stopStore(losesPower)
	n.nodeProcess = nodeProcess{}
}

func (n *node) flushProcess() time.Duration {
	now := n.process.getTime()
	if now >= n.agent.GetDeadline() {
		n.agent.Tick(now)
	}
	deadline := n.agent.GetDeadline()
	for _, flushed := range n.shards {
		if due := n.setTime(flushed).GetDeadline(); n.isActive && due != 0 && due <= now {
			flushed.Tick()
		}
		if due := flushed.FinishEvents(); due != 0 {
			deadline = min(deadline, due)
		}
	}
	if len(n.replicaResponses) > 0 {
		n.checkDoubts(n.replicaResponses)
		n.core.SendResponses(n.replicaResponses)
		n.replicaResponses = nil
	}
	return deadline
}

func (n *node) handleDisconnect(peer *machine) {
	switch other := peer.program.(type) {
	case *managerMachine:
		n.agent.HandleManagerDisconnect(n.process.getTime(), other.address)
	case *node:
		n.agent.HandleNodeDisconnect(n.process.getTime(), other.id)
		n.core.DisconnectShards(other.id)
	}
}

func (n *node) receiveControl(message *wire.ControlMessage) {
	n.core.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.HandleMessage(now, message) })
}

// sendRequest sends one attempt of a request, and passes its response, if one arrives, to receive.
func (n *node) sendRequest(from *machine, request *wire.Request, receive func(*wire.Response)) {
	sender := from.process
	sendMessage(from, n.machine, deliverAtMostOnce, request, func(request *wire.Request) {
		responseCount := 0
		n.findShard(request.Partition).HandleRequest(request, func(response *wire.Response) {
			responseCount++
			if responseCount > 1 {
				n.world.reportViolation("%s answered a request twice: %v", n.name, request)
			}
			n.world.counters[responseCounterNames[int32(response.Code)]]++
			sendMessage(n.machine, from, deliverAtMostOnce, response, func(response *wire.Response) {
				if from.process == sender {
					receive(response)
				}
			})
		})
	})
}

// noDeadline is a duration that no run reaches.
const noDeadline = time.Duration(math.MaxInt64 / 2)
